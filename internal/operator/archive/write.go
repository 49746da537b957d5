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

	"github.com/quarantine-mesh/qmesh/internal/daemon/disk"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
	"github.com/quarantine-mesh/qmesh/proto/qmesh/v1/qmeshv1connect"
)

// fileBytes of evidence end a file, far below the most that verify reads.
const fileBytes = 16 << 20

// Writer adds to an archive. It never changes a file, and each appears whole and synced or not at all.
type Writer struct {
	dir   string
	host  qmeshv1connect.AgentServiceClient
	admin qmeshv1connect.AdminServiceClient
	chain *manifest.Chain
	// index is the next to be signed.
	index *qmeshv1.ArchiveIndex
}

// Progress is how far one authority's slots were archived.
type Progress struct {
	From, Below uint64
	Outcomes    int
	// Stuck is the slot that stopped it short of the present, or nil. A later run tries it again.
	Stuck *qmeshv1.Result
	// Stranded holds all the slots that the archive has gone past, and Skipped is set if this run added to them.
	// Open holds those in which a round is known to be open.
	Stranded []*qmeshv1.SlotRange
	Skipped  bool
	Open     []uint64
}

// NewWriter begins a run, which Finish ends.
func NewWriter(ctx context.Context, dir string, host qmeshv1connect.AgentServiceClient, admin qmeshv1connect.AdminServiceClient) (*Writer, error) {
	exported, err := host.Export(ctx, connect.NewRequest(&qmeshv1.ExportRequest{}))
	if err != nil {
		return nil, err
	}
	w := &Writer{dir: dir, host: host, admin: admin}
	w.chain, err = manifest.NewChain(keys.Standard, exported.Msg.GetManifests()...)
	if err != nil {
		return nil, err
	}
	return w, w.loadIndex()
}

// prefix begins the name of each of an authority's files, and of no other's. The hash keeps
// names apart that differ only in case, or after the part that fits.
func prefix(authority string) string {
	return fmt.Sprintf("rounds-%.64s-%.8s-", url.QueryEscape(authority), keys.Sum([]byte(authority)).String())
}

// Authorities names all that the network has or had. One that is retired may have saved rounds since the last run.
func (w *Writer) Authorities() (names []string) {
	for _, a := range w.chain.Latest().Authorities {
		names = append(names, a.Name)
	}
	return names
}

func (w *Writer) stranded(authority string) []*qmeshv1.SlotRange {
	return slices.DeleteFunc(slices.Clone(w.index.GetStranded()), func(r *qmeshv1.SlotRange) bool { return r.GetAuthority() != authority })
}

// end returns the slot after an authority's last file, or after the last that the archive has gone past, or 0.
func (w *Writer) end(authority string) (below uint64, err error) {
	for _, r := range w.stranded(authority) {
		below = max(below, r.GetBelowSlot())
	}
	series, err := roundFiles(w.dir)
	files := series[prefix(authority)]
	if err != nil || len(files) == 0 {
		return below, err
	}
	last, err := Read(files[len(files)-1].path)
	return max(below, last.GetCovers().GetBelowSlot()), err
}

// ErrNoStart means that the archive holds nothing of an authority, and that nobody can say where it should begin.
var ErrNoStart = errors.New("this host holds none of its rounds, and no quorum of its voters has answered")

// Start returns the slot at which the archive of an authority goes on: where its files end, or skipTo if that
// is later. A new one begins with the oldest round that the mesh holds, or else with held, the oldest on this host.
func (w *Writer) Start(ctx context.Context, authority string, skipTo, held uint64) (uint64, error) {
	end, err := w.end(authority)
	if err != nil || max(end, skipTo) != 0 {
		return max(end, skipTo), err
	}
	extent, err := extentOf(ctx, w.host, authority)
	switch {
	case connect.CodeOf(err) != connect.CodeFailedPrecondition:
		return min(extent.GetOldestSlot(), cmp.Or(held, math.MaxUint64)), err
	case held == 0:
		return 0, ErrNoStart
	}
	return held, nil
}

// Rounds tries again the slots that earlier runs went past. Then it archives an authority's slots
// from the given one to the first that is neither settled nor stranded.
func (w *Writer) Rounds(ctx context.Context, authority string, from uint64) (Progress, error) {
	p := Progress{From: from}
	for _, r := range w.stranded(authority) {
		if err := w.walk(ctx, &p, reader{host: w.host, authority: authority, next: r.GetFromSlot(), below: r.GetBelowSlot()}, nil); err != nil {
			return p, err
		}
	}
	below, err := w.lastSlot(ctx, authority)
	if err != nil {
		return p, err
	}
	err = w.walk(ctx, &p, reader{host: w.host, authority: authority, next: from, below: below}, func(skipped *qmeshv1.SlotRange) error {
		w.index.Stranded, p.Skipped = append(w.index.Stranded, skipped), true
		return w.saveIndex(ctx) // Before any later file, or a run that is cut short would leave a gap that no other comes back to.
	})
	p.Stranded = w.stranded(authority)
	if err == nil && p.Stuck == nil {
		w.index.Complete = append(w.index.Complete, authority)
	}
	return p, err
}

