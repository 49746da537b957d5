package schedule

import (
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
)

func TestLockCountsOnlyOnceAHostHasSignedForIt(t *testing.T) {
	signed, saved := []*tally.SignedShare{{}}, &quorum.Call{Value: &tally.Value{Tally: &tally.Tally{Sums: make([]tally.Sum, 1)}}}
	called := &question{kind: quorum.CallCommit, call: saved}
	reported := &question{kind: quorum.CallPoll, rank: 1, signedShares: signed}
	for name, c := range map[string]struct {
		questions []*question
		want      bool
	}{
		"a call alone":          {[]*question{called}, false},
		"a commitment":          {[]*question{{kind: quorum.CallCommit, call: saved, signedShares: signed}}, true},
		"a report of its rank":  {[]*question{called, reported}, true},
		"an unanswered poll":    {[]*question{called, {kind: quorum.CallPoll, rank: 1}}, false},
		"a report of no lock":   {[]*question{called, {kind: quorum.CallPoll, signedShares: signed}}, false},
		"the lock of a failure": {[]*question{{kind: quorum.CallCommit, call: &quorum.Call{Value: &tally.Value{}}}, reported}, false},
	} {
		if got := (&book{questions: c.questions}).tallyLockedBy([]core.HostID{0}); got != c.want {
			t.Errorf("%s: locked is %v, want %v", name, got, c.want)
		}
	}
}
