package host

import (
	"errors"
	"fmt"

	"github.com/quarantine-mesh/qmesh/internal/daemon/config"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/mailbox"
)

// followBranch drops the store's manifests if the operator has given the folder others under the same numbers.
// It refuses a store whose rounds would then mean something else, and drops messages that would.
func (h *incarnation) followBranch(kept core.Disk) error {
	chain := h.Chain()
	stored := func(number uint64) []byte { return kept.Get(manifestTable, manifestKey(number)) }
	parted := uint64(0)
	for number := chain.Latest().Number; number > 1; number-- {
		// A difference from a manifest of the other branch gives some other error.
		if _, err := chain.Extend(stored(number)); errors.Is(err, manifest.ErrHeld) {
			break
		} else if errors.Is(err, manifest.ErrOtherBranch) {
			parted = number
		}
	}
	if parted == 0 {
		return nil
	}
	left, err := chain.UpTo(parted - 1)
	for number := parted; err == nil && stored(number) != nil; number++ {
		left, err = left.Extend(stored(number))
	}
	if err != nil || !chain.KeepsTermsOf(left) {
		return fmt.Errorf("%w: %s: %w", ErrHalted, h.Folder.Data(), errors.Join(config.ErrDataOfOtherBranch, err))
	}
	if !chain.KeepsNamesOf(left) {
		mailbox.Erase(kept)
	}
	for number := left.Latest().Number; number >= parted; number-- {
		kept.Delete(manifestTable, manifestKey(number))
	}
	return nil
}
