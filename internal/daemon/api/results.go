package api

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"

	"connectrpc.com/connect"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/history"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

const defaultSlots = 20

// awaitRead is await for a read that may ask the mesh. A caller's reads take turns, even those that it has given up.
func awaitRead[T any](ctx context.Context, s *Server, authority string, kind readKind, start func(*node.Node, func(T, error))) (T, error) {
	kind.authority, _ = findAuthority(s.loop.Chain().Latest(), authority) // An unknown one is refused on the loop.
	turns := callerOf(ctx).share.turnsFor(kind)
	select {
	case turns <- struct{}{}:
	case <-ctx.Done():
		var none T
		return none, errGone
	}
	var begun atomic.Bool
	release := sync.OnceFunc(func() { <-turns })
	value, err := await(ctx, s, func(n *node.Node, done func(T, error)) {
		begun.Store(true)
		start(n, func(value T, err error) {
			release()
			done(value, err)
		})
	})
	if !begun.Load() {
		release()
	}
	return value, err
}

// readRound finds a slot's result, through the mesh if need be, and returns what answer makes of
// it on the loop. Slot 0 is the latest of which this host holds a result, or has been told if it takes no part.
func readRound[T any](ctx context.Context, s *Server, authority string, slot uint64, answer func(*node.Node, *round.Result) (T, error)) (T, error) {
	var none T
	if slot == 0 {
		if err := s.lookIfFar(ctx, authority); err != nil {
			return none, err
		}
	}
	return awaitRead(ctx, s, authority, readKind{}, func(n *node.Node, done func(T, error)) {
		id, slot, err := findRound(n, authority, slot)
		if err != nil {
			done(none, err)
			return
		}
		read := func(slot uint64) {
			if slot != 0 {
				if err := n.Rounds.Read(id, slot, func(r round.Result) { done(answer(n, &r)) }); err != nil {
					done(none, coded(err))
				}
			} else if latest := n.Rounds.Latest(id, 1); len(latest) > 0 {
				done(answer(n, &latest[0]))
			} else {
				done(none, refuse(connect.CodeFailedPrecondition, "this host holds no result of %q; name a slot to have it ask the mesh", authority))
			}
		}
		switch last, used := s.watch.Ledger(id).Last(); {
		case slot != 0:
			read(slot)
		case n.Rounds.History.Log(id).EndsElsewhere():
			n.Rounds.History.LastRound(id, func(slot uint64, known bool) {
				if known {
					read(slot)
					return
				}
				done(none, refuse(connect.CodeAborted, "%q is retired, and not all who may hold its last round have answered: bring up its last voters and openers and the archivers, or revoke those that are lost", authority))
			})
		case used && !n.Rounds.Follows(id):
			read(last.Slot)
		default:
			read(0)
		}
	})
}

func readMessage(n *node.Node, r *round.Result, evidence bool) *qmeshv1.Result {
	message := resultMessage(n, r, evidence)
	log := n.Rounds.History.Log(r.Authority)
	message.Stranded, message.Unnamed = r.Record == nil && log.Stranded(r.Slot), log.MayHide(r)
	return message
}

// heldResult returns a result for which the mesh need not be asked, or nil. Such a read does not wait for a turn behind those that ask.
func heldResult(n *node.Node, r *qmeshv1.GetResultRequest) *qmeshv1.Result {
	id, known := n.Env.Manifest().AuthorityByName(r.GetAuthority())
	if !known {
		return nil
	}
	if r.GetSlot() != 0 {
		if result, _ := n.Rounds.History.Log(id).Held(r.GetSlot()); result.Record != nil {
			return readMessage(n, &result, true)
		}
	} else if latest := n.Rounds.Latest(id, 1); len(latest) > 0 && n.Rounds.Follows(id) && !n.Rounds.History.Log(id).EndsElsewhere() {
		return readMessage(n, &latest[0], true)
	}
	return nil
}

func (s agentService) GetResult(ctx context.Context, r *connect.Request[qmeshv1.GetResultRequest]) (*connect.Response[qmeshv1.Result], error) {
	rows := func(l *history.Log) []core.Stretch { return l.RowsBehind(r.Msg.GetSlot(), 1) }
	old := false
	read := func(n *node.Node) (*qmeshv1.Result, error) {
		id, known := n.Env.Manifest().AuthorityByName(r.Msg.GetAuthority())
		if !old && known && r.Msg.GetSlot() != 0 && rows(n.Rounds.History.Log(id)) != nil {
			old = true
			return nil, nil
		}
		return heldResult(n, r.Msg), nil
	}
	held, err := onLoop(ctx, s.Server, read)
	if err == nil && old {
		if err = s.warm(ctx, r.Msg.GetAuthority(), rows); err == nil {
			held, err = onLoop(ctx, s.Server, read)
		}
	}
	if held != nil || err != nil {
		return respond(held, err)
	}
	return respond(readRound(ctx, s.Server, r.Msg.GetAuthority(), r.Msg.GetSlot(), func(n *node.Node, result *round.Result) (*qmeshv1.Result, error) {
		return readMessage(n, result, true), nil
	}))
}

