package mailbox

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/mark"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/rows"
)

// A deposit that comes back gives the outbox the numbers beyond those that it has taken. They go behind its runs of the lives
// that the deposit names, and ahead of this life's. If any other has left, it may have overtaken them, and the deposit is passed over.

// backup is a deposit's first part.
type backup struct {
	earlier []uint32
	streams []backedUp
	entries []rows.Entry
}

type backedUp struct {
	Stream
	rows.Sent
}

// redeem takes a part under this host's present key. A replaced one may be a thief's.
// Only false ones use up the peer's checks, since nobody sends a true one again. Each of those counts once.
func (p *peer) redeem(d deposit) {
	var signature keys.Signature
	m, body := p.m, d.signed[copy(signature[:], d.signed):]
	if m.env.Disk.Err() != nil || p.redeemed[string(d.row())] || p.checks.Wait(m.env.Now(), checkGap, 2*checkBurst) > 0 {
		return
	}
	if !m.env.Manifest().Suite.Verify(m.env.Signer.Public(), m.depositDigest(d, body), signature) {
		p.checks.Spend(m.env.Now(), checkGap)
		return
	}
	if p.redeemed == nil {
		p.redeemed = map[string]bool{}
	}
	p.redeemed[string(d.row())] = true
	var restored bool
	if r := wire.NewReader(body); d.part == 0 {
		restored = m.restoreLane(d.pair, r)
	} else {
		restored = m.restorePayloads(r)
	}
	if lane := m.out.lanes[d.pair]; restored {
		lane.reclaims = nil
		m.awaitParts(lane, m.env.Now()+formerGrace, lane.runs()...)
	}
}

func readDeposited(r *wire.Reader) rows.Entry {
	return rows.ReadEntry(wire.NewReader(r.Bytes(maxPart)))
}

// restoreLane reports whether it took anything.
func (m *Mailbox) restoreLane(agents pair, r *wire.Reader) bool {
	if r.Uint() < m.env.Chain.AgentSince(agents.To) { // The receiver has moved again, away from the host that knows what it has confirmed.
		return false
	}
	rows.ReadDate(r) // The last expiry. Each entry has its own.
	b := backup{earlier: rows.ReadTags(r)}
	b.streams = wire.List(r, r.Left(), func(r *wire.Reader) backedUp {
		return backedUp{readStream(r), rows.ReadSent(wire.NewReader(r.Bytes(maxPart)))}
	})
	b.entries = wire.List(r, r.Left(), readDeposited)
	if m.dropKnown(&b); r.Finish() != nil || len(b.entries) == 0 {
		return false
	}
	lane := m.outLane(agents)
	later, fits := m.runsAfter(lane, &b)
	var tags []uint32
	for _, e := range b.entries {
		tags = append(tags, mark.LifeTags(e.Life)...)
	}
	if !fits || lane.hasPassed(&b) || !m.lives.Adopt(b.earlier, tags) {
		return false
	}
	m.lives.Use()
	m.placeLast(b.places())
	m.extendStreams(&b)
	m.moveLast(later)
	lane.rewind()
	m.awaitTime()
	return true
}

func (m *Mailbox) acceptedOf(key Stream) uint64 {
	if s := m.out.streams[key]; s != nil {
		return s.accepted
	}
	return 0
}

// dropKnown leaves what lies beyond the numbers that the outbox has taken.
func (m *Mailbox) dropKnown(b *backup) {
	m.markPassed(b)
	b.streams = slices.DeleteFunc(b.streams, func(s backedUp) bool { return s.Accepted <= m.acceptedOf(s.Stream) })
	b.entries = slices.DeleteFunc(b.entries, func(e rows.Entry) bool { return e.Last <= m.acceptedOf(Stream(e.Stream)) })
	// The outbox may have finished a stream and forgotten it, once all of that had expired.
	if !slices.ContainsFunc(b.entries, func(e rows.Entry) bool { return m.env.Until(e.Date) > 0 }) {
		b.entries = nil
	}
}

// markPassed marks the entries that stand behind a message or a gap whose number another life has taken since. That one now comes later.
func (m *Mailbox) markPassed(b *backup) {
	from := uint64(math.MaxUint64)
	note := func(key Stream, first, place uint64) {
		s := m.out.streams[key]
		if s == nil || first > s.accepted || first <= s.consumed.Sequence {
			return
		}
		life := s.life
		if runs := s.overlapping(first, first); len(runs) > 0 {
			life = runs[0].life
		}
		if tag, _ := mark.LifeTag(life); !s.knows(first, first) || !slices.Contains(b.earlier, tag) {
			from = min(from, place)
		}
	}
	for _, s := range b.streams {
		for _, o := range s.Outcomes {
			if !o.Consumed {
				note(s.Stream, o.First, o.Place)
			}
		}
	}
	for _, e := range b.entries {
		note(Stream(e.Stream), e.First, e.Place)
	}
	for i := range b.entries {
		b.entries[i].Flags |= bit(b.entries[i].Place > from, rows.AfterLoss)
	}
}

