package actuator

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/format/step"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/verify"
)

const (
	// justNow is how old news may be. The voters are not asked what has followed a round that opened so lately.
	justNow = time.Second
	// recentSlots is how far back a host outside the electorate is asked for rounds while a reading of all slots is held up.
	recentSlots = 10 * time.Second
	// restPerVoter, for each voter beyond fewVoters, bounds the rest after listings that were too slow to be news.
	restPerVoter, fewVoters = 25 * time.Millisecond, 32
)

var errNoHost = errors.New("the host does not answer")

// Current returns nil once every order that was opened since a time, and has been saved, is known here. Otherwise it says why
// one may be missing, at the latest when ctx ends. It is the word of the host, which asks the voters: see Confirm. Run must be running.
func (a *Actuator) Current(ctx context.Context, since time.Time) error {
	if err := a.readSince(ctx, since); err != nil || a.isJustNow(since) {
		return err
	}
	_, err := a.surveySince(ctx, since, false)
	return err
}

// isJustNow reports whether the host's newest rounds are news enough of the time since a date.
func (a *Actuator) isJustNow(t time.Time) bool {
	return a.clock.Latest().Sub(t).Abs() < justNow && a.farBy() == 0
}

// readSince takes the rounds since a time that are in the backlog, or are the host's newest.
func (a *Actuator) readSince(ctx context.Context, since time.Time) error {
	select {
	case <-a.trusting:
	case <-ctx.Done():
		return errNoHost
	}
	a.greet(ctx) // A host that has just started may have learned only now that its clock is slow.
	from := a.slotAt(since)
	a.dropOldMarks()
	if oldest, _ := a.window(); from < oldest && a.config.Seen != nil {
		if err := a.readBacklog(ctx, from); err != nil {
			return err
		}
	}
	return a.readLatest(ctx, from)
}

// surveySince has the voters asked about the slots since a time. If signed is set, the survey has a word, which may be still to come.
func (a *Actuator) surveySince(ctx context.Context, since time.Time, signed bool) (*survey, error) {
	from := a.slotAt(since)
	if len(a.staleMarks(from)) > 0 { // Otherwise it need not wait for a turn.
		if err := a.rereadMarked(ctx, from); err != nil {
			return nil, err
		}
	}
	s, err := a.awaitSurvey(ctx, from, signed)
	if err == nil && age(s.began) > justNow+a.farBy() { // Its answers are no newer than its question. The next has less to ask.
		s, err = a.awaitSurvey(ctx, from, signed)
	}
	if err != nil {
		return nil, err
	}
	if age(s.began) > a.slowestAnswer() {
		return nil, a.noWord()
	}
	if err := a.readLatest(ctx, from); err != nil {
		return nil, err
	}
	return s, a.crossing(s, from)
}

// crossing returns an error if a step has been saved while an earlier one's round is open. That one may yet replace its order.
func (a *Actuator) crossing(s *survey, from uint64) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, slot := range s.openSteps {
		if from <= slot && slot < a.newestStep && !a.knows(slot) {
			return fmt.Errorf("the round of the step in slot %d of %q is still open", slot, a.config.Authority)
		}
	}
	return nil
}

// slowestAnswer is how long the voters' word may take, and still be news. Over slow links it takes a part of what a round does, or what the lines to a far host do.
func (a *Actuator) slowestAnswer() time.Duration {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.slowestAnswerBy(a.readingLag())
}

func (a *Actuator) slowestAnswerBy(lag time.Duration) time.Duration {
	return max(justNow, a.schedule.Deadline()/2, justNow/2+lag)
}

func (a *Actuator) noWord() error {
	return fmt.Errorf("the host has no word from the voters of %q", a.config.Authority)
}

// readLatest takes the newest rounds that the host holds, back to a slot. It does not wait for the mesh, as a listing does for seconds if voters are down.
func (a *Actuator) readLatest(ctx context.Context, from uint64) error {
	if a.farBy() > 0 { // Such a host holds none, and would ask the mesh for each in turn. A listing is quicker.
		return nil
	}
	var outcomes []*verify.Outcome
	defer func() { a.queue(outcomes) }()
	for slot, asked := uint64(0), 0; asked < slotsAtOnce; asked++ {
		result, err := a.config.Host.Result(ctx, a.config.Authority, slot)
		switch {
		case err != nil && ctx.Err() != nil && asked == 0:
			return errNoHost
		case err != nil:
			return nil //nolint:nilerr // It holds no more. A listing will tell.
		}
		before, known := a.roundBefore(result.GetSlot())
		switch {
		case known:
		case len(result.GetEvidence()) == 0: // An overdue round does not say which came before it.
			before = max(result.GetSlot(), 1) - 1
		default:
			outcome, err := a.judgeResult(ctx, result)
			if err != nil && result.GetSlot() >= from {
				return err
			} else if err != nil {
				return nil //nolint:nilerr // It is older than what was asked for.
			}
			outcomes, before = append(outcomes, outcome), outcome.Previous
		}
		for known = true; known && before >= max(from, 1); {
			slot = before
			before, known = a.roundBefore(slot)
		}
		if known {
			break
		}
	}
	return nil
}

// roundBefore returns the slot that a verified round names as the one before it.
func (a *Actuator) roundBefore(slot uint64) (before uint64, known bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	before, known = a.known[slot]
	return min(before, slot-1), known
}

// survey is one listing of the slots from one on, for all who wanted it while the last ran. A host gives a caller few at a time.
type survey struct {
	from  uint64
	began time.Time
	done  chan struct{}
	// unknown is the newest slot whose round, if it has one, may have been saved unseen.
	unknown uint64
	// openSteps holds the slots in which a dispatcher's step is being voted on.
	openSteps []uint64
	err       error
	// word is nil unless somebody wants the voters' signatures too.
	word *word
}

