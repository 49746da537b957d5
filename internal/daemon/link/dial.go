package link

import (
	"context"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

const (
	// Redialling backs off from redialFirst to redialMost. A restarted host dials at once, so these only time healing.
	redialFirst = 50 * time.Millisecond
	redialMost  = 800 * time.Millisecond
	// A dial into a silent link must end soon, or healing waits for it; but a slow link needs time.
	// So one that takes quickDial goes on beside the next, if no other is doing that.
	quickDial = 2 * time.Second
	// lookUpEvery paces the look-ups of a neighbour's names while it cannot be reached.
	lookUpEvery = 2 * time.Second
	// warnAfter failures in a row are logged once.
	warnAfter = 4
)

// dialer connects to one neighbour whenever there is no connection. Both ends dial. Only the loop may touch it.
type dialer struct {
	*Links
	peer     core.HostID
	failures int
	// waiting is set from the wish for a dial until that has ended or become the slow one.
	waiting     bool
	quick, slow context.CancelFunc
	// turn picks among the addresses, and stays on one that has worked.
	turn int
	// resolved has the last answer for each name, which serves while the name servers do not.
	resolved  map[string][]string
	lookingUp map[string]bool
}

func (l *Links) dialer(peer core.HostID) *dialer {
	if l.dialers[peer] == nil {
		l.dialers[peer] = &dialer{Links: l, peer: peer, resolved: map[string][]string{}, lookingUp: map[string]bool{}}
	}
	return l.dialers[peer]
}

func (l *Links) dialMissing() {
	for _, peer := range l.env.Manifest().Neighbours(l.self) {
		l.dialer(peer).after(0)
	}
}

func (d *dialer) retry() {
	if d.Connected(d.peer) {
		return
	}
	wait := min(redialFirst<<min(d.failures, 8), redialMost)
	d.failures++
	d.after(wait/2 + rand.N(wait/2))
}

func (d *dialer) after(wait time.Duration) {
	if !d.waiting {
		d.waiting = true
		d.env.After(wait, d.try)
	}
}

// cancel ends the dials under way.
func (d *dialer) cancel() {
	for _, cancel := range []context.CancelFunc{d.quick, d.slow} {
		if cancel != nil {
			cancel()
		}
	}
}

func (d *dialer) try() {
	if d.Connected(d.peer) || !d.env.Manifest().Linked(d.self, d.peer) {
		d.waiting = false
		return
	}
	addresses := d.addresses()
	if len(addresses) == 0 {
		d.waiting = false
		d.retry()
		return
	}
	turn, isSlow := d.turn, false
	d.turn++
	ctx, cancel := context.WithCancel(d.ctx)
	d.quick = cancel
	overdue := d.env.After(quickDial, func() {
		if d.slow != nil {
			cancel()
			return
		}
		d.quick, d.slow, d.waiting, isSlow = nil, cancel, false, true
		d.retry()
	})
	d.running.Go(func() {
		defer cancel()
		c, err := d.dial(ctx, d.peer, addresses[turn%len(addresses)])
		d.Post(func() {
			overdue.Stop()
			if isSlow {
				d.slow = nil
			} else {
				d.quick, d.waiting = nil, false
			}
			d.dialled(turn, c, err)
		})
	})
}

func (d *dialer) dialled(turn int, c *connection, err error) {
	switch {
	case err == nil:
		d.turn = turn
		d.cancel()
		d.adopt(c)
	case d.failures == warnAfter:
		d.log.Warn("cannot connect to a neighbour", "neighbour", d.name(d.peer), "error", err)
	}
	d.retry()
}

func (l *Links) dial(ctx context.Context, peer core.HostID, address string) (*connection, error) {
	connecting, cancel := context.WithTimeout(ctx, greetingTimeout)
	defer cancel()
	raw, err := l.Dial(connecting, peer, address)
	if err != nil {
		return nil, err
	}
	return l.greet(ctx, raw, true)
}

// addresses lists where the neighbour may be, as far as its names are known, and has them looked up again.
func (d *dialer) addresses() (addresses []string) {
	for _, address := range d.env.Manifest().Hosts[d.peer].Addresses() {
		name, port, err := net.SplitHostPort(address)
		if _, notLiteral := netip.ParseAddr(name); err != nil || notLiteral == nil {
			addresses = append(addresses, address)
			continue
		}
		d.lookUp(name)
		for _, ip := range d.resolved[name] {
			addresses = append(addresses, net.JoinHostPort(ip, port))
		}
	}
	return addresses
}

// lookUp takes as long as the resolver likes, so that it gets to a second name server.
func (d *dialer) lookUp(name string) {
	if d.lookingUp[name] {
		return
	}
	d.lookingUp[name] = true
	d.running.Go(func() {
		ips, err := d.LookUp(d.ctx, name)
		slices.Sort(ips) // Servers rotate their answers, and each address must get its turn.
		d.Post(func() {
			d.env.After(lookUpEvery, func() { delete(d.lookingUp, name) })
			if err == nil {
				d.resolved[name] = ips
			} else if _, failedBefore := d.resolved[name]; !failedBefore {
				d.resolved[name] = nil
				d.log.Warn("cannot look up a neighbour's name", "neighbour", d.name(d.peer), "error", err)
			}
		})
	})
}
