package change

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
)

// DateAllowance is how far ahead of its signers' clocks a manifest may be dated.
const DateAllowance = time.Hour

// leftTerm is a term that only a branch which is left has begun, of an authority that the kept one has too.
type leftTerm struct {
	tally.Agreement
	// kept is that authority, whose identifier and slots may differ.
	kept   *manifest.Authority
	keptID manifest.AuthorityID
}

// leftTerms returns the terms of a chain that another, whose newest body is given, does not have.
func leftTerms(left, kept *manifest.Chain, newest *manifest.Body) (all []leftTerm, err error) {
	for id, spec := range left.Latest().Authorities {
		at := slices.IndexFunc(newest.Authorities, func(a manifest.Authority) bool { return a.Name == spec.Name })
		for _, term := range left.Terms(manifest.AuthorityID(id)) {
			theirs, _ := left.HashAt(term) // It is within the chain.
			if ours, _ := kept.HashAt(term); at < 0 || ours == theirs {
				continue
			}
			a, err := tally.Of(left, tally.Slot{Authority: manifest.AuthorityID(id), Term: term})
			if err != nil {
				return nil, err
			}
			all = append(all, leftTerm{a, &newest.Authorities[at], manifest.AuthorityID(at)})
		}
	}
	return all, nil
}

// namedBelow returns how far a body's ends reach for the term, or 0.
func (t leftTerm) namedBelow(b *manifest.Body) (below uint64) {
	for _, e := range b.Ends {
		if e.Authority == t.keptID && e.Manifest == t.Manifest.Hash {
			below = max(below, e.Below)
		}
	}
	return below
}

// NameLeftEnds gives each term of a left branch an end in the draft that follows the kept chain, and returns how many
// there are. Nobody on the kept branch knows which slots those terms have used, so an end takes in all that they may have.
func NameLeftEnds(kept, left *manifest.Chain, draft *manifest.Body) (int, error) {
	if left.Latest().NetworkID() != kept.Latest().NetworkID() {
		return 0, refuse("its manifests are of another network")
	}
	terms, err := leftTerms(left, kept, draft)
	for _, t := range terms {
		from, below := t.kept.SlotAt(t.Manifest.Issued.Add(-DateAllowance)), t.kept.SlotAt(draft.Issued)+1
		if t.ForcedFrom != 0 {
			from = min(from, t.kept.SlotAt(t.SlotStart(t.ForcedFrom)))
		}
		if named := t.namedBelow(draft); named < below {
			draft.Ends = append(draft.Ends, manifest.End{Authority: t.keptID, Term: t.Slot.Term, Manifest: t.Manifest.Hash, From: min(max(from, named), below), Below: below})
		}
	}
	return len(terms), err
}

// CheckLeaving refuses to let a host leave its branch before the kept one names the ends of the terms that only it has.
// saved holds the slots in which those terms are known to have saved tallies, by the left branch's authorities.
func CheckLeaving(kept, left *manifest.Chain, saved map[manifest.AuthorityID][]uint64) error {
	const remedy = "Stop all hosts of this branch, draft a manifest on the kept one with --left and a folder that has this branch's manifests, and install that too"
	terms, err := leftTerms(left, kept, &kept.Latest().Body)
	for _, t := range terms {
		below := t.namedBelow(&kept.Latest().Body)
		if below == 0 {
			return refuse("the kept branch does not know that %q has had a term on this one, so it would call that term's slots empty, and save its ids again. %s", t.Name, remedy)
		}
		if slots := saved[t.ID]; len(slots) > 0 && t.kept.SlotAt(t.SlotStart(slices.Max(slots))) >= below {
			return refuse("%q has saved a tally on this branch since the kept one named its end. %s", t.Name, remedy)
		}
	}
	return err
}
