package presence

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/incarnation"
	"github.com/quarantine-mesh/qmesh/internal/format/siem"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// alarmTable maps a host to its latest twin alarm, and the same key with one more byte to its first.
// Followed by a key that the host has replaced, it maps to the latest about that key.
const alarmTable core.Table = "twins"

const (
	// maxTwinEvidence holds two of the largest ballots.
	maxTwinEvidence = 9 << 10
	// alarmGap limits how often one host's twins are reported.
	alarmGap = 10 * time.Second
	// lingering is how long a shut-out incarnation must go on sending before its
	// neighbour reports it. Its connection is ended halfway.
	lingering = 2 * time.Second
	// straggling is how much longer frames may take to arrive than they took to send.
	straggling = 400 * time.Millisecond
)

// mayLinger is lingering, or less for an incarnation that began just before the next, since it had no longer than that to send.
// The numbers are the clock's milliseconds, except that one above the last says nothing of time.
func mayLinger(older, newer core.Incarnation) time.Duration {
	apart := newer.Number - older.Number
	if apart == 1 || apart > uint64(lingering.Milliseconds()) {
		return lingering
	}
	return min(lingering, time.Duration(apart)*time.Millisecond+straggling)
}

// Twin is an alarm that this host holds.
type Twin struct {
	incarnation.Twin
	// Received is when this host learned of it, by its own wall clock.
	Received time.Time
	// Bygone says that its key was out of use when this incarnation learned of it.
	Bygone bool
}

// Compare implements core.Presence.
func (p *Presence) Compare(a, b *core.Statement) {
	if proof, ok := tally.Conflict(a, b); ok {
		p.env.Standing.Report(proof)
	}
	if a.Incarnation.Compare(b.Incarnation) > 0 {
		a, b = b, a
	}
	if a.Host == b.Host && a.Incarnation != b.Incarnation && incarnation.SameSlot(a, b) {
		p.raise(incarnation.TwinEvidence(incarnation.TwinSameSlot, a, b))
	}
}

// RepeatedTwin implements core.Presence.
func (p *Presence) RepeatedTwin(host core.HostID) bool {
	e := p.entry(host)
	return e.first != nil && repeats(e.first.Newer, e.twin.Older)
}

// repeats tells two accidents from one, which can raise several alarms that share an incarnation.
func repeats(firstNewer, latestOlder core.Incarnation) bool {
	return latestOlder.Compare(firstNewer) > 0
}

// Twins returns the latest alarm about each key that has one, oldest first.
func (p *Presence) Twins() []*Twin { return slices.Clone(p.twins) }

// Twin returns the latest alarm about a host, or nil.
func (p *Presence) Twin(host core.HostID) *Twin {
	if e := p.known(host); e != nil {
		return e.twin
	}
	return nil
}

func (p *Presence) loadAlarms() {
	p.env.Disk.Scan(alarmTable, nil, func(_, value []byte) bool {
		r := wire.NewReader(value)
		received := time.UnixMilli(r.Int())
		if twin, err := incarnation.VerifyTwin(p.env.Chain, r.Rest()); err == nil {
			p.hold(&Twin{*twin, received, !p.env.Manifest().Trusts(twin.Host, twin.Key)})
		}
		return true
	})
	slices.SortStableFunc(p.twins, func(a, b *Twin) int { return a.Received.Compare(b.Received) })
}

// hold keeps an alarm if it is its host's first or latest, or the only one about its key. A conclusive one replaces any other.
func (p *Presence) hold(twin *Twin) {
	e, present := p.entry(twin.Host), twin.Key == p.env.Manifest().Hosts[twin.Host].Key
	conclusive := twin.Kind.Conclusive() && present
	sameKey := func(t *Twin) bool { return t.Key == twin.Key }
	if e.twin == nil || present && (e.first == nil || conclusive && twin.Newer.Compare(e.twin.Newer) > 0) {
		p.twins = append(slices.DeleteFunc(p.twins, sameKey), twin)
		e.twin = twin
	} else if at := slices.IndexFunc(p.twins, sameKey); at < 0 {
		p.twins = append(p.twins, twin)
	} else if twin.Kind.Conclusive() && !p.twins[at].Kind.Conclusive() {
		if p.twins[at] = twin; sameKey(e.twin) {
			e.twin = twin
		}
	}
	if conclusive && (e.first == nil || twin.Newer.Compare(e.first.Newer) < 0) {
		e.first = twin
	}
}

// wantsAlarm reports whether evidence would be news. It checks no signature.
func (p *Presence) wantsAlarm(evidence []byte) bool {
	r := wire.NewReader(evidence)
	kind, older, newer := incarnation.TwinKind(r.Byte()), core.ReadStatement(r, ""), core.ReadStatement(r, "")
	if r.Finish() != nil || len(evidence) > maxTwinEvidence {
		return false
	}
	if !p.current(&newer) {
		return kind.Conclusive() && p.lacksFormerAlarm(&newer)
	}
	e := p.entry(newer.Host)
	switch {
	case p.env.Standing.Quarantined(newer.Host):
		return false
	case e.twin == nil || e.twin.Key != p.env.Manifest().Hosts[newer.Host].Key || e.first == nil && kind.Conclusive():
		return true
	case e.first != nil && !kind.Conclusive():
		return false
	case e.first != nil && !p.RepeatedTwin(newer.Host) && (repeats(e.first.Newer, older.Incarnation) || repeats(newer.Incarnation, e.twin.Older)):
		return true
	}
	return newer.Incarnation.Compare(e.twin.Newer) > 0 && p.env.Now() >= e.nextAlarm
}

// raise checks, stores and reports an alarm, and passes it on if others can check it too.
func (p *Presence) raise(evidence []byte) {
	if !p.wantsAlarm(evidence) {
		return
	}
	verified, err := incarnation.VerifyTwin(p.env.Chain, evidence)
	if err != nil {
		return
	}
	if !p.env.Manifest().Trusts(verified.Host, verified.Key) {
		p.keepFormerAlarm(verified)
		return
	}
	twin := &Twin{Twin: *verified, Received: p.env.Wall()}
	e := p.entry(twin.Host)
	key := alarmKey(twin.Host)
	if e.twin != nil && e.twin.Key != twin.Key {
		p.storeAlarm(slices.Concat(key, e.twin.Key[:]), e.twin)
	}
	p.hold(twin)
	e.nextAlarm = p.env.Now() + alarmGap
	p.storeAlarm(key, e.twin)
	if e.first != nil {
		p.storeAlarm(append(slices.Clip(key), 0), e.first)
		p.exchange.spread(twin.Host, itemLatestAlarm)
		p.exchange.spread(twin.Host, itemFirstAlarm)
	}
	p.env.Log.Warn("twin alarm", siem.Twin.By(p.env.Manifest().Hosts[twin.Host].Name), "alarm", twin.Explain(p.env.Chain))
	p.Alarmed.Fire(twin)
}

func alarmKey(host core.HostID) []byte { return binary.BigEndian.AppendUint64(nil, uint64(host)) }

func (p *Presence) storeAlarm(key []byte, twin *Twin) {
	var value wire.Writer
	value.Int(twin.Received.UnixMilli())
	value.Raw(twin.Evidence)
	p.env.Disk.Put(alarmTable, key, value)
}
