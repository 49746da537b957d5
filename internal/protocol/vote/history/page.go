package history

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/interval"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

const (
	// pageSlots bounds the slots that one page looks at. One of a reader's size carries pageEntries at most, and has readerDoublings.
	pageSlots                    = 512
	pageEntries, readerDoublings = 32, 1
	// pageBytes leaves room in an answer for the entry that passes it, and for marks.
	pageBytes = maxAnswer - 20<<10
	// A brief page ends after briefBytes.
	briefBytes = 2 << 10
	// recordCost is about what checking a record takes.
	recordCost = time.Millisecond
)

// pageRequest asks a peer for what it holds of some slots, newest first, apart from those in have.
type pageRequest struct {
	Span
	have Spans
	pageStyle
	// doublings says how large a page may be, unless it is brief.
	doublings int
	// boundaries is the digest of those that the asker holds. The same are left out of the page.
	boundaries boundaryDigest
}

type boundaryDigest [16]byte

func digestOf(boundaries []byte) boundaryDigest {
	sum := sha256.Sum256(boundaries)
	return boundaryDigest(sum[:])
}

// pageStyle says whether a page should be brief, and whether the peer should seal the slots of ended terms before it lists them.
type pageStyle struct {
	brief, seal bool
	spared      spared
	// noBacklog lets the page leave out rounds that have neither an outcome nor a lock, once it shows someOpen open ones.
	noBacklog bool
	someOpen  int
}

func (q pageRequest) Put(w *wire.Writer) {
	w.Uint(q.From)
	w.Uint(q.Below)
	q.have.Put(w)
	w.Bool(q.brief)
	w.Bool(q.seal)
	q.spared.Put(w)
	w.Bool(q.noBacklog)
	w.Count(q.someOpen)
	w.Count(q.doublings)
	w.Raw(q.boundaries[:])
}

// page answers a pageRequest. Its entries carry their own signatures; that nothing is left out is only the peer's word.
type page struct {
	// reached is the lowest slot that the page covers.
	reached    uint64
	boundaries []byte
	records    []*tally.Record
	// open holds rounds that have no outcome on the peer.
	open     []*OpenRound
	standing standing
	// refilling says that the peer may yet get pruned outcomes from other keepers.
	refilling bool
	// full says that the page ended for want of room. unjudged is set if this host had to leave a record out,
	// and endsVoid if it has left out a void one at reached. None is sent.
	full, unjudged, endsVoid bool
}

// OpenRound is a round with no outcome. If the host that shows it has a lock in the slot, Value is the lock's.
type OpenRound struct {
	*tally.Value
	Lock *tally.Lock
	// Evidence shows a quorum in the lock's view or a later one, unless that is the opener's.
	Evidence *tally.ViewChange
}

// Put appends the round.
func (o *OpenRound) Put(w *wire.Writer) {
	tally.PutOptional(w, o.Lock)
	if o.Lock == nil {
		o.Value.Put(w)
		return
	}
	tally.PutOptional(w, o.Evidence)
}

func readOpenRound(r *wire.Reader) *OpenRound {
	lock := tally.ReadOptional(r, tally.ReadLock)
	if lock == nil {
		return &OpenRound{Value: tally.ReadValue(r)}
	}
	return &OpenRound{&lock.Value, lock, tally.ReadOptional(r, tally.ReadViewChange)}
}

// verify checks the round, and drops its lock if that is false. An honest host may show such a lock, since voters take the opener's unchecked.
func (o *OpenRound) verify(chain *manifest.Chain) error {
	if o.Lock != nil && o.Lock.Verify(chain) == nil && (o.Evidence == nil || o.Evidence.Verify(chain, o.Slot) == nil) {
		return nil
	}
	o.Lock, o.Evidence = nil, nil
	return o.VerifySigned(chain)
}

func (p *page) Put(w *wire.Writer) {
	w.Uint(p.reached)
	w.Bytes(p.boundaries)
	wire.PutList(w, p.records, func(w *wire.Writer, record *tally.Record) { record.Put(w) })
	wire.PutList(w, p.open, func(w *wire.Writer, o *OpenRound) { o.Put(w) })
	p.standing.Put(w)
	w.Bool(p.refilling)
}

func readPage(r *wire.Reader) *page {
	p := &page{reached: r.Uint(), boundaries: r.Bytes(core.MaxPayload)}
	p.records, p.open, p.standing = wire.List(r, pageEntries/2<<maxDoublings, tally.ReadRecord), wire.List(r, pageEntries, readOpenRound), readStanding(r)
	p.refilling = r.Bool()
	return p
}

func readPageRequest(r *wire.Reader) pageRequest {
	q := pageRequest{Span{From: r.Uint(), Below: r.Uint()}, interval.ReadSet(r), pageStyle{r.Bool(), r.Bool(), readSpared(r), r.Bool(), r.Below(enoughOpen + 1)}, r.Below(maxDoublings + 1), boundaryDigest{}}
	r.Fill(q.boundaries[:])
	return q
}

