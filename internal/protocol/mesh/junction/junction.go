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
	largeBatch = 48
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
}

// Flooder is one host's part in the flood.
type Flooder struct {
	env    *core.Env
	reader Reader
	stats  Stats
	mesh   mesh

	sequence uint64
	origins  map[core.HostID]*origin
	// held has the bundles that wait for their check or for a link, and unchecked the former in order.
	held      map[name]*bundle
	unchecked []*bundle
	// repeats has the packets since the last batch that held a copy of a waiting bundle. They are read again
	// if a forger's bundles go unchecked, or it could stop any bundle by sending it first.
	repeats []*core.Packet
	skipped bool
	// checking says that a job is reading checks.
	checking bool
	// backlog has the ways with bundles that wait.
	backlog []*way
	alarm   *core.Alarm
	nextAt  time.Duration

	// Buffers that are used again.
	hosts  []core.HostID
	checks []keys.Signed
	packet []byte
}

// origin is which of a host's bundles have been verified.
type origin struct {
	incarnation core.Incarnation
	seen        pace.Window
	// spent is its allowance on all ways together, which is as much as the next junction takes from this one.
	spent pace.Allowance
}

type name struct {
	origin   core.HostID
	sequence uint64
}

type bundle struct {
	block.Bundle
	// batch is set from its check on.
	batch core.Statement
	// by is how it came, in the packet and at the offset in that one's payload.
	by     *way
	packet *core.Packet
	offset int
	at     time.Duration
	// came holds the chains whose far ends have sent it, and queued counts the ways that it waits for.
	came   []*way
	queued int
}

func (b *bundle) name() name { return name{b.Host, b.Sequence} }

// New makes a flooder that receives on env's PortBundles.
func New(env *core.Env, reader Reader) *Flooder {
	f := &Flooder{env: env, reader: reader, origins: core.PerKey[*origin](env), held: map[name]*bundle{}}
	f.alarm = core.NewAlarm(env, func() {})
	env.Ports[core.PortBundles] = f.receive
	env.Idle.Watch(f.runIfDue)
	return f
}

// Stats returns the counts so far.
func (f *Flooder) Stats() Stats { return f.stats }

// Flood signs a payload and its ballots' leaves, at most block.MaxBundlePayload together, and floods them. The caller keeps to core.BundleGap.
func (f *Flooder) Flood(leaves, payload []byte) {
	f.sequence++
	b := &bundle{at: f.env.Now()}
	b.Read(wire.NewReader(block.NewBundle(f.env.Author(), f.sequence, leaves, payload)))
	f.hosts = f.reader.For(payload, f.hosts[:0])
	f.spread(b, f.hosts)
}

// receive keeps a packet's new bundles for the next batch. It does only what is cheap.
func (f *Flooder) receive(p core.Packet) {
	if p.Flooded || len(p.Payload) > block.MaxBundles {
		return
	}
	now, by := f.env.Now(), f.fit().wayOf(p.Path)
	if by.forgeries.Debt(now) > forgeryDepth {
		return
	}
	var next block.Bundle
	for r := wire.NewReader(p.Payload); r.Left() > 0; {
		offset := r.Offset()
		next.Read(r)
		if r.Err() != nil {
			return
		}
		held := f.held[name{next.Host, next.Sequence}]
		switch {
		case held != nil && bytes.Equal(held.Raw, next.Raw):
			held.cameBy(by)
			if n := len(f.repeats); held.queued == 0 && (n == 0 || f.repeats[n-1] != &p) {
				f.repeats = append(f.repeats, &p)
			}
		case f.isNews(&next, by, now):
			b := &bundle{Bundle: next, by: by, packet: &p, offset: offset, at: now}
			b.cameBy(by)
			f.held[b.name()], f.unchecked = b, append(f.unchecked, b)
		}
	}
}

// cameBy spares a chain a bundle that its far end has sent. From anywhere else, a liar could have rushed it past that end.
func (b *bundle) cameBy(w *way) {
	if w.toJunction && !slices.Contains(b.came, w) {
		b.came = append(b.came, w)
	}
}

func (f *Flooder) isNews(b *block.Bundle, by *way, now time.Duration) bool {
	if o := f.origins[b.Host]; o != nil && f.mesh.isSpent(b, o) {
		return false
	}
	if b.Host == f.env.Self || f.env.Standing.Quarantined(b.Host) {
		return false
	}
	if by.spent[b.Host].Debt(now) >= allowanceDepth {
		f.stats.Limited++
		return false
	}
	f.hosts = f.reader.For(b.Payload, f.hosts[:0])
	return len(f.hosts) > 0
}

