package change

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
)

// A rotation waits for up to lullWait, and looks every lullGap.
const lullGap, lullWait = 10 * time.Millisecond, 3 * time.Second

// lull lets the rounds end that a rotation would cost their quorum, since a host gives up its running rounds with its key.
func (h *hearing) lull(done func(error)) {
	var hit []manifest.AuthorityID
	for at, a := range h.last.Authorities {
		if a.Retired || len(h.rotated) == 0 || len(h.revoked())+len(h.readmitted) > 0 {
			continue
		}
		voters := h.last.Outline(manifest.AuthorityID(at))
		if voters.Spare(func(member int) bool { return !slices.Contains(h.rotated, voters.Members[member].Host) }) < 0 {
			hit = append(hit, manifest.AuthorityID(at))
		}
	}
	until := h.env.Now() + lullWait
	var look func()
	look = func() {
		if h.env.Now() < until && slices.ContainsFunc(hit, h.rounds.Running) {
			h.env.After(lullGap, look)
		} else {
			done(nil)
		}
	}
	look()
}
