package follow_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/interval"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/follow"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// newArchivedRoamer has voters a to d, the bystander e, and the archivers f and g.
func newArchivedRoamer(t *testing.T) *roamer {
	return newArchivedRoamerIn(t, "a-b a-c a-d b-c b-d c-d e-a e-b f-a f-b g-a g-b", 4)
}

// newArchivedRoamerIn makes archivers of the last two hosts. All others keep a round for a minute.
func newArchivedRoamerIn(t *testing.T, links string, voters int) *roamer {
	body := sim.Layout(links)
	last := manifest.HostID(len(body.Hosts) - 1)
	body.Issued, body.Archivers, body.Authorities[0].Voters = sim.Epoch, []manifest.HostID{last - 1, last}, body.Authorities[0].Voters[:voters]
	build := func(env *core.Env) *node.Node {
		n := node.New(env)
		n.Rounds.History.KeepFor = time.Minute
		return n
	}
	r := &roamer{Mesh: sim.New(sim.Options{Body: body, Seed: 1, Build: build}), t: t, interest: follow.Request{Results: true}}
	r.Run(20 * time.Second)
	return r
}

// strand returns the slot of a round in which three of seven voters die. One comes back, and the others are revoked.
func (r *roamer) strand() (slot uint64) {
	for _, host := range r.Hosts[4:7] {
		host.Crash()
	}
	slot = r.open("a", "stranded", 0)
	r.Run(20 * time.Second)
	r.Hosts[4].Start()
	r.Run(20 * time.Second)
	r.amend(func(b *manifest.Body) { b.Drop(5, 6) })
	r.Run(time.Minute)
	return slot
}

func (r *roamer) awaitPruning(slot uint64) {
	r.t.Helper()
	for range 60 {
		if r.Run(30 * time.Second); !slices.ContainsFunc(r.Hosts[:2], func(h *sim.Host) bool { return !h.Node.Rounds.History.Log(0).Pruned(slot) }) {
			r.Run(time.Minute)
			return
		}
	}
	r.t.Fatal("nothing was pruned")
}

func TestFollowerGetsPrunedTalliesFromTheArchivers(t *testing.T) {
	tooltest.Slow(t)
	for _, host := range []string{"b", "e"} {
		for _, streams := range []bool{false, true} {
			t.Run(fmt.Sprint(host, " streams ", streams), func(t *testing.T) {
				r := newArchivedRoamer(t)
				r.want(host)
				r.save(0, "first")
				r.Run(20 * time.Minute) // One read does not span this.
				r.save(0, "second")
				r.awaitPruning(r.save(0, "third"))
				r.save(0, "held")
				if streams {
					r.stream(host)
					r.Run(30 * time.Second)
					if len(r.got) != 4 {
						t.Fatalf("the stream has %q", r.got)
					}
				}
				r.want(host, "first", "second", "third", "held")
			})
		}
	}
}

func TestFollowerWaitsForArchiversThatAreCutOff(t *testing.T) {
	tooltest.Slow(t)
	r := newArchivedRoamer(t)
	r.want("b")
	r.awaitPruning(r.save(0, "pruned"))
	r.Partition(5, 6)
	r.save(0, "held")
	r.want("b", "held")
	r.Heal()
	r.Host("g").Crash()
	r.Run(10 * time.Second)
	r.want("b", "held", "pruned")
}

func TestFollowerOnAFormerArchiverGetsWhatWasPrunedWhileItsHostWasAway(t *testing.T) {
	tooltest.Slow(t)
	r := newArchivedRoamer(t)
	r.save(0, "before")
	r.Run(time.Minute)
	r.want("g")
	r.amend(func(b *manifest.Body) { b.Archivers = []manifest.HostID{4, 5} })
	r.Run(time.Minute)
	r.Partition(6)
	missed := r.save(0, "missed")
	r.awaitPruning(missed)
	r.Heal()
	later := r.save(0, "later")
	r.Host("g").Do(func(n *node.Node) { _ = n.Rounds.Read(0, later, func(round.Result) {}) }) // The answers bring the mark, which is checked next.
	if r.Run(10 * time.Second); !r.Host("g").Node.Rounds.History.Log(0).Pruned(missed) {
		t.Fatal("g holds the round, or has not heard that it is pruned")
	}
	r.want("g", "missed", "later")
}

func TestGapOfAStrandedRoundNamesNoTallyThatAnArchiverHolds(t *testing.T) {
	tooltest.Slow(t)
	r := newArchivedRoamerIn(t, "a-b a-c a-d a-e a-f a-g b-c b-d b-e b-f b-g c-d h-a h-b i-a i-b j-a j-b", 7)
	r.want("b")
	before := r.save(0, "before")
	r.Run(time.Minute)
	stranded := r.strand()
	after := r.save(0, "after")
	r.awaitPruning(r.save(0, "last"))
	start := r.interest.Cursor
	for _, host := range []string{"b", "h", "i"} {
		r.interest.Cursor, r.got = start, nil
		var named interval.Set
		for range 30 {
			if gap := gapOf(r.poll(host)); gap != nil {
				named, r.interest.Cursor = named.With(gap.Slots), gap.Past
				if !strings.Contains(gap.Why, "no archiver holds") {
					t.Errorf("%s says: %s", host, gap.Why)
				}
			}
			r.Run(time.Second)
		}
		if !named.Has(stranded) || len(named.Without(interval.Span{From: before + 1, Below: after})) > 0 {
			t.Errorf("%s names %v, with slot %d stranded between the tallies of %d and %d", host, named, stranded, before, after)
		}
		r.want(host, "before", "after", "last")
	}
}
