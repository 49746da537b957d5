package link

import (
	"context"
	"maps"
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
	// headStart is what each of a neighbour's addresses has on the next, so that the first is used if it works.
	headStart = 250 * time.Millisecond
	// lookUpEvery paces the look-ups of a neighbour's names while it cannot be reached.
	lookUpEvery = 2 * time.Second
	// warnAfter failures in a row are logged once.
	warnAfter = 4
)

// dialer connects to one neighbour whenever there is no connection, or only one to a backup address. Both ends dial. Only the loop may touch it.
type dialer struct {
	*Links
	peer     core.HostID
	failures int
	// falls counts the moves to a backup since the first address was last steady, and rank is that of the last connection.
	falls, rank int
	// waiting is set from the wish for a dial until try runs.
	waiting bool
	lanes   map[string]*lane
	turn    turn
	// resolved has the last answer for each name, which serves while the name servers do not.
	resolved  map[string][]string
	lookingUp map[string]bool
}

// lane holds the dials to one address, so that no address holds another up.
type lane struct {
	address     string
	quick, slow *attempt
	failures    int
	// swallows says that the path has connected, and then lost the handshake's large packets.
	swallows bool
}

func (l *Links) dialer(peer core.HostID) *dialer {
	if l.dialers[peer] == nil {
		l.dialers[peer] = &dialer{Links: l, peer: peer, lanes: map[string]*lane{}, resolved: map[string][]string{}, lookingUp: map[string]bool{}}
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
	d.after(wait/2 + time.Duration(d.env.Rand.Int64N(int64(wait/2))))
}

func (d *dialer) after(wait time.Duration) {
	if !d.waiting {
		d.waiting = true
		d.env.After(wait, d.try)
	}
}

// cancel ends the dials under way, from a rank on.
func (d *dialer) cancel(rank int) {
	for _, ln := range d.lanes {
		for _, a := range []*attempt{ln.quick, ln.slow} {
			if a != nil && a.rank >= rank {
				a.cancel()
			}
		}
	}
}

// try dials each address that has no quick dial under way, and would be better than the one in use.
func (d *dialer) try() {
	d.waiting = false
	listed := d.env.Manifest().Hosts[d.peer].Addresses()
	if c := d.connections[d.peer]; c != nil {
		listed = listed[:min(c.rank, len(listed))]
	}
	if len(listed) == 0 || !d.env.Manifest().Linked(d.self, d.peer) {
		return
	}
	addresses, ranks := d.resolve(listed)
	if len(addresses) == 0 {
		d.retry()
	}
	maps.DeleteFunc(d.lanes, func(address string, ln *lane) bool {
		return ln.quick == nil && ln.slow == nil && !slices.Contains(addresses, address)
	})
	for place, address := range addresses {
		if d.lanes[address] == nil {
			d.lanes[address] = &lane{address: address}
		}
		if ln := d.lanes[address]; ln.quick == nil {
			d.begin(ln, ranks[place], time.Duration(place)*headStart)
		}
	}
}

func (d *dialer) begin(ln *lane, rank int, delay time.Duration) {
	ctx, cancel := context.WithCancel(d.ctx)
	a := &attempt{peer: d.peer, address: ln.address, rank: rank, small: ln.swallows, cancel: cancel, turn: &d.turn}
	ln.quick = a
	overdue := d.env.After(delay+quickDial, func() {
		ln.swallows = ln.swallows || a.swallowed()
		if ln.slow != nil {
			cancel()
			return
		}
		ln.quick, ln.slow = nil, a
		d.retry()
	})
	d.running.Go(func() {
		defer cancel()
		select {
		case <-time.After(delay):
		case <-ctx.Done():
		}
		c, err := d.dial(ctx, a)
		d.Post(func() {
			overdue.Stop()
			if ln.slow == a {
				ln.slow = nil
			} else {
				ln.quick = nil
			}
			d.dialled(ln, a, c, err)
		})
	})
}

func (d *dialer) dialled(ln *lane, a *attempt, c *connection, err error) {
	switch {
	case err == nil:
		if a.small {
			d.log.Warn("a link came up with small packets, after large ones were lost; "+mtuCure, "neighbour", d.name(d.peer), "address", a.address)
		}
		ln.failures, ln.swallows = 0, false
		d.cancel(c.rank)
		d.adopt(c)
	case d.Connected(d.peer):
		ln.failures, ln.swallows = 0, false
	default:
		ln.failures++
		if ln.failures == warnAfter {
			d.log.Warn("cannot connect to a neighbour", "neighbour", d.name(d.peer), "address", a.address, "error", err)
		}
	}
	d.retry()
}

// resolve returns where listed addresses lead, as far as their names are known, and each one's place in the list. It has the names looked up again.
func (d *dialer) resolve(listed []string) (addresses []string, ranks []int) {
	for rank, address := range listed {
		name, port, err := net.SplitHostPort(address)
		if _, notLiteral := netip.ParseAddr(name); err != nil || notLiteral == nil {
			addresses, ranks = append(addresses, address), append(ranks, rank)
			continue
		}
		d.lookUp(name)
		for _, ip := range d.resolved[name] {
			addresses, ranks = append(addresses, net.JoinHostPort(ip, port)), append(ranks, rank)
		}
	}
	return addresses, ranks
}

// lookUp takes as long as the resolver likes, so that it gets to a second name server.
func (d *dialer) lookUp(name string) {
	if d.lookingUp[name] {
		return
	}
	d.lookingUp[name] = true
	d.running.Go(func() {
		ips, err := d.LookUp(d.ctx, name)
		slices.Sort(ips) // Servers rotate their answers, and the same address should come first.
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