func (l *Log) onPage(asker core.HostID, r *wire.Reader, answer func([]byte)) {
	q := readPageRequest(r)
	if r.Finish() != nil {
		return
	}
	p := &page{reached: q.Below, standing: l.standing(q.seal), refilling: l.refilling(), boundaries: l.judge.Boundaries(l.id)}
	if slices.Contains(l.env.Manifest().Archivers, asker) && l.mayLackShare() {
		p.refilling = true
	}
	if digestOf(p.boundaries) == q.boundaries {
		p.boundaries = nil
	}
	size, room := 0, min(firstRoom<<q.doublings, max(firstRoom, pageBytes-len(p.boundaries)))
	if q.brief {
		room = briefBytes
		l.turns.askedBy(asker)
	}
	for i := 0; i < pageSlots && len(p.records) < pageEntries/2<<q.doublings && len(p.open) < pageEntries && size < room; i++ {
		slot := l.LastUsed(p.reached)
		if slot < max(q.From, 1) {
			p.reached = q.From
			break
		}
		p.reached = slot
		if at, has := q.have.Find(slot); has {
			p.reached = max(q.have[at].From, q.From)
		} else if !l.spares(q.spared, slot) {
			size += l.addToPage(p, slot, q.noBacklog && len(p.open) >= q.someOpen, i == pageSlots-1)
		}
	}
	l.peer(asker).served.Spend(l.env.Now(), time.Duration(size/(3*firstRoom))*requestGap) // A large page counts as two or three.
	answer(tally.Encode(p))
}

// addToPage adds what this host holds of a slot, and returns its size. A page shows the last slot that it looks at, whatever is there.
func (l *Log) addToPage(p *page, slot uint64, noBacklog, last bool) int {
	if record := l.Record(slot); record != nil {
		if l.void(record) && !last {
			return 0
		}
		p.records = append(p.records, record)
		return len(record.Encode())
	}
	if l.rounds == nil {
		return 0
	}
	round := l.rounds.Share(slot)
	if round == nil || noBacklog && !last && round.Lock == nil {
		return 0
	}
	p.open = append(p.open, round)
	return len(tally.Encode(round))
}

// fetch asks a peer for one page, verifies it, and keeps the records that this host wants. done
// is given nil if no page comes, or one that is false or covers nothing. It is not called if wanted is false by then.
func (l *Log) fetch(a asking, q pageRequest, done func(*page)) {
	q.boundaries = digestOf(l.judge.Boundaries(l.id))
	a.query, a.done = l.query(kindPage, q), func(r *wire.Reader) {
		if a.ended != nil {
			a.ended()
		}
		l.receivePage(a, q, r, done)
	}
	if a.brief {
		l.askTogether(a)
	} else {
		l.ask(a)
	}
}

func (l *Log) receivePage(a asking, q pageRequest, r *wire.Reader, done func(*page)) {
	finish := func(p *page) {
		if a.wanted() {
			done(p)
		}
	}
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
		slices.ContainsFunc(p.open, func(o *OpenRound) bool { return outside(o.Slot) }) {
		finish(nil)
		return
	}
	p.full = p.reached > q.From
	l.takeStarts(a.to, p.boundaries, func() { l.takePage(a, p, finish) })
}

func (l *Log) takePage(a asking, p *page, done func(*page)) {
	// A round that this host knows of already is not worth a check, least of all while a backlog is being closed.
	p.open = slices.DeleteFunc(p.open, func(o *OpenRound) bool {
		return l.Decided(o.Slot.Number) || (l.rounds != nil && !l.rounds.Wants(o) && !l.newLock(o))
	})
	// So is a record that has come by another way since it was asked for.
	news := slices.DeleteFunc(slices.Clone(p.records), l.holdsCopyOf)
	if len(news)+len(p.open) == 0 {
		done(p)
		return
	}
	check := l.check
	if a.bulk {
		check = l.checkInTurn
	}
	if !a.forReader {
		l.env.SpendSpare(time.Duration(len(news)+len(p.open)) * recordCost)
	}
	check(func(chain *manifest.Chain) error {
		verdicts := tally.VerifyRecords(chain, news)
		for _, round := range p.open {
			verdicts = append(verdicts, round.verify(chain))
		}
		return errors.Join(verdicts...)
	}, func(err error) {
		if err == nil {
			err = l.admit(p)
		}
		if err != nil {
			if !errors.Is(err, manifest.ErrCannotJudge) {
				l.shun(a.to)
			}
			done(nil)
			return
		}
		for _, record := range p.records {
			l.learn(record)
		}
		for _, round := range p.open {
			l.noteLock(round)
		}
		done(p)
	})
}

// admit leaves out the verified records whose terms are not known to have held their slots. No peer is to blame for one
// that is void: honest voters save such records while a handover is forced past them, or in slots that their clocks had jumped to.
func (l *Log) admit(p *page) (err error) {
	p.records = slices.DeleteFunc(p.records, func(record *tally.Record) bool {
		verdict := l.judge.Admits(record)
		switch {
		case verdict == nil:
		case errors.Is(verdict, tally.ErrNoBoundary):
			p.unjudged = true
			l.debt.unjudgedBelow = max(l.debt.unjudgedBelow, record.Slot.Number+1)
		case errors.Is(verdict, manifest.ErrCannotJudge):
			err = verdict
		case record.Slot.Number == p.reached:
			p.endsVoid = true
		}
		return verdict != nil
	})
	return err
}

func (l *Log) holdsCopyOf(record *tally.Record) bool {
	held := l.Record(record.Slot.Number)
	return held != nil && bytes.Equal(held.Encode(), record.Encode())
}
