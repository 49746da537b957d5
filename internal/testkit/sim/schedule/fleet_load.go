package schedule

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/mailbox"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

// fleetStream crosses a relay.
var fleetStream = mailbox.Stream{From: 0, To: 3, Session: 1}

// fleetLoad is a fleet's agents.
type fleetLoad struct {
	saved map[uint64]keys.Hash
	// queued counts the messages that their sender has forgotten, since its host has them on disk, and arrived those that have come.
	queued, arrived uint64
	sending         *node.Node
	cursor          []mailbox.Position
	ending          bool
}

func (f *fleet) slotAt(at time.Duration) uint64 {
	return f.Chain.Latest().Authorities[0].SlotAt(sim.Epoch.Add(at))
}

func (f *fleet) build(env *core.Env) *node.Node {
	n := votingNode(env, f.saved, f.broke)
	if env.Self == core.HostID(fleetStream.To) {
		env.Started.Watch(func() { f.receive(n) })
	}
	return n
}

// votingNode has agents that vote for everything. It notes each slot's tally, and no other may follow.
func votingNode(env *core.Env, saved map[uint64]keys.Hash, broke func(promise, format string, args ...any)) *node.Node {
	return makeVote(node.New(env), saved, broke)
}

func makeVote(n *node.Node, saved map[uint64]keys.Hash, broke func(promise, format string, args ...any)) *node.Node {
	env := n.Env
	env.Started.Watch(n.Watch.Start)
	n.Rounds.Motions.Watch(func(open round.Open) {
		for _, agent := range open.Agents {
			env.After(time.Millisecond, func() { n.Rounds.Vote(agent, 0, open.Motion.Slot.Number, 0) })
		}
	})
	n.Rounds.Results.Watch(func(r round.Result) {
		if r.State != round.Saved {
			return
		}
		if first, known := saved[r.Slot]; known && first != r.Motion.Hash {
			broke("T3", "host %d has saved a second tally in slot %d", env.Self, r.Slot)
		}
		saved[r.Slot] = r.Motion.Hash
	})
	return n
}

func (f *fleet) beginLoad() {
	f.After(250*time.Millisecond, f.beginLoad)
	slot := f.slotAt(f.Now())
	for _, opener := range f.Chain.Latest().Authorities[0].Openers {
		// A standby's agent proposes only while rounds are missing.
		if _, voting := f.saved[slot-1]; opener == 0 || (!voting && f.Hosts[0].Launcher.Running != f.Hosts[opener].Launcher.Running) {
			f.Hosts[opener].Do(func(n *node.Node) {
				_, _ = n.Rounds.Propose(0, tally.Question{ID: tally.Dated(fmt.Sprint("motion ", opener), slot), Options: []string{"yes", "no"}}) // It tries again.
			})
		}
	}
	if !f.ending && f.Rand.IntN(3) == 0 {
		f.Hosts[fleetStream.From].Do(f.send)
	}
}

func (f *fleet) send(n *node.Node) {
	if f.sending == n {
		return
	}
	batch := mailbox.Batch{Stream: fleetStream, First: f.queued + 1, Expiry: time.Hour}
	batch.Payloads, _ = mailbox.Pack([][]byte{strconv.AppendUint(nil, batch.First, 10)}) // One short payload is valid.
	if _, _, err := n.Mailbox.Send(batch); err != nil {
		f.broke("L1", "message %d is refused: %v", batch.First, err)
	}
	f.sending = n
	n.Mailbox.Sync(func(err error) {
		if f.sending = nil; err == nil {
			f.queued = batch.First
		}
	})
}

func (f *fleet) receive(n *node.Node) {
	var port *mailbox.Port
	confirm := func() {
		if err := n.Mailbox.Confirm(f.cursor); err != nil {
			f.broke("M2", "the cursor is refused: %v", err)
		}
	}
	port = n.Mailbox.Attach(fleetStream.To, func(u mailbox.Update) bool {
		for _, d := range u.Deliveries {
			if d.Gap > 0 {
				f.broke("M1", "%d messages from number %d are lost", d.Gap, d.First)
			}
			for _, payload := range d.Payloads.Unpack() {
				if f.arrived++; string(payload) != strconv.FormatUint(f.arrived, 10) {
					f.broke("M1", "%q came in the place of message %d", payload, f.arrived)
				}
			}
		}
		f.cursor = port.Cursor()
		n.Env.After(0, confirm)
		return true
	}, func(err error) { f.broke("M2", "the receiver's connection has ended: %v", err) })
	confirm()
	port.Receive()
}

// longestPause returns the most slots in a row without a tally since a time.
func (f *fleet) longestPause(since time.Duration) (longest int) {
	pause := 0
	for slot := f.slotAt(since); slot < f.slotAt(f.Now()); slot++ {
		if pause++; f.saved[slot] != (keys.Hash{}) {
			pause = 0
		}
		longest = max(longest, pause)
	}
	return longest
}

func (f *fleet) demandVoting() {
	from := f.slotAt(f.Now()) + 1
	if !f.RunUntil(verdictTime, func() bool { return f.slotAt(f.Now()) >= from && f.saved[f.slotAt(f.Now())] != keys.Hash{} }) {
		f.broke("L1", "no round is saved")
	}
}

// endLoad demands that no tally or message has been lost, and nobody blamed.
func (f *fleet) endLoad() {
	f.ending = true
	if !f.RunUntil(verdictTime, f.all(func(*sim.Host) bool { return f.arrived >= f.queued })) {
		f.broke("M1", "%d of %d messages have come", f.arrived, f.queued)
	}
	for _, slot := range slices.Sorted(maps.Keys(f.saved)) {
		if !slices.ContainsFunc(f.Hosts, func(h *sim.Host) bool {
			record := h.Node.Rounds.History.Log(0).Record(slot)
			return record != nil && record.Saved()
		}) {
			f.broke("T2", "no host holds the tally of slot %d", slot)
		}
	}
	for _, h := range f.Hosts {
		if len(h.Node.Quarantine.Records()) > 0 || f.Hosts[0].Node.Presence.Twin(h.ID) != nil {
			f.broke("Q1", "host %d holds a proof, or is taken for a twin", h.ID)
		}
	}
}
