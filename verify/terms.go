package verify

import (
	"errors"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
)

// ErrNoBoundary marks an outcome whose electorate has been replaced, with nothing to show that it still held the slot. It wraps ErrCannotJudge.
var ErrNoBoundary = tally.ErrNoBoundary

// Learn checks the Boundaries of a bundle, and judges all later evidence by them. They show which slots
// each of an authority's electorates held, which evidence from the first release does not say for itself.
func (n *Network) Learn(boundaries ...[]byte) error {
	for _, encoded := range boundaries {
		b, err := tally.Decode(encoded, tally.ReadBoundaries)
		if err == nil {
			err = n.learn(b)
		}
		if err == nil {
			n.keepIfLatest(b)
		}
		// Those of an authority or a manifest that this network was not given can judge nothing here.
		if err != nil && !errors.Is(err, ErrCannotJudge) {
			return verdict("the boundaries between electorates", err)
		}
	}
	return nil
}

// keepIfLatest has later evidence judged by verified boundaries, unless a later term's are known.
func (n *Network) keepIfLatest(b *tally.Boundaries) {
	if older, ok := n.learned.Load(b.Authority); !ok || older.(*tally.Boundaries).Last().Term < b.Last().Term {
		n.learned.Store(b.Authority, b)
	}
}

func (n *Network) learn(b *tally.Boundaries) error {
	if err := b.Verify(n.chain); err != nil {
		return err
	}
	n.noteBegun(b.Authority, b.Last().Term)
	if tally.NextTerm(n.chain, b.Authority, b.Last().Term) == 0 {
		n.boundaries.LoadOrStore(b.Authority, b)
	}
	return nil
}

// judgeTerm returns nil only if the term of a verified record held its slot. It also reports whether the record may still be a thief's.
func (n *Network) judgeTerm(evidence tally.Evidence) (doubted bool, err error) {
	b := evidence.Boundaries
	if b != nil {
		switch err := n.learn(b); {
		case errors.Is(err, manifest.ErrUnknownManifest):
			b = nil
		case err != nil:
			return false, err
		case errors.Is(b.Judge(n.chain, evidence.Record), tally.ErrNoBoundary): // Their signers' term is replaced too, and may be voting on.
			n.keepIfLatest(b)
			b = nil
		}
	}
	if learned, ok := n.learned.Load(evidence.Record.Slot.Authority); ok && b == nil {
		b = learned.(*tally.Boundaries)
	}
	if newest, ok := n.boundaries.Load(evidence.Record.Slot.Authority); ok {
		b = newest.(*tally.Boundaries)
	}
	record := evidence.Record
	err = b.Judge(n.chain, record)
	if errors.Is(err, tally.ErrNoBoundary) && n.goesOn(record) {
		err = nil
	}
	if err == nil && record.Saved() {
		n.noteBegun(record.Slot.Authority, record.Slot.Term)
	}
	return err == nil && b.Doubts(n.chain, record), err
}

// mayPredateBoundaries reports whether evidence shows no word of the newest term, as the first release's does not, and its file is the only word that its term
// was replaced. A thief could as well have left the later manifests out of that file, so to refuse it would protect nobody.
func (n *Network) mayPredateBoundaries(evidence tally.Evidence) bool {
	slot := evidence.Record.Slot
	successor := tally.NextTerm(n.chain, slot.Authority, slot.Term)
	if successor == 0 {
		successor = n.chain.Latest().Authorities[slot.Authority].Term
	}
	b := evidence.Boundaries
	return (b == nil || tally.NextTerm(n.chain, b.Authority, b.Last().Term) != 0) && n.trusted < successor
}

// dateRelied returns the date of the manifest that ended a record's term, if only that date shows that the term held the slot.
func (n *Network) dateRelied(record *tally.Record) time.Time {
	slot := record.Slot
	if date, retired, _ := n.chain.Retirement(slot.Authority, slot.Term); retired {
		return date
	}
	_, bounded := n.boundaries.Load(slot.Authority)
	slot.Term = tally.NextTerm(n.chain, slot.Authority, slot.Term)
	successor, err := tally.Of(n.chain, slot)
	if bounded || err != nil || successor.ForcedFrom != 0 || n.goesOn(record) {
		return time.Time{}
	}
	return successor.Manifest.Issued
}
