package history

import (
	"cmp"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// When the answers about some history are enough.
//
// A saved tally is on a quorum of its term, as a record or as a lock. So a term is accounted for once hosts that have lost nothing, and that
// meet every such quorum, have shown all that they hold. Hosts of a later term that have done that answer for the earlier terms too.

// standing is what a host says of its own history, with each answer.
type standing struct {
	// intactIn is the newest term that it knows to have begun, if it has lost nothing, and otherwise 0. Of a later term it may have lost all, unawares.
	intactIn uint64
	// stoppedForNone is what Log.stoppedForNone says.
	stoppedForNone bool
	// It answers for the terms before wholeIn, and will follow no new round below sealed.
	wholeIn, sealed uint64
	upgradedIn      uint64
}

func (s standing) Put(w *wire.Writer) {
	intact := s.intactIn << 1
	if s.stoppedForNone {
		intact++
	}
	w.Uint(intact)
	w.Uint(s.wholeIn)
	w.Uint(s.sealed)
	w.Uint(s.upgradedIn)
}

func readStanding(r *wire.Reader) standing {
	intact := r.Uint()
	return standing{intact >> 1, intact&1 != 0, r.Uint(), r.Uint(), r.Uint()}
}

func (l *Log) standing(seal bool) standing {
	s := standing{intactIn: l.intactIn(l.debt.intact), stoppedForNone: l.stoppedForNone(), wholeIn: l.debt.wholeIn, upgradedIn: l.debt.upgradedIn}
	if seal {
		s.sealed = l.seal()
	}
	return s
}

func (l *Log) intactIn(intact bool) uint64 {
	if !intact {
		return 0
	}
	return l.judge.TermAt(l.id, endOfTime)
}

// word is a peer's standing when it began to show all that it holds, which it has done from reached on.
type word struct {
	standing
	reached uint64
	// unjudged is set if it showed a record of a term whose end this host does not know yet.
	unjudged bool
}

// holding is a term that may hold some slots.
type holding struct {
	tally.Agreement
	// start is its first slot, and end that of the next term whose start is known. Either may be 0.
	start, end uint64
	// If its hosts have handed over, they must have sealed the slots below sealedAt.
	sealedAt uint64
	// waived is set if the operator has forced a later term, and so declared this one's quorum lost.
	waived bool
}

// nextHolding returns the term before the given ones, unless those hold all slots from bottom on. That includes
// a term which a forced one does not list, since those who signed may only have missed its start.
func (l *Log) nextHolding(newer []holding, bottom uint64) (holding, bool) {
	term := l.debt.term
	var last holding
	if len(newer) > 0 {
		last = newer[len(newer)-1]
		term = l.predecessor(last.Slot.Term)
	}
	if term == 0 || (last.start != 0 && last.start <= bottom) {
		return holding{}, false
	}
	a, err := l.term(term)
	if err != nil {
		return holding{}, false
	}
	start, _ := l.judge.Start(l.id, term)
	next := holding{Agreement: a, start: start, end: cmp.Or(last.start, last.end), sealedAt: last.sealedAt, waived: l.forcedAfter(term)}
	if len(newer) > 0 && !sameHosts(a, last.Agreement) {
		next.sealedAt = next.end
	}
	return next, true
}

func (l *Log) forcedAfter(term uint64) bool {
	for term = l.successor(term); term != 0; term = l.successor(term) {
		if a, err := l.term(term); err == nil && a.ForcedFrom != 0 {
			return true
		}
	}
	return false
}

// helpers returns the hosts that keep a term's outcomes without a vote.
func (h *History) helpers(a tally.Agreement) []core.HostID {
	return slices.DeleteFunc(slices.Concat(a.Openers, h.env.Manifest().Archivers), func(host core.HostID) bool { return !h.inMesh(host) })
}

// inMesh reports whether an answer can ever come from a host.
func (h *History) inMesh(host core.HostID) bool {
	return h.env.Manifest().Active(host) && !h.env.Standing.Quarantined(host)
}

// unused reports whether this host knows of no saved or locked tally, and no mark, since a term began.
func (l *Log) unused(h holding) bool { return l.unusedIn(Span{h.start, endOfTime}) }

func (l *Log) unusedIn(span Span) bool {
	slot := span.Below
	for range pageEntries {
		if slot = l.LastUsed(slot); slot < max(span.From, 1) {
			return l.archivedBelow() <= span.From
		}
		if l.mayBeSaved(slot) {
			break
		}
	}
	return false
}

func (l *Log) mayBeSaved(slot uint64) bool {
	if record := l.Record(slot); record != nil || l.rounds == nil {
		return record == nil || record.Saved()
	}
	round := l.rounds.Share(slot)
	return round != nil && round.Lock != nil && round.Saved()
}

// purpose says how sure a host must be.
type purpose bool

const (
	// toVote allows for any faults that leave the electorate its quorum, so that no dead voter stops the rounds.
	toVote purpose = false
	// toAnswer allows for liars besides. A host needs it to call itself whole, or an old slot empty.
	toAnswer purpose = true
)

// hearing is the answers about the slots from a given one on.
type hearing struct {
	*Log
	from uint64
	// held lists the terms that are asked, newest first.
	held  []holding
	asked wire.Bits
	words map[core.HostID]standing
	// patient is set once the silent have had time to answer. That alone is never enough.
	patient, unjudged bool
}

// newHearing returns a hearing with only this host's own word, which counts if it was intact.
func (l *Log) newHearing(from uint64, wasIntact bool) hearing {
	own := standing{intactIn: l.intactIn(wasIntact), stoppedForNone: l.stoppedForNone(), wholeIn: l.debt.wholeIn, sealed: l.seal()}
	return hearing{Log: l, from: from, words: map[core.HostID]standing{l.env.Self: own}}
}

// final reports whether a peer could say no more if it were asked again.
func (h hearing) final(host core.HostID, s standing) bool {
	return !slices.ContainsFunc(h.held, func(term holding) bool {
		_, votes := term.Member(host)
		return votes && (!intactWord(s, term) || s.sealed < term.sealedAt)
	})
}

func anyWord(standing, holding) bool        { return true }
func intactWord(s standing, h holding) bool { return s.intactIn >= h.Slot.Term }
func heirsWord(s standing, h holding) bool  { return intactWord(s, h) && s.wholeIn >= h.Slot.Term }

// members returns those of a term whose last word has come, and passes a test.
func (h hearing) members(term holding, test func(standing, holding) bool) wire.Bits {
	return membersWhere(term.Agreement, func(host core.HostID) bool {
		s, answered := h.words[host]
		return answered && s.sealed >= term.sealedAt && test(s, term)
	})
}

func without(a tally.Agreement, members wire.Bits) (rest wire.Bits) {
	for member := range a.Members {
		if !members.Has(member) {
			rest.Add(member)
		}
	}
	return rest
}

// enoughForIDs is enough to vote, but also takes the word of voters that an earlier release let vote. They cannot
// show that they have copied the terms before, whose hosts may long be off, yet their term goes by the ids that they hold.
func (h hearing) enoughForIDs() bool {
	return h.enough(toVote) || (h.patient && h.enoughWith(toVote, upgradedWord))
}

// upgradedTerm returns the newest term for which such voters speak, or 0.
func (h hearing) upgradedTerm() uint64 {
	if term := h.held[0]; h.speakFor(toVote, term, func(s standing, _ holding) bool { return s.upgradedIn == term.Slot.Term }) {
		return term.Slot.Term
	}
	return 0
}

func upgradedWord(s standing, h holding) bool { return heirsWord(s, h) || s.upgradedIn == h.Slot.Term }

func (h hearing) enough(p purpose) bool { return h.enoughWith(p, heirsWord) }

// enoughWith takes a word that passes heirs for all the terms before its own.
func (h hearing) enoughWith(p purpose, heirs func(standing, holding) bool) bool {
	// While a handover waits, its successor needs only the bulk. It compares the rest when it begins.
	if h.unjudged && (p == toAnswer || h.successor(h.debt.term) == 0) {
		return false
	}
	for i, term := range h.held {
		if h.speakFor(p, term, heirs) {
			return true
		}
		ownTerm := i == 0 && p == toVote && intactWord(h.words[h.env.Self], term) && h.takesPart(term.Agreement)
		if !ownTerm && !h.accountFor(p, term) && !h.neverBegan(p, term) {
			return false
		}
		if (term.start != 0 && term.start <= h.from) || h.predecessor(term.Slot.Term) == 0 {
			return true
		}
	}
	return false
}

// inherited reports whether some term that has been asked answers for all before it.
func (h hearing) inherited() bool {
	return slices.ContainsFunc(h.held, func(term holding) bool { return h.speakFor(toAnswer, term, heirsWord) })
}

// speakFor reports whether the members whose word passes a test must include a holder of each tally that the term holds.
func (h hearing) speakFor(p purpose, term holding, test func(standing, holding) bool) bool {
	good, answered := h.members(term, test), h.members(term, anyWord)
	meetsEveryQuorum := !term.IsQuorum(without(term.Agreement, good))
	if p == toAnswer {
		// Nothing tells a host that its disk is an old one, so an only voter does not take its own word.
		_, votes := term.Member(h.env.Self)
		return (!votes || len(term.Members) > 1) && (term.IsQuorum(good) || (meetsEveryQuorum && h.allAnswered(term)))
	}
	return (meetsEveryQuorum && (term.IsQuorum(answered) || h.allAnswered(term) || h.patient)) || h.sampled(term, good)
}

// sampled reports whether members are most of a large secret sample. Relays choose which answers get through.
func (h hearing) sampled(term holding, members wire.Bits) bool {
	return members.Count() > sampleSize && 3*members.Count() > 2*among(term.Agreement, h.asked).Count()
}

func (h hearing) allAnswered(term holding) bool {
	answered := h.members(term, anyWord)
	for at, member := range term.Members {
		if !answered.Has(at) && h.inMesh(member.Host) {
			return false
		}
	}
	return true
}

// accountFor reports whether all that can be had of a term's own slots has been shown.
func (h hearing) accountFor(p purpose, term holding) bool {
	silent := func(host core.HostID) bool { _, answered := h.words[host]; return !answered }
	untraced := false
	if h.alone() && term.Slot.Term == h.debt.term {
		neighbours := h.tracedOn()
		if p == toAnswer && len(h.unheard(neighbours)) > 0 && (!h.heardMost(neighbours) || !h.patient) {
			return false
		}
		untraced = h.patient && h.neverVoted(term.Agreement)
	}
	nobodyElse := h.allAnswered(term) && !slices.ContainsFunc(h.helpers(term.Agreement), silent) && (p == toVote || !h.mayLackHeirs())
	if h.speakFor(p, term, intactWord) || nobodyElse {
		return true
	}
	if p == toAnswer {
		return false
	}
	// When an electorate begins, all its disks are new. Its quorum must vote though the others never come.
	answered := h.members(term, anyWord)
	begins := ((len(term.Members) > 1 && !h.cameLate(term)) || untraced) && h.unused(term) &&
		(h.allAnswered(term) || (h.patient && (term.IsQuorum(answered) || h.sampled(term, answered))))
	// The operator's override does without the silent, but not without those that answer.
	unsealed := slices.ContainsFunc(term.HostIDs(), func(host core.HostID) bool { return !silent(host) && h.words[host].sealed < term.sealedAt })
	return begins || (term.waived && h.patient && !unsealed && h.present() >= term.sealedAt)
}

// cameLate reports whether this host's disk is newer than its own term. The quorum that began the term was there before, and can speak for it.
func (h hearing) cameLate(term holding) bool {
	return term.start != 0 && term.start <= h.newIn() && h.takesPart(term.Agreement) && !h.debt.intact && h.debt.madeUpIn == 0
}

// mayLackHeirs reports whether a term that has not been asked may have begun, and hold the history of those that are gone.
func (h hearing) mayLackHeirs() bool {
	return h.successor(h.debt.term) != 0 && !h.takesPart(h.held[0].Agreement)
}
