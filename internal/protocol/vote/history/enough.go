package history

import (
	"cmp"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/agreement"
)

// When the answers about some history are enough.
//
// A saved tally is on a quorum of its term, as a record or as a lock. So a term is accounted for once its referees have shown all that they
// hold: hosts that have lost nothing, and share an honest voter with every such quorum. A host that has restarted is not one of its own,
// since its disk may be old, and until it has heard its own, others ask as many as it would. Hosts of a later term that have heard them answer for the earlier terms too.

// standing is what a host says of its own history, with each answer.
type standing struct {
	// term is the newest that it knows to have begun. Of a later one it may have lost all, unawares.
	term uint64
	// intactIn is that term if the host has made up for all that it lost, which it did in the slot madeUpAt. Otherwise it is 0.
	intactIn, madeUpAt uint64
	// keptFrom, heardFrom and stoppedForNone are what those methods of Log say.
	keptFrom, heardFrom uint64
	stoppedForNone      bool
	// refereed is set if its referees have shown it nothing in a slot that is still to come, but for what it can show in turn.
	refereed bool
	// It answers for the terms before wholeIn, and will follow no new round below sealed.
	wholeIn, sealed uint64
}

func (s standing) Put(w *wire.Writer) {
	w.Uint(s.term)
	w.Bool(s.intactIn != 0)
	w.Uint(s.madeUpAt)
	w.Uint(s.keptFrom)
	w.Uint(s.heardFrom)
	w.Bool(s.stoppedForNone)
	w.Bool(s.refereed)
	w.Uint(s.wholeIn)
	w.Uint(s.sealed)
}

func readStanding(r *wire.Reader) standing {
	s := standing{term: r.Uint()}
	if r.Bool() {
		s.intactIn = s.term
	}
	s.madeUpAt, s.keptFrom, s.heardFrom = r.Uint(), r.Uint(), r.Uint()
	s.stoppedForNone, s.refereed, s.wholeIn, s.sealed = r.Bool(), r.Bool(), r.Uint(), r.Uint()
	return s
}

func (l *Log) standing(seal bool) standing {
	d := &l.debt
	s := standing{term: l.judge.TermAt(l.id, endOfTime), madeUpAt: d.madeUpAt, keptFrom: l.keptFrom(), stoppedForNone: l.stoppedForNone(), wholeIn: d.wholeIn}
	if l.rounds != nil && l.rounds.Contested(Span{From: l.RememberedFrom(), Below: d.start}) {
		s.wholeIn = 0 // It cannot show every id that the earlier voters may yet save, so they must be asked.
	}
	s.heardFrom, s.refereed = l.heardFrom(), d.refereed && d.unjudgedBelow <= l.present()
	if d.intact {
		s.intactIn = s.term
	}
	if seal {
		s.sealed = l.seal()
	}
	return s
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
	next := holding{Agreement: a, start: start, end: cmp.Or(last.start, last.end), sealedAt: last.sealedAt}
	if len(newer) > 0 && !sameHosts(a, last.Agreement) {
		next.sealedAt = next.end
	}
	return next, true
}

// helpers returns the hosts that keep a term's outcomes without a vote.
func (h *History) helpers(a tally.Agreement) []core.HostID {
	return slices.DeleteFunc(slices.Concat(a.Openers, h.env.Manifest().Archivers), func(host core.HostID) bool { return !h.inMesh(host) })
}

// inMesh reports whether an answer can ever come from a host.
func (h *History) inMesh(host core.HostID) bool {
	return h.env.Manifest().Active(host) && !h.env.Standing.Quarantined(host)
}

// unusedIn reports whether this host knows of no saved or locked tally, and no mark, in a span.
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

// hearing is the answers about the slots from a given one on.
type hearing struct {
	*Log
	from uint64
	// held lists the terms that are asked, newest first.
	held []holding
	// words holds each host's, or nil.
	words []*standing
	// disk is what this host's own disk says, which may be an old one.
	disk standing
	// patient is set once the silent have had time to answer. That alone is never enough.
	patient, unjudged bool
	// lossless takes no word of a host that knows of a loss in these slots, and does not make do with all who are left.
	lossless bool
}

// newHearing returns a hearing with only this host's own word, which counts only as far as others have borne it out.
func (l *Log) newHearing(from uint64) hearing {
	disk := l.standing(true)
	own := disk
	if own.keptFrom = max(own.keptFrom, l.heardFrom()); l.debt.since != endOfTime || l.heardFrom() > 1 {
		own.intactIn = 0
	}
	h := hearing{Log: l, from: from, disk: disk, words: make([]*standing, len(l.env.Manifest().Hosts))}
	if !l.env.NoStore {
		h.words[l.env.Self] = &own
	}
	return h
}

