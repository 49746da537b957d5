package api

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

const defaultRounds, maxRounds = 10, 100

func (s operatorService) Status(ctx context.Context, r *connect.Request[qmeshv1.StatusRequest]) (*connect.Response[qmeshv1.StatusResponse], error) {
	rounds := int(cmp.Or(r.Msg.GetRounds(), defaultRounds))
	if rounds > maxRounds {
		return nil, refuse(connect.CodeInvalidArgument, "a status holds at most %d rounds of each authority, not %d", maxRounds, rounds)
	}
	status, err := onLoop(ctx, s.Server, func(n *node.Node) (*qmeshv1.StatusResponse, error) {
		status := statusOf(n)
		status.Concerns = s.withTroubles(status.GetConcerns())
		return status, nil
	})
	// One event for each authority, so that a watcher never holds up a round for long.
	for _, view := range status.GetAuthorities() {
		if err == nil {
			view.Rounds, err = onLoop(ctx, s.Server, func(n *node.Node) ([]*qmeshv1.Result, error) { return latestRounds(n, view.GetName(), rounds) })
		}
	}
	return respond(status, err)
}

func latestRounds(n *node.Node, authority string, count int) (messages []*qmeshv1.Result, err error) {
	id, err := findAuthority(n.Env.Manifest(), authority)
	if err != nil {
		return nil, err
	}
	for _, result := range slices.Backward(n.Rounds.Latest(id, count)) {
		message := resultMessage(n, &result, false)
		message.Motion.Body, message.Rival = nil, nil
		messages = append(messages, message)
	}
	return messages, nil
}

// statusOf returns all of a status but the authorities' rounds.
func statusOf(n *node.Node) *qmeshv1.StatusResponse {
	m, hosts := n.Env.Manifest(), newSurvey(n)
	status := &qmeshv1.StatusResponse{
		Host: m.Hosts[n.Env.Self].Name, Network: m.NetworkID().String(), Manifest: m.Number,
		Incarnation: n.Env.Incarnation.String(), Taken: timestamppb.New(n.Env.Wall()), UptimeS: uint64(n.Env.Now().Seconds()),
		Readiness: readiness(n), Troubled: hosts.views(true),
	}
	for _, host := range m.Hosts {
		if !host.Retired {
			status.Hosts++
		}
	}
	for _, neighbour := range m.Neighbours(n.Env.Self) {
		status.Links++
		if n.Relay.Up(neighbour) {
			status.LinksUp++
		}
	}
	status.Concerns = append(hostConcerns(status.GetTroubled()), archiverConcerns(n)...)
	followed := n.Rounds.Status()
	for i := range m.Authorities {
		if id := manifest.AuthorityID(i); !m.Authorities[id].Retired {
			view := hosts.authority(m.Electorate(id))
			if at := slices.IndexFunc(followed, func(s round.Status) bool { return s.Authority == id }); at >= 0 {
				addOwnView(view, m, &followed[at])
			}
			if oldest := n.Rounds.Known(id, 0, 1); len(oldest) > 0 {
				view.OldestSlot = oldest[0].Slot
			}
			addMarginConcerns(view)
			status.Authorities, status.Concerns = append(status.Authorities, view), append(status.Concerns, view.GetConcerns()...)
		}
	}
	return status
}

func hostConcerns(troubled []*qmeshv1.HostView) (concerns []string) {
	for _, kind := range []struct {
		state qmeshv1.HostView_State
		words string
	}{
		{qmeshv1.HostView_STATE_REMOVED, "quarantined and removed"},
		{qmeshv1.HostView_STATE_CONFINED, "quarantined, and still carrying for others"},
		{qmeshv1.HostView_STATE_TWIN, "with a twin alarm"},
		{qmeshv1.HostView_STATE_SUSPECT, "suspect"},
	} {
		var names []string
		for _, host := range troubled {
			if host.GetState() == kind.state {
				names = append(names, host.GetName())
			}
		}
		if len(names) > 0 {
			concerns = append(concerns, fmt.Sprintf("%d %s: %s", len(names), kind.words, some(names)))
		}
	}
	return concerns
}

// authority returns what the manifest and the proofs say of an authority.
func (s survey) authority(e *manifest.Electorate) *qmeshv1.AuthorityView {
	quarantined := s.node.Quarantine.Quarantined
	view := &qmeshv1.AuthorityView{
		Name: e.Name, Hosts: uint32(len(e.Members)), DeadlineMs: uint32(e.Deadline.Milliseconds()),
		Spare: int32(e.Spare(func(member int) bool { return !quarantined(e.Members[member].Host) })),
	}
	if at := slices.IndexFunc(e.Openers, func(host manifest.HostID) bool { return !quarantined(host) }); at >= 0 {
		view.Acting = s.node.Env.Manifest().Hosts[e.Openers[at]].Name
	} else {
		addConcern(view, "all of its hosts are quarantined, so no round can open")
	}
	for _, member := range e.Members {
		if quarantined(member.Host) {
			view.Quarantined++
		} else if s.suspects[member.Host] != "" {
			view.Suspect++
		}
	}
	return view
}

// addOwnView adds what a host knows from taking part in an authority's rounds.
func addOwnView(view *qmeshv1.AuthorityView, m *manifest.Manifest, own *round.Status) {
	view.Followed, view.Spare = true, int32(own.Spare)
	if view.GetActing() != "" {
		view.Acting = m.Hosts[own.Acting].Name
	}
	if own.Overdue > 0 {
		addConcern(view, "overdue rounds that wait for a quorum: %d", own.Overdue)
	}
	if own.Last != nil && own.Last.State == round.Failed {
		addConcern(view, "its last round, in slot %d, failed: %s", own.Last.Slot, validText(own.Last.Reason))
	}
	for _, left := range own.LeftOut {
		addConcern(view, "host %s has left this host's ballot out of %d tallies that it could have changed", m.Hosts[left.Opener].Name, left.Rounds)
	}
	if own.HandingOver {
		addConcern(view, "a new electorate waits for the old one to hand over")
	}
}

func addMarginConcerns(view *qmeshv1.AuthorityView) {
	switch {
	case view.GetSpare() < 0:
		addConcern(view, "too few of its %d voting hosts are left for a quorum", view.GetHosts())
	case view.GetSpare() == 0:
		addConcern(view, "the loss of one more voting host can stop its rounds")
	}
}

func addConcern(view *qmeshv1.AuthorityView, format string, args ...any) {
	view.Concerns = append(view.Concerns, fmt.Sprintf("%s: %s", view.GetName(), fmt.Sprintf(format, args...)))
}
