// Package draw makes up scenarios at random, so that the mesh is judged on cases that nobody tuned it for.
package draw

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/plan"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/scenario"
)

// The files that Write makes.
const (
	ScenarioFile = "scenario.toml"
	TopologyFile = "topology.csv"
)

// between is a range of whole numbers, both ends included.
type between [2]int

// size bounds what is drawn.
type size struct {
	hosts, authorities, electorate between
	// struck is how many hosts or links one event befalls, and flooders the same for attacks that fill links.
	struck, flooders between
	events, logged   between
	warmup, duration time.Duration
	megabits         []int
}

var sizes = map[string]size{
	"small": {
		hosts: between{20, 48}, authorities: between{1, 4}, electorate: between{13, 48},
		struck: between{1, 3}, flooders: between{1, 2}, events: between{3, 6}, logged: between{20, 400},
		warmup: 4 * time.Second, duration: 28 * time.Second, megabits: []int{2, 4, 10, 20, 50},
	},
	"full": {
		hosts: between{700, 1000}, authorities: between{10, 40}, electorate: between{60, 300},
		struck: between{2, 24}, flooders: between{1, 6}, events: between{4, 8}, logged: between{200, 5000},
		warmup: 10 * time.Second, duration: 40 * time.Second, megabits: []int{10, 20, 50, 100, 1000},
	},
}

// drawing is one try at a scenario.
type drawing struct {
	*rand.Rand
	size size
	text strings.Builder
}

func (d *drawing) within(r between) int { return r[0] + d.IntN(r[1]-r[0]+1) }

func (d *drawing) oneIn(n int) bool { return d.IntN(n) == 0 }

func (d *drawing) millis(low, high int) time.Duration {
	return time.Duration(d.within(between{low, high})) * time.Millisecond
}

// share returns a number of two decimals.
func (d *drawing) share(lowPercent, highPercent int) float64 {
	return float64(d.within(between{lowPercent, highPercent})) / 100
}

func oneOf[T any](d *drawing, choices ...T) T { return choices[d.IntN(len(choices))] }

func (d *drawing) line(format string, args ...any) { fmt.Fprintf(&d.text, format+"\n", args...) }

// Write draws the scenario of a seed and a size, "small" or "full", into dir, and returns it.
// It draws again until the scenario is one that the mesh must get through.
func Write(dir string, seed int64, sizeName string) (*scenario.Scenario, error) {
	bounds, ok := sizes[sizeName]
	if !ok {
		return nil, fmt.Errorf("unknown size %q: want small or full", sizeName)
	}
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	random, path := rand.New(rand.NewPCG(uint64(seed), uint64(bounds.hosts[0]))), filepath.Join(dir, ScenarioFile)
	// The kinds outlast the redraws, or those that cost most rounds would seldom come up.
	first := &drawing{Rand: random, size: bounds}
	shape, actions := oneOf(first, shapes...), first.actions()
	for try := 1; ; try++ {
		d := &drawing{Rand: random, size: bounds}
		if try%triesPerKind == 0 {
			shape, actions = oneOf(d, shapes...), d.actions()
		}
		d.line("# Drawn by: qmesh-lab draw --seed %d --size %s\n# The mesh has %s.", seed, sizeName, shape.name)
		d.line("seed = %d\nwarmup = %q\nduration = %q", seed, bounds.warmup, bounds.duration)
		s, err := d.scenario(path, shape, actions)
		if errors.Is(err, errUnfair) {
			continue
		} else if err != nil {
			return nil, err
		}
		s, err = d.twist(path, s)
		if err != nil {
			return nil, err
		}
		return s, os.WriteFile(path, []byte(d.text.String()), 0o644)
	}
}

// triesPerKind is how often one choice of graph and actions is tried before it is given up.
const triesPerKind = 60

// errUnfair marks a drawing that asks more of the mesh than it promises, or too little to prove anything.
var errUnfair = errors.New("unfair scenario")

func (d *drawing) scenario(path string, shape shape, actions []scenario.Action) (*scenario.Scenario, error) {
	mesh := shape.build(d, d.within(d.size.hosts))
	v := d.voting(mesh.hosts)
	slowest, err := d.links(mesh, v, filepath.Join(filepath.Dir(path), TopologyFile))
	if err != nil {
		return nil, err
	}
	if d.oneIn(4) {
		d.line("\n[hosts]\ncpu_slowdown = %.1f\nsync_time = %q", d.share(100, 300), d.millis(0, 15))
	}
	d.text.WriteString(v.text)
	if !d.oneIn(4) {
		if err := d.traffic(path); err != nil {
			return nil, err
		}
	}
	d.events(actions, mesh, v, slowest)
	return d.parse(path)
}

func (d *drawing) parse(path string) (*scenario.Scenario, error) {
	s, err := scenario.Parse(path, []byte(d.text.String()), nil)
	if err != nil {
		return nil, err
	}
	if !fair(plan.New(s)) {
		return nil, errUnfair
	}
	return s, nil
}
