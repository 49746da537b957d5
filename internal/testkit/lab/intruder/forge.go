package intruder

import (
	"bytes"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/gather"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/scenario"
)

// tamperRelay flips a bit in a share of the packets that it relays, and signs for the result.
func tamperRelay(c *campaign) {
	c.leaving = func(to core.HostID, packet *block.Packet) bool {
		if c.relays(packet) && isKind(packet, c.Only) && c.touches() && c.flip(packet) {
			c.forged(to, packet)
		}
		return true
	}
}

// flip changes a packet's last bit, and reports whether it could.
func (c *campaign) flip(packet *block.Packet) bool {
	raw := slices.Clone(packet.Raw)
	raw[len(raw)-1] ^= 1
	changed, ok := block.ParsePacket(raw)
	if packet.Flooded {
		changed, ok = block.ParseFlood(raw, packet.Trail)
	} else if packet.Seal != nil {
		var w wire.Writer
		block.PutSealed(&w, raw, packet.Seal)
		changed = block.ReadSealed(wire.NewReader(w))
	}
	// With no payload to change, the bit would spoil the packet's form instead.
	if !ok || changed.Entry.Destination() != packet.Entry.Destination() {
		return false
	}
	if c.env.Rand.IntN(4) > 0 { // Mostly it keeps the inclusion proof, and sometimes it tries without.
		changed.Group, changed.Index = packet.Group, packet.Index
	}
	*packet = changed
	return true
}

// forged notes that a forged packet is leaving. Honest hosts drop the floods of a
// quarantined origin unread, and bundles that they have seen, so forging one of those is not sure to be noticed.
func (c *campaign) forged(to core.HostID, packet *block.Packet) {
	c.hiding = true
	origin := packet.Entry.Origin()
	switch {
	case c.colludes(to), origin == c.env.Self && isBundles(packet) && c.Do != string(scenario.TamperRelay):
	case packet.Flooded && (c.colludes(origin) || c.env.Standing.Quarantined(origin)):
	case c.ahead:
		c.uncovered[to] = *packet.Listed()
	default:
		c.offend(to)
	}
}

// noteCovers sees whether a block signs for a forgery that has gone ahead.
func (c *campaign) noteCovers(draft *block.Draft) {
	for _, slice := range draft.Slices {
		if entry, ok := c.uncovered[slice.To]; ok && !slice.Unsent && bytes.Contains(slice.Covers, entry[:]) {
			c.offend(slice.To)
		}
		delete(c.uncovered, slice.To)
	}
}

// neverSign changes half of the packets that it passes on ahead, and covers none of them.
func neverSign(c *campaign) {
	c.leaving = func(_ core.HostID, packet *block.Packet) bool {
		if c.ahead && c.relays(packet) && c.env.Rand.IntN(2) == 0 {
			c.flip(packet)
		}
		return true
	}
	c.drafted = func(draft *block.Draft) {
		for i := range draft.Slices {
			draft.Slices[i].Covers = nil
		}
	}
}

// injectRelay passes on messages that their stated origin never sent: under a
// genuine inclusion proof for other packets, under none, or as a flood. It also forges flooded replies.
func injectRelay(c *campaign) {
	if c.Only == scenario.OnlyDockets {
		forgeDockets(c)
		return
	}
	var stolen *block.Group
	var invented block.Entry
	var victim core.HostID
	c.leaving = func(to core.HostID, packet *block.Packet) bool {
		if packet.Entry == invented {
			c.forged(to, packet)
			if isBundles(packet) && !c.colludes(to) {
				c.offend(to)
			}
		} else if packet.Group != nil && packet.Group.InclusionProof != nil {
			stolen = packet.Group
		}
		return true
	}
	c.every(100*time.Millisecond, func() {
		neighbours := c.neighbours()
		victim = core.HostID(c.env.Rand.IntN(len(c.env.Manifest().Hosts)))
		if len(neighbours) > 1 {
			victim = pick(c.Foothold, neighbours)
		}
		neighbours = slices.DeleteFunc(neighbours, func(n core.HostID) bool { return n == victim })
		if len(neighbours) == 0 || victim == c.env.Self {
			return
		}
		to, payload := pick(c.Foothold, neighbours), c.noise(128)
		packet := block.NewPacket(core.Path{victim, c.env.Self, to}, core.PortMail, core.ClassMessage, c.env.Rand.Uint32(), payload)
		switch c.env.Rand.IntN(4) {
		case 2:
			replies := gather.Entries{{Caller: c.env.Self, Data: payload}}
			packet = c.passOff(to, c.pretender(victim), replies.Encode())
		case 0:
			packet.Group = stolen
		case 1:
			packet = block.NewFlood(c.pretender(victim), 1<<40, block.Course{}, core.PortMail, core.ClassMessage, payload)
			packet.Trail = packet.Trail.Append(c.env.Self)
		}
		invented = packet.Entry
		c.Node.Relay.Enqueue(to, packet)
	})
}
