package history_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/history"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// blackout stops all hosts for half a minute, and starts them again.
func (w *world) blackout() {
	for _, h := range w.Hosts {
		h.Crash()
	}
	w.Run(time.Minute / 2)
	for _, h := range w.Hosts {
		h.Start()
	}
}

func (w *world) allCaughtUp() bool {
	return !slices.ContainsFunc(w.Hosts, func(h *sim.Host) bool {
		return len(h.Node.Rounds.History.Copying()) > 0 || h.Node.Rounds.History.Log(0).CatchingUp()
	})
}

// readUntilKnown does what a gateway does with the slots that it has missed.
func readUntilKnown(h *sim.Host, slot uint64, done func()) {
	h.Do(func(n *node.Node) {
		again := func() { n.Env.After(time.Second/2, func() { readUntilKnown(h, slot, done) }) }
		if n.Rounds.History.Read(0, slot, func(r history.Result) {
			if r.State == history.CatchingUp {
				again()
			} else {
				done()
			}
		}) != nil {
			again()
		}
	})
}

func withAuthorities(body manifest.Body, count int) manifest.Body {
	for len(body.Authorities) < count {
		next := body.Authorities[0]
		next.Name = fmt.Sprint("other", len(body.Authorities))
		body.Authorities = append(body.Authorities, next)
	}
	return body
}

func TestThinLinksAreFreeAgainSoonAfterABlackout(t *testing.T) {
	tooltest.Slow(t)
	for _, c := range []struct {
		spokes, bytesPerSecond int
		within                 time.Duration
	}{{12, 8000, 45 * time.Second}, {12, 5000, 2 * time.Minute}, {20, 8000, 90 * time.Second}, {30, 16000, time.Minute}} {
		t.Run(fmt.Sprint(c.spokes, " spokes at ", c.bytesPerSecond), func(t *testing.T) {
			var edges []string
			for spoke := range c.spokes {
				edges = append(edges, fmt.Sprint("hub-s", spoke))
			}
			body := sim.Layout(strings.Join(edges, " "))
			body.Issued = sim.Epoch
			w := newWorld(t, body)
			w.save()
			for spoke := range core.HostID(c.spokes) {
				w.Link(0, spoke+1).BytesPerSecond = c.bytesPerSecond
			}
			missed, readers := w.slot()+2, len(w.Hosts)
			w.blackout()
			began := w.Now()
			for _, h := range w.Hosts {
				readUntilKnown(h, missed, func() { readers-- })
			}
			if !w.RunUntil(c.within, func() bool { return readers == 0 && w.allCaughtUp() }) {
				t.Errorf("some hosts have not caught up, and %d still read", readers)
			}
			t.Log("they took", w.Now()-began)
			w.Run(began + c.within - w.Now())
			before := w.Link(0, 1).Bytes
			w.Run(8 * time.Second)
			if used := float64(w.Link(0, 1).Bytes-before) / float64(2*8*c.bytesPerSecond); used > 0.4 {
				t.Errorf("with nothing to do, the hosts use %.2f of a link", used)
			}
			slot := w.open()
			if !w.RunUntil(period, func() bool { return w.saved[slot] }) {
				t.Error("a round is not saved in time")
			}
		})
	}
}

func TestHostAsksAPeerOnceForAllThatTheyShare(t *testing.T) {
	tooltest.Slow(t)
	const voters, authorities = 30, 10
	w := newWorld(t, withAuthorities(layout(voters, voters), authorities))
	w.save()
	w.Run(time.Minute / 2)
	requests, bytes := 0, 0
	w.tap = func(to core.HostID, p core.Packet) bool {
		if p.Origin == 1 && history.AsksForPage(p) {
			requests++
		} else if to == 1 {
			bytes += len(p.Payload)
		}
		return true
	}
	w.blackout()
	if !w.RunUntil(20*time.Second, w.allCaughtUp) {
		t.Error("some hosts have not caught up")
	}
	t.Log(requests, "requests, and", bytes, "bytes received")
	if requests > 2*voters || bytes > voters*authorities*200 {
		t.Error("that is too much, with nothing missing")
	}
}

