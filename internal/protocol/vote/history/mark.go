package history

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/interval"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// maxMarks bounds the marks in one answer.
const maxMarks = 64

// Stage says what a mark's signers vouch for.
type Stage int

const (
	// Claimed is signed by over a third of the voters, each of which has seen that the slots are in an archive.
	Claimed Stage = iota
	// Synced is signed by a quorum, each of which has the Claimed mark on disk. Only it lets a host delete.
	Synced
	numStages
)

var stagePurposes = [numStages]keys.Purpose{"archive claimed", "archive synced"}

// Mark certifies that all of an authority's slots below Slot have been archived, but for those in Except.
type Mark struct {
	Slot        tally.Slot
	Stage       Stage
	Certificate tally.Certificate
	Except      Spans
	// Unnamed holds the slots below Slot with a round that the next round's motion does not name, and perhaps others.
	Unnamed Spans
	// KeysOf, unless 0, is the manifest whose keys the voters sign with. A rotation gives a retired authority no new term.
	KeysOf uint64
}

// What follows a mark's stage is added to that as it is encoded.
const withLists, withKeys = 2, 4

// signers returns the voters of the mark's term, with the keys that sign it.
func (m *Mark) signers(chain *manifest.Chain) (tally.Agreement, error) {
	a, err := tally.Of(chain, m.Slot)
	if err != nil || m.KeysOf == 0 {
		return a, err
	}
	later, err := chain.At(m.KeysOf)
	if err != nil {
		return a, err
	}
	revivedIn := cmp.Or(tally.NextTerm(chain, m.Slot.Authority, m.Slot.Term), endOfTime)
	if m.KeysOf <= m.Slot.Term || m.KeysOf >= revivedIn || !later.Authorities[m.Slot.Authority].Retired {
		return a, fmt.Errorf("%w: the mark's term was not retired under manifest %d", tally.ErrInvalid, m.KeysOf)
	}
	var roster []keys.SeatKey
	for _, member := range a.Members {
		seats := later.Hosts[member.Host].Seats
		if len(seats) == 0 {
			seats = a.Manifest.Hosts[member.Host].Seats
		}
		roster = append(roster, seats[0].Key)
	}
	rekeyed := *a.Electorate
	rekeyed.Hosts, a.Electorate = later.Suite.NewRoster(roster), &rekeyed
	return a, nil
}

// Digest returns what the voters of the mark's term sign.
func (m *Mark) Digest(a tally.Agreement) keys.Hash {
	w := wire.Writer(tally.Encode(m.Slot))
	if m.hasLists() {
		m.Except.Put(&w)
		m.Unnamed.Put(&w)
	}
	return a.Manifest.Digest(stagePurposes[m.Stage], w)
}

func (m *Mark) hasLists() bool { return len(m.Except)+len(m.Unnamed) > 0 }

// enough reports whether members can certify the mark.
func (m *Mark) enough(a tally.Agreement, members wire.Bits) bool {
	if m.Stage == Claimed {
		return a.IncludesHonest(members)
	}
	return a.IsQuorum(members)
}

// Verify checks the mark's certificate.
func (m *Mark) Verify(chain *manifest.Chain) error {
	a, err := m.signers(chain)
	if err != nil {
		return err
	}
	if !m.enough(a, m.Certificate.Members) || !chain.Latest().Suite.Check(a.Claim(m.Certificate, m.Digest(a))) {
		return fmt.Errorf("%w: the mark is not signed by enough voters", tally.ErrInvalid)
	}
	return nil
}

// Put appends the mark.
func (m *Mark) Put(w *wire.Writer) {
	m.Slot.Put(w)
	form := int(m.Stage)
	var rest wire.Writer
	if m.hasLists() {
		form += withLists
		m.Except.Put(&rest)
		m.Unnamed.Put(&rest)
	}
	if m.KeysOf != 0 {
		form += withKeys
		rest.Uint(m.KeysOf)
	}
	w.Count(form)
	w.Raw(rest)
	m.Certificate.Put(w)
}

