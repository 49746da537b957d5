package history

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/interval"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

// absenteeWait is how long after its start a host waits for absent voters, who may hold a lock that it has forgotten.
const absenteeWait = time.Hour

// pledges is what a host has promised about slots that have passed. A slot is empty once a quorum has pledged
// it and knows of no round in it, so that answer holds whatever the clocks do afterwards.
//
// A host also pledges the slots between two that it is asked about, if they have passed. So it keeps
// one span for each run of its steady clock, and no reader can fill the sets.
type pledges struct {
	promises
	// synced is the part that may be told to readers.
	synced promises
	// unnoted holds the slots in which this host may have endorsed a tally, and has no note of it. Package convert writes it.
	unnoted Spans
}

type promises struct {
	// pledged holds the slots in which this host follows no opener, and which it hands to no later term.
	pledged Spans
	// renounced holds those of them in which it may have endorsed a tally and forgotten
	// it. A lock may exist there, so it endorses no tally for a closer either.
	renounced Spans
}

func (p promises) equal(other promises) bool {
	return slices.Equal(p.pledged, other.pledged) && slices.Equal(p.renounced, other.renounced)
}

func (l *Log) loadPledges() {
	l.pledges.unnoted, _ = tally.Decode(l.env.Disk.Get(stateTable, l.key(rowUnnoted)), interval.ReadSet)
	l.pledges.pledged, _ = tally.Decode(l.env.Disk.Get(stateTable, l.key(rowPledged)), interval.ReadSet)
	l.pledges.renounced, _ = tally.Decode(l.env.Disk.Get(stateTable, l.key(rowRenounced)), interval.ReadSet)
}

// Pledged reports whether this host has promised to follow no opener in a slot.
func (l *Log) Pledged(slot uint64) bool {
	return l.pledges.pledged.Has(slot) || l.debt.sealed(slot) || l.Archived(slot)
}

// PledgedFrom is Pledged for any slot from the given one on.
func (l *Log) PledgedFrom(slot uint64) bool {
	return len(l.pledges.pledged.Within(Span{From: slot, Below: endOfTime})) > 0 || l.Archived(slot)
}

// Renounced reports whether this host has promised to endorse no tally in a slot, even for a closer.
func (l *Log) Renounced(slot uint64) bool { return l.pledges.renounced.Has(slot) }

// survey asks a voter what it knows of Count slots. Term is the newest that the reader knows.
type survey struct {
	Term, From uint64
	Count      int
	// AllUp says that every voter has just answered the reader, and that none knew of a round in a slot that too few pledged.
	AllUp bool
	// Since asks for the slots that have been awaited at any time for so long, and not only now.
	Since time.Duration
}

func (s survey) Put(w *wire.Writer) {
	w.Uint(s.Term)
	w.Uint(s.From)
	w.Count(s.Count)
	w.Bool(s.AllUp)
	if s.Since >= time.Millisecond {
		w.Uint(uint64(s.Since.Milliseconds()))
	}
}

// Report answers a survey. Its sets hold offsets from From.
type Report struct {
	Authority manifest.AuthorityID
	From      uint64
	// Used holds the slots with a round, and Pledged those that have none and never will with this host's help.
	Used, Pledged wire.Bits
	// Started is the slot in which the host started. A start with a voucher does not count.
	Started uint64
	// terms holds the terms that hold the slots, in rising order. The last holds all from its first slot on.
	terms []termStart
	// Oldest is the first slot above the host's mark in which it knows of a round, or 0 while it is catching up.
	Oldest uint64
	// OtherTerm is set if the reader and the host know of different newest terms. Then the report shows only Used.
	OtherTerm bool
	// Awaited holds the slots before From whose rounds have no outcome on the host, and have not expired. It reaches as far back as the survey asks.
	Awaited []uint64
	// Unstopped holds the slots of a term that has been replaced, and that the host has not left there. Those before a forced term count if it stopped for no term that was passed.
	Unstopped wire.Bits
	// late holds all slots that have failed after the host pledged them, and perhaps others.
	late lateRuns
	// refilling is set on an archiver that may yet get pruned outcomes from others.
	refilling bool
	// Unused holds the slots that the host cannot pledge, though they have ended on its clock and it would know of a round there.
	Unused wire.Bits
	// unkeptBelow is the slot below which its ids may be lost, if some slots there are forsaken. Otherwise it is 0.
	unkeptBelow uint64
}

