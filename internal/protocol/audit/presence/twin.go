package presence

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/incarnation"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// alarmTable maps a host to its latest twin alarm.
const alarmTable core.Table = "twins"

const (
	// maxTwinEvidence holds two of the largest ballots.
	maxTwinEvidence = 8 << 10
	// alarmGap limits how often one host's twins are reported.
	alarmGap = 10 * time.Second
	// lingering is how long a shut-out incarnation must go on sending before its
	// neighbour reports it. Frames that were in flight at a restart arrive sooner.
	lingering = 2 * time.Second
)

// Twin is an alarm that this host holds.
type Twin struct {
	incarnation.Twin
	// Received is when this host learned of it, by its own wall clock.
	Received time.Time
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
func (p *Presence) RepeatedTwin(host core.HostID) bool { return p.entry(host).repeated }

// Twins returns the latest alarm about each host that has one, oldest first.
func (p *Presence) Twins() []*Twin { return slices.Clone(p.twins) }

// Twin returns the latest alarm about a host, or nil.
func (p *Presence) Twin(host core.HostID) *Twin {
	if e := p.hosts[host]; e != nil {
		return e.twin
	}
	return nil
}

func (p *Presence) loadAlarms() {
	p.env.Disk.Scan(alarmTable, nil, func(_, value []byte) bool {
		r := wire.NewReader(value)
		received := time.UnixMilli(r.Int())
		if twin, err := incarnation.VerifyTwin(p.env.Chain, r.Rest()); err == nil {
			held := &Twin{*twin, received}
			p.entry(twin.Host).twin, p.twins = held, append(p.twins, held)
		}
		return true
	})
	slices.SortStableFunc(p.twins, func(a, b *Twin) int { return a.Received.Compare(b.Received) })
}

// wantsAlarm reports whether evidence would be news. It checks no signature.
func (p *Presence) wantsAlarm(evidence []byte) bool {
	r := wire.NewReader(evidence)
	kind, _, newer := incarnation.TwinKind(r.Byte()), core.ReadStatement(r, ""), core.ReadStatement(r, "")
	if r.Finish() != nil || len(evidence) > maxTwinEvidence || !p.current(&newer) {
		return false
	}
	e := p.entry(newer.Host)
	if e.twin == nil || e.twin.Key != e.key || !e.twin.Kind.Conclusive() && kind.Conclusive() {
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
	twin := &Twin{*verified, p.env.Wall()}
	e := p.entry(twin.Host)
	p.twins = append(slices.DeleteFunc(p.twins, func(t *Twin) bool { return t == e.twin }), twin)
	e.repeated = e.twin != nil && e.twin.Key == e.key && e.twin.Kind.Conclusive()
	e.twin, e.nextAlarm = twin, p.env.Now()+alarmGap

	var key, value wire.Writer
	key.Fixed64(uint64(twin.Host))
	value.Int(twin.Received.UnixMilli())
	value.Raw(twin.Evidence)
	p.env.Disk.Put(alarmTable, key, value)

	p.env.Log.Warn("twin alarm", "alarm", twin.Explain(p.env.Chain))
	if twin.Kind.Conclusive() {
		p.gossip.spreadAlarm(twin.Host)
	}
	p.Alarmed.Fire(twin)
}
