package host

import (
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"

	"github.com/quarantine-mesh/qmesh/internal/daemon/config"
	"github.com/quarantine-mesh/qmesh/internal/daemon/disk"
	"github.com/quarantine-mesh/qmesh/internal/daemon/store"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/mailbox"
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
	if parting.HoldsTallies() && !h.Folder.LeftArchived(left, parted-1) {
		return fmt.Errorf("%w: %s: %w", ErrHalted, h.Folder.Data(), config.ErrUnarchivedBranch)
	}
	parting.Leave()
	if !chain.KeepsNamesOf(left) {
		mailbox.Erase(kept)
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

// TalliesOfBranch returns the slots, by authority, of the tallies that a stopped host would delete if it left its manifests after a common one.
func TalliesOfBranch(folder config.Folder, left *manifest.Chain, common *manifest.Manifest) (map[string][]uint64, error) {
	tallies, log := map[string][]uint64{}, slog.New(slog.DiscardHandler)
	settings, err := folder.Config()
	if err != nil {
		return nil, err
	}
	err = store.Read(storeOptions(folder, disk.OS{}, settings, log), func(kept core.Disk) error {
		parting, err := partingOf(kept, left, common, log)
		if err != nil {
			return errors.Join(config.ErrDataOfOtherBranch, err)
		}
		for id, history := range parting.Histories {
			if len(history.Saved) > 0 {
				tallies[left.Latest().Authorities[id].Name] = history.Saved
			}
		}
		return nil
	})
	made, _ := filepath.Glob(filepath.Join(folder.Data(), "*")) // Opening a store mends it. The pattern is sound.
	return tallies, errors.Join(err, folder.GiveToOwner(made...))
}
