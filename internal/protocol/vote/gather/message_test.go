package gather

import (
	"bytes"
	"encoding/hex"
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/operator/setup"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// square is the mesh 0-1, 0-2, 1-3, 2-3 of the published vectors.
func square(t testing.TB) *manifest.Manifest {
	t.Helper()
	body := manifest.Body{Links: []manifest.Link{{A: 0, B: 1}, {A: 0, B: 2}, {A: 1, B: 3}, {A: 2, B: 3}}}
	for _, name := range []string{"a", "b", "c", "d"} {
		body.Hosts = append(body.Hosts, manifest.Host{Name: name, Address: "sim:0"})
	}
	network, err := setup.Build(keys.Standard, keys.Seed{}, body)
	if err != nil {
		t.Fatal(err)
	}
	return network.Chain.Latest()
}

func TestMessagesHaveTheirPublishedEncoding(t *testing.T) {
	m := square(t)
	viaTwo := m.Graph().Without(func(v int) bool { return v == 1 }).BFS(0)
	call := CallMessage{
		Incarnation: core.Incarnation{Number: 2, Nonce: 9}, Number: 5, Ends: 4, Lasts: 100 * time.Millisecond, Attempt: 1,
		Audience: []byte{8}, Flood: []byte{8}, Hold: 7 * time.Millisecond, ReadyBy: 40 * time.Millisecond,
		Manifest: 1, Tree: encodeTree(m, 0, viaTwo, hostsJoining(viaTwo, []byte{8})), Payload: []byte("hi"),
	}
	if got := hex.EncodeToString(call.Encode()); got != "010200000000000000090504000064010108000108072800010106000000026869" {
		t.Errorf("call is %s", got)
	}
	if got := findPlace(m, 0, call.Tree, 3).route; !slices.Equal(got, core.Path{3, 2, 0}) {
		t.Errorf("named route is %v", got)
	}
	reply := Bundle{Manifest: 1, Incarnation: core.Incarnation{Number: 3, Nonce: 7}, Entries: []Entry{{Tag: call.Tag(), Held: 3 * time.Millisecond, Data: []byte("ok")}}}
	if got := hex.EncodeToString(reply.Encode()); got != "020103000000000000000701000e0000000000030000026f6b00" {
		t.Errorf("reply is %s", got)
	}
}

func FuzzAnyBytesDecodeSafely(f *testing.F) {
	m := square(f)
	f.Add((&CallMessage{Number: 1, Audience: []byte{8}}).Encode())
	f.Add((&Bundle{Entries: []Entry{{Form: Batched, Data: []byte("ok")}}}).Encode())
	f.Add([]byte{0xff})
	f.Fuzz(func(t *testing.T, data []byte) {
		if call, err := DecodeCall(data); err == nil && !bytes.Equal(call.Encode(), data) {
			t.Error("a call has two encodings")
		}
		var replies Bundle
		if err := replies.Decode(data); err == nil && !bytes.Equal(replies.Encode(), data) {
			t.Error("replies have two encodings")
		}
		for i := range replies.Entries {
			Template{Purpose: core.PurposeBallot}.restore(1, &replies, &replies.Entries[i])
		}
		path := findPlace(m, 0, data, 3).route
		for i := 1; i < len(path); i++ {
			if !m.Linked(path[i-1], path[i]) {
				t.Errorf("route %v leaves the mesh's links", path)
			}
		}
	})
}
