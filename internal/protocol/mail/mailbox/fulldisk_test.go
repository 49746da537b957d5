package mailbox_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/mailbox"
)

func TestConsumedMessagesAreErasedFromAFullDisk(t *testing.T) {
	w := newWorld(t, "a-b", 1)
	a, b := w.agent("a"), w.agent("b")
	payloads := func() (count int) {
		for _, table := range mailbox.PayloadTables {
			b.host.Disk.Scan(table, nil, func(_, _ []byte) bool { count++; return true })
		}
		return count
	}
	b.stuck = true
	w.await(5*time.Second, mailbox.Acknowledged, a.send(b, 10, long))
	stored := payloads()
	b.stuck, b.host.Disk.Full = false, true
	a.send(b, 10, long)
	if w.Run(10 * time.Second); stored == 0 || payloads() > 0 {
		t.Errorf("%d of %d payloads are left", payloads(), stored)
	}
}
