package gather

import (
	"bytes"
	"encoding/hex"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

func TestMessagesHaveTheirPublishedEncoding(t *testing.T) {
	call := CallMessage{
		Incarnation: core.Incarnation{Number: 2, Nonce: 9}, Number: 5, Ends: 4, Lasts: 100 * time.Millisecond, Attempt: 1,
		Audience: []byte{8}, Flood: []byte{8}, ReadyBy: 40 * time.Millisecond, Payload: []byte("hi"),
	}
	if got := hex.EncodeToString(call.Encode()); got != "010200000000000000090504000064010108000108280000026869" {
		t.Errorf("call is %s", got)
	}
	reply := Bundle{Manifest: 1, Incarnation: core.Incarnation{Number: 3, Nonce: 7}, Entries: []Entry{{Tag: call.Tag(), Held: 3 * time.Millisecond, Data: []byte("ok")}}}
	if got := hex.EncodeToString(reply.Encode()); got != "020103000000000000000701000e00000000000300026f6b00" {
		t.Errorf("reply is %s", got)
	}
}

func FuzzAnyBytesDecodeSafely(f *testing.F) {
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
	})
}
