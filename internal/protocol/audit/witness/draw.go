package witness

import (
	"bytes"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// poolFactor is how many nearby hosts there are for each witness to be drawn from.
// Audits cost a signed frame at every hop, so witnesses are near; the draw keeps a host from choosing them.
const poolFactor = 3

// Draw returns a host's witnesses. It depends on the manifest alone, and each manifest draws anew.
func Draw(m *manifest.Manifest, host core.HostID) []core.HostID {
	pool := candidates(m, host)
	return pool[:min(len(pool), m.Settings.Witnesses)]
}

// candidates returns the hosts nearest to one, in the order of the draw. Those
// after the witnesses stand in for any that are quarantined.
func candidates(m *manifest.Manifest, host core.HostID) []core.HostID {
	near := nearest(m, host, 1+poolFactor*m.Settings.Witnesses)
	lots := make(map[core.HostID]keys.Hash, len(near))
	for _, candidate := range near[1:] {
		w := wire.Writer(bytes.Clone(m.Hash[:]))
		wire.PutID(&w, host)
		wire.PutID(&w, candidate)
		lots[candidate] = m.Digest("witness", w)
	}
	slices.SortFunc(near[1:], func(a, b core.HostID) int {
		first, second := lots[a], lots[b]
		return bytes.Compare(first[:], second[:])
	})
	return near[1:]
}

// nearest returns so many hosts, beginning with one. It crosses a thin link only when thick ones lead no further, since checkpoints and replays could fill it.
func nearest(m *manifest.Manifest, host core.HostID, size int) []core.HostID {
	near, behindThin := []core.HostID{host}, []core.HostID(nil)
	add := func(next core.HostID) {
		if len(near) < size && !slices.Contains(near, next) {
			near = append(near, next)
		}
	}
	for i := 0; i < len(near) && len(near) < size; i++ {
		for _, next := range m.Neighbours(near[i]) {
			if m.Line(near[i], next).Thin() {
				behindThin = append(behindThin, next)
			} else {
				add(next)
			}
		}
		for ; i+1 == len(near) && len(behindThin) > 0; behindThin = behindThin[1:] {
			add(behindThin[0])
		}
	}
	return near
}

// witnesses returns a host's witnesses, with stand-ins for those that this host knows to be quarantined.
func (w *Witness) witnesses(host core.HostID) []core.HostID {
	if w.drawn[host] == nil {
		pool := slices.DeleteFunc(candidates(w.env.Manifest(), host), w.env.Standing.Quarantined)
		w.drawn[host] = pool[:min(len(pool), w.env.Manifest().Settings.Witnesses)]
	}
	return w.drawn[host]
}
