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
	if got := hex.EncodeToString(call.Encode()); got != "01020000000000000009050400006401020800000208002800000000026869" {
		t.Errorf("call is %s", got)
	}
	reply := LoneReply{Manifest: 1, Incarnation: core.Incarnation{Number: 3, Nonce: 7}, Entry: Entry{Tag: call.Tag(), Held: 3 * time.Millisecond, Data: []byte("ok")}}
	if got := hex.EncodeToString(reply.Encode()); got != "0201030000000000000007000e00000000000300026f6b" {
		t.Errorf("reply is %s", got)
	}
}

func FuzzAnyBytesDecodeSafely(f *testing.F) {
	f.Add((&CallMessage{Number: 1, Audience: []byte{8}}).Encode())
	f.Add(Entries{{Form: Batched, Data: []byte("ok")}}.Encode())
	f.Add((&LoneReply{Entry: Entry{Form: Signed, Data: []byte("ok")}}).Encode())
	f.Add([]byte{0xff})
	f.Fuzz(func(t *testing.T, data []byte) {
		if call, err := DecodeCall(data); err == nil && !bytes.Equal(call.Encode(), data) {
			t.Error("a call has two encodings")
		}
		if lone, err := DecodeLoneReply(data); err == nil && !bytes.Equal(lone.Encode(), data) {
			t.Error("a reply has two encodings")
		}
		var replies Entries
		if err := replies.Decode(data); err == nil && !bytes.Equal(replies.Encode(), data) {
			t.Error("replies have two encodings")
		}
		for i := range replies {
			Template{Purpose: core.PurposeBallot}.restore(&core.Statement{Host: 1}, &replies[i])
		}
	})
}
