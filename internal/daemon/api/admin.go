package api

import (
	"context"

	"connectrpc.com/connect"

	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

type adminService struct{ *Server }

func (s adminService) InstallManifest(
	ctx context.Context, r *connect.Request[qmeshv1.InstallManifestRequest],
) (*connect.Response[qmeshv1.InstallManifestResponse], error) {
	if err := s.loop.Install(r.Msg.GetFile()); err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	return respond(onLoop(ctx, s.Server, func(n *node.Node) (*qmeshv1.InstallManifestResponse, error) {
		return &qmeshv1.InstallManifestResponse{Manifest: n.Env.Manifest().Number}, nil
	}))
}
