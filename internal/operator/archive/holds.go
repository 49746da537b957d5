package archive

import (
	"fmt"
	"maps"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
)

// CheckHolds returns an error unless sound files of an archive, of a chain's branch, hold the outcomes of some slots. Those are by authority, and in order.
func CheckHolds(dir string, chain *manifest.Chain, slots map[string][]uint64) error {
	f, err := openFolderOf(dir, chain, chain.Files())
	if err != nil {
		return err
	}
	for _, authority := range slices.Sorted(maps.Keys(slots)) {
		held := map[uint64]bool{}
		err := f.series[prefix(authority)].each(slots[authority][0], endOfTime, func(paths []string) (bool, error) {
			for _, path := range paths {
				bundle, err := f.sound(path)
				if err != nil {
					return false, err
				}
				found, _ := slotsIn(bundle)
				for _, slot := range found {
					held[slot] = true
				}
			}
			return true, nil
		})
		if err != nil {
			return err
		}
		if at := slices.IndexFunc(slots[authority], func(slot uint64) bool { return !held[slot] }); at >= 0 {
			return fmt.Errorf("%s lacks slot %d of %q", dir, slots[authority][at], authority)
		}
	}
	return nil
}
