package host

import (
	"fmt"

	"github.com/quarantine-mesh/qmesh/internal/daemon/memory"
)

// openMemory gives the Env the place of its voucher. That goes by the host and not by its folder, so that a copy which runs on this machine ends the original's.
func (h *incarnation) openMemory() (closeMemory func()) {
	if h.env.Memory = h.Memory; h.Memory != nil || h.SharesProcess {
		return func() {}
	}
	network := h.env.Manifest().NetworkID()
	warn := func(err error) {
		h.env.Log.Warn("cannot keep a voucher in memory, so this host will need its referees after every restart", "error", err)
	}
	file, err := memory.Open(memory.Shared, fmt.Sprintf("%x-%d", network[:], h.env.Self), warn)
	if err != nil {
		warn(err)
		return func() {}
	}
	h.env.Memory = file
	return func() { _ = file.Close() }
}
