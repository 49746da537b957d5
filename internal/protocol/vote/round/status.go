package round

import (
	"cmp"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// Status is this host's view of one authority for which it votes or opens.
type Status struct {
	Authority manifest.AuthorityID
	// Acting is the host that opened last. Term is the one in force, and HandingOver is set while a newer one waits.
	Acting      core.HostID
	Term        uint64
	HandingOver bool
	// Votes and Opens give this host's roles. CatchingUp is set while its history may be incomplete.
	Votes, Opens, CatchingUp bool
	// Hosts is the size of the electorate. Spare is how many more of them could fall
	// silent, those with most agents first, and still leave a quorum; it is negative if there is none.
	Hosts, Spare int
	// Missing lists the voters that Spare leaves out. Only the opener sees all ballots, so
	// other hosts list just the quarantined. MeasuredIn is the slot whose ballots were looked at, or 0.
	Missing    []MissingVote
	MeasuredIn uint64
	// LeftOut lists the openers that keep leaving out this host's ballot.
	LeftOut []LeftOut
	// Overdue counts the slots that wait for closers. Last is the newest result, or nil.
	Overdue int
	Last    *Result
}

// MissingVote says why a host's ballot did not count. Why may be that host's own claim.
type MissingVote struct {
	Host core.HostID
	Why  string
}

// Status describes each authority for which this host votes or opens, in order.
func (s *Service) Status() (all []Status) {
	s.each(func(a *authority) {
		agreement, err := a.agreement(a.currentSlot())
		if err != nil || a.spec().Retired {
			return
		}
		status := Status{
			Authority: a.id, Acting: a.acting(), Term: agreement.Slot.Term, HandingOver: agreement.Slot.Term != a.spec().Term,
			Opens: a.mayOpen(s.env.Self), CatchingUp: a.history.CatchingUp(), Hosts: len(agreement.Members), LeftOut: a.leftOut(),
		}
		_, status.Votes = agreement.Member(s.env.Self)
		if last := s.Latest(a.id, 1); len(last) > 0 {
			status.Last = &last[0]
		}
		for _, sl := range a.slots {
			if sl.closing.left {
				status.Overdue++
			}
		}
		a.countVoters(agreement.Electorate, &status)
		all = append(all, status)
	})
	return all
}

func (a *authority) countVoters(e *manifest.Electorate, status *Status) {
	o := a.lastOpening
	if o != nil && (o.Electorate != e || status.Acting != a.env.Self) {
		o = nil
	}
	if o != nil {
		status.MeasuredIn = o.Slot.Number
	}
	status.Spare = e.Spare(func(at int) bool {
		host, why := e.Members[at].Host, ""
		if a.env.Standing.Quarantined(host) {
			why = "it is quarantined"
		} else if o != nil && !o.valid.Has(at) {
			why = cmp.Or(o.refusals[at], "no ballot came from it")
		}
		if why != "" {
			status.Missing = append(status.Missing, MissingVote{host, why})
		}
		return why == ""
	})
}