func readMark(r *wire.Reader) *Mark {
	slot, form := tally.ReadSlot(r), r.Below(2*withKeys)
	m := &Mark{Slot: slot, Stage: Stage(form) % numStages}
	if form&withLists != 0 {
		m.Except, m.Unnamed = readExceptions(r), readUnnamed(r)
	}
	if form&withKeys != 0 {
		m.KeysOf = r.Uint()
	}
	m.Certificate = tally.ReadCertificate(r)
	return m
}

func readExceptions(r *wire.Reader) Spans {
	return Spans(wire.List(r, maxExceptions, interval.ReadSpan)).With()
}

func readUnnamed(r *wire.Reader) Spans {
	return Spans(wire.List(r, maxUnnamed, interval.ReadSpan)).With()
}

func putMarks(w *wire.Writer, marks []*Mark) {
	wire.PutList(w, marks, func(w *wire.Writer, m *Mark) { m.Put(w) })
}

func readMarks(r *wire.Reader) []*Mark { return wire.List(r, maxMarks, readMark) }

// rank orders an authority's marks of one stage: by term, and then by slot.
type rank struct{ term, below uint64 }

func (m *Mark) rank() rank {
	if m == nil {
		return rank{}
	}
	return rank{m.Slot.Term, m.Slot.Number}
}

func (r rank) above(other rank) bool {
	return r.term > other.term || (r.term == other.term && r.below > other.below)
}

func (r rank) Put(w *wire.Writer) {
	w.Uint(r.term)
	w.Uint(r.below)
}

func readRank(r *wire.Reader) rank { return rank{r.Uint(), r.Uint()} }

// marks is what a host knows of how far an authority's slots have been archived.
type marks struct {
	best [numStages]*Mark
	// taken is the highest mark that came while its term was the newest here, and deletable the highest Synced one, which came at movedAt.
	// A host that had missed a manifest may have taken them from a thief, so they count only as far as reach says.
	taken     rank
	deletable uint64
	movedAt   time.Duration
	// hearsay is a mark that came when its term had a successor. This host only refuses to close or pledge below it.
	hearsay rank
	// dropped is how far an earlier release deleted this host's copies with no mark.
	dropped uint64
	// excepted holds the slots that the marks have passed and none has covered, and kept those that no Synced one has covered.
	excepted, kept Spans
	// unnamed holds the slots that the marks call so, and those that this host has noted itself.
	unnamed Spans
	// shown is how far this host's operator has shown it an archive, and released how far a mark reached just after the files were checked.
	shown, released uint64
	receipts        map[core.HostID]receipt
	// leftClaimed holds the Claimed mark of an ended term that each host has last shown.
	leftClaimed map[core.HostID]rank

	certifier certifier
}

func (m *marks) held() (held []*Mark) {
	for _, mark := range m.best {
		if mark != nil {
			held = append(held, mark)
		}
	}
	return held
}

func (l *Log) loadMarks() {
	m := &l.marks
	m.receipts, m.certifier.alarm = map[core.HostID]receipt{}, core.NewAlarm(l.env, l.onCertifierAlarm)
	m.leftClaimed = map[core.HostID]rank{}
	m.unnamed, _ = tally.Decode(l.env.Disk.Get(stateTable, l.key(rowUnnamed)), interval.ReadSet)
	floor, hasFloor := l.state(rowFloor)
	terms, err := tally.Decode(l.env.Disk.Get(stateTable, l.key(rowMarkTerms)), func(r *wire.Reader) [2]uint64 { return [...]uint64{r.Uint(), r.Uint()} })
	m.taken, m.hearsay.term = rank{terms[0], floor}, terms[1]
	r := wire.NewReader(l.env.Disk.Get(stateTable, l.key(rowMarks)))
	deletable, dropped, hearsay, shown, held := r.Uint(), r.Uint(), r.Uint(), r.Uint(), readMarks(r)
	excepted, kept := interval.ReadSet(r), interval.ReadSet(r)
	if r.Finish() != nil { // The floor's exceptions are lost with the row. Peers show the marks again.
		m.taken = rank{}
		return
	}
	m.excepted, m.kept = excepted, kept
	m.deletable, m.dropped, m.hearsay.below, m.shown = deletable, dropped, hearsay, shown
	m.released, _ = l.state(rowReleased)
	m.released = min(m.released, shown) // An earlier release may have run since.
	if !hasFloor {                      // The marks must be news when peers show them again.
		return
	}
	for _, mark := range held {
		m.best[mark.Stage], m.unnamed = mark, m.unnamed.With(mark.Unnamed...)
		if err != nil && mark.Slot.Number == floor { // The row of terms is damaged.
			m.taken = mark.rank()
		}
	}
}

