package api

import (
	"context"
	"crypto/rand"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"connectrpc.com/connect"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/daemon/endpoint"
	"github.com/quarantine-mesh/qmesh/internal/dispatch"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/step"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

// desks are where this host's dispatchers' orders are carried out. Most hosts have none.
type desks struct {
	room atomic.Pointer[dispatch.Room]
	// staff belongs to the loop, and restaffed holds the newest that RunDesks has yet to take.
	staff     staff
	restaffed chan staff
}

// staff holds the credential for each of a host's grants.
type staff map[dispatcher]string

type dispatcher struct {
	authority manifest.AuthorityID
	name      string
}

// staffDesks follows a change of the manifest or of credentials. It runs on the loop.
func (s *Server) staffDesks(env *core.Env) {
	now := staff{}
	for _, g := range env.Manifest().Grants {
		if agent := env.Manifest().Agents[g.Agent]; agent.Host == env.Self && !env.Manifest().Authorities[g.Authority].Retired {
			now[dispatcher{g.Authority, agent.Name}] = s.book.Agent(env.Chain, g.Agent)
		}
	}
	if maps.Equal(now, s.desks.staff) {
		return
	}
	select {
	case <-s.desks.restaffed:
	default:
	}
	s.desks.staff = now
	s.desks.restaffed <- now
}

// RunDesks carries out the orders of this host's dispatchers, until ctx ends. It fills in the dispatchers and the manifest of config.
func (s *Server) RunDesks(ctx context.Context, listen ListenFunc, config dispatch.Config) {
	var running sync.WaitGroup
	for present := staff(nil); ctx.Err() == nil; running.Wait() {
		shift, end := context.WithCancel(ctx)
		if staff := present; len(staff) > 0 {
			running.Go(func() { s.runRoom(shift, staff, listen, config) })
		}
		select {
		case <-ctx.Done():
		case present = <-s.desks.restaffed:
		}
		end()
	}
}

// runRoom gives the desks a socket of their own, since the API's may need TLS, or be on a disk that has failed. It takes the same credentials.
func (s *Server) runRoom(ctx context.Context, staff staff, listen ListenFunc, config dispatch.Config) {
	address := "unix:@qmesh-desks-" + rand.Text()
	listener, err := listen(endpoint.Parse(address), "", "")
	if err != nil {
		s.SetTrouble("dispatch", "this host cannot carry out its dispatchers' orders until it restarts: "+err.Error())
		return
	}
	conn, _ := client.Dial(address) // It refuses only addresses beyond this machine.
	defer conn.Close()
	config.Dispatchers, config.Manifest = map[string]*client.Agent{}, func() *manifest.Manifest { return s.loop.Chain().Latest() }
	for who, credential := range staff {
		config.Dispatchers[who.name] = conn.Agent(credential)
	}
	var serving sync.WaitGroup
	defer serving.Wait()
	serving.Go(func() { _ = s.Serve(ctx, listener) }) // The desks complain of a host that does not answer.
	room := dispatch.New(config)
	s.desks.room.Store(room)
	defer s.desks.room.Store(nil)
	room.Run(ctx)
}

// shedding returns the view of each desk, with its reminders among its concerns.
func (s *Server) shedding() []*qmeshv1.SheddingView {
	response, _ := inRoom(s, &qmeshv1.SheddingRequest{}, (*dispatch.Room).Shedding) // It fails only if there is none.
	for _, v := range response.GetAuthorities() {
		v.Concerns = append(v.Concerns, v.GetReminders()...)
	}
	return response.GetAuthorities()
}

func inRoom[In, Out any](s *Server, request *In, call func(*dispatch.Room, *In) (*Out, error)) (*Out, error) {
	if room := s.desks.room.Load(); room != nil {
		return call(room, request)
	}
	return nil, refuse(connect.CodeFailedPrecondition, "the manifest has no dispatcher on this host: ask one that has, or name one in the office's dispatchers.csv")
}

type dispatchService struct{ *Server }

func (s dispatchService) Order(ctx context.Context, r *connect.Request[qmeshv1.OrderRequest]) (*connect.Response[qmeshv1.OrderResponse], error) {
	who := callerOf(ctx)
	if err := who.may(agentRole); err != nil {
		return nil, err
	}
	return respond(inRoom(s.Server, r.Msg, func(room *dispatch.Room, order *qmeshv1.OrderRequest) (*qmeshv1.OrderResponse, error) {
		return room.Order(ctx, who.name, order)
	}))
}

func (s dispatchService) Direct(ctx context.Context, r *connect.Request[qmeshv1.DirectRequest]) (*connect.Response[qmeshv1.DirectResponse], error) {
	who := callerOf(ctx)
	if err := who.may(agentRole); err != nil {
		return nil, err
	}
	return respond(inRoom(s.Server, r.Msg, func(room *dispatch.Room, request *qmeshv1.DirectRequest) (*qmeshv1.DirectResponse, error) {
		return room.Direct(ctx, who.name, request)
	}))
}

func (s dispatchService) Shedding(_ context.Context, r *connect.Request[qmeshv1.SheddingRequest]) (*connect.Response[qmeshv1.SheddingResponse], error) {
	if r.Msg.GetAuthority() != "" {
		return respond(inRoom(s.Server, r.Msg, (*dispatch.Room).Shedding))
	}
	here, _ := inRoom(s.Server, r.Msg, (*dispatch.Room).Shedding) // It fails only if there is no desk.
	m, all := s.loop.Chain().Latest(), &qmeshv1.SheddingResponse{Authorities: here.GetAuthorities()}
	for _, g := range m.Grants {
		a := m.Authorities[g.Authority]
		seen := slices.ContainsFunc(all.Authorities, func(v *qmeshv1.SheddingView) bool { return v.GetAuthority() == a.Name })
		if !seen && !a.Retired && !slices.Contains(all.Elsewhere, a.Name) {
			all.Elsewhere = append(all.Elsewhere, a.Name)
		}
	}
	return respond(all, nil)
}

func (s dispatchService) Outages(_ context.Context, r *connect.Request[qmeshv1.OutagesRequest]) (*connect.Response[qmeshv1.OutagesResponse], error) {
	return respond(inRoom(s.Server, r.Msg, (*dispatch.Room).Outages))
}

func (s dispatchService) Acknowledge(ctx context.Context, r *connect.Request[qmeshv1.AcknowledgeRequest]) (*connect.Response[qmeshv1.AcknowledgeResponse], error) {
	who := callerOf(ctx)
	if err := who.may(agentRole); err != nil {
		return nil, err
	}
	return respond(inRoom(s.Server, r.Msg, func(room *dispatch.Room, request *qmeshv1.AcknowledgeRequest) (*qmeshv1.AcknowledgeResponse, error) {
		return room.Acknowledge(who.name, request)
	}))
}

func (s dispatchService) Reports(ctx context.Context, r *connect.Request[qmeshv1.ReportsRequest], stream *connect.ServerStream[qmeshv1.ReportsResponse]) error {
	who := callerOf(ctx)
	if err := who.may(agentRole); err != nil {
		return err
	}
	_, err := inRoom(s.Server, r.Msg, func(room *dispatch.Room, _ *qmeshv1.ReportsRequest) (*struct{}, error) {
		return nil, room.Reports(ctx, who.name, stream.Send)
	})
	return err
}

func (s dispatchService) SignWord(ctx context.Context, r *connect.Request[qmeshv1.SignWordRequest]) (*connect.Response[qmeshv1.SignWordResponse], error) {
	who, claim := callerOf(ctx), r.Msg.GetClaim()
	if err := who.may(agentRole); err != nil {
		return nil, err
	}
	if len(claim) != len(keys.Hash{}) {
		return nil, refuse(connect.CodeInvalidArgument, "a claim has %d bytes, not %d", len(keys.Hash{}), len(claim))
	}
	return respond(onLoop(ctx, s.Server, func(n *node.Node) (*qmeshv1.SignWordResponse, error) {
		signature := n.Env.Signer.Sign(step.WordDigest(n.Env.Manifest().NetworkID(), who.name, keys.Hash(claim)))
		return &qmeshv1.SignWordResponse{Signature: signature[:]}, nil
	}))
}

var feederTroubles = map[qmeshv1.FeederView_State]string{
	qmeshv1.FeederView_STATE_FAILED_TO_OPEN: "failed_to_open", qmeshv1.FeederView_STATE_FAILED_TO_CLOSE: "failed_to_close", qmeshv1.FeederView_STATE_SILENT: "silent",
}

func (r *readings) addShedding(views []*qmeshv1.SheddingView) {
	for _, v := range views {
		add := func(name, help string, value float64) {
			r.add("dispatch_"+name, help, value, "authority", v.GetAuthority())
		}
		if !v.GetUnsure() {
			add("ordered_megawatts", "The load that a dispatcher has ordered off.", v.GetOrderedMw())
			add("off_megawatts", "The load that gateways report off by that order.", v.GetOffMw())
			add("unseen_megawatts", "The part of that on which no gateway reports any more.", v.GetUnseenMw())
			add("excess_megawatts", "The part that the order does not need, and that no step is bringing back.", v.GetExcessMw())
		}
		add("stalled", "1 if the order has not lapsed, but no host is carrying it on.", oneIf(v.GetStalled()))
		add("unsure", "1 if this host may not know the newest order. The megawatts are then absent.", oneIf(v.GetUnsure()))
		add("lapsed", "1 if the order has lapsed, so that nothing more is switched.", oneIf(v.GetLapsed()))
		add("watch_only", "1 if no gateway sends commands, so that the figures are what would have happened.", oneIf(v.GetWatchOnly()))
		add("halted", "1 if a stand-down has ended the order, so that nothing more is switched.", oneIf(v.GetHalted()))
		for _, down := range v.GetStandDowns() {
			r.add("dispatch_stands_down", "1 for each dispatcher who has stood the authority down.", 1, "authority", "dispatcher", v.GetAuthority(), down.GetDispatcher())
		}
		for _, gateway := range v.GetDiffering() {
			r.add("dispatch_gateway_differs", "1 for each gateway whose file differs from the signed feeder table.", 1, "authority", "gateway", v.GetAuthority(), gateway)
		}
		for _, f := range v.GetFeeders() {
			trouble := func(kind string) {
				r.add("dispatch_feeder_trouble", "1 for each feeder that has failed, is silent, or is off for too long.", 1, "authority", "feeder", "trouble", v.GetAuthority(), f.GetName(), kind)
			}
			if kind := feederTroubles[f.GetState()]; kind != "" {
				trouble(kind)
			}
			if f.GetTooLong() {
				trouble("too_long")
			}
		}
	}
}
