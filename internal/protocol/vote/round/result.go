package round

import (
	"fmt"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/history"
)

type (
	// Result is what this host knows of one slot.
	Result = history.Result
	// State is what a host can say of a slot.
	State = history.State
)

// The states of a slot.
const (
	Saved      = history.Saved
	Failed     = history.Failed
	Overdue    = history.Overdue
	InProgress = history.InProgress
	Empty      = history.Empty
	CatchingUp = history.CatchingUp
	Archived   = history.Archived
)

func (s *Service) pendingResult(p *pending) Result {
	r := history.OpenResult(s.env.Chain, &p.cause, p.View > 0, s.env.Wall())
	if p.gaveUp {
		r.State, r.Learned = Failed, r.Deadline
		r.Reason, _ = p.cause.Tally.Failure()
	} else if refusal := s.whyUnendorsed(p); refusal != nil {
		r.Reason = refusal.Refusal + "; " + r.Reason
	}
	return r
}

func (s *Service) knownAuthority(id manifest.AuthorityID) error {
	if int(id) >= len(s.env.Manifest().Authorities) {
		return fmt.Errorf("%w: there is no authority %d", tally.ErrInvalid, id)
	}
	return nil
}
