package agents

import (
	"context"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/quarantine-mesh/qmesh/blackbox/record"
	"github.com/quarantine-mesh/qmesh/blackbox/site"
	"github.com/quarantine-mesh/qmesh/client"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
	"github.com/quarantine-mesh/qmesh/proto/qmesh/v1/qmeshv1connect"
)

const (
	slotsInListing = 512
	// Only one host in this many scans, since a listing may bring a host outcomes that it should get unasked.
	scanners = 4
)

func (h *host) anyAuthority(s *site.Site, dice site.Dice) *site.Authority {
	if len(h.authorities) > 0 && dice.IntN(4) > 0 {
		return h.authorities[dice.IntN(len(h.authorities))]
	}
	return &s.Authorities[dice.IntN(len(s.Authorities))]
}

func (h *host) listSlots(ctx context.Context, request *qmeshv1.ListSlotsRequest) ([]*client.Result, error) {
	request.Evidence = true
	reply, err := client.Service(h.reads, h.Viewer, qmeshv1connect.NewAgentServiceClient).ListSlots(ctx, connect.NewRequest(request))
	if err != nil {
		return nil, err
	}
	return reply.Msg.Slots, nil
}

// scan keeps listing what a host takes for the latest slots. If its clock is ahead, those are still to come.
func (l *Load) scan(h *host) {
	dice := l.site.Dice("scan", h.index)
	for sleep(l.working, dice.Below(4*time.Second)) {
		called := l.now()
		ctx, cancel := context.WithTimeout(l.working, callLimit)
		slots, _ := h.listSlots(ctx, &qmeshv1.ListSlotsRequest{Authority: h.anyAuthority(l.site, dice).Name}) // A host that is down says nothing false.
		cancel()
		l.addResults(h, record.Scanned, called, slots)
	}
}

func (l *Load) addResults(h *host, source record.Source, called time.Duration, slots []*client.Result) {
	l.note(func(*record.Record) {
		for _, slot := range slots {
			l.addResult(h, source, called, slot)
		}
	})
}

// read keeps asking a host for slots that are known to be saved. A call waits while the host is down,
// so it is among the first that a restarted host gets.
func (l *Load) read(h *host) {
	dice := l.site.Dice("read", h.index)
	for sleep(l.working, dice.Below(2*time.Second)) {
		authority := h.anyAuthority(l.site, dice)
		var saved []uint64
		l.note(func(*record.Record) { saved = l.saved[authority.Name] })
		if len(saved) == 0 {
			continue
		}
		slot := saved[len(saved)-1]
		if dice.IntN(2) == 0 {
			slot = saved[dice.IntN(len(saved))]
		}
		called := l.now()
		ctx, cancel := context.WithTimeout(l.listening, callLimit)
		result, err := h.first(h.reads).Result(ctx, authority.Name, slot)
		cancel()
		if err != nil {
			result = &client.Result{Authority: authority.Name, Slot: slot, Reason: err.Error()}
		}
		l.note(func(*record.Record) { l.addResult(h, record.Read, called, result) })
	}
}

// audit records a host's history and its view of the others, once these have settled or ctx has ended.
func (l *Load) audit(ctx context.Context, h *host) {
	view := record.View{Host: h.index, NotReady: h.awaitReady(ctx)}
	for _, authority := range h.authorities {
		called, owed := l.now(), l.owed(authority)
		slots, err := l.list(h, authority, owed)
		for (err != nil || !settles(slots, owed)) && sleep(ctx, time.Second) {
			called, owed = l.now(), l.owed(authority)
			slots, err = l.list(h, authority, owed)
		}
		if err != nil {
			l.refused(h, "ListSlots", err)
		}
		l.addResults(h, record.Listed, called, slots)
	}
	call, cancel := context.WithTimeout(l.listening, callLimit+l.patience)
	defer cancel()
	hosts, err := h.operator().Hosts(call, connect.NewRequest(&qmeshv1.HostsRequest{TroubledOnly: true}))
	if err != nil {
		l.refused(h, "Hosts", err)
		return
	}
	view.Manifest = hosts.Msg.Manifest
	for _, other := range hosts.Msg.Hosts {
		if other.State == qmeshv1.HostView_STATE_RETIRED {
			view.Retired = append(view.Retired, other.Name)
		}
		if other.State == qmeshv1.HostView_STATE_CONFINED {
			view.Confined = append(view.Confined, other.Name)
		}
		if other.State == qmeshv1.HostView_STATE_CONFINED || other.State == qmeshv1.HostView_STATE_REMOVED {
			view.Quarantined = append(view.Quarantined, other.Name)
		}
	}
	l.note(func(r *record.Record) { r.Views = append(r.Views, view) })
}

// owed returns the slots that a host must settle: those in which any host said that it had opened a round,
// and the first idle one after the load. Unused slots near a blackout may take an hour.
func (l *Load) owed(authority *site.Authority) (slots []uint64) {
	l.note(func(r *record.Record) {
		slots = append(slices.Clone(l.saved[authority.Name]), authority.SlotAt(r.IdleFrom())+1)
		for _, p := range r.Proposals {
			if p.Authority == authority.Name && p.Number != 0 {
				slots = append(slots, p.Number)
			}
		}
	})
	return slots
}

func settles(listed []*client.Result, owed []uint64) bool {
	settled := map[uint64]bool{}
	for _, r := range listed {
		settled[r.Slot] = r.State == client.Empty || r.State == client.Archived && r.Authority == site.Pruned || len(r.Evidence) > 0
	}
	return !slices.ContainsFunc(owed, func(slot uint64) bool { return !settled[slot] })
}

// list reads the slots from the first that is owed to the last.
func (l *Load) list(h *host, authority *site.Authority, owed []uint64) (slots []*client.Result, err error) {
	ctx, cancel := context.WithTimeout(l.listening, 4*callLimit)
	defer cancel()
	for from, last := slices.Min(owed), slices.Max(owed); from <= last; from += slotsInListing {
		page, err := h.listSlots(ctx, &qmeshv1.ListSlotsRequest{Authority: authority.Name, FromSlot: from, Limit: uint32(min(last-from+1, slotsInListing))})
		if err != nil {
			return slots, err
		}
		slots = append(slots, page...)
	}
	return slots, nil
}
