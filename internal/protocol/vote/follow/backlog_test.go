package follow_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/follow"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/history"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// countedDisk counts the rows that are read.
type countedDisk struct {
	core.Disk
	rows int
}

func (d *countedDisk) Get(table core.Table, key []byte) []byte {
	d.rows++
	return d.Disk.Get(table, key)
}

func (d *countedDisk) Last(table core.Table, below []byte) (key, value []byte) {
	d.rows++
	return d.Disk.Last(table, below)
}

func (d *countedDisk) Scan(table core.Table, from []byte, visit func(key, value []byte) bool) {
	d.Disk.Scan(table, from, func(key, value []byte) bool {
		d.rows++
		return visit(key, value)
	})
}

// rowsRead returns how many rows a host reads while something runs.
func (r *roamer) rowsRead(host string, run func()) int {
	env := r.Host(host).Node.Env
	counted := &countedDisk{Disk: env.Disk}
	env.Disk = counted
	run()
	env.Disk = counted.Disk
	return counted.rows
}

func afterAnOutage(t *testing.T, rounds int) *roamer {
	r := newRoamer(t, nil)
	r.want("a")
	r.save(0, "before")
	r.openInAnOutage(rounds)
	return r
}

// openInAnOutage has a open rounds that only b hears of.
func (r *roamer) openInAnOutage(rounds int) {
	r.Host("c").Crash()
	r.Host("d").Crash()
	for opened := 0; opened < rounds; r.Run(2 * time.Second) {
		slot := r.Chain.Latest().Authorities[0].SlotAt(r.Host("a").Node.Env.Wall())
		if _, err := r.Hosts[0].Propose(0, tally.Question{ID: tally.Dated(fmt.Sprint(opened), slot), Options: []string{"yes", "no"}}); err == nil {
			opened++
		}
	}
	r.Run(10 * time.Second)
}

func TestNoCallReadsTheBacklogOfAnOutage(t *testing.T) {
	tooltest.Slow(t)
	const backlog = 1000
	r := afterAnOutage(t, backlog)
	for range backlog / 16 {
		tooltest.Must(0, r.poll("a"))
	}
	if r.notices < backlog {
		t.Errorf("the follower was told of %d rounds with no outcome", r.notices)
	}
	for _, host := range []string{"a", "b"} {
		on := func(call func(*node.Node)) func() { return func() { r.Host(host).Do(call) } }
		for what, run := range map[string]func(){
			"a poll":                 func() { tooltest.Must(0, r.poll(host)) },
			"a listing of one":       on(func(n *node.Node) { n.Rounds.Known(0, 0, 2) }),
			"a page for the archive": on(func(n *node.Node) { n.Rounds.History.ToShow(0, 0, 32) }),
			"the status":             on(func(n *node.Node) { n.Rounds.Status() }),
			"a survey": func() {
				r.Host("e").Do(func(n *node.Node) { tooltest.Must(0, n.Rounds.History.Extent(0, func(history.Extent) {})) })
				r.Run(time.Second / 10)
			},
		} {
			run()
			if rows := r.rowsRead(host, run); rows > backlog/5 {
				t.Errorf("%s read %d rows on %s", what, rows, host)
			}
		}
	}
}

func TestStatusCountsAllOverdueRounds(t *testing.T) {
	tooltest.Slow(t)
	r := afterAnOutage(t, 300)
	for _, when := range []string{"before", "after"} {
		if status, _ := r.Host("a").Node.Rounds.StatusOf(0); status.Overdue != 300 {
			t.Errorf("%s a restart it counts %d of 300", when, status.Overdue)
		}
		r.Host("a").Crash()
		r.Host("a").Start()
		r.Run(10 * time.Second)
	}
}

func TestFollowerOnAStandbyWithNoVoteGetsATallyThatNeverCameThere(t *testing.T) {
	r := newRoamer(t, func(a *manifest.Authority) { a.Openers, a.Proposers = []manifest.HostID{0, 4}, nil })
	r.want("e")
	r.stream("e")
	r.Partition(4)
	slot := r.save(0, "shed")
	r.Heal()
	r.Run(15 * time.Second)
	if len(r.got) != 1 || r.Host("a").Node.Rounds.Known(0, slot, 1)[0].State != round.Saved {
		t.Errorf("15 s after its links are back the follower has %q", r.got)
	}
}

func TestFollowerIsGivenEachFailureOfALongOutageWithNoError(t *testing.T) {
	tooltest.Slow(t)
	r := newRoamer(t, nil)
	r.want("e")
	for i := range 2 * follow.FewSpans { // So that the cursor has passed slots as empty.
		r.save(0, fmt.Sprint(i))
	}
	named := r.pollPastGaps("e")
	(&roamer{Mesh: r.Mesh, t: t, interest: r.interest}).stream("e") // Its reads have the slots pledged.
	r.openInAnOutage(400)
	r.Host("c").Start()
	r.Host("d").Start()
	for range 10 {
		r.Run(time.Minute)
		named = named.With(r.pollPastGaps("e")...)
	}
	if len(named) > 0 || len(r.outcomes) != 400+2*follow.FewSpans {
		t.Errorf("it has %d outcomes, and errors named %v", len(r.outcomes), named)
	}
}
