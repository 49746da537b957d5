package archive

import (
	"context"
	"fmt"
	"net/url"
	"path/filepath"
	"slices"
	"strings"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/daemon/disk"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
	"github.com/quarantine-mesh/qmesh/proto/qmesh/v1/qmeshv1connect"
)

const (
	// pageSlots keeps each read short on the host's loop.
	pageSlots = 256
	// fileBytes of evidence end a file, far below the most that verify reads.
	fileBytes = 16 << 20
)

// Writer adds to an archive. It never changes a file, and each appears whole and synced or not at all.
type Writer struct {
	Dir  string
	Host qmeshv1connect.AgentServiceClient
}

// Progress is how far one authority's slots were archived.
type Progress struct {
	From, Below uint64
	Outcomes    int
	// Stuck is the slot that stopped it short of the present, or nil. A later run tries it again.
	Stuck *qmeshv1.Result
}

// prefix begins the name of each of an authority's files, and of no other's. The hash keeps
// names apart that differ only in case, or after the part that fits.
func prefix(authority string) string {
	return fmt.Sprintf("rounds-%.64s-%.8s-", url.QueryEscape(authority), keys.Sum([]byte(authority)).String())
}

// End returns the first slot after those that the archive holds of an authority, or 0.
func (w *Writer) End(authority string) (uint64, error) {
	paths, err := Files(w.Dir)
	if err != nil {
		return 0, err
	}
	for _, path := range slices.Backward(paths) {
		if strings.HasPrefix(filepath.Base(path), prefix(authority)) {
			last, err := Read(path)
			return last.GetCovers().GetBelowSlot(), err
		}
	}
	return 0, nil
}

// Rounds archives an authority's slots, from the given one to the first that is not settled.
func (w *Writer) Rounds(ctx context.Context, authority string, from uint64) (Progress, error) {
	progress := Progress{From: from, Below: from}
	for more := true; more; {
		bundle := &qmeshv1.Bundle{Covers: &qmeshv1.SlotRange{Authority: authority, FromSlot: progress.Below, BelowSlot: progress.Below}}
		for more && proto.Size(bundle) < fileBytes {
			request := &qmeshv1.ListSlotsRequest{Authority: authority, FromSlot: bundle.Covers.BelowSlot, Limit: pageSlots, Evidence: true}
			page, err := w.Host.ListSlots(ctx, connect.NewRequest(request))
			if err != nil {
				return progress, err
			}
			unsettled := addSettled(bundle, page.Msg.GetSlots())
			if more = unsettled == nil && len(page.Msg.GetSlots()) == pageSlots; unsettled.GetState() != client.Open {
				progress.Stuck = unsettled
			}
		}
		if bundle.Covers.BelowSlot == progress.Below {
			break
		}
		if err := w.save(ctx, fmt.Sprintf("%s%020d", prefix(authority), progress.Below), bundle); err != nil {
			return progress, err
		}
		progress.Below, progress.Outcomes = bundle.Covers.BelowSlot, progress.Outcomes+len(bundle.Outcomes)
	}
	return progress, nil
}

// addSettled extends a bundle over slots that are empty or have a certified outcome, and returns the first that is neither.
func addSettled(bundle *qmeshv1.Bundle, slots []*qmeshv1.Result) *qmeshv1.Result {
	for _, slot := range slots {
		if len(slot.GetEvidence()) > 0 {
			bundle.Outcomes = append(bundle.Outcomes, slot.GetEvidence())
		} else if slot.GetState() != client.Empty {
			return slot
		}
		bundle.Covers.BelowSlot = slot.GetSlot() + 1
	}
	return nil
}

// Alarms archives the host's proofs and twin alarms that the archive lacks, and returns how many it holds.
func (w *Writer) Alarms(ctx context.Context) (int, error) {
	events, err := w.Host.Poll(ctx, connect.NewRequest(&qmeshv1.FollowRequest{Alarms: true}))
	if err != nil {
		return 0, err
	}
	paths, err := Files(w.Dir)
	if err != nil {
		return 0, err
	}
	for _, alarm := range events.Msg.GetAlarms() {
		name := fmt.Sprintf("alarm-%.64s-%.16s", url.QueryEscape(alarm.GetHost()), keys.Sum([]byte(alarm.GetExplanation())).String())
		if slices.Contains(paths, filepath.Join(w.Dir, name+suffix)) {
			continue
		}
		bundle := &qmeshv1.Bundle{}
		bundle.AddAlarm(alarm)
		if err := w.save(ctx, name, bundle); err != nil {
			return 0, err
		}
	}
	return len(events.Msg.GetAlarms()), nil
}

// save adds the manifests last, so that they are at least as new as anything in the bundle needs.
func (w *Writer) save(ctx context.Context, name string, bundle *qmeshv1.Bundle) error {
	exported, err := w.Host.Export(ctx, connect.NewRequest(&qmeshv1.ExportRequest{}))
	if err != nil {
		return err
	}
	bundle.Manifests = exported.Msg.GetManifests()
	data, err := protojson.MarshalOptions{Multiline: true}.Marshal(bundle)
	if err != nil {
		return err
	}
	return disk.WriteNew(filepath.Join(w.Dir, name+suffix), data, 0o640)
}
