package round

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

const (
	// peersPerPass is how many peers a host compares its history with. A record that all of
	// them hide is still fetched when somebody reads it, and by the next scrub.
	peersPerPass = 3
	// maxMisses is how many silent peers end a pass that has had an answer.
	maxMisses = 4
	// overlap is how many slots before its newest a restarted host compares, since they may have closed out of order.
	overlap = 8
	// quietCheck is how long an authority may be silent before a host asks whether it has missed something.
	quietCheck = time.Minute
	// scrubEvery is how often the whole history is compared, which refills what the disk has damaged.
	scrubEvery = 24 * time.Hour
	gapPause   = 250 * time.Millisecond
	maxBackoff = 10 * time.Second
)

// copier fetches the outcomes that this host lacks, so that each saved tally regains its safety margin.
type copier struct {
	a *authority
	// from is where history may be incomplete, if incomplete is set. again is where the next pass must begin.
	incomplete  bool
	from, again uint64
	// routine is set in a pass that nothing but time called for.
	routine  bool
	compared []core.HostID
	misses   int
	pulling  bool
	timer    core.Timer
	// awaited is set while this host's start waits for a first page.
	awaited         bool
	heard, scrubbed time.Duration
}

func (c *copier) start(a *authority) {
	c.a = a
	if c.awaited = !a.env.CatchUp.Complete(); c.awaited {
		a.unheard++
	}
	from := max(a.lastUsed(a.id, a.currentSlot()+1), overlap) - overlap
	if stored, ok := a.getNumber(markTable, numberKey(a.id, markGap)); ok {
		from = min(from, stored)
	}
	c.missing(from, false)
}

// expect looks at a motion that is new to this host, and fetches the slot before it if that is unknown too.
func (c *copier) expect(m *tally.Motion) {
	c.heard = c.a.env.Now()
	if m.Previous == 0 || m.Previous >= m.Slot.Number || m.Previous < c.a.pruned || (c.pulling && m.Previous >= c.from && m.Slot.Number < c.a.currentSlot()) {
		return
	}
	if known := c.a.lastUsed(c.a.id, m.Previous+1); known != m.Previous {
		c.missing(known, false)
	}
}

// missing notes that history may be incomplete from a slot on.
func (c *copier) missing(from uint64, routine bool) {
	if c.incomplete {
		c.again = min(c.again, from)
	} else {
		c.incomplete, c.routine, c.from, c.again, c.compared, c.misses = true, routine, from, knowsNothing, nil, 0
		pause := time.Duration(0)
		if c.a.env.CatchUp.Complete() { // What seems missing may be on its way, and many hosts may have missed it.
			pause = gapPause + time.Duration(c.a.env.Rand.Int64N(int64(gapPause)))
		}
		c.wait(pause, c.compare)
	}
	if !routine {
		c.a.putNumber(markTable, numberKey(c.a.id, markGap), min(c.from, c.again))
	}
}

// knownFrom returns the first slot for which this host's history is complete from there on.
func (c *copier) knownFrom() uint64 {
	if (c.incomplete && !c.routine) || !c.a.env.CatchUp.Complete() {
		return knowsNothing
	}
	return c.a.pruned
}

func (c *copier) wait(d time.Duration, f func()) {
	if c.timer != nil {
		c.timer.Stop()
	}
	c.timer = c.a.env.After(d, f)
}

// hurry cuts a wait short, when a link has come up.
func (c *copier) hurry() {
	if c.incomplete && !c.pulling {
		c.wait(20*time.Millisecond, c.compare)
	}
}

