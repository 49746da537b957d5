package archive

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
	"github.com/quarantine-mesh/qmesh/proto/qmesh/v1/qmeshv1connect"
	"github.com/quarantine-mesh/qmesh/verify"
)

const (
	// runningWait is the longest that a list waits for the rounds that were opened before its end, and askAgain how often it looks.
	runningWait, askAgain = time.Minute, 500 * time.Millisecond
	// clockSlack is how far ahead of a host's clock its newest round may lie.
	clockSlack = time.Minute
)

// hostSource is a host, and the manifests and boundaries by which its outcomes are judged.
type hostSource struct {
	*Decisions
	host    Host
	export  *qmeshv1.Bundle
	chain   *manifest.Chain
	network *verify.Network
}

// hostList is one authority's part of a list that is read from a host.
type hostList struct {
	*hostSource
	a         *manifest.Authority
	extent    *qmeshv1.ListSlotsResponse
	overrides overrides
	// unsure is the first and the last of a run of slots in one state that is no outcome, and not empty either.
	unsure []*qmeshv1.Result
	// unnamed is set if no motion can show that those were empty.
	unnamed bool
}

// FromHost lists the decisions that a host holds, or can fetch through the mesh.
func (d *Decisions) FromHost(ctx context.Context, out io.Writer, agent qmeshv1connect.AgentServiceClient) error {
	s := &hostSource{Decisions: d, host: Host{Agent: agent}}
	if err := s.fetchManifests(ctx); err != nil {
		return err
	}
	authorities, err := d.wanted(s.chain.Latest())
	if err != nil {
		return err
	}
	d.table = NewTable(out, columns...)
	for _, a := range authorities {
		l := hostList{hostSource: s, a: a}
		if err = l.addAll(ctx); err != nil {
			break
		}
	}
	if err == nil {
		err = d.noteUnseen(s.chain.Latest().Number, s.export.GetManifests())
	}
	return cmp.Or(err, d.table.Flush()) // Even a list that fails ends with a whole row.
}

func (s *hostSource) fetchManifests(ctx context.Context) error {
	exported, err := s.host.Agent.Export(ctx, connect.NewRequest(&qmeshv1.ExportRequest{}))
	if err != nil {
		return err
	}
	s.export = exported.Msg
	if s.network, err = s.Open(s.export.GetManifests()); err != nil {
		return err
	}
	if err := s.network.Learn(s.export.GetBoundaries()...); err != nil {
		return err
	}
	s.chain, err = s.Decisions.chain(s.export)
	return err
}

func (l *hostList) addAll(ctx context.Context) error {
	from, below := l.slots(l.a)
	extent, err := l.host.extent(ctx, l.a.Name)
	if connect.CodeOf(err) == connect.CodeFailedPrecondition {
		l.lack(l.a, from, below, "no quorum of its voters has answered, so the list has only what this host holds")
		_, err = l.addHeld(ctx, from, below)
		return err
	} else if err != nil {
		return err
	}
	if l.overrides, err = l.host.overrides(ctx, l.chain, l.a.Name); err != nil {
		return err
	}
	if err := l.askArchivers(ctx, extent, from, below); err != nil {
		return err
	}
	l.lack(l.a, from, min(extent.GetArchivedBelow(), extent.GetOldestSlot()), "the hosts have pruned these rounds and no archiver gave them, so list them from an archive")
	l.lack(l.a, from, l.overrides.lostBelow(extent.GetOldestSlot()), "their voters were overridden and have left the mesh, and no other host has a round of that time")
	l.extent, from = extent, max(from, extent.GetOldestSlot())
	if from, err = l.addMisdated(ctx, from, extent.GetOldestSlot()); err != nil {
		return err
	}
	if from, err = l.addSlots(ctx, from, below); err != nil || from >= below {
		return err
	}
	// The listing has reached the host's present.
	last, err := l.addHeld(ctx, from, below)
	self, describeErr := l.host.Agent.Describe(ctx, connect.NewRequest(&qmeshv1.DescribeRequest{}))
	if err != nil || describeErr != nil {
		return errors.Join(err, describeErr)
	}
	present := l.a.SlotAt(self.Msg.GetNow().AsTime().Add(clockSlack))
	if l.Past || last > present || l.a.SlotAt(time.Now()) > present {
		l.lack(l.a, from, below, "the host's clock has not reached that time")
	}
	return err
}

// askArchivers widens the voters' extent by what the archivers hold of some slots.
// It begins at the end of those slots if there is a round near it, since years of rounds may have come after.
func (l *hostList) askArchivers(ctx context.Context, extent *qmeshv1.ListSlotsResponse, from, below uint64) error {
	pruned := min(extent.GetArchivedBelow(), extent.GetOldestSlot()+1) // A round that is about to be pruned leads back too.
	for _, start := range slices.Compact([]uint64{min(below, pruned), pruned}) {
		oldest, missingBelow, err := l.host.followBack(ctx, l.chain.Latest(), l.a.Name, extent.GetOldestSlot(), start, from)
		if err != nil {
			return err
		}
		if oldest == extent.GetOldestSlot() && missingBelow == start {
			continue
		}
		if missingBelow > 0 && missingBelow <= from {
			oldest = min(oldest, from)
		} else if l.overrides.precede(oldest) { // The motions after an override show nothing of the rounds before it.
			missingBelow = oldest
		}
		extent.OldestSlot, extent.ArchivedBelow = oldest, missingBelow
		break
	}
	return nil
}

