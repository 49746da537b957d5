package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"connectrpc.com/connect"

	"github.com/quarantine-mesh/qmesh/internal/format/archiveindex"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

// ErrNoStart means that the archive holds nothing of an authority, and that nobody can say where it should begin.
var ErrNoStart = errors.New("nothing was archived")

// begin returns where a new archive of an authority begins: at skipTo, or else with the oldest round that the mesh holds.
// It does not guess. It notes in the index if there were rounds before, in place of what that says of the slots below a given one.
func (w *Writer) begin(ctx context.Context, authority string, skipTo, below uint64) (from uint64, err error) {
	held, err := w.host.firstHeld(ctx, authority, 1)
	if err != nil {
		return 0, err
	}
	missingBelow, err := w.host.archivedBelow(ctx, authority)
	switch {
	case err != nil:
	case skipTo == 0:
		from, missingBelow, err = w.oldest(ctx, authority, held)
		missingBelow = max(missingBelow, w.overrides.lostBelow(from))
	case held != nil && held.GetSlot() < skipTo:
		from, missingBelow = skipTo, skipTo
	default:
		from = skipTo
	}
	if err != nil {
		return 0, err
	}
	missing := &qmeshv1.SlotRange{Authority: authority, BelowSlot: min(missingBelow, from, below)}
	w.index.Missing = archiveindex.Without(w.index.Missing, &qmeshv1.SlotRange{Authority: authority, BelowSlot: below})
	if missing.BelowSlot > 0 {
		w.index.Missing = append(w.index.Missing, missing)
	}
	later, err := w.host.skipMisdated(ctx, w.chain, authority, from)
	if later <= from {
		return later, err
	}
	misdated, err := w.host.result(ctx, authority, from)
	if len(misdated.GetEvidence()) > 0 {
		w.index.Missing = append(w.index.Missing, oneSlot(authority, from)) // recheck fetches it.
	}
	return later, err
}

// reachBack archives the rounds that the mesh has got back since the archive began, from before its first file.
func (w *Writer) reachBack(ctx context.Context, p *Progress, authority string, skipTo uint64) error {
	first := uint64(endOfTime)
	for _, r := range archiveindex.Of(slices.Concat(w.index.GetRounds(), w.index.GetStranded()), authority) {
		first = min(first, r.GetFromSlot())
	}
	if skipTo >= first {
		return nil
	}
	if found, err := w.meshHoldsBelow(ctx, authority, first); !found || err != nil {
		return err
	}
	from, err := w.begin(ctx, authority, 0, first)
	if errors.Is(err, ErrNoStart) {
		p.Lacks = append(p.Lacks, fmt.Sprintf("the mesh holds rounds from before slot %d, where the archive begins, and this host cannot find the oldest: run this again, or on an archiver", first))
		return nil
	}
	if err != nil || from >= first {
		return err
	}
	return w.fillGap(ctx, p, &qmeshv1.SlotRange{Authority: authority, FromSlot: from, BelowSlot: first}, true)
}

// meshHoldsBelow reports whether there is an outcome below a slot: this host's oldest, the voters' oldest, one that no motion names, or the last that the index calls missing.
func (w *Writer) meshHoldsBelow(ctx context.Context, authority string, below uint64) (bool, error) {
	_, misdatedBelow := founded(w.chain, authority)
	held, err := w.host.firstHeld(ctx, authority, max(1, misdatedBelow))
	if err != nil || held != nil && held.GetSlot() < below {
		return err == nil, err
	}
	extent, err := w.host.extent(ctx, authority)
	if err != nil && connect.CodeOf(err) != connect.CodeFailedPrecondition {
		return false, err
	}
	unnamed, err := w.host.lastUnnamed(ctx, authority, below)
	if err != nil {
		return false, err
	}
	slots := []uint64{extent.GetOldestSlot(), unnamed}
	for _, r := range archiveindex.Of(w.index.GetMissing(), authority) {
		if r.GetFromSlot() == 0 {
			slots = append(slots, r.GetBelowSlot()-1)
		}
	}
	for _, slot := range slots {
		if slot < max(1, misdatedBelow) || slot >= below {
			continue
		}
		if result, err := w.host.result(ctx, authority, slot); err != nil || len(result.GetEvidence()) > 0 {
			return err == nil, err
		}
	}
	return false, nil
}

// oldest returns the oldest slot that the mesh holds, and the slot below which it has lost rounds to pruning. held is the host's own oldest, or nil.
func (w *Writer) oldest(ctx context.Context, authority string, held *qmeshv1.Result) (from, missingBelow uint64, err error) {
	var before uint64
	if held != nil {
		if before, err = w.host.roundBefore(ctx, held); err != nil {
			return 0, 0, err
		}
	}
	extent, err := w.host.extent(ctx, authority)
	switch unanswered := connect.CodeOf(err) == connect.CodeFailedPrecondition; {
	case unanswered && held != nil && before == 0 && !w.overrides.precede(held.GetSlot()):
		return held.GetSlot(), 0, nil
	case unanswered:
		return 0, 0, fmt.Errorf("%w: this host does not hold the first round, and no quorum of the voters has answered. --from begins at a slot of your choice", ErrNoStart)
	case err != nil:
		return 0, 0, err
	}
	from, missingBelow = extent.GetOldestSlot(), extent.GetArchivedBelow()
	if held != nil {
		from = min(from, held.GetSlot())
	}
	if held != nil && held.GetSlot() < missingBelow {
		missingBelow = min(before+1, held.GetSlot())
	}
	m := w.chain.Latest()
	if from, missingBelow, err = w.host.followBack(ctx, m, authority, from, missingBelow, 0); err != nil || missingBelow == 0 {
		return from, 0, err
	}
	self, err := w.host.Agent.Describe(ctx, connect.NewRequest(&qmeshv1.DescribeRequest{}))
	if err == nil && len(m.Archivers) > 0 && !slices.ContainsFunc(m.Archivers, func(id manifest.HostID) bool { return m.Hosts[id].Name == self.Msg.GetHost() }) {
		err = fmt.Errorf("%w: no archiver gave the round of slot %d. Run this on an archiver, or begin later with --from %d", ErrNoStart, missingBelow-1, from)
	}
	return from, missingBelow, err
}
