package block

import (
	"slices"
	"strconv"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/format/blame"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/signing"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/operator/setup"
)

// The hosts of a line a-b-c-d, with real keys.
const (
	a manifest.HostID = iota
	b
	c
	d
)

type line struct {
	testing.TB
	chain    *manifest.Chain
	authors  []signing.Author
	builders []*Builder
}

func newLine(t testing.TB) *line {
	body := manifest.Body{Links: []manifest.Link{{A: a, B: b}, {A: b, B: c}, {A: c, B: d}}}
	for _, name := range []string{"a", "b", "c", "d"} {
		body.Hosts = append(body.Hosts, manifest.Host{Name: name, Address: "localhost:1"})
	}
	body.FirstLayout = true
	network, err := setup.Build(keys.Standard, keys.Seed{}, body)
	if err != nil {
		t.Fatal(err)
	}
	l := &line{TB: t, chain: network.Chain}
	for id, secret := range network.Secrets {
		author := signing.Author{
			Host: manifest.HostID(id), Incarnation: signing.Incarnation{Number: 1, Nonce: 2},
			Signer: keys.Standard.NewSigner(secret.Signing), Manifest: network.Chain.Latest(),
		}
		l.authors, l.builders = append(l.authors, author), append(l.builders, NewBuilder(l.author(author.Host), NewGroupMACs(l.author(author.Host))))
	}
	return l
}

func (l *line) author(host manifest.HostID) func() signing.Author {
	return func() signing.Author { return l.authors[host] }
}

// hop is one block with one frame, as its receiver has checked it.
type hop struct {
	*Frame
	data, record []byte
}

func (l *line) send(from, to manifest.HostID, receipts []*Group, packets ...Packet) hop {
	l.Helper()
	return l.sendSlice(from, receipts, Slice{To: to, Packets: packets})
}

func (l *line) sendSlice(from manifest.HostID, receipts []*Group, out Slice) hop {
	l.Helper()
	built := l.builders[from].Build(&Draft{Receipts: receipts, Slices: []Slice{out}})
	h := hop{&Frame{}, slices.Clone(built.Frames[0]), slices.Clone(built.Record)}
	if err := h.Decode(h.data, out.To); err != nil {
		l.Fatal(err)
	}
	if _, err := h.Verify(l.chain); err != nil {
		l.Fatal(err)
	}
	return h
}

// Verify does what a relay does with a decoded frame.
func (f *Frame) Verify(chain *manifest.Chain) (signing.Statement, error) {
	signed, err := f.Signed(chain)
	if err != nil {
		return signing.Statement{}, err
	}
	if !chain.Latest().Suite.Verify(signed.Key, signed.Digest, signed.Signature) {
		return signing.Statement{}, signing.ErrBadSignature
	}
	return f.Accept(), nil
}

func (h hop) all() (packets []Packet) {
	for _, run := range h.Runs {
		packets = append(packets, run.Packets...)
	}
	return packets
}

func routed(n int, path ...manifest.HostID) (packets []Packet) {
	for i := range n {
		packets = append(packets, NewPacket(path, wire.PortMail, wire.ClassMessage, uint32(i), []byte("open "+strconv.Itoa(i))))
	}
	return packets
}

// relayed returns b's frame to c, with a run of each kind: part of a group, its own packet, and a flood.
func (l *line) relayed(change func([]Packet)) hop {
	flood := NewFlood(l.authors[a], 1, Course{}, wire.PortGather, wire.ClassProof, []byte("motion"))
	in := l.send(a, b, nil, append(routed(3, a, b, c, d), flood)...)
	got := in.all()
	out := []Packet{got[0], got[2], routed(1, b, c)[0], got[3]}
	change(out)
	return l.send(b, c, []*Group{in.Receipt}, out...)
}

func honest([]Packet) {}

func flip(p *Packet) {
	raw := slices.Clone(p.Raw)
	raw[len(raw)-1] ^= 1
	changed, _ := ParsePacket(raw)
	if p.Flooded {
		changed, _ = ParseFlood(raw, p.Trail)
	}
	p.Raw, p.Entry = raw, changed.Entry
}

func (l *line) replay(data []byte) (*blame.Proof, error) {
	record, err := DecodeRecord(data)
	if err != nil {
		return nil, err
	}
	return record.Replay(l.chain)
}

var checks = map[blame.ProofKind]blame.ProofCheck{
	blame.ProofForgedRelay: CheckForgedRelay, blame.ProofForkedLog: CheckForkedLog,
	blame.ProofBrokenLog: CheckBrokenLog, blame.ProofFalsifiedLog: CheckFalsifiedLog,
}

// offences has b commit each offence, and returns the proofs by name. All other hosts stay honest.
func (l *line) offences() map[string]*blame.Proof {
	proofs := map[string]*blame.Proof{}
	tampered := l.relayed(func(out []Packet) { flip(&out[1]) })
	proofs["tampered"] = tampered.CheckRun(l.chain, 0)
	proofs["tampered, found by replay"], _ = l.replay(tampered.record)
	proofs["invented"] = l.relayed(func(out []Packet) { out[2] = routed(1, a, b, c)[0] }).CheckRun(l.chain, 1)

	forged := l.relayed(func(out []Packet) { flip(&out[3]) })
	flood, _ := ReadFlood(forged.all()[3].Raw)
	proofs["forged flood"] = forged.ForgedFlood(&flood.Envelope)

	in := l.send(a, b, nil, routed(1, a, b, c)...)
	proofs["sent the wrong way"] = l.send(b, a, nil, in.all()...).CheckRun(l.chain, 0)
	falsified := l.send(b, c, []*Group{in.Receipt, {InclusionProof: in.Receipt.InclusionProof, Entries: make(Entries, entrySize)}})
	proofs["falsified"], _ = l.replay(falsified.record)
	record, _ := DecodeRecord(falsified.record)
	proofs["falsified, found in brief"], _ = l.replay(record.Brief())
	proofs["logged another's frame"], _ = l.replay(l.send(b, c, []*Group{l.send(d, c, nil).Receipt}).record)

	twin := l.builders[b].Clone()
	trunk := l.send(b, a, nil).Header
	l.builders[b] = twin
	branch, later := l.send(b, c, nil).Header, l.send(b, c, nil).Header
	fork := ForkProof(&trunk, &later, branch.Head(), []keys.Hash{later.Root})
	proofs["forked"] = &fork

	l.builders[b].Head[0] ^= 1
	_, proofs["broken"] = l.send(b, c, nil).Follows(&later)
	return proofs
}
