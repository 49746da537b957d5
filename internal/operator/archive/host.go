package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
	"github.com/quarantine-mesh/qmesh/proto/qmesh/v1/qmeshv1connect"
	"github.com/quarantine-mesh/qmesh/verify"
)

const (
	// pageSlots keeps each read short on the host's loop.
	pageSlots = 256
	// officeSlack is how far ahead the clock may have been that dated a manifest.
	officeSlack = 24 * time.Hour
)

// Host is the services of one host.
type Host struct {
	Agent qmeshv1connect.AgentServiceClient
	Admin qmeshv1connect.AdminServiceClient
}

// openFolder returns the host's manifests, and opens an archive of its network.
func (h Host) openFolder(ctx context.Context, dir string) (*manifest.Chain, *folder, error) {
	exported, err := h.Agent.Export(ctx, connect.NewRequest(&qmeshv1.ExportRequest{}))
	if err != nil {
		return nil, nil, err
	}
	chain, err := manifest.NewChain(keys.Standard, exported.Msg.GetManifests()...)
	if err != nil {
		return nil, nil, err
	}
	f, err := openFolderOf(dir, chain, exported.Msg.GetManifests())
	return chain, f, err
}

// openFolderOf opens an archive of a chain's network and branch. files are the chain's.
func openFolderOf(dir string, chain *manifest.Chain, files [][]byte) (*folder, error) {
	f, err := openFolder(dir, func(manifests [][]byte) (*verify.Network, error) {
		if err := sameBranch(chain, manifests); err != nil {
			return nil, err
		}
		network, err := verify.Open(chain.Latest().NetworkID().String(), manifests...)
		if errors.Is(err, verify.ErrCannotJudge) { // An excerpt leaves out a large first manifest of format version 1.
			if trusting, err := verify.OpenTrusting(files, manifests); err == nil {
				return trusting, nil
			}
		}
		return network, err
	})
	if err != nil {
		return nil, fmt.Errorf("the folder is damaged, or is not this network's archive: %w", err)
	}
	return f, nil
}

// sameBranch refuses a file's manifests if the host has another under one of their numbers. No judge could take both branches' files.
func sameBranch(host *manifest.Chain, manifests [][]byte) error {
	// What cannot be read, or is another network's, fails when it is opened.
	if file, err := manifest.NewChain(keys.Standard, manifests...); err == nil && file.Latest().NetworkID() == host.Latest().NetworkID() {
		number := min(file.Latest().Number, host.Latest().Number)
		its, itsErr := file.HashAt(number)
		if own, err := host.HashAt(number); err == nil && itsErr == nil && own != its {
			return fmt.Errorf("it was written on another branch, whose manifest %d differs: keep it, and archive into a new folder", number)
		}
	}
	return nil
}

func (h Host) list(ctx context.Context, request *qmeshv1.ListSlotsRequest) (*qmeshv1.ListSlotsResponse, error) {
	list, err := h.Agent.ListSlots(ctx, connect.NewRequest(request))
	if err != nil {
		return nil, err
	}
	return list.Msg, nil
}

func (h Host) extent(ctx context.Context, authority string) (*qmeshv1.ListSlotsResponse, error) {
	return h.list(ctx, &qmeshv1.ListSlotsRequest{Authority: authority, Extent: true})
}

// slots lists a page of slots, through the mesh if need be.
func (h Host) slots(ctx context.Context, authority string, from uint64) ([]*qmeshv1.Result, error) {
	page, err := h.list(ctx, &qmeshv1.ListSlotsRequest{Authority: authority, FromSlot: from, Limit: pageSlots, Evidence: true})
	return page.GetSlots(), err
}

// followBack extends what is known of an authority over the rounds that only archivers hold, until no slot from floor on is missing or they give no more.
// The voters do not know where those rounds begin, but each leads to the one before it. It returns its arguments oldest and missingBelow anew.
func (h Host) followBack(ctx context.Context, m *manifest.Manifest, authority string, oldest, missingBelow, floor uint64) (uint64, uint64, error) {
	for missingBelow > max(floor, 1) && len(m.Archivers) > 0 {
		slots, err := h.slots(ctx, authority, max(missingBelow, pageSlots+1)-pageSlots)
		if err != nil {
			return 0, 0, err
		}
		slots = slices.DeleteFunc(slots, func(slot *qmeshv1.Result) bool { return len(slot.GetEvidence()) == 0 || slot.GetSlot() >= missingBelow })
		if len(slots) == 0 {
			break
		}
		before, err := h.roundBefore(ctx, slots[0])
		if err != nil {
			return 0, 0, err
		}
		oldest, missingBelow = min(oldest, slots[0].GetSlot()), min(before+1, slots[0].GetSlot())
	}
	if missingBelow <= 1 { // No round has slot 0.
		missingBelow = 0
	}
	return oldest, missingBelow, nil
}

