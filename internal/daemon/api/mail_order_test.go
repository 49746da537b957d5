package api_test

import (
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

// The first program is busy, so its last requests wait for the host's next tick. It ends before that, and its successor sends at once.
func TestMessagesOfAProgramThatHasEndedComeAheadOfItsSuccessors(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		mesh := startPair(t)
		conn, credential := mesh.Dial("a")
		service := client.Service(conn, credential, qmeshv1connect.NewMailServiceClient)
		batch := func(session, first uint64) *qmeshv1.Batch {
			return &qmeshv1.Batch{To: "a", Session: session, First: first, Payloads: [][]byte{nil}}
		}
		const programs, each = 8, 200
		for session := uint64(1); session <= 2*programs; session += 2 {
			_, p, socket := upgradeConn(t, mesh, credential, pipe.Protocol, "")
			for n := range uint64(each) {
				time.Sleep(2 * time.Millisecond)
				tooltest.Must(0, p.Send(&qmeshv1.ExchangeRequest{Batches: []*qmeshv1.Batch{batch(session, n+1)}}))
			}
			if tooltest.Must(0, socket.Close()); session%4 == 1 { // Otherwise the next pipe is the successor.
				checked(service.Send(t.Context(), connect.NewRequest(batch(session+1, 1))))(t)
			}
		}
		mail := checked(mesh.Agent("a").Mail(client.MailOptions{Receive: true}))(t)
		defer mail.Close()
		for got, last := 0, uint64(0); got < programs*each+programs/2; {
			for _, m := range checked(mail.Receive(hosttest.Context(t)))(t) {
				if m.Session < last || m.Gap > 0 {
					t.Fatalf("%+v came after a message of session %d", m, last)
				}
				mail.Confirm(m)
				got, last = got+1, m.Session
			}
		}
	})
}
