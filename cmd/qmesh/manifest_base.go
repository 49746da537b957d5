package main

import (
	"context"
	"fmt"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/change"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

// Manifests go in order. A revocation that is signed behind one which `publish` refuses must be signed again, and the stolen host stays meanwhile.

func checkBaseAt(ctx context.Context, host *target, chain *manifest.Chain, draft *manifest.Body) error {
	if !change.Revokes(chain, draft) {
		return nil
	}
	described, err := ask(ctx, host, agentService, agentCalls.Describe, &qmeshv1.DescribeRequest{})
	if err != nil {
		return fmt.Errorf("asking which manifests have been published: %w. Name another host, or give --offline in its place", err)
	}
	if described.GetManifest() >= chain.Latest().Number {
		return nil
	}
	return fmt.Errorf("that host lacks manifest %d, which would hold up the revocation. Publish it first. "+
		"If that is refused, delete it and any later ones from the office's manifests, and draft the revocation alone", described.GetManifest()+1)
}
