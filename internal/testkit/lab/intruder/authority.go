package intruder

import (
	"maps"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/scenario"
)

// keptSlots bounds the slots for which an attack remembers something.
const keptSlots = 64

// bySlot holds an attack's state for each of the latest rounds.
type bySlot[T any] struct {
	order []tally.Slot
	held  map[tally.Slot]*T
}

func (b *bySlot[T]) of(slot tally.Slot) *T {
	if b.held == nil {
		b.held = map[tally.Slot]*T{}
	}
	if b.held[slot] == nil {
		b.order = append(b.order, slot)
		if len(b.order) > keptSlots {
			delete(b.held, b.order[0])
			b.order = b.order[1:]
		}
		b.held[slot] = new(T)
	}
	return b.held[slot]
}

// secondFace is what one side of the electorate is shown instead of the round that the node runs.
type secondFace struct {
	ballots map[core.HostID]*tally.Ballot
	value   *tally.Value
}

// equivocateTally shows some voters another motion, or in odd slots another tally. By
// turns they are half of all, so that neither side has a quorum, and few enough that the round is still saved.
func equivocateTally(c *campaign) {
	ReportNobody(c.env)
	var faces bySlot[secondFace]
	c.onAnswers(func(answer *Answer) bool {
		if b := answer.Ballot; b != nil && faces.of(b.Slot).ballots != nil {
			faces.of(b.Slot).ballots[b.Statement.Host] = b
		}
		return true
	})
	c.onOpenersCalls(func(s showing) {
		face, number := faces.of(s.Slot), s.Slot.Number
		if face.ballots == nil {
			face.ballots = map[core.HostID]*tally.Ballot{}
		}
		if s.Kind != []quorum.CallKind{quorum.CallMotion, quorum.CallEndorse}[number%2] {
			s.show(s.Call, everyone)
			return
		}
		if face.value == nil {
			face.value = c.otherValue(s.Value, face.ballots)
		}
		other, oneIn := *s.Call, []core.HostID{2, 5}[number/2%2]
		other.Value = face.value
		first := s.show(s.Call, func(host core.HostID) bool { return host%oneIn != 1 })
		second := s.show(&other, func(host core.HostID) bool { return host%oneIn == 1 })
		if holders := slices.Concat(c.firstHonest(first), c.firstHonest(second)); len(holders) == 2 {
			c.offend(holders...)
		}
	})
}

// otherValue signs a rival to a motion, or to a tally: one of all ballots heard so far, with this host's votes turned.
func (c *campaign) otherValue(v *tally.Value, heard map[core.HostID]*tally.Ballot) *tally.Value {
	if v.Tally == nil {
		m := *v.Motion
		m.Options = slices.Clone(m.Options)
		slices.Reverse(m.Options)
		m.Sign(c.env.Sign)
		return &tally.Value{Slot: v.Slot, Motion: &m}
	}
	t := *v.Tally
	t.Reason = "recounted" // It differs even if no other quorum can be made.
	if a, err := tally.Of(c.env.Chain, v.Slot); err == nil {
		if own := c.ownBallot(a, v.Motion.Hash, 1); own != nil {
			own.Sign(c.env.Sign)
			heard[c.env.Self] = own
		}
		ballots := slices.DeleteFunc(slices.Collect(maps.Values(heard)), func(b *tally.Ballot) bool { return b.Motion != v.Motion.Hash || !a.OwnSeats(b) })
		if sums, err := a.AddBallots(ballots); err == nil && a.IsQuorum(a.Count(&tally.Tally{Sums: sums}, v.Motion).Members) {
			t.Sums = sums
		}
	}
	t.Sign(c.env.Sign)
	return &tally.Value{Slot: v.Slot, Motion: v.Motion, Tally: &t}
}

// stall is how one round is spoilt: from step on, its calls reach only the favoured hosts, or all of them late.
type stall struct {
	step     quorum.CallKind
	favoured []core.HostID
	late     bool
}

