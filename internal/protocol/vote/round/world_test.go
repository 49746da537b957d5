package round_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/gather"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

const (
	yes, no = 0, 1
	silent  = tally.Silent
	period  = 2 * time.Second
)

// world is a simulated mesh with one authority, whose agents vote as told. It fails
// the test if any host ever reports a second outcome, or a record that does not verify.
type world struct {
	*sim.Mesh
	t *testing.T
	// choose gives each agent's vote. tap, if set, sees each call before a host does, and may swallow it.
	choose func(agent manifest.AgentID) int
	tap    func(host core.HostID, call *quorum.Call) (deliver bool)

	outcomes map[tally.Slot]keys.Hash
	failed   map[keys.Hash]bool
	results  map[core.HostID][]round.Result
	guilty   map[core.HostID]bool
	proposed int
	// dated gives each new id the slot in which it is proposed.
	dated bool
}

// complete returns the edges of a mesh in which every host is every other's neighbour.
func complete(hosts int) string {
	var edges []string
	for b := 1; b < hosts; b++ {
		for a := range b {
			edges = append(edges, fmt.Sprintf("h%d-h%d", a, b))
		}
	}
	return strings.Join(edges, " ")
}

func newWorld(t *testing.T, hosts int) *world {
	return worldOf(t, sim.Options{Body: sim.Layout(complete(hosts)), Seed: 1})
}

func worldOf(t *testing.T, options sim.Options) *world {
	t.Helper()
	w := &world{
		t: t, choose: func(manifest.AgentID) int { return yes }, outcomes: map[tally.Slot]keys.Hash{},
		failed: map[keys.Hash]bool{}, results: map[core.HostID][]round.Result{}, guilty: map[core.HostID]bool{},
	}
	options.Build = w.build
	w.Mesh = sim.New(options)
	w.Run(2 * period)
	t.Cleanup(w.wantOnlyGuiltyQuarantined)
	return w
}

func (w *world) build(env *core.Env) *node.Node {
	n := node.New(env)
	n.Rounds.Motions.Watch(func(open round.Open) {
		for _, agent := range open.Agents {
			if choice := w.choose(agent); choice != silent {
				vote := n.Rounds.Vote
				if open.Motion.Ordered {
					vote = n.Rounds.VoteAmount
				}
				env.After(time.Millisecond, func() { vote(agent, open.Motion.Slot.Authority, open.Motion.Slot.Number, choice) })
			}
		}
	})
	n.Rounds.Results.Watch(func(result round.Result) { w.observe(env, result) })
	deliver := env.Ports[core.PortGather]
	env.Ports[core.PortGather] = func(p core.Packet) {
		if call := callIn(p.Payload); call == nil || w.tap == nil || w.tap(env.Self, call) {
			deliver(p)
		}
	}
	return n
}

func (w *world) observe(env *core.Env, r round.Result) {
	w.results[env.Self] = append(w.results[env.Self], r)
	if r.State == round.Failed && !w.guilty[env.Self] {
		w.failed[r.Motion.Hash] = true
	}
	if r.Record == nil {
		return
	}
	if err := r.Record.Verify(env.Chain); err != nil {
		w.t.Fatalf("host %d reports a record of slot %d that does not verify: %v", env.Self, r.Slot, err)
	}
	slot := tally.Slot{Authority: r.Authority, Number: r.Slot}
	if first, ok := w.outcomes[slot]; (ok && first != r.Record.Hash()) || (r.State == round.Saved && w.failed[r.Motion.Hash]) {
		w.t.Fatalf("host %d reports a second outcome for slot %d: %v", env.Self, r.Slot, r.State)
	}
	w.outcomes[slot] = r.Record.Hash()
}

func (w *world) wantOnlyGuiltyQuarantined() {
	for _, h := range w.Hosts {
		for _, other := range w.Hosts {
			if h.Node != nil && !w.guilty[other.ID] && h.Node.Env.Standing.Quarantined(other.ID) {
				w.t.Errorf("%s has quarantined honest %s", h.Name, other.Name)
			}
		}
	}
}

func (w *world) slot() uint64 {
	return w.Hosts[0].Chain.Latest().Authorities[0].SlotAt(sim.Epoch.Add(w.Now()))
}

