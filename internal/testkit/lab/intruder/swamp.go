package intruder

import (
	"bytes"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/scenario"
)

const (
	// A link that is topped up to swampBytes at each swampTick never runs dry at 100 Mbit/s.
	swampTick  = 5 * time.Millisecond
	swampBytes = 96 << 10
	// hoardSize is how many old packets an attacker keeps.
	hoardSize = 4096
)

type hoarded struct {
	to     core.HostID
	packet block.Packet
}

// hoard keeps an even sample of all packets that have left since the attack began.
func (c *campaign) hoard() *[]hoarded {
	var kept []hoarded
	known, count := map[copyFor]bool{}, 0
	c.leaving = func(to core.HostID, packet *block.Packet) bool {
		if known[copyFor{to, packet.Entry}] {
			return true
		}
		at := len(kept)
		count++
		if at < hoardSize {
			kept = append(kept, hoarded{})
		} else {
			at = c.env.Rand.IntN(count)
		}
		if at >= hoardSize {
			return true
		}
		delete(known, copyFor{kept[at].to, kept[at].packet.Entry})
		known[copyFor{to, packet.Entry}] = true
		kept[at] = hoarded{to, *packet}
		kept[at].packet.Raw = slices.Clone(packet.Raw)
		return true
	}
	return &kept
}

// replay sends old genuine packets again, with their inclusion proofs, in random order.
func replay(c *campaign) {
	if c.Only == scenario.OnlyDockets {
		abuseDockets(c)
		return
	}
	kept := c.hoard()
	c.every(swampTick, func() {
		for range min(len(*kept), 16) {
			old := pick(c.Foothold, *kept)
			c.Node.Relay.Enqueue(old.to, old.packet)
		}
	})
}

// flood fills its links with packets of every class for hosts all over the mesh,
// and signs floods at several times the rate that is allowed.
func flood(c *campaign) {
	self, relay := c.env.Self, c.Node.Relay
	graph := c.env.Manifest().Graph().Without(func(v int) bool { return v == int(self) })
	paths := map[core.HostID][]core.Path{}
	for _, neighbour := range c.env.Manifest().Neighbours(self) {
		tree := graph.BFS(int(neighbour))
		for range 32 {
			path := core.Path{self}
			for _, host := range tree.Path(pick(c.Foothold, tree.Order)) {
				path = append(path, core.HostID(host))
			}
			paths[neighbour] = append(paths[neighbour], path[:min(len(path), block.MaxRoute)])
		}
	}
	payload := c.noise(1400)
	c.every(swampTick, func() {
		for class := range core.NumClasses {
			signed := relay.SignFlood(block.Course{}, core.PortRelay, class, payload[:200])
			for _, neighbour := range c.neighbours() {
				relay.Enqueue(neighbour, signed)
			}
		}
		for _, neighbour := range c.neighbours() {
			for sent := len(paths[neighbour]) > 0; sent && relay.Queued(neighbour) < swampBytes; {
				class := core.Class(c.env.Rand.IntN(int(core.NumClasses)))
				sent = relay.Send(pick(c.Foothold, paths[neighbour]), core.PortRelay, class, payload[:c.env.Rand.IntN(len(payload))])
			}
		}
	})
}

// garbage sends spoilt frames, and sound frames that hold spoilt payloads for every core.
// Now and then a frame is too large, which ends the connection.
func garbage(c *campaign) {
	if c.Only == scenario.OnlyUnsigned {
		neverSign(c)
		return
	}
	kept := c.hoard()
	var genuine []byte
	c.built = func(built *block.Built) {
		if len(built.Frames) > 0 {
			genuine = append(append(genuine[:0], built.Frames[0]...), 0, 0) // With a count of frames.
		}
	}
	c.every(4*swampTick, func() {
		for _, neighbour := range c.neighbours() {
			if c.env.Links.Backlog(neighbour) > 0 {
				continue
			}
			if c.env.Rand.IntN(200) == 0 {
				c.env.Links.Write(neighbour, make([]byte, core.MaxFrame+c.env.Rand.IntN(2)), false)
			}
			c.env.Links.Write(neighbour, c.spoil(genuine), false)
			port, payload := core.Port(c.env.Rand.IntN(int(core.NumPorts)+1)), []byte(nil)
			if len(*kept) > 0 && c.env.Rand.IntN(2) == 0 {
				old := pick(c.Foothold, *kept).packet
				port, payload = old.Entry.Port(), payloadOf(&old)
			}
			class := core.Class(c.env.Rand.IntN(int(core.NumClasses)))
			c.Node.Relay.Send(core.Path{c.env.Self, neighbour}, port, class, c.spoil(payload))
			c.Node.Relay.Send(core.Path{c.env.Self, neighbour}, core.PortProof, core.ClassProof, c.spoil(payload))
		}
	})
}

// spoil returns something malformed, made from genuine bytes if there are any.
func (c *campaign) spoil(genuine []byte) []byte {
	if len(genuine) == 0 {
		genuine = append([]byte{byte(c.env.Rand.IntN(12))}, c.noise(c.env.Rand.IntN(512))...)
	}
	at := c.env.Rand.IntN(len(genuine))
	switch c.env.Rand.IntN(5) {
	case 0: // Half finished.
		return slices.Clone(genuine[:at])
	case 1: // One byte changed.
		return slices.Concat(genuine[:at], []byte{^genuine[at]}, genuine[at+1:])
	case 2: // A huge length.
		return slices.Concat(genuine[:at], bytes.Repeat([]byte{0xff}, 9), []byte{1}, genuine[at:])
	case 3: // Its own opening, nested a thousand deep.
		return bytes.Repeat(genuine[:min(1+at, 8)], 1000)
	default:
		return c.noise(c.env.Rand.IntN(2048))
	}
}
