package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net/url"
	"path/filepath"
	"slices"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/daemon/disk"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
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

// Authorities names all that the network has or had. One that is retired may have saved rounds since the last run.
func (w *Writer) Authorities(ctx context.Context) (names []string, err error) {
	exported, err := w.Host.Export(ctx, connect.NewRequest(&qmeshv1.ExportRequest{}))
	if err != nil {
		return nil, err
	}
	chain, err := manifest.NewChain(keys.Standard, exported.Msg.GetManifests()...)
	if err != nil {
		return nil, err
	}
	for _, a := range chain.Latest().Authorities {
		names = append(names, a.Name)
	}
	return names, nil
}

// covered returns the slots from an authority's first file to its last.
func (w *Writer) covered(authority string) (*qmeshv1.SlotRange, error) {
	series, err := roundFiles(w.Dir)
	files := series[prefix(authority)]
	if err != nil || len(files) == 0 {
		return nil, err
	}
	last, err := Read(files[len(files)-1].path)
	return &qmeshv1.SlotRange{Authority: authority, FromSlot: files[0].from, BelowSlot: last.GetCovers().GetBelowSlot()}, err
}

func extentOf(ctx context.Context, host qmeshv1connect.AgentServiceClient, authority string) (*qmeshv1.ListSlotsResponse, error) {
	extent, err := host.ListSlots(ctx, connect.NewRequest(&qmeshv1.ListSlotsRequest{Authority: authority, Extent: true}))
	if err != nil {
		return nil, err
	}
	return extent.Msg, nil
}

func listSlots(ctx context.Context, host qmeshv1connect.AgentServiceClient, authority string, from uint64) ([]*qmeshv1.Result, error) {
	page, err := host.ListSlots(ctx, connect.NewRequest(&qmeshv1.ListSlotsRequest{Authority: authority, FromSlot: from, Limit: pageSlots, Evidence: true}))
	if err != nil {
		return nil, err
	}
	return page.Msg.GetSlots(), nil
}

// ErrNoStart means that the archive holds nothing of an authority, and that nobody can say where it should begin.
var ErrNoStart = errors.New("this host holds none of its rounds, and no quorum of its voters has answered")

// Start returns the slot at which the archive of an authority goes on: where its files end, or skipTo if that
// is later. A new one begins with the oldest round that the mesh holds, or else with held, the oldest on this host.
func (w *Writer) Start(ctx context.Context, authority string, skipTo, held uint64) (uint64, error) {
	covered, err := w.covered(authority)
	if err != nil || covered != nil || skipTo != 0 {
		return max(covered.GetBelowSlot(), skipTo), err
	}
	extent, err := extentOf(ctx, w.Host, authority)
	switch {
	case connect.CodeOf(err) != connect.CodeFailedPrecondition:
		return min(extent.GetOldestSlot(), cmp.Or(held, math.MaxUint64)), err
	case held == 0:
		return 0, ErrNoStart
	}
	return held, nil
}

