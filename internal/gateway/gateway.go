// Package gateway is an agent that a file describes: it reads points and votes by thresholds, proposes when
// a condition holds, writes verified orders to outputs, and shows the mesh's health as points.
package gateway

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/client/actuator"
	"github.com/quarantine-mesh/qmesh/internal/durable"
	"github.com/quarantine-mesh/qmesh/internal/force"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
	"github.com/quarantine-mesh/qmesh/internal/settings"
	"github.com/quarantine-mesh/qmesh/proto/qmesh/v1/qmeshv1connect"
)

// refusedPause is how long the gateway waits after its host has refused to show motions, or a device has failed to start.
const refusedPause = time.Second

// Gateway is a checked configuration, which can be run once.
type Gateway struct {
	log   *slog.Logger
	mesh  meshConfig
	conn  *client.Conn
	agent *client.Agent
	// caller differs between gateways, and stays the same across restarts.
	caller string
	// viewer is nil without the viewer's credential.
	viewer qmeshv1connect.OperatorServiceClient

	devices   map[string]field.Device
	points    map[string]*point
	questions map[string]*question
	health    map[string]field.Output
	outputs   []*output
	owners    owners
	// authorities are those that it votes in and obeys. It proposes to the first.
	authorities []string

	ledger ledger
	// sources has the actuator of each authority. wall is this machine's clock.
	sources []source
	wall    func() time.Time
	clock   *force.Clock
	// unread counts the authorities whose orders have not been read since the start. Any of them may have met the need, so nothing is proposed.
	unread atomic.Int32
	// metrics is the address for Prometheus, if any, and shown holds the last values of the health points.
	metrics string
	shown   atomic.Pointer[map[string]float64]
	// hostLost belongs to showHealth.
	hostLost bool
}

// Load reads and checks a configuration. It looks up the host names of outputs, and connects to no device and writes nothing.
// Each line of its error names the file, and a line or a key.
func Load(path string, log *slog.Logger) (*Gateway, error) { return loadWith(path, log, protocols()) }

