package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"path/filepath"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/quarantine-mesh/qmesh/internal/daemon/disk"
	"github.com/quarantine-mesh/qmesh/internal/format/archivedir"
	"github.com/quarantine-mesh/qmesh/internal/format/archiveindex"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

// fileBytes of evidence end a file, far below the most that verify reads.
const fileBytes = 16 << 20

// ErrNoEnd means that nobody can say yet where the archive of a retired authority should end.
var ErrNoEnd = errors.New("nothing new was archived")

// Writer adds to an archive. It never changes a file, and each appears whole and synced or not at all.
type Writer struct {
	*folder
	host  Host
	chain *manifest.Chain
	began time.Time
	// index is the next to be signed.
	index *qmeshv1.ArchiveIndex
	// overrides are those of the authority that is being archived.
	overrides overrides
	// manifests are the host's as of the last file, which may be newer than chain.
	manifests [][]byte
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
	// Lacks says what else the archive lacks, in plain words.
	Lacks []string
}

// NewWriter begins a run, which Finish ends. It refuses a folder whose indexes are not of the host's network.
func NewWriter(ctx context.Context, dir string, host Host) (*Writer, error) {
	chain, f, err := host.openFolder(ctx, dir)
	if err != nil {
		return nil, err
	}
	w := &Writer{folder: f, host: host, chain: chain, began: time.Now(), index: follow(f.newest)}
	for _, file := range f.files.Listed() { // Some may have been copied in with their own indexes.
		if !archiveindex.Late(file.GetCovers()) {
			w.extend(file.GetCovers())
		}
	}
	for _, name := range slices.Sorted(maps.Keys(f.series)) {
		if err := w.adopt(ctx, f.series[name]); err != nil {
			return nil, err
		}
	}
	return w, nil
}

// Unindexed reports whether a signed index is missing that a later one names.
func (w *Writer) Unindexed() bool { return w.files.Unindexed() }

// Authorities names all that the network has or had. One that is retired may have saved rounds since the last run.
func (w *Writer) Authorities() (names []string) {
	for _, a := range w.chain.Latest().Authorities {
		names = append(names, a.Name)
	}
	return names
}

// Added names the authorities that have come since the run began. It is for after Finish.
func (w *Writer) Added() (names []string, err error) {
	chain, err := manifest.NewChain(keys.Standard, w.manifests...)
	if err != nil {
		return nil, err
	}
	for id, a := range chain.Latest().Authorities {
		if id >= len(w.chain.Latest().Authorities) {
			names = append(names, a.Name)
		}
	}
	return names, nil
}

func (w *Writer) stranded(authority string) []*qmeshv1.SlotRange {
	return archiveindex.Of(w.index.GetStranded(), authority)
}

// end returns the slot after an authority's last file, or after the last that the archive has gone past, or 0.
func (w *Writer) end(authority string) (below uint64) {
	for _, r := range archiveindex.Of(slices.Concat(w.index.GetRounds(), w.index.GetStranded()), authority) {
		below = max(below, r.GetBelowSlot())
	}
	return below
}

// Rounds tries again the slots that earlier runs went past or left out, and those of lost files. Then it archives an authority's slots, from where
// its files end or from skipTo, to the first that is not settled, and soon may be. Last it looks for outcomes that have come late.
func (w *Writer) Rounds(ctx context.Context, authority string, skipTo uint64) (p Progress, err error) {
	if w.overrides, err = w.host.overrides(ctx, w.chain, authority); err != nil {
		return p, err
	}
	gaps := w.gaps(authority, skipTo)
	p.From = max(w.end(authority), skipTo)
	if w.end(authority) == 0 {
		p.From, err = w.begin(ctx, authority, skipTo, endOfTime)
		if skipTo == 0 && len(w.chain.Latest().Archivers) > 0 && archiveindex.Has(w.index.GetMissing(), authority, 0) {
			p.Lacks = append(p.Lacks, fmt.Sprintf("no archiver gave the rounds from before slot %d: each later run asks for them again", p.From))
		}
	} else {
		err = w.reachBack(ctx, &p, authority, skipTo)
	}
	if err != nil {
		return p, err
	}
	recheckFrom := cmp.Or(skipTo, p.From)
	if files := w.series[prefix(authority)].rounds; len(files) > 0 {
		recheckFrom = min(recheckFrom, files[max(0, len(files)-recheckFiles)].from)
	}
	if err := w.mend(ctx, &p, authority, gaps); err != nil {
		return p, err
	}
	below, err := w.lastSlot(ctx, authority)
	if err != nil {
		return p, err
	}
	start := reader{host: w.host, authority: authority, overrides: w.overrides, next: p.From, below: below, unusedRuns: maxUnusedRuns, closedBy: w.closedBy(authority)}
	err = w.walk(ctx, &p, start, w.strander(ctx, &p))
	if err == nil {
		err = w.recheck(ctx, &p, authority, recheckFrom)
	}
	p.Stranded = w.stranded(authority)
	if err == nil && p.Stuck == nil {
		w.index.Complete = append(w.index.Complete, authority)
	}
	return p, err
}

// closedBy returns when each slot of an authority that had begun before this run is past its deadline. A round may open as its slot ends.
func (w *Writer) closedBy(authority string) time.Time {
	id, known := w.chain.Latest().AuthorityByName(authority)
	if !known {
		return w.began
	}
	a := &w.chain.Latest().Authorities[id]
	return w.began.Add(a.Period + a.Deadline)
}