// nextSlot runs to just after the start of the next slot.
func (w *world) nextSlot() { w.Run(period - w.Now()%period + 5*time.Millisecond) }

func question(id string) tally.Question {
	return tally.Question{ID: id, Options: []string{"yes", "no"}, Payload: []byte("shed feeder 7")}
}

// fresh returns a question for the present slot.
func (w *world) fresh(name string) tally.Question {
	if w.dated {
		return question(tally.Dated(name, w.slot()))
	}
	return question(name)
}

func (w *world) try(host int, q tally.Question) (round.Opened, error) {
	return w.Hosts[host].Propose(0, q)
}

// propose opens a round on a host at the start of the next slot, or for a standby of the first that is its turn.
func (w *world) propose(host int) uint64 {
	w.t.Helper()
	w.proposed++
	for left := 2 * len(w.Hosts[host].Chain.Latest().Authorities[0].Openers); ; left-- {
		w.nextSlot()
		opened, err := w.try(host, w.fresh(fmt.Sprint("motion ", w.proposed)))
		if err == nil {
			return opened.Motion.Slot.Number
		}
		if left == 1 || !errors.Is(err, round.ErrNotItsTurn) {
			w.t.Fatalf("host %d cannot propose: %v", host, err)
		}
	}
}

// known returns what a host's own store says of a slot. Its State is 0 if that is nothing.
func (w *world) known(host int, slot uint64) round.Result {
	if n := w.Hosts[host].Node; n != nil {
		if results := n.Rounds.Known(0, slot, 1); len(results) > 0 && results[0].Slot == slot {
			return results[0]
		}
	}
	return round.Result{}
}

// want waits until the given hosts, or else all that run, hold a certified outcome, and returns the last one's.
func (w *world) want(state round.State, slot uint64, within time.Duration, hosts ...int) (result round.Result) {
	w.t.Helper()
	if len(hosts) == 0 {
		for i, h := range w.Hosts {
			if h.Node != nil && !w.guilty[h.ID] {
				hosts = append(hosts, i)
			}
		}
	}
	end := w.Now() + within
	for _, host := range hosts {
		for result = w.known(host, slot); result.Record == nil && w.Now() < end; result = w.known(host, slot) {
			w.Run(10 * time.Millisecond)
		}
		if result.State != state || result.Record == nil {
			w.t.Fatalf("host %d says slot %d is %v (%s), want it certified as %v", host, slot, result.State, result.Reason, state)
		}
	}
	return result
}

// swallow keeps the opener's calls of some kinds from the given hosts, or from all.
func (w *world) swallow(from quorum.CallKind, hosts ...core.HostID) {
	w.tap = func(host core.HostID, call *quorum.Call) bool {
		chosen := len(hosts) == 0
		for _, h := range hosts {
			chosen = chosen || h == host
		}
		return !chosen || call.View > 0 || call.Rank > 1 || call.Kind < from || call.Kind > quorum.CallGaveUp
	}
}

func (w *world) slots(host int, from uint64, count int) (results []round.Result) {
	w.t.Helper()
	w.Hosts[host].Do(func(n *node.Node) {
		if err := n.Rounds.Slots(0, from, count, func(r []round.Result) { results = r }); err != nil {
			w.t.Fatal(err)
		}
	})
	if !w.RunUntil(time.Minute, func() bool { return results != nil }) {
		w.t.Fatal("the listing never came")
	}
	return results
}

func callIn(packet []byte) *quorum.Call {
	if len(packet) == 0 || packet[0] != gather.KindCall {
		return nil
	}
	message, err := gather.DecodeCall(packet)
	if err != nil {
		return nil
	}
	call, _ := quorum.DecodeCall(message.Payload)
	return call
}

// savesIn returns the term in which a host saves a round that it opens in the next slot, or 0.
func (w *world) savesIn(host int) uint64 {
	w.nextSlot()
	opened, err := w.try(host, w.fresh(w.Now().String()))
	w.Run(period)
	if err != nil || w.known(host, opened.Motion.Slot.Number).State != round.Saved {
		return 0
	}
	return opened.Motion.Slot.Term
}
