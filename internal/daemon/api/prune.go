package api

import (
	"bytes"
	"context"
	"fmt"

	"connectrpc.com/connect"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

// MaxPrune is how many outcomes one call of Prune may show. The loop reads as many in one event.
const MaxPrune = 256

func (s adminService) Prune(ctx context.Context, r *connect.Request[qmeshv1.PruneRequest]) (*connect.Response[qmeshv1.PruneResponse], error) {
	if n := len(r.Msg.GetOutcomes()); n > MaxPrune {
		return nil, refuse(connect.CodeInvalidArgument, "one call shows at most %d outcomes, not %d", MaxPrune, n)
	}
	var id manifest.AuthorityID
	var chain *manifest.Chain
	var held []round.Result
	err := s.do(ctx, func(n *node.Node) (err error) {
		chain = n.Env.Chain
		if id, err = findAuthority(chain.Latest(), r.Msg.GetAuthority()); err == nil {
			held = n.Rounds.Known(id, 0, len(r.Msg.GetOutcomes())+1)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	below, unarchived, err := archivedPrefix(chain, held, r.Msg.GetOutcomes())
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	return respond(await(ctx, s.Server, func(n *node.Node, done func(*qmeshv1.PruneResponse, error)) {
		n.Rounds.Prune(id, below, func(deleted int) {
			done(&qmeshv1.PruneResponse{Deleted: uint64(deleted), UnarchivedSlot: unarchived}, nil)
		})
	}))
}

// archivedPrefix returns the slot below which all of held, the host's oldest results, is archived;
// and the result that stopped it there, if that is older than some of what was shown.
func archivedPrefix(chain *manifest.Chain, held []round.Result, shown [][]byte) (below, unarchived uint64, err error) {
	archived, newest := map[tally.Slot]*tally.Record{}, uint64(0)
	for _, evidence := range shown {
		record, err := tally.DecodeRecord(evidence)
		if err != nil {
			return 0, 0, err
		}
		archived[record.Slot], newest = record, max(newest, record.Slot.Number)
	}
	for _, own := range held {
		if own.Slot > newest {
			break
		}
		if own.Record == nil || archived[own.Record.Slot] == nil {
			return below, own.Slot, nil
		}
		// Closers can certify one outcome more than once. Only a copy that differs costs a check.
		if copied := archived[own.Record.Slot]; !bytes.Equal(copied.Encode(), own.Record.Encode()) {
			if err := copied.Verify(chain); err != nil {
				return 0, 0, fmt.Errorf("the archive's outcome of slot %d: %w", own.Slot, err)
			}
		}
		below = own.Slot + 1
	}
	return below, 0, nil
}
