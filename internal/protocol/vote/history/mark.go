package history

import (
	"errors"
	"fmt"
	"time"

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

// Mark certifies that all of an authority's slots below Slot have been archived.
type Mark struct {
	Slot        tally.Slot
	Stage       Stage
	Certificate tally.Certificate
}

// Digest returns what the voters of the mark's term sign.
func (m *Mark) Digest(a tally.Agreement) keys.Hash {
	return a.Manifest.Digest(stagePurposes[m.Stage], tally.Encode(m.Slot))
}

// enough reports whether members can certify the mark.
func (m *Mark) enough(a tally.Agreement, members wire.Bits) bool {
	if m.Stage == Claimed {
		return includesHonest(a, members)
	}
	return a.IsQuorum(members)
}

// Verify checks the mark's certificate.
func (m *Mark) Verify(chain *manifest.Chain) error {
	a, err := tally.Of(chain, m.Slot)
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
	w.Count(int(m.Stage))
	m.Certificate.Put(w)
}

func readMark(r *wire.Reader) *Mark {
	return &Mark{tally.ReadSlot(r), Stage(r.Below(int(numStages))), tally.ReadCertificate(r)}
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

// marks is what a host knows of how far an authority's slots have been archived. The numbers never fall.
type marks struct {
	best [numStages]*Mark
	// deletable is the highest Synced mark that came while its term was the newest, and movedAt is when it came.
	deletable uint64
	movedAt   time.Duration
	// dropped is how far this host has deleted its own copies with no mark: see mayDropOwn.
	dropped uint64
	// floor is the highest of those two and of the Claimed marks. A disk that was pruned before there were marks holds only this.
	floor uint64
	// hearsay is how far the mark of an earlier term reaches. Its keys may have been stolen since, so
	// this host only refuses to close or pledge below it: it deletes nothing, and still copies outcomes.
	hearsay uint64
	// shown is how far this host's operator has shown it an archive, and receipts how far each archiver says that it holds all.
	shown    uint64
	receipts map[core.HostID]uint64

	certifier certifier
	// deleted counts the outcomes deleted since this host started. idle holds what waits for the deleting to end.
	deleting bool
	deleted  int
	idle     []func()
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
	m.receipts = map[core.HostID]uint64{}
	m.floor, _ = l.getNumber(stateTable, l.key(rowFloor))
	r := wire.NewReader(l.env.Disk.Get(stateTable, l.key(rowMarks)))
	deletable, dropped, hearsay, shown, held := r.Uint(), r.Uint(), r.Uint(), r.Uint(), readMarks(r)
	if r.Finish() != nil {
		m.shown, m.dropped = m.floor, m.floor
		return
	}
	m.deletable, m.dropped, m.hearsay, m.shown = deletable, dropped, hearsay, shown
	for _, mark := range held {
		m.best[mark.Stage] = mark
	}
}

func (l *Log) storeMarks() {
	m := &l.marks
	var w wire.Writer
	w.Uint(m.deletable)
	w.Uint(m.dropped)
	w.Uint(m.hearsay)
	w.Uint(m.shown)
	putMarks(&w, m.held())
	l.env.Disk.Put(stateTable, l.key(rowMarks), w)
	l.putNumber(stateTable, l.key(rowFloor), m.floor)
}

func (l *Log) archivedBelow() uint64 { return max(l.marks.floor, l.marks.hearsay) }

// Archived reports whether a slot has been archived. This host must then never take up, close or answer for a round in it.
func (l *Log) Archived(slot uint64) bool { return slot < l.archivedBelow() }

// keepsFrom returns the first slot whose outcome this host copies if it lacks it.
func (l *Log) keepsFrom() uint64 {
	if l.archives() {
		return 0
	}
	return l.marks.floor
}

// takeMarks verifies and keeps those of a host's marks that are news, one at a time, and then calls done.
func (h *History) takeMarks(from core.HostID, marks []*Mark, done func()) {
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
	return m.rank().above(l.marks.best[m.Stage].rank()) && (m.Stage == Synced || l.successor(m.Slot.Term) == 0)
}

func (l *Log) successor(term uint64) uint64 { return tally.NextTerm(l.env.Chain, l.id, term) }

// keepMark acts on a verified mark.
func (l *Log) keepMark(mark *Mark) {
	if !l.isNews(mark) {
		return
	}
	m, below := &l.marks, mark.Slot.Number
	m.best[mark.Stage] = mark
	if successor := l.successor(mark.Slot.Term); successor != 0 {
		m.hearsay = max(m.hearsay, l.endOf(mark.Slot, successor))
	} else if mark.Stage == Claimed {
		m.floor = max(m.floor, below)
	} else {
		m.floor = max(m.floor, below)
		m.deletable, m.movedAt = max(m.deletable, below), l.env.Now()
	}
	l.storeMarks()
	if missed := l.openSlots(Span{0, l.archivedBelow()}); len(missed) > 0 {
		l.rounds.Forget(Span{0, l.archivedBelow()})
		l.copyIDs(missed[len(missed)-1])
	}
	if mark.Stage == Synced {
		l.deleteSome()
		for _, neighbour := range l.neighbours() {
			l.greetNeighbour(neighbour)
		}
	}
	l.certifySoon()
}

// endOf returns how far the mark of a term that has a successor may reach: to no
// slot after the successor's date, nor to any that a later term is known to hold.
func (l *Log) endOf(mark tally.Slot, successor uint64) uint64 {
	next, err := l.term(successor)
	if err != nil {
		return 0
	}
	below := min(mark.Number, l.spec().SlotAt(next.Manifest.Issued), l.present())
	if below == 0 || (l.rounds != nil && l.rounds.TermAt(below-1) > mark.Term) {
		return 0
	}
	return below
}
