package watch

import (
	"cmp"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/interval"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/step"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
)

const (
	// A ledger keeps so many marks and incidents, and drops the oldest.
	maxMarks, maxIncidents = 100, 16

	// An authority has a usual gap once it has had regularAfter rounds. The newest paceSample give it.
	regularAfter, paceSample = 4, 8
	// Its pace is even if evenGaps gaps in a row are alike, among its newest habitSample rounds.
	evenGaps, habitSample = 6, 16
	// It is quiet after quietGaps of those without a round, plus the time between routine summaries, and minQuiet.
	quietGaps = 5
	minQuiet  = 20 * time.Second
	// minHabit is how long its rounds must have gone on before that.
	minHabit = 15 * time.Second
)

// Mark is a round in brief.
type Mark struct {
	Slot uint64
	// State is Saved, Failed or Overdue.
	State           round.State
	Late, Undecided bool
	Opener          core.HostID
	Opened          time.Time
	// Took is how long after its opening a saved round's tally was known.
	Took time.Duration
	// Retry says that the round shows no pace: another of the last was on the same motion, or it is a step of a dispatcher's order.
	// id is its motion's, if this host takes part.
	Retry bool
	id    string
	// Reporter is the host whose word the mark is, if this one takes no part in the authority.
	Reporter core.HostID
	// echoed says that another opener has flooded the same.
	echoed bool
	// counted holds the members of term that are in the tally, if this host has checked it.
	counted wire.Bits
	term    uint64
}

// Marked is a mark that has just been made or changed.
type Marked struct {
	Authority manifest.AuthorityID
	Mark
}

// Ledger holds an authority's last rounds: this host's own results if it takes part, and otherwise what the authority's hosts report.
type Ledger struct {
	// Marks and Incidents are oldest first. Callers must not change them.
	Marks     []Mark
	Incidents []Incident

	w  *Watch
	id manifest.AuthorityID
	// runs has an entry for each of the authority's hosts at most.
	runs map[core.HostID]*runs
	// news is set while this host has something to flood about the authority, and unsent is the oldest slot of that.
	news   bool
	unsent uint64
	// newsAt is when that began. echoedBy is the opener that last flooded one of this host's newest marks, at echoedAt.
	newsAt, echoedAt time.Duration
	echoedBy         core.HostID
	// heardAt is when another host last sent a summary of the authority.
	heardAt time.Duration
	// saidSteady is the openers' word on steady, for a host that takes no part.
	saidSteady bool
	// unjudged is when the last round opened whose outcome this host has been shown, and cannot judge yet.
	unjudged time.Time
	doubt    doubt
}

// Ledger returns that of an authority of the newest manifest.
func (w *Watch) Ledger(id manifest.AuthorityID) *Ledger {
	if w.ledgers[id] == nil {
		l := &Ledger{w: w, id: id, runs: map[core.HostID]*runs{}}
		w.ledgers[id] = l
		if l.Followed() {
			for _, result := range slices.Backward(w.rounds.Latest(id, habitSample)) {
				if result.State != round.CatchingUp {
					l.add(markOf(&result))
				}
			}
		}
	}
	return w.ledgers[id]
}

func (l *Ledger) spec() *manifest.Authority { return &l.w.env.Manifest().Authorities[l.id] }

// Followed reports whether this host takes part in the authority's rounds.
func (l *Ledger) Followed() bool { return l.w.rounds.Follows(l.id) }

func markOf(r *round.Result) Mark {
	mark := Mark{Slot: r.Slot, State: r.State, Late: r.Late, Opener: r.Motion.Opener(), Opened: r.Motion.Opened, id: r.Motion.ID, Retry: step.Is(r.Motion.Payload)}
	if r.State == round.Saved {
		mark.Undecided, mark.Took = r.Count.Winner == tally.Undecided, max(0, r.Learned.Sub(r.Motion.Opened))
		mark.counted, mark.term = r.Count.Members, r.Motion.Slot.Term
	}
	return mark
}

func (w *Watch) onResult(r round.Result) {
	mark, isNew := markOf(&r), w.ledgers[r.Authority] == nil // A new ledger finds the result in the store.
	l := w.Ledger(r.Authority)
	if r.State == round.CatchingUp {
		l.unjudged = mark.Opened
		return
	}
	last, _ := l.Last()
	changed := l.add(mark)
	if !changed && !isNew {
		return
	}
	w.Marked.Fire(Marked{r.Authority, mark})
	if mark.Opener == w.env.Self || mark.State != round.Saved {
		l.noteNews(mark.Slot, !mark.follows(&last, w.routineGap()))
	}
}

// follows reports whether a round was saved just as an earlier one was, and within the given time of it.
func (m *Mark) follows(last *Mark, within time.Duration) bool {
	return m.State == round.Saved && last.State == round.Saved && m.Slot > last.Slot && m.Opened.Sub(last.Opened) < within &&
		m.Late == last.Late && m.Undecided == last.Undecided && m.Opener == last.Opener
}

// noteNews has a slot reported. Routine news is pressing too once it would fill half a summary.
func (l *Ledger) noteNews(slot uint64, pressing bool) {
	if !l.news {
		l.newsAt = l.w.env.Now()
	}
	if !l.news || slot < l.unsent {
		l.news, l.unsent = true, slot
	}
	l.w.pressing = l.w.pressing || pressing || slot >= l.unsent+maxSummarised/2
}

