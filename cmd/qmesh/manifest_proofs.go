package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/quarantine-mesh/qmesh/internal/daemon/config"
	"github.com/quarantine-mesh/qmesh/internal/daemon/disk"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/operator/enrol"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

// proofsFlags returns the host that a draft may ask, and the function that brings the office a running host's proofs against those whose keys a draft rotates.
// A signed rotation of a convicted key could free the culprit, even if no honest host would publish it. It also checks what a revocation would follow.
func proofsFlags(command *cobra.Command, office *config.Folder) (*target, func(*manifest.Chain, *manifest.Body) error) {
	source := command.Flags().String("proofs-from", "", "the `folder` of a running host, which gives its proofs, and says what has been published and what is down or quarantined")
	host := apiFlags(command, (*config.Folder)(source), "--proofs-from")
	offline := command.Flags().Bool("offline", false, "ask no host. For a rotation, the hosts' proofs must have been brought to the office's folder \"proofs\"")
	return host, func(chain *manifest.Chain, draft *manifest.Body) error {
		if chain == nil {
			return nil
		}
		rotated := enrol.Rotated(chain, draft)
		if !host.named() {
			if *offline || len(rotated) == 0 {
				return nil
			}
			return fmt.Errorf("the draft rotates %s, and the office must know whether an old key has been convicted: name a running host with --proofs-from or --api. "+
				"Or bring the hosts' proofs to %s, as enrol.yml does, and give --offline", draft.HostNames(rotated), office.Proofs())
		}
		for _, id := range rotated {
			request := &qmeshv1.ExportRequest{What: &qmeshv1.ExportRequest_Host{Host: draft.Hosts[id].Name}}
			bundle, err := ask(command.Context(), host, agentService, exportIfAny, request)
			if err == nil {
				err = keepProofs(office.Proofs(), bundle.GetProofs())
			}
			if err != nil {
				return fmt.Errorf("fetching the proofs: %w", err)
			}
		}
		return checkBaseAt(command.Context(), host, chain, draft)
	}
}

// exportIfAny is Export, with an empty answer for a host against which nothing is held.
func exportIfAny(calls agentCalls, ctx context.Context, request *connect.Request[qmeshv1.ExportRequest]) (*connect.Response[qmeshv1.Bundle], error) { //nolint:revive // It stands for a method.
	response, err := calls.Export(ctx, request)
	if connect.CodeOf(err) == connect.CodeNotFound {
		return connect.NewResponse(&qmeshv1.Bundle{}), nil
	}
	return response, err
}

// keepProofs names each file by its proof, so that a host that lies replaces none.
func keepProofs(dir string, proofs [][]byte) error {
	for _, proof := range proofs {
		file, err := protojson.Marshal(&qmeshv1.Bundle{Proofs: [][]byte{proof}})
		if err := errors.Join(err, os.MkdirAll(dir, 0o750)); err != nil {
			return err
		}
		if err := disk.WriteNew(filepath.Join(dir, keys.Sum(proof).String()+".json"), file, 0o644); err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	return nil
}
