package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/quarantine-mesh/qmesh/internal/daemon/api"
	"github.com/quarantine-mesh/qmesh/internal/format/archiveindex"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

var errOlderHost = errors.New("nothing was deleted, since the host would go by what an earlier run has shown it, which the archive may have lost. It runs version 7: switch it to this release first")

// Pruned is what became of one authority's outcomes on a host.
type Pruned struct {
	*qmeshv1.PruneResponse
	// Lost holds the ranges whose files the archive has lost.
	Lost []*qmeshv1.SlotRange
}

// Prune shows a host the archived outcomes of rounds that are older than keep, from files that verify. The host
// itself keeps any that is in force, or is not that old by elapsed time. It returns what it did for each authority.
// One that the host refuses holds up no other.
func Prune(ctx context.Context, host Host, dir string, keep time.Duration) (map[string]Pruned, error) {
	chain, f, err := host.openFolder(ctx, dir)
	if err != nil {
		return nil, err
	}
	totals, lost, unknown := map[string]Pruned{}, f.lost(), maps.Clone(f.series)
	var refusal error
	for _, a := range chain.Latest().Authorities {
		p, total := pruner{f, host, a.Name, keep}, Pruned{Lost: archiveindex.Of(lost, a.Name)}
		if delete(unknown, prefix(a.Name)); len(f.series[prefix(a.Name)].rounds)+len(total.Lost) == 0 {
			continue
		}
		if total.PruneResponse, err = p.prune(ctx); connect.CodeOf(err) == connect.CodeFailedPrecondition {
			refusal = cmp.Or(refusal, err)
			continue
		} else if err != nil {
			return totals, err
		}
		totals[a.Name] = total
	}
	if len(unknown) > 0 {
		return totals, fmt.Errorf("the files %s* are of no authority in this host's manifest", slices.Min(slices.Collect(maps.Keys(unknown))))
	}
	return totals, refusal
}

// pruner shows a host one authority's files.
type pruner struct {
	*folder
	host      Host
	authority string
	keep      time.Duration
}

func (p pruner) show(ctx context.Context, outcomes [][]byte, more bool) (*qmeshv1.PruneResponse, error) {
	request := &qmeshv1.PruneRequest{Authority: p.authority, Outcomes: outcomes, More: more, KeepMs: uint64(max(0, p.keep.Milliseconds()))}
	response, err := p.host.Admin.Prune(ctx, connect.NewRequest(request))
	if err != nil {
		return nil, err
	}
	return response.Msg, nil
}

// prune reads only the files of which the host still holds rounds, or which it has not been shown.
func (p pruner) prune(ctx context.Context) (*qmeshv1.PruneResponse, error) {
	last, err := p.show(ctx, nil, true)
	if err != nil {
		return nil, err
	}
	held, err := p.host.firstHeld(ctx, p.authority, 1)
	if err != nil {
		return nil, err
	}
	if held != nil && held.GetSlot() < last.GetShownBelow() {
		return nil, connect.NewError(connect.CodeFailedPrecondition, errOlderHost)
	}
	err = p.series[prefix(p.authority)].each(last.GetShownBelow(), endOfTime, func(paths []string) (bool, error) {
		old, all, err := p.oldOutcomes(paths)
		for page := range slices.Chunk(old, api.MaxPrune) {
			if err == nil && last.GetUnarchivedSlot() == 0 {
				last, err = p.show(ctx, page, true)
			}
		}
		return all, err
	})
	if err != nil {
		return nil, err
	}
	total, err := p.show(ctx, nil, false)
	if err == nil {
		total.UnarchivedSlot = cmp.Or(last.GetUnarchivedSlot(), total.GetUnarchivedSlot())
	}
	return total, err
}

// oldOutcomes returns, in order of slot, those of some files' outcomes that may be pruned, and whether that is all of them.
func (p pruner) oldOutcomes(paths []string) (old [][]byte, all bool, err error) {
	outcomes, young := map[uint64][]byte{}, uint64(endOfTime)
	for _, path := range paths {
		bundle, err := p.sound(path)
		if err != nil {
			return nil, false, fmt.Errorf("%w. Nothing in it was pruned: restore it, or move it out of the folder and run `qmesh archive`", err)
		}
		for _, evidence := range bundle.GetOutcomes() {
			decoded, err := tally.DecodeEvidence(evidence)
			if err != nil {
				return nil, false, fmt.Errorf("%s: %w", path, err)
			}
			outcomes[decoded.Record.Slot.Number] = evidence
			if time.Since(decoded.Record.Motion.Opened) <= p.keep {
				young = min(young, decoded.Record.Slot.Number)
			}
		}
	}
	for _, slot := range slices.Sorted(maps.Keys(outcomes)) {
		if slot < young {
			old = append(old, outcomes[slot])
		}
	}
	return old, young == endOfTime, nil
}
