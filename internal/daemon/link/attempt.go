package link

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

const mtuCure = "lower the interface's MTU at both ends, or set net.ipv4.tcp_mtu_probing=1"

var errOvertaken = errors.New("another of the neighbour's addresses answered first")

// attempt is one dial. The loop may call cancel and swallowed while it runs.
type attempt struct {
	peer    core.HostID
	address string
	rank    int
	small   bool // Its packets.
	cancel  context.CancelFunc
	turn    *turn
	began   time.Time
	socket  atomic.Pointer[net.Conn]
}

func (l *Links) dial(ctx context.Context, a *attempt) (*connection, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	a.began = time.Now()
	connecting, cancel := context.WithTimeout(ctx, greetingTimeout)
	defer cancel()
	if a.small {
		connecting = context.WithValue(connecting, smallPackets{}, true)
	}
	raw, err := l.Dial(connecting, a.peer, a.address)
	if err != nil && connecting.Err() != nil {
		return nil, errors.New("the address does not answer")
	} else if err != nil {
		return nil, err
	}
	a.socket.Store(&raw)
	return l.greet(ctx, raw, a)
}

// swallowed reports whether the dial has connected, and the kernel is now repeating its handshake in vain.
// The machine of a neighbour that is only stalled would have acknowledged it.
func (a *attempt) swallowed() bool {
	raw := a.socket.Load()
	if raw == nil {
		return false
	}
	view := kernelsView(*raw)
	return view.Retransmits > 0 || (view.Unacked == 0 && view.Notsent_bytes > 0) // The second is a packet that this machine drops.
}

// answeredBy decides whether to greet the holder of a key. Whoever is greeted drops the connection
// that it has to this host. An unknown key may be the neighbour's new one, which its manifests will show.
func (a *attempt) answeredBy(key keys.Public, chain *manifest.Chain) error {
	switch holder, known := chain.HolderOf(key); {
	case known && holder != a.peer:
		return fmt.Errorf("the address leads to the host %s", chain.Latest().Hosts[holder].Name)
	case known && !a.turn.take(a):
		return errOvertaken
	}
	return nil
}

// turn lets one of a neighbour's addresses be greeted at a time. Otherwise each end could keep the connection that the other closes.
type turn struct {
	sync.Mutex
	address string
	until   time.Time
}

// take needs no release. A greeting takes one round trip, and the dial has taken two so far.
func (t *turn) take(a *attempt) bool {
	t.Lock()
	defer t.Unlock()
	now := time.Now()
	if t.address != a.address && now.Before(t.until) {
		return false
	}
	t.address, t.until = a.address, now.Add(now.Sub(a.began)+headStart)
	return true
}
