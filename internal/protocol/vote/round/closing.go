package round

import (
	"errors"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/agreement"
)

const (
	// maxWaitingCalls bounds the closers' calls in a slot that wait for the deadline, and those that wait to be checked.
	maxWaitingCalls = 16
	// maxRaises is how often one closer may raise a voter's view while its turn is near.
	// An honest one needs at most three, and a liar must not outrun everyone else for ever.
	maxRaises = 3
)

// closing is a voter's state in the views after the opener's.
type closing struct {
	left bool
	// early holds polls that came before the deadline on this host's clock.
	early []func()
	// lockChecked is false for a lock from the opener or from disk.
	lockChecked bool
	raises      map[core.HostID][]time.Duration
	// attempts counts the closers heard, and stirred is when one last called. The one that has got
	// furthest has turn, reached stage at reached, and took stepTook over the step before.
	attempts          int
	turn, stage       uint64
	reached, stepTook time.Duration
	stirred           time.Duration
	// overtaken is when this host left view 1.
	overtaken time.Duration
	// told is set once this host, as a closer, has passed on an outcome that a voter had.
	told bool
}

// stage orders the calls of all closers by how far they have got.
func (c *Call) stage() uint64 {
	step := uint64(1)
	switch {
	case c.Kind == CallCommit:
		step = 5
	case c.Kind == CallEndorse:
		step = 4
	case c.Answers != nil:
		step = 3
	case len(c.Nonces) > 0:
		step = 2
	}
	return 8*c.View + step
}

// hear notes a call before it is verified, since a backlog of checks must not hide the closers from each other.
func (c *closing) hear(call *Call, now time.Duration) {
	if c.stirred = now; call.Turn != c.turn {
		c.attempts++
	} else if call.stage() > c.stage {
		c.stepTook = max(c.stepTook, now-c.reached)
	}
	if call.stage() > c.stage || call.Turn > c.turn+attemptPaces*turnsPerPace {
		c.turn, c.stage, c.reached = call.Turn, call.stage(), now
	}
}

func (sl *slot) answerEarlyCalls() {
	for _, call := range sl.closing.early {
		sl.env.After(0, call)
	}
	sl.closing.early = nil
}

// onCloserCall checks all that a call rests on in one job, so that the state then changes in one step.
func (sl *slot) onCloserCall(req request, c *Call) {
	if sl.gone || sl.barred() != "" || sl.busy >= maxWaitingCalls ||
		sl.Members[closerOf(sl.Agreement, c.Turn)].Host != req.Caller || !sl.turnIsNear(c) {
		return
	}
	if !sl.closing.left && c.ViewChange == nil {
		if len(sl.closing.early) < maxWaitingCalls {
			sl.closing.early = append(sl.closing.early, func() { sl.onCloserCall(req, c) })
		}
		return
	}
	sl.closing.hear(c, sl.env.Now())
	own, ownChecked, a := sl.Lock, sl.closing.lockChecked || sl.Lock == nil, sl.Agreement
	viewChange, answers, lock := c.ViewChange, c.Answers, c.Lock()
	if !sl.recovering() {
		answers = nil
	}
	// A view-change certificate that only shows a quorum in some view is no news to a host that has seen one there.
	if c.Kind != CallEndorse && answers == nil && viewChange != nil && sl.Evidence != nil && viewChange.View <= sl.Evidence.View {
		viewChange = nil
	}
	if lock != nil && own != nil && ownChecked && slices.Equal(tally.Encode(lock), tally.Encode(own)) {
		lock = nil
	}
	if ownChecked && viewChange == nil && answers == nil && lock == nil {
		sl.closing.lockChecked = true
		sl.obey(req, c)
		return
	}
	var ownErr error
	sl.busy++
	sl.auth.check(core.Urgent, func(chain *manifest.Chain) (err error) {
		if !ownChecked {
			ownErr = own.Verify(chain)
		}
		if viewChange != nil {
			err = viewChange.Verify(chain, a)
		}
		if answers != nil {
			err = errors.Join(err, answers.Verify(chain, a))
		}
		if lock != nil && err == nil {
			err = lock.Verify(chain)
		}
		return err
	}, func(err error) {
		sl.worked()
		switch {
		case sl.gone || err != nil || errors.Is(ownErr, manifest.ErrCannotJudge):
		case sl.Lock != own && !sl.closing.lockChecked:
			sl.onCloserCall(req, c) // The opener's lock came meanwhile.
		default:
			if sl.Lock == own && ownErr != nil {
				sl.DiscardLock()
			}
			sl.closing.lockChecked = true
			sl.obey(req, c)
		}
	})
}

// obey acts on a closer's call, all of which has been verified.
func (sl *slot) obey(req request, c *Call) {
	// A view-change certificate shows that a quorum has left the opener's view, whatever this host's clock says.
	if sl.leave(); sl.barred() != "" || (c.View > sl.View && !sl.mayRaise(req.Caller)) {
		return
	}
	if sl.View < 2 {
		sl.closing.overtaken = sl.env.Now()
	}
	var out agreement.Output
	var wrap *Report
	switch c.Kind {
	case CallPoll:
		if c.Answers != nil {
			sl.Recover(c.answers(), nil)
		}
		out, wrap = sl.AnswerPoll(c.View, c.ViewChange, c.asks()), &Report{Slot: sl.Slot, Lock: sl.Lock}
	case CallEndorse:
		out = sl.Endorse(c.proposal(), sl.promised())
	default:
		out = sl.Commit(c.Lock(), c.ViewChange)
	}
	if req.Caller != sl.env.Self && c.View == sl.View {
		sl.closer.yield(c)
	}
	switch out.Refusal {
	case agreement.Signs:
		sl.promise(req, out, wrap)
	case agreement.Overtaken:
		sl.refuse(req, &Report{Evidence: sl.Evidence})
	case agreement.Restarted:
		sl.refuse(req, &Report{Nonce: sl.Nonce()})
	case agreement.Forbidden:
	}
}

func (sl *slot) mayRaise(closer core.HostID) bool {
	now := sl.env.Now()
	recent := slices.DeleteFunc(sl.closing.raises[closer], func(at time.Duration) bool { return now-at > 2*pace(sl.Agreement) })
	if sl.closing.raises == nil {
		sl.closing.raises = map[core.HostID][]time.Duration{}
	}
	may := len(recent) < maxRaises
	if may {
		recent = append(recent, now)
	}
	sl.closing.raises[closer] = recent
	return may
}
