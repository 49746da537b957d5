package round_test

import (
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/proof"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
)

// An opener pads a certificate to make up a quorum, or to put words in an honest host's mouth.
// The world fails the test if such a record is ever reported, or an honest host quarantined.
func TestPaddedCertificatesSaveNothingAndFrameNobody(t *testing.T) {
	for name, pad := range map[string]func(r *rogue, signed []*tally.SignedShare) tally.Certificate{
		"a host that did not sign": func(r *rogue, signed []*tally.SignedShare) tally.Certificate { return r.naming(signed, 3) },
		"a host that is no member": func(r *rogue, signed []*tally.SignedShare) tally.Certificate { return r.naming(signed, 4) },
		"one share twice": func(r *rogue, signed []*tally.SignedShare) tally.Certificate {
			return r.naming(append(signed, signed[0]), 3)
		},
		"its own share for another's": func(r *rogue, signed []*tally.SignedShare) tally.Certificate {
			stolen := r.NewSignedShare(r.env.Signer, signed[0].Digest)
			stolen.Sign(r.env.Sign)
			stolen.Statement.Host = 3
			r.wantNoProof(tally.Forgery(&stolen.Statement))
			return r.naming(append(signed, stolen), 3)
		},
	} {
		t.Run("endorsements with "+name, func(t *testing.T) {
			r, lock := paddingRogue(t)
			lock.Endorsed = pad(r, r.endorsements(&lock.Value, 1, 2))
			record := &tally.Record{Lock: *lock}
			record.Committed, _ = r.AddSignedShares(r.commitments(lock, 1, 2, 3))
			r.wantRefused(record)
			r.want(round.Failed, r.Slot.Number, 5*time.Second)
		})
		t.Run("commitments with "+name, func(t *testing.T) {
			r, lock := paddingRogue(t)
			lock.Endorsed, _ = r.AddSignedShares(r.endorsements(&lock.Value, 1, 2, 3))
			r.wantRefused(&tally.Record{Lock: *lock, Committed: pad(r, r.commitments(lock, 1, 2))})
			r.want(round.Saved, r.Slot.Number, 5*time.Second) // By closers, from the true lock that two voters hold.
		})
	}
}

func paddingRogue(t *testing.T) (*rogue, *tally.Lock) {
	r := newWorld(t, 4).rogue()
	m := r.motion("open")
	return r, &tally.Lock{Value: *r.tally(m, r.ballots(m, 1, 2, 3))}
}

// commitments also tries to turn each one into a proof against the honest host that gave it.
func (r *rogue) commitments(lock *tally.Lock, hosts ...core.HostID) []*tally.SignedShare {
	signedShares := r.signedShares((&quorum.Call{Kind: quorum.CallCommit}).Carry(lock), hosts...)
	for _, signedShare := range signedShares {
		r.wantNoProof(tally.Forgery(&signedShare.Statement))
	}
	return signedShares
}

func (r *rogue) naming(signed []*tally.SignedShare, member int) tally.Certificate {
	c, err := r.AddSignedShares(signed)
	if err != nil {
		r.t.Fatal(err)
	}
	c.Members = slices.Clone(c.Members)
	c.Members.Add(member)
	return c
}

func (r *rogue) wantNoProof(p core.Proof) {
	if finding, err := proof.Verify(r.env.Chain, p); err == nil {
		r.t.Errorf("honest host %d %s", finding.Host, finding.Offence)
	}
}

func (r *rogue) wantRefused(record *tally.Record) {
	if record.Verify(r.env.Chain) == nil {
		r.t.Error("the padded record verifies")
	}
	r.ask(quorum.OutcomeCall(record), 1, 2, 3)
	for host := 1; host <= 3; host++ {
		if r.known(host, r.Slot.Number).Record != nil {
			r.t.Errorf("host %d took the padded record", host)
		}
	}
}
