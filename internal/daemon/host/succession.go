package host

import (
	"os"
	"sync/atomic"

	"github.com/quarantine-mesh/qmesh/internal/daemon/config"
	"github.com/quarantine-mesh/qmesh/internal/daemon/disk"
	"github.com/quarantine-mesh/qmesh/internal/protocol/change"
)

// successionFile holds the host's last change.Succession. Nothing else rests on it, so a release that does not know it loses nothing.
const successionFile = "succession"

// succession outlasts the incarnations of a process, in case the disk does not take it.
type succession struct {
	signed  atomic.Pointer[[]byte]
	unsaved atomic.Bool
}

func (s *succession) get() []byte {
	if signed := s.signed.Load(); signed != nil {
		return *signed
	}
	return nil
}

func (s *succession) set(signed []byte) {
	if signed != nil {
		s.signed.Store(&signed)
		s.unsaved.Store(true)
	}
}

// loadSuccession does not wait for the disk. A greeting that comes too early is tried again.
func loadSuccession(folder config.Folder) *succession {
	s := &succession{}
	go func() {
		if signed, _ := os.ReadFile(folder.Path(successionFile)); len(signed) == change.SuccessionBytes { // Most hosts have none.
			s.signed.CompareAndSwap(nil, &signed)
		}
	}()
	return s
}

// saveSuccession goes before the manifest's file, so that no power cut leaves that without it.
func (h *incarnation) saveSuccession() error {
	if !h.succession.unsaved.Swap(false) {
		return nil
	}
	path := h.Folder.Path(successionFile)
	if err := disk.Replace(path, h.succession.get(), 0o640); err != nil {
		h.succession.unsaved.Store(true)
		return err
	}
	return h.Folder.GiveToOwner(path)
}