func loadWith(path string, log *slog.Logger, known map[string]func(field.Settings) (field.Device, error)) (*Gateway, error) {
	c, err := readConfig(path)
	if err != nil {
		return nil, err
	}
	g := &Gateway{
		log: log, mesh: c.Mesh, authorities: append([]string{c.Mesh.Authority}, c.Mesh.OtherAuthorities...),
		ledger: ledger{file: durable.Record{Path: filepath.Join(c.Mesh.State, "events.json")}}, wall: time.Now, metrics: c.Metrics.Address, devices: map[string]field.Device{},
		points: map[string]*point{}, questions: map[string]*question{}, health: map[string]field.Output{}, owners: owners{of: map[string]owner{}, machine: thisMachine()},
	}
	// The other tables refer to these, and would only repeat their errors.
	err = errors.Join(under("mesh.", g.connect()), each("device", c.Devices, func(name string, given field.Settings) error {
		build, err := lookUp("protocol", strings.ToLower(given.Protocol), known)
		if err == nil {
			given.Caller = g.caller + " " + name
			g.devices[name], err = build(given)
		}
		return err
	}))
	if err == nil {
		err = errors.Join(each("point", c.Points, g.addPoint), each("question", c.Questions, g.addQuestion),
			each("question", g.questions, g.checkRestores), each("health", c.Health, g.addHealth))
	}
	if _, ok := field.OneSpelling(g.metrics); !ok && g.metrics != "" {
		err = errors.Join(err, fmt.Errorf(`metrics.address: %q is not a host and a port, such as "127.0.0.1:7390"`, g.metrics))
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
	if names := slices.Compact(slices.Sorted(slices.Values(g.authorities))); len(names) < len(g.authorities) || names[0] == "" {
		return errors.New("other_authorities: name each once, and leave out authority")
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
	// Either only helps to tell apart the gateways of one agent.
	computer, _ := os.Hostname()
	folder, _ := filepath.Abs(g.mesh.State)
	g.caller = fmt.Sprintf("%x", sha256.Sum256(fmt.Appendf(nil, "%q", []string{credential, computer, folder})))
	if err != nil || g.mesh.ViewerCredentialFile == "" {
		return under("credential_file: ", err)
	}
	credential, err = readCredential(g.mesh.ViewerCredentialFile)
	g.viewer = newViewer(g.conn, credential)
	return under("viewer_credential_file: ", err)
}

// Summary counts what the configuration holds.
func (g *Gateway) Summary() string {
	return fmt.Sprintf("devices: %d, points: %d, questions: %d, outputs: %d, health points: %d",
		len(g.devices), len(g.points), len(g.questions), len(g.outputs), len(g.health))
}

// Run returns nil when ctx ends. It outlasts the failures of devices and of its host.
func (g *Gateway) Run(ctx context.Context) error {
	defer g.conn.Close()
	if err := os.MkdirAll(g.mesh.State, 0o700); err != nil {
		return err
	}
	_, err := os.Stat(g.ledger.file.Path)
	lost := errors.Is(err, fs.ErrNotExist)
	var actuators []*actuator.Actuator
	for i, authority := range g.authorities {
		file := "orders.state"
		if i > 0 {
			file = "orders-" + url.QueryEscape(authority) + ".state"
		}
		orders, err := actuator.Open(actuator.Config{
			Host: g.agent, Network: g.mesh.Network, Authority: authority, State: filepath.Join(g.mesh.State, file),
			Subject: g.subject, Steps: g.steps, AtLeast: true,
			Seen: g.record, Earlier: g.recordEarlier, LostSeen: lost, Missed: func(actuator.Order) {}, CaughtUp: func() { g.unread.Add(-1) }, Log: g.log,
		})
		if err != nil {
			return err
		}
		defer func() { _ = orders.Close() }() // The lock ends with the process anyway.
		actuators, g.sources = append(actuators, orders), append(g.sources, orders)
	}
	g.unread.Store(int32(len(actuators)))
	if err := g.openLedger(); err != nil {
		return err
	}
	release, err := g.excludeOthers()
	defer release()
	if err != nil {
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
		start(func(ctx context.Context) { g.persist(ctx, "device "+name, device.Run) })
	}
	for _, o := range g.outputs {
		start(func(ctx context.Context) { g.keep(ctx, o) })
	}
	for _, q := range g.questions {
		if q.propose != nil {
			ask := func(ctx context.Context, q *question) error { return g.ask(ctx, g.agent, q) }
			start(func(ctx context.Context) { g.watch(ctx, q, ask) })
		}
	}
	if g.metrics != "" {
		start(func(ctx context.Context) { g.persist(ctx, "the metrics server", g.serveMetrics) })
	}
	start(g.vote)
	start(g.showHealth)
	for _, orders := range actuators {
		group.Go(func() error { return orders.Run(running, g.obey) })
	}
	err = group.Wait()
	if errors.Is(context.Cause(running), context.Cause(ctx)) {
		return nil
	}
	return err
}

// openLedger starts the clock, and takes up what the last process left.
func (g *Gateway) openLedger() error {
	g.clock = force.NewClock(g.wall, func() (latest time.Time) {
		for _, s := range g.sources {
			if said := s.HostTime(); said.After(latest) {
				latest = said
			}
		}
		return latest
	})
	if err := g.ledger.load(g.clock.Own()); err != nil {
		return err
	}
	for _, o := range g.ledger.Orders {
		o.end = g.clock.End(o.Opened, o.Expires)
	}
	for _, q := range g.questions {
		g.resumeWatch(q)
	}
	g.recall()
	return g.ledger.save() // A copy from before the first order must be known for one too.
}

// persist outlasts a part that cannot start, such as a server whose port is taken.
func (g *Gateway) persist(ctx context.Context, part string, run func(context.Context) error) {
	for alive, last := true, ""; alive; alive = field.Sleep(ctx, refusedPause) {
		if err := run(ctx); err != nil && err.Error() != last {
			last = err.Error()
			g.complain(ctx, part+" cannot start, and will be tried again", err)
		}
	}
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
