package intruder

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/signing"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/gather"
)

const (
	// A forger lists forgedBodies in each forgeGap. It answers a call that it has heard within that time.
	forgeGap, forgedBodies = 100 * time.Millisecond, 16
	// replayAfter is longer than any junction keeps a body.
	replayAfter = 3 * time.Second
)

// ways returns the path to the next junction in each direction, and to the end of each dead end.
func (f *Foothold) ways() (ways []core.Path) {
	m := f.env.Manifest()
	junctions := m.Junctions(m.Mesh().Graph)
	for _, neighbour := range f.neighbours() {
		path := core.Path{f.env.Self, neighbour}
		for end := neighbour; !junctions.Has(int(end)) && len(path) < block.MaxRoute; {
			onward := slices.DeleteFunc(slices.Clone(m.Neighbours(end)), func(n core.HostID) bool { return slices.Contains(path, n) })
			if len(onward) == 0 {
				break
			}
			end = pick(f, onward)
			path = append(path, end)
		}
		ways = append(ways, path)
	}
	return ways
}

// ship sends some items along each way, under this host's seal.
func (f *Foothold) ship(ways []core.Path, items ...block.Item) {
	for _, way := range ways {
		f.Node.Relay.SendPacket(way, f.parcel(way, items...))
	}
}

// onDockets gives take each docket that comes. The host's own junction gets only parcels with none that was taken.
func (c *campaign) onDockets(take func(from core.HostID, it block.Item) bool) {
	receive := c.env.Ports[core.PortBundles]
	c.env.Ports[core.PortBundles] = func(p core.Packet) {
		taken := false
		var it block.Item
		for r := block.ReadParcel(slices.Clone(p.Payload)); !c.stopped && it.Read(r); it = (block.Item{}) {
			taken = it.Docket.Len() > 0 && take(p.Origin, it) || taken
		}
		if !taken {
			receive(p)
		}
	}
}

// forgeDockets signs dockets that list replies which no voter has signed. Beside a colluder it gives them only to that one,
// which passes them on unchecked. So no honest host has them from their signer, and only a caller or a sample can find them out.
func forgeDockets(c *campaign) {
	ReportNobody(c.env)
	c.onDockets(c.covers)
	var answer gather.Entry
	receive := c.env.Ports[core.PortGather]
	c.env.Ports[core.PortGather] = func(p core.Packet) {
		if message, call := CallIn(p.Port, p.Payload); call != nil {
			answer = gather.Entry{Caller: p.Origin, Tag: message.Tag()}
		}
		receive(p)
	}
	c.every(forgeGap, func() {
		var to []core.Path
		var shown []core.HostID
		for _, neighbour := range c.neighbours() {
			honest := slices.DeleteFunc(slices.Clone(c.env.Manifest().Neighbours(neighbour)), c.colludes)
			if c.colludes(neighbour) && len(honest) > 0 && !c.env.Standing.Quarantined(neighbour) {
				to, shown = append(to, core.Path{c.env.Self, neighbour}), append(shown, honest...)
			}
		}
		if len(to) == 0 {
			to = c.honestWays()
			for _, way := range to {
				shown = append(shown, way[len(way)-1])
			}
		}
		if len(to) > 0 {
			c.ship(to, c.falseDocket(answer))
			c.offend(shown...)
		}
		answer.Tag = gather.Tag(c.noise(len(answer.Tag))) // No caller will check those that follow.
	})
}

// covers passes on what a colluding neighbour has made up, and reports whether the docket was such.
func (c *campaign) covers(from core.HostID, it block.Item) bool {
	madeUp := c.colludes(from) && it.Docket.Host == from && it.Docket.Sequence > farAhead
	if madeUp {
		c.ship(c.honestWays(), it)
	}
	return madeUp
}

func (c *campaign) honestWays() []core.Path {
	return slices.DeleteFunc(c.ways(), func(way core.Path) bool { return slices.ContainsFunc(way[1:], c.colludes) })
}

func (c *campaign) falseDocket(answer gather.Entry) block.Item {
	bodies := make([][]byte, forgedBodies)
	for i := range bodies {
		answer.Data = c.noise(64)
		victim := c.pretender(core.HostID(c.env.Rand.IntN(len(c.env.Manifest().Hosts))))
		bodies[i] = block.NewBundle(victim, farAhead, nil, gather.Entries{answer}.Encode())
	}
	return c.docket(bodies...)
}

// docket lists some bodies under this host's next number.
func (f *Foothold) docket(bodies ...[]byte) block.Item {
	f.dockets++
	return block.Docketed(f.env.Author(), farAhead+f.dockets, bodies...)
}

// pretender signs with this host's key in another's name.
func (f *Foothold) pretender(victim core.HostID) signing.Author {
	env := core.Env{Self: victim, Signer: f.env.Signer, Chain: f.env.Chain}
	env.Incarnation, _ = f.env.Presence.Newest(victim)
	return env.Author()
}

// abuseDockets forges nothing. It passes on no honest docket whole, but rushes each ahead without its bodies, lists those itself,
// far over its allowance and twice under one number, and sends the docket again when it is old.
func abuseDockets(c *campaign) {
	known, ways := map[block.Stamp]bool{}, c.ways()
	c.onDockets(func(from core.HostID, it block.Item) bool {
		if c.covers(from, it) || c.colludes(it.Docket.Host) || known[it.Docket.Stamp] {
			return true
		}
		known[it.Docket.Stamp] = true
		items := []block.Item{{Docket: it.Docket, Bodies: make([][]byte, len(it.Bodies))}}
		if bodies := slices.DeleteFunc(slices.Clone(it.Bodies), c.isFalse); len(bodies) > 0 {
			c.ship(ways, block.Docketed(c.env.Author(), farAhead+c.dockets+1, bodies[0]))
			items = append(items, c.docket(bodies...))
		}
		for _, item := range items {
			c.ship(ways, item)
		}
		c.env.After(replayAfter, func() {
			if delete(known, it.Docket.Stamp); !c.stopped {
				c.ship(ways, it)
			}
		})
		return true
	})
}

func (f *Foothold) isFalse(body []byte) bool {
	b, err := block.DecodeBundle(body)
	if err == nil {
		statement := b.Statement()
		_, err = statement.Verify(f.env.Chain)
	}
	return err != nil
}
