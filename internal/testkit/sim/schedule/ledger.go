package schedule

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/agreement"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/standby"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/intruder"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

// ledger holds every call and reply that has left a host. The checkers read it, and
// so does the cabal: an attacker is taken to hear everything.
type ledger struct {
	// boundaries holds the last certificate seen of each term, under that term's slot 0.
	boundaries map[tally.Slot]*tally.Boundaries
	w          *world
	books      []*book
	// statements holds what each honest host has signed, by the slot that it names.
	statements map[core.HostID]map[uint64][]core.Statement
	seen       map[keys.Hash]bool
	// unused holds the slots that each honest host has told a reader will save no tally.
	unused map[hostSlot]bool
	// spentFar holds, for each authority, the hosts that took part in a slot that is really hours away.
	spentFar map[manifest.AuthorityID][]core.HostID
	// claims holds the hosts that have claimed each slot.
	claims map[place][]core.HostID
	// shown holds the motion that each honest host has shown its agents in each slot.
	shown map[hostSlot]keys.Hash
}

// book is the ledger's part for one agreement.
type book struct {
	tally.Agreement
	values      []*tally.Value // Each motion, and each tally.
	ballots     []*tally.Ballot
	viewChanges []*tally.ViewChange
	nonces      []uint64
	cession     *tally.Handover
	questions   []*question
	byDigest    map[keys.Hash]*question
	// pledged lists what each honest host has signed, in order.
	pledged map[core.HostID][]*question
}

// question is a digest that a call asked voters to sign, with its meaning and those who did.
type question struct {
	// kind is CallEndorse, CallCommit, CallPoll, or a call of a handover.
	kind   quorum.CallKind
	digest keys.Hash
	view   uint64
	// call asked it first. rank and nonces are a poll's, and nonces is empty for a view change.
	call   *quorum.Call
	rank   uint64
	nonces []uint64

	signedShares []*tally.SignedShare
	// callers holds the drivers that asked it. Their own signatures never leave them.
	callers wire.Bits
	// inTime holds the hosts that were asked before the deadline on their own clocks.
	inTime wire.Bits
	// justified is set once a closer has asked for this endorsement with a view-change certificate that allows it.
	justified bool
	// decisive is set once these commitments and the faulty hosts' make a record.
	decisive bool
	// undone is set once a signer of this stop has voted after it.
	undone bool
	// forgotten holds the signers of this endorsement whose disks and clocks have both gone back to before it.
	forgotten wire.Bits
}

func (q *question) String() string {
	switch q.kind {
	case quorum.CallEndorse:
		return fmt.Sprintf("an endorsement of %s in view %d", describe(q.call.Value), q.view)
	case quorum.CallCommit:
		return fmt.Sprintf("a commitment to %s in view %d", describe(q.call.Value), q.view)
	case quorum.CallStop:
		return "a stop"
	case quorum.CallStart:
		return "a start"
	case quorum.CallMayStop, quorum.CallMayStart, quorum.CallMayVote:
		return "its readiness"
	}
	return fmt.Sprintf("a report of view %d and rank %d for %d restarted hosts", q.view, q.rank, len(q.nonces))
}

func (q *question) signedBy(host core.HostID) bool {
	return slices.ContainsFunc(q.signedShares, func(a *tally.SignedShare) bool { return a.Statement.Host == host })
}

func describe(v *tally.Value) string {
	switch {
	case v.Saved():
		return fmt.Sprintf("tally %x", v.Tally.Hash[:3])
	case v.Ceded:
		return "ceding"
	}
	return "failure"
}

func newLedger(w *world) *ledger {
	return &ledger{
		boundaries: map[tally.Slot]*tally.Boundaries{}, w: w, statements: map[core.HostID]map[uint64][]core.Statement{}, seen: map[keys.Hash]bool{}, unused: map[hostSlot]bool{},
		shown: map[hostSlot]keys.Hash{}, claims: map[place][]core.HostID{}, spentFar: map[manifest.AuthorityID][]core.HostID{},
	}
}

