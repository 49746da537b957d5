// Package junction floods small signed bundles cheaply. Only the manifest's junctions check them and drop
// repeats. Between junctions they travel as ordinary routed packets, many to a packet, which the hosts
// of a chain relay unread. A bundle reaches each host that it is for if any honest path does.
package junction

import (
	"bytes"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/pace"
)

const (
	// batchGap is the time between a junction's batches. The first after a pause waits for nothing.
	batchGap = 8 * time.Millisecond
	// maxBatch bounds the signatures that are checked at once, and so what one forgery can spoil.
	maxBatch = 128
	// A largeBatch is checked beside the loop, where a busy junction has a thread for it. A smaller one is not worth the wake-ups.
	largeBatch = 8
	// allowanceDepth is how much of an origin's allowance may come at once.
	allowanceDepth = 2 * time.Second
	// forgeryCost is how long an inlet's bundles are ignored after a forgery, and forgeryDepth how much of that is let off.
	forgeryCost, forgeryDepth = 50 * time.Millisecond, 500 * time.Millisecond
)

// Reader is the core whose payloads the bundles hold.
type Reader interface {
	// For appends the hosts that may still want something of a payload, whose signature may not have been checked.
	For(payload []byte, hosts []core.HostID) []core.HostID
	// Take is given a payload that is for this host, with the batch by which its origin signed it.
	Take(batch *core.Statement, payload []byte)
}

// Stats counts the bundles of other hosts since this one started.
type Stats struct {
	// Checked had their signatures checked, and the Forged ones failed. Limited were over an allowance.
	Checked, Forged, Limited uint64
	// Trusted were passed on unchecked, for the checks of so many Waybills.
	Trusted, Waybills uint64
}

// Flooder is one host's part in the flood.
type Flooder struct {
	env    *core.Env
	reader Reader
	stats  Stats
	mesh   mesh

	sequence uint64
	origins  map[core.HostID]*origin
	// held has the bundles that wait for their check or for a link, and arrived those since the last batch.
	held    map[name]*bundle
	arrived []*bundle
	// unchecked wait for a check of their own.
	unchecked []*bundle
	waryUntil time.Duration
	// repeats has the packets since the last batch that held a copy of a waiting bundle. They are read again
	// if a forger's bundles go unchecked, or it could stop any bundle by sending it first.
	repeats []*parcel
	skipped bool
	// checking says that a job is checking a batch.
	checking bool
	// backlog has the ways with bundles that wait.
	backlog []*way
	alarm   *core.Alarm
	nextAt  time.Duration

	// Buffers that are used again.
	hosts    []core.HostID
	sums     []keys.Hash
	shipment shipment
}

// origin is which of a host's bundles have been verified.
type origin struct {
	incarnation core.Incarnation
	seen        pace.Window
	newest      uint64
	// spent is its allowance on all ways together, which is as much as the next junction takes from this one.
	spent pace.Allowance
	// Bundles that are taken on trust may be forged, so they have a record and an allowance of their own.
	unchecked [maxUnchecked]unchecked
	trusted   pace.Allowance
}

type name struct {
	origin   core.HostID
	sequence uint64
}

type bundle struct {
	block.Bundle
	// batch is set from its check on.
	batch core.Statement
	sum   keys.Hash
	// hosts wanted it when it came, in the parcel and at the offset in that one's payload.
	hosts  []core.HostID
	parcel *parcel
	offset int
	at     time.Duration
	// It may be listed in the cited waybill of its sender, and in an earlier one of the junction before that.
	cited, earlier *block.Waybill
	// trusted says that it was spread unchecked, and so never leaves without the cited waybill.
	trusted bool
	// came holds the chains whose far ends have sent it, and queued counts the ways that it waits for.
	came   []*way
	queued int
}

func (b *bundle) mark() block.Mark { return block.Mark(b.sum[:]) }

func (b *bundle) name() name { return name{b.Host, b.Sequence} }

// New makes a flooder that receives on env's PortBundles.
func New(env *core.Env, reader Reader) *Flooder {
	f := &Flooder{env: env, reader: reader, origins: core.PerKey[*origin](env), held: map[name]*bundle{}}
	f.alarm = core.NewAlarm(env, func() {})
	env.Ports[core.PortBundles] = f.receive
	env.Idle.Watch(f.runIfDue)
	env.Started.Watch(f.prepare)
	env.ManifestChanged.Watch(f.prepare)
	return f
}

