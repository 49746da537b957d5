package intruder

import (
	"math"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/incarnation"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/proof"
	"github.com/quarantine-mesh/qmesh/internal/protocol/audit/gossip"
	"github.com/quarantine-mesh/qmesh/internal/protocol/audit/presence"
	"github.com/quarantine-mesh/qmesh/internal/protocol/audit/quarantine"
	"github.com/quarantine-mesh/qmesh/internal/protocol/audit/witness"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// lie is a packet that speaks ill of an honest host, and that nobody can be convicted for.
type lie struct {
	port    core.Port
	class   core.Class
	payload []byte
}

// slander says all that can be said against honest hosts without their signatures, and signs none of it.
func slander(c *campaign) {
	d := c.gather()
	c.swamp(func(neighbour core.HostID) func() bool {
		path := core.Path{c.env.Self, neighbour}
		l := pick(c.Foothold, []func(*dossier, core.HostID) lie{c.unvouchedProof, c.falseHolding, c.falseRestart, c.falseTwin, c.falseHead, c.falseChallenge})(d, neighbour)
		if l.port == core.PortWitness && l.payload[0] != witness.PacketChallenge {
			path = c.walk(path)
		}
		return func() bool { return c.Node.Relay.Send(path, l.port, l.class, l.payload) }
	})
}

// walk extends a path by up to three random hops.
func (c *campaign) walk(path core.Path) core.Path {
	for range c.env.Rand.IntN(4) {
		next := pick(c.Foothold, c.env.Manifest().Neighbours(path[len(path)-1]))
		if slices.Contains(path, next) {
			break
		}
		path = append(path, next)
	}
	return path
}

// unvouchedProof is a false proof whose vouch has a bad signature.
func (c *campaign) unvouchedProof(d *dossier, _ core.HostID) lie {
	p, victim := c.frame(d)
	m := c.env.Manifest()
	vouch := core.Statement{
		Purpose: proof.PurposeVouch, Manifest: m.Number, Host: c.env.Self, Incarnation: c.env.Incarnation,
		Body: proof.VouchBody(p, m.Number), Signature: c.forgedSignature(),
	}
	return lie{core.PortProof, core.ClassProof, quarantine.EncodeOffer(m.Hosts[victim].Key, &vouch, p)}
}

// falseHolding claims to hold proofs against honest hosts.
func (c *campaign) falseHolding(*dossier, core.HostID) lie {
	culprits := map[gossip.Key][]byte{}
	for range 32 {
		culprits[c.env.Manifest().Hosts[c.honestHost()].Key] = nil
	}
	return lie{core.PortProof, core.ClassProof, gossip.EncodeSummary(culprits)}
}

func (c *campaign) forgedAnnouncement(host core.HostID) core.Statement {
	follows, _ := c.env.Presence.Newest(host)
	return core.Statement{
		Purpose: incarnation.PurposeAnnouncement, Manifest: c.env.Manifest().Number, Host: host,
		Incarnation: core.Incarnation{Number: math.MaxUint64, Nonce: c.env.Rand.Uint64()},
		Body:        incarnation.AnnouncementBody(c.env.Wall(), follows, keys.SealKey{}), Signature: c.forgedSignature(),
	}
}

// falseRestart announces newer incarnations, to have honest hosts shut out, and to make the neighbour halt as a twin.
func (c *campaign) falseRestart(_ *dossier, neighbour core.HostID) lie {
	var news [][]byte
	for _, host := range []core.HostID{neighbour, c.honestHost(), c.honestHost(), c.honestHost()} {
		forged := c.forgedAnnouncement(host)
		news = append(news, forged.Encode())
	}
	return lie{core.PortPresence, core.ClassProof, presence.EncodeNews(news...)}
}

// falseTwin raises an alarm with one genuine statement, if it has one, and a forged one.
func (c *campaign) falseTwin(d *dossier, _ core.HostID) lie {
	older := c.forgedAnnouncement(c.honestHost())
	if len(d.statements) > 0 {
		older = pick(c.Foothold, d.statements)
	}
	newer := c.forgedAnnouncement(older.Host)
	kind := pick(c.Foothold, []incarnation.TwinKind{incarnation.TwinSighted, incarnation.TwinSameSlot, incarnation.TwinHeard})
	return lie{core.PortPresence, core.ClassProof, presence.EncodeAlarm(incarnation.TwinEvidence(kind, &older, &newer))}
}

// falseHead reports a head that a neighbour never signed, at a height that it has.
func (c *campaign) falseHead(d *dossier, neighbour core.HostID) lie {
	header := c.forgedHeader(neighbour, 1)
	if len(d.headers) > 0 {
		header = pick(c.Foothold, d.headers)
		header.Root[0]++
	}
	span := witness.Span{Header: header, Base: header.Prev}
	return lie{core.PortWitness, core.ClassAudit, pick(c.Foothold, [][]byte{witness.EncodeHeads(header), witness.EncodeCheckpoint(&span)})}
}

// falseChallenge asks a neighbour for as much of its log as it can, to make it miss honest challenges.
func (c *campaign) falseChallenge(d *dossier, neighbour core.HostID) lie {
	if c.env.Rand.IntN(4) == 0 {
		return lie{core.PortWitness, core.ClassAudit, witness.EncodeFetch(c.env.Rand.Uint64(), block.LogPosition(c.env.Rand.IntN(2)))}
	}
	incarnation, _ := c.env.Presence.Newest(neighbour)
	challenge := witness.Challenge{ID: c.env.Rand.Uint64(), Incarnation: incarnation, Brief: c.env.Rand.IntN(2) == 0}
	for _, header := range d.headers {
		if header.Host == neighbour && len(challenge.Heights) < 16 {
			challenge.Heights = append(challenge.Heights, header.Height)
		}
	}
	return lie{core.PortWitness, core.ClassAudit, challenge.Encode()}
}

// refuseAudit answers no audit and judges none. What it does tell other hosts of its neighbours' logs is false.
func refuseAudit(c *campaign) {
	receive := c.env.Ports[core.PortWitness]
	c.env.Ports[core.PortWitness] = func(packet core.Packet) {
		if c.stopped {
			receive(packet)
		}
	}
	c.leaving = func(_ core.HostID, packet *block.Packet) bool {
		if c.relays(packet) || packet.Entry.Port() != core.PortWitness {
			return true
		}
		payload := payloadOf(packet)
		if packet.Flooded || len(payload) == 0 || payload[0] != witness.PacketHead && payload[0] != witness.PacketCheckpoint {
			return !packet.Flooded // Its own challenges may go: it never reads the answers.
		}
		spoilt := slices.Clone(payload)
		spoilt[len(spoilt)-2]++
		*packet = block.NewPacket(packet.Route().Path(), core.PortWitness, core.ClassAudit, c.env.Rand.Uint32(), spoilt)
		return true
	}
}
