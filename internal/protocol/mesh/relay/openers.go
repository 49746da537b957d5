package relay

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// An outgoing opener goes on until its term is handed over, which a relay never learns. So a host keeps the share of the most that it has opened for.

// formerManifests bounds the old manifests that a host rebuilds for that when it starts.
const formerManifests = 4

type openers struct {
	// slots has the most that each host has opened for in a second, in the manifests up to read.
	slots map[core.HostID]float64
	read  uint64
}

// SlotsOf returns how many slots a second a host may be opening.
func (r *Relay) SlotsOf(host core.HostID) float64 {
	o, m := &r.floods.openers, r.env.Manifest()
	if o.read == m.Number {
		return o.slots[host]
	}
	if o.slots == nil {
		o.slots = map[core.HostID]float64{}
	}
	for _, number := range lastOfTerms(r.env.Chain) {
		if number <= o.read {
			continue
		}
		if former, err := r.env.Chain.At(number); err == nil {
			o.note(former)
		}
	}
	o.note(m)
	o.read = m.Number
	return o.slots[host]
}

func (o *openers) note(m *manifest.Manifest) {
	slots := map[core.HostID]float64{}
	for i := range m.Authorities {
		if a := &m.Authorities[i]; !a.Retired {
			for _, host := range a.Openers {
				slots[host] += core.SlotRate(a)
				o.slots[host] = max(o.slots[host], slots[host])
			}
		}
	}
}

// lastOfTerms returns the newest few manifests after which some authority began a new term.
func lastOfTerms(chain *manifest.Chain) (numbers []uint64) {
	for id := range chain.Latest().Authorities {
		for i, term := range chain.Terms(manifest.AuthorityID(id)) {
			if i > 0 {
				numbers = append(numbers, term-1)
			}
		}
	}
	slices.Sort(numbers)
	numbers = slices.Compact(numbers)
	return numbers[max(0, len(numbers)-formerManifests):]
}
