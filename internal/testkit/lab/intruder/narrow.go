package intruder

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/route"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
)

// These forms of exhaust would have an honest host spend its own allowance, or break a limit of its links.

// pester floods small searches for the first authority's first host, with a sound question whose answer is flooded.
func pester(c *campaign) {
	c.every(500*time.Millisecond, func() {
		m := c.env.Manifest()
		if len(m.Authorities) == 0 {
			return
		}
		search := route.Search{Port: core.PortRound, Payload: quorum.Notice(c.env, &quorum.Call{Kind: quorum.CallAskTerms, Slot: tally.Slot{Term: 1}})}
		search.To, search.Serial = m.Authorities[0].Openers[0], c.env.Rand.Uint64()
		c.Node.Relay.Flood(nil, core.PortRoute, core.ClassRound, search.Encode())
	})
}

// A burst has burstFrames of burstPackets each.
const burstFrames, burstPackets = 9, 896

// splinter sends a neighbour bursts of empty packets, of which it can pass on one in each group. Each of those takes the whole group's entries along.
func splinter(c *campaign) {
	self := c.env.Self
	c.every(500*time.Millisecond, func() {
		neighbours := c.neighbours()
		if len(neighbours) == 0 {
			return
		}
		via := pick(c.Foothold, neighbours)
		to := pick(c.Foothold, c.env.Manifest().Neighbours(via))
		tooFar := core.Path{self, via, to, to}
		for frame := range burstFrames {
			packets := make([]block.Packet, burstPackets)
			for i := range packets {
				packets[i] = block.NewPacket(tooFar[:3+min(1, i%block.MaxGroup)], core.PortBundles, core.ClassRound, c.env.Rand.Uint32(), nil)
			}
			last := frame == burstFrames-1
			if last { // This uses up what a flush has for packets that do not press.
				packets = append(packets, block.NewPacket(core.Path{self, via, self}, core.PortRelay, core.ClassMessage, c.env.Rand.Uint32(), make([]byte, core.MaxPayload)))
			}
			c.sendInOneFrame(via, packets, last)
		}
	})
}

// marking ends each frame with a trailer of its own. That says whether it presses, and never lets it overtake, so a burst is read together.
type marking struct {
	core.Links
	pressing bool
}

func (m marking) Write(to core.HostID, frame []byte, _ bool) {
	frame = append(slices.Clone(frame[:len(frame)-1]), 0)
	if m.pressing {
		frame[len(frame)-1] = 1
	}
	m.Links.Write(to, frame, !m.pressing)
}

func (c *campaign) sendInOneFrame(to core.HostID, packets []block.Packet, pressing bool) {
	links := c.env.Links
	defer func() { c.env.Links, c.drafted = links, nil }()
	c.env.Links = marking{links, pressing}
	c.drafted = func(draft *block.Draft) {
		for i := range draft.Slices {
			if slice := &draft.Slices[i]; slice.To == to && packets != nil {
				slice.Packets, packets = packets, nil
			}
		}
	}
	c.Node.Relay.Send(core.Path{c.env.Self, to}, core.PortRelay, core.ClassProof, nil)
	c.env.Flush.Fire()
}
