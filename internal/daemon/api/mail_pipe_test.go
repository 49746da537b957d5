package api_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/daemon/pipe"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
	"github.com/quarantine-mesh/qmesh/proto/qmesh/v1/qmeshv1connect"
)

// The requests hold more batches than one turn takes, and are both smaller and larger than the host's buffer.
func TestPipeTakesRequestsOfEverySizeInOrderWhileItsAgentReadsNothing(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		mesh := startPair(t)
		_, credential := mesh.Dial("a")
		_, p := upgrade(t, mesh, credential, pipe.Protocol, "")
		var sent [][]byte
		for _, shape := range [][2]int{{1, 0}, {3, 100}, {5000, 1}, {0, 0}, {2, 700_000}, {1, 65_500}, {1, 10}} {
			request := &qmeshv1.ExchangeRequest{}
			for range shape[0] {
				sent = append(sent, bytes.Repeat([]byte{byte(len(sent))}, shape[1]))
				request.Batches = append(request.Batches, &qmeshv1.Batch{To: "a", Session: 7, First: uint64(len(sent)), Payloads: sent[len(sent)-1:]})
			}
			if err := p.Send(request); err != nil {
				t.Fatal(err)
			}
		}
		if err := p.End(nil); err != nil {
			t.Fatal(err)
		}
		queued, err := uint64(0), error(nil)
		for update := new(qmeshv1.ExchangeResponse); err == nil; err = p.Receive(update) {
			for _, r := range update.GetReceipts() {
				if queued = max(queued, r.GetLast()); r.GetState() > client.MessageAcknowledged {
					t.Fatalf("got the receipt %v", r)
				}
			}
		}
		if !errors.Is(err, io.EOF) || queued != uint64(len(sent)) {
			t.Fatalf("the pipe ended with %v, when %d of %d were queued", err, queued, len(sent))
		}
		mail := checked(mesh.Agent("a").Mail(client.MailOptions{Receive: true}))(t)
		defer mail.Close()
		for next := 0; next < len(sent); {
			for _, m := range checked(mail.Receive(hosttest.Context(t)))(t) {
				if !bytes.Equal(m.Payload, sent[next]) {
					t.Fatalf("message %d has %d bytes, or the wrong ones", next+1, len(m.Payload))
				}
				mail.Confirm(m)
				next++
			}
		}
	})
}

func TestPipeStopsReadingAnAgentThatReadsNoRefusalsAndLosesNone(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		const requests, batches = 100, 1000
		mesh := startPair(t)
		_, credential := mesh.Dial("a")
		_, p := upgrade(t, mesh, credential, pipe.Protocol, "")
		request, written := &qmeshv1.ExchangeRequest{}, make(chan error, 1)
		for range batches {
			request.Batches = append(request.Batches, &qmeshv1.Batch{To: "nobody of that name", Payloads: [][]byte{{1}}})
		}
		go func() {
			var err error
			for range requests {
				err = errors.Join(err, p.Send(request))
			}
			written <- err
		}()
		select {
		case err := <-written:
			t.Fatalf("the host took every request, with %v", err)
		case <-time.After(time.Second):
		}
		for refused, update := 0, new(qmeshv1.ExchangeResponse); refused < requests*batches; refused += len(update.GetReceipts()) {
			if err := p.Receive(update); err != nil {
				t.Fatalf("after %d refusals: %v", refused, err)
			}
		}
	})
}

func TestPipesHoldFewUnfinishedFramesOfOneAgent(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		mesh := startPair(t)
		_, credential := mesh.Dial("a")
		ended := make(chan error, 3)
		for range cap(ended) {
			_, p := upgrade(t, mesh, credential, pipe.Protocol, string(binary.BigEndian.AppendUint32([]byte{0}, 4<<20)))
			go func() { ended <- p.Receive(new(qmeshv1.ExchangeResponse)) }()
		}
		if err := <-ended; connect.CodeOf(err) != connect.CodeResourceExhausted || !strings.Contains(err.Error(), "unfinished") {
			t.Errorf("got %v", err)
		}
	})
}

func TestCursorThatNoHostCanHaveGivenIsRefused(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		mesh := startPair(t)
		conn, credential := mesh.Dial("a")
		cursor, calls := slices.Repeat([]*qmeshv1.Position{{}}, 1<<17), client.Service(conn, credential, qmeshv1connect.NewMailServiceClient)
		if _, err := calls.Receive(hosttest.Context(t), connect.NewRequest(&qmeshv1.ReceiveRequest{Cursor: cursor})); connect.CodeOf(err) != connect.CodeInvalidArgument {
			t.Errorf("Receive gave %v", err)
		}
		stream := calls.Exchange(hosttest.Context(t))
		_ = stream.Send(&qmeshv1.ExchangeRequest{Confirm: cursor}) // Receive has the cause of a failure.
		if _, err := stream.Receive(); connect.CodeOf(err) != connect.CodeInvalidArgument {
			t.Errorf("Exchange gave %v", err)
		}
		_, p := upgrade(t, mesh, credential, pipe.Protocol, "")
		if err := p.Send(&qmeshv1.ExchangeRequest{Confirm: cursor}); err != nil {
			t.Fatal(err)
		}
		if err := p.Receive(new(qmeshv1.ExchangeResponse)); connect.CodeOf(err) != connect.CodeInvalidArgument {
			t.Errorf("got %v", err)
		}
	})
}

// A message to itself is more than the socket holds, so the host's last frames wait behind it.
func TestAgentThatShutsItsSideOfAPipeStillGetsTheLastFrames(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		mesh := startPair(t)
		_, credential := mesh.Dial("a")
		_, p, conn := upgradeConn(t, mesh, credential, pipe.Protocol, "")
		request := &qmeshv1.ExchangeRequest{Receive: true, Batches: []*qmeshv1.Batch{{To: "a", Payloads: [][]byte{make([]byte, client.MaxPayload)}}}}
		if err := errors.Join(p.Send(request), p.End(nil), conn.CloseWrite()); err != nil {
			t.Fatal(err)
		}
		time.Sleep(300 * time.Millisecond)
		var err error
		for err == nil {
			err = p.Receive(new(qmeshv1.ExchangeResponse))
		}
		if !errors.Is(err, io.EOF) {
			t.Errorf("the pipe ended with %v", err)
		}
	})
}
