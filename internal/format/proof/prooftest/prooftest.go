// Package prooftest makes offences and meshes for the tests of accountability.
package prooftest

import (
	"fmt"
	"strings"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/operator/topology"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// Header signs a block header in a host's name, with the signer's key.
func Header(signer *sim.Host, host core.HostID, incarnation core.Incarnation, height uint64, content string) *block.Header {
	h := &block.Header{Host: host, Incarnation: incarnation, Height: height, Root: keys.Sum([]byte(content))}
	statement := h.Statement()
	statement.Sign(signer.Chain.Latest(), signer.Signer)
	h.Manifest, h.Signature = statement.Manifest, statement.Signature
	return h
}

// Fork returns a proof that a host forked its log, which is true only if the host is the signer.
// Each variant gives other bytes.
func Fork(signer *sim.Host, host core.HostID, variant uint64) core.Proof {
	incarnation := core.Incarnation{Number: 1}
	a, b := Header(signer, host, incarnation, variant+1, "a"), Header(signer, host, incarnation, variant+1, "b")
	return block.ForkProof(a, b, b.Head(), nil)
}

// Guilt returns a true proof against a host.
func Guilt(host *sim.Host) core.Proof { return Fork(host, host.ID, 0) }

// Grid returns a network without authorities on one of the repository's topologies.
func Grid(tb testing.TB, name string) manifest.Body {
	tb.Helper()
	t, err := topology.Read(tooltest.InRepository(tb, "topologies/"+name+".csv"))
	if err != nil {
		tb.Fatal(err)
	}
	var edges strings.Builder
	for _, link := range t.Links {
		fmt.Fprintf(&edges, "%s-%s ", t.Names[link.A], t.Names[link.B])
	}
	body := sim.Layout(edges.String())
	body.Authorities = nil
	return body
}
