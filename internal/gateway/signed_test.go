package gateway

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
)

func (s *site) Confirm(ctx context.Context, since time.Time) error { return s.Current(ctx, since) }

// unsigned is a host that answers, and has no signed word from the voters while it is set.
type unsigned struct {
	source
	atomic.Bool
	asked atomic.Int32
}

func (u *unsigned) Confirm(ctx context.Context, since time.Time) error {
	if u.asked.Add(1); u.Load() {
		return errors.New("it runs an earlier release")
	}
	return u.source.Confirm(ctx, since)
}

func TestGatewayShedsButDoesNotCloseOnItsHostsWordAlone(t *testing.T) {
	onBench(t, declared, func(b *bench) {
		host := new(unsigned)
		host.Store(true)
		b.g.locked(func() { host.source, b.g.sources[0] = b.g.sources[0], host })
		if b.shed("trip=1"); host.asked.Load() > 0 {
			t.Error("the trip asked for the voters' signatures")
		}
		b.closeByHand("feeder")
		if b.want(2*validFor, "", heldBack); !strings.Contains(b.logged(), "earlier release") {
			t.Errorf("it does not say why:\n%s", b.logged())
		}
		host.Store(false)
		b.closeByHand("feeder")
		b.want(5*second, "shut=1", "")
	})
}

// distant is a host whose voters' signed word takes 600 ms.
type distant struct{ source }

func (d distant) Confirm(ctx context.Context, since time.Time) error {
	if !field.Sleep(ctx, 600*time.Millisecond) {
		return ctx.Err()
	}
	return d.source.Confirm(ctx, since)
}

func TestCloseLeavesThoughBothItsDeviceAndTheVotersAreFarAway(t *testing.T) {
	onBench(t, declared, func(b *bench) {
		b.g.locked(func() { b.g.sources[0] = distant{b.g.sources[0]} })
		b.shed("trip=1")
		b.selects.Store(int64(1200 * time.Millisecond))
		b.automatic("restore", "restore")
		b.want(5*second, "shut=1", "")
	})
}

func TestGatewayWithNoCloserTellsItsActuatorsItsOwnName(t *testing.T) {
	onBench(t, declared, func(b *bench) {
		s := b.addAgent("remote", strings.Replace(stationTables, `closer = "site",`, "", 1)+shedHead)
		if name := s.named.Load(); name == nil || *name != "remote" {
			t.Error("they allow for no slow line of its own")
		}
	})
}
