package follow

import (
	"cmp"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
)

// A new follower is owed the rounds that were overdue when it began. Its host may hear of one only after it has ended, and
// an outcome does not say when that was. So the host asks the voters, once for each follower that may lack one.

// maxRemembered bounds each list of the inquirer.
const maxRemembered = 256

// inquirer has one question under way at a time.
type inquirer struct {
	busy     bool
	answered []answer
	belated  []belated
}

// beginning is when a follower began with an authority, as its place says.
type beginning struct {
	authority    manifest.AuthorityID
	begun, dated int64
}

func (p *place) beginning() beginning {
	if p.begun != 0 {
		return beginning{authority: p.authority, begun: p.begun.Milliseconds()}
	}
	return beginning{authority: p.authority, dated: p.dated}
}

// answer says that a quorum has listed the rounds that it has awaited since a time of this incarnation. That is negative if it was before the start.
type answer struct {
	beginning
	since time.Duration
}

func (q *inquirer) answerFor(p *place) *answer {
	at := slices.IndexFunc(q.answered, func(a answer) bool { return a.beginning == p.beginning() })
	if at < 0 {
		return nil
	}
	return &q.answered[at]
}

// belated is an outcome that came to this host long after its round. until is when it did, or when it expired if that was sooner.
type belated struct {
	authority manifest.AuthorityID
	slot      uint64
	until     time.Duration
}

func remember[T any](list []T, item T) []T {
	return append(list[max(0, len(list)-maxRemembered+1):], item)
}

func (f *Feed) noteBelated(r *round.Result) {
	env := f.env
	until := env.Now() + min(0, r.Expires.Sub(env.Wall()))
	if r.Record != nil && until > 0 && f.holds(r.Authority) && r.Slot < f.oldestRunning(r.Authority, 0) {
		f.inquirer.belated = remember(f.inquirer.belated, belated{r.Authority, r.Slot, until})
		f.inquireForAll()
	}
}

// mayLack reports whether a place may be owed an earlier outcome that it does not await.
func (f *Feed) mayLack(p *place) bool {
	if f.inquirer.answerFor(p) != nil {
		return false
	}
	if p.begun == 0 { // Nothing says what an earlier host had heard.
		return p.dated != 0
	}
	return !f.holds(p.authority) || slices.ContainsFunc(f.inquirer.belated, func(b belated) bool {
		_, awaited := p.findEarly(b.slot)
		return b.authority == p.authority && b.slot < p.first && b.until >= p.begun && !awaited
	})
}

func (f *Feed) inquireForAll() {
	for who := range f.each {
		f.inquire(who)
	}
}

func (f *Feed) inquire(who *Follower) {
	q := &f.inquirer
	if q.busy || !who.Results {
		return
	}
	at := slices.IndexFunc(who.cursor.places, func(p place) bool { return who.serves(&p) && f.mayLack(&p) })
	if at < 0 {
		return
	}
	p, env := who.cursor.places[at], f.env
	since := cmp.Or(p.begun, env.Now()-max(env.Wall().Sub(time.UnixMilli(p.dated)), 0))
	q.busy = true
	done := func(heard bool) {
		if heard {
			q.answered = remember(q.answered, answer{p.beginning(), since})
		}
		for other := range f.each {
			if theirs := other.cursor.place(p.authority); other.serves(theirs) && f.awaitOverdue(theirs) {
				f.drop(other, ErrResume)
			}
		}
		env.After(fetchPause, func() {
			q.busy = false
			f.inquireForAll()
		})
	}
	// A date says how long ago that was only by a clock that is right.
	doubted := p.begun == 0 && !env.ClockIsBacked() && len(env.Manifest().Neighbours(env.Self)) > 0
	if doubted || f.rounds.History.Log(p.authority).AskAwaited(p.first, since, done) != nil {
		env.After(0, func() { done(false) })
	}
}
