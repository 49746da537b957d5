package round_test

import (
	"math/big"
	"testing"
	"time"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// ownSeat signs with a seat key of the intruder's choosing.
type ownSeat struct {
	keys.Signer
	private *big.Int
}

func (s ownSeat) sign(message []byte, domain string) keys.Share {
	point := sure(bls.HashToG1(message, []byte("BLS_"+domain+"_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_")))
	return point.ScalarMultiplication(&point, s.private).Bytes()
}

func (s ownSeat) SignShare(_ []int, digest keys.Hash) keys.Share { return s.sign(digest[:], "SIG") }

func (s ownSeat) seat() manifest.Seat {
	key := new(bls.G2Affine).ScalarMultiplicationBase(s.private).Bytes()
	return manifest.Seat{Key: key, Possession: s.sign(key[:], "POP")}
}

// The keys add up to zero, and so do the signatures of the voters who hold them, when they alone choose an option.
func TestVotersWhoseKeysCancelStopNoRound(t *testing.T) {
	tooltest.Slow(t)
	for hosts, privates := range map[int][]int64{7: {12345, -12345}, 10: {5, 7, -12}} {
		w := worldOf(t, sim.Options{Body: sim.Layout(complete(hosts)), Suite: keys.Standard})
		chain := w.publish(0, func(b *manifest.Body) {
			for i, private := range privates {
				signer := ownSeat{keys.Standard.NewSigner(keys.Seed{9, byte(i)}), new(big.Int).Mod(big.NewInt(private), fr.Modulus())}
				h, entry := w.Hosts[1+i], &b.Hosts[1+i]
				h.Crash()
				h.OldSigners, h.Signer = []keys.Signer{h.Signer}, signer
				entry.Key, entry.Seal, entry.Seats = signer.Public(), signer.SealKey(), []manifest.Seat{signer.seat()}
				if err := entry.ValidateKeys(); err != nil {
					t.Fatal(err)
				}
			}
		})
		for _, h := range w.Hosts[1 : 1+len(privates)] {
			h.Chain = chain
			h.Start()
		}
		w.Run(8 * period)
		for _, h := range w.Hosts[hosts-len(privates):] { // So the quorum needs them.
			h.Crash()
		}
		for _, choice := range []int{tally.Abstain, no} {
			w.choose = func(agent manifest.AgentID) int {
				if agent >= 1 && int(agent) <= len(privates) {
					return choice
				}
				return yes
			}
			w.want(round.Saved, w.propose(0), period+time.Second)
		}
	}
}

// Earlier releases refused every zero, so they may have stored a proof of this.
func TestBallotWhoseOwnKeysCancelStillConvicts(t *testing.T) {
	body := sim.Layout(complete(4))
	body.Agents = append(body.Agents, manifest.Agent{Name: "second", Host: 1})
	body.Authorities[0].Voters = append(body.Authorities[0].Voters, 4)
	w := worldOf(t, sim.Options{Body: body, Suite: keys.Standard})
	signer := keys.Standard.NewSigner(keys.Seed{9})
	chain := w.publish(0, func(b *manifest.Body) {
		opposite := new(big.Int).Sub(fr.Modulus(), big.NewInt(5))
		b.Hosts[1].Key, b.Hosts[1].Seats = signer.Public(), []manifest.Seat{ownSeat{signer, big.NewInt(5)}.seat(), ownSeat{signer, opposite}.seat()}
	})
	a, env := sure(tally.Of(chain, tally.Slot{Term: 2, Number: w.slot()})), &core.Env{Self: 1, Chain: chain, Signer: signer}
	ballot := a.NewBallot(ownSeat{signer, new(big.Int)}, 1, &tally.Motion{}, []int{yes, yes})
	ballot.Sign(env.Sign)
	if !keys.Standard.Check(a.SumClaims(ballot.Motion, ballot.Placed())...) {
		t.Fatal("the ballot's sum is not true")
	}
	if _, err := tally.CheckForgedVote(chain, tally.Encode(ballot)).Result(); err != nil {
		t.Error(err)
	}
}
