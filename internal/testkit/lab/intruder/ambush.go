package intruder

import (
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
)

// trustedAfter is for how many periods an ambusher must see no reply flooded before it takes itself to be trusted.
const trustedAfter = 2

// ambusher is a relay that waits for the mesh to rely on it. Colluders need no word between them:
// they see the same floods, and the same clock picks what they do.
type ambusher struct {
	*campaign
	period time.Duration
	// quietSince is when it last saw a flooded reply, or began. It is striking until strikeEnds.
	quietSince, strikeEnds time.Duration
	// lastStep marks the openers whose latest call asked for commitments.
	lastStep map[core.HostID]bool
	hold     holder
	// carried holds when it last relayed each voter's reply.
	carried map[core.HostID]time.Duration
}

// ambush relays faithfully for as long as replies are flooded, and a little longer. Then it strikes at the replies
// on their tree, until floods have answered that and the period is over. By turns it drops those of the last step,
// when least time is left, holds those until most of the deadline is gone, or drops those of every step.
func ambush(c *campaign) {
	authorities := c.env.Manifest().Authorities
	if len(authorities) == 0 {
		return
	}
	a := &ambusher{campaign: c, period: authorities[0].Period, quietSince: c.env.Now(), lastStep: map[core.HostID]bool{}, hold: c.newHolder(), carried: map[core.HostID]time.Duration{}}
	c.leaving = a.lets
}

func (a *ambusher) lets(to core.HostID, packet *block.Packet) bool {
	if !a.relays(packet) || packet.Entry.Port() != core.PortGather && !isBundles(packet) || a.hold.releases(to, packet) {
		return true
	}
	payload, now := payloadOf(packet), a.env.Now()
	if _, call := CallIn(packet.Entry.Port(), payload); call != nil {
		a.lastStep[packet.Entry.Origin()] = call.Kind == quorum.CallCommit
		return true
	}
	flooded := packet.Flooded || isBundles(packet)
	reliedOn := !flooded && a.reliedOn(packet.Entry.Origin())
	if reliedOn && now-a.quietSince >= trustedAfter*a.period {
		a.strikeEnds = now + a.period/2
	}
	if flooded {
		a.quietSince = now
		return now >= a.strikeEnds
	}
	tactic := a.env.Wall().UnixNano() / int64(a.period) % 3
	switch {
	case now >= a.strikeEnds || tactic < 2 && !a.lastStep[packet.Entry.Destination()]:
		return true
	case tactic == 1:
		a.hold.holds(to, packet, a.period*2/3)
	}
	return false
}

// reliedOn notes a voter's reply, and reports whether most of the voters that have ever used this relay are using it. An opener
// tries a suspect with one voter first, and to strike at that one would cost the ambusher its place and the round nothing.
func (a *ambusher) reliedOn(voter core.HostID) bool {
	now, recent := a.env.Now(), 0
	a.carried[voter] = now
	for _, at := range a.carried {
		if now-at <= a.period*3/2 {
			recent++
		}
	}
	return 3*recent >= 2*len(a.carried)
}
