package archive

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/format/archiveindex"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

// gaps returns the slots between an authority's files that are not stranded, from a slot on.
func (w *Writer) gaps(authority string, from uint64) []*qmeshv1.SlotRange {
	gaps := archiveindex.Of(w.index.GetRounds(), authority)
	covered := append(w.stranded(authority), &qmeshv1.SlotRange{Authority: authority, BelowSlot: from})
	for _, file := range w.listed {
		covered = append(covered, file.GetCovers())
	}
	covered = archiveindex.Of(covered, authority)
	slices.SortFunc(covered, func(a, b *qmeshv1.SlotRange) int { return cmp.Compare(a.GetFromSlot(), b.GetFromSlot()) })
	for _, r := range covered {
		if r.GetFromSlot() < r.GetBelowSlot() {
			gaps = archiveindex.Without(gaps, r)
		}
	}
	return gaps
}

// mend archives what the mesh now has of an authority's stranded slots, of those whose files have been lost, and of its gaps.
func (w *Writer) mend(ctx context.Context, p *Progress, authority string, gaps []*qmeshv1.SlotRange) error {
	lost := archiveindex.Of(w.lost(), authority)
	for i, r := range slices.Concat(lost, w.stranded(authority)) {
		if archiveindex.Late(r) {
			w.index.Missing = append(archiveindex.Without(w.index.Missing, archiveindex.Slots(r)), archiveindex.Slots(r))
			continue
		}
		reached, err := w.fill(ctx, p, r, nil)
		if err != nil {
			return err
		}
		if i < len(lost) && reached < r.GetBelowSlot() {
			p.Lacks = append(p.Lacks, fmt.Sprintf("the file of slots %d to %d is lost, and the mesh cannot give them: restore it from your second copy", reached, r.GetBelowSlot()-1))
		}
	}
	for _, gap := range gaps {
		if err := w.fillGap(ctx, p, gap, false); err != nil {
			return err
		}
	}
	return nil
}

// fillGap says what is left of a gap if that is new, or if the host holds an outcome there. The operator has skipped any other on purpose.
func (w *Writer) fillGap(ctx context.Context, p *Progress, gap *qmeshv1.SlotRange, isNew bool) error {
	reached, err := w.fill(ctx, p, gap, w.strander(ctx, p))
	if err != nil || reached >= gap.GetBelowSlot() {
		return err
	}
	held, err := w.host.firstHeld(ctx, gap.GetAuthority(), reached)
	holds := held != nil && held.GetSlot() < gap.GetBelowSlot()
	if holds && held.GetSlot() > reached {
		// A pruned slot will never be settled, so the rounds behind it do not wait for it.
		if stop, err := w.host.result(ctx, gap.GetAuthority(), reached); err == nil && stop.GetState() == client.Archived {
			return w.fillGap(ctx, p, &qmeshv1.SlotRange{Authority: gap.GetAuthority(), FromSlot: held.GetSlot(), BelowSlot: gap.GetBelowSlot()}, isNew)
		}
	}
	if isNew || holds {
		p.Lacks = append(p.Lacks, fmt.Sprintf("no file covers slots %d to %d, and the mesh cannot settle the first of them yet: run this again later", reached, gap.GetBelowSlot()-1))
	}
	return err
}

// fill archives some slots that lie before later files, and returns how far it got.
func (w *Writer) fill(ctx context.Context, p *Progress, r *qmeshv1.SlotRange, skip func(*qmeshv1.SlotRange) error) (reached uint64, err error) {
	var part Progress
	start := reader{host: w.host, authority: r.GetAuthority(), overrides: w.overrides, next: r.GetFromSlot(), below: r.GetBelowSlot(), filed: w.firstFiled}
	if archiveindex.Has(w.index.GetStranded(), start.authority, start.next) { // A gap stays a gap until it is settled.
		start.unusedRuns = maxUnusedRuns
	}
	err = w.walk(ctx, &part, start, skip)
	p.Outcomes, p.Open = p.Outcomes+part.Outcomes, append(p.Open, part.Open...)
	return part.Below, err
}

// firstFiled returns the first outcome in the files that earlier runs began at a slot or later, or nil. A file that is not sound shows nothing.
func (f *folder) firstFiled(authority string, from uint64) *qmeshv1.Result {
	for _, file := range f.series[prefix(authority)].rounds {
		if file.from < from {
			continue
		}
		bundle, err := f.sound(file.path)
		if err != nil {
			return nil
		}
		if slots, _ := slotsIn(bundle); len(slots) > 0 {
			return &qmeshv1.Result{Authority: authority, Slot: slots[0], Evidence: bundle.GetOutcomes()[0]}
		}
	}
	return nil
}
