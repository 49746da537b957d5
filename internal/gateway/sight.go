package gateway

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
	"github.com/quarantine-mesh/qmesh/internal/gateway/switchgear"
)

// sight is what a point's gaps may have hidden. The point's lock guards it.
type sight struct {
	// good is its last valid reading, or is dated at the start. read is zero until there is one, and failed is when it last could not be read.
	good         field.Sample
	read, failed time.Time
	// switched is when it last had an event or another reading, and turned when either last gave another value.
	switched, turned time.Time
	// interval lay between its last two valid readings.
	interval time.Duration
	// blindUntil is the end of the last long gap, and setUntil that of the last gap which began at a value other than 0.
	blindUntil, setUntil time.Time
}

// noteSight takes each sample that has become the point's latest. It needs the point's lock.
func (p *point) noteSight(s field.Sample) {
	last := p.sight.good
	if s.Err != nil || !p.valid(s.Value) {
		if !errors.Is(s.Err, errUnread) {
			p.sight.failed = time.Now()
		}
		return
	}
	gap := s.Taken.Sub(last.Taken)
	if gap > 0 {
		p.sight.interval = gap
	}
	if gap > switchgear.BlindFor {
		p.sight.blindUntil = s.Taken
	}
	if last.Value != 0 && (gap > defaultMaxAge || p.sight.failed.After(last.Taken)) {
		p.sight.setUntil = s.Taken
	}
	p.sight.good, p.sight.read = s, s.Taken
}

func (p *point) seen() sight {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.sight
}

// lastSet returns when the point may last have had a value other than 0.
func (p *point) lastSet() time.Time {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.MaxFunc([]time.Time{p.nonZero, p.sight.setUntil}, time.Time.Compare)
}

func (g *Gateway) gatherLockouts() {
	for _, o := range g.outputs {
		if o.lockout != nil {
			o.restoreLockouts = []*point{o.lockout}
		}
	}
	for _, q := range g.questions {
		for _, row := range q.switches {
			if row.lockout != nil && slices.ContainsFunc(slices.Collect(maps.Keys(row.levels)), q.takesBack) {
				row.output.restoreLockouts = append(row.output.restoreLockouts, row.lockout)
			}
		}
	}
}

// sightOfAll takes some lockouts as one, which is set when any is, and read only when all are. It returns nil for none.
func sightOfAll(lockouts []*point) (all *switchgear.Lockout) {
	for _, p := range lockouts {
		set, read := p.lastSet(), p.seen().read
		all = cmp.Or(all, &switchgear.Lockout{Read: read})
		if set.After(all.Set) {
			all.Set = set
		}
		if read.Before(all.Read) {
			all.Read = read
		}
	}
	return all
}

// barsClose adds what a lockout says of a close.
func (p *point) barsClose(lock *switchgear.Lock, o *output, t *switchgear.Task, v switchgear.View) {
	s, _ := p.undisputed()
	seen := p.seen()
	now, opened, chosen := v.Now, v.OpenedAt(t.Order), o.ChosenAt(t, v.Clocks)
	if now.Sub(seen.good.Taken) > switchgear.BlindFor {
		seen.blindUntil = now
	}
	switch {
	case seen.good.Value != 0, p.lastSet().After(chosen), o.LockedOutSince(chosen, v):
		lock.Set = p.name
	case seen.blindUntil.Sub(opened) > justNow, o.UnreadSince(chosen.Add(justNow), v): // The first poll after a gap may be on its way.
		lock.Unseen = p.name
	case s.Err != nil || !o.Fresh(s.Taken, now):
		lock.Unread = p.name
	}
}

// barsTrip adds what a row's own lockout says of a trip whose order was opened at a moment.
func (p *point) barsTrip(lock *switchgear.Lock, opened time.Time) {
	if s, _ := p.undisputed(); (s.Err == nil && s.Value != 0) || p.setSince(opened) {
		lock.Set = p.name
	} else if s.Err != nil {
		lock.Unread = p.name
	}
}

// isSet reports whether the point's last valid reading was other than 0.
func (p *point) isSet() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.sight.good.Value != 0 || p.nonZero.After(p.sight.good.Taken)
}

// lockOf returns what bars a task from outside. It needs the gateway's lock.
func (g *Gateway) lockOf(o *output, t *switchgear.Task, v switchgear.View) switchgear.Lock {
	lock := switchgear.Lock{Unsigned: g.unsigned(o, t)}
	g.halt.Stop(&lock, &o.Output, t, v)
	o.marks().Stop(&lock, t)
	var ofRow *point
	if q := g.questions[t.Question]; q != nil {
		ofRow = cmp.Or(q.rowFor(o, t.Winner), new(switching)).lockout
	}
	switch {
	case o.Closes(t, v):
		for _, p := range []*point{ofRow, o.lockout} {
			if p != nil {
				p.barsClose(&lock, o, t, v)
			}
		}
	case ofRow != nil:
		ofRow.barsTrip(&lock, v.OpenedAt(t.Order))
	case t.Step && o.lockout != nil && o.lockout.isSet(): // Its order could never close it.
		lock.Set = o.lockout.name
	}
	return lock
}
