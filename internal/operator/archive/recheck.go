package archive

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/format/archiveindex"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

const (
	// recheckFiles is how many of an authority's last files each run compares with the host again.
	recheckFiles = 2
	endOfTime    = math.MaxUint64
)

// ErrUncompared means that the folder holds files that no index lists, and that the mesh cannot say yet whether they are whole.
var ErrUncompared = errors.New("nothing was archived, so run this again later")

func oneSlot(authority string, slot uint64) *qmeshv1.SlotRange {
	return &qmeshv1.SlotRange{Authority: authority, FromSlot: slot, BelowSlot: slot + 1}
}

// comparison holds one authority's files against the mesh. A slot that was archived as empty can
// still fail later, if its opener was cut off, and a file that no index lists may have been cut short.
type comparison struct {
	*Writer
	progress  *Progress
	authority string
	files     series
	// read holds the slots with outcomes in each file that has been read, or nil for one that is not sound.
	read map[string][]uint64
	// named holds the slots that the motions in those files name as used, unless the same file has their outcomes.
	named map[uint64]bool
}

func (w *Writer) compare(p *Progress, authority string) (*comparison, error) {
	all, err := roundFiles(w.dir)
	return &comparison{w, p, authority, all[prefix(authority)], map[string][]uint64{}, map[uint64]bool{}}, err
}

// recheck adds the outcomes that have come late: those from a slot on, and those at which pruning would stop next.
func (w *Writer) recheck(ctx context.Context, p *Progress, authority string, from uint64) error {
	c, err := w.compare(p, authority)
	if err != nil {
		return err
	}
	archivedBelow, err := w.host.archivedBelow(ctx, authority)
	for _, oldest := range slices.Compact([]uint64{0, archivedBelow}) {
		if err == nil {
			err = w.host.held(ctx, &qmeshv1.SlotRange{Authority: authority, FromSlot: oldest, BelowSlot: from}, func(page []*qmeshv1.Result) (bool, error) {
				return len(page) == 0, c.add(ctx, page...)
			})
		}
	}
	if err == nil {
		err = c.addHeld(ctx, from)
	}
	if err == nil {
		err = c.addNamed(ctx)
	}
	return err
}

// adopt lists those of an authority's files that no index does: an earlier release's, or those of a run that was cut short.
// Somebody may have cut rounds from their end and deleted the last index, so it signs only what it has compared with the mesh.
func (w *Writer) adopt(ctx context.Context, files series) error {
	var all, tail *qmeshv1.SlotRange
	for _, file := range slices.Concat(files.rounds, files.late) {
		if w.listed[file.path] != nil {
			continue
		}
		bundle, err := w.sound(file.path)
		if err != nil {
			return fmt.Errorf("%w. No index lists that file, so move it out of the folder", err)
		}
		if w.list(bundle); archiveindex.Late(bundle.GetCovers()) {
			continue
		}
		if all == nil {
			all, tail = bundle.GetCovers(), archiveindex.Slots(bundle.GetCovers())
		}
		if slots, _ := slotsIn(bundle); len(slots) > 0 {
			tail.FromSlot = slots[len(slots)-1] + 1
		}
		tail.BelowSlot = bundle.GetCovers().GetBelowSlot()
	}
	if all == nil {
		return nil
	}
	c, err := w.compare(&Progress{}, all.GetAuthority())
	if err == nil {
		err = c.addTail(ctx, tail)
	}
	if err == nil {
		err = c.addHeld(ctx, all.GetFromSlot())
	}
	if err == nil {
		err = c.addNamed(ctx)
	}
	return err
}

// slotsIn returns the slots of a sound file's outcomes, and those that their motions name.
func slotsIn(bundle *qmeshv1.Bundle) (slots, named []uint64) {
	for _, evidence := range bundle.GetOutcomes() {
		if decoded, err := tally.DecodeEvidence(evidence); err == nil {
			slots, named = append(slots, decoded.Record.Slot.Number), append(named, decoded.Record.Motion.Previous)
		}
	}
	return slots, named
}

// load returns the slots of a file's outcomes, or nil if it is not sound.
func (c *comparison) load(path string) []uint64 {
	if slots, ok := c.read[path]; ok {
		return slots
	}
	c.read[path] = nil
	bundle, err := c.sound(path)
	if err != nil {
		c.progress.Lacks = append(c.progress.Lacks, fmt.Sprintf("%v. Restore that file, or move it out of the folder and run this again", err))
		return nil
	}
	slots, named := slotsIn(bundle)
	for _, slot := range named {
		if _, has := slices.BinarySearch(slots, slot); !has && slot != 0 {
			c.named[slot] = true
		}
	}
	c.read[path] = append([]uint64{}, slots...)
	return c.read[path]
}