// addMisdated lists the rounds that wrong clocks have put before the authority existed, and returns where the others begin.
func (l *hostList) addMisdated(ctx context.Context, from, oldest uint64) (uint64, error) {
	later, err := l.host.skipMisdated(ctx, l.chain, l.a.Name, from)
	if err != nil || later == from {
		return later, err
	}
	if held, err := l.host.firstHeld(ctx, l.a.Name, oldest); err == nil && held.GetSlot() != oldest {
		l.lack(l.a, from, later, "they were saved under wrong clocks, and only a host that holds them can list them")
	}
	_, err = l.addHeld(ctx, from, later)
	return later, err
}

// addHeld lists what the host itself holds of some slots, and returns the last of those.
func (l *hostList) addHeld(ctx context.Context, from, below uint64) (last uint64, err error) {
	err = l.host.held(ctx, &qmeshv1.SlotRange{Authority: l.a.Name, FromSlot: from, BelowSlot: below}, func(page []*qmeshv1.Result) (bool, error) {
		for _, outcome := range page {
			last = outcome.GetSlot()
		}
		return true, l.addOutcomes(ctx, page)
	})
	return last, err
}

func (l *hostList) addOutcomes(ctx context.Context, slots []*qmeshv1.Result) error {
	page := &qmeshv1.Bundle{}
	for _, slot := range slots {
		if len(slot.GetEvidence()) > 0 {
			page.Outcomes = append(page.Outcomes, slot.GetEvidence())
		}
	}
	report, err := l.network.Bundle(page)
	if errors.Is(err, verify.ErrCannotJudge) { // A term has begun since. Each round names the manifests that judged it.
		if err = l.fetchManifests(ctx); err == nil {
			report, err = l.network.Bundle(page)
		}
	}
	if err != nil {
		return err
	}
	return l.add(roundsOf(report, page.Outcomes, l.export))
}

// addSlots lists slots up to below or to the host's present, and returns the first that it has not listed.
func (l *hostList) addSlots(ctx context.Context, from, below uint64) (uint64, error) {
	defer l.noteUnsure()
	// Archived slots are followed to the next round, which may show that they were empty.
	for from < below || l.inArchived() {
		slots, err := l.page(ctx, from, below)
		if err != nil {
			return from, err
		}
		for _, slot := range slots {
			l.note(slot)
		}
		if err := l.addOutcomes(ctx, slots); err != nil {
			return from, err
		}
		if from += uint64(len(slots)); len(slots) < pageSlots {
			break
		}
	}
	return from, nil
}

// page waits a while for slots in which a round that belongs in the list may still be running.
func (l *hostList) page(ctx context.Context, from, below uint64) ([]*qmeshv1.Result, error) {
	running := func(slot *qmeshv1.Result) bool { return slot.GetState() == client.Open && slot.GetSlot() < below }
	for end := time.Now().Add(min(runningWait, 2*l.a.Deadline+l.a.Period+4*askAgain)); ; time.Sleep(askAgain) {
		slots, err := l.host.slots(ctx, l.a.Name, from)
		if !l.Past || !slices.ContainsFunc(slots, running) || time.Now().After(end) {
			return slots, err
		}
	}
}

func (l *hostList) inArchived() bool {
	return len(l.unsure) > 0 && l.unsure[0].GetState() == client.Archived
}

func (l *hostList) note(slot *qmeshv1.Result) {
	if l.inArchived() && !l.unnamed && l.overrides.noRoundSince(l.unsure[0], slot) {
		l.unsure = nil
	}
	decided := len(slot.GetEvidence()) > 0
	if named := previous(slot); decided && named < l.extent.GetOldestSlot() && named >= max(l.extent.GetArchivedBelow(), 1) {
		l.lack(l.a, named, named+1, "a later motion names a round here, and no quorum has its outcome")
	}
	if len(l.unsure) > 0 && (slot.GetState() != l.unsure[0].GetState() || decided) {
		l.noteUnsure()
	}
	if !decided && slot.GetState() != client.Empty && (slot.GetState() != client.Open || l.Past) {
		l.unsure, l.unnamed = append(l.unsure[:min(len(l.unsure), 1)], slot), l.unnamed || slot.GetUnnamed()
	}
}

func (l *hostList) noteUnsure() {
	if len(l.unsure) > 0 {
		l.lack(l.a, l.unsure[0].GetSlot(), l.unsure[len(l.unsure)-1].GetSlot()+1, l.unsure[0].GetReason())
	}
	l.unsure, l.unnamed = nil, false
}
