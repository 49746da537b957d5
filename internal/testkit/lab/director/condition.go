package director

import (
	"cmp"
	"path/filepath"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/emulate"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/fleet"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/hostproc"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/scenario"
)

// condition sums up what the events in force do to a host. It needs d.mu.
func (d *Director) condition(host int) fleet.Condition {
	c := fleet.Condition{Down: slices.Contains(d.lastKill, host)}
	c.State.SyncDelay = d.plan.Scenario.Hosts.SyncTime
	for i := range d.effects {
		e := &d.effects[i]
		if e.phase != inForce || !slices.Contains(e.hosts, host) {
			continue
		}
		switch e.Do {
		case scenario.Kill:
			c.Down = true
		case scenario.Revoke:
			c.Revoked = true
		case scenario.Pause:
			c.Paused = true
		case scenario.Clone, scenario.TwoFaced:
			c.Twin = true
		case scenario.SlowDisk:
			c.State.SyncDelay += e.By
		case scenario.ShiftClock:
			c.State.ClockShift += e.By
		case scenario.FillDisk:
			c.State.DiskFull = true
		}
		if e.Do.IsAttack() {
			c.State.Attacks = append(c.State.Attacks, hostproc.Attack{Index: i, Event: e.Event})
			c.State.Colluders = d.colluders()
		}
	}
	for link, l := range d.plan.Links {
		if l.A == host || l.B == host {
			c.State.Peers = append(c.State.Peers, d.peer(link, l.A+l.B-host))
		}
	}
	if d.profiling {
		c.State.Profile = filepath.Join(d.Profiles, fleet.FileName(d.plan.Hosts[host]))
	}
	return c
}

// peer describes a link, as seen from the end opposite to neighbour.
func (d *Director) peer(link, neighbour int) emulate.Peer {
	l := d.plan.Links[link]
	peer := emulate.Peer{
		Host: neighbour, Remote: !d.Hosts.Here(neighbour),
		Shape: emulate.Shape{Delay: l.Delay, Jitter: l.Jitter, BitsPerSecond: l.Rate, Loss: l.Loss},
	}
	for i := range d.effects {
		e := &d.effects[i]
		if e.phase != inForce || !slices.Contains(e.targets.Links, link) {
			continue
		}
		switch e.Do {
		case scenario.Partition:
			// One way, the picked hosts still hear the rest, and the rest do not hear them.
			peer.Silent = peer.Silent || !e.OneWay || slices.Contains(e.targets.Hosts, neighbour)
		case scenario.CutLinks:
			peer.Silent = peer.Silent || e.flaps%2 == 0
		case scenario.SlowLinks:
			peer.Shape.BitsPerSecond = cmp.Or(e.LinkRate, peer.Shape.BitsPerSecond)
			if e.LinkLoss >= 0 {
				peer.Shape.Loss = e.LinkLoss
			}
			if e.LinkDelay >= 0 {
				peer.Shape.Delay = e.LinkDelay
			}
		}
	}
	return peer
}

// farEnds returns the host's neighbours across those of the links that it is on.
func (d *Director) farEnds(host int, links []int) (neighbours []int) {
	for _, link := range links {
		if l := d.plan.Links[link]; l.A == host || l.B == host {
			neighbours = append(neighbours, l.A+l.B-host)
		}
	}
	return neighbours
}

// colluders returns the hosts compromised so far.
func (d *Director) colluders() []int {
	return d.hostsUnder(func(e *effect) bool { return e.phase >= inForce && e.Do.IsAttack() })
}

func (d *Director) hostsUnder(matches func(*effect) bool) (hosts []int) {
	for i := range d.effects {
		if matches(&d.effects[i]) {
			hosts = append(hosts, d.effects[i].hosts...)
		}
	}
	slices.Sort(hosts)
	return slices.Compact(hosts)
}
