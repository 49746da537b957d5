package watch

import (
	"maps"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/route"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/scope"
	"github.com/quarantine-mesh/qmesh/internal/protocol/pace"
)

// What only people need to know is flooded through its origin's part of the mesh, and no further. A host that somebody is looking at
// floods a question, and is then a watcher: whoever has anything to say sends it a signed copy, by the way that the question came.
// The watcher signs a receipt. With none, the copy is flooded through the whole mesh, so no relay can keep news from it.

const (
	purposeCopy, purposeReceipt keys.Purpose = "copy for a watcher", "watcher's receipt"

	// A watcher asks again each askGap, and is served for watchedFor after that.
	askGap, watchedFor = 30 * time.Second, 100 * time.Second
	// With more than maxWatchers, a host floods the whole mesh instead.
	maxWatchers = 8
	// A host begins anew for one watcher once in anewGap, and for all of them once in anyAnewGap, after bursts.
	anewGap, anewBurst, anyAnewGap, anyAnewBurst = 20 * time.Second, 3, time.Second, 16
	// First answers are spread over spreadPerHost for each host of the mesh.
	spreadPerHost = 200 * time.Microsecond
	// A receipt may take receiptWait beyond its links' declared times. Audits wait at each hop, so copies and receipts go as messages.
	receiptWait = time.Second
)

// topic is one kind of thing that a host tells.
type topic struct {
	// all returns packets with all that this host has to say of it now.
	all func() [][]byte
	// gap is the pace of its floods through the whole mesh, after a burst. owed says that one is due.
	gap   func() time.Duration
	burst int
	wide  pace.Allowance
	owed  bool
}

type watcher struct {
	// nonce is that of its question, or 0 if it may have missed something.
	nonce, serial uint64
	path          core.Path
	until         time.Duration
}

// audience is who watches this host from afar.
type audience struct {
	watchers map[core.HostID]*watcher
	anew     pace.Allowances[core.HostID]
	anyAnew  pace.Allowance
	// unreceipted holds the watcher of each copy that is on its way, by the copy's number.
	unreceipted map[uint64]core.HostID
}

var atHome, everywhere = block.Course{Bound: block.AtHome}, block.Course{}

// hearers counts the hosts that a flood of this one's is for, and reports whether those are all.
func (w *Watch) hearers(course *block.Course) (count int, all bool) {
	m := w.env.Manifest()
	ring, all := scope.Of(m).Course(w.env.Self, course), true
	for id := range core.HostID(len(m.Hosts)) {
		if ring.Has(id) {
			count++
		} else if m.Active(id) {
			all = false
		}
	}
	return count, all
}

// tell floods a packet, and has the watchers told too. It reports whether the packet left.
func (w *Watch) tell(t *topic, course block.Course, packet []byte) bool {
	_, all := w.hearers(&course)
	if all {
		course = everywhere
	}
	if !w.env.Net.Cast(course, core.PortWatch, core.ClassAudit, packet) && (all || w.Isolated()) {
		return false
	}
	switch {
	case all:
	case len(w.audience.watchers) > maxWatchers:
		t.owed = true
	default:
		for _, host := range slices.Sorted(maps.Keys(w.audience.watchers)) {
			w.sendCopy(t, host, packet)
		}
	}
	return true
}

func (w *Watch) sendCopy(t *topic, host core.HostID, packet []byte) {
	a, number := &w.audience, w.env.Rand.Uint64()
	to := a.watchers[host]
	if to.nonce == 0 {
		t.owed = true
		return
	}
	var body wire.Writer
	body.Fixed64(to.nonce)
	body.Fixed64(number)
	body.Raw(packet)
	w.sendSigned(to.path, kindCopy, purposeCopy, body)
	a.unreceipted[number] = host
	w.env.After(receiptWait+route.RoundTrip(w.env.Manifest(), to.path), func() {
		if _, still := a.unreceipted[number]; still {
			delete(a.unreceipted, number)
			to.nonce, t.owed = 0, true
			w.floodOwed()
		}
	})
}

func (w *Watch) sendSigned(path core.Path, kind byte, purpose keys.Purpose, body []byte) {
	statement, packet := w.env.Sign(purpose, body), wire.Writer{kind}
	statement.Put(&packet)
	w.env.Net.Send(path, core.PortWatch, core.ClassMessage, packet)
}

func (w *Watch) takeReceipt(p core.Packet) {
	s, err := core.DecodeStatement(p.Payload[1:], purposeReceipt)
	number := wire.NewReader(s.Body).Fixed64()
	if host, awaited := w.audience.unreceipted[number]; err == nil && awaited && host == s.Host && w.mayCheck(p) && s.VerifyCurrent(w.env.Chain) == nil {
		delete(w.audience.unreceipted, number)
	}
}

// floodOwed also lets go of the watchers that have ceased to ask, or to run.
func (w *Watch) floodOwed() {
	now := w.env.Now()
	maps.DeleteFunc(w.audience.watchers, func(host core.HostID, to *watcher) bool { return to.until < now || !w.Running(host) })
	for _, t := range w.topics() {
		if !t.owed || !t.wide.Take(now, t.gap(), t.burst) {
			continue
		}
		t.owed = false
		for _, packet := range t.all() {
			t.owed = !w.env.Net.Flood(nil, core.PortWatch, core.ClassMessage, packet) || t.owed
		}
	}
}

func (w *Watch) topics() []*topic { return []*topic{&w.reportTopic, &w.summaryTopic, &w.sightingTopic} }

func (w *Watch) spread() time.Duration {
	return spreadPerHost * time.Duration(len(w.env.Manifest().Hosts))
}

func (w *Watch) takeQuestion(p core.Packet, r *wire.Reader) {
	a, now, nonce, serial := &w.audience, w.env.Now(), r.Fixed64(), r.Uint()
	if r.Finish() != nil || nonce == 0 {
		return
	}
	to := core.Entry(a.watchers, p.Origin)
	to.path, to.until = p.Path.Reversed(), now+watchedFor
	if to.nonce == nonce && to.serial == serial || !a.anew.Take(p.Origin, now, anewGap, anewBurst) {
		return
	}
	if to.nonce, to.serial = nonce, serial; !a.anyAnew.Take(now, anyAnewGap, anyAnewBurst) {
		to.nonce = 0
	}
	w.env.After(time.Duration(w.env.Rand.Int64N(int64(w.spread()))), func() {
		for _, t := range w.topics() {
			for _, packet := range t.all() {
				if a.watchers[p.Origin] == to {
					w.sendCopy(t, p.Origin, packet)
				}
			}
		}
	})
}
