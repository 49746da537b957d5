package api

import (
	"cmp"
	"context"
	"errors"

	"connectrpc.com/connect"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/change"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

// withdrawal is the way past a refused manifest, since none can be published before it.
const withdrawal = ". If another change cannot wait, such as a revocation, delete this manifest and any later ones, also in office/manifests, and draft that change alone"

// anyway is the way past a refusal that only spares the mesh a wait.
const anyway = ". Or publish it with --anyway, although rounds and orders may then wait"

// ErrNotTaken is for a manifest that a host would have been the only one to hold.
var ErrNotTaken = errors.New("no neighbour has shown that it has taken it")

type adminService struct{ *Server }

func (s adminService) InstallManifest(
	ctx context.Context, r *connect.Request[qmeshv1.InstallManifestRequest],
) (*connect.Response[qmeshv1.InstallManifestResponse], error) {
	stays := true
	chain := s.loop.Chain()
	longer, err := chain.Extend(r.Msg.GetFile())
	if err == nil {
		next := longer.Latest()
		stays, err = await(ctx, s.Server, func(n *node.Node, done func(bool, error)) {
			judge := func(untimely error) {
				n.Changes.Publish(chain, next, func(verdict error) {
					done(next.Trusts(n.Env.Self, n.Env.Signer.Public()), cmp.Or(codedVerdict(verdict, withdrawal), codedVerdict(untimely, anyway)))
				})
			}
			if r.Msg.GetAnyway() {
				judge(nil)
			} else {
				n.Changes.Timely(chain, next, judge)
			}
		})
		if err != nil {
			return nil, err
		}
		err = s.loop.Publish(ctx, r.Msg.GetFile())
	}
	if errors.Is(err, ErrNotTaken) {
		return nil, connect.NewError(connect.CodeUnavailable, err)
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

func (s adminService) ClearManifest(
	ctx context.Context, r *connect.Request[qmeshv1.ClearManifestRequest],
) (*connect.Response[qmeshv1.ClearManifestResponse], error) {
	chain := s.loop.Chain()
	draft, err := manifest.Decode(r.Msg.GetDraft())
	if err == nil {
		err = draft.Check(chain.Latest())
	}
	if err != nil {
		return nil, refuse(connect.CodeInvalidArgument, "%s", validText(err.Error()))
	}
	_, err = await(ctx, s.Server, func(n *node.Node, done func(struct{}, error)) {
		n.Changes.Clear(chain, draft, func(verdict error) { done(struct{}{}, codedVerdict(verdict, "")) })
	})
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(&qmeshv1.ClearManifestResponse{Draft: draft.Encode()}), nil
}

func codedVerdict(verdict error, advice string) error {
	if refusal, refused := errors.AsType[change.Refusal](verdict); refused {
		return refuse(connect.CodeFailedPrecondition, "%s%s", validText(refusal.Error()), advice)
	} else if verdict != nil {
		return connect.NewError(connect.CodeUnavailable, verdict)
	}
	return nil
}
