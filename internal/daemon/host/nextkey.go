package host

import (
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
)

// nextKeyReader returns a function for the loop that reads the folder's next key beside it. While a read is under way, and if it fails, nobody is answered.
func (h *incarnation) nextKeyReader() func(done func(keys.Public)) {
	reading := false
	return func(done func(keys.Public)) {
		if reading {
			return
		}
		reading = true
		go func() {
			key, err := h.Folder.NextKey()
			h.loop.Post(func() {
				if reading = false; err == nil {
					done(key)
				}
			})
		}()
	}
}
