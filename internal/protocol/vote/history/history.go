// Package history keeps the outcomes of rounds, copies them to hosts that lack them, answers
// reads of past slots, and deletes what has been archived. spec/limits.md gives its limits.
package history

import (
	"maps"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/pace"
)

// startWait is how long a starting host waits for recent outcomes before it votes without them.
// Safety does not rest on them, so a host whose peers are all down does not wait for ever.
const startWait = 1500 * time.Millisecond

// Rounds is all that history needs from the agreement on one authority's slots.
type Rounds interface {
	// OpenSlots returns the slots that have a round and no outcome. The set is the agreement's own, and changes with them.
	OpenSlots() Spans
	// Open returns such a slot's round and what to say of it, or nil.
	Open(slot uint64) (*tally.Value, Result)
	// IDs returns those of all the motions that this host has heard of in such a slot.
	IDs(slot uint64) []string
	// Contested reports whether some such slot of a span has motions with several ids. Share gives only one.
	Contested(slots Span) bool
	// Share returns what other hosts may copy of such a slot, or nil.
	Share(slot uint64) *OpenRound
	// Wants reports whether a peer's round, or its lock, may be news.
	Wants(round *OpenRound) bool
	// Hear is given a verified round that has no outcome on a peer.
	Hear(from core.HostID, round *OpenRound)
	// Decide is given a verified record. It ends the slot, and calls Log.Keep.
	Decide(record *tally.Record)
	// PromiseNoStop calls done if this host has signed no stop of the slot's term up to there, once it is sure never to.
	PromiseNoStop(slot tally.Slot, done func())
	// GoesOn reports whether this host takes part in a slot's term, and knows that it has not stopped there.
	GoesOn(slot tally.Slot) bool
	// SoundFrom returns the slot from which vouchers show that restarts have cost this host no promise, or the end of time.
	SoundFrom() uint64
	// Forget drops the open slots of a span, which are archived or empty.
	Forget(slots Span)
}

// Terms knows which slots each of an authority's terms held, on any host.
type Terms interface {
	// Boundaries returns the evidence of where terms begin. TakeBoundaries checks and keeps a peer's, and then calls done.
	Boundaries(id manifest.AuthorityID) []byte
	TakeBoundaries(id manifest.AuthorityID, from core.HostID, evidence []byte, done func())
	// Admits returns nil only if the term of a verified record held its slot.
	Admits(record *tally.Record) error
	// TermAt returns the newest term that is known to hold a slot, and End the slot at which a later term's quorum says that it took over.
	TermAt(id manifest.AuthorityID, slot uint64) uint64
	End(id manifest.AuthorityID, term uint64) (slot uint64, known bool)
	// Start returns the first slot of a term, if that is known. The first term has none.
	Start(id manifest.AuthorityID, term uint64) (slot uint64, known bool)
	// StoppedForNonePassed reports whether the boundaries leave terms out, and this host has signed no stop of a term before such a gap.
	// Its disk shows only the stops from the slot since on.
	StoppedForNonePassed(id manifest.AuthorityID, since uint64) bool
	// TakeUp makes this host follow an authority again, if it voted in the term that holds a slot.
	TakeUp(id manifest.AuthorityID, slot uint64)
}

