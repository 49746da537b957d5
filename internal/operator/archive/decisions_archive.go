package archive

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/archivedir"
	"github.com/quarantine-mesh/qmesh/internal/format/archiveindex"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
	"github.com/quarantine-mesh/qmesh/verify"
)

// FromArchive lists the decisions in an archive. It reads only the files that may hold some, and the next one, which shows if the last is missing.
func (d *Decisions) FromArchive(out io.Writer, dir string) error {
	f, err := openFolder(dir, d.Open)
	if err != nil {
		return err
	}
	newest, offered, err := d.newestManifest(f)
	if err != nil {
		return err
	}
	authorities, err := d.wanted(newest)
	if err != nil {
		return err
	}
	if err := d.noteUnseen(newest.Number, offered); err != nil {
		return err
	}
	d.table = NewTable(out, columns...)
	lost := f.lost()
	for _, a := range authorities {
		if err := d.addFiles(f, a); err != nil {
			return cmp.Or(err, d.table.Flush())
		}
		d.lackAll(a, lost, "their file is gone")
		d.lackAll(a, f.files.Altered(), "their file was changed after its index was signed")
		d.lackAll(a, f.files.Outdated(), "their index was signed by a key that has been replaced, or by a host that had not heard of their voters")
		d.lackAll(a, f.files.Unlisted(), "no signed index lists their file")
		d.lackAll(a, f.newest.GetMissing(), "the mesh no longer had them for this archive")
		d.lackAll(a, f.newest.GetStranded(), "these slots were still open at the last run")
	}
	if f.files.Unindexed() {
		d.Lacks = append(d.Lacks, "any authority: a signed index of the archive is missing")
	}
	if f.files.LastSigned().IsZero() {
		d.Unvouched = "The archive has no index that a host has signed, so nothing shows that no round or proof was taken out of it."
	}
	return cmp.Or(d.table.Flush(), d.noteStrays(f, dir))
}

// noteStrays reads the files that lie where the archive has none. It names each that may hold rounds of the list, or list some, and is no copy.
func (d *Decisions) noteStrays(f *folder, dir string) error {
	paths, err := archivedir.Files(dir)
	indexes, errIndexes := archivedir.SignedIndexes(dir)
	folders, _, errFolders := archivedir.Others(dir)
	err = cmp.Or(err, errIndexes, errFolders)
	for _, path := range paths {
		if _, isIndex := slices.BinarySearch(indexes, path); dir == f.dir && (isIndex || roundFileName.MatchString(filepath.Base(path))) {
			continue
		}
		bundle, _ := verify.ReadFile(path) // What is no bundle holds no round.
		listed, digest := f.listed[f.path(bundle.GetCovers())], archiveindex.FileDigest(bundle)
		if bundle.GetCovers() != nil && !bytes.Equal(listed.GetDigest(), digest[:]) || bundle.GetIndex().GetNumber() > f.newest.GetNumber() {
			d.Lacks = append(d.Lacks, fmt.Sprintf("any authority: %s is a file of an archive, and out of its place: move it back, or out of the folder", path))
		}
	}
	for _, folder := range folders {
		if err == nil {
			err = d.noteStrays(f, folder)
		}
	}
	return err
}

func (d *Decisions) lackAll(a *manifest.Authority, ranges []*qmeshv1.SlotRange, why string) {
	for _, r := range archiveindex.Of(ranges, a.Name) {
		d.lack(a, r.GetFromSlot(), archiveindex.Slots(r).GetBelowSlot(), why)
	}
}

// newestManifest also returns the files that it came with.
func (d *Decisions) newestManifest(f *folder) (newest *manifest.Manifest, offered [][]byte, err error) {
	paths, err := archivedir.SignedIndexes(f.dir)
	if err != nil {
		return nil, nil, err
	}
	if len(f.series) == 0 {
		return nil, nil, fmt.Errorf("%s holds no rounds written by `qmesh archive`", f.dir)
	}
	paths = paths[max(0, len(paths)-1):]
	for _, s := range f.series {
		files := slices.Concat(s.late, s.rounds)
		paths = append(paths, files[len(files)-1].path)
	}
	newest, offered = newestWhole(f.judge.Export()), f.judge.Export().GetManifests()
	for _, path := range paths {
		bundle, err := verify.ReadFile(path)
		if err != nil {
			return nil, nil, err
		}
		chain, err := d.chain(bundle)
		if errors.Is(err, verify.ErrCannotJudge) && newest != nil { // Its excerpt needs the export, as the judge knows.
			continue
		}
		if err != nil {
			return nil, nil, fmt.Errorf("%s: %w", path, err)
		}
		if newest == nil || chain.Latest().Number > newest.Number {
			newest, offered = chain.Latest(), bundle.GetManifests()
		}
	}
	return newest, offered, nil
}

func (d *Decisions) addFiles(f *folder, a *manifest.Authority) error {
	from, below := d.slots(a)
	files, found := f.series[prefix(a.Name)], false
	var covered []*verify.Coverage
	// Only an outcome can tell whether there were rounds before the first file, so the reading goes on to one.
	err := files.each(from, endOfTime, func(paths []string) (more bool, err error) {
		var outcomes []Round
		first := len(covered)
		for _, path := range paths {
			bundle, report, err := f.judge.File(path)
			if err != nil {
				return false, err
			}
			if f.path(bundle.GetCovers()) != path {
				return false, fmt.Errorf("%s does not hold the rounds that its name says", path)
			}
			f.files.Add(report)
			outcomes, covered = append(outcomes, roundsOf(report, bundle.GetOutcomes(), bundle)...), append(covered, report.Coverage)
		}
		slices.SortStableFunc(outcomes, func(x, y Round) int { return cmp.Compare(x.Slot, y.Slot) })
		found = found || len(outcomes) > 0
		unproved := f.files.LastSigned().IsZero() && covered[first].Last < below // With no index, only a later motion shows what is missing.
		return unproved || covered[first].From < below || (!found && from < covered[0].From), d.add(slices.CompactFunc(outcomes, func(x, y Round) bool { return x.Slot == y.Slot }))
	})
	if err != nil {
		return err
	}
	joined, err := verify.Join(covered)
	if len(joined) == 0 {
		d.lack(a, from, below, "the archive holds none of its rounds")
		return err
	}
	c := joined[0]
	if c.Earlier != 0 {
		d.lack(a, 0, c.Earlier+1, "the archive begins later")
	}
	for _, gap := range c.Gaps {
		if !gap.Witnessed || !archiveindex.Has(f.newest.GetUnused(), a.Name, gap.From) {
			d.lack(a, gap.From, gap.Below, "the archive has a gap")
		}
	}
	// An earlier release did not say which authorities were up to date, and passed over those that were retired.
	complete := slices.Contains(f.newest.GetComplete(), a.Name) || (f.newest == nil && !a.Retired)
	for _, r := range archiveindex.Of(f.newest.GetRounds(), a.Name) {
		complete = complete && r.GetBelowSlot() <= c.Below
	}
	end := c.Below
	if complete && a.Retired { // It had no later round by the last run, but may have come back since.
		end = max(end, a.SlotAt(f.files.VouchedUntil()))
	}
	if f.files.LastSigned().IsZero() && !d.OpenEnded {
		d.lack(a, max(c.From, c.Last+1), end, "neither a signed index nor a later motion shows that there were none")
	}
	if !complete || !d.OpenEnded {
		d.lack(a, end, below, "the archive ends earlier")
	}
	return nil
}
