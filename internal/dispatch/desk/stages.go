package desk

import (
	"cmp"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/step"
)

// longestOff returns those of some feeders that the order may release, from the one that has been off longest.
// One that fails to close again and again must not keep the others waiting.
func (p *planner) longestOff(among func(*feeder) bool) []*feeder {
	list := where(p.feeders, func(f *feeder) bool { return among(f) && p.mayRelease(f) })
	slices.SortStableFunc(list, func(a, b *feeder) int {
		return cmp.Or(a.turn.Owed.Compare(b.turn.Owed), a.turn.Tripped.Compare(b.turn.Tripped), cmp.Compare(b.Priority, a.Priority))
	})
	return list
}

// spare takes feeders from a list for as long as a surplus covers them.
func spare(list []*feeder, surplusKW int64) (spared []*feeder) {
	for _, f := range list {
		if loadKW(f) <= surplusKW {
			spared, surplusKW = append(spared, f), surplusKW-loadKW(f)
		}
	}
	return spared
}

// dispensable returns what a surplus lets come back with none in its place, from those that are due.
// This order's own feeders stay off for a while, or they would only blink.
func (p *planner) dispensable(list []*feeder, surplusKW int64) []*feeder {
	early := where(list, func(f *feeder) bool {
		return !p.due(f) && (p.order.KW == 0 || p.inherited(f) || !f.turn.Owed.IsZero() || p.now.Sub(f.turn.Tripped) >= p.rights.Rotation)
	})
	return spare(slices.SortedStableFunc(slices.Values(append(where(list, p.due), early...)), barredLast), surplusKW)
}

// unneeded returns what the stages have yet to bring back, as things stand.
func (p *planner) unneeded() []*feeder {
	return p.dispensable(p.longestOff((*feeder).closable), p.surplusKW())
}

// descending reports whether earlier orders have left more off than this one needs. The rotation then waits for the stages,
// or it would bring all of that back at once.
func (p *planner) descending() bool {
	own := where(p.feeders, func(f *feeder) bool { return f.counts() && !p.inherited(f) })
	return len(spare(where(p.longestOff((*feeder).closable), p.inherited), p.surplusKW()-loadKW(own...))) > 0
}

// delaysStage reports whether a feeder's load may still come back, or has done so within the order's pause.
func (p *planner) delaysStage(f *feeder) bool {
	t, back := f.turn, f.turn.over()
	if t.ended.Sub(t.On) < confirmWithin { // Its gateway's clock may be slow.
		back = latest(back, t.ended)
	}
	if t.isOff() && !f.seen && !t.Withdrawn {
		back = t.Expires
	}
	released := !t.Off.IsZero() && !t.Released.IsZero() && !t.Withdrawn
	return f.mayClose || released && p.inPause(back)
}

func (p *planner) inPause(since time.Time) bool {
	pause, passed := time.Duration(p.order.StageSeconds)*time.Second, p.now.Sub(since)
	return passed.Abs() < pause || since.Before(p.leap.to) && (passed-p.leap.to.Sub(p.leap.from)).Abs() < pause
}

// wasStage reports whether a step has released a feeder within the order's pause. This host may never have seen that one off.
func (p *planner) wasStage(m *step.Motion) bool {
	before := p.Desk.step(m.After)
	return p.inPause(m.Opened) && !m.Withdraws && before != nil && drops(&m.Step, before)
}

// stage returns the next part of what is to come back, if it is time for one.
func (p *planner) stage(list []*feeder) []*feeder {
	if list = where(list, p.named); len(list) == 0 || slices.ContainsFunc(p.feeders, p.delaysStage) || slices.ContainsFunc(p.recent, p.wasStage) {
		return nil
	}
	slices.SortStableFunc(list, func(a, b *feeder) int { return cmp.Or(barredLast(a, b), a.turn.Owed.Compare(b.turn.Owed)) })
	return append(spare(list[1:], int64(p.order.StageKW)-loadKW(list[0])), list[0])
}
