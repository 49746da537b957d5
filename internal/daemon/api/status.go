package api

import (
	"cmp"
	"context"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/watch"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

const defaultRounds, maxRounds = 10, 100

// askingStep is how often a status looks whether the voters have answered.
const askingStep = 50 * time.Millisecond

func (s operatorService) Status(ctx context.Context, r *connect.Request[qmeshv1.StatusRequest]) (*connect.Response[qmeshv1.StatusResponse], error) {
	rounds := int(cmp.Or(r.Msg.GetRounds(), defaultRounds))
	if rounds > maxRounds {
		return nil, refuse(connect.CodeInvalidArgument, "a status holds at most %d rounds of each authority, not %d", maxRounds, rounds)
	}
	if !r.Msg.GetNear() {
		if err := s.look(ctx, (*watch.Watch).HeardEnough); err != nil {
			return nil, err
		}
	}
	return respond(s.status(ctx, rounds))
}

// look has all hosts report to this one, and waits until enough of them have.
func (s *Server) look(ctx context.Context, enough func(*watch.Watch) bool) error {
	for {
		heard, err := onLoop(ctx, s, func(*node.Node) (bool, error) {
			s.watch.Look()
			return enough(s.watch), nil
		})
		if heard || err != nil {
			return err
		}
		time.Sleep(askingStep)
	}
}

// lookIfFar is for a question about an authority of whose rounds this host may hear nothing unasked. It leaves a bad name to the caller.
func (s *Server) lookIfFar(ctx context.Context, authority string) error {
	far, err := onLoop(ctx, s, func(n *node.Node) (bool, error) {
		id, known := n.Env.Manifest().AuthorityByName(authority)
		return known && !s.watch.Ledger(id).Near(), nil
	})
	if !far || err != nil {
		return err
	}
	return s.look(ctx, (*watch.Watch).HeardAll)
}

// status takes one event of the loop for each authority, so that a watcher never holds up a round for long.
func (s *Server) status(ctx context.Context, rounds int) (*qmeshv1.StatusResponse, error) {
	var hosts survey
	var ids []manifest.AuthorityID
	status, err := onLoop(ctx, s, func(n *node.Node) (*qmeshv1.StatusResponse, error) {
		for id, spec := range n.Env.Manifest().Authorities {
			if !spec.Retired {
				ids = append(ids, manifest.AuthorityID(id))
			}
		}
		hosts = s.survey(n)
		return s.hostStatus(hosts), nil
	})
	if err != nil {
		return nil, err
	}
	views := make([]authorityView, len(ids))
	for {
		for i, id := range ids {
			if views[i].AuthorityView != nil && !views[i].judged.Asking {
				continue
			}
			if views[i], err = onLoop(ctx, s, func(*node.Node) (authorityView, error) { return hosts.authority(id, rounds), nil }); err != nil {
				return nil, err
			}
		}
		if !slices.ContainsFunc(views, func(v authorityView) bool { return v.judged.Asking }) {
			break
		}
		time.Sleep(askingStep)
	}
	for _, view := range views {
		status.Authorities, status.Concerns = append(status.Authorities, view.AuthorityView), append(status.Concerns, view.GetConcerns()...)
	}
	for _, view := range s.shedding() {
		for _, concern := range view.GetConcerns() {
			status.Concerns = append(status.Concerns, view.GetAuthority()+": "+concern)
		}
	}
	return status, nil
}

// hostStatus returns all of a status but the authorities.
func (s *Server) hostStatus(hosts survey) *qmeshv1.StatusResponse {
	n, m := hosts.node, hosts.node.Env.Manifest()
	status := &qmeshv1.StatusResponse{
		Host: m.Hosts[n.Env.Self].Name, Network: m.NetworkID().String(), Manifest: m.Number,
		Incarnation: n.Env.Incarnation.String(), Taken: timestamppb.New(n.Env.Wall()), UptimeS: uint64(n.Env.Now().Seconds()),
		Readiness: s.readiness(n), Troubled: hosts.views(true), DiskDaysLeft: s.diskDays,
	}
	for _, host := range m.Hosts {
		if !host.Retired {
			status.Hosts++
		}
	}
	for _, neighbour := range m.Neighbours(n.Env.Self) {
		status.Links++
		if s.watch.Hears(neighbour) {
			status.LinksUp++
		}
	}
	for _, link := range s.watch.LinksDown() {
		status.LinksDown = append(status.LinksDown, &qmeshv1.Link{A: m.Hosts[link.A].Name, B: m.Hosts[link.B].Name})
	}
	status.Informed, status.OutOfTouch = s.watch.Informed(), s.watch.OutOfTouch()
	status.SuspectsUnknown, status.Avoided = !status.GetInformed() || status.GetOutOfTouch(), hostNames(m, m.Avoided)
	for _, found := range hosts.suspects.Suspects {
		status.Suspects = append(status.Suspects, hosts.suspectView(found.Host))
	}
	status.Concerns = s.withTroubles(slices.Concat(hosts.concerns(status.GetTroubled()), historyConcerns(hosts), releaseConcerns(n), credentialConcerns(n)))
	return status
}
