package verify

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/archiveindex"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

// index is an archive's index. If it has a signature, that has been checked.
type index struct {
	*qmeshv1.ArchiveIndex
	archiveindex.Signing
	signer, digest string
	chain          *manifest.Chain
}

func (n *Network) index(message *qmeshv1.ArchiveIndex) (*index, error) {
	if len(message.GetSignature()) == 0 {
		// Format version 2 signed no index. Only what it could say is read.
		return &index{ArchiveIndex: &qmeshv1.ArchiveIndex{Rounds: message.GetRounds(), Proofs: message.GetProofs(), Twins: message.GetTwins()}}, nil
	}
	signing, err := archiveindex.Verify(n.chain, message)
	if err != nil {
		return nil, verdict("the index", err)
	}
	digest := archiveindex.Digest(message)
	return &index{message, signing, n.chain.Latest().Hosts[signing.Host].Name, string(digest[:]), n.chain}, nil
}

// signed returns the signed indexes, oldest first.
func (a *Archive) signed() []*index {
	signed := slices.DeleteFunc(slices.Clone(a.indexes), func(x *index) bool { return x.GetSignature() == nil })
	slices.SortStableFunc(signed, func(x, y *index) int {
		return cmp.Or(cmp.Compare(x.GetNumber(), y.GetNumber()), x.Date.Compare(y.Date))
	})
	return signed
}

// fileName is an authority, the slot at which one of its files begins, and whether that holds a late outcome.
type fileName struct {
	authority string
	from      uint64
	late      bool
}

func nameOf(covers *qmeshv1.SlotRange) fileName {
	return fileName{covers.GetAuthority(), covers.GetFromSlot(), archiveindex.Late(covers)}
}

func (c *Coverage) name() fileName { return fileName{c.Authority, c.From, c.late} }

// Listed returns the files that the signed indexes name, oldest first. One that was lost and written again comes twice.
func (a *Archive) Listed() (files []*qmeshv1.ArchivedFile) {
	for _, x := range a.signed() {
		files = append(files, x.GetFiles()...)
	}
	return files
}

// listed returns each file as it was last listed.
func (a *Archive) listed() map[fileName]*qmeshv1.ArchivedFile {
	files := map[fileName]*qmeshv1.ArchivedFile{}
	for _, file := range a.Listed() {
		files[nameOf(file.GetCovers())] = file
	}
	return files
}

// LastSigned returns the date of the newest signed index.
func (a *Archive) LastSigned() (date time.Time) {
	for _, x := range a.signed() {
		date = x.Date
	}
	return date
}

// LastIndex returns the newest signed index, or nil.
func (a *Archive) LastIndex() (last *qmeshv1.ArchiveIndex) {
	for _, x := range a.signed() {
		last = x.ArchiveIndex
	}
	return last
}

// SignedBy reports whether a host has signed any of the indexes.
func (a *Archive) SignedBy(host string) bool {
	return slices.ContainsFunc(a.signed(), func(x *index) bool { return x.signer == host })
}

// Lost returns the ranges that signed indexes list and that no file holds now. exists says whether the file of a range is there.
func (a *Archive) Lost(exists func(covers *qmeshv1.SlotRange) bool) (lost []*qmeshv1.SlotRange) {
	listed := a.listed()
	var late []*qmeshv1.SlotRange
	for _, file := range a.Listed() {
		switch covers := file.GetCovers(); {
		case !archiveindex.Late(covers) && (listed[nameOf(covers)] != file || !exists(covers)):
			lost = append(archiveindex.Without(lost, covers), covers)
		case listed[nameOf(covers)] == file && !exists(covers):
			late = append(late, covers)
		}
	}
	for name, file := range listed {
		if len(lost) > 0 && !name.late && exists(file.GetCovers()) {
			lost = archiveindex.Without(lost, file.GetCovers())
		}
	}
	return append(lost, late...)
}

// Altered returns the ranges of the files so far added that are not what a signed index lists.
// Each has the slots that the index gives the file, and any more that the file claims.
func (a *Archive) Altered() (altered []*qmeshv1.SlotRange) {
	listed := a.listed()
	for _, c := range a.files {
		if file := listed[c.name()]; file != nil && !bytes.Equal(file.GetDigest(), c.digest[:]) {
			below := max(c.Below, archiveindex.Slots(file.GetCovers()).GetBelowSlot())
			altered = append(altered, &qmeshv1.SlotRange{Authority: c.Authority, FromSlot: c.From, BelowSlot: below})
		}
	}
	return altered
}

