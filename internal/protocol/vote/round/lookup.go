package round

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/agreement"
)

// MaxSpan is the most slots that one call of Slots lists.
const MaxSpan = 512

const (
	maxLookups = 64
	// lookupPatience is how long a lookup waits for its next find.
	lookupPatience = 6 * time.Second
	// surveyFor is how long the survey is retried, and hedgeAfter how long one host may take over a page.
	surveyFor, hedgeAfter = 4 * time.Second, 400 * time.Millisecond
)

// ErrTooManyLookups means that the caller should try again in a moment.
var ErrTooManyLookups = errors.New("too many reads are waiting for the mesh")

// Read finds what became of a slot, through the mesh if this host does not hold it.
// If it returns nil, it calls done once, later.
func (s *Service) Read(id manifest.AuthorityID, number uint64, done func(Result)) error {
	return s.Slots(id, number, 1, func(results []Result) { done(results[0]) })
}

// Slots is Read for count slots in a row. A slot is Empty only on the pledges of a quorum.
func (s *Service) Slots(id manifest.AuthorityID, from uint64, count int, done func([]Result)) error {
	if err := s.knownAuthority(id); err != nil {
		return err
	}
	if count < 1 || count > MaxSpan || from+uint64(count) < from {
		return fmt.Errorf("%w: one listing has 1 to %d slots, not %d", tally.ErrInvalid, MaxSpan, count)
	}
	spec := &s.env.Manifest().Authorities[id]
	l := &lookup{Service: s, id: id, from: from, results: make([]Result, count), done: done, claims: map[int]*Report{}}
	now := s.env.Wall()
	for i := range l.results {
		number := from + uint64(i)
		result, held := s.held(id, number)
		switch {
		case held:
		case number > spec.SlotAt(now):
			result.State, result.Reason = InProgress, "the slot has not begun"
		default:
			result.State, result.Reason = CatchingUp, "no quorum that holds this part of the history has answered yet"
		}
		if l.results[i] = result; result.State == CatchingUp {
			l.unknown.Add(i)
		}
	}
	if len(l.unknown) == 0 {
		s.env.After(0, func() { done(l.results) })
		return nil
	}
	if s.lookups >= maxLookups {
		return ErrTooManyLookups
	}
	return l.start(now)
}

// lookup asks an electorate which slots are in use, and fetches those from the hosts that say so.
type lookup struct {
	*Service
	id      manifest.AuthorityID
	from    uint64
	results []Result
	unknown wire.Bits // Offsets from from.
	done    func([]Result)

	began   time.Time
	survey  *inquiry
	claims  map[int]*Report
	untried []int
	// insisted is set once the survey has been repeated as a CallRenounce.
	insisted bool
	// retried holds the members that were silent once. The path is blamed for that, so the next try takes another.
	retried wire.Bits
	// pulling counts the fetches under way. At hedgeAt another host is tried beside them.
	pulling int
	hedgeAt time.Duration
	timeout core.Timer
}

func (l *lookup) start(now time.Time) error {
	term := tally.NextTerm(l.env.Chain, l.id, 0)
	for next := term; next != 0; next = tally.NextTerm(l.env.Chain, l.id, next) {
		term = next
	}
	a, err := tally.Of(l.env.Chain, tally.Slot{Authority: l.id, Term: term, Number: l.from})
	if err != nil {
		return err
	}
	l.lookups++
	l.began, l.timeout = now, l.env.After(lookupPatience, l.finish)
	l.ask(a, &Call{Kind: CallSurvey})
	return nil
}

// ask begins a survey, which ends with the last unknown slot: voters pledge all that they are asked about.
func (l *lookup) ask(a tally.Agreement, call *Call) {
	l.survey.stop()
	l.survey = l.newCaller(a, surveyFor).newInquiry(func(member int, reply Reply) {
		if reply.Report != nil && !l.survey.answered.Has(member) {
			l.claims[member], l.untried = reply.Report, append(l.untried, member)
			l.survey.answer(member)
		}
	}, l.proceed)
	call.Slot, call.Span = a.Slot, uint64(slices.Max(slices.Collect(l.unknown.All()))+1)
	l.survey.ask(call)
}