func TestNewDiskCopiesQuicklyButKeepsToItsShareWhileRoundsAreLeftOut(t *testing.T) {
	tooltest.Slow(t)
	body := layout(7, 7)
	body.Authorities[0].Period, body.Authorities[0].Deadline = 50*time.Millisecond, time.Second
	w := newWorld(t, body)
	const rounds = 1000
	for range rounds {
		w.open()
	}
	w.Run(period)
	w.restart(1, sim.NewDisk())
	w.Hosts[1].Node.Env.LoadUntil[core.Short] = time.Hour
	w.Run(4 * time.Second)
	if copied := w.count(1); copied < 100 || copied > 320 {
		t.Errorf("a busy host copied %d outcomes in 4 s", copied)
	}
	w.Hosts[5].Crash()
	w.Hosts[6].Crash()
	w.restart(2, sim.NewDisk())
	w.Run(2 * time.Second)
	if copied := w.count(2); copied != rounds {
		t.Errorf("an idle host copied %d of %d outcomes in 2 s", copied, rounds)
	}
	if !w.RunUntil(time.Minute/2, func() bool { return w.count(1) == rounds }) {
		t.Errorf("the busy host copied %d of %d outcomes in the end", w.count(1), rounds)
	}
}

func TestDeadVoterDoesNotHoldUpEachPageOfPrunedIDs(t *testing.T) {
	tooltest.Slow(t)
	body := layout(7, 7)
	body.Authorities[0].Period, body.Authorities[0].Deadline = 50*time.Millisecond, time.Second
	w := newWorld(t, body)
	first, last := w.open(), uint64(0)
	for range 500 {
		last = w.open()
	}
	w.Run(5 * period)
	w.prune(last+1, 0, 1, 2, 3, 4, 5, 6)
	w.Run(period)
	w.Hosts[6].Crash()
	w.restart(2, sim.NewDisk())
	w.Run(0)
	log := w.Hosts[2].Node.Rounds.History.Log(0)
	if !w.RunUntil(3*time.Second, func() bool { return log.Recall("any", w.spec().Term).Kept }) {
		t.Error("the new disk cannot vote after one wait for the dead")
	}
	if round, taken := log.RoundOf("motion 1"); !taken || round.Slot != first || w.count(2) > 100 {
		t.Errorf("it holds %d outcomes, and puts the first id in slot %d", w.count(2), round.Slot)
	}
}

// A lost request must not cost a small electorate more than one wait, whatever became of earlier ones.
func TestRefereeThatAnsweredLateIsAskedAgainSoon(t *testing.T) {
	w := newWorld(t, layout(4, 4))
	w.save()
	delayed, lost := true, false
	w.tap = func(to core.HostID, p core.Packet) bool {
		if to == 0 && p.Origin == 3 && delayed {
			delayed, lost = false, true
			env := w.Hosts[0].Node.Env
			env.After(3*time.Second, func() {
				lost = false
				env.Ports[core.PortHistory](p)
				lost = true
			})
			return false
		}
		return to != 0 || p.Origin != 3 || !lost
	}
	w.restart(0, nil)
	w.Run(7 * time.Second)
	w.tap = nil
	if log := w.Hosts[0].Node.Rounds.History.Log(0); !w.RunUntil(4*time.Second, func() bool { return log.Refereed(w.slot()) }) {
		t.Error("4 s after its referee could be reached, the host has not heard it")
	}
}

func TestNewDiskOfALargeElectorateGetsEachListOfPrunedIDsFromOnlyAFew(t *testing.T) {
	tooltest.Slow(t)
	const voters, ids = 100, 6000
	w := newWorld(t, tree(voters))
	w.Run(time.Minute)
	last := w.save()
	w.Run(5 * period)
	var all []int
	for host := range voters {
		all = append(all, host)
	}
	w.prune(last+1, all...)
	w.Run(period)
	for _, h := range w.Hosts {
		h.Do(func(n *node.Node) {
			for slot := last - ids; slot < last; slot++ {
				n.Rounds.History.Log(0).NotePrunedID(slot, fmt.Sprint("shed-stage-1-", slot))
			}
		})
	}
	w.Link(9, 99).BytesPerSecond = 10e6 / 8
	w.restart(99, sim.NewDisk())
	w.Run(0)
	log, began := w.Hosts[99].Node.Rounds.History.Log(0), w.Now()
	w.RunUntil(5*time.Minute, func() bool { return log.Recall("any", w.spec().Term).Kept })
	if took := w.Now() - began; took > 16*time.Second {
		t.Errorf("%d ids took %v", ids, took)
	}
	for slot := last - ids; slot < last; slot++ {
		if round, taken := log.RoundOf(fmt.Sprint("shed-stage-1-", slot)); !taken || round.Slot != slot {
			t.Fatalf("it puts the id of slot %d in slot %d", slot, round.Slot)
		}
	}
}

// tree returns voters of which the first ten relay for the rest.
func tree(voters int) manifest.Body {
	var edges []string
	for host := 1; host < voters; host++ {
		edges = append(edges, fmt.Sprintf("h%d-h%d", host/10, host))
	}
	return sim.Layout(strings.Join(edges, " "))
}
