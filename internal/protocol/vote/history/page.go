package history

import (
	"errors"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

const (
	// pageSlots bounds the slots that one page looks at, and pageEntries and pageBytes those that it carries.
	pageSlots   = 512
	pageEntries = 32
	pageBytes   = core.MaxPayload - 2<<10
)

// pageRequest asks a peer for what it holds of some slots, newest first, apart from those in have.
type pageRequest struct {
	Span
	have Spans
}

func (q pageRequest) Put(w *wire.Writer) {
	w.Uint(q.From)
	w.Uint(q.Below)
	q.have.Put(w)
}

// page answers a pageRequest. Its entries carry their own signatures; that nothing is left out is only the peer's word.
type page struct {
	// reached is the lowest slot that the page covers.
	reached    uint64
	boundaries []byte
	records    []*tally.Record
	// open holds rounds that have no outcome on the peer.
	open []*tally.Value
}

func (p *page) Put(w *wire.Writer) {
	w.Uint(p.reached)
	w.Bytes(p.boundaries)
	wire.PutList(w, p.records, func(w *wire.Writer, record *tally.Record) { record.Put(w) })
	wire.PutList(w, p.open, func(w *wire.Writer, v *tally.Value) { v.Put(w) })
}

func readPage(r *wire.Reader) *page {
	return &page{r.Uint(), r.Bytes(core.MaxPayload), wire.List(r, pageEntries, tally.ReadRecord), wire.List(r, pageEntries, tally.ReadValue)}
}

func (l *Log) onPage(r *wire.Reader, answer func([]byte)) {
	q := pageRequest{Span{r.Uint(), r.Uint()}, readSpans(r)}
	if r.Finish() != nil {
		return
	}
	p, size := &page{reached: q.Below}, 0
	p.boundaries = l.judge.Boundaries(l.id)
	for i := 0; i < pageSlots && len(p.records)+len(p.open) < pageEntries && size < pageBytes/2; i++ {
		slot := l.LastUsed(p.reached)
		if slot < max(q.From, 1) {
			p.reached = q.From
			break
		}
		p.reached = slot
		if at, has := q.have.find(slot); has {
			p.reached = max(q.have[at].From, q.From)
		} else {
			size += l.addToPage(p, slot)
		}
	}
	answer(tally.Encode(p))
}

// addToPage adds what this host holds of a slot, and returns its size.
func (l *Log) addToPage(p *page, slot uint64) int {
	if record := l.Record(slot); record != nil {
		p.records = append(p.records, record)
		return len(record.Encode())
	}
	if l.rounds == nil {
		return 0
	}
	v, _ := l.rounds.Open(slot)
	if v == nil {
		return 0
	}
	p.open = append(p.open, v)
	return len(tally.Encode(v))
}

// fetch asks a peer for one page, verifies it, and keeps the records that this host wants. done
// is given nil if no page comes, or one that is false or covers nothing. It is not called if wanted is false by then.
func (l *Log) fetch(peer core.HostID, q pageRequest, blame bool, wanted func() bool, done func(*page)) {
	finish := func(p *page) {
		if wanted() {
			done(p)
		}
	}
	l.ask(asking{l.query(kindPage, q), peer, wanted, blame, func(r *wire.Reader) {
		if r == nil {
			finish(nil)
			return
		}
		p := readPage(r)
		outside := func(slot tally.Slot) bool {
			return slot.Authority != l.id || slot.Number < p.reached || slot.Number >= q.Below || q.have.Has(slot.Number)
		}
		if r.Finish() != nil || p.reached >= q.Below || p.reached < q.From ||
			slices.ContainsFunc(p.records, func(record *tally.Record) bool { return outside(record.Slot) }) ||
			slices.ContainsFunc(p.open, func(v *tally.Value) bool { return outside(v.Slot) }) {
			finish(nil)
			return
		}
		l.judge.TakeBoundaries(l.id, peer, p.boundaries, func() { l.takePage(peer, p, finish) })
	}})
}

func (l *Log) takePage(peer core.HostID, p *page, done func(*page)) {
	// A round that this host knows of already is not worth a check, least of all while a backlog is being closed.
	p.open = slices.DeleteFunc(p.open, func(v *tally.Value) bool { return l.LastUsed(v.Slot.Number+1) == v.Slot.Number })
	if len(p.records)+len(p.open) == 0 {
		done(p)
		return
	}
	l.check(func(chain *manifest.Chain) error {
		verdicts := tally.VerifyRecords(chain, p.records)
		for _, v := range p.open {
			verdicts = append(verdicts, v.VerifySigned(chain))
		}
		return errors.Join(verdicts...)
	}, func(err error) {
		for _, record := range p.records {
			if err == nil {
				err = l.judge.Admits(record)
			}
		}
		if err != nil {
			l.copier.unjudged = errors.Is(err, tally.ErrNoBoundary)
			if !errors.Is(err, manifest.ErrCannotJudge) {
				l.shun(peer)
			}
			done(nil)
			return
		}
		for _, record := range p.records {
			l.learn(record)
		}
		done(p)
	})
}
