package host

import (
	"context"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/upgrade"
)

// releases implements link.Releases. A host that runs only its links has no pilot.
type releases struct{ *incarnation }

func (h releases) Word(ctx context.Context) upgrade.Word {
	word := make(chan upgrade.Word, 1)
	h.Do(func(n *node.Node) {
		if n != nil {
			word <- n.Upgrade.Word()
		}
		close(word)
	})
	select {
	case said := <-word:
		return said
	case <-ctx.Done():
		return upgrade.Word{}
	}
}

func (h releases) Learn(notice manifest.Notice) {
	h.tellPilot(func(p *upgrade.Pilot) { p.Learn(notice) })
}

func (h releases) Hear(from core.HostID, word upgrade.Word) {
	h.tellPilot(func(p *upgrade.Pilot) { p.Hear(from, word) })
}

func (h releases) tellPilot(tell func(*upgrade.Pilot)) {
	h.Do(func(n *node.Node) {
		if n != nil {
			tell(n.Upgrade)
		}
	})
}

// learnFrom takes what it can from a manifest of a later format: the release that reads it.
func (h releases) learnFrom(file []byte) {
	if notice, err := h.Chain().LaterNotice(file); err == nil {
		h.Learn(notice)
	}
}
