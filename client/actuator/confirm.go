package actuator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
	"github.com/quarantine-mesh/qmesh/verify"
)

// lookAgain is how often the host is asked for the outcome of a round that the voters are about to save.
const lookAgain = 25 * time.Millisecond

var (
	errUnconfirmed = errors.New("the voters have not confirmed that every order is known here")
	errOlderHost   = errors.New("the host cannot ask for their signed word, since it runs an earlier release: upgrade it")
	errNoAnswer    = errors.New("their answer has not come in time")
)

// challenger is a Host that can get the voters' signed word. With any other, Confirm fails.
type challenger interface {
	ChallengeVoters(ctx context.Context, challenge *qmeshv1.Challenge) (*qmeshv1.Testimonies, error)
}

var _ challenger = (*client.Agent)(nil)

// Confirm is Current for an action that must not rest on the host's word, such as a close. A quorum of voters must also have signed,
// just now and for this actuator, that they know of no tally which it has not verified. That covers the slots which can hold an order in force.
func (a *Actuator) Confirm(ctx context.Context, since time.Time) error {
	if err := a.readSince(ctx, since); err != nil {
		return err
	}
	s, err := a.surveySince(ctx, since, true)
	if err != nil {
		return err
	}
	return a.awaitWord(ctx, s, since)
}

// word is the outcome of the challenges that run beside a survey. It has its own end, so that those who need only the survey do not wait for it.
type word struct {
	done chan struct{}
	// from is the slot from which on all tallies are known, and why says what is lacking before it.
	from uint64
	why  error
	// asked is when the challenge that last moved from was made.
	asked time.Time
}

func (a *Actuator) awaitWord(ctx context.Context, s *survey, since time.Time) error {
	why := errNoAnswer
	select {
	case <-s.word.done:
		if w := s.word; w.why != nil && w.from > a.slotAt(since) {
			why = w.why
		} else if age(w.asked) < a.wordLasts() { // The host can hold up the calls that follow the answers.
			return nil
		}
	case <-ctx.Done():
	}
	return fmt.Errorf("in %q, %w: %w", a.config.Authority, errUnconfirmed, why)
}

// wordLasts counts from a challenge. The answers may take as long as a survey's, and the outcomes that they call for as long again.
// Whatever is saved meanwhile, a host can hide.
func (a *Actuator) wordLasts() time.Duration {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.readingLag()
	return 2 * a.slowestAnswerBy(a.lines.vouched)
}

// hearVoters challenges the slots of a survey, newest first.
func (a *Actuator) hearVoters(ctx context.Context, s *survey) {
	w := s.word
	defer close(w.done)
	oldest, _ := a.window()
	below := a.slotAt(a.clock.Own().Add(tally.ClockAllowance)) + 1
	first := min(max(s.from, oldest), below-1)
	w.from = ^uint64(0)
	for newest := true; below > first && w.why == nil; newest = false {
		from := below - min(below-first, tally.MaxChallenged)
		w.why, below = a.hearPage(ctx, w, from, below, newest), from
	}
}

// hearPage moves w.from back over the slots of one challenge.
func (a *Actuator) hearPage(ctx context.Context, w *word, from, below uint64, newest bool) error {
	asked, limit := time.Now(), a.wordLasts()
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	t, err := a.challenge(ctx, from, below)
	if err != nil {
		return err
	}
	if newest && t.Later {
		return errors.New("they may know of a round that is dated ahead of this machine's clock")
	}
	for _, slot := range slices.Backward(t.Unpruned) {
		if err = a.fetch(ctx, slot); err != nil {
			from = slot + 1
			break
		}
	}
	if age(asked) >= limit {
		return cmp.Or(err, errNoAnswer)
	}
	w.from, w.asked = from, asked
	return err
}

func (a *Actuator) challenge(ctx context.Context, from, below uint64) (verify.Testimony, error) {
	host, can := a.config.Host.(challenger)
	if !can {
		return verify.Testimony{}, errors.New("its Config.Host has no method ChallengeVoters")
	}
	c := verify.NewChallenge(a.config.Authority, from, uint32(below-from))
	c.PatienceMs = uint32(a.slowestAnswer().Milliseconds())
	answers, err := host.ChallengeVoters(ctx, proto.CloneOf(c))
	switch {
	case connect.CodeOf(err) == connect.CodeUnimplemented:
		return verify.Testimony{}, errOlderHost
	case err != nil && ctx.Err() != nil:
		return verify.Testimony{}, errNoAnswer
	case err != nil:
		return verify.Testimony{}, err
	}
	t, err := a.newest.Load().Testimony(c, answers)
	if errors.Is(err, verify.ErrCannotJudge) && a.loadManifests(ctx) == nil {
		return a.newest.Load().Testimony(c, answers)
	}
	return t, err
}

// fetch returns nil once a slot's outcome has been verified, be it a tally or a failure.
func (a *Actuator) fetch(ctx context.Context, slot uint64) error {
	for ; ctx.Err() == nil; pause(ctx, lookAgain, nil) {
		if _, known := a.roundBefore(slot); known {
			return nil
		}
		result, _ := a.config.Host.Result(ctx, a.config.Authority, slot) // No answer is no evidence.
		if result.GetState() == client.Open && result.GetMotion() != nil {
			continue
		}
		if len(result.GetEvidence()) == 0 {
			break
		}
		outcome, err := a.judgeResult(ctx, result)
		if err != nil {
			return err
		}
		if a.queue([]*verify.Outcome{outcome}); outcome.Slot == slot {
			return nil
		}
	}
	return fmt.Errorf("slot %d may hold one, and the host does not show its outcome", slot)
}