func (l *lookup) proceed() {
	if l.survey.stopped || (l.pulling > 0 && len(l.unknown) > 0 && l.env.Now() < l.hedgeAt) {
		return
	}
	for len(l.untried) > 0 {
		member := l.untried[0]
		l.untried = l.untried[1:]
		if wanted := l.wantedFrom(member); len(wanted) > 0 {
			l.pulling++
			l.hedgeAt = l.env.Now() + hedgeAfter
			l.env.After(hedgeAfter, l.proceed)
			l.fetch(member, l.from+uint64(wanted[0]), l.from+uint64(wanted[len(wanted)-1])+1)
			return
		}
	}
	if l.pulling > 0 && len(l.unknown) > 0 {
		return
	}
	switch {
	case !slices.ContainsFunc(slices.Collect(l.unknown.All()), l.awaits):
		l.finish()
	case l.survey.answered.Count() < len(l.survey.Members):
	case !l.insisted && len(l.unclaimed()) > 0:
		l.insisted = true
		l.ask(l.survey.Agreement, &Call{Kind: CallRenounce, Unclaimed: l.unclaimed()})
	default:
		l.finish()
	}
}

// unclaimed returns the slots that no voter says are in use, but that too few have pledged.
// Restarted voters may have forgotten an endorsement, and wait to be told that nobody has its lock.
func (l *lookup) unclaimed() (slots wire.Bits) {
	claims := slices.Collect(maps.Values(l.claims))
	for i := range l.unknown.All() {
		if !l.mayBeOpen(i) && !l.vouched(i) && !slices.ContainsFunc(claims, func(claim *Report) bool { return claim.Used.Has(i) }) {
			slots.Add(i)
		}
	}
	return slots
}

// awaits reports whether more replies could change what is said of a slot that has not been found.
func (l *lookup) awaits(i int) bool {
	if l.results[i].Motion != nil || l.mayBeOpen(i) {
		return !l.survey.IsQuorum(l.survey.answered)
	}
	return !l.vouched(i)
}

func (l *lookup) mayBeOpen(i int) bool {
	return l.began.Before(l.survey.SlotStart(l.results[i].Slot + 1).Add(l.survey.Deadline))
}

func (l *lookup) wantedFrom(member int) []int {
	return slices.DeleteFunc(slices.Collect(l.unknown.All()), func(i int) bool { return !l.claims[member].Used.Has(i) })
}

// vouched reports whether a slot is over and unused, by the pledges of a quorum of each term that may hold it.
// The newest term's quorum alone would not do: it need not meet the one that saved an older slot.
func (l *lookup) vouched(i int) bool {
	number := l.from + uint64(i)
	vouchers := map[core.HostID]*Report{}
	for member, claim := range l.claims {
		if claim.Pledged.Has(i) {
			vouchers[l.survey.Members[member].Host] = claim
		}
	}
	var terms []tally.Agreement
	for term := l.survey.Slot.Term; term != 0; term = previousTerm(l.env.Chain, l.id, term) {
		a, err := tally.Of(l.env.Chain, tally.Slot{Authority: l.id, Term: term, Number: number})
		if err != nil {
			return false
		}
		terms = append(terms, a)
		// Only those count who say that no term before this one holds the slot.
		sure := maps.Clone(vouchers)
		maps.DeleteFunc(sure, func(_ core.HostID, claim *Report) bool { return number < claim.TermFrom && claim.FirstTerm < term })
		if !slices.ContainsFunc(terms, func(a tally.Agreement) bool { return !vouchFor(a, sure) }) {
			return true
		}
	}
	return false
}

