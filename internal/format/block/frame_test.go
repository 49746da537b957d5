package block

import (
	"bytes"
	"encoding/hex"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// accepted returns the packets that c would take from a frame, or false.
func (l *line) accepted(f *Frame, data []byte) (raws [][]byte, ok bool) {
	if f.Decode(data, c) != nil {
		return nil, false
	}
	if _, err := f.Verify(l.chain); err != nil {
		return nil, false
	}
	for _, p := range (hop{Frame: f}).all() {
		raws = append(raws, p.Raw)
	}
	return raws, true
}

func TestEveryByteOfAFrameIsSignedButGroupMACsAndTrails(t *testing.T) {
	l := newLine(t)
	h := l.relayed(honest)
	var f Frame
	want, _ := l.accepted(&f, h.data)
	unsigned := 0
	for at := range h.data {
		changed := slices.Clone(h.data)
		changed[at] ^= 1
		if got, ok := l.accepted(&f, changed); ok {
			unsigned++
			if !slices.EqualFunc(got, want, bytes.Equal) {
				t.Errorf("byte %d changes a packet unnoticed", at)
			}
		}
		if _, ok := l.accepted(&f, h.data[:at]); ok {
			t.Errorf("the first %d bytes pass for a frame", at)
		}
	}
	if want := 2*len(GroupMAC{}) + len(h.all()[3].Trail); unsigned != want {
		t.Errorf("%d bytes are unsigned, want %d", unsigned, want)
	}
	if f.Decode(h.data, a) == nil {
		if _, err := f.Verify(l.chain); err == nil {
			t.Error("c's frame passes for a's")
		}
	}
}

func TestGroupMACVouchesOnlyForWhatWasSent(t *testing.T) {
	l := newLine(t)
	groupMACs := NewGroupMACs(l.author(c))
	if h := l.relayed(honest); !groupMACs.Vouch(h.Frame, &h.Runs[0]) {
		t.Error("no vouching for an honest run")
	}
	if h := l.relayed(func(out []Packet) { flip(&out[0]) }); groupMACs.Vouch(h.Frame, &h.Runs[0]) {
		t.Error("vouched for a changed packet")
	}
	// b hands c a group of c's own, with its group MAC, as if it came from a.
	back := l.send(c, b, nil, routed(1, c, b, a)...).all()
	back[0].Group.InclusionProof[1] = byte(a)
	if h := l.send(b, c, nil, back...); groupMACs.Vouch(h.Frame, &h.Runs[0]) {
		t.Error("vouched for a reflected group")
	}
}

func TestDamagedRecordIsNeverGuilt(t *testing.T) {
	tooltest.Slow(t)
	l := newLine(t)
	full := l.relayed(honest).record
	record, _ := DecodeRecord(full)
	for _, data := range [][]byte{full, record.Brief()} {
		if proof, err := l.replay(data); proof != nil || err != nil {
			t.Fatalf("a sound record gives %v, %v", proof, err)
		}
		for at := range data {
			changed := slices.Clone(data)
			changed[at] ^= 1
			if proof, err := l.replay(changed); proof != nil || err == nil {
				t.Errorf("damage at byte %d gives %v, %v", at, proof, err)
			}
		}
	}
}

func TestEveryLeafClimbsToTheRoot(t *testing.T) {
	var tree tree
	for size := 1; size < 70; size++ {
		tree.reset()
		for i := range size {
			tree.add(keys.Sum([]byte{byte(i)}))
		}
		root := tree.build()
		for i := range size {
			if tree.appendPath(nil, i).climb(tree.nodes[i]) != root {
				t.Fatalf("leaf %d of %d", i, size)
			}
		}
	}
}

func TestManualShowsTheRealFrame(t *testing.T) {
	page, err := os.ReadFile("../../../spec/block.md")
	if err != nil {
		t.Fatal(err)
	}
	var shown string
	_, vector, _ := strings.Cut(string(page), "```hex\n")
	vector, _, _ = strings.Cut(vector, "```")
	for row := range strings.Lines(vector) {
		row, _, _ = strings.Cut(row, "#")
		shown += strings.Join(strings.Fields(row), "")
	}
	l := newLine(t)
	h := l.send(a, b, nil, NewPacket(manifest.Path{a, b, c}, wire.PortMail, wire.ClassMessage, 7, []byte("open")))
	if got := hex.EncodeToString(h.data); got != shown {
		t.Errorf("the frame is %s", got)
	}
	for _, value := range []string{l.chain.Latest().NetworkID().String(), l.authors[a].Signer.Public().String(), h.Header.Root.String()} {
		if !strings.Contains(string(page), value) {
			t.Errorf("the page lacks %s", value)
		}
	}
}

func FuzzFrame(f *testing.F) {
	l := newLine(f)
	h := l.relayed(honest)
	f.Add(h.data)
	want, _ := l.accepted(&Frame{}, h.data)
	f.Fuzz(func(t *testing.T, data []byte) {
		if got, ok := l.accepted(&Frame{}, data); ok && !slices.EqualFunc(got, want, bytes.Equal) {
			t.Fatalf("accepted packets that b never signed: %x", got)
		}
	})
}

func FuzzRecord(f *testing.F) {
	l := newLine(f)
	full := l.relayed(honest).record
	record, _ := DecodeRecord(full)
	f.Add(full)
	f.Add(record.Brief())
	f.Fuzz(func(t *testing.T, data []byte) {
		if proof, _ := l.replay(data); proof != nil {
			t.Fatal("an honest host's record convicts it")
		}
	})
}

// FuzzRelayCannotBeFramed has a sign whatever the fuzzer makes, and b pass on all that decodes.
func FuzzRelayCannotBeFramed(f *testing.F) {
	l := newLine(f)
	messages := append(routed(3, a, b, c, d), routed(1, a, b)...)
	f.Add(l.send(a, b, nil, messages...).data)
	votes := []Packet{
		NewPacket(manifest.Path{a, b, c, d}, wire.PortGather, wire.ClassRound, 0, []byte("yes")),
		NewPacket(manifest.Path{a, b}, wire.PortGather, wire.ClassRound, 0, []byte("no")),
	}
	f.Add(l.send(a, b, nil, append(votes, messages...)...).data)
	f.Add(l.sendSlice(a, nil, Slice{To: b, Packets: append(l.sealed(2), votes...), Covers: votes[0].Entry[:]}).data)
	f.Fuzz(func(t *testing.T, signed []byte) {
		var in Frame
		if in.Decode(signed, b) != nil || in.Ahead || in.Header.Host != a {
			return
		}
		l := *l
		l.TB, in.Header.Manifest = t, 1
		statement := in.Header.Statement()
		statement.Sign(l.chain.Latest(), l.authors[a].Signer)
		in.Header.Signature = statement.Signature
		if _, err := in.Verify(l.chain); err != nil {
			t.Fatal(err)
		}
		onward := slices.DeleteFunc(hop{Frame: &in}.all(), func(p Packet) bool { return p.Flooded || p.Route().After(b) != c })
		out := l.send(b, c, []*Group{in.Receipt}, onward...)
		if proof, err := l.replay(out.record); proof != nil || err != nil {
			t.Fatalf("b's block gives %v, %v", proof, err)
		}
	})
}