// Rounds archives an authority's slots, from the given one to the first that is not settled.
func (w *Writer) Rounds(ctx context.Context, authority string, from uint64) (Progress, error) {
	progress := Progress{From: from, Below: from}
	r := reader{next: from}
	for more := true; more; {
		bundle := &qmeshv1.Bundle{Covers: &qmeshv1.SlotRange{Authority: authority, FromSlot: progress.Below, BelowSlot: progress.Below}}
		for more && proto.Size(bundle) < fileBytes {
			slots, err := listSlots(ctx, w.Host, authority, r.next)
			if err != nil {
				return progress, err
			}
			more = r.addSettled(bundle, slots) && len(slots) == pageSlots
		}
		progress.Stuck = r.stuck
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

// noRoundSince reports whether an outcome's motion says that there was no round from an earlier slot up to its own.
func noRoundSince(earlier, outcome *qmeshv1.Result) bool {
	decoded, err := tally.DecodeEvidence(outcome.GetEvidence())
	return err == nil && decoded.Record.Motion.Previous < earlier.GetSlot()
}

// reader goes through an authority's slots in order.
type reader struct {
	next uint64
	// pruned is the first slot since the last outcome that reads as archived. It may well have been empty.
	pruned *qmeshv1.Result
	stuck  *qmeshv1.Result
}

// addSettled extends a bundle over slots that are empty or have a certified outcome, and reports whether that was
// all of them. It passes archived slots only if the next round says that they held none.
func (r *reader) addSettled(bundle *qmeshv1.Bundle, slots []*qmeshv1.Result) bool {
	for _, slot := range slots {
		switch evidence := slot.GetEvidence(); {
		case len(evidence) > 0:
			if r.pruned != nil && !noRoundSince(r.pruned, slot) {
				r.stuck = r.pruned
				return false
			}
			bundle.Outcomes, r.pruned = append(bundle.Outcomes, evidence), nil
		case slot.GetState() == client.Archived:
			r.pruned = cmp.Or(r.pruned, slot)
		case slot.GetState() == client.Open:
			r.stuck = r.pruned
			return false
		case slot.GetState() != client.Empty:
			r.stuck = slot
			return false
		}
		r.next = slot.GetSlot() + 1
		if r.pruned == nil {
			bundle.Covers.BelowSlot = r.next
		}
	}
	return true
}

// Finish archives the host's proofs and twin alarms that the archive lacks, and returns how many the host holds. Then it
// adds an index of them and of the given authorities' files, so that whoever checks the archive can name a file that is lost.
func (w *Writer) Finish(ctx context.Context, authorities []string) (int, error) {
	index := &qmeshv1.ArchiveIndex{}
	events, err := w.Host.Poll(ctx, connect.NewRequest(&qmeshv1.FollowRequest{Alarms: true}))
	if err != nil {
		return 0, err
	}
	paths, err := Files(w.Dir)
	if err != nil {
		return 0, err
	}
	for _, alarm := range events.Msg.GetAlarms() {
		if alarm.GetKind() == qmeshv1.Alarm_KIND_TWIN {
			index.Twins = append(index.Twins, alarm.GetHost())
		} else {
			index.Proofs = append(index.Proofs, alarm.GetHost())
		}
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
	return len(events.Msg.GetAlarms()), w.saveIndex(ctx, index, authorities, paths)
}

func (w *Writer) saveIndex(ctx context.Context, index *qmeshv1.ArchiveIndex, authorities, paths []string) error {
	for _, authority := range authorities {
		covered, err := w.covered(authority)
		if err != nil {
			return err
		}
		if covered != nil {
			index.Rounds = append(index.Rounds, covered)
		}
	}
	content, err := proto.MarshalOptions{Deterministic: true}.Marshal(index)
	name := fmt.Sprintf("index-%.16s", keys.Sum(content).String())
	if err != nil || slices.Contains(paths, filepath.Join(w.Dir, name+suffix)) {
		return err
	}
	return w.save(ctx, name, &qmeshv1.Bundle{Index: index})
}

// save adds the manifests last, so that they are at least as new as anything in the bundle needs.
func (w *Writer) save(ctx context.Context, name string, bundle *qmeshv1.Bundle) error {
	exported, err := w.Host.Export(ctx, connect.NewRequest(&qmeshv1.ExportRequest{}))
	if err != nil {
		return err
	}
	bundle.Manifests = exported.Msg.GetManifests()
	if bundle.GetCovers() != nil {
		if err := cutManifests(bundle); err != nil {
			return err
		}
	}
	data, err := protojson.MarshalOptions{Multiline: true}.Marshal(bundle)
	if err != nil {
		return err
	}
	return disk.WriteNew(filepath.Join(w.Dir, name+suffix), data, 0o640)
}

// cutManifests leaves a file of rounds with only the part of the manifests that its outcomes need.
func cutManifests(bundle *qmeshv1.Bundle) error {
	chain, err := manifest.NewChain(keys.Standard, bundle.GetManifests()...)
	if err != nil {
		return err
	}
	var terms []uint64
	for _, evidence := range bundle.GetOutcomes() {
		decoded, err := tally.DecodeEvidence(evidence)
		if err != nil {
			return err
		}
		terms = slices.Compact(append(terms, decoded.Record.Motion.Slot.Term, decoded.Record.Slot.Term))
	}
	id, _ := chain.Latest().AuthorityByName(bundle.GetCovers().GetAuthority())
	bundle.Manifests, err = chain.Excerpt(id, terms...)
	return err
}
