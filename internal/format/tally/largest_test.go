package tally

import (
	"math"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/format/blame"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/signing"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

func TestTwoOfTheLargestBallotsMakeAProof(t *testing.T) {
	var seats wire.Bits
	seats.Add(manifest.MaxSeats - 1)
	var ballots [2]Ballot
	for i := range ballots {
		b := &ballots[i]
		*b = Ballot{Slot: Slot{Term: math.MaxUint32, Number: 1 << 40}, Motion: keys.Hash{byte(i)}, FirstSeat: manifest.MaxElectorate - 1, Doubts: math.MaxUint32}
		for code := range numCodes {
			b.Sums = append(b.Sums, Sum{Choice: Silent + code, Seats: seats})
		}
		b.Sign(func(purpose keys.Purpose, body []byte) signing.Statement {
			return signing.Statement{Purpose: purpose, Body: body}
		})
	}
	if proof, ok := Conflict(&ballots[0].Statement, &ballots[1].Statement); !ok || len(proof.Evidence) > blame.MaxEvidence {
		t.Errorf("ballots of %d bytes make none", len(ballots[0].Statement.Body))
	}
}
