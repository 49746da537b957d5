package block

import (
	"errors"
	"slices"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/signing"
)

func TestBundleSignsItsBallotsAndNoPartOfItsHashStandsForOne(t *testing.T) {
	l := newLine(t)
	voter := l.authors[a]
	cast, madeUp := voter.Sign(signing.PurposeBallot, []byte("yes")), voter.Sign(signing.PurposeBallot, []byte("no"))
	within := func(ballot, batch signing.Statement) error {
		ballot.Batch, ballot.Signature = batch.Body, batch.Signature
		read, err := signing.DecodeStatement(ballot.Encode(), signing.PurposeBallot)
		if err == nil {
			_, err = read.Verify(l.chain)
		}
		return err
	}
	for _, count := range []int{1, MaxBundleLeaves} {
		leaves := slices.Repeat(cast.Leaf(voter.Manifest), count)
		bundle, _ := DecodeBundle(NewBundle(voter, 1, leaves, []byte("replies")))
		if err := within(cast, bundle.Statement()); err != nil {
			t.Errorf("one of %d ballots: %v", count, err)
		}
		// As if a rogue caller had found replies whose hash is made of that ballot's leaf.
		hash := keys.Hash(slices.Repeat(madeUp.Leaf(voter.Manifest), 2))
		if err := within(madeUp, voter.Sign(signing.PurposeBatch, signing.WithHash(leaves, hash))); !errors.Is(err, signing.ErrBadSignature) {
			t.Errorf("a ballot that the voter never cast: %v", err)
		}
	}
}
