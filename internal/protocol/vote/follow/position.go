package follow

import (
	"cmp"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/interval"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
)

// clockSlack is how far ahead of the clock a cursor may be before it is put down to a jump.
const clockSlack = time.Minute

// position gives a follower a place with each authority that it follows. It keeps all the other places of its cursor.
func (f *Feed) position(who *Follower) error {
	if !who.Motions && !who.Results && !who.Alarms {
		return refuse(Invalid, "ask for motions, results or alarms")
	}
	given, err := parseCursor(who.Cursor)
	if err != nil {
		return refuse(Invalid, "%v", err)
	}
	m, c := f.env.Manifest(), &who.cursor
	identity := m.NetworkID()
	*c = given
	c.network, c.manifest = [len(c.network)]byte(identity[:]), max(given.manifest, m.Number)
	if given.manifest != 0 && given.network != c.network {
		return refuse(Invalid, "the cursor came from a host of another network")
	}
	authorities, err := f.authorities(who)
	if err != nil && given.manifest > m.Number {
		return refuse(Behind, "this host has manifest %d, and the cursor has met manifest %d", m.Number, given.manifest)
	} else if err != nil {
		return err
	}
	if c.incarnation = f.env.Incarnation.Nonce; c.incarnation != given.incarnation {
		c.alarms = 0
		for i := range c.places {
			c.places[i].begun = 0
		}
	}
	if who.byDefault() {
		c.byDefault = max(c.byDefault, m.Number)
		for i := range c.places {
			if p := &c.places[i]; given.byDefault != 0 && int(p.authority) < len(m.Authorities) {
				p.use = left
			}
		}
	}
	for _, id := range authorities {
		if c.place(id) == nil {
			c.places = append(c.places, f.firstPlace(who, &given, id))
		}
		c.place(id).use = followed
		f.rewind(c.place(id))
		f.awaitOverdue(c.place(id))
	}
	if who.byDefault() {
		f.placeLeft(who, &given)
	}
	return nil
}

func (f *Feed) authorities(who *Follower) (ids []manifest.AuthorityID, err error) {
	m := f.env.Manifest()
	switch {
	case who.byDefault():
		for id := range m.Authorities {
			if !who.IsAgent || takesPart(who.Agent, &m.Authorities[id]) {
				ids = append(ids, manifest.AuthorityID(id))
			}
		}
	case !who.Motions && !who.Results:
		return nil, nil
	case len(who.Authorities) > len(m.Authorities):
		return nil, refuse(Invalid, "more authorities are named than the %d of manifest %d", len(m.Authorities), m.Number)
	}
	for _, name := range who.Authorities {
		id, known := m.AuthorityByName(name)
		if !known {
			return nil, refuse(Unknown, "manifest %d has no authority %.128q", m.Number, name)
		}
		ids = append(ids, id)
	}
	slices.Sort(ids)
	return slices.Compact(ids), nil
}

// firstPlace returns where a follower begins with an authority for which its cursor has no place.
// That is the present, unless the follower has been owed the authority's outcomes since some manifest.
func (f *Feed) firstPlace(who *Follower, given *cursor, id manifest.AuthorityID) place {
	chain := f.env.Chain
	a := &chain.Latest().Authorities[id]
	switch terms := chain.Terms(id); {
	case given.manifest == 0:
		if last := f.lastHeard(given); who.byDefault() && !last.IsZero() {
			return placeAt(id, a.SlotAt(last))
		}
	case len(terms) > 0 && terms[0] > given.manifest:
		return placeAt(id, 0)
	case who.byDefault() && given.byDefault != 0 && given.byDefault < chain.Latest().Number:
		// A draft can wait for days. What had been pruned when the cursor was last used was saved before its agent joined.
		start := min(f.rounds.History.Log(id).ArchivedBelow(), a.SlotAt(time.Unix(given.used, 0)))
		if next, err := chain.At(given.byDefault + 1); err == nil {
			start = max(start, a.SlotAt(next.Issued))
		}
		return placeAt(id, start)
	}
	return f.present(id)
}

// lastHeard returns when the newest slot of a cursor began.
func (f *Feed) lastHeard(c *cursor) (last time.Time) {
	authorities := f.env.Manifest().Authorities
	for _, p := range c.places {
		if int(p.authority) >= len(authorities) {
			continue
		}
		if start := authorities[p.authority].SlotStart(p.gapStart(len(p.done))); start.After(last) {
			last = start
		}
	}
	return last
}

// present returns the place of a follower that starts now: after every outcome that is known, and
// before every round that may still be running, or is overdue and could yet be acted on.
func (f *Feed) present(id manifest.AuthorityID) place {
	log := f.rounds.History.Log(id)
	start := f.oldestRunning(id, 0)
	if f.holds(id) && !log.CatchingUp() { // Then the clock need not be believed.
		idle := interval.Span{From: max(log.LastUsed(start)+1, log.ArchivedBelow()), Below: start}
		for _, forsaken := range log.Forsaken(idle) { // They were over before it began, so it has missed nothing there.
			idle.From = forsaken.Below
		}
		start = min(start, idle.From)
	}
	p := placeAt(id, start)
	p.use = followed
	p.earliest, p.begun = min(start, max(log.LastDecided(start)+1, log.ArchivedBelow())), max(f.env.Now(), time.Millisecond)
	p.dated = f.env.Wall().UnixMilli()
	p.pass(log.ArchivedIn(interval.Span{From: start, Below: log.ArchivedBelow()}), 0, f.barren(&p))
	f.awaitOverdue(&p)
	f.replay(&p, func(r *round.Result) bool {
		f.take(&p, r, false)
		return true
	})
	return p
}

// awaitOverdue makes a follower owed the unexpired rounds that have no outcome, and so had none when it began. It reports whether any is news.
// A host may hear of such a round long after the follower's beginning.
func (f *Feed) awaitOverdue(p *place) (news bool) {
	since := cmp.Or(p.begun, f.env.Now()-askAgainAfter)
	if asked := f.inquirer.answerFor(p); asked != nil {
		since, p.dated = min(since, asked.since), 0
	}
	for _, slot := range f.rounds.History.Log(p.authority).Awaited(since) {
		news = p.await(slot) || news
	}
	return news
}

// oldestRunning returns the first slot whose round may have been running so long ago.
func (f *Feed) oldestRunning(id manifest.AuthorityID, ago time.Duration) uint64 {
	a := &f.env.Manifest().Authorities[id]
	return a.SlotAt(f.env.Wall().Add(-ago - a.Deadline - a.Period))
}

// rewind mends a place that was made, or moved on, under a clock that was ahead.
func (f *Feed) rewind(p *place) {
	m, now := f.env.Manifest(), f.env.Wall()
	if now.Before(m.Issued.Add(-clockSlack)) || f.env.ClockMayBeBehind() { // It is this clock that is wrong.
		return
	}
	a := &m.Authorities[p.authority]
	if p.begun != 0 {
		if dated := now.Add(p.begun - f.env.Now()); time.UnixMilli(p.dated).Sub(dated) > time.Second {
			p.dated = dated.UnixMilli()
		}
		p.beginBy(max(p.earliest, f.oldestRunning(p.authority, f.env.Now()-p.begun)))
	} else if p.first > a.SlotAt(now) {
		p.beginBy(p.earliest)
	}
	p.beginBy(f.oldestRunning(p.authority, 0))
	p.rewind(a.SlotAt(now.Add(clockSlack))+1, a.SlotAt(now))
}
