// Package gateway is an agent that a file describes: it reads points and votes by thresholds, proposes when
// a condition holds, writes verified orders to outputs, and shows the mesh's health as points.
package gateway

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/client/actuator"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
	"github.com/quarantine-mesh/qmesh/internal/settings"
	"github.com/quarantine-mesh/qmesh/proto/qmesh/v1/qmeshv1connect"
)

// refusedPause is how long the gateway waits after its host has refused to show motions.
const refusedPause = time.Second

// Gateway is a checked configuration, which can be run once.
type Gateway struct {
	log   *slog.Logger
	mesh  meshConfig
	conn  *client.Conn
	agent *client.Agent
	// viewer is nil without the viewer's credential.
	viewer qmeshv1connect.OperatorServiceClient

	devices   map[string]field.Device
	points    map[string]*point
	questions map[string]*question
	health    map[string]field.Output
	// owners says which table writes to each device and address.
	owners map[[2]string]string

	events events
	// hostLost belongs to showHealth.
	hostLost bool
}

// Load reads and checks a configuration. It opens no connection and writes nothing.
// Each line of its error names the file, and a line or a key.
func Load(path string, log *slog.Logger) (*Gateway, error) {
	c, err := readConfig(path)
	if err != nil {
		return nil, err
	}
	g := &Gateway{
		log: log, mesh: c.Mesh, events: events{path: filepath.Join(c.Mesh.State, "events.json")}, devices: map[string]field.Device{},
		points: map[string]*point{}, questions: map[string]*question{}, health: map[string]field.Output{}, owners: map[[2]string]string{},
	}
	// The other tables refer to these, and would only repeat their errors.
	err = errors.Join(under("mesh.", g.connect()), each("device", c.Devices, g.addDevice))
	if err == nil {
		err = errors.Join(each("point", c.Points, g.addPoint), each("question", c.Questions, g.addQuestion), each("health", c.Health, g.addHealth))
	}
	if err != nil {
		return nil, under(path+": ", err)
	}
	return g, nil
}

func (g *Gateway) connect() (err error) {
	for _, key := range [][2]string{{"api", g.mesh.API}, {"credential_file", g.mesh.CredentialFile}, {"network", g.mesh.Network}, {"authority", g.mesh.Authority}, {"state", g.mesh.State}} {
		if key[1] == "" {
			err = errors.Join(err, fmt.Errorf("%s: it is missing", key[0]))
		}
	}
	if err != nil {
		return err
	}
	if err := new(keys.Hash).UnmarshalText([]byte(strings.TrimSpace(g.mesh.Network))); err != nil {
		return under("network: the identity is 64 hex digits: ", err)
	}
	g.conn, err = client.Dial(g.mesh.API)
	if err != nil {
		return under("api: ", err)
	}
	credential, err := readCredential(g.mesh.CredentialFile)
	g.agent = g.conn.Agent(credential)
	if err != nil || g.mesh.ViewerCredentialFile == "" {
		return under("credential_file: ", err)
	}
	credential, err = readCredential(g.mesh.ViewerCredentialFile)
	g.viewer = newViewer(g.conn, credential)
	return under("viewer_credential_file: ", err)
}

func (g *Gateway) addDevice(name string, given field.Settings) error {
	build, err := lookUp("protocol", strings.ToLower(given.Protocol), protocols)
	if err == nil {
		g.devices[name], err = build(given)
	}
	return err
}

// Summary counts what the configuration holds.
func (g *Gateway) Summary() string {
	return fmt.Sprintf("devices: %d, points: %d, questions: %d, outputs: %d, health points: %d",
		len(g.devices), len(g.points), len(g.questions), len(g.owners)-len(g.health), len(g.health))
}

// Run returns nil when ctx ends. It outlasts the failures of devices and of its host.
func (g *Gateway) Run(ctx context.Context) error {
	defer g.conn.Close()
	if err := os.MkdirAll(g.mesh.State, 0o700); err != nil {
		return err
	}
	orders, err := actuator.Open(actuator.Config{
		Host: g.agent, Network: g.mesh.Network, Authority: g.mesh.Authority, State: filepath.Join(g.mesh.State, "orders.state"), Subject: g.subject, Log: g.log,
	})
	if err != nil {
		return err
	}
	defer func() { _ = orders.Close() }() // The lock ends with the process anyway.
	if err := g.events.load(); err != nil {
		return err
	}
	group, running := errgroup.WithContext(ctx)
	start := func(task func(context.Context)) {
		group.Go(func() error {
			task(running)
			return nil
		})
	}
	for name, device := range g.devices {
		group.Go(func() error { return under("device."+name+": ", device.Run(running)) })
	}
	for _, q := range g.questions {
		if q.propose != nil {
			start(func(ctx context.Context) { g.watch(ctx, q) })
		}
	}
	start(g.vote)
	start(g.showHealth)
	group.Go(func() error { return orders.Run(running, g.obey) })
	err = group.Wait()
	if errors.Is(context.Cause(running), context.Cause(ctx)) {
		return nil
	}
	return err
}

// vote answers every motion, since a host waits for all its agents.
func (g *Gateway) vote(ctx context.Context) {
	for alive := true; alive; alive = field.Sleep(ctx, refusedPause) {
		attached := false
		for events, err := range g.agent.Follow(ctx, &client.Interest{Motions: true}) {
			g.complain(ctx, "the host shows no motions", err)
			if err == nil && !attached {
				attached = true
				g.log.Info("ready")
			}
			for _, m := range events.GetMotions() {
				g.complain(ctx, "the vote may not have been cast", g.answer(ctx, m))
			}
		}
	}
}

func (g *Gateway) answer(ctx context.Context, m *client.Motion) error {
	option, why := g.choose(m)
	if why != nil {
		g.log.Info("abstaining", "slot", m.GetSlot(), "id", m.GetId(), "why", why)
		_, err := g.agent.Abstain(ctx, m)
		return err
	}
	vote := g.agent.Vote
	if m.GetOrdered() { // choose has seen that the question is an amount with these steps.
		vote = g.agent.VoteStep
	}
	reply, err := vote(ctx, m, option)
	if err == nil {
		g.log.Info("voted", "slot", m.GetSlot(), "id", m.GetId(), "option", option, "status", reply.GetStatus())
	}
	return err
}

// complain logs an error, unless there is none or it comes of ctx having ended.
func (g *Gateway) complain(ctx context.Context, what string, err error) {
	if err != nil && ctx.Err() == nil {
		g.log.Warn(what, "error", err)
	}
}

func readCredential(path string) (string, error) {
	data, err := settings.ReadText(path)
	if err == nil && len(strings.Fields(string(data))) != 1 {
		err = fmt.Errorf("%s must hold one credential, as `qmesh credential` prints it", path)
	}
	return string(data), err
}