// History is a host's part in keeping all authorities' outcomes. Only the loop may call it.
type History struct {
	// Reporting fires for each answer to a survey, just before it is signed.
	Reporting core.Event[*Report]
	// Settling fires when Settled may say more of an authority.
	Settling core.Event[manifest.AuthorityID]
	// Copied fires for each outcome that this host keeps only as an archiver. The rounds never hear of those.
	Copied core.Event[Result]
	// KeepFor is how long this host keeps an archived round, unless the manifest names a time. It may be set until Started.
	KeepFor time.Duration
	// RememberFor is RememberIDs, unless a test runs its days faster.
	RememberFor time.Duration
	// ShareSlots is the length of the runs that voters share out. Only such a test changes it, on all hosts alike.
	ShareSlots uint64
	// NextKey, if set, calls done later with the key that waits in this host's folder, or else with the one in use there. It may give no answer.
	NextKey func(done func(keys.Public))

	env   *core.Env
	logs  map[manifest.AuthorityID]*Log
	judge Terms

	// startedUnder is the newest manifest at this host's start, and firstReading what its clock then read.
	startedUnder uint64
	firstReading time.Time

	exchange exchange
	clock    steadyClock
	greeting greeting
	board    board
	former   formerArchivers
	lookups  int

	distances distances
	// wasCut is set from the loss of a link until a check has been planned for it, at cutCheckAt.
	wasCut     bool
	cutCheckAt time.Duration
	// surveys paces readers' requests, and turns those of catching up.
	surveys pace.Allowance
	turns   *turns
	// bulk begins the checks of the pages that no reader waits for. The first is running.
	bulk []func()
	// awaited counts the authorities whose recent outcomes a starting host still waits for.
	awaited int
	met     func()
}

// New returns the history of env's host.
func New(env *core.Env, judge Terms) *History {
	h := &History{KeepFor: DefaultKeep, RememberFor: RememberIDs, ShareSlots: shareSlots, env: env, logs: map[manifest.AuthorityID]*Log{}, judge: judge, met: env.CatchUp.Need("recent outcomes")}
	h.exchange.init(h)
	h.turns = newTurns(env, h.usualHops)
	env.Ports[core.PortHistory] = h.receive
	env.Started.Watch(func() {
		h.startedUnder, h.firstReading = env.Manifest().Number, env.Wall().Add(-env.Now())
		h.clock.start(env, h.greetVoters)
		env.After(0, h.start) // By then, Follow has been called for this host's authorities.
	})
	env.ManifestChanged.Watch(func() {
		h.manifestChanged()
		h.each((*Log).prepareToJoin)
	})
	env.StandingChanged.Watch(func() { h.each(func(l *Log) { l.debt.comparison.judgeSoon() }) })
	env.StandingChanged.Watch(func() { h.each((*Log).copyShare) })
	env.Started.Watch(h.doubtShares)
	env.RowsLost.Watch(h.rowsLost)
	env.LinkUp.Watch(func(core.HostID) { h.hurry() })
	env.LinkUp.Watch(h.checkAfterCut)
	env.LinkDown.Watch(func(core.HostID) { h.wasCut = true })
	env.HostRestarted.Watch(func(host core.HostID) {
		h.peer(host).silent = false
		h.each(func(l *Log) { l.debt.comparison.hurryFor(host) })
	})
	return h
}

func (h *History) start() {
	if h.awaited == 0 {
		h.met()
	}
	h.env.After(startWait, h.met)
	h.manifestChanged()
}

func (h *History) manifestChanged() {
	for id := range h.env.Manifest().Authorities {
		l := h.Log(manifest.AuthorityID(id))
		clear(l.marks.receipts)
		clear(l.lately) // An override may have voided some.
		l.sample()
		l.debt.comparison.judgeSoon()
		l.certifySoon()
		l.deleteSoon()
		l.archiveSoon()
		l.leaveTrace(0)
		l.findKeepers()
	}
	if h.any(func(l *Log) bool { return !l.informed }) || slices.ContainsFunc(h.unsampled(), func(l *Log) bool { return l.rounds == nil }) {
		h.greetVoters()
	}
}

