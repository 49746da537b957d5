package grid

import (
	"context"
	_ "embed"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/hostproc"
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
func (d *demo) build(ctx context.Context) (err error) {
	ip := fmt.Sprintf("127.%d.%d.%d", 1+rand.N(250), rand.N(250), 1+rand.N(250))
	body := manifest.Body{Authorities: []manifest.Authority{{Name: authority, Period: period}}}
	main := &body.Authorities[0]
	for i, s := range substations {
		id := manifest.HostID(i)
		body.Hosts = append(body.Hosts, manifest.Host{Name: s.name})
		body.Agents = append(body.Agents, manifest.Agent{Name: s.name, Host: id})
		for hop := range 2 {
			body.Links = append(body.Links, manifest.Link{A: id, B: manifest.HostID((i + hop + 1) % len(substations))})
		}
		main.Voters = append(main.Voters, manifest.AgentID(i))
		if i < openers {
			main.Openers, main.Proposers = append(main.Openers, id), append(main.Proposers, manifest.AgentID(i))
		}
	}
	err = d.start(body, func(config *hostproc.Config) {
		if config.Host == liar {
			lie(config)
		}
	})
	for i := 0; err == nil && i < len(substations); i++ {
		err = d.startGateway(ctx, i, ip)
	}
	return err
}

// startGateway runs a gateway against an RTU on a real socket.
func (d *demo) startGateway(ctx context.Context, i int, ip string) error {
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
			case address == 3:
				return uint16(d.power.breakersNow()[i].opens)
			}
			return 0
		},
		Coil:    func(uint16) bool { return false },
		SetCoil: func(coil uint16, _ bool) { d.power.command(i, coil == 0) },
	}.Serve(address)
	if err != nil {
		return err
	}
	folder := d.Folder(i)
	agent := d.network.Chain.Latest().Agents[i].Name
	text := strings.NewReplacer("{network}", d.identity(), "{agent}", agent, "{rtu}", address, "{threshold}", strconv.Itoa((i+1)*feederMW)).Replace(gatewayFile)
	d.undo = append(d.undo, stopRTU)
	err = errors.Join(os.WriteFile(folder.Path("gateway.toml"), []byte(text), 0o600),
		os.WriteFile(folder.Path("agent.credential"), []byte(d.network.Credential(manifest.AgentID(i))), 0o600))
	if err != nil {
		return err
	}
	return d.runGateway(ctx, i)
}

// meterError is 0 until the generator trips, so that the intruder strikes with the event.
func (d *demo) meterError(i int) float64 {
	if d.tripped.Load() == nil {
		return 0
	}
	return substations[i].meterError
}