func (h hearing) silent(host core.HostID) bool {
	return int(host) >= len(h.words) || h.words[host] == nil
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

// doubted reports whether a host's disk may be an old one that lacks some of a term's slots.
func (h hearing) doubted(s standing, term holding) bool {
	return s.heardFrom > max(h.from, term.start, 1)
}

// keeper reports whether a host has all that it held of a term's own slots.
func (h hearing) keeper(s standing, term holding) bool {
	kept := s.term >= term.Slot.Term && s.keptFrom <= max(h.from, term.start, 1)
	return kept || (!h.lossless && intactWord(s, term))
}

// heir reports whether it has those of all earlier terms too.
func (h hearing) heir(s standing, term holding) bool {
	return heirsWord(s, term) && (!h.lossless || s.keptFrom <= max(h.from, 1))
}

// members returns those of a term whose last word has come, and passes a test.
func (h hearing) members(term holding, test func(standing, holding) bool) wire.Bits {
	return membersWhere(term.Agreement, func(host core.HostID) bool {
		s := h.words[host]
		return s != nil && s.sealed >= term.sealedAt && test(*s, term)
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

// enough reports whether all that can be had of these slots has been shown.
func (h hearing) enough() bool {
	if h.unjudged {
		return false
	}
	for _, term := range h.held {
		if h.speakFor(term, h.heir) {
			return true
		}
		if !h.accountFor(term) && !h.neverBegan(term) {
			return false
		}
		if (term.start != 0 && term.start <= h.from) || h.predecessor(term.Slot.Term) == 0 {
			return true
		}
	}
	return false
}

// losslessFrom returns the first slot from which the answers leave no room for a loss, or else the given one.
func (h hearing) losslessFrom(otherwise uint64) uint64 {
	candidates := []uint64{max(h.from, 1)}
	for _, s := range h.words {
		if s != nil {
			candidates = append(candidates, s.keptFrom)
		}
	}
	for _, term := range h.held {
		candidates = append(candidates, term.start)
	}
	candidates = slices.DeleteFunc(candidates, func(slot uint64) bool { return slot < max(h.from, 1) })
	slices.Sort(candidates)
	h.lossless = true
	for _, h.from = range slices.Compact(candidates) {
		if h.from >= otherwise || h.enough() {
			return min(h.from, otherwise)
		}
	}
	return otherwise
}

// inherited reports whether some term that has been asked answers for all before it.
func (h hearing) inherited() bool {
	h.lossless = true
	return slices.ContainsFunc(h.held, func(term holding) bool { return h.speakFor(term, h.heir) })
}

// speakFor reports whether the members whose word passes a test must include an honest holder of each tally that the term holds.
// Once all who are left have answered, those that are gone or have lost their disks count as its faults, and any holder will do.
func (h hearing) speakFor(term holding, test func(standing, holding) bool) bool {
	good := h.members(term, test)
	self, votes := term.Member(h.env.Self)
	switch {
	case h.tracesIn(term):
		return good.Has(self)
	case agreement.OutlastOne(term.Agreement, good, h.members(term, h.doubted)), votes && agreement.Referees(term.Agreement, good, nil, self):
		return true
	}
	if votes && test(h.disk, term) {
		good.Add(self)
	}
	if !h.allAnswered(term) || term.IsQuorum(without(term.Agreement, good)) {
		return false
	}
	// Voters that have left are no lost disks, so the one old disk that must be borne may be among the rest.
	forced := tally.Overridden(h.env.Chain, tally.Slot{Authority: h.id, Term: term.Slot.Term, Number: endOfTime})
	if term.end == 0 && !term.IsQuorum(h.survivors(term.Agreement)) { // Nothing but an override can end it.
		forced = true
	}
	return !h.lossless || !forced || !h.depleted(term.Agreement) || h.outlastOldDisk(term, good)
}

// outlastOldDisk reports whether some members meet every quorum, even if any one of the doubted among them has an old disk.
func (h hearing) outlastOldDisk(term holding, good wire.Bits) bool {
	for member := range h.members(term, h.doubted).All() {
		rest := without(term.Agreement, good)
		if rest.Add(member); term.IsQuorum(rest) {
			return false
		}
	}
	return true
}

func (h hearing) allAnswered(term holding) bool {
	// A voter of the newest term soon learns that it has begun, and then has more to say.
	answered := h.members(term, func(s standing, _ holding) bool { return s.term >= term.Slot.Term || term.Slot.Term < h.debt.term })
	for at, member := range term.Members {
		if !answered.Has(at) && h.inMesh(member.Host) {
			return false
		}
	}
	return true
}

// accountFor reports whether all that can be had of a term's own slots has been shown.
func (h hearing) accountFor(term holding) bool {
	switch {
	case h.speakFor(term, h.keeper), h.begins(term):
		return true
	case h.tracesIn(term): // Its neighbours' traces show whether it has lost anything.
		return h.heardTraces() && !slices.ContainsFunc(h.loneHelpers(), h.silent)
	}
	return !h.lossless && h.allAnswered(term) && !slices.ContainsFunc(h.helpers(term.Agreement), h.silent) && !h.mayLackHeirs()
}

// begins reports whether an authority is as new as this host's disk. Only a founder does without the absent, since they may hold what this disk has lost.
func (h hearing) begins(term holding) bool {
	if h.tracesIn(term) || h.predecessor(term.Slot.Term) != 0 || !h.mayBeFirstStart() {
		return false
	}
	beganBefore := func(s standing, _ holding) bool { return s.intactIn != 0 && s.madeUpAt < h.newIn() }
	heard := h.allAnswered(term) || (h.patient && h.takesPart(term.Agreement) && h.isFounder())
	founders := membersWhere(term.Agreement, func(host core.HostID) bool { // A readmitted machine has never run, however old the authority is.
		return !h.silent(host) && h.words[host].sealed >= term.sealedAt && h.env.Chain.Continues(host, term.Manifest.Hosts[host].Key)
	})
	return heard && term.IsQuorum(founders) && h.members(term, beganBefore).Count() == 0
}

// mayBeFirstStart reports whether this host's disk was new at its start, and it knows of nothing that was saved before then.
func (l *Log) mayBeFirstStart() bool {
	c := l.debt.comparison
	return (l.debt.blank() || (c != nil && c.foundUnused)) && l.unusedIn(Span{From: 0, Below: l.doubtedIn() + 1})
}

// mayLackHeirs reports whether a term that has not been asked may have begun, and hold the history of those that are gone.
func (h hearing) mayLackHeirs() bool {
	return h.successor(h.debt.term) != 0 && !h.takesPart(h.held[0].Agreement)
}