// add reports whether a mark is news. One from a slot that is still to come was made under a wrong clock, and is not kept.
func (l *Ledger) add(mark Mark) bool {
	horizon := l.spec().SlotAt(l.w.env.Wall().Add(tally.ClockAllowance))
	l.Marks = slices.DeleteFunc(l.Marks, func(m Mark) bool { return m.Slot > horizon })
	if mark.Slot > horizon {
		return false
	}
	at, found := l.find(mark.Slot)
	if found {
		if was := l.Marks[at].State; was == mark.State || was == round.Saved || mark.State == round.Overdue {
			return false
		}
		mark.Retry = l.Marks[at].Retry
		l.Marks[at] = mark
		if mark.State == round.Saved {
			l.refuteNotSaved(mark.Slot)
		}
		return true
	}
	if mark.id != "" && !mark.Retry {
		mark.Retry = slices.ContainsFunc(l.Marks, func(m Mark) bool { return m.id == mark.id })
	}
	if at == len(l.Marks) {
		l.noteIncidents(mark)
	} else {
		l.refuteQuiet(mark.Slot)
		l.noteOvertaken(mark, at)
	}
	l.Marks = slices.Insert(l.Marks, at, mark)
	if len(l.Marks) > maxMarks {
		l.Marks = slices.Delete(l.Marks, 0, 1)
	}
	return true
}

func (l *Ledger) find(slot uint64) (at int, found bool) {
	return slices.BinarySearchFunc(l.Marks, slot, func(m Mark, slot uint64) int { return cmp.Compare(m.Slot, slot) })
}

func newest[T any](all []T, count int) []T { return all[max(0, len(all)-count):] }

// Newest returns up to so many of the newest marks.
func (l *Ledger) Newest(count int) []Mark { return newest(l.Marks, count) }

// Last returns the newest mark.
func (l *Ledger) Last() (Mark, bool) {
	if len(l.Marks) == 0 {
		return Mark{}, false
	}
	return l.Marks[len(l.Marks)-1], true
}

// UsualGap returns the median time between the last motions, or 0 if they are too few.
func (l *Ledger) UsualGap() time.Duration {
	gaps := l.gaps(paceSample)
	if len(gaps) < regularAfter-1 {
		return 0
	}
	slices.Sort(gaps)
	return gaps[len(gaps)/2]
}

// gaps returns the times between so many of the last motions, newest first.
func (l *Ledger) gaps(motions int) (gaps []time.Duration) {
	var later uint64
	for i := len(l.Marks) - 1; i >= 0 && len(gaps) < motions-1; i-- {
		if mark := &l.Marks[i]; !mark.Retry {
			if later != 0 {
				gaps = append(gaps, time.Duration(later-mark.Slot)*l.spec().Period)
			}
			later = mark.Slot
		}
	}
	return gaps
}

// evenPace returns the slot up to which motions have lately come as a program's do, and a person's do not, or 0. Trouble may have upset the very last.
func (l *Ledger) evenPace() (slot uint64) {
	for _, mark := range l.Marks {
		if !mark.Retry {
			slot = mark.Slot
		}
	}
	for gaps := l.gaps(habitSample); len(gaps) >= evenGaps; gaps = gaps[1:] {
		shortest, longest := slices.Min(gaps[:evenGaps]), slices.Max(gaps[:evenGaps])
		if longest-shortest <= max(l.spec().Period, longest/3) {
			return slot
		}
		slot -= uint64(gaps[0] / l.spec().Period)
	}
	return 0
}

// Quiet reports whether rounds came regularly, and have stopped.
func (l *Ledger) Quiet() bool { return l.quietAt(l.w.env.Wall()) }

func (l *Ledger) quietAt(now time.Time) bool {
	last, _ := l.Last()
	gap := l.UsualGap()
	silence := min(now.Sub(last.Opened), now.Sub(l.unjudged))
	return gap > 0 && silence > max(minQuiet, quietGaps*gap+l.w.routineGap())+l.spec().Deadline && l.steady()
}

// steady reports whether the last rounds had gone on for minHabit, at an even pace. Orders by hand are no habit.
func (l *Ledger) steady() bool {
	last, _ := l.Last()
	if even := l.evenPace(); even != 0 && (l.wasHabitAt(last.Opened) || l.wasHabitAt(l.spec().SlotStart(even))) {
		return true
	}
	return !l.Followed() && l.saidSteady
}

// wasHabitAt reports whether there was a round a little over minHabit before a time.
func (l *Ledger) wasHabitAt(at time.Time) bool {
	before := at.Add(-minHabit)
	slots := interval.Span{From: l.spec().SlotAt(before.Add(-max(minQuiet, 2*l.UsualGap()))), Below: l.spec().SlotAt(before) + 1}
	return slices.ContainsFunc(l.Marks, func(m Mark) bool { return slots.Has(m.Slot) }) ||
		l.Followed() && slots.Has(l.w.rounds.History.Log(l.id).LastUsed(slots.Below))
}

// UndecidedRun counts the newest tallies in a row that have no winner.
func (l *Ledger) UndecidedRun() (tallies int) {
	for _, mark := range slices.Backward(l.Marks) {
		if mark.Undecided {
			tallies++
		} else if mark.State == round.Saved {
			break
		}
	}
	return tallies
}

// Relapses counts the times, in the last so many rounds, that one was not saved although the one before was.
func (l *Ledger) Relapses(rounds int) (times int) {
	marks := l.Newest(rounds + 1)
	for i := 1; i < len(marks); i++ {
		if marks[i-1].State == round.Saved && marks[i].State != round.Saved {
			times++
		}
	}
	return times
}