// termStart is a term, and the offset of the first of a report's slots that it holds.
type termStart struct {
	term   uint64
	offset int
}

// since reports whether the host says that no term before the given one holds a slot.
func (r *Report) since(term uint64, offset int) bool {
	return slices.ContainsFunc(r.terms, func(t termStart) bool { return t.term >= term && t.offset <= offset })
}

// Put appends the report.
func (r *Report) Put(w *wire.Writer) {
	wire.PutID(w, r.Authority)
	w.Uint(r.From)
	w.Bytes(r.Used)
	w.Bytes(r.Pledged)
	w.Uint(r.Started)
	wire.PutList(w, r.terms, func(w *wire.Writer, t termStart) {
		w.Uint(t.term)
		w.Count(t.offset)
	})
	w.Uint(r.Oldest)
	w.Bool(r.OtherTerm)
	wire.PutList(w, r.Awaited, (*wire.Writer).Uint)
	w.Bytes(r.Unstopped)
	r.late.Put(w)
	w.Bool(r.refilling)
	if r.Unused.Count() > 0 || r.unkeptBelow != 0 {
		w.Bytes(r.Unused)
	}
	if r.unkeptBelow != 0 {
		w.Uint(r.unkeptBelow)
	}
}

func readReport(r *wire.Reader) *Report {
	report := &Report{
		wire.ID[manifest.AuthorityID](r), r.Uint(), r.Bits(MaxSpan), r.Bits(MaxSpan), r.Uint(),
		wire.List(r, MaxSpan, func(r *wire.Reader) termStart { return termStart{r.Uint(), r.Below(MaxSpan)} }),
		r.Uint(), r.Bool(), wire.List(r, maxAwaited, (*wire.Reader).Uint), r.Bits(MaxSpan), readLateRuns(r), r.Bool(), nil, 0,
	}
	if r.Left() > 0 {
		report.Unused = r.Bits(MaxSpan)
	}
	if r.Left() > 0 {
		report.unkeptBelow = r.Uint()
	}
	return report
}

func readSurvey(r *wire.Reader) survey {
	s := survey{r.Uint(), r.Uint(), r.Below(MaxSpan + 1), r.Bool(), 0}
	if r.Left() > 0 {
		s.Since = time.Duration(r.Uint()) * time.Millisecond
	}
	return s
}

// onSurvey tells a reader which slots are in use, and pledges those of the others that have passed.
func (l *Log) onSurvey(r *wire.Reader, answer func([]byte)) {
	s := readSurvey(r)
	a, err := l.Newest()
	if r.Finish() != nil || err != nil || s.From > endOfTime-MaxSpan {
		return
	}
	// A reader that has missed a manifest must not take an old term's word for a slot of the next.
	if s.Term != a.Slot.Term {
		answer(tally.Encode(&Report{Authority: l.id, From: s.From, Used: l.used(s), OtherTerm: true, refilling: l.refilling()}))
		return
	}
	reply := func() {
		report := l.report(s)
		l.Reporting.Fire(report)
		answer(tally.Encode(report))
	}
	if l.rounds == nil && !l.debt.intact { // A former voter with a new disk must copy before it can pledge.
		l.judge.TakeUp(l.id, s.From)
		l.judge.TakeUp(l.id, s.From+uint64(s.Count))
	}
	p := &l.pledges
	if l.env.CatchUp.Complete() {
		l.pledge(Span{From: s.From, Below: s.From + uint64(s.Count)}, s.AllUp)
	}
	if p.equal(p.synced) {
		reply()
		return
	}
	written := p.promises
	l.env.SyncVouched(func(err error) {
		if err == nil {
			p.synced = written
		}
		reply()
	})
}

