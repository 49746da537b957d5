package mailbox_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/mailbox"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestRestartsOnASlowLinkLoseNoLastingMessageAmongBriefOnes(t *testing.T) {
	tooltest.Slow(t)
	for seed := range uint64(100) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w, r := newWorld(t, "a-b", seed), rand.New(rand.NewPCG(seed, 1))
			a, b := w.agent("a"), w.agent("b")
			link := w.Link(a.host.ID, b.host.ID)
			link.Delay, b.absent = time.Duration(900+r.IntN(1200))*time.Millisecond, r.IntN(4) > 0
			b.reconnect()
			var lasting []*message
			for range 3 + r.IntN(25) {
				switch r.IntN(14) {
				case 0:
					restart(b.host, nil)
				case 1:
					restart(a.host, nil)
				case 2:
					link.Delay = time.Duration(r.IntN(2200)) * time.Millisecond
				case 3, 4, 5, 6:
					lasting = append(lasting, a.send(b, 100, time.Hour))
				default:
					a.send(b, 100, time.Duration(100+r.IntN(8000))*time.Millisecond)
				}
				w.Run(time.Duration(r.IntN(1<<r.IntN(12))) * time.Millisecond)
			}
			w.Run(time.Duration(r.IntN(7000)) * time.Millisecond)
			if r.IntN(3) > 0 {
				restart(b.host, nil)
			}
			link.Delay = 2 * time.Millisecond
			if b.absent {
				w.await(60*time.Second, mailbox.Acknowledged, lasting...)
			}
			b.absent = false
			b.reconnect()
			w.await(30*time.Second, mailbox.Consumed, lasting...)
		})
	}
}
