package round

import (
	"errors"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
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
	// endorsed is the value that this host endorsed in view endorsedIn. It need not
	// be stored: after a restart the host votes only above the view that it synced.
	endorsedIn uint64
	endorsed   keys.Hash
	raises     map[core.HostID][]time.Duration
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

	// storedView and nonce are for recovery.
	storedView, nonce uint64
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
	if !sl.closing.left && c.Census == nil {
		if len(sl.closing.early) < maxWaitingCalls {
			sl.closing.early = append(sl.closing.early, func() { sl.onCloserCall(req, c) })
		}
		return
	}
	sl.closing.hear(c, sl.env.Now())
	own, ownChecked, a := sl.lock, sl.closing.lockChecked || sl.lock == nil, sl.Agreement
	census, answers, lock := c.Census, c.Answers, c.Lock()
	if !sl.recovering {
		answers = nil
	}
	// A census that only shows a quorum in some view is no news to a host that has seen one there.
	if c.Kind != CallEndorse && answers == nil && census != nil && sl.evidence != nil && census.View <= sl.evidence.View {
		census = nil
	}
	if lock != nil && own != nil && ownChecked && slices.Equal(tally.Encode(lock), tally.Encode(own)) {
		lock = nil
	}
	if ownChecked && census == nil && answers == nil && lock == nil {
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
		if census != nil {
			err = census.Verify(chain, a)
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
		case sl.lock != own && !sl.closing.lockChecked:
			sl.onCloserCall(req, c) // The opener's lock came meanwhile.
		default:
			if sl.lock == own && ownErr != nil {
				sl.lock = nil
			}
			sl.closing.lockChecked = true
			sl.obey(req, c)
		}
	})
}

// obey acts on a closer's call, all of which has been verified.
func (sl *slot) obey(req request, c *Call) {
	// A census shows that a quorum has left the opener's view, whatever this host's clock says.
	if sl.leave(); sl.barred() != "" || (c.View > sl.view && !sl.mayRaise(req.Caller)) {
		return
	}
	if sl.view < 2 {
		sl.closing.overtaken = sl.env.Now()
	}
	sl.view = max(sl.view, c.View)
	if c.Census != nil && (sl.evidence == nil || c.Census.View > sl.evidence.View) {
		sl.evidence = c.Census
	}
	if req.Caller != sl.env.Self && c.View == sl.view {
		sl.closer.yield(c)
	}
	switch {
	case sl.view > c.View || (c.Kind == CallPoll && sl.evidence != nil && sl.evidence.View >= c.View):
		sl.refuse(req, &Report{Evidence: sl.evidence})
	case c.Kind == CallPoll:
		sl.onPoll(req, c)
	case sl.recovering:
		sl.refuse(req, &Report{Nonce: sl.closing.nonce})
	case c.Kind == CallCommit:
		sl.lock = c.Lock()
		sl.promise(req, sl.CommitDigest(sl.lock), true, nil)
	case c.Rank == 0 && !sl.mayEndorseNew(c.Value):
	case c.Value.Saved() && sl.auth.pledges.renounced.has(sl.Slot.Number):
	case sl.closing.endorsedIn < c.View || sl.closing.endorsed == c.Value.Hash():
		sl.closing.endorsedIn, sl.closing.endorsed = c.View, c.Value.Hash()
		sl.promise(req, sl.EndorseDigest(c.View, c.Value.Hash()), true, nil)
	}
}

// mayEndorseNew judges a value that no lock backs. After a stop only ceding is safe. A lock is another
// matter: the quorum that first endorsed its value had not stopped, so the slot was never handed over.
func (sl *slot) mayEndorseNew(v *tally.Value) bool {
	if v.Ceded {
		return tally.NextTerm(sl.env.Chain, sl.Slot.Authority, sl.Slot.Term) != 0
	}
	return !sl.auth.stoppedAt(sl.Slot)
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

// onPoll sends a view change, or an answer to restarted hosts. A host that is itself recovering gives only answers.
func (sl *slot) onPoll(req request, c *Call) {
	if sl.recovering && c.Answers != nil {
		sl.recoverFrom(c)
	}
	if sl.recovering && c.asks() == (keys.Hash{}) {
		sl.refuse(req, &Report{Nonce: sl.closing.nonce})
		return
	}
	sl.promise(req, sl.CensusDigest(sl.view, c.asks(), sl.lock.Rank()), true, &Report{Slot: sl.Slot, Lock: sl.lock})
}

// recoverFrom ends recovery, given two sets of answers to this host's nonce. The first
// shows a view above which this host has never voted, whatever its disk has lost. The
// second comes from hosts that have left that view, so it shows any lock that this host's
// lost votes could have helped to decide.
func (sl *slot) recoverFrom(c *Call) {
	first, second := c.Census, c.Answers
	if !slices.Contains(c.Nonces, sl.closing.nonce) || second.View <= max(first.View, sl.closing.storedView) ||
		!othersSuffice(sl.Agreement, first.Members(), sl.member) || !othersSuffice(sl.Agreement, second.Members(), sl.member) {
		return
	}
	if c.Rank > sl.lock.Rank() {
		sl.lock = c.Lock()
	}
	sl.recovering = false
}

// othersSuffice reports whether members can speak for one that has restarted: they
// are a quorum without it, or, where no quorum is without it, they are everyone else.
func othersSuffice(a tally.Agreement, members wire.Bits, restarted int) bool {
	others := slices.Clone(members)
	others.Remove(restarted)
	return a.IsQuorum(others) || (others.Count() == len(a.Members)-1 && !outweighs(a, restarted))
}

// outweighs reports whether a member could make a quorum with others that hold under a third of the
// agents. All of those may be liars, so the whole electorate's answers need not show what it has forgotten.
func outweighs(a tally.Agreement, member int) bool {
	if len(a.Members) == 1 || 3*len(a.Members[member].Agents) <= len(a.Voters) {
		return false
	}
	var others []int
	for at, other := range a.Members {
		if at != member {
			others = append(others, len(other.Agents))
		}
	}
	slices.Sort(others)
	agents := 0
	for _, held := range others[:2*len(a.Members)/3] {
		agents += held
	}
	return 3*agents < len(a.Voters)
}
