package host

import (
	"errors"
	"fmt"
	"log/slog"

	"github.com/quarantine-mesh/qmesh/internal/daemon/config"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/oldrows"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
)

// followBranch drops the store's manifests if the operator has given the folder others under the same numbers.
// It drops what would then mean something else, but refuses a store with such tallies until they are archived.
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
	common, err := chain.UpTo(parted - 1)
	left := common
	for number := parted; err == nil && stored(number) != nil; number++ {
		left, err = left.Extend(stored(number))
	}
	var parting *round.Parting
	if err == nil {
		parting, err = partingOf(kept, left, common.Latest(), h.Log)
	}
	if err != nil {
		return fmt.Errorf("%w: %s: %w", ErrHalted, h.Folder.Data(), errors.Join(config.ErrDataOfOtherBranch, err))
	}
	archived := h.Folder.LeftArchived(left, parted-1)
	if parting.NeedsArchive() && archived == nil {
		return fmt.Errorf("%w: %s: %w", ErrHalted, h.Folder.Data(), config.ErrUnarchivedBranch)
	}
	parting.Leave(archived)
	if !chain.KeepsNamesOf(left) {
		oldrows.Erase(kept)
	}
	for number := left.Latest().Number; number >= parted; number-- {
		kept.Delete(manifestTable, manifestKey(number))
	}
	return nil
}

func partingOf(kept core.Disk, left *manifest.Chain, common *manifest.Manifest, log *slog.Logger) (*round.Parting, error) {
	self, _ := ownerOf(kept, left)
	return round.NewParting(kept, self, left, common, log)
}
