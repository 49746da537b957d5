package api

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/mailbox"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestLivingProgramGetsPastANewerOneOnItsConnectionOrInItsSession(t *testing.T) {
	for variant := range 8 {
		http2, reconnects, session := variant&1 != 0, variant&2 != 0, uint64(variant&4)
		all := successors{}
		connect := func() *connection {
			time.Sleep(time.Microsecond)
			c := &connection{remote: true, program: program{connected: time.Now()}}
			c.pinged.Store(http2)
			return c
		}
		send := func(c *connection, session, number uint64) bool {
			payloads := tooltest.Must(mailbox.Pack([][]byte{{byte(number)}}))
			return all.admit(c, &mailbox.Batch{Stream: mailbox.Stream{To: 1, Session: session}, First: number, Payloads: payloads}, 0)
		}
		old := connect()
		if !send(connect(), 0, 100) || send(old, session, 1) || http2 && send(old, session, 2) {
			t.Errorf("variant %d: a batch that may be a dead program's has followed its successor's", variant)
		}
		if reconnects {
			old = connect()
		}
		if !send(connect(), 0, 101) {
			t.Errorf("variant %d: the newest program is sent back", variant)
		}
		if reconnects && session == 0 && send(old, session, 1) {
			t.Errorf("variant %d: a dead program's batch has followed its successor's, since another had the same text", variant)
		}
		if !send(old, session, 1) {
			t.Errorf("variant %d: the repeat is sent back too, since a heartbeat has passed it", variant)
		}
	}
}

func TestSendThatALocalTunnelHeldUpDoesNotFollowItsSuccessors(t *testing.T) {
	tooltest.ExpectFailure(t, "WR2b", "has followed its successor's")
	all, began := successors{}, time.Now()
	send := func(connected time.Time, text string) bool {
		batch := &mailbox.Batch{Stream: mailbox.Stream{To: 1}, Payloads: tooltest.Must(mailbox.Pack([][]byte{[]byte(text)}))}
		return all.admit(&connection{program: program{connected: connected}}, batch, 0)
	}
	if send(began, "close") && send(began.Add(-time.Second), "open") {
		t.Error("a batch that may be a dead program's has followed its successor's")
	}
}