// lacks reports whether the archive should have a slot's outcome, if there is one, and has none.
func (c *comparison) lacks(slot uint64) bool {
	if slices.ContainsFunc(c.files.late, func(file roundFile) bool { return file.from == slot }) {
		return false
	}
	files := c.files.from(slot)
	if len(files) == 0 || slot < files[0].from {
		_, misdatedBelow := founded(c.chain, c.authority)
		return slot < misdatedBelow
	}
	if slot >= c.listed[files[0].path].GetCovers().GetBelowSlot() {
		return false
	}
	slots := c.load(files[0].path)
	_, has := slices.BinarySearch(slots, slot)
	return slots != nil && !has
}

// add writes a file for each of some outcomes that the archive lacks.
func (c *comparison) add(ctx context.Context, results ...*qmeshv1.Result) error {
	for _, r := range results {
		if len(r.GetEvidence()) == 0 || !c.lacks(r.GetSlot()) {
			continue
		}
		covers := &qmeshv1.SlotRange{Authority: c.authority, FromSlot: r.GetSlot(), BelowSlot: r.GetSlot()}
		if err := c.saveRounds(ctx, &qmeshv1.Bundle{Covers: covers, Outcomes: [][]byte{r.GetEvidence()}}); err != nil {
			return err
		}
		c.files.late, c.named[previous(r)] = append(c.files.late, roundFile{c.path(covers), r.GetSlot()}), true
		c.progress.Outcomes++
	}
	return nil
}

// addHeld adds what the host itself holds from a slot on.
func (c *comparison) addHeld(ctx context.Context, from uint64) error {
	for _, file := range c.files.from(from) {
		c.load(file.path)
	}
	return c.host.held(ctx, &qmeshv1.SlotRange{Authority: c.authority, FromSlot: from, BelowSlot: c.end(c.authority)}, func(page []*qmeshv1.Result) (bool, error) {
		return true, c.add(ctx, page...)
	})
}

// addTail adds what the mesh holds of slots that no later motion speaks of.
func (c *comparison) addTail(ctx context.Context, tail *qmeshv1.SlotRange) error {
	archivedBelow, err := c.host.archivedBelow(ctx, c.authority)
	if archivedBelow > tail.GetFromSlot() {
		c.named[archivedBelow-1] = true // A mark lies just after a round.
	}
	r := reader{host: c.host, authority: c.authority, next: max(tail.GetFromSlot(), archivedBelow), below: tail.GetBelowSlot()}
	for more := err == nil; more; r.next += pageSlots {
		var slots []*qmeshv1.Result
		if slots, more, err = r.page(ctx); err != nil {
			break
		}
		if at := slices.IndexFunc(slots, func(slot *qmeshv1.Result) bool { return slot.GetState() == client.CatchingUp && !slot.GetStranded() }); at >= 0 {
			return fmt.Errorf("%w: no index lists the last file of %q, and no quorum has vouched for its slot %d", ErrUncompared, c.authority, slots[at].GetSlot())
		}
		if err := c.add(ctx, slots...); err != nil {
			return err
		}
	}
	return err
}

// addNamed asks the mesh for each round that a motion names or an earlier run missed. It notes in the index what it does not get.
func (c *comparison) addNamed(ctx context.Context) error {
	for _, r := range archiveindex.Of(c.index.GetMissing(), c.authority) {
		c.named[r.GetFromSlot()] = true
	}
	for asked := map[uint64]bool{0: true}; ; {
		slots := slices.DeleteFunc(slices.Sorted(maps.Keys(c.named)), func(slot uint64) bool { return asked[slot] })
		if len(slots) == 0 {
			return nil
		}
		// A file that is read only to look a slot up names further ones. To follow those would go through the whole archive.
		named := c.named
		c.named = map[uint64]bool{}
		slots = slices.DeleteFunc(slots, func(slot uint64) bool { return !c.lacks(slot) })
		c.named = map[uint64]bool{}
		maps.Copy(asked, named)
		for _, slot := range slots {
			if err := c.fetch(ctx, slot); err != nil {
				return err
			}
		}
	}
}

func (c *comparison) fetch(ctx context.Context, slot uint64) error {
	result, err := c.host.result(ctx, c.authority, slot)
	if err != nil {
		return err
	}
	one, unused := oneSlot(c.authority, slot), archiveindex.Has(c.index.GetUnused(), c.authority, slot)
	c.index.Missing = archiveindex.Without(c.index.Missing, one)
	switch {
	case len(result.GetEvidence()) > 0:
		return c.add(ctx, result)
	case unused:
	case result.GetState() == client.Empty:
		c.index.Unused = append(c.index.Unused, one)
	default:
		c.index.Missing = append(c.index.Missing, one)
		c.progress.Lacks = append(c.progress.Lacks, fmt.Sprintf("slot %d had a round, and the archive lacks its outcome: %s", slot, result.GetReason()))
	}
	return nil
}
