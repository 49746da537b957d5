package watch

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
)

// runTable holds runs by authority, opener and first slot. If it is lost, this host no longer knows who was missing from saved rounds.
const runTable core.Table = "rolls"

const (
	// maxRecentRuns are kept in memory and repeated in each summary, and maxStoredRuns on disk, for each host of each authority.
	maxRecentRuns, maxStoredRuns = 6, 1024
	ticksPerStore                = 4
	maxRefusal                   = 96

	// absentAfter is how many saved rounds in a row must go without a host. One or two are as likely to be a slow link.
	absentAfter = 3
	// More than fewMissing hosts that a round goes without are a crowd.
	fewMissing = 8
	// rollLife is for how long a round shows who is missing now.
	rollLife = time.Minute
)

// Run is an opener's word that all its rounds in some slots had the same roll. On a steady mesh one run lasts for days.
type Run struct {
	From, To, Term uint64
	*tally.Roll
	// Refusal is the commonest reason of those that refused.
	Refusal string
	stored  bool
}

// Put appends the run.
func (r *Run) Put(w *wire.Writer) {
	w.Uint(r.From)
	w.Uint(r.To - r.From)
	w.Uint(r.Term)
	r.Roll.Put(w)
	w.Bytes([]byte(r.Refusal))
}

func (r *Run) missing() int { return r.Silent.Count() + r.Refused.Count() }

func readRun(r *wire.Reader) *Run {
	from := r.Uint()
	return &Run{From: from, To: from + r.Uint(), Term: r.Uint(), Roll: tally.ReadRoll(r), Refusal: string(r.Bytes(maxRefusal))}
}

// runs holds those of one opener of one authority.
type runs struct {
	recent []*Run // Oldest first.
	// rows is how many are on disk, or 0 if they have not been counted.
	rows int
}

func (l *Ledger) runsOf(opener core.HostID) *runs { return core.Entry(l.runs, opener) }

func (rs *runs) take(run *Run) {
	at, found := slices.BinarySearchFunc(rs.recent, run.From, func(r *Run, from uint64) int { return cmp.Compare(r.From, from) })
	switch {
	case !found:
		rs.recent = newest(slices.Insert(rs.recent, at, run), maxRecentRuns)
	case run.To > rs.recent[at].To:
		rs.recent[at] = run
	}
}

func (l *Ledger) onRoll(r round.RollCall) {
	own := l.runsOf(l.w.env.Self)
	run := &Run{From: r.Slot.Number, To: r.Slot.Number, Term: r.Slot.Term, Roll: r.Roll, Refusal: r.Refusal[:min(len(r.Refusal), maxRefusal)]}
	firstAndFull := len(own.recent) == 0 && run.missing() == 0
	if n := len(own.recent); n > 0 {
		last := own.recent[n-1]
		if last.To < run.To && last.Term == run.Term && last.Refusal == run.Refusal && bytes.Equal(tally.Encode(last.Roll), tally.Encode(run.Roll)) {
			run.From, firstAndFull = last.From, n == 1 && run.missing() == 0
		}
	}
	own.take(run)
	l.noteNews(r.Slot.Number, run.To-run.From < absentAfter && !firstAndFull)
}

func (l *Ledger) runPrefix(opener core.HostID) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, uint32(l.id)), uint32(opener))
}

// storeRuns writes what has changed. Nothing is promised on it, so it needs no sync.
func (l *Ledger) storeRuns() {
	disk := l.w.env.Disk
	for _, opener := range slices.Sorted(maps.Keys(l.runs)) {
		for _, run := range l.runs[opener].recent {
			if run.stored || disk.Err() != nil {
				continue
			}
			key := binary.BigEndian.AppendUint64(l.runPrefix(opener), run.From)
			if disk.Get(runTable, key) == nil {
				l.makeRoom(opener)
			}
			disk.Put(runTable, key, tally.Encode(run))
			run.stored = true
		}
	}
}

// makeRoom counts one more of an opener's rows, and deletes its oldest if that is one too many.
func (l *Ledger) makeRoom(opener core.HostID) {
	rs, prefix, disk := l.runs[opener], l.runPrefix(opener), l.w.env.Disk
	var oldest []byte
	counting := rs.rows == 0
	disk.Scan(runTable, prefix, func(key, _ []byte) bool {
		if !bytes.HasPrefix(key, prefix) {
			return false
		}
		if oldest == nil {
			oldest = key
		}
		if counting {
			rs.rows++
		}
		return counting
	})
	if rs.rows < maxStoredRuns {
		rs.rows++
	} else if oldest != nil {
		disk.Delete(runTable, oldest)
	}
}