// book returns nil for a slot that no manifest has.
func (l *ledger) book(slot tally.Slot) *book {
	for _, b := range slices.Backward(l.books) {
		if b.Slot == slot {
			return b
		}
	}
	a, err := tally.Of(l.w.chain, slot)
	if err != nil {
		return nil
	}
	l.books = append(l.books, &book{Agreement: a, byDigest: map[keys.Hash]*question{}, pledged: map[core.HostID][]*question{}})
	return l.books[len(l.books)-1]
}

func (l *ledger) overhear(env *core.Env, p intruder.Parcel) {
	w := l.w
	w.report.Fingerprint = keys.Sum(append(binary.BigEndian.AppendUint64(w.report.Fingerprint[:], uint64(w.Now())), p.Payload...))
	if p.Port == core.PortClaim {
		claim, _ := standby.Decode(p.Payload) // A malformed one claims nothing.
		for _, number := range claim.Slots {
			at := place{claim.Authority, number}
			l.claims[at] = append(l.claims[at], env.Self)
		}
	}
	if message, call := intruder.CallIn(p.Port, p.Payload); call != nil {
		if w.Trace != nil && message.Attempt == 0 {
			w.tell("host %d calls %v: kind %d, slot %v, view %d, rank %d, %d nonces", env.Self, slices.Collect(message.Addressees(env.Manifest()).All()), call.Kind, call.Slot, call.View, call.Rank, len(call.Nonces))
		}
		l.noteCall(env, call)
	}
}

func (l *ledger) overhearAnswer(env *core.Env, answer *intruder.Answer) {
	if !l.w.colludes(env.Self) && l.noteStatement(answer.Statement()) {
		l.noteReply(env, answer.Reply)
	}
}

// noteStatement reports whether a statement is new.
func (l *ledger) noteStatement(s *core.Statement) bool {
	hash := keys.Sum(s.Encode()) // A bare share has no signature to tell it by.
	if l.seen[hash] {
		return false
	}
	l.seen[hash] = true
	if slot, ok := tally.SlotOf(s); ok && !l.w.colludes(s.Host) {
		if l.statements[s.Host] == nil {
			l.statements[s.Host] = map[uint64][]core.Statement{}
		}
		l.statements[s.Host][slot.Number] = append(l.statements[s.Host][slot.Number], *s)
	}
	return true
}

func (l *ledger) noteCall(env *core.Env, c *quorum.Call) {
	b := l.book(c.Slot)
	if b == nil {
		return
	}
	if c.Cession != nil {
		b.cession = c.Cession
	}
	if c.Boundaries != nil {
		l.boundaries[tally.Slot{Authority: c.Slot.Authority, Term: c.Boundaries.Last().Term}] = c.Boundaries
	}
	if c.Value != nil {
		l.noteValue(env, b, c)
	}
	for _, viewChange := range []*tally.ViewChange{c.ViewChange, c.Answers} {
		if viewChange != nil && !slices.ContainsFunc(b.viewChanges, func(held *tally.ViewChange) bool {
			return held.View == viewChange.View && held.Asked == viewChange.Asked
		}) {
			b.viewChanges = append(b.viewChanges, viewChange)
		}
	}
	switch c.Kind {
	case quorum.CallEndorse:
		q := b.ask(c, question{digest: b.EndorseDigest(c.View, c.Value.Hash())})
		q.justified = q.justified || b.allows(c)
	case quorum.CallCommit:
		b.ask(c, question{digest: b.ClosingDigest(l.w.chain, c.Lock())})
	case quorum.CallMayStop, quorum.CallMayStart, quorum.CallMayVote, quorum.CallStop, quorum.CallStart:
		if digest, ok := b.handoverDigest(l.w.chain, c); ok {
			b.ask(c, question{digest: digest}).callers.Add(int(env.Self))
		}
	case quorum.CallPoll:
		nonces := c.Nonces
		if c.Answers != nil {
			nonces = nil
			l.w.count("recoveries")
		}
		for rank := range c.View + 1 {
			b.ask(c, question{digest: b.ViewChangeDigest(c.View, agreement.Asked(nonces), rank), rank: rank, nonces: nonces})
		}
	}
}

