package history

import (
	"bytes"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// A manifest cannot show whether a host's next key is on the machine that has its disk. That machine can, while it runs.

func (h *History) onNextKey(answer respond) {
	if h.NextKey != nil {
		h.NextKey(func(key keys.Public) { answer(nil, key[:]) })
	}
}

// Displaced asks some hosts for their next keys. It calls done once, later, with those whose running machines lack the one that the next manifest names.
// A silent one may be lost, and is left out.
func (h *History) Displaced(hosts []core.HostID, next *manifest.Manifest, done func([]core.HostID)) {
	var displaced []core.HostID
	hosts = slices.DeleteFunc(slices.Clone(hosts), func(host core.HostID) bool { return !h.inMesh(host) })
	c, waiting := &canvass{History: h, query: query{kind: kindNextKey}, gap: readGap}, len(hosts)
	finish := func() {
		if !c.stopped {
			c.stop()
			done(slices.Sorted(slices.Values(displaced)))
		}
	}
	c.onAnswer = func(host core.HostID, r *wire.Reader) bool {
		if !bytes.Equal(r.Rest(), next.Hosts[host].Key[:]) {
			displaced = append(displaced, host)
		}
		if waiting--; waiting == 0 {
			finish()
		}
		return true
	}
	if c.add(hosts); waiting == 0 {
		h.env.After(0, finish)
	}
	h.env.After(c.waitForAll(), finish)
}
