package round

import (
	"errors"
	"fmt"
	"strings"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/agreement"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
)

// A voter that may have forgotten an id endorses it only on its referees' word. They give that with their history, or else with
// their ballots: no honest voter casts one on an id that it has endorsed, nor endorses that id in an earlier slot afterwards.

var (
	// ErrAwaitsReferees means that an id may have been saved before, and that the hosts which can know do not answer.
	ErrAwaitsReferees = errors.New("this host cannot tell whether that id was saved before")
	// ErrHistoryLost means that an id may lie in history that no host holds.
	ErrHistoryLost = errors.New("no host can tell whether that id was saved before")
)

// refereed reports whether the ballots of some members speak for a host that doubts all terms from a given one on.
func (a *authority) refereed(slot tally.Agreement, ballots wire.Bits, host core.HostID, doubts uint64) bool {
	for term := doubts; term != 0 && term <= slot.Slot.Term; term = a.terms.Next(term) {
		doubted, err := tally.Of(a.env.Chain, tally.Slot{Authority: a.id, Term: term})
		if err != nil {
			return false
		}
		var answered wire.Bits
		for member := range ballots.All() {
			if at, voted := doubted.Member(slot.Members[member].Host); voted {
				answered.Add(at)
			}
		}
		self, voted := doubted.Member(host)
		if !voted {
			self = -1
		}
		if (voted && len(doubted.Members) == 1) || !agreement.Referees(doubted, answered, a.env.Culprits(doubted), self) {
			return false
		}
	}
	return true
}

// unsureOf reports whether this host could not endorse an id now, whoever cast ballots.
func (a *authority) unsureOf(id string, slot tally.Agreement) bool {
	recall := a.history.Recall(id, slot.Slot.Term)
	return !recall.Kept || (recall.Doubts != 0 && !a.refereed(slot, slot.Everyone(), a.env.Self, recall.Doubts))
}

// hindrance returns why this host cannot speak for an id and is not about to, or nil.
func (a *authority) hindrance(id string) error {
	why, forGood := a.history.Hindrance(id)
	switch {
	case why == "":
		return nil
	case forGood:
		return fmt.Errorf("%w: %s; %s", ErrHistoryLost, why, a.offerDate(id))
	}
	return fmt.Errorf("%w: %s; %s", ErrAwaitsReferees, why, a.offerDate(id))
}

func (a *authority) offerDate(id string) string {
	name, _, _ := strings.Cut(id, tally.DateMark)
	return fmt.Sprintf("if the question is new, ask it under a dated id, such as %q", tally.Dated(name, a.currentSlot()+1))
}

// FreshDate returns the slot with which to date a new id. That is the present one, unless this host has started
// within it, and so can neither open it nor speak for its ids.
func (s *Service) FreshDate(id manifest.AuthorityID) uint64 {
	spec := &s.env.Manifest().Authorities[id]
	present := spec.SlotAt(s.env.Wall())
	if s.env.Presence.MayVote(spec.SlotStart(present)) {
		return present
	}
	if recall := s.History.Log(id).Recall(tally.Dated("", present), s.Terms.Of(id).At(present)); recall.Kept && recall.Doubts == 0 {
		return present
	}
	return present + 1
}

// AwaitsReferees reports whether this host votes in an authority's term in force, and could sign no stop there for want of its referees.
func (s *Service) AwaitsReferees(id manifest.AuthorityID) bool {
	a := s.authorities[id]
	if a == nil || a.spec().Retired || a.history.Refereed(a.currentSlot()) {
		return false
	}
	inForce, err := a.terms.Agreement(a.currentSlot())
	return err == nil && inForce.Manifest.VotesIn(s.env.Self, id)
}

// Hindrance returns what keeps this host from opening one id, as against any other, or nil.
func (s *Service) Hindrance(id manifest.AuthorityID, motion string) error {
	a := s.authorities[id]
	if a == nil {
		return nil
	}
	slot, err := a.terms.Agreement(a.currentSlot())
	if err != nil {
		return err
	}
	return a.mayAsk(motion, slot)
}

// mayAsk returns why this host cannot open an id now, or nil. Only a voter's doubts hold a round up.
func (a *authority) mayAsk(id string, slot tally.Agreement) error {
	if date := tally.DateOf(id); date > slot.Slot.Number {
		return &BusyError{Reason: fmt.Errorf("the id is dated slot %d, which has not begun", date), RetryAfter: slot.End().Sub(a.env.Wall()), OnlyThis: true}
	}
	recall := a.history.Recall(id, slot.Slot.Term)
	_, votes := slot.Member(a.env.Self)
	if recall.Kept && (!votes || recall.Doubts == 0) {
		return nil
	}
	if err := a.hindrance(id); err != nil || !a.unsureOf(id, slot) {
		return err
	}
	return &BusyError{Reason: fmt.Errorf("this host is copying the ids of the rounds that were saved; %s", a.offerDate(id)), RetryAfter: recheckAfter, OnlyThis: true}
}

// sureOf reports whether this host may act on an opener's call now. If not, it takes the call up again, or says why it will not.
func (sl *slot) sureOf(req request, c *quorum.Call, again func()) bool {
	if c.Kind == quorum.CallCommit {
		return true
	}
	a, id := sl.auth, c.Value.Motion.ID
	recall := a.history.Recall(id, sl.Slot.Term)
	if recall.Kept && recall.Doubts == 0 {
		return true
	}
	if c.Kind == quorum.CallEndorse {
		if recall.Kept && a.refereed(sl.Agreement, sl.Count(c.Value.Tally, c.Value.Motion).Members, a.env.Self, recall.Doubts) {
			return true
		}
	} else if !a.unsureOf(id, sl.Agreement) && !a.history.AboutToHear() {
		return true
	}
	why, forGood := a.history.Hindrance(id)
	if why == "" {
		sl.putOff(again)
		return false
	}
	sl.refuse(req, &quorum.Report{Refusal: refusedForDoubt})
	if c.Kind == quorum.CallMotion && !forGood {
		sl.onceSureOf(id, again)
	}
	return false
}

// onceSureOf takes a refused motion up again, if the silent answer while its round lasts.
func (sl *slot) onceSureOf(id string, again func()) {
	sl.putOff(func() {
		switch {
		case sl.auth.slots[sl.Slot.Number] != sl:
		case sl.auth.unsureOf(id, sl.Agreement):
			sl.onceSureOf(id, again)
		default:
			again()
		}
	})
}

const refusedForDoubt = "it cannot tell whether the id was saved before"

// endorsable reports whether a quorum could endorse a tally of some members' ballots.
func (o *opening) endorsable(members wire.Bits) bool {
	able := append(wire.Bits(nil), members...)
	for member := range members.All() {
		doubts := o.byMember[member].Doubts
		if doubts == 0 || o.auth.refereed(o.Agreement, members, o.Members[member].Host, doubts) {
			continue
		}
		if able.Remove(member); !o.IsQuorum(able) {
			return false
		}
	}
	return true
}
