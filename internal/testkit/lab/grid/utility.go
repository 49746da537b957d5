package grid

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"time"

	"connectrpc.com/connect"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/daemon/console"
	"github.com/quarantine-mesh/qmesh/internal/daemon/credential"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/hostproc"
	"github.com/quarantine-mesh/qmesh/internal/testkit/rtu"
	"github.com/quarantine-mesh/qmesh/internal/testkit/utility"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
	"github.com/quarantine-mesh/qmesh/proto/qmesh/v1/qmeshv1connect"
)

// Utility is a made-up utility whose hosts are processes, and whose RTUs are on real sockets.
type Utility struct {
	utility.Utility
	hosts
	// Lies puts one substation's host in an intruder's hands.
	Lies bool
	// PlainLinks lets a user start a host by hand.
	PlainLinks bool
	RTUs       []*rtu.DNP3
	// Desks and Dispatchers have an entry for each control centre. Console is the address of the second's.
	Desks       []qmeshv1connect.DispatchServiceClient
	Dispatchers []*client.Agent
	Console     string
}

// Start makes dir, and returns once every host can vote. It starts no gateway. Close the utility even if this fails.
// The program must answer hostproc.Subcommand.
func (u *Utility) Start(ctx context.Context, dir string) error {
	var addresses []string
	for i := range u.Substations {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return err
		}
		station := u.RTU(i)
		u.RTUs, addresses = append(u.RTUs, station), append(addresses, listener.Addr().String())
		u.run(ctx, func(ctx context.Context) error { return station.Serve(ctx, listener) })
	}
	shown, err := rtu.FreeAddress("127.0.0.1")
	if err := errors.Join(err, os.MkdirAll(dir, 0o700)); err != nil {
		return err
	}
	body, err := u.Body(dir, addresses)
	if u.dir = filepath.Join(dir, "net"); err != nil {
		return err
	}
	body.Issued = time.Now().Truncate(time.Second) // The gateways of an old network would wait for a recap.
	err = u.start(body, func(config *hostproc.Config) {
		config.PlainLinks = u.PlainLinks
		if u.Lies && config.Host == liar {
			lie(config)
		} else if config.Host == u.Substations+1 {
			config.Console = shown
		}
	})
	for i := 0; err == nil && i < u.Substations; i++ {
		_, err = u.WriteGateway(u.network, i, u.Folder(i))
	}
	if err != nil {
		return err
	}
	u.Console = console.Address(shown, credential.FirstViewer(u.network.Secrets[u.Substations+1]))
	conns, err := u.awaitReady(ctx)
	for i := u.Substations; i < len(conns); i++ {
		token := u.network.Credential(manifest.AgentID(i))
		u.Desks, u.Dispatchers = append(u.Desks, client.Service(conns[i], token, qmeshv1connect.NewDispatchServiceClient)), append(u.Dispatchers, conns[i].Agent(token))
	}
	return err
}

// Order gives an order at a centre, and returns its first step's slot. It asks again if the voters do not agree, as when they have only just started.
func (u *Utility) Order(ctx context.Context, centre int, r *qmeshv1.OrderRequest) (uint64, error) {
	r.Authority, r.Give = utility.Authority, &qmeshv1.OrderRequest_Unseen{Unseen: true}
	for {
		answer, err := u.Desks[centre].Order(ctx, connect.NewRequest(r))
		if err == nil {
			return answer.Msg.GetSlot(), nil
		} else if connect.CodeOf(err) != connect.CodeAborted || !field.Sleep(ctx, u.Period) {
			return 0, err
		}
	}
}

// Await returns the first view of a centre's desk that is as wanted.
func (u *Utility) Await(ctx context.Context, centre int, wanted func(*qmeshv1.SheddingView) bool) (last *qmeshv1.SheddingView, _ error) {
	for alive := true; alive; alive = field.Sleep(ctx, lookEvery) {
		answer, err := u.Desks[centre].Shedding(ctx, connect.NewRequest(&qmeshv1.SheddingRequest{Authority: utility.Authority}))
		if err != nil {
			continue
		}
		if last = answer.Msg.GetAuthorities()[0]; wanted(last) {
			return last, nil
		}
	}
	return nil, fmt.Errorf("%w, and the desk shows %.2000v", ctx.Err(), last)
}

// AllOn says that every gateway has reported its feeders closed.
func AllOn(v *qmeshv1.SheddingView) bool { return v.GetSettled() && len(v.GetFeeders()) == 0 }

// Open returns the feeders whose breakers are truly open, and their load.
func (u *Utility) Open() (names []string, mw float64) {
	for i, station := range u.RTUs {
		for breaker := range u.Breakers {
			if !station.Closed(breaker) {
				names, mw = append(names, u.Feeder(i, breaker)), mw+u.MW(i, breaker)
			}
		}
	}
	return names, mw
}
