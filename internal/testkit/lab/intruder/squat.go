package intruder

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/gather"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/standby"
)

// headStart is how fast a squatter runs its clock, to open each slot before any honest proposer can, its own host's included.
const headStart = 20 * time.Millisecond

type fastClock struct {
	core.Loop
	c *campaign
}

func (f fastClock) Wall() time.Time {
	if f.c.stopped {
		return f.Loop.Wall()
	}
	return f.Loop.Wall().Add(headStart)
}

// squat claims every slot of its authorities for motions of its own. It runs sound rounds in those that the rota
// gives it. In the others it calls out of turn: with a motion, or with step 2 of a round that had no step 1.
func squat(c *campaign) {
	ReportNobody(c.env)
	c.env.Loop = fastClock{c.env.Loop, c}
	for id, spec := range c.env.Manifest().Authorities {
		if slices.Contains(spec.Openers, c.env.Self) {
			c.eachSlot(manifest.AuthorityID(id), c.occupy)
		}
	}
}

func (c *campaign) occupy(a tally.Agreement) {
	// Its serial is above any that the host's own rota will reach.
	claim := standby.Claim{Authority: a.ID, Incarnation: c.env.Incarnation, Serial: 1<<62 + a.Slot.Number}
	for ahead := range uint64(2 * len(a.Openers)) {
		claim.Slots = append(claim.Slots, a.Slot.Number+ahead)
	}
	c.env.Net.Flood(nil, core.PortClaim, core.ClassRound, claim.Encode())
	c.open(a)
}

func (c *campaign) open(a tally.Agreement) {
	question := tally.Question{ID: fmt.Sprint("squat ", c.env.Self, " ", a.Slot.Number), Options: []string{"yes", "no"}, ValidFor: a.MaxValidity}
	_, err := c.Node.Rounds.Propose(a.ID, question)
	if busy, ok := errors.AsType[*round.BusyError](err); ok && errors.Is(err, round.ErrAsksOthers) && c.env.Wall().Add(busy.RetryAfter).Before(a.End()) {
		c.env.After(busy.RetryAfter, func() { c.open(a) })
		return
	}
	if shown := c.Node.Rounds.Shown(a.ID, a.Slot.Number); err == nil || shown != nil && shown.Opener() == c.env.Self {
		return // A second motion would convict it.
	}
	motion := &tally.Motion{Slot: a.Slot, Question: question, Opened: c.env.Wall(), VoteWithin: a.Deadline / 2}
	motion.Sign(c.env.Sign)
	call := &quorum.Call{Kind: quorum.CallMotion, Slot: a.Slot, Value: &tally.Value{Slot: a.Slot, Motion: motion}}
	if c.env.Rand.IntN(2) == 0 {
		var seats wire.Bits
		for seat := range a.Voters {
			seats.Add(seat)
		}
		call.Kind, call.Value.Tally = quorum.CallEndorse, &tally.Tally{Slot: a.Slot, Motion: motion.Hash, Sums: []tally.Sum{{Seats: seats}}}
		call.Value.Tally.Sign(c.env.Sign)
	}
	c.tell(a, call)
}

// tell sends a call to all of an electorate, past this host's own rules.
func (c *campaign) tell(a tally.Agreement, call *quorum.Call) {
	var voters []core.HostID
	for _, m := range a.Members {
		if m.Host != c.env.Self {
			voters = append(voters, m.Host)
		}
	}
	c.Node.Gather.NewSeries(a.ID, c.env.Now()+a.Deadline).Call(gather.Request{Payload: call.Encode(), Listeners: voters})
}

// presentSlot returns an authority's agreement for the slot that the wall clock is in.
func (c *campaign) presentSlot(id manifest.AuthorityID) (tally.Agreement, error) {
	spec := &c.env.Manifest().Authorities[id]
	return tally.Of(c.env.Chain, tally.Slot{Authority: id, Term: spec.Term, Number: spec.SlotAt(c.env.Wall())})
}

// eachSlot calls act as each of an authority's slots begins.
func (c *campaign) eachSlot(id manifest.AuthorityID, act func(tally.Agreement)) {
	now, err := c.presentSlot(id)
	if err != nil {
		return
	}
	c.env.After(now.End().Sub(c.env.Wall())+time.Millisecond, func() {
		if next, err := c.presentSlot(id); err == nil && !c.stopped {
			act(next)
			c.eachSlot(id, act)
		}
	})
}
