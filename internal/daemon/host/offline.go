package host

import (
	"errors"
	"log/slog"
	"path/filepath"

	"github.com/quarantine-mesh/qmesh/internal/daemon/config"
	"github.com/quarantine-mesh/qmesh/internal/daemon/disk"
	"github.com/quarantine-mesh/qmesh/internal/daemon/store"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// What the operator's commands ask of a stopped host's store.

var silent = slog.New(slog.DiscardHandler)

// readStore does nothing in a folder without data, such as an office's.
func readStore(folder config.Folder, visit func(core.Disk) error) error {
	files := func() []string {
		paths, _ := filepath.Glob(filepath.Join(folder.Data(), "store.*")) // The pattern is sound.
		return paths
	}
	if len(files()) == 0 {
		return nil
	}
	settings, err := folder.Config()
	if err != nil {
		return err
	}
	err = store.Read(storeOptions(folder, disk.OS{}, settings, silent), visit)
	return errors.Join(err, folder.GiveToOwner(files()...)) // Opening a store makes the files that it lacks.
}

// TalliesOfBranch returns the slots, by authority, of the tallies that a host would delete if it left its manifests after a common one.
// It may need an archive though it holds none.
func TalliesOfBranch(folder config.Folder, left *manifest.Chain, common *manifest.Manifest) (tallies map[manifest.AuthorityID][]uint64, needsArchive bool, err error) {
	tallies = map[manifest.AuthorityID][]uint64{}
	err = readStore(folder, func(kept core.Disk) error {
		parting, err := partingOf(kept, left, common, silent)
		if err != nil {
			return errors.Join(config.ErrDataOfOtherBranch, err)
		}
		for id, h := range parting.Histories {
			tallies[id] = h.Saved
		}
		needsArchive = parting.NeedsArchive()
		return nil
	})
	return tallies, needsArchive, err
}
