package gather

import (
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// detourAllowance is what a reply may take beyond two timeouts and still speak
// for its route. Ways round an attack can be several times longer than calm ones.
const detourAllowance = 250 * time.Millisecond

func (c *Call) take(p core.Packet, reply ReplyMessage) {
	if c.asked.Has(int(p.Origin)) && len(p.Path) > 1 && reply.Attempt < len(c.attemptAt) {
		c.learn(p, reply)
	}
	if c.request.OnReply != nil {
		c.request.OnReply(p.Origin, p.Flooded, reply.Payload)
	}
	if p.Flooded {
		c.escalate()
	}
}

// learn notes what one copy of a reply shows about routes and times.
func (c *Call) learn(p core.Packet, reply ReplyMessage) {
	v, now, circuit, e := int(p.Origin), c.g.env.Now(), c.series.circuit, &c.g.evidence
	took := now - c.attemptAt[reply.Attempt]
	if circuit.reviewBypass(p, now) {
		c.named.Add(v)
		return
	}
	first, prompt := !c.heard.Has(v), took-reply.Held < 2*timeoutFor(c.wire)+detourAllowance
	c.heard.Add(v)
	if first && reply.Attempt > 0 {
		circuit.needs(c.reach+1, now)
	} else if first && circuit.silent.Has(v) {
		circuit.needs(c.reach, now)
	}
	circuit.silent.Remove(v)
	switch {
	case p.Flooded && !c.flooded.Has(v):
		c.flooded.Add(v)
		if prompt {
			e.trails = append(e.trails, p.Path.Reversed())
		}
		if first && c.message.Attempt > 0 {
			c.noteRescued(p)
		}
	case !p.Flooded && reply.Copy == 0 && !c.named.Has(v):
		c.named.Add(v)
		if prompt {
			circuit.lost.Remove(v)
			circuit.unrouted.Remove(v)
			e.passed = append(e.passed, p.Path.Reversed())
		} else if !first && !c.blamed.Has(v) {
			c.blame(p.Origin)
		}
		// A late reply that the call did without says nothing of a calm mesh, or a relay that holds replies could stretch the timeouts.
		if first && (!c.stopped || took-reply.Held < timeoutFor(c.wire)) {
			c.arrivals = append(c.arrivals, now)
			c.wireTimes, c.workTimes = append(c.wireTimes, took-reply.Held), append(c.workTimes, min(took, reply.Held))
			c.noteTimes(p.Path, took)
			c.hasten()
		}
	case !p.Flooded && reply.Copy > 0 && !c.resent.Has(v):
		c.resent.Add(v)
		if prompt {
			circuit.unrouted.Remove(v)
			// Nobody counts the copies that were lost on such a route, so it clears no suspect.
			e.trails = append(e.trails, p.Path.Reversed())
			for _, relay := range p.Path[1:] {
				c.detours.Add(int(relay))
			}
		}
		if first && c.message.Attempt > 0 {
			c.rescues = append(c.rescues, now)
			c.noteRescued(p)
		}
	}
}

func (c *Call) noteTimes(came core.Path, took time.Duration) {
	if c.request.Direct {
		c.g.env.Routes.Delivered(came.Reversed(), took)
	} else if len(c.wireTimes) == 2*len(c.voters)/3+1 {
		if circuit := c.series.circuit; circuit.wire > 0 {
			circuit.wire = c.calmWire()
		}
		c.series.circuit.hops = c.hops
		follow(&c.series.circuit.wire, c.wireTimes, len(c.voters))
		follow(&c.series.circuit.work[c.step], c.workTimes, len(c.voters))
	}
}

// noteRescued notes a voter whose resent reply overtook its first.
func (c *Call) noteRescued(p core.Packet) {
	if !c.stalled() {
		return // Replies are slow rather than lost; settle will tell.
	}
	if !c.setBack {
		c.setBack = true
		c.series.setbacks++
		if now, circuit := c.g.env.Now(), c.series.circuit; 3*c.heard.Count() < 2*len(c.voters) {
			if now >= circuit.sameAttackUntil {
				c.g.evidence.turn(c.attemptAt[0])
			}
			circuit.sameAttackUntil = now + sameAttackFor
		}
	}
	if p.Flooded && c.scouted {
		c.awaitReroute(p.Origin)
	} else if p.Flooded {
		c.floodHelped = true
	}
	c.blame(p.Origin)
}

// blame holds a voter's lost reply against its named route.
func (c *Call) blame(voter core.HostID) {
	if !c.series.circuit.troubled(c.g.env.Now()) {
		c.g.evidence.turn(c.attemptAt[0])
	}
	c.series.circuit.noteLost(voter, c.g.env.Now())
	if !c.named.Has(int(voter)) && !c.resent.Has(int(voter)) {
		c.series.circuit.unrouted.Add(int(voter))
	}
	c.noteFailed(voter)
}

func (c *Call) noteFailed(voter core.HostID) {
	c.blamed.Add(int(voter))
	if c.failed = append(c.failed, voter); len(c.failed) == 1 {
		c.g.evidence.failing = append(c.g.evidence.failing, c)
	}
}

// settle judges the routes of the replies that never came by them, once there has been ample time.
func (c *Call) settle() {
	if c.settled || c.request.Direct {
		return
	}
	c.settled = true
	for _, voter := range c.voters {
		switch v := int(voter); {
		case c.named.Has(v) || c.blamed.Has(v):
		case c.heard.Has(v):
			c.blame(voter)
		case !c.request.Slow:
			c.series.circuit.noteSilent(voter, c.g.env.Now())
			c.noteFailed(voter)
		}
	}
	if c.reach == reachMesh || c.message.Attempt > 0 {
		c.findBypasses()
	}
	c.g.evidence.weigh(c.g.atlases.Current(), c.g.env.Now())
}
