package api

import (
	"errors"
	"reflect"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/mark"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/mailbox"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

// whole fails unless a message has every field set, so that a new one in mail.proto cannot be overlooked.
func whole(t testing.TB, message proto.Message) []byte {
	t.Helper()
	set := 0
	message.ProtoReflect().Range(func(protoreflect.FieldDescriptor, protoreflect.Value) bool { set++; return true })
	if described := message.ProtoReflect().Descriptor(); set != described.Fields().Len() {
		t.Fatalf("the example of %s has only %d of its fields", described.Name(), set)
	}
	data, err := proto.Marshal(message)
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func FuzzPipeReadsAsTheGeneratedCodeDoes(f *testing.F) {
	f.Add(whole(f, &qmeshv1.Batch{
		To: "b", Session: 1 << 63, First: 9, Payloads: [][]byte{{}, make([]byte, 200)}, Expiry: durationpb.New(1500 * time.Millisecond),
		Skip: 3, FirstTry: true, Prompt: true, NoLateRepeats: true, Again: true, WrittenMs: 8, Consumed: 2,
	}))
	f.Add(whole(f, &qmeshv1.Position{From: "a", Session: 7, Sequence: 20, Gaps: []*qmeshv1.Gap{{First: 9, Last: 30}, {First: 2, Last: 3}}, Life: 4, To: "b"}))
	for _, odd := range []string{"", "\x00", "\x0a\x01\xff", "\x22\x00\x2a\x00", "\x22\x00\x38\x01", "\x22\x00\x40\x01", "\x22\x00\x48\x01", "\x22\x00\x20\x01\x7b\x7c", "\x2a\x01\x08"} {
		f.Add([]byte(odd))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var batch qmeshv1.Batch
		var given givenBatch
		wantErr, err := proto.Unmarshal(data, &batch), given.decode(data)
		if (wantErr == nil) != (err == nil) {
			t.Fatalf("as a batch: got %v, want %v", err, wantErr)
		}
		if err == nil {
			want, wantErr := readBatch(0, &batch)
			given.Payloads, err = mailbox.Pack(given.payloads)
			if (wantErr == nil) != (err == nil) || string(given.to) != batch.GetTo() || !reflect.DeepEqual(given.Batch, want) {
				t.Errorf("got %+v and %v, want %+v and %v", given, err, want, wantErr)
			}
		}
		var want qmeshv1.Position
		got, from, to, err := decodePosition(data)
		if wantErr := proto.Unmarshal(data, &want); (wantErr == nil) != (err == nil) {
			t.Fatalf("as a position: got %v, want %v", err, wantErr)
		}
		if err == nil && (string(from) != want.GetFrom() || string(to) != want.GetTo() || got.Session != want.GetSession() || got.Life != want.GetLife() || !got.Equal(mark.Of(&want))) {
			t.Errorf("got %+v from %q, want %v", got, from, &want)
		}
	})
}

func TestPipeWritesAsTheGeneratedCodeDoes(t *testing.T) {
	names, stream := &manifest.Manifest{}, mailbox.Stream{From: 1, To: 2, Session: 1 << 63}
	update := mailbox.Update{
		Receipts: []mailbox.Receipt{
			{Stream: stream, First: 1, Last: 300, State: mailbox.Refused, MayHaveArrived: true, Refusal: errors.Join(mailbox.ErrOutOfOrder)},
			{Stream: stream, First: 1, Last: 1, State: mailbox.Queued},
		},
		Forget: []mailbox.Stream{stream}, Pause: time.Second,
	}
	for _, size := range []int{0, 90, 100, 20_000} {
		payloads, err := mailbox.Pack([][]byte{make([]byte, size), []byte("x")})
		if err != nil {
			t.Fatal(err)
		}
		update.Deliveries = append(update.Deliveries, mailbox.Delivery{Stream: stream, First: 5, Payloads: payloads, Gap: 6, Life: 7, MayRepeat: true, AfterStart: true, MayBeLate: true, ExpiresAfter: 8, ExpiresBy: 9})
	}
	want := writeUpdate(names, &update, 8)
	greeted := proto.CloneOf(want) // The generated code writes the greeting.
	greeted.Ticket, greeted.Agent = 1, "b"
	for _, message := range []proto.Message{greeted, want.GetReceipts()[0], want.GetDeliveries()[0]} {
		whole(t, message)
	}
	var e encoder
	var got qmeshv1.ExchangeResponse
	e.update(names, &update, 8)
	if err := proto.Unmarshal(e.out, &got); err != nil || !proto.Equal(&got, want) {
		t.Errorf("got %v and %v, want %v", &got, err, want)
	}
}