// runsAfter returns a lane's runs that must follow a backup's. It reports false if one cannot, since it may have left or has lower numbers.
func (m *Mailbox) runsAfter(lane *outLane, b *backup) (later []*outRun, fits bool) {
	for _, r := range lane.runs() {
		tag, tagged := mark.LifeTag(r.life)
		if len(later) == 0 && (!tagged || slices.Contains(b.earlier, tag)) {
			continue
		}
		if r.life != m.lifeOf(lane.From) || r.sentTo != 0 || slices.ContainsFunc(b.streams, func(s backedUp) bool { return s.Stream == r.stream.Stream }) {
			return nil, false
		}
		later = append(later, r)
	}
	return later, true
}

// hasPassed reports whether the backup's own lives have left a later message in the lane. An old disk has none, but a damaged one may.
func (l *outLane) hasPassed(b *backup) bool {
	isLater := func(life, place uint64) bool {
		tag, _ := mark.LifeTag(life)
		return place > b.entries[0].Place && slices.Contains(b.earlier, tag)
	}
	return slices.ContainsFunc(l.streams, func(s *outStream) bool {
		return slices.ContainsFunc(s.runs, func(r *outRun) bool { return isLater(r.life, r.place) }) ||
			slices.ContainsFunc(s.outcomes, func(o outcome) bool { return o.state == Consumed && isLater(s.life, o.place) })
	})
}

// runs returns the unfinished ones, by place.
func (l *outLane) runs() (all []*outRun) {
	for _, s := range l.streams {
		all = append(all, s.runs...)
	}
	sortByPlace(all)
	return all
}

func (b *backup) places() (places []*uint64) {
	for i := range b.streams {
		s := &b.streams[i]
		places = append(places, &s.Oldest)
		for j := range s.Outcomes {
			places = append(places, &s.Outcomes[j].Place)
		}
	}
	for i := range b.entries {
		places = append(places, &b.entries[i].Place)
	}
	return places
}

// placeLast keeps the order of some places, and puts them behind all others. Two disks may have given out the same ones.
func (m *Mailbox) placeLast(places []*uint64) {
	slices.SortFunc(places, func(a, b *uint64) int { return cmp.Compare(*a, *b) })
	var before uint64
	for i, place := range places {
		if i == 0 || *place != before {
			m.lastID++
		}
		before, *place = *place, m.lastID
	}
}

func (m *Mailbox) moveLast(runs []*outRun) {
	var places []*uint64
	for _, r := range runs {
		if places = append(places, &r.place); r.stored {
			m.saveRun(r, true)
		}
	}
	m.placeLast(places)
}

func (m *Mailbox) extendStreams(b *backup) {
	known := map[Stream]uint64{}
	for _, row := range b.streams {
		s := m.outStream(row.Stream)
		known[row.Stream] = s.accepted
		row.Outcomes = slices.DeleteFunc(row.Outcomes, func(o rows.Outcome) bool { return o.Last <= s.accepted })
		if len(row.Outcomes) > 0 {
			row.Outcomes[0].First = max(row.Outcomes[0].First, s.accepted+1)
		}
		m.restoreOutcomes(s, &row.Sent)
		if len(s.runs) == 0 {
			s.oldest = row.Oldest
		}
		s.accepted, s.consumed, s.life = row.Accepted, s.consumed.Extend(row.Consumed), cmp.Or(row.Life, s.life)
		s.keepUntil, s.brief, s.restored = max(s.keepUntil, row.KeepUntil), s.brief && row.Brief, true
		m.saveOut(s)
	}
	for _, e := range b.entries {
		stored := m.runOf(&e)
		stored.trim(known[Stream(e.Stream)])
		stored.lost = stored.blank > 0
		m.own(&stored)
		if m.restoreOutRun(&e, stored) {
			s := m.outStream(Stream(e.Stream))
			r := s.runs[len(s.runs)-1]
			r.synced, r.held = false, 0
			m.saveRun(r, true)
		}
	}
}

// restorePayloads gives them to the runs that are listed without, and reports whether there were any.
func (m *Mailbox) restorePayloads(r *wire.Reader) (restored bool) {
	for r.Left() > 0 && r.Err() == nil {
		e := readDeposited(r)
		s := m.out.streams[Stream(e.Stream)]
		if s == nil {
			continue
		}
		for _, hole := range slices.Clone(s.overlapping(e.First, e.Last)) {
			if hole.lost && hole.life == e.Life {
				again := outRun{run: m.runOf(&e)}
				again.Expiry, again.byWall, restored = hole.Expiry, hole.byWall, true
				m.refillOut(hole, &again)
			}
		}
	}
	return restored
}

// awaitParts holds a lane at its next run that has no payloads, since the receiver's host would wait for only some of those.
// None of the given runs waits for over half of its time.
func (m *Mailbox) awaitParts(lane *outLane, until time.Duration, behind ...*outRun) {
	now := m.env.Now()
	for _, r := range behind {
		if r.blank == 0 && r.Deadline > now {
			until = min(until, (cmp.Or(r.takenAt, now)+r.Deadline)/2)
		}
	}
	if until = max(until, now); until == lane.partsUntil {
		return
	}
	lane.partsUntil = until
	m.env.After(until-now, func() {
		if lane.partsUntil == until {
			lane.partsUntil, lane.reclaims = 0, nil
			lane.askTurn()
		}
	})
}
