package intruder

import (
	"bytes"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/gather"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/scenario"
)

// dropRelay drops a share of what it should relay. It still answers what is addressed to itself, and so looks alive.
func dropRelay(c *campaign) {
	c.leaving = func(_ core.HostID, packet *block.Packet) bool {
		owed := c.relays(packet) || packet.Entry.Port() == core.PortProof // Each host passes proofs on in packets of its own.
		return !owed || !isKind(packet, c.Only) || !c.touches()
	}
}

func isKind(packet *block.Packet, only string) bool {
	class := packet.Entry.Class()
	switch only {
	case scenario.OnlyVotes:
		return class == core.ClassRound
	case scenario.OnlyReplies:
		return isBundles(packet) || packet.Entry.Port() == core.PortGather && bytes.HasPrefix(payloadOf(packet), []byte{gather.KindReply})
	case scenario.OnlyCalls:
		return class == core.ClassRound && packet.Flooded
	case scenario.OnlyParcels:
		return isBundles(packet)
	case scenario.OnlyProofs:
		return class == core.ClassProof
	case scenario.OnlyMessages:
		return class == core.ClassMessage
	}
	return true
}

func payloadOf(packet *block.Packet) []byte {
	if !packet.Flooded {
		return packet.Payload()
	}
	flood, _ := block.ReadFlood(packet.Raw) // The relay queues no malformed flood.
	return flood.Payload
}

// copyFor is a packet on its way to one neighbour.
type copyFor struct {
	to    core.HostID
	entry block.Entry
}

// maxReleased bounds the marks on packets that a lost link never sent.
const maxReleased = 1 << 16

// holder keeps packets back for a while, and then queues them again.
type holder struct {
	*Foothold
	released map[copyFor]bool
}

func (f *Foothold) newHolder() holder { return holder{f, map[copyFor]bool{}} }

func (h holder) holds(to core.HostID, packet *block.Packet, wait time.Duration) {
	held := *packet
	held.Raw = slices.Clone(held.Raw)
	h.env.After(wait, func() {
		if len(h.released) >= maxReleased {
			clear(h.released)
		}
		if h.Node.Relay.Enqueue(to, held) {
			h.released[copyFor{to, held.Entry}] = true
		}
	})
}

// releases reports whether a packet that is leaving has been held already.
func (h holder) releases(to core.HostID, packet *block.Packet) bool {
	key := copyFor{to, packet.Entry}
	defer delete(h.released, key)
	return h.released[key]
}

// delayRelay holds what it relays for a while.
func delayRelay(c *campaign) {
	hold := c.newHolder()
	c.leaving = func(to core.HostID, packet *block.Packet) bool {
		if !c.relays(packet) || !isKind(packet, c.Only) || hold.releases(to, packet) {
			return true
		}
		hold.holds(to, packet, c.By)
		return false
	}
}
