package history

import (
	"cmp"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

const (
	// peersPerPass is how many peers a host compares a gap with. A record that all of
	// them hide is still fetched when somebody reads it, and by the routine check.
	peersPerPass = 3
	// maxMisses is how many silent peers end a pass that has had an answer.
	maxMisses = 4
	// overlap is how many slots before its newest a restarted host compares, since they may have closed out of order.
	overlap = 8
	// gapPause is how long what seems missing may still be on its way.
	gapPause = 250 * time.Millisecond
	// checkEvery is how often a host compares its newest slots, and one page of older ones, with a peer's.
	checkEvery = time.Minute
	// recordCost is the pause that each copied record earns. Checking one takes about a quarter of that.
	recordCost = 4 * time.Millisecond
)

// copier fetches the outcomes that this host lacks, so that each saved tally regains its safety margin.
type copier struct {
	// missing holds the slots in which history may be incomplete. pass is the part that is being compared.
	missing Spans
	pass    *pass
	started bool
	// from is where the gap began that this host started with. Until that is filled, sources holds the voters that hold more, if any.
	from    uint64
	sources []core.HostID
	// held is the newest outcome that this host started with, below any gap that it had stored.
	held uint64
	// silent holds the peers that the last pass ended without.
	silent wire.Bits
	// awaited is set while this host's start waits for a first page.
	awaited bool
	// unjudged is set when a page held a record of a term whose end this host does not know yet.
	unjudged bool
	// checked is how far down the routine check has got.
	checked uint64
}

// pass compares one span of slots with a few peers.
type pass struct {
	Span
	compared []core.HostID
	misses   int
	missed   wire.Bits
	// timer is set while the pass waits.
	timer core.Timer
}

func (l *Log) startCopier() {
	c := &l.copier
	if c.started {
		return
	}
	c.started = true
	if l.rounds != nil && !l.env.CatchUp.Complete() {
		c.awaited = true
		l.awaited++
	}
	from := max(l.LastUsed(l.present()+1), overlap) - overlap
	c.held = l.LastDecided(l.present() + 1)
	if stored, ok := l.state(rowGap); ok {
		from, c.held = min(from, stored), l.LastDecided(stored)
	}
	if open := l.openSlots(Span{0, from}); len(open) > 0 { // An old disk may lack their locks.
		from = open[len(open)-1]
	}
	c.from = from
	l.copy(Span{from, endOfTime}, 0)
	l.checkLater()
}

// wholeUpTo returns the newest outcome below which this host knows of nothing that it lacks, or 0.
func (l *Log) wholeUpTo() uint64 {
	below := append(slices.Clip(l.copier.missing), Span{From: l.present() + 1})[0].From
	if !l.informed {
		below = min(below, l.copier.from)
	}
	if below == l.copier.from { // After a blackout all are starting, and the newest outcomes may be all that a new disk lacks.
		return max(l.LastDecided(below), l.copier.held)
	}
	return l.LastDecided(below)
}

// copyFromSample compares the starting gap with those of the greeted voters whose history reaches into it. The first peers that
// answered may have lost their disks along with this host, but not most of a fair sample. whole gives each one's wholeUpTo.
func (l *Log) copyFromSample(voters []core.HostID, whole func(core.HostID) uint64) {
	c := &l.copier
	voters = slices.DeleteFunc(voters, func(host core.HostID) bool { return whole(host) <= c.from })
	if len(voters) == 0 {
		return
	}
	slices.SortStableFunc(voters, func(a, b core.HostID) int { return cmp.Compare(whole(a), whole(b)) })
	c.sources = voters[len(voters)/3:] // The lowest may have old disks too.
	l.copy(Span{c.from, endOfTime}, 0)
	c.pass.misses = 0
	l.hurry()
}

// Expect looks at a motion that is new to this host, and fetches the round before it if that is unknown too.
// It asks only for slots of which this host holds nothing, so a false hint costs an empty page.
func (l *Log) Expect(m *tally.Motion) {
	if m.Previous == 0 || m.Previous >= m.Slot.Number || m.Previous < l.keepsFrom() || (m.Previous <= l.startedIn() && l.copier.missing.Has(m.Previous)) {
		return
	}
	if known := l.LastUsed(m.Previous + 1); known != m.Previous {
		l.copy(Span{known + 1, m.Previous + 1}, gapPause+time.Duration(l.env.Rand.Int64N(int64(gapPause))))
	}
}

// LookAround compares with peers the unused slots on both sides of a round that has failed. Its opener may have been
// cut off, with this host, and then neither its motion nor the next names the rounds that the others saved meanwhile.
func (l *Log) LookAround(slot uint64) {
	before, after := Span{l.LastUsed(slot) + 1, slot}, Span{slot + 1, l.spec().SlotAt(l.env.Wall().Add(-l.spec().Deadline))}
	after.Below = slices.Min(slices.Concat(l.decided(after, 1), l.openSlots(after), []uint64{after.Below}))
	for _, unused := range (Spans{{l.keepsFrom(), endOfTime}}).within(before, after) {
		l.copy(unused, gapPause)
	}
}

// Fetch asks a few peers for a slot's outcome.
func (l *Log) Fetch(slot uint64) { l.copy(Span{slot, slot + 1}, gapPause) }

// copy notes that history may be incomplete in a span, and compares that with peers after a pause.
func (l *Log) copy(span Span, pause time.Duration) {
	l.copier.missing = l.copier.missing.Overstated(span) // To compare too much is harmless.
	l.nextPass(pause)
}

// nextPass stores where the gaps begin, and takes up the newest unless a pass is under way.
func (l *Log) nextPass(pause time.Duration) {
	c := &l.copier
	if len(c.missing) == 0 {
		c.sources = nil
		l.env.Disk.Delete(stateTable, l.key(rowGap))
		return
	}
	l.setState(rowGap, c.missing[0].From)
	if c.pass == nil {
		c.pass = &pass{Span: c.missing[len(c.missing)-1]}
		c.pass.timer = l.env.After(pause, l.compare)
	}
}

// hurry cuts the waits of passes short, when a link has come up.
func (h *History) hurry() {
	h.each(func(l *Log) {
		if p := l.copier.pass; p != nil && p.timer != nil {
			p.timer.Stop()
			p.timer = h.env.After(firstRetry, l.compare)
		}
	})
}

// holders returns the other hosts that should hold the slots from a given one on. With old
// set they are the voters of the term before, since a new electorate may share no host with it.
func (l *Log) holders(from uint64, old bool) (hosts []core.HostID) {
	a, err := l.Newest()
	if err != nil {
		return nil
	}
	hosts = a.HostIDs()
	if len(hosts) <= peersPerPass {
		hosts = append(hosts, a.Openers...)
	}
	var first []core.HostID
	if terms := l.terms(); old && len(terms) > 1 && (l.rounds == nil || l.judge.TermAt(l.id, from) < a.Slot.Term) {
		if last, err := l.term(terms[len(terms)-2]); err == nil {
			first = last.HostIDs()
		}
	}
	first = slices.DeleteFunc(first, l.unfit)
	if len(first) > 0 {
		return first
	}
	return slices.DeleteFunc(hosts, l.unfit)
}

func (h *History) unfit(host core.HostID) bool { return host == h.env.Self || !h.heeds(host) }

func (h *History) otherArchivers() []core.HostID {
	return slices.DeleteFunc(slices.Clone(h.env.Manifest().Archivers), h.unfit)
}

// nearest returns the nearest of a few hosts drawn at random.
func (l *Log) nearest(hosts []core.HostID) (best core.HostID) {
	hops := 0
	for i := range min(len(hosts), 3) {
		host := hosts[l.env.Rand.IntN(len(hosts))]
		if length := len(l.env.Routes.Path(host)); i == 0 || (length > 0 && length < hops) {
			best, hops = host, length
		}
	}
	return best
}

// compare goes on to the next peer of the pass.
func (l *Log) compare() {
	c := &l.copier
	p := c.pass
	p.timer = nil
	peers := l.holders(p.From, len(p.compared) == 0 && p.misses%2 == 0)
	if sources := slices.DeleteFunc(slices.Clone(c.sources), l.unfit); len(sources) > 0 && p.misses < 2*maxMisses {
		peers, p.compared = sources, slices.DeleteFunc(p.compared, func(host core.HostID) bool { return !slices.Contains(sources, host) })
	}
	peers = slices.DeleteFunc(peers, func(host core.HostID) bool { return slices.Contains(p.compared, host) })
	// Peers that let the last pass down get one try, or a dead one would hold up each gap in turn.
	hopeful := slices.ContainsFunc(peers, func(host core.HostID) bool { return !p.missed.Has(int(host)) || !c.silent.Has(int(host)) })
	if len(peers) > 0 && len(p.compared) < peersPerPass && (len(p.compared) == 0 || (p.misses < maxMisses && hopeful)) {
		// The nearest peer would be drawn again and again, however silent it is.
		if others := slices.DeleteFunc(slices.Clone(peers), func(host core.HostID) bool { return p.missed.Has(int(host)) }); len(others) > 0 {
			peers = others
		}
		l.copyFrom(l.nearest(peers), p.Below)
		return
	}
	l.arrive()
	l.copyIDs(p.From)
	if l.archives() && max(p.From, 1) < l.floor() { // The voters could show nothing under the mark.
		l.refill(p.From)
	}
	c.missing, c.pass, c.silent = c.missing.without(p.Span), nil, p.missed
	l.nextPass(0)
}

// copyFrom fetches a peer's pages, from a slot down to the start of the pass.
func (l *Log) copyFrom(peer core.HostID, below uint64) {
	p := l.copier.pass
	from := min(max(p.From, l.keepsFrom()), below-1)
	// A source has answered this host's greeting, so its second silence is most likely the path's.
	blame := p.misses >= 2*maxMisses || (p.missed.Has(int(peer)) && slices.Contains(l.copier.sources, peer))
	l.copyPage(peer, Span{from, below}, blame, func(reached uint64, ok bool) {
		switch {
		case !ok && l.env.Disk.Err() != nil: // No peer is to blame, and the pass must not end.
			p.timer = l.env.After(lastRetry, l.compare)
		case !ok && l.copier.unjudged: // Nor here: a handover is under way.
			l.copier.unjudged = false
			p.timer = l.env.After(time.Second, l.compare)
		case !ok:
			p.misses++
			p.missed.Add(int(peer))
			p.timer = l.env.After(backoff(p.misses), l.compare)
		case reached <= from:
			l.arrive()
			p.compared = append(p.compared, peer)
			p.missed.Remove(int(peer))
			l.compare()
		default:
			l.arrive()
			l.env.After(max(0, l.copyAt-l.env.Now()), func() { l.copyFrom(peer, reached) })
		}
	})
}

// topPage returns the part of a span that is one page long, and ends with the last outcome that this host holds there.
func (l *Log) topPage(span Span) Span {
	top := l.LastDecided(span.Below)
	return Span{max(top-min(top, pageSlots-1), span.From), top + 1}
}

// newestHeld returns the slots of a span's top page whose outcomes this host holds.
func (l *Log) newestHeld(span Span) Spans { return spansOf(l.decided(l.topPage(span), pageSlots)) }

// copyPage fetches what a peer holds and this host lacks at the top of a span, and says how far down that got.
func (l *Log) copyPage(peer core.HostID, span Span, blame bool, done func(reached uint64, ok bool)) {
	q := pageRequest{span, l.newestHeld(span)}
	if window := l.topPage(span); window.From > span.From && l.LastDecided(window.From) >= max(span.From, 1) {
		q.From = window.From
	}
	l.fetch(asking{to: peer, wanted: func() bool { return true }, blame: blame}, q, func(p *page) {
		if p == nil {
			done(0, false)
			return
		}
		for _, v := range p.open {
			if l.rounds != nil {
				l.rounds.Hear(peer, v)
			}
		}
		l.copyAt = max(l.copyAt, l.env.Now()) + time.Duration(len(p.records))*recordCost
		stored := len(p.records) == 0 || l.env.Disk.Err() == nil
		// A page must end at a slot that is in use, or a liar could turn pages for ever.
		done(p.reached, stored && (p.reached == q.From || p.reached < l.keepsFrom() || l.LastUsed(p.reached+1) == p.reached))
	})
}

func (l *Log) arrive() {
	if !l.copier.awaited {
		return
	}
	l.copier.awaited = false
	l.awaited--
	if l.awaited == 0 {
		l.met()
	}
}

// checkLater compares two pages with a peer now and then: the newest, in case this host has heard nothing of
// a round that no later motion names, and the next of the older ones, which refills what the disk has damaged. That costs the same at any age.
func (l *Log) checkLater() {
	l.env.After(checkEvery+time.Duration(l.env.Rand.Int64N(int64(checkEvery/2))), func() {
		l.checkLater()
		l.deleteSoon()
		if l.hasArchivers() {
			l.ripeBelow(l.passedUntil()) // So that little is left to read when a receipt comes.
		}
		l.forgetIfEmpty()
		c, peers := &l.copier, l.holders(l.keepsFrom(), false)
		if others := l.otherArchivers(); l.archives() && len(others) > 0 {
			peers = others
		}
		if len(peers) == 0 || c.pass != nil || l.env.Disk.Err() != nil {
			return
		}
		peer, last := l.nearest(peers), l.LastUsed(l.present()+1)
		l.copyPage(peer, Span{l.keepsFrom(), endOfTime}, false, func(uint64, bool) {})
		if c.checked <= l.keepsFrom() {
			c.checked = max(last, l.keepsFrom()) + 1
		}
		l.copyPage(peer, Span{l.keepsFrom(), c.checked}, false, func(reached uint64, ok bool) {
			if ok {
				c.checked = reached
			}
		})
	})
}