// pledge writes down, for the next sync, the pledges that this host can give in answer to a survey. Sets that are full take no more.
func (l *Log) pledge(asked Span, allUp bool) {
	p, now := &l.pledges, l.env.Now()
	archived := Spans{{From: 0, Below: l.floor()}}.Minus(l.marks.excepted)
	next := promises{p.pledged.With(archived...), p.renounced.With(archived...)}
	for _, run := range l.slotsOf(l.clock.passed()) {
		if inRun := next.pledged.With(asked).Within(run); len(inRun) > 0 {
			next.pledged = next.pledged.With(Span{From: inRun[0].From, Below: inRun[len(inRun)-1].Below})
		}
	}
	// A voter that is up and holds a lock soon has closers call the others about it.
	if now >= absenteeWait || (allUp && now >= 2*l.spec().Deadline) {
		if doubtful := p.unnoted.Within(next.pledged...); len(doubtful) > 0 {
			next.renounced = next.renounced.With(doubtful.Minus(l.openSlots())...)
		}
	}
	if next.equal(p.promises) || max(len(next.pledged), len(next.renounced)) > interval.MaxSpans {
		return
	}
	p.promises = next
	l.env.Disk.Put(stateTable, l.key(rowPledged), tally.Encode(p.pledged))
	l.env.Disk.Put(stateTable, l.key(rowRenounced), tally.Encode(p.renounced))
}

func (l *Log) used(s survey) (offsets wire.Bits) {
	span := Span{From: s.From, Below: s.From + uint64(s.Count)}
	for _, slot := range slices.AppendSeq(l.decided(span, MaxSpan), l.openSlots().Numbers(span)) {
		offsets.Add(int(slot - s.From))
	}
	return offsets
}

func (l *Log) report(s survey) *Report {
	report := &Report{Authority: l.id, From: s.From, Started: l.startedIn(), Used: l.used(s), Unstopped: l.unstopped(s), late: l.reportLate(), refilling: l.refilling()}
	synced, doubtful := l.pledges.synced, l.pledges.unnoted
	archived, caughtUp := l.archived(), l.rounds != nil && !l.CatchingUp()
	running := l.spec().SlotAt(l.env.Wall().Add(-l.deadline()))
	stranger := l.replacesLostQuorum()
	for i := range s.Count {
		switch slot := s.From + uint64(i); {
		case stranger || archived.Has(slot) || !l.knows(slot) || report.Used.Has(i):
		case synced.pledged.Has(slot) && (!doubtful.Has(slot) || synced.renounced.Has(slot)):
			report.Pledged.Add(i)
		case caughtUp && slot < running:
			report.Unused.Add(i)
		}
	}
	if l.rounds == nil {
		return report
	}
	report.Started = min(report.Started, l.rounds.SoundFrom()-1)
	report.Awaited, report.unkeptBelow = l.reportAwaited(s), l.reportUnkept()
	for i, last := 0, uint64(0); i < s.Count && last != s.Term; i++ {
		if term := l.judge.TermAt(l.id, s.From+uint64(i)); term != last {
			report.terms, last = append(report.terms, termStart{term, i}), term
		}
	}
	if caughtUp {
		before := Span{From: l.floor(), Below: l.oldest()}
		report.Oldest = l.closable(before).First(before)
	}
	return report
}

// oldest returns the first slot above the mark that has an outcome here, or endOfTime.
func (l *Log) oldest() uint64 {
	return append(l.decided(Span{From: l.floor(), Below: endOfTime}, 1), endOfTime)[0]
}

// closersFirst lets a slot get its failure, if the pledges came only because a partition has just healed.
const closersFirst = 10 * time.Second

// forgetIfEmpty drops one of this host's long overdue slots, if a quorum has pledged it. No closer could save a tally there,
// and if this host holds a lock that the others have renounced, none could fail it either.
func (l *Log) forgetIfEmpty() {
	old := Span{Below: l.spec().SlotAt(l.env.Wall().Add(-checkEvery - l.spec().Deadline))}
	if l.lastOpen(old.Below) == 0 || l.env.Now() < l.closingUntil {
		return
	}
	k := l.newLookup(l.drawOpen(l.openSlots(), old), 1)
	k.unknown.Add(0)
	k.enough = func() bool { return k.vouched(0) }
	_ = k.run(func() { // If too many reads are waiting, the next check tries again.
		if k.results[0].State == Empty {
			l.env.After(closersFirst, func() {
				if l.env.Now() >= l.closingUntil {
					l.rounds.Forget(Span{From: k.from, Below: k.from + 1})
				}
			})
		}
	})
}