func (s agentService) ListSlots(ctx context.Context, r *connect.Request[qmeshv1.ListSlotsRequest]) (*connect.Response[qmeshv1.ListSlotsResponse], error) {
	count := uint64(cmp.Or(r.Msg.GetLimit(), defaultSlots))
	if count > history.MaxSpan {
		return nil, refuse(connect.CodeInvalidArgument, "one call lists at most %d slots, not %d", history.MaxSpan, count)
	}
	if from := r.Msg.GetFromSlot(); !r.Msg.GetExtent() && (from != 0 || r.Msg.GetHeld()) {
		if err := s.warm(ctx, r.Msg.GetAuthority(), func(l *history.Log) []core.Stretch { return l.Rows(from, int(count)) }); err != nil {
			return nil, err
		}
	}
	if r.Msg.GetHeld() && !r.Msg.GetExtent() { // It does not wait for a turn behind the listings that ask the mesh.
		return respond(onLoop(ctx, s.Server, func(n *node.Node) (*qmeshv1.ListSlotsResponse, error) { return heldSlots(n, r.Msg, int(count)) }))
	}
	return respond(awaitRead(ctx, s.Server, r.Msg.GetAuthority(), readKind{listing: true}, func(n *node.Node, done func(*qmeshv1.ListSlotsResponse, error)) {
		id, err := findAuthority(n.Env.Manifest(), r.Msg.GetAuthority())
		if err != nil {
			done(nil, err)
			return
		}
		if r.Msg.GetExtent() {
			extent(n, id, done)
			return
		}
		end := n.Env.Manifest().Authorities[id].SlotAt(n.Env.Wall()) + 1
		from, list := cmp.Or(r.Msg.GetFromSlot(), end-min(end, count)), &qmeshv1.ListSlotsResponse{}
		if from >= end {
			done(list, nil)
			return
		}
		err = n.Rounds.Slots(id, from, int(min(count, end-from)), func(results []round.Result) {
			for i := range results {
				list.Slots = append(list.Slots, readMessage(n, &results[i], r.Msg.GetEvidence()))
			}
			done(list, nil)
		})
		if err != nil {
			done(nil, coded(err))
		}
	}))
}

func heldSlots(n *node.Node, r *qmeshv1.ListSlotsRequest, count int) (*qmeshv1.ListSlotsResponse, error) {
	id, err := findAuthority(n.Env.Manifest(), r.GetAuthority())
	if err != nil {
		return nil, err
	}
	log := n.Rounds.History.Log(id)
	list := &qmeshv1.ListSlotsResponse{ArchivedBelow: log.ArchivedBelow(), UnnamedSlot: log.LastUnnamed(r.GetFromSlot())}
	for _, result := range n.Rounds.Known(id, r.GetFromSlot(), count) {
		list.Slots = append(list.Slots, readMessage(n, &result, r.GetEvidence()))
	}
	if r.GetEvidence() {
		list.Unjudged = n.Rounds.Terms.Of(id).Unjudged()
	}
	return list, nil
}

func extent(n *node.Node, id manifest.AuthorityID, done func(*qmeshv1.ListSlotsResponse, error)) {
	err := n.Rounds.History.Extent(id, func(e history.Extent) {
		if e.Oldest == 0 {
			done(nil, refuse(connect.CodeFailedPrecondition, "no quorum of the voters has said where their history begins"))
			return
		}
		done(&qmeshv1.ListSlotsResponse{OldestSlot: e.Oldest, ArchivedBelow: e.ArchivedBelow}, nil)
	})
	if err != nil {
		done(nil, coded(err))
	}
}

// Export reads manifests off the loop, since old ones come from disk.
func (s agentService) Export(ctx context.Context, r *connect.Request[qmeshv1.ExportRequest]) (*connect.Response[qmeshv1.Bundle], error) {
	if wanted := r.Msg.GetRound(); wanted != nil {
		return respond(s.exportRound(ctx, wanted))
	}
	var chain *manifest.Chain
	bundle, err := onLoop(ctx, s.Server, func(n *node.Node) (*qmeshv1.Bundle, error) {
		bundle := &qmeshv1.Bundle{}
		chain = n.Env.Chain
		if r.Msg.GetWhat() == nil {
			bundle.Boundaries = n.Rounds.Terms.Boundaries()
			return bundle, nil
		}
		if _, err := findHost(n.Env.Manifest(), r.Msg.GetHost()); err != nil {
			return nil, err
		}
		for _, alarm := range n.Feed.Alarms() {
			if message := alarmMessage(n, alarm); message.GetHost() == r.Msg.GetHost() {
				bundle.AddAlarm(message)
			}
		}
		if len(bundle.Proofs)+len(bundle.Twins) == 0 {
			return nil, refuse(connect.CodeNotFound, "this host holds no proof and no twin alarm against %q", r.Msg.GetHost())
		}
		return bundle, nil
	})
	if err == nil {
		bundle.Manifests = chain.Files()
	}
	return respond(bundle, err)
}

func (s agentService) exportRound(ctx context.Context, wanted *qmeshv1.GetResultRequest) (*qmeshv1.Bundle, error) {
	var chain *manifest.Chain
	bundle, err := readRound(ctx, s.Server, wanted.GetAuthority(), wanted.GetSlot(), func(n *node.Node, result *round.Result) (*qmeshv1.Bundle, error) {
		if result.Record == nil {
			return nil, refuse(connect.CodeFailedPrecondition, "slot %d has no certified outcome to export: it is %v (%s)", result.Slot, result.State, validText(result.Reason))
		}
		chain = n.Env.Chain
		return &qmeshv1.Bundle{Outcomes: [][]byte{n.Rounds.Terms.Evidence(result.Record)}}, nil
	})
	if err != nil {
		return nil, err
	}
	evidence, err := tally.DecodeEvidence(bundle.GetOutcomes()[0])
	if err == nil {
		bundle.Manifests, err = evidence.Excerpt(chain)
	}
	return bundle, err
}