// stallRound stops each round at a random step, finishes it for a few voters, or finishes it just past
// the deadline. What it knows of the round it then keeps from closers too. With scenario.OnlyMotions, every round fails after its first step.
func stallRound(c *campaign) {
	ReportNobody(c.env)
	if c.Only == scenario.OnlyHidden {
		hideMotions(c)
		return
	}
	var stalls bySlot[stall]
	stalled := func(slot tally.Slot) bool { return stalls.held[slot] != nil }
	c.onOwnAnswers(func(answer *Answer) bool { return answer.Report == nil || !stalled(answer.Report.Slot) })
	Tap(c.env, func(p Parcel) bool {
		if p.Port == core.PortRound && !c.stopped {
			if call, err := quorum.DecodeCall(p.Payload); err == nil && stalled(call.Slot) {
				return true
			}
		}
		return p.Send(p.Payload)
	})
	c.onOpenersCalls(func(s showing) {
		plan := stalls.of(s.Slot)
		if c.Only == scenario.OnlyMotions {
			plan.step = quorum.CallEndorse
		} else if plan.step == 0 {
			plan.step = quorum.CallEndorse + quorum.CallKind(c.env.Rand.IntN(3))
			switch audience := slices.Collect(s.message.Audience.All()); c.env.Rand.IntN(3) {
			case 0:
				plan.late = true
			case 1:
				for range min(len(audience)/2, 3) {
					plan.favoured = append(plan.favoured, core.HostID(pick(c.Foothold, audience)))
				}
			}
		}
		switch {
		case s.Kind < plan.step:
			s.show(s.Call, everyone)
		case !plan.late:
			s.show(s.Call, func(host core.HostID) bool { return slices.Contains(plan.favoured, host) })
		case s.message.Attempt == 0:
			// Aimed at the deadline itself, the call reaches near voters in time and far ones too late.
			wait := s.Value.Motion.Deadline(c.env.Chain).Sub(c.env.Wall()) + time.Duration(c.env.Rand.IntN(40)-10)*time.Millisecond
			c.env.After(max(wait, 0), func() { s.show(s.Call, everyone) })
		}
	})
}

// hideMotions shows each motion only to colluders for a third of its deadline. It takes no proofs, so it counts those that are convicted meanwhile.
func hideMotions(c *campaign) {
	takeProof := c.env.Ports[core.PortProof]
	c.env.Ports[core.PortProof] = func(p core.Packet) {
		if c.stopped {
			takeProof(p)
		}
	}
	c.onOpenersCalls(func(s showing) {
		m := s.Value.Motion
		wait := m.Opened.Add(m.Deadline(c.env.Chain).Sub(m.Opened) / 3).Sub(c.env.Wall())
		if wait > 0 {
			s.show(s.Call, c.colludes)
		}
		c.env.After(max(wait, 0), func() { s.show(s.Call, everyone) })
	})
}

// censorBallots leaves out ballots with votes for the first option, as many as still leave it a quorum.
func censorBallots(c *campaign) {
	ReportNobody(c.env)
	var admitted bySlot[wire.Bits]
	c.onAnswers(func(answer *Answer) bool {
		b := answer.Ballot
		if b == nil || !slices.ContainsFunc(b.Sums, func(s tally.Sum) bool { return s.Choice == 0 }) {
			return true
		}
		a, err := tally.Of(c.env.Chain, b.Slot)
		if err != nil {
			return true
		}
		rest := admitted.of(b.Slot)
		if *rest == nil {
			for member, m := range a.Members {
				if !c.env.Standing.Quarantined(m.Host) {
					rest.Add(member)
				}
			}
		}
		member, votes := a.Member(b.Statement.Host)
		if votes && rest.Has(member) {
			rest.Remove(member)
			if !a.IsQuorum(*rest) {
				rest.Add(member)
			}
		}
		return !votes || rest.Has(member)
	})
}
