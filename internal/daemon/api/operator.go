package api

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"connectrpc.com/connect"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/upgrade"
	"github.com/quarantine-mesh/qmesh/internal/protocol/watch"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

// repliesPerRound is a voter's ballot, endorsement and commitment.
const repliesPerRound = 3

type operatorService struct{ *Server }

func (s operatorService) Ready(ctx context.Context, _ *connect.Request[qmeshv1.ReadyRequest]) (*connect.Response[qmeshv1.ReadyResponse], error) {
	return respond(onLoop(ctx, s.Server, func(n *node.Node) (*qmeshv1.ReadyResponse, error) { return s.readiness(n), nil }))
}

// readyz is Ready for a prober that reads only the status code.
func (s *Server) readyz(w http.ResponseWriter, r *http.Request) {
	ready, err := operatorService{s}.Ready(r.Context(), nil)
	switch {
	case err != nil:
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	case !ready.Msg.GetReady():
		http.Error(w, strings.Join(ready.Msg.GetReasons(), "\n"), http.StatusServiceUnavailable)
	default:
		_, _ = io.WriteString(w, "able to vote\n")
	}
}

func (s *Server) readiness(n *node.Node) *qmeshv1.ReadyResponse {
	var reasons []string
	for _, need := range n.Env.CatchUp.Pending() {
		reasons = append(reasons, "catching up on "+need)
	}
	if len(reasons) == 0 && n.Rounds.SitsOut() {
		reasons = append(reasons, "it has just started, and waits for a slot that no earlier start can have voted in")
	}
	if names := n.Rounds.AwaitsIDs(); len(reasons) == 0 && len(names) > 0 {
		reasons = append(reasons, "it is copying the ids of the rounds that were saved in "+strings.Join(names, ", "))
	}
	if neighbours := n.Env.Manifest().Neighbours(n.Env.Self); len(neighbours) > 0 && s.watch.Isolated() {
		reasons = append(reasons, "no neighbour is connected")
	} else if s.watch.Isolated() {
		reasons = append(reasons, "the manifest gives it no link")
	}
	for id, a := range n.Env.Manifest().Authorities {
		if l := s.watch.Ledger(manifest.AuthorityID(id)); l.Followed() && l.Unheard() {
			reasons = append(reasons, "its links are up, but it hears nothing from the hosts of "+a.Name)
		}
	}
	if behind := s.watch.ClockError().Round(10 * time.Millisecond); behind > 0 {
		reasons = append(reasons, fmt.Sprintf("its clock is %v behind its neighbours' clocks", behind))
	} else if behind < 0 {
		reasons = append(reasons, fmt.Sprintf("its clock is %v ahead of its neighbours' clocks", -behind))
	}
	if !n.Escrow.Sure() {
		reasons = append(reasons, "it refuses its agents until its neighbours have said whether any credential was replaced")
	}
	if err := n.Env.Disk.Err(); err != nil {
		reasons = append(reasons, fmt.Sprintf("the disk takes no writes: %v", err))
	}
	if n.Quarantine.Quarantined(n.Env.Self) {
		reasons = append(reasons, "this host is quarantined")
	}
	for _, omission := range s.watch.Uncounted() {
		reason := fmt.Sprintf("the last rounds of %s have not counted its ballots", n.Env.Manifest().Authorities[omission.Authority].Name)
		if omission.Refusal != "" {
			reason += fmt.Sprintf(" (the opener was told %q)", omission.Refusal)
		}
		reasons = append(reasons, reason)
	}
	return &qmeshv1.ReadyResponse{Ready: len(reasons) == 0, Reasons: reasons}
}

func (s operatorService) Counters(ctx context.Context, _ *connect.Request[qmeshv1.CountersRequest]) (*connect.Response[qmeshv1.CountersResponse], error) {
	return respond(onLoop(ctx, s.Server, func(n *node.Node) (*qmeshv1.CountersResponse, error) {
		stats := n.Relay.Stats()
		return &qmeshv1.CountersResponse{
			LinkBytes:        stats.BytesSent,
			VoteBytesRelayed: stats.Relayed[core.ClassRound].Bytes,
			BallotsRelayed:   stats.Routed[core.ClassRound].Packets / repliesPerRound,
			AuditBytes:       stats.Sent[core.ClassAudit].Bytes,
			AuditCpuNs:       uint64(n.Witness.Cost().CPU),
		}, nil
	}))
}

func (s operatorService) Hosts(ctx context.Context, r *connect.Request[qmeshv1.HostsRequest]) (*connect.Response[qmeshv1.HostsResponse], error) {
	if !r.Msg.GetNear() {
		if err := s.look(ctx, (*watch.Watch).HeardEnough); err != nil {
			return nil, err
		}
	}
	var census upgrade.Census
	if r.Msg.GetReleases() {
		var err error
		census, err = await(ctx, s.Server, func(n *node.Node, done func(upgrade.Census, error)) {
			poll := n.Upgrade.Glance
			if r.Msg.GetAfresh() {
				poll = n.Upgrade.Afresh
			}
			poll(func(census upgrade.Census) { done(census, nil) })
		})
		if err != nil {
			return nil, err
		}
	}
	return respond(onLoop(ctx, s.Server, func(n *node.Node) (*qmeshv1.HostsResponse, error) {
		m := n.Env.Manifest()
		answer := &qmeshv1.HostsResponse{Hosts: s.survey(n).views(r.Msg.GetTroubledOnly()), Manifest: m.Number, Afresh: r.Msg.GetReleases() && r.Msg.GetAfresh()}
		for _, view := range answer.GetHosts() {
			host, _ := m.HostByName(view.GetName())
			if view.Releases = releasesView(census[host]); census[host] != nil {
				answer.Answered = append(answer.Answered, view.GetName())
			}
		}
		if m.Switch.Named() {
			answer.Switch = m.Switch.String()
		}
		if r.Msg.GetLinks() {
			for _, link := range m.Links {
				answer.Links = append(answer.Links, &qmeshv1.Link{A: m.Hosts[link.A].Name, B: m.Hosts[link.B].Name})
			}
		}
		return answer, nil
	}))
}

func (s operatorService) Route(ctx context.Context, r *connect.Request[qmeshv1.RouteRequest]) (*connect.Response[qmeshv1.RouteResponse], error) {
	return respond(onLoop(ctx, s.Server, func(n *node.Node) (*qmeshv1.RouteResponse, error) {
		m := n.Env.Manifest()
		from, err := findHost(m, r.Msg.GetFrom())
		if err != nil {
			return nil, err
		}
		to, err := findHost(m, r.Msg.GetTo())
		if err != nil {
			return nil, err
		}
		route, err := n.Routes.Explain(from, to)
		if err != nil {
			return nil, connect.NewError(connect.CodeInvalidArgument, err)
		}
		answer := &qmeshv1.RouteResponse{Path: hostNames(m, route.Path), Why: route.Why, Unavoidable: hostNames(m, route.Unavoidable)}
		for _, path := range route.Disjoint {
			answer.Disjoint = append(answer.Disjoint, &qmeshv1.RoutePath{Hosts: hostNames(m, path)})
		}
		for _, a := range route.Avoided {
			avoided := &qmeshv1.Avoided{Host: m.Hosts[a.Host].Name, Why: a.Why}
			if a.Peer != a.Host {
				avoided.Peer = m.Hosts[a.Peer].Name
			}
			answer.Avoided = append(answer.Avoided, avoided)
		}
		return answer, nil
	}))
}
