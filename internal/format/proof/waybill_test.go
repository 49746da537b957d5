package proof_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/format/blame"
	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/proof"
	"github.com/quarantine-mesh/qmesh/internal/format/signing"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/route/routetest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// waybill returns what a junction of version 5 or 6 signed for a parcel with one bundle, and what that covers.
func waybill(author signing.Author, cited, bundle []byte) (signed, contents []byte) {
	sum := keys.Sum(bundle)
	all := keys.Sum(slices.Concat(cited, sum[:]))
	contents = slices.Concat(all[:], sum[:12])
	seal := keys.Sum(contents)
	s := author.Sign("seals", seal[:])
	return s.Encode(), contents
}

// citing returns a list of one waybill. Its statement is for the listed bundle, and its contents are those of the other.
func citing(author signing.Author, listed, bundle []byte) []byte {
	signed, _ := waybill(author, []byte{0}, listed)
	_, contents := waybill(author, []byte{0}, bundle)
	w := append(wire.Writer{1}, signed...)
	w.Bytes(contents)
	return w
}

func waybillProof(sealer signing.Author, cited, bundle []byte) core.Proof {
	if cited == nil {
		cited = []byte{0}
	}
	signed, _ := waybill(sealer, cited, bundle)
	parcel := slices.Concat([]byte{0x80, 0}, signed, cited, bundle)
	var w wire.Writer
	w.Bytes(parcel)
	w.Count(len(parcel) - len(bundle))
	return core.Proof{Kind: blame.ProofForgedParcel, Evidence: w}
}

// Honest junctions of version 5 have signed parcels like the first.
func TestOnlyATrueWaybillOfTheJunctionBeforeExcusesAForgery(t *testing.T) {
	m := routetest.NewRelayed(sim.Layout("j1-j2 j1-x x-j2 j1-w w-j2 j2-j3 j2-y y-j3 j3-j4 j3-z z-j4 j1-v"), 1, func(*node.Node) {})
	draft := m.Chain.Latest().Next(sim.Epoch.Add(1), "later")
	draft.Sign(m.Chain.Latest().Suite.NewSigner(m.Operator.Signing))
	chain := tooltest.Must(m.Chain.Extend(draft.Encode()))
	author := func(name, signer string) signing.Author {
		a := m.Host(name).Node.Env.Author()
		a.Signer, a.Manifest = m.Host(signer).Signer, chain.Latest()
		return a
	}
	forged := block.NewBundle(author("v", "j3"), 1, nil, nil)
	for i, cites := range []string{"j2 j2", "j3 j3", "j2 j3", "j1 j1", "j2 j2 for another bundle", "j2 j2 under an older manifest"} {
		by, listed := strings.Fields(cites), forged
		before := author(by[0], by[1])
		if strings.Contains(cites, "another") {
			listed = block.NewBundle(author("v", "j3"), 2, nil, nil)
		}
		if strings.Contains(cites, "older") {
			before.Manifest = m.Chain.Latest()
		}
		finding, err := proof.Verify(chain, waybillProof(author("j3", "j3"), citing(before, listed, forged), forged))
		if convicted := err == nil && finding.Host == m.Host("j3").ID; convicted != (i > 0) {
			t.Errorf("%s: the proof shows %+v, %v", cites, finding, err)
		}
	}
	if finding, err := proof.Verify(chain, waybillProof(author("j3", "j3"), nil, block.NewBundle(author("v", "v"), 1, nil, nil))); err == nil {
		t.Errorf("a true bundle shows %+v", finding)
	}
}
