package api

import (
	"context"
	"errors"

	"connectrpc.com/connect"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/proof"
	"github.com/quarantine-mesh/qmesh/internal/protocol/audit/witness"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

type auditService struct{ *Server }

func (s auditService) ReadLog(ctx context.Context, r *connect.Request[qmeshv1.ReadLogRequest]) (*connect.Response[qmeshv1.ReadLogResponse], error) {
	var chain *manifest.Chain
	response, err := await(ctx, s.Server, func(n *node.Node, done func(*qmeshv1.ReadLogResponse, error)) {
		host, err := findHost(n.Env.Manifest(), r.Msg.GetHost())
		if err != nil {
			done(nil, err)
			return
		}
		n.Witness.Fetch(host, block.LogPosition(r.Msg.GetPosition()), func(page block.Page, err error) {
			if errors.Is(err, witness.ErrQuarantined) {
				done(nil, refuse(connect.CodeFailedPrecondition, "%w; `qmesh export --host` gives the proof, and `qmesh log` reads a log on its own machine", err))
				return
			} else if err != nil {
				done(nil, refuse(connect.CodeUnavailable, "the log of host %q: %w", r.Msg.GetHost(), err))
				return
			}
			chain = n.Env.Chain
			done(&qmeshv1.ReadLogResponse{Position: uint64(page.At), Data: page.Data, End: uint64(page.End)}, nil)
		})
	})
	if err == nil && r.Msg.GetPosition() == 0 {
		response.Manifests = chain.Files() // They come from disk, so not on the loop.
	}
	return respond(response, err)
}

func (s auditService) ReportProof(
	ctx context.Context, r *connect.Request[qmeshv1.ReportProofRequest],
) (*connect.Response[qmeshv1.ReportProofResponse], error) {
	return respond(onLoop(ctx, s.Server, func(n *node.Node) (*qmeshv1.ReportProofResponse, error) {
		p, err := proof.Decode(r.Msg.GetProof())
		if err == nil {
			_, err = proof.Verify(n.Env.Chain, p)
		}
		if err != nil {
			return nil, connect.NewError(connect.CodeInvalidArgument, err)
		}
		n.Quarantine.Report(p)
		return &qmeshv1.ReportProofResponse{}, nil
	}))
}