// Log is the history of one authority on this host.
type Log struct {
	*History
	// Doubted fires, before a read ends, for slots that may have failed since they were called empty.
	Doubted core.Event[Span]

	id manifest.AuthorityID
	// rounds is nil unless this host votes or opens for the authority.
	rounds Rounds
	// informed is set once enough other voters have shown their marks since this host started.
	informed bool

	marks    marks
	pledges  pledges
	debt     debt
	copier   copier
	archiver archiver
	settler  settler
	packer   packer
	pruner   pruner
	sharer   sharer
	tracer   tracer
	// ids is set while the ids of pruned rounds are being copied.
	ids *canvass
	// showedStarts holds the hosts that have shown where terms begin, and askingStarts asks others.
	showedStarts wire.Bits
	askingStarts *canvass
	// empty holds some of the slots that this host has found to be empty, to spare the voters a second survey.
	empty Spans
	// heardAwaited holds when this host last asked the voters and heard that a slot was awaited.
	heardAwaited map[uint64]time.Duration
	// heardUnkept is the slot below which the voters have said that their ids may be lost. It is 0 on a host that has a part.
	heardUnkept uint64
	// wereAwaited holds the last rounds that have ended here after their deadlines.
	wereAwaited []awaitedUntil
	expiries    expiries
	lately      map[uint64]readOutcome
	knownWays   ways
	// emptyAsOf is when the voters were last asked whether any of empty has failed since.
	emptyAsOf time.Duration
	late      lateRuns
	conflict  Conflict
	doubted   unvouched
	// Until closingUntil, closers are taken to be at work on a backlog.
	closingUntil time.Duration
	// sizes holds those of the newest outcomes, newest first.
	sizes []sized

	unfinished unfinished
}

// Log returns the history of an authority of the newest manifest.
func (h *History) Log(id manifest.AuthorityID) *Log {
	if h.logs[id] == nil {
		l := &Log{History: h, id: id, heardAwaited: map[uint64]time.Duration{}}
		l.loadMarks()
		l.loadPledges()
		l.loadLate()
		l.loadAwaited()
		l.loadConflict()
		l.loadCustody()
		l.loadRefereed()
		l.loadTracer()
		l.packer.next, _ = l.state(rowPacked)
		h.logs[id] = l
	}
	return h.logs[id]
}

// Follow makes this host keep all of the authority's outcomes, as one that votes or opens for it.
func (l *Log) Follow(rounds Rounds) {
	l.rounds = rounds
	l.owe()
	l.indexOld()
	l.env.After(0, func() {
		l.forgetArchived()
		l.greetVoters()
	})
}

// each visits the authorities that this host follows, in order.
func (h *History) each(visit func(*Log)) {
	for _, id := range slices.Sorted(maps.Keys(h.logs)) {
		if l := h.logs[id]; l.rounds != nil {
			visit(l)
		}
	}
}

func (h *History) any(test func(*Log) bool) (found bool) {
	h.each(func(l *Log) { found = found || test(l) })
	return found
}

// CatchingUp reports whether this host may still lack outcomes or marks that its peers hold.
func (l *Log) CatchingUp() bool {
	return l.owes() || len(l.missed()) > 0
}

// LacksRounds is CatchingUp, but for the outcomes of slots that this host knows to be open. It asks for those again and again.
func (l *Log) LacksRounds() bool {
	return l.owes() || slices.ContainsFunc(l.missed(), func(span Span) bool { return l.openSlots().Count(span) < span.Below-span.From })
}

func (l *Log) owes() bool {
	return l.debt.comparison != nil || l.ids != nil || !l.informed || !l.env.CatchUp.Complete()
}

func (l *Log) missed() Spans {
	return l.copier.missing.Within(Span{From: l.expendable(), Below: endOfTime})
}

func (l *Log) spec() *manifest.Authority { return &l.env.Manifest().Authorities[l.id] }

func (l *Log) present() uint64 { return l.spec().SlotAt(l.env.Wall()) }

// startedIn returns the slot in which this host started.
func (l *Log) startedIn() uint64 { return l.slotThen(0, l.firstReading) }

// terms returns the authority's terms, oldest first.
func (l *Log) terms() []uint64 { return l.env.Chain.Terms(l.id) }

// term returns the electorate of one of the authority's terms.
func (l *Log) term(term uint64) (tally.Agreement, error) {
	return tally.Of(l.env.Chain, tally.Slot{Authority: l.id, Term: term})
}

// Newest returns the electorate of the newest term, or of the last if the authority is retired.
func (l *Log) Newest() (tally.Agreement, error) {
	if spec := l.spec(); !spec.Retired {
		return l.term(spec.Term)
	}
	return l.term(slices.Max(append(l.terms(), 0)))
}