func (l *Log) storeMarks() {
	m := &l.marks
	var w, terms wire.Writer
	w.Uint(m.deletable)
	w.Uint(m.dropped)
	w.Uint(m.hearsay.below)
	w.Uint(m.shown)
	putMarks(&w, m.held())
	m.excepted.Put(&w)
	m.kept.Put(&w)
	terms.Uint(m.taken.term)
	terms.Uint(m.hearsay.term)
	l.env.Disk.Put(stateTable, l.key(rowMarks), w)
	l.env.Disk.Put(stateTable, l.key(rowMarkTerms), terms)
	l.setState(rowFloor, m.taken.below)
	l.setState(rowReleased, m.released)
}

// reach returns how far a mark counts under the present manifest. That of an ended term stops where the
// next term began. Until this host knows where that is, it is unsure, and no voter vouches for such a mark.
func (l *Log) reach(mark rank) (below uint64, sure bool) {
	if mark.term == 0 || l.successor(mark.term) == 0 {
		return mark.below, true
	}
	if end, known := l.judge.End(l.id, mark.term); known {
		return min(mark.below, end), true
	}
	if l.ahead(mark.below) {
		return l.beforeSuccessor(mark), false
	}
	return mark.below, false
}

// ahead reports whether a mark would cover slots that have not begun on this host's clock.
func (l *Log) ahead(below uint64) bool {
	return below > l.spec().SlotAt(l.env.Wall().Add(tally.ClockAllowance))+1
}

// floor returns the slot below which this host knows that all is archived.
func (l *Log) floor() uint64 {
	below, _ := l.reach(l.marks.taken)
	return max(below, l.marks.dropped)
}

func (l *Log) archivedBelow() uint64 {
	below, _ := l.reach(l.marks.hearsay)
	return max(l.floor(), below)
}

// Archived reports whether a slot has been archived. This host must then never take up, close or answer for a round in it.
func (l *Log) Archived(slot uint64) bool {
	if l.marks.excepted.Has(slot) {
		return false
	}
	if _, sure := l.reach(l.marks.taken); !sure && l.rounds == nil { // It closes nothing, and may never hear where the term ended.
		return slot < max(l.beforeSuccessor(l.marks.taken), l.marks.dropped)
	}
	return slot < l.archivedBelow()
}

// takeMarks verifies and keeps those of a host's marks that are news, one at a time, and then calls done.
func (h *History) takeMarks(from core.HostID, marks []*Mark, done func()) {
	for _, m := range marks {
		if m.Stage == Claimed && int(m.Slot.Authority) < len(h.env.Manifest().Authorities) && h.Log(m.Slot.Authority).successor(m.Slot.Term) != 0 {
			h.Log(m.Slot.Authority).marks.leftClaimed[from] = m.rank()
		}
	}
	for len(marks) > 0 && !h.isNews(marks[0]) {
		marks = marks[1:]
	}
	if len(marks) == 0 {
		done()
		return
	}
	h.check(marks[0].Verify, func(err error) {
		if err != nil && !errors.Is(err, manifest.ErrCannotJudge) {
			h.shun(from)
			done()
			return
		}
		if err == nil {
			h.Log(marks[0].Slot.Authority).keepMark(marks[0])
		}
		h.takeMarks(from, marks[1:], done)
	})
}

func (h *History) isNews(m *Mark) bool {
	if int(m.Slot.Authority) >= len(h.env.Manifest().Authorities) {
		return false
	}
	l := h.Log(m.Slot.Authority)
	if l.successor(m.Slot.Term) != 0 {
		news := l.outranks(m) || l.asHearsay(m.rank()) > max(l.archivedBelow(), l.beforeSuccessor(m.rank()))
		return news && (m.Stage == Synced || l.heldByItsVoters(m.rank()))
	}
	left := l.marks.excepted
	if m.Stage == Synced {
		left = l.marks.kept
	}
	return l.outranks(m) || len(left.Within(m.covers(m.Slot.Number)...)) > 0 || m.Slot.Number > l.floor()
}

