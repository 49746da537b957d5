package archive

import (
	"fmt"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/history"
)

// BranchIDs returns, by authority and slot, the ids of an archive's tallies that rest on a chain's manifests after a common one.
// It fails unless they include some slots, which are in order.
func BranchIDs(dir string, chain *manifest.Chain, common uint64, wanted map[manifest.AuthorityID][]uint64) (map[manifest.AuthorityID]map[uint64]string, error) {
	f, err := openFolderOf(dir, chain, chain.Files())
	if err != nil {
		return nil, err
	}
	first, err := chain.At(common + 1)
	if err != nil {
		return nil, err
	}
	all := map[manifest.AuthorityID]map[uint64]string{}
	for i, a := range chain.Latest().Authorities {
		if a.Term <= common {
			continue
		}
		id := manifest.AuthorityID(i)
		if all[id], err = f.idsAfter(a.Name, slices.Min(append([]uint64{a.SlotAt(first.Issued.Add(-officeSlack))}, wanted[id]...)), common); err != nil {
			return nil, err
		}
		for _, slot := range wanted[id] {
			if _, held := all[id][slot]; !held {
				return nil, fmt.Errorf("%s lacks slot %d of %q: if `qmesh archive` stops short of it, add --authority %[3]q --from %[2]d", dir, slot, a.Name)
			}
		}
	}
	return all, nil
}

func (f *folder) idsAfter(authority string, from, common uint64) (map[uint64]string, error) {
	ids := map[uint64]string{}
	return ids, f.series[prefix(authority)].each(from, endOfTime, func(paths []string) (bool, error) {
		for _, path := range paths {
			bundle, err := f.sound(path)
			if err != nil {
				return false, err
			}
			for _, evidence := range bundle.GetOutcomes() {
				if e, err := tally.DecodeEvidence(evidence); err == nil && e.Record.Saved() && history.RestsOn(&e.Record.Value, common) {
					ids[e.Record.Slot.Number] = e.Record.Motion.ID
				}
			}
		}
		return true, nil
	})
}
