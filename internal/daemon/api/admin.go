package api

import (
	"context"
	"errors"

	"connectrpc.com/connect"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

type adminService struct{ *Server }

func (s adminService) InstallManifest(
	ctx context.Context, r *connect.Request[qmeshv1.InstallManifestRequest],
) (*connect.Response[qmeshv1.InstallManifestResponse], error) {
	stays := true
	longer, err := s.loop.Chain().Extend(r.Msg.GetFile())
	if err == nil {
		stays, err = onLoop(ctx, s.Server, func(n *node.Node) (bool, error) {
			return longer.Latest().Trusts(n.Env.Self, n.Env.Signer.Public()), nil
		})
		if err != nil {
			return nil, err
		}
		err = s.loop.Install(r.Msg.GetFile())
	}
	if err != nil && !errors.Is(err, manifest.ErrHeld) {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	if !stays { // The manifest has ended this incarnation, so its loop answers no more.
		return connect.NewResponse(&qmeshv1.InstallManifestResponse{Manifest: longer.Latest().Number}), nil
	}
	return respond(onLoop(ctx, s.Server, func(n *node.Node) (*qmeshv1.InstallManifestResponse, error) {
		return &qmeshv1.InstallManifestResponse{Manifest: n.Env.Manifest().Number}, nil
	}))
}
