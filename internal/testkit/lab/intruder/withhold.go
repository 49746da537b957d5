package intruder

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/gather"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/scenario"
)

// dropRelay drops a share of what it should relay. It passes on routes' probes and
// searches, so as to look like a good path.
func dropRelay(c *campaign) {
	c.leaving = func(_ core.HostID, packet *block.Packet) bool {
		port := packet.Entry.Port()
		// Each host passes proofs on in packets of its own.
		owed := port == core.PortProof || (c.relays(packet) && port != core.PortRoute)
		return !owed || !isKind(packet, c.Only) || !c.touches()
	}
}

func isKind(packet *block.Packet, only string) bool {
	class := packet.Entry.Class()
	switch only {
	case scenario.OnlyVotes:
		return class == core.ClassRound
	case scenario.OnlyReplies:
		_, err := gather.DecodeReplies(payloadOf(packet))
		return packet.Entry.Port() == core.PortGather && err == nil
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

// delayRelay holds all that it relays for a while, and then queues it again.
func delayRelay(c *campaign) {
	released := map[copyFor]bool{}
	c.leaving = func(to core.HostID, packet *block.Packet) bool {
		key := copyFor{to, packet.Entry}
		if !c.relays(packet) || released[key] {
			delete(released, key)
			return true
		}
		held := *packet
		held.Raw = slices.Clone(held.Raw)
		c.env.After(c.By, func() {
			if len(released) >= maxReleased {
				clear(released)
			}
			if c.Node.Relay.Enqueue(to, held) {
				released[key] = true
			}
		})
		return false
	}
}
