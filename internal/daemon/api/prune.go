package api

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/quarantine-mesh/qmesh/internal/format/archiveindex"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/history"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

// MaxPrune is how many outcomes one call of Prune may show. The loop reads as many in one event.
const MaxPrune = 256

func (s adminService) Prune(ctx context.Context, r *connect.Request[qmeshv1.PruneRequest]) (*connect.Response[qmeshv1.PruneResponse], error) {
	if n := len(r.Msg.GetOutcomes()); n > MaxPrune {
		return nil, refuse(connect.CodeInvalidArgument, "one call shows at most %d outcomes, not %d", MaxPrune, n)
	}
	begins := r.Msg.GetMore() && len(r.Msg.GetOutcomes()) == 0
	unshown := func(l *history.Log) []core.Stretch { return l.Rows(s.pruning[l], len(r.Msg.GetOutcomes())+1) }
	if err := s.warm(ctx, r.Msg.GetAuthority(), unshown); err != nil {
		return nil, err
	}
	var id manifest.AuthorityID
	var chain *manifest.Chain
	var held []round.Result
	var from, shownBefore uint64
	err := s.do(ctx, func(n *node.Node) (err error) {
		chain = n.Env.Chain
		id, err = findAuthority(chain.Latest(), r.Msg.GetAuthority())
		if err != nil {
			return err
		}
		if slices.Contains(chain.Latest().Archivers, n.Env.Self) {
			return refuse(connect.CodeFailedPrecondition, "this host is an archiver, and keeps every outcome")
		}
		log := n.Rounds.History.Log(id)
		if from, shownBefore = s.pruning[log], log.Shown(); begins || from == 0 {
			from = log.FirstToShow()
		}
		held = n.Rounds.History.ToShow(id, from, len(r.Msg.GetOutcomes())+1)
		keep := time.Duration(min(r.Msg.GetKeepMs(), math.MaxInt64/uint64(time.Millisecond))) * time.Millisecond
		if at := slices.IndexFunc(held, func(r round.Result) bool { return keep > 0 && log.Age(r.Slot) <= keep }); at >= 0 {
			held = held[:at]
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	below, unarchived, err := archivedPrefix(chain, held, r.Msg.GetOutcomes())
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	below = max(below, from)
	if at := slices.IndexFunc(held, func(r round.Result) bool { return r.Slot >= below && r.Slot < shownBefore }); at >= 0 && !r.Msg.GetMore() {
		unarchived = held[at].Slot // The archive ends earlier than it did.
	}
	return respond(await(ctx, s.Server, func(n *node.Node, done func(*qmeshv1.PruneResponse, error)) {
		log := n.Rounds.History.Log(id)
		response := &qmeshv1.PruneResponse{UnarchivedSlot: unarchived, ShownBelow: min(below, n.Rounds.History.Show(id, below))}
		delete(s.pruning, log)
		switch {
		case response.ShownBelow < below && log.NeverCompared():
			done(nil, refuse(connect.CodeFailedPrecondition, "this host is still copying the history of %q, so it cannot tell whether the archive holds all of it: "+
				"`qmesh status` names the hosts that it waits for. Bring those back or revoke them, and archive again", r.Msg.GetAuthority()))
		case response.ShownBelow < below:
			done(nil, refuse(connect.CodeFailedPrecondition, "this host's clock has jumped, or it was down, and it cannot tell yet that all slots up to %d have passed", below-1))
		case r.Msg.GetMore():
			s.pruning[log] = below
			done(response, nil)
		default:
			n.Rounds.History.Prune(id, below, func(deleted int) {
				response.Deleted, response.Waiting = uint64(deleted), n.Rounds.History.Waiting(id)
				done(response, nil)
			})
		}
	}))
}

// archivedPrefix returns the slot below which all of held, the host's oldest results, is archived;
// and the result that stopped it there, if that is older than some of what was shown.
func archivedPrefix(chain *manifest.Chain, held []round.Result, shown [][]byte) (below, unarchived uint64, err error) {
	archived, newest := map[tally.Slot]*tally.Record{}, uint64(0)
	for _, evidence := range shown {
		decoded, err := tally.DecodeEvidence(evidence)
		if err != nil {
			return 0, 0, err
		}
		record := decoded.Record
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

func (s adminService) SignArchiveIndex(
	ctx context.Context, r *connect.Request[qmeshv1.SignArchiveIndexRequest],
) (*connect.Response[qmeshv1.SignArchiveIndexResponse], error) {
	digest := r.Msg.GetDigest()
	if len(digest) != len(keys.Hash{}) {
		return nil, refuse(connect.CodeInvalidArgument, "a digest has %d bytes, not %d", len(keys.Hash{}), len(digest))
	}
	return respond(onLoop(ctx, s.Server, func(n *node.Node) (*qmeshv1.SignArchiveIndexResponse, error) {
		statement := n.Env.Sign(archiveindex.Purpose, archiveindex.Body(keys.Hash(digest), n.Env.Wall()))
		return &qmeshv1.SignArchiveIndexResponse{Signature: statement.Encode()}, nil
	}))
}