// peer returns a voter not yet compared with: the nearest of a few drawn at random.
func (c *copier) peer() (best core.HostID, found bool) {
	env := c.a.env
	var peers []core.HostID
	newest := env.Manifest().Electorate(c.a.id)
	holders := hostsOf(newest)
	if len(holders) <= peersPerPass {
		holders = append(holders, newest.Openers...)
	}
	// A new electorate may share no host with the last, which then alone holds the history.
	if last, err := env.Chain.At(previousTerm(env.Chain, c.a.id, newest.Term)); err == nil && c.a.termFrom(c.from) < newest.Term &&
		len(c.compared) == 0 && c.misses%2 == 0 {
		if old := hostsOf(last.Electorate(c.a.id)); slices.ContainsFunc(old, func(host core.HostID) bool { return host != env.Self && env.Manifest().Active(host) }) {
			holders = old
		}
	}
	for _, host := range holders {
		if host != env.Self && !slices.Contains(c.compared, host) && env.Manifest().Active(host) && !env.Standing.Quarantined(host) {
			peers = append(peers, host)
		}
	}
	hops := 0
	for range min(len(peers), 3) {
		host := peers[env.Rand.IntN(len(peers))]
		if length := len(env.Routes.Path(host)); !found || (length > 0 && length < hops) {
			best, hops, found = host, length, true
		}
	}
	return best, found
}

func (c *copier) compare() {
	peer, ok := c.peer()
	wanted := peersPerPass
	if c.routine {
		wanted = 1
	}
	switch {
	case !ok || len(c.compared) >= wanted || ((len(c.compared) > 0 || c.routine) && c.misses >= maxMisses):
		c.finish()
	case c.a.env.Disk.Err() != nil:
		c.wait(time.Second, c.compare)
	default:
		c.pulling = true
		c.fetch(peer, knowsNothing)
	}
}

// fetch gets the next page from a peer, and checks its records before it asks for more.
func (c *copier) fetch(peer core.HostID, below uint64) {
	a := c.a
	from := max(c.from, a.pruned)
	q := pageRequest{authority: a.id, from: from, below: below}
	for number := a.last(outcomeTable, a.id, below); number >= max(from, 1); number = a.last(outcomeTable, a.id, number) {
		if a.decided(number) {
			q.have = append(q.have, number)
		}
		if len(q.have) == pageSlots {
			q.from = number
			break
		}
	}
	a.pull(peer, q, c.misses >= 2*maxMisses, func(p *page) {
		if p == nil {
			c.miss()
			return
		}
		a.takeHandover(p.handover)
		waiting := 1 + len(p.records)
		next := func(bool) {
			if waiting--; waiting == 0 {
				c.fetched(peer, q, p, from)
			}
		}
		for _, record := range p.records {
			a.offer(record, next)
		}
		for _, v := range p.open {
			if v.Slot.Authority == a.id {
				a.hear(v)
			}
		}
		next(false)
	})
}

func (c *copier) fetched(peer core.HostID, q pageRequest, p *page, from uint64) {
	c.arrive()
	a := c.a
	switch {
	case p.reached <= from:
		c.pulling, c.compared = false, append(c.compared, peer)
		c.compare()
	case a.env.Disk.Err() != nil || (p.reached > q.from && a.lastUsed(a.id, p.reached+1) != p.reached):
		c.miss() // A page must end at a slot that is in use, or a liar could turn pages for ever.
	default:
		c.fetch(peer, p.reached)
	}
}

func (c *copier) miss() {
	c.pulling = false
	c.misses++
	c.wait(min(50*time.Millisecond<<min(c.misses, 8), maxBackoff), c.compare)
}

func (c *copier) arrive() {
	if c.awaited {
		c.awaited = false
		if c.a.unheard--; c.a.unheard == 0 {
			c.a.historyMet()
		}
	}
}

func (c *copier) finish() {
	c.arrive()
	if c.incomplete = false; c.again != knowsNothing {
		c.missing(c.again, false)
		return
	}
	if !c.routine {
		c.a.env.Disk.Delete(markTable, numberKey(c.a.id, markGap))
	}
	c.rest()
}

func (c *copier) rest() {
	a := c.a
	c.wait(quietCheck+time.Duration(a.env.Rand.Int64N(int64(quietCheck/2))), func() {
		switch now := a.env.Now(); {
		case now-c.scrubbed > scrubEvery:
			c.scrubbed = now
			c.missing(0, true)
		case now-c.heard > quietCheck:
			c.missing(a.lastUsed(a.id, a.currentSlot()+1), true)
		default:
			c.rest()
		}
	})
}
