package sim

import (
	"fmt"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/operator/setup"
)

// Rekey stops a host, and gives it a new key in a manifest that follows another host's newest, and spreads from there.
// A rebuilt host is readmitted, with an empty disk and the right time. Any other keeps its disk and its old key.
func (m *Mesh) Rekey(h, through *Host, rebuilt bool) {
	last := through.Chain.Latest()
	draft := last.Next(Epoch.Add(m.now), "")
	signer := m.options.Suite.NewSigner(keys.Seed(keys.Sum(fmt.Append(nil, "key", draft.Number))))
	draft.Hosts[h.ID] = setup.Enrol(h.Name, "sim:0", signer, len(last.Hosts[h.ID].Seats))
	draft.SetTerms(last)
	if rebuilt {
		draft.SetRotations(last, h.ID)
	} else {
		draft.SetRotations(last)
	}
	draft.Sign(m.options.Suite.NewSigner(m.Operator.Signing))
	chain, err := through.Chain.Extend(draft.Encode())
	if err != nil {
		panic(err)
	}
	h.Crash()
	h.OldSigners = append(h.OldSigners, h.Signer)
	if rebuilt {
		h.Disk, h.OldSigners, h.ClockError = NewDisk(), nil, 0
	}
	h.Signer, h.Chain = signer, chain
	through.Install(chain)
}

// Rotate gives a host the key that a longer chain names. One that runs goes on in the same process, as a real one does.
func (h *Host) Rotate(signer keys.Signer, chain *manifest.Chain) {
	if h.life != nil {
		h.life.env.KeyEnded.Fire()
	}
	var replaces uint64
	if l := h.life; l != nil && l.sync(l.written) == nil {
		replaces = l.env.Incarnation.Number
	}
	h.Crash()
	h.OldSigners, h.Signer, h.Chain = append(h.OldSigners, h.Signer), signer, chain
	h.start(nil, replaces, nil)
}
