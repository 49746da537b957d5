package change

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/history"
)

// mostWaiting is how many terms in a row may have been waiting for their handovers at a retirement.
const mostWaiting = 8

// unendedTerm is the last term of a retired authority, whose end no manifest names. The rounds that it
// saved while its retirement was being signed verify only for as long as its voters' keys are trusted.
type unendedTerm struct {
	tally.Agreement
	// recent ends with it. If it was still waiting for its handover, one of the others was voting on, and that one gets the end.
	recent []tally.Agreement
	// needed is set if the next manifest replaces or retires such a key, or revives the authority. revoked is set if it revokes one.
	needed, revoked bool
}

// unended may read old manifests, so it is not for the loop.
func (s *step) unended(chain *manifest.Chain) (all []unendedTerm, err error) {
	for at, was := range s.last.Authorities {
		id := manifest.AuthorityID(at)
		terms := chain.Terms(id)
		if !was.Retired || len(terms) == 0 {
			continue
		}
		began, _ := chain.HashAt(slices.Max(terms)) // It is within the chain.
		if _, named := s.next.EndOf(id, began); named {
			continue
		}
		u := unendedTerm{needed: !s.next.Authorities[id].Retired}
		for _, term := range terms[max(0, len(terms)-1-mostWaiting):] {
			if u.Agreement, err = tally.Of(chain, tally.Slot{Authority: id, Term: term}); err != nil {
				return nil, err
			}
			u.recent = append(u.recent, u.Agreement)
		}
		for _, host := range u.HostIDs() {
			if key := u.Manifest.Hosts[host].Key; s.last.Trusts(host, key) && !s.next.Trusts(host, key) {
				revoked := s.revokes(host)
				u.needed, u.revoked = u.needed || !revoked, u.revoked || revoked
			}
		}
		all = append(all, u)
	}
	return all, nil
}

func (s *step) revokes(host core.HostID) bool {
	return s.last.Active(host) && s.next.Hosts[host].Retired && s.next.Hosts[host].Revoked
}

// nameEnds asks for each term's last round in turn, and adds the ends to the draft.
func (j *Judge) nameEnds(draft *manifest.Body, terms []unendedTerm, done func(error)) {
	if len(terms) == 0 {
		done(nil)
		return
	}
	u := terms[0]
	j.rounds.History.EndOfRetired(u.recent, func(end history.End) {
		past := u.SlotAt(draft.Issued) + 1
		switch _, named := draft.EndOf(u.ID, end.Term.Manifest.Hash); {
		case named:
		case end.Known && end.Surely <= past:
			draft.Ends = append(draft.Ends, manifest.End{Authority: u.ID, Term: end.Term.Slot.Term, Manifest: end.Term.Manifest.Hash, Below: min(end.Below, past)})
		case !u.needed:
		case end.Known:
			done(refuse("%q has had a round since the date of this draft: check the office's clock, and draft it again", u.Name))
			return
		default:
			done(refuse("too few of the hosts that voted for %q have said which round was its last: start them, or revoke those that are lost", u.Name))
			return
		}
		j.nameEnds(draft, terms[1:], done)
	})
}
