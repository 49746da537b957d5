package history

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// formerKey holds formerArchivers, so that a host reads each manifest for them once.
var formerKey = []byte("former-archivers")

// formerArchivers is the hosts that any manifest up to a number named as archivers. They keep what they hold until the present ones do.
type formerArchivers struct {
	upTo  uint64
	hosts wire.Bits
	// fewest is as fewestArchivers gives it.
	fewest  int
	reading bool
}

// fewestArchivers lowers to a manifest's the least number of archivers under which rounds may have been pruned. That is 0 while there were none.
func fewestArchivers(fewest int, m *manifest.Manifest) int {
	if named := len(m.Archivers); named >= MinArchivers && (fewest == 0 || named < fewest) {
		return named
	}
	return fewest
}

// keepers returns the other hosts that may hold pruned outcomes, and whether that is all of them.
func (h *History) keepers() (hosts []core.HostID, all bool) {
	f, m := &h.former, h.env.Manifest()
	if f.upTo == 0 && !f.reading {
		*f, _ = tally.Decode(h.env.Disk.Get(stateTable, formerKey), func(r *wire.Reader) formerArchivers {
			return formerArchivers{upTo: r.Uint(), hosts: r.Bits(len(m.Hosts)), fewest: r.Below(len(m.Hosts) + 1)}
		})
	}
	h.readFormer()
	for host := range m.Hosts {
		id := core.HostID(host)
		if (f.hosts.Has(host) || slices.Contains(m.Archivers, id)) && id != h.env.Self && h.inMesh(id) {
			hosts = append(hosts, id)
		}
	}
	return hosts, f.upTo+1 >= m.Number
}

// findKeepers has them ready for the first read of a pruned slot.
func (l *Log) findKeepers() {
	if l.archivedBelow() != 0 {
		l.keepers()
	}
}

// readFormer reads the next of the old manifests. One that is damaged is tried again when keepers is next called.
func (h *History) readFormer() {
	f := &h.former
	if f.reading || f.upTo+1 >= h.env.Manifest().Number {
		return
	}
	f.reading = true
	var old *manifest.Manifest
	number := f.upTo + 1
	h.check(func(chain *manifest.Chain) (err error) {
		old, err = chain.At(number)
		return err
	}, func(err error) {
		f.reading = false
		if err != nil {
			return
		}
		for _, host := range old.Archivers {
			f.hosts.Add(int(host))
		}
		f.upTo, f.fewest = number, fewestArchivers(f.fewest, old)
		var w wire.Writer
		w.Uint(f.upTo)
		w.Bytes(f.hosts)
		w.Count(f.fewest)
		h.env.Disk.Put(stateTable, formerKey, w)
		h.readFormer()
	})
}

// refill notes that this archiver may lack pruned outcomes from a slot on, and begins anew to copy them from every keeper.
func (l *Log) refill(from uint64) {
	if stored, ok := l.state(rowRefill); ok {
		from = min(from, stored)
	}
	if unsettled := l.unsettled(); len(unsettled) > 0 { // On an old disk, they may have been settled and pruned since.
		from = min(from, unsettled[0].From)
	}
	l.setState(rowRefill, from)
	l.archiver.refills = nil
	l.resumeRefill()
}

func (l *Log) refilling() bool { return l.env.Disk.Get(stateTable, l.key(rowRefill)) != nil }

// draw is one pass of a refill over one keeper. Span is what is left of it.
type draw struct {
	Span
	// unfinished is set if the keeper was refilling too, and last in the pass that follows such a one.
	unfinished, last bool
	// blank is set if the keeper had a new disk, and had yet to catch up.
	blank bool
	// gaveAt is when it began, or last brought outcomes that this host lacked.
	gaveAt time.Duration
}

// drawWait is how long a voter may bring nothing before it counts as silent.
const drawWait = 15 * time.Second

func (d *draw) ended() bool { return d.Below <= d.From }

// resumeRefill takes up the keepers that are new, and ends the refill once each has shown all that it holds.
// Those that were refilling are asked once more at the end, since they may have taken over what a later one no longer had.
// To wait for them to finish would let two new disks, or one liar, hold it up for good.
func (l *Log) resumeRefill() {
	from, begun := l.state(rowRefill)
	if !begun || l.env.NoStore {
		return
	}
	if l.archiver.refills == nil {
		l.archiver.refills = map[core.HostID]*draw{}
	}
	draws := l.archiver.refills
	begin := func(keeper core.HostID) {
		d := &draw{Span: Span{From: from, Below: endOfTime}, last: draws[keeper] != nil, gaveAt: l.env.Now()}
		draws[keeper] = d
		l.env.After(0, func() { l.refillFrom(keeper, d, 0) })
	}
	keepers, all := l.keepers()
	done := func() bool {
		return all && !slices.ContainsFunc(keepers, func(keeper core.HostID) bool { return draws[keeper] == nil || !draws[keeper].ended() })
	}
	heardAll := done()
	for _, keeper := range keepers {
		if d := draws[keeper]; d == nil || (heardAll && d.unfinished && !d.last && len(keepers) > 1) {
			begin(keeper)
		}
	}
	if !done() {
		return
	}
	// With no whole archiver left, the voters' shares may be the last copies.
	whole := func(host core.HostID) bool { return draws[host] != nil && !draws[host].unfinished }
	span := Span{From: from, Below: endOfTime}
	var shares []*draw
	needsShares := l.mostCopiesOf(span) > 0 && !slices.ContainsFunc(l.trustedArchivers(), whole)
	if c := l.debt.comparison; needsShares && from >= l.archivedBelow() && c != nil && !c.hasBulk { // The voters may yet show a mark.
		return
	}
	if needsShares && from < l.archivedBelow() {
		for _, voter := range l.thoseInMesh(l.allSharers()) {
			if draws[voter] == nil {
				begin(voter)
			}
			shares = append(shares, draws[voter])
		}
	}
	if l.heardEveryShare(shares, l.copiesOf(span)) { // The silent are still asked.
		l.env.Disk.Delete(stateTable, l.key(rowRefill))
	}
}

// heardEveryShare reports whether all voters have shown their shares, or else the silent and those that may lack theirs are fewer than keep each outcome.
func (l *Log) heardEveryShare(draws []*draw, copies int) bool {
	silent, lacking := 0, 0
	for _, d := range draws {
		switch {
		case !d.ended() && l.env.Now() < d.gaveAt+drawWait:
			return false
		case !d.ended():
			silent++
		case d.unfinished || d.blank:
			lacking++
		}
	}
	return silent == 0 || silent+lacking < copies
}

func (l *Log) refillFrom(keeper core.HostID, r *draw, misses int) {
	switch {
	case l.archiver.refills[keeper] != r:
	case !l.archives():
		l.archiver.refills = nil
	case r.ended():
		l.resumeRefill()
	default:
		blame := l.refilling() && (misses >= blameAfter || (misses > 0 && l.peer(keeper).answered))
		l.copyPage(asking{to: keeper, blame: blame, bulk: true}, r.Span, pageStyle{}, func(p *page) {
			if p == nil || p.unjudged {
				l.env.After(backoff(misses), func() { l.refillFrom(keeper, r, misses+1) })
				l.resumeRefill()
				return
			}
			r.Below, r.unfinished, r.blank = p.reached, r.unfinished || p.refilling, r.blank || p.standing.intactIn == 0
			if len(p.records) > 0 {
				r.gaveAt = l.env.Now()
			}
			l.env.After(l.env.UntilSpare(), func() { l.refillFrom(keeper, r, 0) })
		})
	}
}