// roundBefore returns the slot of the last round before an outcome, or 0. An opener that was cut off names an earlier one, and only the marks show that.
func (h Host) roundBefore(ctx context.Context, outcome *qmeshv1.Result) (uint64, error) {
	unnamed, err := h.lastUnnamed(ctx, outcome.GetAuthority(), outcome.GetSlot())
	return max(previous(outcome), unnamed), err
}

// lastUnnamed returns the last pruned slot below a given one with a round that the next motion may not name, or 0.
func (h Host) lastUnnamed(ctx context.Context, authority string, below uint64) (uint64, error) {
	page, err := h.list(ctx, &qmeshv1.ListSlotsRequest{Authority: authority, FromSlot: below, Limit: 1, Held: true})
	return page.GetUnnamedSlot(), err
}

func (h Host) result(ctx context.Context, authority string, slot uint64) (*qmeshv1.Result, error) {
	result, err := h.Agent.GetResult(ctx, connect.NewRequest(&qmeshv1.GetResultRequest{Authority: authority, Slot: slot}))
	if err != nil {
		return nil, err
	}
	return result.Msg, nil
}

// archivedBelow returns the slot below which outcomes may have been pruned, as far as the host knows.
func (h Host) archivedBelow(ctx context.Context, authority string) (uint64, error) {
	page, err := h.list(ctx, &qmeshv1.ListSlotsRequest{Authority: authority, FromSlot: endOfTime, Limit: 1, Held: true})
	return page.GetArchivedBelow(), err
}

// firstHeld returns the host's first outcome from a slot on, or nil.
func (h Host) firstHeld(ctx context.Context, authority string, from uint64) (first *qmeshv1.Result, err error) {
	err = h.held(ctx, &qmeshv1.SlotRange{Authority: authority, FromSlot: from, BelowSlot: endOfTime}, func(page []*qmeshv1.Result) (bool, error) {
		first = append(page, nil)[0]
		return first == nil, nil
	})
	return first, err
}

// nextOutcome returns the first outcome in the page from a slot on, or else the first that the host holds, or nil.
func (h Host) nextOutcome(ctx context.Context, authority string, from uint64) (*qmeshv1.Result, error) {
	slots, err := h.slots(ctx, authority, from)
	if err != nil {
		return nil, err
	}
	if at := slices.IndexFunc(slots, func(slot *qmeshv1.Result) bool { return len(slot.GetEvidence()) > 0 }); at >= 0 {
		return slots[at], nil
	}
	return h.firstHeld(ctx, authority, from)
}

// held gives visit the outcomes that the host itself holds in a range, a page at a time, until it returns false.
func (h Host) held(ctx context.Context, r *qmeshv1.SlotRange, visit func([]*qmeshv1.Result) (bool, error)) error {
	for from := r.GetFromSlot(); from < r.GetBelowSlot(); {
		page, err := h.list(ctx, &qmeshv1.ListSlotsRequest{Authority: r.GetAuthority(), FromSlot: from, Limit: pageSlots, Evidence: true, Held: true})
		slots := page.GetSlots()
		if len(slots) == 0 {
			return err
		}
		from = slots[len(slots)-1].GetSlot() + 1
		slots = slices.DeleteFunc(slots, func(slot *qmeshv1.Result) bool {
			return len(slot.GetEvidence()) == 0 || slot.GetSlot() >= r.GetBelowSlot()
		})
		if more, err := visit(slots); !more || err != nil {
			return err
		}
	}
	return nil
}

// founded returns the slot of an authority's first manifest, and the slot below which a round can have been saved only under wrong clocks.
func founded(chain *manifest.Chain, authority string) (slot, misdatedBelow uint64) {
	id, _ := chain.Latest().AuthorityByName(authority)
	m, err := chain.Term(id, append(chain.Terms(id), 0)[0])
	if err != nil || m.Issued.Unix() <= 0 {
		return 0, 0
	}
	a := &chain.Latest().Authorities[id]
	return a.SlotAt(m.Issued), a.SlotAt(m.Issued.Add(-officeSlack))
}

// skipMisdated returns where to list from, in place of a slot before the authority existed. To ask about each slot of those years would never end.
func (h Host) skipMisdated(ctx context.Context, chain *manifest.Chain, authority string, oldest uint64) (uint64, error) {
	first, misdatedBelow := founded(chain, authority)
	if oldest >= misdatedBelow {
		return oldest, nil
	}
	next, err := h.firstHeld(ctx, authority, misdatedBelow)
	if next != nil && (next.GetSlot() < first || previous(next) < misdatedBelow) {
		return next.GetSlot(), nil
	}
	return first, err
}
