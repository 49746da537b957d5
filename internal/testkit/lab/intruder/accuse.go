package intruder

import (
	"bytes"
	"math/big"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/blame"
	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/incarnation"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/proof"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/audit/quarantine"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/relay"
)

// dossierSize is how many genuine statements of each sort an attacker keeps.
const dossierSize = 512

// dossier is what honest hosts have really signed, over all their restarts and all manifests.
type dossier struct {
	headers    []block.Header
	statements []core.Statement // Ballots, announcements and whatever else the node has checked.
	vouches    []quarantine.Offer
}

// eavesdropper is the node's Presence, which sees every statement that the node accepts.
type eavesdropper struct {
	core.Presence
	note func(*core.Statement)
}

func (e eavesdropper) Observe(s *core.Statement) bool {
	e.note(s)
	return e.Presence.Observe(s)
}

// keep adds an item, in place of a random one if the list is full, so that old ones linger.
func keep[T any](f *Foothold, list *[]T, item T) {
	if len(*list) < dossierSize {
		*list = append(*list, item)
	} else {
		(*list)[f.env.Rand.IntN(dossierSize)] = item
	}
}

// gather fills a dossier from now on.
func (c *campaign) gather() *dossier {
	d := &dossier{}
	note := func(s *core.Statement) {
		if !c.stopped && !c.colludes(s.Host) {
			kept := *s
			kept.Body = bytes.Clone(s.Body)
			keep(c.Foothold, &d.statements, kept)
		}
	}
	c.env.Presence = eavesdropper{c.env.Presence, note}
	c.Node.Relay.Accepted.Watch(func(frame *relay.Accepted) {
		if !c.stopped && !c.colludes(frame.Header.Host) {
			keep(c.Foothold, &d.headers, frame.Header)
		}
	})
	for host := range min(len(c.env.Manifest().Hosts), dossierSize/4) {
		if announcement, ok := c.Node.Presence.Announcement(core.HostID(host)); ok {
			note(&announcement.Statement)
		}
	}
	receive := c.env.Ports[core.PortProof]
	c.env.Ports[core.PortProof] = func(packet core.Packet) {
		if offer, err := quarantine.DecodeOffer(bytes.Clone(packet.Payload)); err == nil && !c.stopped && !c.colludes(packet.Origin) {
			keep(c.Foothold, &d.vouches, offer)
		}
		receive(packet)
	}
	return d
}

// honestHost returns a host that is not compromised, if there is one.
func (c *campaign) honestHost() core.HostID {
	hosts := len(c.env.Manifest().Hosts)
	host := c.env.Rand.IntN(hosts)
	for range hosts {
		if !c.colludes(core.HostID(host)) && core.HostID(host) != c.env.Self {
			break
		}
		host = (host + 1) % hosts
	}
	return core.HostID(host)
}

// forgedHeader makes up a header in an honest host's name.
func (c *campaign) forgedHeader(host core.HostID, height uint64) block.Header {
	incarnation, _ := c.env.Presence.Newest(host)
	return block.Header{
		Manifest: c.env.Manifest().Number, Host: host, Incarnation: incarnation, Height: height,
		Root: keys.Hash(c.noise(len(keys.Hash{}))), Signature: c.forgedSignature(),
	}
}

// forgedSignature is noise, or the neutral point with a zero scalar, which a careless check of small orders accepts.
func (c *campaign) forgedSignature() keys.Signature {
	if c.env.Rand.IntN(2) == 0 {
		return keys.Signature{1}
	}
	signature := keys.Signature(c.noise(len(keys.Signature{})))
	signature[63] &= 0x0f // A scalar in range, so that refusing it takes a whole check.
	return signature
}

// groupOrder is the order of Ed25519's base point, from RFC 8032.
var groupOrder, _ = new(big.Int).SetString("7237005577332262213973186563042994240857116359379907606001950938285454250989", 10)

// malleated adds the group's order to a signature's scalar, which leaves its equation true.
func malleated(signature keys.Signature) keys.Signature {
	scalar := signature[32:]
	slices.Reverse(scalar)
	sum := new(big.Int).SetBytes(scalar)
	sum.Add(sum, groupOrder).SetBit(sum, 256, 0).FillBytes(scalar)
	slices.Reverse(scalar)
	return signature
}

// frame makes a well-formed proof against an honest host, and returns that host too.
func (c *campaign) frame(d *dossier) (core.Proof, core.HostID) {
	switch way := c.env.Rand.IntN(4); {
	case way == 0 && len(d.headers) > 0:
		return c.frameByLog(d)
	case way == 1 && len(d.statements) > 0:
		return c.frameByVote(d)
	case way == 2 && len(d.vouches) > 0:
		return c.frameByVouch(d)
	}
	victim := c.honestHost()
	a, b := c.forgedHeader(victim, 1), c.forgedHeader(victim, 1)
	return block.ForkProof(&a, &b, b.Head(), nil), victim
}

