package api

import (
	"context"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/history"
)

type warmer interface {
	Warm(context.Context, []core.Stretch)
}

// warm has the caller, and not the loop, wait for the disk before many outcomes are read.
func (s *Server) warm(ctx context.Context, authority string, wanted func(*history.Log) []core.Stretch) error {
	var disk warmer
	rows, err := onLoop(ctx, s, func(n *node.Node) ([]core.Stretch, error) {
		id, err := findAuthority(n.Env.Manifest(), authority)
		if err != nil {
			return nil, err
		}
		disk, _ = n.Env.Disk.(warmer)
		return wanted(n.Rounds.History.Log(id)), nil
	})
	if err != nil || disk == nil {
		return err
	}
	if disk.Warm(ctx, rows); ctx.Err() != nil {
		return errGone
	}
	return nil
}