// recentRun returns the run in memory that covers an opener's round, or nil.
func (l *Ledger) recentRun(opener core.HostID, slot uint64) *Run {
	if rs := l.runs[opener]; rs != nil {
		for _, run := range slices.Backward(rs.recent) {
			if run.From <= slot && slot <= run.To {
				return run
			}
		}
	}
	return nil
}

// RunOf returns the run that covers a round, or nil if this host does not know.
func (w *Watch) RunOf(m *tally.Motion) *Run {
	l, slot := w.Ledger(m.Slot.Authority), m.Slot.Number
	if run := l.recentRun(m.Opener(), slot); run != nil && run.Term == m.Slot.Term {
		return run
	}
	prefix := l.runPrefix(m.Opener())
	key, row := w.env.Disk.Last(runTable, binary.BigEndian.AppendUint64(slices.Clone(prefix), slot+1))
	run, err := tally.Decode(row, readRun)
	if err != nil || !bytes.HasPrefix(key, prefix) || run.To < slot || run.Term != m.Slot.Term {
		return nil
	}
	return run
}

// Absent reports whether the last rounds went without a member of the newest electorate, for no reason that has since
// passed: the last one if it was not saved, and otherwise absentAfter in a row. It returns the newest of their runs, or nil.
func (l *Ledger) Absent(member int, host core.HostID) (last *Run) { return l.absent(member, host, 1) }

func (l *Ledger) absent(member int, host core.HostID, failures int) (last *Run) {
	rounds := 0
	for _, mark := range slices.Backward(l.Newest(maxSummarised)) {
		run := l.recentRun(mark.Opener, mark.Slot)
		if run == nil && last == nil {
			continue // A roll follows its round by a deadline.
		}
		since := slices.MaxFunc([]time.Time{l.w.troubledAt[host], l.w.troubledAt[mark.Opener]}, time.Time.Compare)
		if mark.State == round.Saved {
			since = since.Add(startupGrace) // A host that comes back sits out a slot or two.
		}
		if run == nil || run.Term != l.spec().Term || !run.Lacks(member) || mark.counted.Has(member) || !mark.Opened.After(since) {
			return nil
		}
		if last == nil && l.stale(&mark) {
			return nil
		}
		last = cmp.Or(last, run)
		rounds++
		if rounds >= absentAfter || (rounds >= failures && mark.State != round.Saved) {
			return last
		}
	}
	return nil
}

// Omission says that an authority's rounds go on without this host's ballots.
type Omission struct {
	Authority manifest.AuthorityID
	// Refusal is the commonest reason given, if this host is among those that refused.
	Refusal string
	// crowd is how many hosts of the mesh are left out too, if its other electorates are like this one. It is 0 if only a few of this one are.
	crowd int
}

// Uncounted lists the authorities whose last rounds were saved without this host: by their
// openers' own word, or because tallies that its ballot could have changed did not have it, or no opener answers it.
func (w *Watch) Uncounted() (all []Omission) {
	for id := range manifest.AuthorityID(len(w.env.Manifest().Authorities)) {
		l := w.ledgers[id]
		if l == nil {
			continue
		}
		last, _ := l.Last()
		if last.State != round.Saved || len(last.counted) == 0 || l.spec().Retired {
			continue
		}
		electorate := w.env.Manifest().Electorate(id)
		member, votes := electorate.Member(w.env.Self)
		if counted := last.term == l.spec().Term && last.counted.Has(member); !votes || counted || !l.Followed() || l.stale(&last) {
			continue
		}
		omission, run := Omission{Authority: id}, l.absent(member, w.env.Self, absentAfter)
		if run != nil && run.Refused.Has(member) {
			omission.Refusal = run.Refusal
		}
		if run != nil && run.missing() > fewMissing {
			omission.crowd = run.missing() * len(w.env.Manifest().Hosts) / len(electorate.Members)
		}
		if run != nil || w.rounds.LeftOutBy(id, last.Opener) || w.longUnanswered() {
			all = append(all, omission)
		}
	}
	return all
}

// stale reports whether a round is too old to show who is missing now.
func (l *Ledger) stale(mark *Mark) bool {
	age := l.w.env.Wall().Sub(mark.Opened)
	return age > rollLife && age > 2*l.UsualGap()
}
