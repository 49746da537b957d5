package block

import (
	"bytes"
	"slices"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

// sealed returns n of a's parcels for d, under one signature.
func (l *line) sealed(n int) (packets []Packet) {
	for i := range n {
		packets = append(packets, NewPacket(manifest.Path{a, b, c, d}, wire.PortBundles, wire.ClassRound, 0, []byte{'p', byte(i)}))
	}
	SealPackets(l.authors[a], 1, packets)
	return packets
}

func (l *line) isTrue(e *Envelope) bool {
	statement := e.Statement()
	_, err := statement.Verify(l.chain)
	return err == nil
}

func sealedBytes(p *Packet) (w wire.Writer) {
	PutSealed(&w, p.Raw, p.Seal)
	return w
}

func TestSealCoversEveryByteOfEachOfItsPackets(t *testing.T) {
	l := newLine(t)
	for _, n := range []int{1, 3, MaxSealedPackets} {
		for _, p := range l.sealed(n) {
			data := sealedBytes(&p)
			got := ReadSealed(wire.NewReader(data))
			if !bytes.Equal(got.Raw, p.Raw) || *got.Listed() != *p.Listed() || !l.isTrue(&got.Seal.Envelope) || len(data) > len(p.Raw)+p.Seal.Size() {
				t.Fatalf("one of %d packets does not read back", n)
			}
		}
	}
	data := sealedBytes(&l.sealed(3)[1])
	for i := range data {
		changed := slices.Clone(data)
		changed[i] ^= 1
		r := wire.NewReader(changed)
		if p := ReadSealed(r); r.Finish() == nil && l.isTrue(&p.Seal.Envelope) {
			t.Errorf("byte %d can be changed", i)
		}
	}
}

// Or a relay could spend the sequence numbers of the origin's calls.
func TestSealCannotPassForAFlood(t *testing.T) {
	p := newLine(t).sealed(1)[0]
	var raw wire.Writer
	p.Seal.putFront(&raw)
	root := sealedLeaf(&p)
	f, err := ReadFlood(slices.Concat(raw, []byte{0x80, 0}, root[:]))
	if f.Envelope != p.Seal.Envelope || err == nil {
		t.Errorf("the seal's content was read as %+v, %v", f, err)
	}
}

// cover has b pass packets to c ahead, and then sign for them. It returns them as c has read them.
func (l *line) cover(packets ...Packet) (ahead []Packet, covering hop) {
	l.Helper()
	h := hop{Frame: &Frame{}, data: slices.Clone(l.builders[b].Build(&Draft{Ahead: true, Slices: []Slice{{To: c, Packets: packets}}}).Frames[0])}
	if err := h.Decode(h.data, c); err != nil || !h.Ahead {
		l.Fatal(err)
	}
	if _, err := h.Signed(l.chain); err == nil {
		l.Fatal("a frame that went ahead has a signature to check")
	}
	var covers Entries
	for _, p := range h.all() {
		covers = append(covers, p.Listed()[:]...)
	}
	return h.all(), l.sendSlice(b, nil, Slice{To: c, Covers: covers})
}

func TestCoveredPacketsAreLoggedAtBothEndsAndPassAudits(t *testing.T) {
	l := newLine(t)
	packets := append(l.sealed(MaxSealedPackets), NewFlood(l.authors[a], 1, Course{}, wire.PortGather, wire.ClassRound, []byte("call")))
	ahead, covering := l.cover(packets...)
	if proof := covering.ForgedAhead(l.chain, &ahead[0].Seal.Envelope); proof != nil {
		t.Error("a true packet gives a proof")
	}
	receipt := l.send(c, d, []*Group{covering.Receipt}).record
	for _, data := range [][]byte{covering.record, receipt} {
		record, _ := DecodeRecord(data)
		listed := len(record.Sent[0].Packets())
		if len(record.Received) > 0 {
			listed = record.Received[0].Entries.Len()
		}
		if proof, err := l.replay(data); proof != nil || err != nil || record.HasHearsay() || listed != len(packets) {
			t.Errorf("a record lists %d packets, and gives %v, %v", listed, proof, err)
		}
	}
}

func TestFalseSealConvictsWhoeverCoversOrCarriesIt(t *testing.T) {
	l := newLine(t)
	p := l.sealed(2)[0]
	data := sealedBytes(&p)
	data[len(p.Raw)] ^= 1
	forged := ReadSealed(wire.NewReader(data))
	ahead, covering := l.cover(forged)
	carrying := l.send(b, c, nil, forged)
	for _, evidence := range [][]byte{
		covering.ForgedAhead(l.chain, &ahead[0].Seal.Envelope).Evidence, carrying.ForgedFlood(&carrying.all()[0].Seal.Envelope).Evidence,
	} {
		if finding, err := CheckForgedRelay(l.chain, evidence).Result(); err != nil || finding.Host != b {
			t.Errorf("the proof shows %+v, %v", finding, err)
		}
	}
	if _, other := l.cover(p); other.ForgedAhead(l.chain, &forged.Seal.Envelope) != nil {
		t.Error("a frame that does not cover the packet gives a proof")
	}
}

func TestOnlySelfSignedPacketsGoAheadAndAReceiptHasRoomForAllThatIsCovered(t *testing.T) {
	l := newLine(t)
	p := l.sealed(1)[0]
	covers := func(n int) Entries { return bytes.Repeat(p.Listed()[:], n) }
	for name, draft := range map[string]Draft{
		"a plain packet ahead": {Ahead: true, Slices: []Slice{{To: c, Packets: routed(1, b, c)}}},
		"nothing ahead":        {Ahead: true, Slices: []Slice{{To: c}}},
		"too many ahead":       {Ahead: true, Slices: []Slice{{To: c, Packets: slices.Repeat([]Packet{p}, MaxAhead+1)}}},
		"too many covered":     {Slices: []Slice{{To: c, Covers: covers(MaxAhead + 1)}}},
		"too many in all":      {Slices: []Slice{{To: c, Covers: covers(1), Packets: routed(MaxPackets, b, c)}}},
	} {
		if new(Frame).Decode(l.builders[b].Build(&draft).Frames[0], c) == nil {
			t.Errorf("a frame with %s is read", name)
		}
	}
}

// A relay decodes all neighbours' frames into the same few, and charges each for its groups.
func TestUnsignedFrameHasNothingOfTheLastThatWasDecoded(t *testing.T) {
	l := newLine(t)
	l.send(b, a, nil)
	f := l.sendSlice(b, nil, Slice{To: c, Packets: routed(4*MaxGroup, b, c, d), Covers: l.sealed(1)[0].Listed()[:]}).Frame
	ahead := l.builders[b].Build(&Draft{Ahead: true, Slices: []Slice{{To: c, Packets: l.sealed(1)}}}).Frames[0]
	if err := f.Decode(ahead, c); err != nil || f.Groups()+len(f.Covered)+len(f.Skipped) > 0 || f.Header != (Header{Manifest: 1}) {
		t.Errorf("it has %d groups and the header %+v: %v", f.Groups(), f.Header, err)
	}
}