// Stats returns the counts so far.
func (f *Flooder) Stats() Stats { return f.stats }

// Flood signs a payload and its ballots' leaves, at most block.MaxBundlePayload together, and floods them. The caller keeps to core.BundleGap.
func (f *Flooder) Flood(leaves, payload []byte) {
	f.sequence++
	b := &bundle{at: f.env.Now()}
	b.Read(wire.NewReader(block.NewBundle(f.env.Author(), f.sequence, leaves, payload)))
	b.sum, b.hosts = keys.Sum(b.Raw), f.reader.For(payload, nil)
	f.spread(b)
}

// receive keeps a packet's new bundles for the next batch. It does only what is cheap.
func (f *Flooder) receive(packet core.Packet) {
	if packet.Flooded || len(packet.Payload) > block.MaxParcel {
		return
	}
	now, by := f.env.Now(), f.fit().wayOf(packet.Path)
	if by.forgeries.Debt(now) > forgeryDepth {
		return
	}
	var next block.Bundle
	p, known := &parcel{Packet: packet, by: by}, len(f.arrived)
	f.sums = f.sums[:0]
	for r := p.Read(p.Payload); r.Left() > 0; {
		offset := r.Offset()
		next.Read(r)
		if r.Err() != nil || next.Host != p.Origin && !p.isSigned() {
			break
		}
		held := f.held[name{next.Host, next.Sequence}]
		if held == nil || !bytes.Equal(held.Raw, next.Raw) {
			f.sums = append(f.sums, keys.Sum(next.Raw))
			f.keepIfNews(&next, &f.sums[len(f.sums)-1], p, offset, now)
			continue
		}
		f.sums = append(f.sums, held.sum)
		held.cameBy(by)
		if n := len(f.repeats); held.queued == 0 && (n == 0 || f.repeats[n-1] != p) {
			f.repeats = append(f.repeats, p)
		}
	}
	p.cite(f.arrived[known:], f.sums)
}

// cameBy spares a chain a bundle that its far end has sent. From anywhere else, a liar could have rushed it past that end.
func (b *bundle) cameBy(w *way) {
	if w.toJunction && !slices.Contains(b.came, w) {
		b.came = append(b.came, w)
	}
}

func (f *Flooder) keepIfNews(read *block.Bundle, sum *keys.Hash, p *parcel, offset int, now time.Duration) {
	o := f.origins[read.Host]
	if o != nil && f.mesh.isSpent(read, o) {
		return
	}
	if o != nil && o.unchecked[read.Sequence%maxUnchecked].mark == block.Mark(sum[:]) || read.Host == f.env.Self || f.env.Standing.Quarantined(read.Host) {
		return
	}
	if p.by.spent[read.Host].Debt(now) >= allowanceDepth {
		f.stats.Limited++
		return
	}
	if f.hosts = f.reader.For(read.Payload, f.hosts[:0]); len(f.hosts) == 0 {
		return
	}
	b := &bundle{Bundle: *read, sum: *sum, hosts: slices.Clone(f.hosts), parcel: p, offset: offset, at: now}
	b.cameBy(p.by)
	f.held[b.name()], f.arrived = b, append(f.arrived, b)
}

func (f *Flooder) hasWork() bool { return len(f.arrived)+len(f.unchecked)+len(f.backlog) > 0 }

func (f *Flooder) runIfDue() {
	if !f.hasWork() {
		return
	}
	if now := f.env.Now(); now >= f.nextAt {
		f.nextAt = now + batchGap
		f.unchecked = append(f.unchecked, f.takeOnTrust(f.arrived, now)...)
		clear(f.arrived)
		f.arrived = f.arrived[:0]
		if due := f.unchecked; !f.checking {
			f.unchecked = nil
			f.check(due, len(f.repeats))
		}
		f.sendAll()
	}
	if f.hasWork() {
		f.alarm.By(f.nextAt)
	}
}

// release forgets a bundle, unless a way still waits to carry it.
func (f *Flooder) release(b *bundle) {
	if b.queued == 0 && f.held[b.name()] == b {
		delete(f.held, b.name())
	}
}
