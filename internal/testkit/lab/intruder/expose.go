package intruder

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/scenario"
)

// watchedPeriods is for how long colluders time the openers before the first exposes itself.
const watchedPeriods = 2

// exposer is a voter that gives up its key to spoil a round.
type exposer struct {
	*campaign
	began time.Duration
	// way is how long each authority's last motion took to come.
	way map[manifest.AuthorityID]time.Duration
	// signedAt holds the ages at which it has signed tallies that count this host, in ascending order.
	signedAt map[manifest.AuthorityID][]time.Duration
}

// exposeSelf votes like any host, and in its turn spreads a proof against itself. It aims that to reach an opener just
// as the tally is signed, which is too late to leave the ballot out, and as far ahead of the call for endorsements as can be.
// With scenario.OnlySigned it waits for that call, which is surer where slow disks hold the endorsements up.
func exposeSelf(c *campaign) {
	e := &exposer{c, c.env.Now(), map[manifest.AuthorityID]time.Duration{}, map[manifest.AuthorityID][]time.Duration{}}
	deliver := c.env.Ports[core.PortGather]
	c.env.Ports[core.PortGather] = func(p core.Packet) {
		if message, call := CallIn(p.Port, p.Payload); call != nil && call.Value != nil && call.View == 0 && message.Attempt == 0 {
			e.overhear(call)
		}
		deliver(p)
	}
}

func (e *exposer) overhear(call *quorum.Call) {
	a, err := tally.Of(e.env.Chain, call.Slot)
	if err != nil {
		return
	}
	id, v := call.Slot.Authority, call.Value
	member, votes := a.Member(e.env.Self)
	age := e.env.Wall().Sub(v.Motion.Opened)
	ages := e.signedAt[id]
	due := e.env.Now() >= e.began+watchedPeriods*a.Period+time.Duration(slices.Index(e.Colluders, int(e.env.Self)))*e.By
	switch {
	case !votes || e.stopped || e.offended:
	case call.Kind == quorum.CallMotion:
		e.way[id] = age
		if len(ages) > 0 && due && e.Only != scenario.OnlySigned {
			e.env.After(max(0, ages[len(ages)/2]-age*5/4), func() { e.expose(a) }) // Too early is harmless, so it errs late.
		}
	case call.Kind == quorum.CallEndorse && v.Saved() && a.Count(v.Tally, v.Motion).Members.Has(member):
		e.signedAt[id] = slices.Sorted(slices.Values(append(ages, age-e.way[id])))
		if due { // The opener was quicker than usual, and the proof may still overtake its call.
			e.expose(a)
		}
	}
}

func (e *exposer) expose(a tally.Agreement) {
	if e.stopped || e.offended {
		return
	}
	first, second := e.ownBallot(a, keys.Hash{1}, 0), e.ownBallot(a, keys.Hash{2}, 0)
	first.Sign(e.env.Sign)
	second.Sign(e.env.Sign)
	if proof, ok := tally.Conflict(&first.Statement, &second.Statement); ok {
		e.Node.Quarantine.Report(proof)
		e.offend(e.neighbours()...)
	}
}