// Unlisted returns the ranges of the files so far added that no signed index lists, unless there is no such index.
// A run that was cut short leaves those, and so does whoever deletes the last index to hide a change.
func (a *Archive) Unlisted() (unlisted []*qmeshv1.SlotRange) {
	listed, signed := a.listed(), len(a.signed()) > 0
	for _, c := range a.files {
		if signed && listed[c.name()] == nil {
			unlisted = append(unlisted, &qmeshv1.SlotRange{Authority: c.Authority, FromSlot: c.From, BelowSlot: c.Below})
		}
	}
	return unlisted
}

// Unindexed reports whether signed indexes are missing: an earlier one that a later one names, or
// all of them, although the files hold rounds that only a release which signs its indexes can have written,
// or hold no outcome, so that nothing else in them is signed.
func (a *Archive) Unindexed() bool {
	signed, held := a.signed(), map[string]bool{"": true}
	for _, x := range signed {
		held[x.digest] = true
	}
	if len(signed) > 0 {
		return slices.ContainsFunc(signed, func(x *index) bool { return !held[string(x.GetPrevious())] })
	}
	emptied := len(a.files) > 0 && !slices.ContainsFunc(a.files, func(c *Coverage) bool { return c.Last > 0 })
	return emptied || slices.ContainsFunc(a.files, func(c *Coverage) bool { return c.indexed })
}

// checkSigned holds the files against the signed indexes. If only is not empty, it checks that authority's alone.
func (a *Archive) checkSigned(i *Inventory, only string) {
	signed := a.signed()
	if a.Unindexed() {
		i.lack("a signed index, so rounds may have been taken out")
	}
	if len(signed) == 0 {
		i.Unvouched = append(i.Unvouched, "that it holds every proof and twin alarm, or that no round was taken out of it: it has no index that a host has signed")
		return
	}
	held := map[fileName]bool{}
	for _, c := range a.files {
		held[c.name()] = true
	}
	lack := func(ranges []*qmeshv1.SlotRange, why string) {
		for _, r := range ranges {
			if only == "" || only == r.GetAuthority() {
				i.lack("slots %d to %d of authority %.128q as a signed index lists them: %s", r.GetFromSlot(), archiveindex.Slots(r).GetBelowSlot()-1, r.GetAuthority(), why)
			}
		}
	}
	lack(a.Altered(), "their file has been changed")
	lack(a.Outdated(), "a manifest that its signer had not seen has replaced that key, or forced other voters in. Run `qmesh archive` again, or give every manifest since its last run with --manifest")
	lack(a.Lost(func(covers *qmeshv1.SlotRange) bool { return held[nameOf(covers)] }), "their file is gone")
	for _, r := range a.Unlisted() {
		if only == "" || only == r.GetAuthority() {
			i.lack("a signed index for the file of authority %.128q from slot %d. The next run of `qmesh archive` compares that with the mesh, and signs one", r.GetAuthority(), r.GetFromSlot())
		}
	}
	for _, x := range signed {
		if !slices.Contains(i.Signers, x.signer) {
			i.Signers = append(i.Signers, x.signer)
		}
	}
	i.FirstSigned, i.LastSigned = signed[0].Date.UTC(), signed[len(signed)-1].Date.UTC()
	i.Unvouched = append(i.Unvouched, fmt.Sprintf("that it holds every proof and twin alarm, or was not cut back to an earlier run. Its indexes were signed from %s to %s, by %q: check that these are your first and last runs",
		formatTime(i.FirstSigned), formatTime(i.LastSigned), i.Signers))
}

// heedIndex applies what the authority's newest signed index says of slots without an outcome. Those that it has gone past are no gaps.
func (a *Archive) heedIndex(c *Coverage) {
	var newest *qmeshv1.ArchiveIndex
	for _, x := range a.signed() {
		if len(archiveindex.Of(x.GetRounds(), c.Authority)) > 0 {
			newest = x.ArchiveIndex
		}
	}
	for _, r := range archiveindex.Of(slices.Concat(newest.GetUnused(), newest.GetMissing()), c.Authority) {
		c.fill(r.GetFromSlot())
	}
	for _, r := range archiveindex.Of(newest.GetMissing(), c.Authority) {
		if r.GetFromSlot() >= c.From {
			c.Gaps = append(c.Gaps, Gap{r.GetFromSlot(), r.GetBelowSlot(), true})
		} else if c.Earlier == 0 {
			c.Earlier = r.GetBelowSlot() - 1
		}
	}
	for _, r := range archiveindex.Of(newest.GetStranded(), c.Authority) {
		c.Stranded = append(c.Stranded, Gap{From: r.GetFromSlot(), Below: r.GetBelowSlot()})
	}
	slices.SortFunc(c.Stranded, func(x, y Gap) int { return cmp.Compare(x.From, y.From) })
	c.Gaps = slices.DeleteFunc(c.Gaps, func(gap Gap) bool {
		for _, s := range c.Stranded {
			if s.From <= gap.From {
				gap.From = max(gap.From, s.Below)
			}
		}
		return gap.From >= gap.Below
	})
}
