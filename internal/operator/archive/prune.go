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

// Prune shows a host the archived outcomes of rounds that were opened before a time. For each
// authority it returns how many the host deleted, and what it holds that the archive lacks.
func Prune(ctx context.Context, host qmeshv1connect.AdminServiceClient, dir string, before time.Time) (map[string]*qmeshv1.PruneResponse, error) {
	paths, err := Files(dir)
	if err != nil {
		return nil, err
	}
	totals := map[string]*qmeshv1.PruneResponse{}
	for _, path := range paths {
		bundle, err := Read(path)
		if err != nil {
			return totals, err
		}
		authority := bundle.GetCovers().GetAuthority()
		if authority == "" {
			continue
		}
		if totals[authority] == nil {
			totals[authority] = &qmeshv1.PruneResponse{}
		}
		if err := pruneFile(ctx, host, bundle, before, totals[authority]); err != nil {
			return totals, fmt.Errorf("%s: %w", path, err)
		}
	}
	return totals, nil
}

func pruneFile(ctx context.Context, host qmeshv1connect.AdminServiceClient, bundle *qmeshv1.Bundle, before time.Time, total *qmeshv1.PruneResponse) error {
	var old [][]byte
	for i, evidence := range bundle.GetOutcomes() {
		record, err := tally.DecodeRecord(evidence)
		if err != nil {
			return fmt.Errorf("outcomes[%d]: %w", i, err)
		}
		if record.Motion.Opened.Before(before) {
			old = append(old, evidence)
		}
	}
	for page := range slices.Chunk(old, api.MaxPrune) {
		if total.UnarchivedSlot != 0 {
			break
		}
		pruned, err := host.Prune(ctx, connect.NewRequest(&qmeshv1.PruneRequest{Authority: bundle.GetCovers().GetAuthority(), Outcomes: page}))
		if err != nil {
			return err
		}
		total.Deleted, total.UnarchivedSlot = total.Deleted+pruned.Msg.GetDeleted(), pruned.Msg.GetUnarchivedSlot()
	}
	return nil
}