// vouchFor reports whether hosts include an honest holder of any lock in a slot. They must
// be a quorum even without one that has restarted since, and may have lost its disk.
func vouchFor(a tally.Agreement, vouchers map[core.HostID]*Report) bool {
	var members wire.Bits
	restarted := -1
	for at, member := range a.Members {
		if claim := vouchers[member.Host]; claim != nil {
			members.Add(at)
			if a.Slot.Number <= claim.StartedIn && (restarted < 0 || len(member.Agents) > len(a.Members[restarted].Agents)) {
				restarted = at
			}
		}
	}
	return a.IsQuorum(members) && (restarted < 0 || (len(a.Members) > 1 && agreement.OthersSuffice(a, members, nil, restarted)))
}

func (l *lookup) fetch(member int, from, below uint64) {
	q := pageRequest{authority: l.id, from: from, below: below}
	for number := from; number < below; number++ {
		if !l.unknown.Has(int(number - l.from)) {
			q.have = append(q.have, number)
		}
	}
	l.pull(l.survey.Members[member].Host, q, true, func(p *page) {
		if p == nil {
			if !l.retried.Has(member) && slices.ContainsFunc(l.wantedFrom(member), func(i int) bool { return !l.vouched(i) }) {
				l.retried.Add(member)
				l.untried = append(l.untried, member)
			}
			l.pulling--
			l.proceed()
			return
		}
		l.check(core.Background, func(chain *manifest.Chain) error {
			if errors.Join(tally.VerifyRecords(chain, p.records)...) != nil {
				p.records = nil
			}
			p.open = slices.DeleteFunc(p.open, func(v *tally.Value) bool { return v.VerifySigned(chain) != nil })
			return nil
		}, func(error) {
			if l.take(p) && p.reached > from && !l.survey.stopped {
				l.fetch(member, from, p.reached)
				return
			}
			l.pulling--
			l.proceed()
		})
	})
}

// take notes a page's verified entries, and reports whether any was news.
func (l *lookup) take(p *page) (news bool) {
	wanted := func(slot tally.Slot) (int, bool) {
		i := slot.Number - l.from
		return int(i), slot.Authority == l.id && i < MaxSpan && l.unknown.Has(int(i)) && !l.survey.stopped
	}
	for _, v := range p.open {
		if i, ok := wanted(v.Slot); ok && l.results[i].Motion == nil {
			l.results[i], news = l.pendingResult(&pending{cause: *v}), true
		}
	}
	for _, record := range p.records {
		if i, ok := wanted(record.Slot); ok {
			l.unknown.Remove(i)
			l.results[i], news = l.outcomeResult(&outcome{record: record, learned: l.env.Wall()}), true
			if a := l.authorities[l.id]; a != nil && record.Slot.Number >= a.pruned && l.env.Disk.Err() == nil {
				a.decide(record)
			}
		}
	}
	if news {
		l.timeout.Stop()
		l.timeout = l.env.After(lookupPatience, l.finish)
	}
	return news
}

func (l *lookup) finish() {
	if l.survey.stopped {
		return
	}
	l.survey.stop()
	l.timeout.Stop()
	l.lookups--
	for i := range l.unknown.All() {
		result := &l.results[i]
		switch {
		case result.Motion != nil:
		case l.env.Wall().Before(l.survey.SlotStart(result.Slot + 1).Add(l.survey.Deadline)):
			result.State, result.Reason = InProgress, "no round is known yet, but one could still be saved in this slot"
		case !l.mayBeOpen(i) && l.vouched(i):
			result.State, result.Reason = Empty, "a quorum heard of no round in this slot"
		case l.archived(result.Slot):
			result.State, result.Reason = Archived, "the voters have pruned this slot: it is in the operator's archive"
		}
	}
	l.done(l.results)
}

// archived reports whether more voters say that they pruned a slot than could be lying.
func (l *lookup) archived(number uint64) bool {
	pruned := slices.DeleteFunc(slices.Collect(maps.Values(l.claims)), func(claim *Report) bool {
		return claim.KnownFrom <= number || claim.KnownFrom == knowsNothing
	})
	return len(pruned) > l.survey.Tolerates()
}
