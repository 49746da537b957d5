package gateway

import (
	"cmp"
	"context"
	flags "flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

// A night joins real gateways and real desks on the fake clock. A list of tallies stands for the mesh, and a model holds the true breakers.
// It is judged by those breakers, by the tallies that anybody can read, and by what commands and health points show. See journal/switching-nights.md.

var (
	firstNight = flags.Uint64("night.seed", 1, "the seed of the first night")
	nightCount = flags.Uint64("night.count", 0, "how many nights to play, if not CI's")
	nightKinds = flags.String("night.kinds", "-old-reports", "the kinds of event to draw from, with commas between, or after a minus those to leave out")
	nightTold  = flags.Bool("night.tell", false, "print the story of a night that passes too")
	nightLogs  = flags.Bool("night.logs", false, "add the gateways' logs to the story")
)

// night is one story. Its lock guards all of it. Gateways call in under their own locks, so none is called under this one.
type night struct {
	t    *testing.T
	ctx  context.Context
	draw *rand.Rand
	// kinds are those of its events. Each night has few, so that they meet.
	kinds []nightKind
	began time.Time
	// doings are the events under way, and parts all else that runs.
	doings, parts sync.WaitGroup

	mu sync.Mutex
	nightGrid
	nightMesh
	nightRecord
	yards   []*nightYard
	centres []*nightCentre

	storyMu sync.Mutex
	story   strings.Builder
	// wrongs holds the invariants that it has broken.
	wrongs map[string]bool
}

func TestNoBreakerMovesWronglyAndNoShedIsMissedInSilenceOnDrawnNights(t *testing.T) {
	tooltest.Slow(t)
	counts := eachSeed(t, *firstNight, cmp.Or(*nightCount, uint64(tooltest.Sweep(4, 40))), func(t *testing.T, seed uint64, counts map[string]int) {
		n := onNight(t, seed, kindsNamed(t, *nightKinds), func(n *night) {
			n.playEvents()
			n.dawn()
		})
		counts["moves"], counts["calm screens"] = n.moves, n.calmScreens
		for what := range n.wrongs {
			counts[what], counts["nights that failed"] = 1, 1
		}
	})
	for _, what := range slices.Sorted(maps.Keys(counts)) {
		t.Logf("%6d %s", counts[what], what)
	}
}

func TestRotationBesideGatewaysOfVersion7OpensNothingForAFeederThatCannotClose(t *testing.T) {
	tooltest.Slow(t)
	onNight(t, 1, kindsNamed(t, "old-reports"), func(n *night) {
		y := n.yards[0]
		n.sign(func(b *manifest.Body) { b.Feeders[0] = rowOf(n.breakers[0], false) })
		y.restart(false, second, y.deploy)
		time.Sleep(10 * second)
		tooltest.Must(0, n.give(n.centres[0], &qmeshv1.OrderRequest{Mw: new(nightFeederMW), RotateS: 30}))
		time.Sleep(2 * time.Minute)
	})
}

func TestDeskThatWasOffWhileAllClocksRanAheadGivesOrdersOnceTheyAreRight(t *testing.T) {
	tooltest.Slow(t)
	var err error
	onNight(t, 1, nil, func(n *night) {
		away, other := n.centres[0], n.centres[1]
		away.stop()
		n.happens(func() { n.ahead = 2 * time.Hour }, "all clocks are ahead")
		time.Sleep(10 * second)
		tooltest.Must(0, n.give(other, &qmeshv1.OrderRequest{Mw: new(nightFeederMW)}))
		time.Sleep(5 * second)
		n.happens(func() { n.ahead = 0 }, "all clocks are right")
		away.start()
		time.Sleep(time.Minute)
		err = n.give(away, &qmeshv1.OrderRequest{Mw: new(2 * nightFeederMW)})
	})
	if err != nil {
		t.Error("its order fails:", err)
	}
}

func TestShedFeederThatIsRenamedAndRewiredIsNotTakenForClosed(t *testing.T) {
	tooltest.Slow(t)
	onNight(t, 1, nil, func(n *night) {
		tooltest.Must(0, n.give(n.centres[0], &qmeshv1.OrderRequest{Mw: new(nightFeederMW)}))
		time.Sleep(10 * second)
		b := n.breakers[0]
		(&nightEvent{night: n, breaker: b, pick: 1}).rename()
		(&nightEvent{night: n, breaker: b, pick: 2}).rewire()
		time.Sleep(10 * second)
		b.yard.restart(false, second, b.yard.deploy)
		time.Sleep(30 * second)
	})
}

func TestShedFeederThatIsOnlyRenamedIsStillRead(t *testing.T) {
	tooltest.Slow(t)
	onNight(t, 1, nil, func(n *night) {
		tooltest.Must(0, n.give(n.centres[0], &qmeshv1.OrderRequest{Mw: new(nightFeederMW)}))
		time.Sleep(10 * second)
		(&nightEvent{night: n, breaker: n.breakers[0], pick: 1}).rename()
		time.Sleep(30 * second)
		n.with(func() {
			if v := n.centres[0].desks["main"].screen(); v.GetOffMw() != nightFeederMW || v.GetUnseenMw() != 0 {
				n.wrong("it is not seen off", v)
			}
		})
	})
}

func TestShedFeederThatIsRewiredAndThenRenamedIsNotTakenForClosed(t *testing.T) {
	tooltest.Slow(t)
	onNight(t, 1, nil, func(n *night) {
		tooltest.Must(0, n.give(n.centres[0], &qmeshv1.OrderRequest{Mw: new(nightFeederMW)}))
		time.Sleep(10 * second)
		b := n.breakers[0]
		(&nightEvent{night: n, breaker: b, pick: 2}).rewire()
		(&nightEvent{night: n, breaker: b, pick: 1}).rename()
		time.Sleep(10 * second)
		b.yard.restart(false, second, b.yard.deploy)
		time.Sleep(30 * second)
	})
}

func TestShedFeederWhoseNameTripAndContactAllChangeIsNotTakenForClosed(t *testing.T) {
	tooltest.Slow(t)
	onNight(t, 1, nil, func(n *night) {
		tooltest.Must(0, n.give(n.centres[0], &qmeshv1.OrderRequest{Mw: new(nightFeederMW)}))
		time.Sleep(10 * second)
		b := n.breakers[0]
		(&nightEvent{night: n, breaker: b, pick: 1}).rename()
		n.sign(func(body *manifest.Body) { setPoint(&body.Feeders[b.row], "trip", b.index+rewired) })
		(&nightEvent{night: n, breaker: b, pick: 2}).rewire()
		time.Sleep(10 * second)
		b.yard.restart(false, second, b.yard.deploy)
		time.Sleep(30 * second)
	})
}

// onNight fails with the whole story if that breaks an invariant.
func onNight(t *testing.T, seed uint64, kinds []nightKind, story func(*night)) (n *night) {
	synctest.Test(t, func(t *testing.T) { n = playNight(t, seed, kinds, story) })
	if len(n.wrongs) > 0 {
		t.Errorf("night %d: %s\n%s", seed, strings.Join(slices.Sorted(maps.Keys(n.wrongs)), "; "), &n.story)
	} else if *nightTold {
		t.Logf("night %d\n%s", seed, &n.story)
	}
	return n
}

func playNight(t *testing.T, seed uint64, kinds []nightKind, story func(*night)) *night {
	ctx, end := context.WithCancel(t.Context())
	n := &night{t: t, ctx: ctx, draw: rand.New(rand.NewPCG(seed, 0)), began: time.Now(), wrongs: map[string]bool{}}
	n.drawKinds(kinds)
	n.buildGrid()
	n.buildMesh()
	n.buildYards()
	n.buildCentres()
	n.parts.Go(n.keepWatch)
	time.Sleep(8 * second)
	story(n)
	end()
	for _, y := range n.yards {
		y.stop(false)
	}
	n.parts.Wait()
	return n
}

func (n *night) with(do func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	do()
}

// holds is with for a question.
func (n *night) holds(ask func() bool) (so bool) {
	n.with(func() { so = ask() })
	return so
}

// tell adds a line to the story, which begins with the seconds since nightfall.
func (n *night) tell(format string, args ...any) {
	n.storyMu.Lock()
	defer n.storyMu.Unlock()
	fmt.Fprintf(&n.story, "%6.1f %s\n", time.Since(n.began).Seconds(), fmt.Sprintf(format, args...))
}

// wrong notes a broken invariant. It needs the night's lock.
func (n *night) wrong(what string, about any) {
	if !n.wrongs[what] {
		n.tell("WRONG %s: %v", what, about)
	}
	n.wrongs[what] = true
}
