package presence

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/incarnation"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// An alarm about a key that has been replaced or revoked is part of the record, so all hosts keep one for each such key.
// Whoever holds that key could make one at any later time, so it is no news of its host.

// formerAlarms yields the conclusive ones that are held.
func (p *Presence) formerAlarms(yield func(*Twin) bool) {
	for _, twin := range p.twins {
		if twin.Kind.Conclusive() && !p.env.Manifest().Trusts(twin.Host, twin.Key) && !yield(twin) {
			return
		}
	}
}

// lacksFormerAlarm reports whether a statement claims a key that its host has had, and about which none is held.
func (p *Presence) lacksFormerAlarm(s *core.Statement) bool {
	key, active, _ := p.env.Chain.KeyAt(s.Manifest, s.Host) // Nobody is active in an unknown manifest.
	return active && !slices.ContainsFunc(p.twins, func(t *Twin) bool { return t.Key == key && t.Kind.Conclusive() })
}

func (p *Presence) keepFormerAlarm(verified *incarnation.Twin) {
	twin := &Twin{*verified, p.env.Wall(), true}
	p.hold(twin)
	p.storeAlarm(slices.Concat(alarmKey(twin.Host), twin.Key[:]), twin)
	p.exchange.gossip.Spread(itemKey(twin.Host, itemFormerAlarm, twin.Key))
	p.env.Log.Info("learned of a twin alarm about a key that is no longer in use", "alarm", twin.Explain(p.env.Chain))
	p.Recalled.Fire(twin)
}
