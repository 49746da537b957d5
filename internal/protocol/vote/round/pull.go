package round

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

const (
	// pageSlots bounds the slots that one page looks at, and pageEntries those that it carries.
	pageSlots   = 512
	pageEntries = maxOffers / 2
	pageBytes   = core.MaxPayload - 2<<10
	// pageGap is a little less than a peer needs to check a full page.
	pageGap, pageBurst = 20 * time.Millisecond, 200
	pullTimeout        = 2 * time.Second
)

// pageRequest asks a peer for what it holds of the slots in [from, below), newest first, apart from those in have.
type pageRequest struct {
	id          uint64
	authority   manifest.AuthorityID
	from, below uint64
	have        []uint64
}

// page answers a pageRequest. Its entries carry their own signatures; that nothing is left out is only the peer's word.
type page struct {
	id uint64
	// reached is the lowest slot that the page covers.
	reached  uint64
	handover *tally.Handover
	records  []*tally.Record
	// open holds rounds that have no outcome on the peer.
	open []*tally.Value
}

func (q *pageRequest) Put(w *wire.Writer) {
	w.Bool(false)
	w.Fixed64(q.id)
	wire.PutID(w, q.authority)
	w.Uint(q.from)
	w.Uint(q.below)
	wire.PutList(w, q.have, (*wire.Writer).Uint)
}

func (p *page) Put(w *wire.Writer) {
	w.Bool(true)
	w.Fixed64(p.id)
	w.Uint(p.reached)
	tally.PutOptional(w, p.handover)
	wire.PutList(w, p.records, func(w *wire.Writer, record *tally.Record) { record.Put(w) })
	wire.PutList(w, p.open, func(w *wire.Writer, v *tally.Value) { v.Put(w) })
}

func (s *Service) onHistory(packet core.Packet) {
	r := wire.NewReader(packet.Payload)
	if !r.Bool() {
		q := &pageRequest{r.Fixed64(), wire.ID[manifest.AuthorityID](r), r.Uint(), r.Uint(), wire.List(r, pageSlots, (*wire.Reader).Uint)}
		if a := s.authorities[q.authority]; r.Finish() == nil && a != nil && s.mayServe(packet, pageGap, pageBurst) {
			s.env.Routes.Reply(packet, core.PortHistory, core.ClassMessage, tally.Encode(a.page(q)))
		}
		return
	}
	p := &page{id: r.Fixed64()}
	if waiting := s.pulls[p.id]; waiting != nil {
		p.reached, p.handover = r.Uint(), tally.ReadOptional(r, tally.ReadHandover)
		p.records, p.open = wire.List(r, pageEntries, tally.ReadRecord), wire.List(r, pageEntries, tally.ReadValue)
		if r.Finish() == nil {
			waiting.finish(p)
		}
	}
}

// inlet is one neighbour's side of the mesh, for one port.
type inlet struct {
	neighbour core.HostID
	port      core.Port
}

// mayServe rations the work that unsigned packets can ask for.
func (s *Service) mayServe(p core.Packet, gap time.Duration, burst int) bool {
	from := inlet{p.Path[max(0, len(p.Path)-2)], p.Port}
	allowance := s.allowances[from]
	may := allowance.Take(s.env.Now(), gap, burst)
	s.allowances[from] = allowance
	return may
}

func (a *authority) page(q *pageRequest) *page {
	p := &page{id: q.id, reached: q.below, handover: a.newestHandover()}
	size := 0
	for range pageSlots {
		number := a.lastUsed(a.id, p.reached)
		if number == 0 || number < q.from {
			p.reached = q.from
			break
		}
		if !slices.Contains(q.have, number) {
			if o := a.outcome(a.id, number); o != nil {
				if size += len(o.record.Encode()); size > pageBytes {
					break
				}
				p.records = append(p.records, o.record)
			} else if stored := a.pending(a.id, number); stored != nil {
				if size += len(tally.Encode(&stored.cause)); size > pageBytes {
					break
				}
				p.open = append(p.open, &stored.cause)
			}
		}
		if p.reached = number; len(p.records)+len(p.open) == pageEntries {
			break
		}
	}
	return p
}

// pull is a pageRequest that waits for its page.
type pull struct{ finish func(*page) }

// pull asks one peer for one page. done gets nil if none comes, or if it covers nothing. Silence counts
// against the path only if blame is set: it leads to flooded searches, which an overloaded mesh cannot afford.
func (s *Service) pull(peer core.HostID, q pageRequest, blame bool, done func(*page)) {
	if peer == s.env.Self {
		s.env.After(0, func() { done(s.authorities[q.authority].page(&q)) })
		return
	}
	q.id = s.env.Rand.Uint64()
	path, sent := s.env.Routes.Send(peer, core.PortHistory, core.ClassMessage, tally.Encode(&q))
	if !sent {
		s.env.After(0, func() { done(nil) })
		return
	}
	timeout := s.env.After(pullTimeout, func() {
		delete(s.pulls, q.id)
		if blame {
			s.env.Routes.Lost(path)
		}
		done(nil)
	})
	s.pulls[q.id] = &pull{func(p *page) {
		delete(s.pulls, q.id)
		if timeout.Stop(); p.reached >= q.below || p.reached < q.from {
			p = nil
		}
		done(p)
	}}
}
