package archive

import (
	"context"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/quarantine-mesh/qmesh/internal/daemon/api"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
	"github.com/quarantine-mesh/qmesh/proto/qmesh/v1/qmeshv1connect"
)

// Prune shows a host the archived outcomes of rounds that are older than keep. The host itself keeps any that is in force. For each
// authority it returns how many the host deleted, and what it holds that the archive lacks.
func Prune(ctx context.Context, host qmeshv1connect.AdminServiceClient, dir string, keep time.Duration) (map[string]*qmeshv1.PruneResponse, error) {
	series, err := roundFiles(dir)
	if err != nil {
		return nil, err
	}
	totals := map[string]*qmeshv1.PruneResponse{}
	for _, files := range series {
		newest, err := Read(files[len(files)-1].path)
		if err != nil {
			return totals, err
		}
		p := pruner{host: host, authority: newest.GetCovers().GetAuthority(), keep: keep}
		total, err := p.prune(ctx, files)
		if err != nil {
			return totals, err
		}
		totals[p.authority] = total
	}
	return totals, nil
}

// pruner shows a host one authority's files.
type pruner struct {
	host      qmeshv1connect.AdminServiceClient
	authority string
	keep      time.Duration
}

func (p pruner) show(ctx context.Context, outcomes [][]byte, more bool) (*qmeshv1.PruneResponse, error) {
	response, err := p.host.Prune(ctx, connect.NewRequest(&qmeshv1.PruneRequest{Authority: p.authority, Outcomes: outcomes, More: more}))
	if err != nil {
		return nil, err
	}
	return response.Msg, nil
}

// prune reads only the files that the host has not been shown before.
func (p pruner) prune(ctx context.Context, files []roundFile) (*qmeshv1.PruneResponse, error) {
	last, err := p.show(ctx, nil, true)
	if err != nil {
		return nil, err
	}
	for len(files) > 1 && files[1].from <= last.GetShownBelow() {
		files = files[1:]
	}
	for all := true; all && len(files) > 0; files = files[1:] {
		var old [][]byte
		old, all, err = p.oldOutcomes(files[0].path)
		for page := range slices.Chunk(old, api.MaxPrune) {
			if err == nil && last.GetUnarchivedSlot() == 0 {
				last, err = p.show(ctx, page, true)
			}
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", files[0].path, err)
		}
	}
	total, err := p.show(ctx, nil, false)
	if err == nil {
		total.UnarchivedSlot = last.GetUnarchivedSlot()
	}
	return total, err
}

// oldOutcomes returns those of a file's outcomes that may be pruned, and whether that is all of them.
func (p pruner) oldOutcomes(path string) (old [][]byte, all bool, err error) {
	bundle, err := Read(path)
	if err != nil {
		return nil, false, err
	}
	for i, evidence := range bundle.GetOutcomes() {
		decoded, err := tally.DecodeEvidence(evidence)
		if err != nil {
			return nil, false, fmt.Errorf("outcomes[%d]: %w", i, err)
		}
		if time.Since(decoded.Record.Motion.Opened) <= p.keep {
			return old, false, nil
		}
		old = append(old, evidence)
	}
	return old, true, nil
}