// age takes the wall clock too, since only that counts a suspension.
func age(from time.Time) time.Duration { return max(time.Since(from), time.Since(from.Round(0))) }

func (a *Actuator) awaitSurvey(ctx context.Context, from uint64, signed bool) (*survey, error) {
	a.mu.Lock()
	s := a.lastSurvey
	if s == nil || s.from > from || age(s.began) > justNow/2 || (signed && s.word == nil) {
		if a.nextSurvey == nil {
			a.nextSurvey = &survey{from: from, done: make(chan struct{})}
		}
		s = a.nextSurvey
		if s.from = min(s.from, from); signed && s.word == nil {
			s.word = &word{done: make(chan struct{})}
		}
		signal(a.wanted)
	}
	a.mu.Unlock()
	select {
	case <-s.done:
	case <-ctx.Done():
		return nil, a.noWord()
	}
	if s.err == nil && s.unknown >= max(from, 1) {
		return nil, fmt.Errorf("the outcome of slot %d of %q is not known", s.unknown, a.config.Authority)
	}
	return s, s.err
}

// keepSurveying also stands in for the reports that a host outside the electorate does not give.
func (a *Actuator) keepSurveying(ctx context.Context) {
	var hearings sync.WaitGroup
	defer hearings.Wait()
	for slow := 0; ctx.Err() == nil; pause(ctx, retryAfter, a.wanted) {
		recent := a.slotAt(a.clock.Own().Add(-recentSlots))
		a.mu.Lock()
		s, asked := a.nextSurvey, a.nextSurvey != nil
		if !asked && a.owesGlance() {
			s = &survey{from: recent, done: make(chan struct{})}
		}
		if s != nil {
			s.began, a.lastSurvey, a.nextSurvey = time.Now(), s, nil
		}
		a.mu.Unlock()
		if s == nil {
			continue
		}
		if s.word != nil {
			hearings.Go(func() { a.hearVoters(ctx, s) })
		}
		s.unknown, s.err = a.list(ctx, s)
		close(s.done)
		if slow++; !asked || age(s.began) <= a.slowestAnswer() {
			slow = 0
		} else {
			pause(ctx, a.rest(slow), nil)
		}
	}
}

// owesGlance reports whether the newest slots must be listed beside a reading of all that is held up. It needs a.mu.
func (a *Actuator) owesGlance() bool {
	rested := func(rest time.Duration) bool { return a.lastSurvey == nil || time.Since(a.lastSurvey.began) > rest }
	if a.goesByStream() { // Then this is only for Blind.
		return a.unseenFor() > longestRest+a.readingLag() && rested(2*longestRest+a.readingLag())
	}
	return time.Since(a.readAt) > justNow+a.readingLag()
}

// rest spreads out the actuators of one large order. Each listing asks every voter, so if all asked again at once, none would ever be quick enough.
func (a *Actuator) rest(slowListings int) time.Duration {
	a.mu.Lock()
	defer a.mu.Unlock()
	crowd := max(0, a.schedule.Voters()-fewVoters)
	return rand.N(1 + min(time.Duration(crowd*slowListings)*restPerVoter, 2*longestRest))
}

// list takes what a survey's slots hold, and returns the newest that stays unknown.
func (a *Actuator) list(ctx context.Context, s *survey) (unknown uint64, err error) {
	oldest, present := a.window()
	// A host lists nothing beyond its own present, and its clock may be behind.
	owed := a.slotAt(a.clock.Own().Add(-tally.ClockAllowance))
	for from := max(s.from, oldest, 1); ; from += slotsAtOnce {
		for a.isKnown(from) {
			from++
		}
		results, err := a.listSlots(ctx, from, slotsAtOnce)
		if err != nil {
			return 0, err
		}
		for _, r := range results {
			if holdsNoTally(r) && r.GetSlot() <= present {
				a.settleWithout(ctx, r)
			}
			if r.GetState() == client.Open && step.Is(r.GetMotion().GetBody()) {
				s.openSteps = append(s.openSteps, r.GetSlot())
			}
		}
		a.take(ctx, results)
		a.noteListed(results)
		unknown = max(unknown, a.newestUnknown(results))
		end := from + uint64(len(results))
		if len(results) < slotsAtOnce && end <= owed {
			return owed, nil
		} else if len(results) < slotsAtOnce || end > present {
			return unknown, nil
		}
	}
}

// newestUnknown returns the last of the listed slots in which a tally may have been saved unseen, or 0.
//
// A host asks nobody about a round whose deadline has not come, and says that it is open though it has been cut off since. That counts only if
// a slot from there on shows it to be in touch: by a round that has just opened, or by the voters' word that there is none.
func (a *Actuator) newestUnknown(results []*client.Result) uint64 {
	inTouch := false
	for _, r := range slices.Backward(results) {
		open := r.GetState() == client.Open
		inTouch = inTouch || (open && r.GetMotion() == nil) || a.clock.Own().Sub(r.GetMotion().GetOpened().AsTime()) < justNow
		if (!open || !inTouch) && !holdsNoTally(r) && !a.isKnown(r.GetSlot()) {
			return r.GetSlot()
		}
	}
	return 0
}

// isKnown reports whether a slot's outcome has been verified, or it holds no tally.
func (a *Actuator) isKnown(slot uint64) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.knows(slot)
}

func (a *Actuator) knows(slot uint64) bool {
	return a.settled[slot] || a.unused.has(slot, a.clock.Own())
}
