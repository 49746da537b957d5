package grid

import (
	"context"
	_ "embed"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/gateway"
	"github.com/quarantine-mesh/qmesh/internal/operator/setup"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/emulate"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/hostproc"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/scenario"
	"github.com/quarantine-mesh/qmesh/internal/testkit/rtu"
)

//go:embed gateway.toml
var gatewayFile string

// substations lie on a ring, each linked to the next two. The n-th opens its feeder when n times feederMW is to be shed.
var substations = [...]struct {
	name string
	// meterError is what its meter adds to the frequency.
	meterError float64
}{{"harbour", 0}, {"mill", 0.01}, {"quarry", -0.02}, {"ferry", 0.16}, {"orchard", 0.02}, {"dunes", -0.01}, {"ridge", -2}}

// The intruder holds the last substation: its meter asks for everything to be shed, and its host signs two ballots.
// A crew at another has set the lockout, so its breaker must not close.
const (
	lockedOut = 1
	liar      = len(substations) - 1
	openers   = 2
	period    = time.Second
)

// build makes the network and its folders, and starts every substation.
func (d *demo) build(ctx context.Context, dir string) (err error) {
	ip := fmt.Sprintf("127.%d.%d.%d", 1+rand.N(250), rand.N(250), 1+rand.N(250))
	body := manifest.Body{Authorities: []manifest.Authority{{Name: authority, Period: period}}}
	main := &body.Authorities[0]
	for i, s := range substations {
		port, err := hostproc.ReservePort()
		if err != nil {
			return err
		}
		d.undo = append(d.undo, port.Close)
		id := manifest.HostID(i)
		body.Hosts = append(body.Hosts, manifest.Host{Name: s.name, Address: port.Address})
		body.Agents = append(body.Agents, manifest.Agent{Name: s.name, Host: id})
		for hop := range 2 {
			body.Links = append(body.Links, manifest.Link{A: id, B: manifest.HostID((i + hop + 1) % len(substations))})
		}
		main.Voters = append(main.Voters, manifest.AgentID(i))
		if i < openers {
			main.Openers, main.Proposers = append(main.Openers, id), append(main.Proposers, manifest.AgentID(i))
		}
	}
	d.network, err = setup.Build(keys.Standard, keys.NewSecret().Signing, body)
	if err != nil {
		return err
	}
	if err := d.network.Write(dir); err != nil {
		return err
	}
	meter, err := hostproc.NewMeter(len(substations))
	if err != nil {
		return err
	}
	d.undo = append(d.undo, meter.Close)
	for i := range substations {
		if err := errors.Join(d.startHost(dir, i, meter), d.startGateway(ctx, dir, i, ip)); err != nil {
			return err
		}
	}
	return nil
}

func (d *demo) startHost(dir string, i int, meter *hostproc.Meter) error {
	folder, m := setup.HostFolder(dir, substations[i].name), d.network.Chain.Latest()
	config := hostproc.Config{Dir: string(folder), Host: i, Listen: m.Hosts[i].Address, Socket: folder.Path("api.sock"), LogBudgetMiB: 16, Corruptible: i == liar}
	for peer := range substations {
		config.State.Peers = append(config.State.Peers, emulate.Peer{Host: peer})
	}
	if i == liar {
		config.State.Attacks = []hostproc.Attack{{Event: scenario.Event{Do: scenario.EquivocateBallot}}}
	}
	process, err := hostproc.Start(config, meter, folder.Path("host.log"), func(hostproc.Report) {})
	if err == nil {
		d.undo = append(d.undo, func() error {
			process.Signal(syscall.SIGKILL)
			<-process.Exited()
			return nil
		})
	}
	return err
}

// startGateway runs what qmesh-gateway runs, from a file, against an RTU on a real socket.
func (d *demo) startGateway(ctx context.Context, dir string, i int, ip string) error {
	address, err := rtu.FreeAddress(ip)
	if err != nil {
		return err
	}
	stopRTU, err := rtu.RTU{
		Input: func(address uint16) uint16 {
			switch {
			case address == 0:
				return uint16(math.Round((d.power.frequency() + d.meterError(i)) * 1000))
			case address == 1 && i == lockedOut, address == 2 && d.power.breakersNow()[i].open:
				return 1
			}
			return 0
		},
		Coil:    func(uint16) bool { return false },
		SetCoil: func(coil uint16, _ bool) { d.power.command(i, coil == 0) },
	}.Serve(address)
	if err != nil {
		return err
	}
	folder := setup.HostFolder(dir, substations[i].name)
	text := strings.NewReplacer("{network}", d.identity(), "{rtu}", address, "{threshold}", strconv.Itoa((i+1)*feederMW)).Replace(gatewayFile)
	log, err := os.Create(folder.Path("gateway.log"))
	d.undo = append(d.undo, stopRTU, log.Close)
	err = errors.Join(err, os.WriteFile(folder.Path("gateway.toml"), []byte(text), 0o600),
		os.WriteFile(folder.Path("agent.credential"), []byte(d.network.Credential(manifest.AgentID(i))), 0o600))
	if err != nil {
		return err
	}
	g, err := gateway.Load(folder.Path("gateway.toml"), slog.New(slog.NewTextHandler(log, nil)))
	if err != nil {
		return err
	}
	running, stop := context.WithCancel(ctx)
	ended := make(chan error, 1)
	go func() { ended <- g.Run(running) }()
	d.undo = append(d.undo, func() error {
		stop()
		return <-ended
	})
	return nil
}

// meterError is 0 until the generator trips, so that the intruder strikes with the event.
func (d *demo) meterError(i int) float64 {
	if d.tripped.Load() == nil {
		return 0
	}
	return substations[i].meterError
}

func (d *demo) identity() string { return d.network.Chain.Latest().NetworkID().String() }