func (f *Flooder) runIfDue() {
	if len(f.unchecked)+len(f.backlog) == 0 {
		return
	}
	if now := f.env.Now(); now >= f.nextAt {
		f.nextAt = now + batchGap
		if due := f.unchecked; !f.checking {
			f.unchecked = nil
			f.check(due, len(f.repeats))
		}
		f.sendAll()
	}
	if len(f.unchecked)+len(f.backlog) > 0 {
		f.alarm.By(f.nextAt)
	}
}

// check verifies bundles together, but for those of a sender that has lied. So many of the repeats had come when they were due.
func (f *Flooder) check(due []*bundle, repeats int) {
	for len(due) > 0 {
		size := 1
		for size < min(len(due), maxBatch) && !f.doubts(due[0].by) && !f.doubts(due[size].by) {
			size++
		}
		batch, suite := f.screen(due[:size]), f.env.Manifest().Suite
		due = due[size:]
		if len(batch) < largeBatch {
			f.judge(batch, suite.VerifyBatch(f.checks))
			continue
		}
		var verdicts []bool
		f.checking = true
		f.env.Work(core.Urgent, func() { verdicts = suite.VerifyBatch(f.checks) }, func() {
			f.checking = false
			f.judge(batch, verdicts)
			f.check(due, repeats)
			f.sendAll()
		})
		return
	}
	again, skipped := f.repeats, f.skipped
	f.repeats, f.skipped = slices.Clone(again[repeats:]), false
	for i := 0; skipped && i < len(again); i++ {
		f.receive(*again[i])
	}
}

func (f *Flooder) doubts(w *way) bool {
	return w.forgeries != 0 || len(w.path) > 0 && f.env.Standing.Quarantined(w.end())
}

// screen returns the bundles that are worth a check, and puts those in checks.
func (f *Flooder) screen(batch []*bundle) []*bundle {
	now := f.env.Now()
	f.checks = f.checks[:0]
	return slices.DeleteFunc(batch, func(b *bundle) bool {
		if b.by.forgeries.Debt(now) > forgeryDepth {
			f.skipped = true
			f.release(b)
			return true
		}
		b.batch = b.Statement()
		signed, err := b.batch.Signed(f.env.Chain)
		if err != nil {
			f.blame(b, now)
		}
		if err != nil || !f.env.Manifest().Trusts(b.Host, signed.Key) { // Nobody would pay for the check of a retired key.
			f.release(b)
			return true
		}
		f.checks = append(f.checks, signed)
		return false
	})
}

func (f *Flooder) judge(batch []*bundle, verdicts []bool) {
	m, now := f.env.Manifest(), f.env.Now()
	f.stats.Checked += uint64(len(batch))
	for i, b := range batch {
		f.release(b)
		if !verdicts[i] {
			f.blame(b, now)
		} else if m.Trusts(b.Host, f.checks[i].Key) {
			f.admit(b, now)
		}
	}
}

// blame charges a forgery to the way that it came by, and has its sender convicted. That fails
// only if a relay has spoilt the packet's source, which could as well have dropped the packet.
func (f *Flooder) blame(b *bundle, now time.Duration) {
	f.stats.Forged++
	told := b.by.forgeries.Debt(now) > forgeryDepth
	b.by.forgeries.Spend(now, forgeryCost)
	if !told && !f.env.Standing.Quarantined(b.packet.Origin) {
		f.env.Standing.Report(block.ForgedBundle(b.packet.Source, b.packet.Raw, b.offset))
	}
}

// admit delivers and spreads a bundle whose signature is good. Only now does it count as seen, or cost its origin anything.
func (f *Flooder) admit(b *bundle, now time.Duration) {
	spent, price := b.by.spent[b.Host], f.mesh.price(len(b.Raw))
	spent.Spend(now, price)
	b.by.spent[b.Host] = spent
	o := f.origins[b.Host]
	if o == nil {
		o = &origin{}
		f.origins[b.Host] = o
	}
	if f.mesh.isSpent(&b.Bundle, o) {
		return
	}
	if b.Incarnation != o.incarnation {
		*o = origin{incarnation: b.Incarnation, spent: o.spent}
	}
	o.seen.Add(b.Sequence)
	if !f.env.Presence.Observe(&b.batch) {
		return
	}
	f.hosts = f.reader.For(b.Payload, f.hosts[:0])
	mine := slices.Contains(f.hosts, f.env.Self)
	// A host that is no junction is sent others' bundles only by one that has another manifest, and then stands in.
	if len(f.hosts) > 0 && (f.mesh.isJunction || !mine) {
		if o.spent.Debt(now) < allowanceDepth {
			o.spent.Spend(now, price)
			f.spread(b, f.hosts)
		} else {
			f.stats.Limited++
		}
	}
	if mine {
		f.reader.Take(&b.batch, b.Payload)
	}
}

// release forgets a bundle, unless a way still waits to carry it.
func (f *Flooder) release(b *bundle) {
	if b.queued == 0 && f.held[b.name()] == b {
		delete(f.held, b.name())
	}
}
