package intruder

import (
	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/signing"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// farAhead is beyond the numbers that the host's own junction gives to its dockets and seals.
const farAhead = 1 << 40

// parcel returns a sealed packet for the end of a way.
func (f *Foothold) parcel(way core.Path, items ...block.Item) block.Packet {
	f.parcels++
	packets := []block.Packet{block.NewPacket(way, core.PortBundles, core.ClassRound, 0, block.NewParcel(items...))}
	block.SealPackets(f.env.Author(), farAhead+f.parcels, packets)
	return packets[0]
}

// passOff returns a parcel with a forged bundle: bare, under the host's own docket, or under a docket in the victim's name that lists another.
func (f *Foothold) passOff(to core.HostID, victim signing.Author, payload []byte) block.Packet {
	way, forged := core.Path{f.env.Self, to}, [][]byte{block.NewBundle(victim, farAhead, nil, payload)}
	switch f.env.Rand.IntN(3) {
	case 0:
		return f.parcel(way, block.Item{Bodies: forged})
	case 1:
		return f.parcel(way, block.Docketed(f.env.Author(), farAhead+f.parcels, forged...))
	}
	return f.parcel(way, block.Item{Docket: block.Docketed(victim, farAhead, payload).Docket, Bodies: forged})
}
