package grid

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"syscall"

	"connectrpc.com/connect"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/daemon/config"
	"github.com/quarantine-mesh/qmesh/internal/daemon/credential"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/gateway"
	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
	"github.com/quarantine-mesh/qmesh/internal/operator/setup"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/emulate"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/hostproc"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/scenario"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
	"github.com/quarantine-mesh/qmesh/proto/qmesh/v1/qmeshv1connect"
)

// hosts is a network of host processes, in which agent i is on host i.
type hosts struct {
	dir     string
	network *setup.Network
	// kill ends each host.
	kill []func() error
	// undo ends what has been started, last first.
	undo []func() error
}

// Close ends all that was started.
func (h *hosts) Close() (err error) {
	for _, undo := range slices.Backward(h.undo) {
		err = errors.Join(err, undo())
	}
	return err
}

// Folder returns a host's.
func (h *hosts) Folder(i int) config.Folder {
	return setup.HostFolder(h.dir, h.network.Chain.Latest().Hosts[i].Name)
}

func (h *hosts) identity() string { return h.network.Chain.Latest().NetworkID().String() }

// lie has a host sign two ballots in each round.
func lie(config *hostproc.Config) {
	config.Corruptible, config.State.Attacks = true, []hostproc.Attack{{Event: scenario.Event{Do: scenario.EquivocateBallot}}}
}

// start makes the network and its folders, and starts every host.
func (h *hosts) start(body manifest.Body, adjust func(*hostproc.Config)) (err error) {
	for i := range body.Hosts {
		port, err := hostproc.ReservePort()
		if err != nil {
			return err
		}
		h.undo, body.Hosts[i].Address = append(h.undo, port.Close), port.Address
	}
	if h.network, err = setup.Build(keys.Standard, keys.NewSecret().Signing, body); err != nil {
		return err
	}
	if err := h.network.Write(h.dir); err != nil {
		return err
	}
	meter, err := hostproc.NewMeter(len(body.Hosts))
	if err != nil {
		return err
	}
	h.undo = append(h.undo, meter.Close)
	for i, host := range body.Hosts {
		config := hostproc.Config{Dir: string(h.Folder(i)), Host: i, Listen: host.Address, Socket: h.Folder(i).Path("api.sock"), LogBudgetMiB: 16}
		for peer := range body.Hosts {
			config.State.Peers = append(config.State.Peers, emulate.Peer{Host: peer})
		}
		adjust(&config)
		process, err := hostproc.Start(config, meter, h.Folder(i).Path("host.log"), func(hostproc.Report) {})
		if err != nil {
			return err
		}
		h.kill = append(h.kill, func() error {
			process.Signal(syscall.SIGKILL)
			<-process.Exited()
			return nil
		})
		h.undo = append(h.undo, h.kill[i])
	}
	return nil
}

// runGateway runs what qmesh-gateway runs, from the file in a host's folder.
func (h *hosts) runGateway(ctx context.Context, i int) error {
	log, err := os.Create(h.Folder(i).Path("gateway.log"))
	if err != nil {
		return err
	}
	h.undo = append(h.undo, log.Close)
	g, err := gateway.Load(h.Folder(i).Path("gateway.toml"), slog.New(slog.NewTextHandler(log, nil)))
	if err == nil {
		h.run(ctx, g.Run)
	}
	return err
}

// run keeps a task going until Close.
func (h *hosts) run(ctx context.Context, task func(context.Context) error) {
	running, stop := context.WithCancel(ctx)
	ended := make(chan error, 1)
	go func() { ended <- task(running) }()
	h.undo = append(h.undo, func() error {
		stop()
		return <-ended
	})
}

// awaitReady returns a connection to each host, once all are able to vote.
func (h *hosts) awaitReady(ctx context.Context) (conns []*client.Conn, err error) {
	for i, host := range h.network.Chain.Latest().Hosts {
		conn, err := client.Dial("unix:" + h.Folder(i).Path("api.sock"))
		if err != nil {
			return nil, err
		}
		context.AfterFunc(ctx, conn.Close)
		conns = append(conns, conn)
		viewer := client.Service(conn, credential.FirstViewer(h.network.Secrets[i]), qmeshv1connect.NewOperatorServiceClient)
		for ready := false; !ready; {
			answer, err := viewer.Ready(ctx, connect.NewRequest(&qmeshv1.ReadyRequest{}))
			if ready = err == nil && answer.Msg.GetReady(); !ready && !field.Sleep(ctx, lookEvery) {
				return nil, fmt.Errorf("host %s is not ready: %w", host.Name, ctx.Err())
			}
		}
	}
	return conns, nil
}
