package api

import (
	"context"
	"errors"

	"connectrpc.com/connect"

	"github.com/quarantine-mesh/qmesh/internal/format/blame"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/proof"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

type adminService struct{ *Server }

func (s adminService) InstallManifest(
	ctx context.Context, r *connect.Request[qmeshv1.InstallManifestRequest],
) (*connect.Response[qmeshv1.InstallManifestResponse], error) {
	stays := true
	chain := s.loop.Chain()
	longer, err := chain.Extend(r.Msg.GetFile())
	if err == nil {
		if err := s.CheckManifest(ctx, chain, longer.Latest()); err != nil {
			return nil, adviseWithdrawal(err)
		}
		stays, err = onLoop(ctx, s.Server, func(n *node.Node) (bool, error) {
			return longer.Latest().Trusts(n.Env.Self, n.Env.Signer.Public()), overridesTally(n, longer.Latest())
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

// freesCulprit refuses a manifest that rotates a key against which this host holds a proof.
func freesCulprit(n *node.Node, m *manifest.Manifest) error {
	var guilty []blame.Finding
	for _, record := range n.Quarantine.Records() {
		guilty = append(guilty, record.Finding)
	}
	if err := proof.CheckRotations(n.Env.Chain, &m.Body, guilty); err != nil {
		return refuse(connect.CodeFailedPrecondition, "%s", validText(err.Error()))
	}
	return nil
}

// overridesTally refuses a manifest that forces a handover at or before a tally which this host holds. The old quorum was alive after the draft.
// Only publish refuses so. Once any host has the manifest its new voters may begin, and the old ones must stop.
func overridesTally(n *node.Node, m *manifest.Manifest) error {
	for id := range n.Env.Manifest().Authorities {
		a := &m.Authorities[id]
		if a.ForcedFrom == 0 || a.Term != m.Number {
			continue
		}
		if slot := n.Rounds.SavedSince(manifest.AuthorityID(id), a.ForcedFrom); slot != 0 {
			return refuse(connect.CodeFailedPrecondition, "the manifest forces a handover of %q from slot %d, but the old electorate has saved a tally in slot %d; "+
				"draft it again, without --force-handover or with a later --force-in", a.Name, a.ForcedFrom, slot)
		}
	}
	return nil
}