// lastSlot returns where an authority's archive ends for good. Only one that is retired and has lost its voters has such an end:
// after the date of its retirement, and after the last round that this host holds. The voters of any other can still vouch for each new slot.
func (w *Writer) lastSlot(ctx context.Context, authority string) (below uint64, err error) {
	id, known := w.chain.Latest().AuthorityByName(authority)
	if !known || !w.chain.Latest().Authorities[id].Retired {
		return math.MaxUint64, nil
	}
	present, err := w.host.ListSlots(ctx, connect.NewRequest(&qmeshv1.ListSlotsRequest{Authority: authority, Limit: 1}))
	if err != nil || !slices.ContainsFunc(present.Msg.GetSlots(), (*qmeshv1.Result).GetStranded) {
		return math.MaxUint64, err
	}
	a := &w.chain.Latest().Authorities[id]
	retirement, err := w.chain.At(a.Term)
	if err != nil {
		return 0, err
	}
	last, err := w.host.GetResult(ctx, connect.NewRequest(&qmeshv1.GetResultRequest{Authority: authority}))
	if err == nil {
		below = last.Msg.GetSlot()
	} else if connect.CodeOf(err) != connect.CodeFailedPrecondition {
		return 0, err
	}
	return max(below, a.SlotAt(retirement.Issued)) + 1, nil
}

// walk writes files of the settled slots that a reader finds. It tells skip, unless that is nil, of the stranded ones between them.
func (w *Writer) walk(ctx context.Context, p *Progress, start reader, skip func(*qmeshv1.SlotRange) error) error {
	for {
		r := start
		p.Below = r.next
		if err := w.writeSettled(ctx, p, &r); err != nil {
			return err
		}
		p.Stuck = r.stuck
		if r.next >= r.below {
			p.Stuck = r.unsure
		}
		if !p.Stuck.GetStranded() {
			return nil
		}
		start.next = p.Stuck.GetSlot()
		open, err := start.skipStranded(ctx)
		p.Open = append(p.Open, open...)
		if err == nil && start.next == p.Stuck.GetSlot() { // It has just been settled.
			return nil
		}
		if err == nil && skip != nil {
			err = skip(&qmeshv1.SlotRange{Authority: r.authority, FromSlot: p.Below, BelowSlot: start.next})
		}
		if err != nil {
			return err
		}
	}
}

func (w *Writer) writeSettled(ctx context.Context, p *Progress, r *reader) error {
	for more := true; more; {
		bundle := &qmeshv1.Bundle{Covers: &qmeshv1.SlotRange{Authority: r.authority, FromSlot: p.Below, BelowSlot: p.Below}}
		for more && proto.Size(bundle) < fileBytes {
			slots, full, err := r.page(ctx)
			if err != nil {
				return err
			}
			more = r.addSettled(bundle, slots) && full
		}
		if bundle.Covers.BelowSlot == p.Below {
			break
		}
		if err := w.save(ctx, fmt.Sprintf("%s%020d", prefix(r.authority), p.Below), bundle); err != nil {
			return err
		}
		w.list(bundle)
		p.Below, p.Outcomes = bundle.Covers.BelowSlot, p.Outcomes+len(bundle.Outcomes)
	}
	return nil
}

// save adds the manifests last, so that they are at least as new as anything in the bundle needs.
func (w *Writer) save(ctx context.Context, name string, bundle *qmeshv1.Bundle) error {
	exported, err := w.host.Export(ctx, connect.NewRequest(&qmeshv1.ExportRequest{}))
	if err != nil {
		return err
	}
	bundle.Manifests = exported.Msg.GetManifests()
	if bundle.GetCovers() != nil || bundle.GetIndex() != nil {
		if err := cutManifests(bundle); err != nil {
			return err
		}
	}
	data, err := protojson.MarshalOptions{Multiline: true}.Marshal(bundle)
	if err != nil {
		return err
	}
	return disk.WriteNew(filepath.Join(w.dir, name+suffix), data, 0o640)
}

// cutManifests leaves a file with only the part of the manifests that its outcomes need. That has every host's key, which is all that an index needs.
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