func (l *ledger) noteValue(env *core.Env, b *book, c *quorum.Call) {
	v := c.Value
	news := l.noteStatement(&v.Motion.Statement)
	if v.Tally != nil && l.noteStatement(&v.Tally.Statement) {
		news = true
		if c.Kind == quorum.CallEndorse && c.View == 0 && !l.w.colludes(env.Self) {
			l.w.outcomes.signed(env, b, v)
		}
	}
	if news || len(b.values) == 0 {
		b.values = append(b.values, v)
	}
}

func (b *book) ask(c *quorum.Call, q question) *question {
	if b.byDigest[q.digest] == nil {
		q.kind, q.view, q.call = c.Kind, c.View, c
		b.byDigest[q.digest], b.questions = &q, append(b.questions, &q)
	}
	return b.byDigest[q.digest]
}

// arrives notes who is asked for an endorsement in time.
func (l *ledger) arrives(env *core.Env, p core.Packet) {
	_, c := intruder.CallIn(p.Port, p.Payload)
	if c != nil {
		l.noteIfFar(env, placeOf(c.Slot))
	}
	if c != nil && c.Kind == quorum.CallEndorse && c.View == 0 {
		if b := l.book(c.Slot); b != nil && env.Wall().Before(c.Value.Motion.Opened.Add(b.Deadline)) {
			q := b.ask(c, question{digest: b.EndorseDigest(0, c.Value.Hash())})
			q.inTime.Add(int(env.Self))
		}
	}
}

func (l *ledger) noteReply(env *core.Env, reply quorum.Reply) {
	b, signedShare := l.book(tally.ReadSlot(wire.NewReader(reply.Statement().Body))), reply.SignedShare
	if report := reply.Report; report != nil {
		signedShare = report.SignedShare
		if report.Nonce != 0 && !slices.Contains(b.nonces, report.Nonce) {
			b.nonces = append(b.nonces, report.Nonce)
		}
		if signedShare == nil {
			l.w.tell("  host %d reports: refusal %q, record %t, recovering %t", env.Self, report.Refusal, report.Record != nil, report.Nonce != 0)
		}
	}
	switch {
	case reply.Ballot != nil:
		l.w.tell("  host %d sends a ballot", env.Self)
		l.checkBallot(b, reply.Ballot)
		b.ballots = append(b.ballots, reply.Ballot)
	case signedShare != nil:
		l.noteStatement(&signedShare.Statement)
		q := b.byDigest[signedShare.Digest]
		if q == nil {
			l.w.broke("pledge", "host %d signed in slot %d something that no call asked for", env.Self, b.Slot.Number)
		}
		l.w.tell("  host %d sends %v", env.Self, q)
		if q.kind == quorum.CallCommit {
			l.w.count("commitments checked")
		}
		l.checkSignedShare(env, b, q)
		b.pledged[env.Self] = append(b.pledged[env.Self], q)
		if !q.signedBy(env.Self) {
			q.signedShares = append(q.signedShares, signedShare)
		}
		l.w.outcomes.signedFor(b, q)
	default:
		return
	}
	l.w.ambush(env.Self)
}

// noteIfFar notes a host that is asked to vote in, stop at or pledge a slot that only its wrong clock has reached.
func (l *ledger) noteIfFar(env *core.Env, at place) {
	if int(at.authority) >= len(l.w.chain.Latest().Authorities) {
		return
	}
	a, far := authority{world: l.w, id: at.authority}, sim.Epoch.Add(l.w.Now()+time.Hour)
	if at.number > a.spec().SlotAt(far) && env.Wall().After(far) {
		l.spentFar[a.id] = append(l.spentFar[a.id], env.Self)
	}
}
