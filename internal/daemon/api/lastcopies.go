package api

import (
	"context"
	"errors"

	"connectrpc.com/connect"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/history"
)

// CheckManifest refuses a chain's next manifest if it would free a culprit, or if saved tallies or queued messages would leave the mesh with it.
func (s *Server) CheckManifest(ctx context.Context, chain *manifest.Chain, next *manifest.Manifest) error {
	if err := s.CheckCulprits(ctx, next); err != nil {
		return err
	}
	if err := s.keepsHistory(ctx, chain, next); err != nil {
		return err
	}
	return s.keepsMessages(ctx, next)
}

// CheckCulprits is the part of CheckManifest that needs no other host.
func (s *Server) CheckCulprits(ctx context.Context, next *manifest.Manifest) error {
	_, err := onLoop(ctx, s, func(n *node.Node) (struct{}, error) { return struct{}{}, freesCulprit(n, next) })
	return err
}

// keepsHistory refuses a manifest that retires the hosts which hold the last copies of saved tallies.
func (s *Server) keepsHistory(ctx context.Context, chain *manifest.Chain, next *manifest.Manifest) error {
	displaced, err := s.displaced(ctx, chain.Latest(), next)
	if err != nil {
		return err
	}
	risks, err := history.Risks(chain, next, displaced...)
	if err != nil {
		return connect.NewError(connect.CodeUnavailable, err)
	}
	for _, risk := range risks {
		outlives, err := await(ctx, s, func(n *node.Node, done func(bool, error)) {
			n.Rounds.Outlives(risk, next, func(outlives bool) { done(outlives, nil) })
		})
		const otherwise = "; if they are stolen or lost, draft it with --revoke for them"
		switch name := next.Authorities[risk.Authority].Name; {
		case err != nil:
			return err
		case outlives:
		case risk.Handover:
			return refuse(connect.CodeFailedPrecondition, "the manifest retires or replaces hosts without which the voters that %q had under manifest %d cannot hand over, "+
				"and no host has said that they have: keep them until `qmesh status` shows no handover waiting. If they are lost, draft it with --force-handover", name, risk.Term)
		case risk.Term == 0:
			return refuse(connect.CodeFailedPrecondition, "the manifest retires or replaces hosts that may hold the last copies of the pruned rounds of %q: "+
				"keep them until an archiver that stays is up and no longer refilling"+otherwise, name)
		default:
			return refuse(connect.CodeFailedPrecondition, "the manifest retires or replaces hosts that may hold the last copies of tallies that %q saved under manifest %d: "+
				"keep them until its new voters or an archiver have copied those, or until they are archived and pruned"+otherwise, name, risk.Term)
		}
	}
	return nil
}

// LeftBehind reports whether this host stays under the next manifest, and is cut off from most hosts under the present one.
func (s *Server) LeftBehind(ctx context.Context, next *manifest.Manifest) (bool, error) {
	return onLoop(ctx, s, func(n *node.Node) (bool, error) {
		return next.Active(n.Env.Self) && s.watch.PastStartup() && !s.reachesMost(n, n.Env.Manifest().Active), nil
	})
}

// adviseWithdrawal adds the way past a refused manifest, since none can be published before it.
func adviseWithdrawal(err error) error {
	refusal, ok := errors.AsType[*connect.Error](err)
	if !ok || refusal.Code() != connect.CodeFailedPrecondition {
		return err
	}
	return refuse(refusal.Code(), "%s. If another change cannot wait, such as a revocation, delete this manifest and any later ones, also in office/manifests, and draft that change alone", refusal.Message())
}
