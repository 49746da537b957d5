package agreement_test

import (
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/operator/setup"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/agreement"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

const nonce = 7

var (
	first   = &tally.Value{Tally: &tally.Tally{Hash: keys.Hash{11}, Sums: []tally.Sum{{}}}}
	second  = &tally.Value{Tally: &tally.Tally{Hash: keys.Hash{12}, Sums: []tally.Sum{{}}}}
	failure = &tally.Value{}
	ceded   = &tally.Value{Ceded: true}
	free    = agreement.Promises{}
)

// fourVoters returns an electorate in which the voter under test is member 0.
func fourVoters(t *testing.T) tally.Agreement {
	network, err := setup.Build(sim.Cheap, keys.Seed{}, sim.Layout("a-b b-c c-d"))
	if err != nil {
		t.Fatal(err)
	}
	electorate, err := tally.Of(network.Chain, tally.Slot{Term: 1, Number: 1})
	if err != nil {
		t.Fatal(err)
	}
	return electorate
}

func bits(members ...int) (set wire.Bits) {
	for _, member := range members {
		set.Add(member)
	}
	return set
}

// quorumIn shows the three other voters in a view, with locks of one rank.
func quorumIn(view, rank uint64) *tally.ViewChange {
	return &tally.ViewChange{View: view, Groups: []tally.Group{{Rank: rank, Certificate: tally.Certificate{Members: bits(1, 2, 3)}}}}
}

func answers(secondView uint64, lock *tally.Lock) agreement.Answers {
	a := agreement.Answers{Nonces: []uint64{nonce}, First: quorumIn(secondView-1, 0), Second: quorumIn(secondView, lock.Rank()), Lock: lock}
	a.First.Asked, a.Second.Asked = agreement.Asked(a.Nonces), agreement.Asked(a.Nonces)
	return a
}

func want(t *testing.T, what string, out agreement.Output, refusal agreement.Refusal, sync bool) {
	t.Helper()
	if out.Refusal != refusal || out.Sync != sync || (out.Sign == keys.Hash{}) != (refusal != agreement.Signs) {
		t.Errorf("%s: got %+v, want refusal %d and sync %v", what, out, refusal, sync)
	}
}

func TestVoterEndorsesOneValueInAViewAndNeverGoesBack(t *testing.T) {
	v := agreement.New(fourVoters(t), 0)
	want(t, "the opener's tally", v.Endorse(agreement.Proposal{Value: first}, free), agreement.Signs, true)
	want(t, "its second tally", v.Endorse(agreement.Proposal{Value: second}, free), agreement.Forbidden, false)
	v.Leave()
	want(t, "a tally after the deadline", v.Endorse(agreement.Proposal{Value: first}, free), agreement.Overtaken, false)
	want(t, "a closer's failure", v.Endorse(agreement.Proposal{View: 1, Value: failure, ViewChange: quorumIn(1, 0)}, free), agreement.Signs, true)
	want(t, "the opener's lock after that", v.Commit(&tally.Lock{Value: *first}, nil), agreement.Overtaken, false)
	want(t, "another's lock in that view", v.Endorse(agreement.Proposal{View: 1, Value: first, Rank: 1, ViewChange: quorumIn(1, 1)}, free), agreement.Forbidden, false)
	want(t, "a view with no quorum in the one before", v.AnswerPoll(3, quorumIn(1, 0), keys.Hash{}), agreement.Forbidden, false)
}

func TestVoterCommitsAfterTheDeadlineOnlyUntilItHasAnsweredACloser(t *testing.T) {
	electorate, lock := fourVoters(t), &tally.Lock{Value: *first}
	v := agreement.New(electorate, 0)
	v.Leave()
	want(t, "a lock after the deadline", v.Commit(lock, nil), agreement.Signs, true)
	if v.AnswerPoll(1, nil, keys.Hash{}).Sign != electorate.ViewChangeDigest(1, keys.Hash{}, 1) {
		t.Error("it does not report that lock")
	}
	for _, asked := range []keys.Hash{{}, {1}} {
		v = agreement.New(electorate, 0)
		v.Leave()
		v.AnswerPoll(1, nil, asked)
		v.Leave()
		want(t, "a lock after it has reported none", v.Commit(lock, nil), agreement.Overtaken, false)
	}
	for _, v := range []agreement.Voter{agreement.Restart(electorate, 0, agreement.Durable{}, 7), agreement.Resume(electorate, 0, agreement.Durable{View: 1})} {
		v.Leave()
		want(t, "a lock after a restart", v.Commit(lock, nil), agreement.Overtaken, false)
	}
}

func TestViewChangeReportsTheLockThatWasCommitted(t *testing.T) {
	electorate := fourVoters(t)
	v := agreement.New(electorate, 0)
	want(t, "the opener's lock", v.Commit(&tally.Lock{Value: *first}, nil), agreement.Signs, true)
	want(t, "a second from the opener", v.Commit(&tally.Lock{Value: *second}, nil), agreement.Forbidden, false)
	out := v.AnswerPoll(1, nil, keys.Hash{})
	if out.Sign != electorate.ViewChangeDigest(1, keys.Hash{}, 1) || !out.Sync || v.Phase() != agreement.Closing {
		t.Errorf("got %+v in phase %d", out, v.Phase())
	}
}

func TestCloserMustProposeWhatItsQuorumAndTheVotersPromisesAllow(t *testing.T) {
	asked := quorumIn(2, 0)
	asked.Asked = keys.Hash{1}
	stopped := agreement.Promises{MayCede: true, Stopped: true}
	for name, c := range map[string]struct {
		proposal agreement.Proposal
		promised agreement.Promises
		signs    bool
	}{
		"the highest lock":             {agreement.Proposal{Value: first, Rank: 2, ViewChange: quorumIn(2, 2)}, free, true},
		"a lower lock":                 {agreement.Proposal{Value: first, Rank: 1, ViewChange: quorumIn(2, 2)}, free, false},
		"a failure over a lock":        {agreement.Proposal{Value: failure, ViewChange: quorumIn(2, 1)}, free, false},
		"a tally with no lock":         {agreement.Proposal{Value: first, ViewChange: quorumIn(2, 0)}, free, false},
		"an older view's quorum":       {agreement.Proposal{Value: failure, ViewChange: quorumIn(1, 0)}, free, false},
		"answers as view changes":      {agreement.Proposal{Value: failure, ViewChange: asked}, free, false},
		"a failure after a stop":       {agreement.Proposal{Value: failure, ViewChange: quorumIn(2, 0)}, stopped, false},
		"a lock after a stop":          {agreement.Proposal{Value: first, Rank: 1, ViewChange: quorumIn(2, 1)}, stopped, true},
		"ceding after a stop":          {agreement.Proposal{Value: ceded, ViewChange: quorumIn(2, 0)}, stopped, true},
		"ceding to no term":            {agreement.Proposal{Value: ceded, ViewChange: quorumIn(2, 0)}, free, false},
		"a lock in a slot called idle": {agreement.Proposal{Value: first, Rank: 1, ViewChange: quorumIn(2, 1)}, agreement.Promises{Renounced: true}, false},
	} {
		v := agreement.New(fourVoters(t), 0)
		c.proposal.View = 2
		if out := v.Endorse(c.proposal, c.promised); (out.Refusal == agreement.Signs) != c.signs {
			t.Errorf("%s: got %+v", name, out)
		}
	}
}

func TestRestartedVoterVotesOnlyAfterTwoSetsOfAnswers(t *testing.T) {
	electorate, lock := fourVoters(t), &tally.Lock{Value: *first}
	for name, c := range map[string]struct {
		spoil    func(*agreement.Answers)
		faulty   wire.Bits
		recovers bool
	}{
		"all is in order":              {func(*agreement.Answers) {}, nil, true},
		"not above its stored view":    {func(a *agreement.Answers) { *a = answers(2, lock) }, nil, false},
		"both sets from one view":      {func(a *agreement.Answers) { a.First.View = 3 }, nil, false},
		"for another nonce":            {func(a *agreement.Answers) { a.Nonces = []uint64{nonce + 1} }, nil, false},
		"the lock is withheld":         {func(a *agreement.Answers) { a.Lock = nil }, nil, false},
		"its own answer makes three":   {func(a *agreement.Answers) { a.Second.Groups[0].Members = bits(0, 1, 2) }, nil, false},
		"the silent one is a liar":     {func(a *agreement.Answers) { a.Second.Groups[0].Members = bits(0, 1, 2) }, bits(3), true},
		"the liar is not the one away": {func(a *agreement.Answers) { a.First.Groups[0].Members = bits(0, 1, 2) }, bits(2), false},
	} {
		v := agreement.Restart(electorate, 0, agreement.Durable{View: 2}, nonce)
		want(t, name+": a view change", v.AnswerPoll(2, quorumIn(1, 0), keys.Hash{}), agreement.Restarted, false)
		want(t, name+": an answer", v.AnswerPoll(2, quorumIn(1, 0), keys.Hash{1}), agreement.Signs, true)
		given := answers(3, lock)
		c.spoil(&given)
		v.Recover(given, c.faulty)
		if recovered := v.Phase() == agreement.Closing; recovered != c.recovers || (recovered && (v.Lock != lock || v.View != 3)) {
			t.Errorf("%s: phase %d, view %d, rank %d", name, v.Phase(), v.View, v.Lock.Rank())
		}
	}
}

func TestResumedVoterEndorsesNothingInItsStoredViewAndNeedsNoRefereesInTheNext(t *testing.T) {
	v := agreement.Resume(fourVoters(t), 0, agreement.Durable{View: 1})
	want(t, "a failure", v.Endorse(agreement.Proposal{View: 1, Value: failure, ViewChange: quorumIn(1, 0)}, free), agreement.Forbidden, false)
	want(t, "a lock", v.Endorse(agreement.Proposal{View: 1, Value: first, Rank: 1, ViewChange: quorumIn(1, 0)}, free), agreement.Forbidden, false)
	want(t, "the next view", v.Endorse(agreement.Proposal{View: 2, Value: failure, ViewChange: quorumIn(2, 0)}, free), agreement.Signs, true)
}

func TestOnlyACommitmentMayLeaveAfterTheDeadlineAndOnlyBeforeACloserIsAnswered(t *testing.T) {
	v := agreement.New(fourVoters(t), 0)
	endorsement, commitment := v.Endorse(agreement.Proposal{Value: first}, free), v.Commit(&tally.Lock{Value: *first}, nil)
	if v.Leave(); v.MaySend(endorsement, 0) || !v.MaySend(commitment, 0) {
		t.Errorf("after the deadline the endorsement may leave: %v; the commitment: %v", v.MaySend(endorsement, 0), v.MaySend(commitment, 0))
	}
	if v.AnswerPoll(1, nil, keys.Hash{}); v.MaySend(commitment, 0) {
		t.Error("the commitment may leave after a view change")
	}
}
