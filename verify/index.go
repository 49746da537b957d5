package verify

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/archiveindex"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

// index is an archive's index. If it has a signature, that has been checked.
type index struct {
	*qmeshv1.ArchiveIndex
	signer string
	date   time.Time
}

func (n *Network) index(message *qmeshv1.ArchiveIndex) (*index, error) {
	if len(message.GetSignature()) == 0 {
		// Format version 2 signed no index. Only what it could say is read.
		return &index{ArchiveIndex: &qmeshv1.ArchiveIndex{Rounds: message.GetRounds(), Proofs: message.GetProofs(), Twins: message.GetTwins()}}, nil
	}
	signer, date, err := archiveindex.Verify(n.chain, message)
	if err != nil {
		return nil, verdict("the index", err)
	}
	return &index{message, n.chain.Latest().Hosts[signer].Name, date}, nil
}

// signed returns the signed indexes, oldest first.
func (a *Archive) signed() []*index {
	signed := slices.DeleteFunc(slices.Clone(a.indexes), func(x *index) bool { return x.GetSignature() == nil })
	slices.SortStableFunc(signed, func(x, y *index) int {
		return cmp.Or(cmp.Compare(x.GetNumber(), y.GetNumber()), x.date.Compare(y.date))
	})
	return signed
}

// fileName is an authority and the slot at which one of its files begins.
type fileName struct {
	authority string
	from      uint64
}

// listed returns the files that the signed indexes name. One that was lost and written again counts as it was last listed.
func (a *Archive) listed() map[fileName]*qmeshv1.ArchivedFile {
	files := map[fileName]*qmeshv1.ArchivedFile{}
	for _, x := range a.signed() {
		for _, file := range x.GetFiles() {
			files[fileName{file.GetCovers().GetAuthority(), file.GetCovers().GetFromSlot()}] = file
		}
	}
	return files
}

// Altered returns the ranges of the files so far added that are not what a signed index lists.
func (a *Archive) Altered() (altered []*qmeshv1.SlotRange) {
	listed := a.listed()
	for _, c := range a.files {
		if file := listed[fileName{c.Authority, c.From}]; file != nil && !bytes.Equal(file.GetDigest(), c.digest[:]) {
			altered = append(altered, file.GetCovers())
		}
	}
	return altered
}

// Unindexed reports whether signed indexes are missing: an earlier one that a later one names, or
// all of them, although the files hold rounds that only a release which signs its indexes can have written.
func (a *Archive) Unindexed() bool {
	signed, held := a.signed(), map[string]bool{"": true}
	for _, x := range signed {
		digest := archiveindex.Digest(x.ArchiveIndex)
		held[string(digest[:])] = true
	}
	return slices.ContainsFunc(signed, func(x *index) bool { return !held[string(x.GetPrevious())] }) ||
		(len(signed) == 0 && slices.ContainsFunc(a.files, func(c *Coverage) bool { return c.indexed }))
}

// checkSigned holds the files against the signed indexes. If only is not empty, it checks that authority's alone.
func (a *Archive) checkSigned(i *Inventory, only string) {
	signed, listed, unlisted := a.signed(), a.listed(), 0
	if a.Unindexed() {
		i.lack("a signed index, so rounds may have been taken out")
	}
	if len(signed) == 0 {
		i.Unvouched = append(i.Unvouched, "that it holds every proof and twin alarm, or that no round was taken out of it: it has no index that a host has signed")
		return
	}
	for _, covers := range a.Altered() {
		if only == "" || only == covers.GetAuthority() {
			i.lack("slots %d to %d of authority %.128q as a signed index lists them: their file has been changed", covers.GetFromSlot(), covers.GetBelowSlot()-1, covers.GetAuthority())
		}
	}
	for _, c := range a.files {
		if listed[fileName{c.Authority, c.From}] == nil {
			unlisted++
		}
		delete(listed, fileName{c.Authority, c.From})
	}
	for _, name := range slices.SortedFunc(maps.Keys(listed), func(x, y fileName) int {
		return cmp.Or(cmp.Compare(x.authority, y.authority), cmp.Compare(x.from, y.from))
	}) {
		if only == "" || only == name.authority {
			i.lack("the file of authority %.128q from slot %d, which a signed index lists", name.authority, name.from)
		}
	}
	for _, x := range signed {
		if !slices.Contains(i.Signers, x.signer) {
			i.Signers = append(i.Signers, x.signer)
		}
	}
	i.FirstSigned, i.LastSigned = signed[0].date.UTC(), signed[len(signed)-1].date.UTC()
	i.Unvouched = append(i.Unvouched, fmt.Sprintf("that it holds every proof and twin alarm, or was not cut back to an earlier run. Its indexes were signed from %s to %s, by %q: check that these are your first and last runs",
		formatTime(i.FirstSigned), formatTime(i.LastSigned), i.Signers))
	if unlisted > 0 {
		i.Unvouched = append(i.Unvouched, fmt.Sprintf("that %d of its files are unchanged: no signed index lists them yet", unlisted))
	}
}

// setStrandedApart notes the slots that the authority's newest signed index has gone past, which are no gaps.
func (a *Archive) setStrandedApart(c *Coverage) {
	for _, x := range a.signed() {
		var stranded []Gap
		for _, r := range x.GetStranded() {
			if r.GetAuthority() == c.Authority {
				stranded = append(stranded, Gap{From: r.GetFromSlot(), Below: r.GetBelowSlot()})
			}
		}
		if slices.ContainsFunc(x.GetRounds(), func(r *qmeshv1.SlotRange) bool { return r.GetAuthority() == c.Authority }) {
			c.Stranded = stranded
		}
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