// strander returns a function that notes slots which the archive goes past.
func (w *Writer) strander(ctx context.Context, p *Progress) func(*qmeshv1.SlotRange) error {
	return func(skipped *qmeshv1.SlotRange) error {
		w.index.Stranded, p.Skipped = append(w.index.Stranded, skipped), true
		return w.saveIndex(ctx) // Before any later file, or a run that is cut short would leave them as a gap.
	}
}

// lastSlot returns where an authority's archive ends for good. Only one that is retired and has lost its voters has such an end:
// after the date of its retirement, and after the last round that this host holds or has pruned. The voters of any other can still vouch for each new slot.
func (w *Writer) lastSlot(ctx context.Context, authority string) (below uint64, err error) {
	id, known := w.chain.Latest().AuthorityByName(authority)
	if !known || !w.chain.Latest().Authorities[id].Retired {
		return math.MaxUint64, nil
	}
	present, err := w.host.Agent.ListSlots(ctx, connect.NewRequest(&qmeshv1.ListSlotsRequest{Authority: authority, Limit: 1}))
	if err != nil || !slices.ContainsFunc(present.Msg.GetSlots(), (*qmeshv1.Result).GetStranded) {
		return math.MaxUint64, err
	}
	a := &w.chain.Latest().Authorities[id]
	retirement, err := w.chain.At(a.Term)
	if err != nil {
		return 0, err
	}
	last, err := w.host.Agent.GetResult(ctx, connect.NewRequest(&qmeshv1.GetResultRequest{Authority: authority}))
	switch refusal, _ := errors.AsType[*connect.Error](err); {
	case err == nil:
		below = last.Msg.GetSlot()
	case connect.CodeOf(err) == connect.CodeAborted:
		return 0, fmt.Errorf("%w: %s", ErrNoEnd, refusal.Message())
	case connect.CodeOf(err) != connect.CodeFailedPrecondition:
		return 0, err
	}
	pruned, err := w.host.archivedBelow(ctx, authority)
	return max(below+1, a.SlotAt(retirement.Issued)+1, pruned), err
}

// walk writes files of the settled slots that a reader finds. It tells skip, unless that is nil, of those between them that may stay open.
func (w *Writer) walk(ctx context.Context, p *Progress, start reader, skip func(*qmeshv1.SlotRange) error) error {
	for passed := 0; ; passed++ {
		r := start
		p.Below = r.next
		if err := w.writeSettled(ctx, p, &r); err != nil {
			return err
		}
		p.Stuck = r.stuck
		if r.next >= r.below {
			p.Stuck = r.unsure
		}
		if !mayStayOpen(p.Stuck) || (p.Stuck.GetUnused() && passed >= r.unusedRuns) {
			return nil
		}
		start.next = p.Stuck.GetSlot()
		open, err := start.skipUnsettled(ctx)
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
			if r.addSettled(bundle, slots) {
				more = full
			} else if more, err = r.awaitOpen(ctx, slots, full); err != nil {
				return err
			}
		}
		if err := r.settleEnd(ctx, bundle); err != nil {
			return err
		}
		if bundle.Covers.BelowSlot == p.Below {
			break
		}
		if err := w.saveRounds(ctx, bundle); err != nil {
			return err
		}
		p.Below, p.Outcomes = bundle.Covers.BelowSlot, p.Outcomes+len(bundle.Outcomes)
	}
	return nil
}

func (w *Writer) saveRounds(ctx context.Context, bundle *qmeshv1.Bundle) error {
	err := w.save(ctx, fileName(bundle.GetCovers()), bundle)
	if err == nil {
		w.list(bundle)
	}
	return err
}

// save adds the manifests last, so that they are at least as new as anything in the bundle needs.
func (w *Writer) save(ctx context.Context, name string, bundle *qmeshv1.Bundle) error {
	exported, err := w.host.Agent.Export(ctx, connect.NewRequest(&qmeshv1.ExportRequest{}))
	if err != nil {
		return err
	}
	bundle.Manifests, w.manifests = exported.Msg.GetManifests(), slices.Clone(exported.Msg.GetManifests())
	if bundle.GetIndex() != nil && w.lacks(exported.Msg) { // Earlier files cannot know where their terms were to end.
		bundle.Boundaries = exported.Msg.GetBoundaries()
	} else if bundle.GetCovers() != nil || bundle.GetIndex() != nil {
		if err := CutManifests(bundle, bundle.GetCovers().GetAuthority()); err != nil {
			return err
		}
	}
	data, err := protojson.MarshalOptions{Multiline: true}.Marshal(bundle)
	if err != nil {
		return err
	}
	return disk.WriteNew(filepath.Join(w.dir, name+archivedir.Suffix), data, 0o640)
}

// CutManifests leaves a file with only the part of the manifests that its outcomes need. That has every host's key, which is all that an index needs.
func CutManifests(bundle *qmeshv1.Bundle, authority string) error {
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
		terms = slices.Compact(slices.Sorted(slices.Values(append(terms, decoded.Needs(chain)...))))
	}
	id, _ := chain.Latest().AuthorityByName(authority)
	bundle.Manifests, err = chain.Excerpt(id, terms...)
	return err
}