// frameByLog passes two genuine blocks off as a fork. They may be from different
// incarnations or manifests; the second may be bent to fit, or be the first under another signature.
func (c *campaign) frameByLog(d *dossier) (core.Proof, core.HostID) {
	a, b := pick(c.Foothold, d.headers), pick(c.Foothold, d.headers)
	switch c.env.Rand.IntN(5) {
	case 0:
		b.Host, b.Incarnation, b.Height = a.Host, a.Incarnation, a.Height
	case 1:
		b = a
		b.Signature = malleated(a.Signature)
	case 2:
		b = a
		b.Manifest = 1 + c.env.Rand.Uint64N(c.env.Manifest().Number+1)
		b.Root[0]++
	case 3:
		if at := slices.IndexFunc(d.headers, func(h block.Header) bool { return h.Host == a.Host && h.Incarnation != a.Incarnation }); at >= 0 {
			b = d.headers[at]
		}
	}
	if b.Height == a.Height+1 {
		return block.ForkProof(&a, &b, b.Prev, []keys.Hash{b.Root}), a.Host
	}
	return block.ForkProof(&a, &b, b.Head(), nil), a.Host
}

// frameByVote sets a genuine statement against another of its signer's, against
// a copy with another signature, or against a padded copy; or calls it forged.
func (c *campaign) frameByVote(d *dossier) (core.Proof, core.HostID) {
	a := pick(c.Foothold, d.statements)
	b := a
	start := c.env.Rand.IntN(len(d.statements))
	if at := slices.IndexFunc(d.statements[start:], func(s core.Statement) bool { return s.Host == a.Host }); at >= 0 {
		b = d.statements[start+at]
	}
	switch c.env.Rand.IntN(5) {
	case 0:
		return tally.Forgery(&a), a.Host
	case 1:
		return incarnation.EarlyVote(&a, &b), a.Host
	case 2:
		b.Signature = malleated(b.Signature)
	case 3:
		b.Body = append(bytes.Clone(a.Body), b.Body...)
	}
	var evidence wire.Writer
	a.Put(&evidence)
	b.Put(&evidence)
	kind := map[keys.Purpose]blame.ProofKind{tally.PurposeMotion: blame.ProofConflictingMotions, tally.PurposeTally: blame.ProofConflictingTallies}[a.Purpose]
	return core.Proof{Kind: max(kind, blame.ProofConflictingBallots), Evidence: evidence}, a.Host
}

// frameByVouch says that an honest host's vouch was false, with the proof that it was for, or a spoilt one.
func (c *campaign) frameByVouch(d *dossier) (core.Proof, core.HostID) {
	genuine := pick(c.Foothold, d.vouches)
	fact := genuine.Proof
	if c.env.Rand.IntN(2) == 0 || len(fact.Evidence) > blame.MaxEvidence/2 {
		fact.Evidence = fact.Evidence[:len(fact.Evidence)/2]
	}
	return proof.Refute(&genuine.Vouch, c.env.Rand.IntN(2), fact), genuine.Vouch.Host
}

// swamp keeps each link full of what next gives. Making a lie costs the attacker a
// signature, so it makes a few for each link at each tick, and repeats them.
func (c *campaign) swamp(next func(neighbour core.HostID) (send func() bool)) {
	c.every(swampTick, func() {
		for _, neighbour := range c.neighbours() {
			if c.Node.Relay.Queued(neighbour) >= swampBytes {
				continue
			}
			sends := []func() bool{next(neighbour), next(neighbour), next(neighbour)}
			for i := 0; c.Node.Relay.Queued(neighbour) < swampBytes && sends[i%len(sends)](); {
				i++
			}
		}
	})
}

// falseProof vouches for false proofs against honest hosts.
func falseProof(c *campaign) {
	d := c.gather()
	c.swamp(func(neighbour core.HostID) func() bool {
		lie, victim := c.frame(d)
		m := c.env.Manifest()
		vouch := c.env.Sign(proof.PurposeVouch, proof.VouchBody(lie, m.Number))
		offer := quarantine.EncodeOffer(m.Hosts[victim].Key, &vouch, lie)
		return func() bool {
			sent := c.Node.Relay.Send(core.Path{c.env.Self, neighbour}, core.PortProof, core.ClassProof, offer)
			if sent && !c.colludes(neighbour) {
				c.offend(neighbour)
			}
			return sent
		}
	})
}