// heldByItsVoters reports whether an ended term's Claimed mark has been shown by so many of its voters that no quorum will pledge a slot below it.
// They show it under their present keys, so a thief of a third of the former ones gains nothing.
func (l *Log) heldByItsVoters(mark rank) bool {
	a, err := l.term(mark.term)
	return err == nil && a.IncludesHonest(membersWhere(a, func(host core.HostID) bool {
		shown := l.marks.leftClaimed[host]
		return shown.term == mark.term && shown.below >= mark.below
	}))
}

// outranks reports whether a mark should replace the one that this host shows. A Claimed one that
// reopens a slot does not, or its maker would never be shown the mark that has covered that slot.
func (l *Log) outranks(m *Mark) bool {
	return m.rank().above(l.marks.best[m.Stage].rank()) && (m.Stage == Synced || !l.reopens(m))
}

// early reports whether a mark of the newest term covers slots that are still to come. Either it is false, or this host's clock is.
func (h *History) early(m *Mark) bool {
	if int(m.Slot.Authority) >= len(h.env.Manifest().Authorities) {
		return false
	}
	l := h.Log(m.Slot.Authority)
	return l.ahead(m.Slot.Number) && l.successor(m.Slot.Term) == 0
}

func (l *Log) successor(term uint64) uint64 { return tally.NextTerm(l.env.Chain, l.id, term) }

// keepMark acts on a verified mark.
func (l *Log) keepMark(mark *Mark) {
	if !l.isNews(mark) || l.early(mark) {
		return
	}
	m, below := &l.marks, mark.Slot.Number
	if l.outranks(mark) {
		m.best[mark.Stage] = mark
	}
	reached := l.archivedBelow()
	taken, _ := l.reach(m.taken)
	switch hearsay, _ := l.reach(m.hearsay); {
	case l.successor(mark.Slot.Term) != 0:
		below = l.asHearsay(mark.rank())
		if below > hearsay {
			m.hearsay = rank{mark.Slot.Term, below}
		}
	case below >= taken:
		m.taken, m.deletable = mark.rank(), min(m.deletable, taken)
		fallthrough
	default:
		if mark.Stage == Synced {
			m.kept = mark.except(m.kept, m.deletable, below)
			m.deletable, m.movedAt = max(m.deletable, below), l.env.Now()
		}
	}
	m.excepted = mark.except(m.excepted, reached, below)
	l.addUnnamed(mark.Unnamed.Within(Span{From: 0, Below: below})...)
	l.storeMarks()
	l.findKeepers()
	l.skipToMark()
	if missed := l.forgetArchived(); missed != 0 {
		l.copyIDs(missed)
	}
	// A mark lies just after a round. A host that lacks that one was cut off, and can no longer copy what it has missed.
	cutOff := below > reached && l.debt.comparison == nil && l.rounds != nil && !l.Decided(below-1)
	if cutOff || (l.successor(mark.Slot.Term) != 0 && below > max(reached, l.beforeSuccessor(mark.rank()))) { // No earlier copying has reached so far.
		l.copyIDs(reached)
	}
	if mark.Stage == Synced {
		l.deleteSoon()
	}
	l.certifySoon()
}

// asHearsay returns how far a replaced term's mark is taken. A manifest bears the date of its draft, and the term
// may have pruned long after that. So the mark is taken again once the term's end is known.
func (l *Log) asHearsay(mark rank) uint64 {
	if end, known := l.judge.End(l.id, mark.term); known {
		return min(mark.below, end, l.present())
	}
	return l.beforeSuccessor(mark)
}

// beforeSuccessor cuts the mark of an ended term back to the date of the next term's manifest, and to the present.
func (l *Log) beforeSuccessor(mark rank) uint64 {
	next, err := l.term(l.successor(mark.term))
	if err != nil {
		return 0
	}
	return min(mark.below, l.spec().SlotAt(next.Manifest.Issued), l.present())
}
