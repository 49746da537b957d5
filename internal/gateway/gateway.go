// Package gateway is an agent that a file describes: it reads points and votes by thresholds, proposes when
// a condition holds, switches breakers and levels on verified orders, and shows the mesh's health as points.
package gateway

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/client/actuator"
	"github.com/quarantine-mesh/qmesh/internal/daemon/settings"
	"github.com/quarantine-mesh/qmesh/internal/format/force"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
	"github.com/quarantine-mesh/qmesh/internal/gateway/switchgear"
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
	// notary signs its words.
	notary qmeshv1connect.DispatchServiceClient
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

	config config
	// file is the same as it is written.
	file table
	// unsound is what Check refuses, and Run only logs.
	unsound error
	// needs says what the file must add, beside what its outputs need.
	needs   []string
	machine machine
	disk    *disk

	// mu guards the rest of this group, and what the outputs and the questions say it does.
	mu    sync.Mutex
	state state
	// feeders is by authority, and differs says how the file differs from their tables.
	feeders map[string]*feeders
	differs []string
	// closerUnknown is set while the file's closer is no agent of the newest manifest.
	closerUnknown bool
	// putBack is the date of the newest close outside the events, after which no earlier shed is whole.
	putBack time.Time
	// badClock is set while this machine's clock, its host's and the voters' differ.
	badClock bool
	// halt is what the stand-downs say, and directed is set from a new directive until its stamp is written.
	halt     switchgear.Halt
	directed bool
	// newSteps and newNamed have been verified, and not entered yet.
	newSteps []savedStep
	newNamed []savedDirective
	// rollCalled is set while a dispatcher's host waits for a report.
	rollCalled bool
	answers    map[string]answer

	// started is when Run began, and stateIsNew is set if it found none to take up.
	started    time.Time
	stateIsNew bool
	// sources has the actuator of each authority. wall is this machine's clock.
	sources []source
	wall    func() time.Time
	clock   *force.Clock
	// booted is the date of this machine's boot by the voters' clocks, or nil unless they overrule its own or its host's.
	booted atomic.Pointer[time.Time]
	// heededOffset is how far its host's clock was ahead of theirs at their last answer.
	heededOffset time.Duration
	asking       singleflight.Group
	// tripNews is the last wait of an urgent trip.
	tripNews atomic.Pointer[news]
	// unread counts the authorities whose orders have not been read since the start. Any of them may have met the need, so nothing is proposed.
	unread atomic.Int32
	// metrics is the address for Prometheus, if any, and shown holds the last values of the health points.
	metrics string
	shown   atomic.Pointer[map[string]float64]
	// hostLost and diskLost belong to showHealth.
	hostLost, diskLost bool
}

// File is a configuration. The paths in its Text start at the folder of Path.
type File struct {
	Path      string
	Text      []byte
	protocols func() map[string]func(field.Settings) (field.Device, error)
}

// Read returns a configuration, unchecked.
func Read(path string) (File, error) {
	text, err := settings.ReadText(path)
	return File{path, text, protocols}, err
}

// Load reads and checks a configuration.
func Load(path string, log *slog.Logger) (*Gateway, error) {
	f, err := Read(path)
	if err != nil {
		return nil, err
	}
	return f.Load(log)
}

// Load checks a configuration. It looks up the host names of outputs, and connects to no device and writes nothing.
// Each line of its error names the file, and a line or a key.
func (f File) Load(log *slog.Logger) (*Gateway, error) {
	g, err := f.loadQuestions(log)
	if err != nil {
		return nil, err
	}
	if err = g.addOutputs(); err == nil {
		err = g.addSwitching()
	}
	if err != nil {
		return nil, under(f.Path+": ", err)
	}
	return g, nil
}

// loadQuestions is the part of Load that comes before the outputs.
func (f File) loadQuestions(log *slog.Logger) (*Gateway, error) {
	path, known := f.Path, f.protocols()
	c, err := readConfig(path, f.Text)
	if err != nil {
		return nil, err
	}
	g := &Gateway{
		log: log, mesh: c.Mesh, authorities: slices.Concat(c.Mesh.obeyed(), c.Mesh.VotesOnly),
		config: c, machine: thisMachine(), disk: newDisk(c.Mesh.statePath()), wall: time.Now, metrics: c.Metrics.Address, devices: map[string]field.Device{},
		points: map[string]*point{}, questions: map[string]*question{}, health: map[string]field.Output{}, owners: owners{of: map[string]owner{}},
	}
	g.feeders, g.answers = map[string]*feeders{}, map[string]answer{}
	for _, authority := range g.authorities {
		g.feeders[authority] = new(feeders)
	}
	if err := settings.Decode(path, f.Text, &g.file); err != nil {
		return nil, err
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
	for _, step := range []func() error{g.doubtAddresses, g.addQuestions} {
		if err == nil {
			err = step()
		}
	}
	if _, ok := field.OneSpelling(g.metrics); !ok && g.metrics != "" {
		err = errors.Join(err, fmt.Errorf(`metrics.address: %q is not a host and a port, such as "127.0.0.1:7390"`, g.metrics))
	}
	if err != nil {
		return nil, under(path+": ", err)
	}
	return g, nil
}

func (g *Gateway) addQuestions() error {
	return errors.Join(each("point", g.config.Points, g.addPoint), each("question", g.config.Questions, g.addQuestion), each("question", g.questions, g.checkRestores))
}

func (g *Gateway) addOutputs() error {
	return errors.Join(each("breaker", g.config.Breakers, g.addBreaker), each("level", g.config.Levels, g.addLevel), each("health", g.config.Health, g.addHealth))
}

func (g *Gateway) addSwitching() error {
	err := each("question", g.config.Questions, g.addRows)
	if err == nil {
		g.measureLevels()
		g.doubtContacts()
		g.doubtRestores()
		g.findGuards()
		g.gatherLockouts()
	}
	return err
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
		return errors.New("other_authorities: name each once, and leave out authority and those of votes_only")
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
	g.notary = client.Service(g.conn, credential, qmeshv1connect.NewDispatchServiceClient)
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

// tolerate keeps an error for Check if the gateway can run with it.
func (g *Gateway) tolerate(table string, err error) error {
	if errors.Is(err, field.ErrUnsound) {
		g.unsound, err = errors.Join(g.unsound, under(table+".", err)), nil
	}
	return err
}

// Check returns what is wrong with a file that still runs.
func (g *Gateway) Check() error {
	if needs := g.Needs(); len(needs) > 0 {
		return errors.Join(g.unsound, errors.New(strings.Join(needs, "\n")))
	}
	return g.unsound
}

// Unshed returns the part of that for which gateways' proposals to shed are held back.
func (g *Gateway) Unshed() (unshed error) {
	for _, o := range g.outputs {
		unshed = errors.Join(unshed, o.unshed)
	}
	return unshed
}

// Summary counts what the configuration holds.
func (g *Gateway) Summary() string {
	return fmt.Sprintf("devices: %d, points: %d, questions: %d, outputs: %d, health points: %d",
		len(g.devices), len(g.points), len(g.questions), len(g.outputs), len(g.health))
}

// Run returns nil when ctx ends. It outlasts the failures of devices, of its disk and of its host.
func (g *Gateway) Run(ctx context.Context) error {
	defer g.conn.Close()
	g.complain(ctx, "the state's folder cannot be made", g.disk.makeFolder())
	g.start()
	var actuators []*actuator.Actuator
	for i, authority := range g.authorities {
		file := "orders.state"
		if i > 0 {
			file = "orders-" + url.QueryEscape(authority) + ".state"
		}
		config := actuator.Config{
			Host: g.agent, Agent: g.trustedName(), Network: g.mesh.Network, Authority: authority, State: filepath.Join(g.mesh.State, file),
			Subject: g.subject, Steps: g.steps, AtLeast: true, Seen: g.enter, Unconfirmed: g.takeUnconfirmed, Stray: g.noteStray, Missed: func(actuator.Order) {},
			Earlier: g.recall, LostSeen: g.lacksPast() || g.feeders[authority].Lacks,
			CaughtUpWithin: 2 * time.Second, // A shed is proposed only after that.
			CaughtUp:       func() { g.unread.Add(-1) }, Saved: func(err error) { g.disk.note(file, err) }, Log: g.log,
			Now: g.now, Vouched: g.overruled,
		}
		obeys := !g.mesh.onlyVotesIn(authority)
		if f := g.feeders[authority]; !obeys { // Only its own steps wait for it.
			f.unread.Store(true)
			config.Stray, config.Earlier, config.LostSeen, config.CaughtUp = nil, nil, false, func() { f.unread.Store(false) }
		}
		orders, err := actuator.Open(config)
		if err != nil {
			return err
		}
		defer func() { _ = orders.Close() }() // The lock ends with the process anyway.
		if lost := orders.Lost(); lost != nil && obeys {
			g.endPermits(lost)
		}
		actuators, g.sources = append(actuators, orders), append(g.sources, orders)
	}
	g.disk.owned = actuators[0].Locked
	g.unread.Store(int32(len(g.obeyedSources())))
	defer g.machine.release()
	if err := g.excludeOthers(); err != nil {
		return err
	}
	if g.mesh.WatchOnly {
		g.log.Warn("this gateway only watches, and sends no command")
	}
	g.complain(ctx, "the file has a flaw", g.unsound)
	for _, need := range g.Needs() {
		g.log.Warn("the file needs a setting", "key", need)
	}
	tasks := append(g.tasks(func(ctx context.Context, q *question) error { return g.ask(ctx, g.agent, q) }), g.vote, g.showHealth, g.feedWatchdog)
	tasks = append(tasks, func(ctx context.Context) { g.persist(ctx, "reporting", g.mailReports) })
	if g.metrics != "" {
		tasks = append(tasks, func(ctx context.Context) { g.persist(ctx, "the metrics server", g.serveMetrics) })
	}
	group, running := errgroup.WithContext(ctx)
	for _, task := range tasks {
		group.Go(func() error {
			task(running)
			return nil
		})
	}
	for _, orders := range actuators { // Each order has been entered by the time that it is handed over.
		group.Go(func() error { return orders.Run(running, nil) })
	}
	err := group.Wait()
	if errors.Is(context.Cause(running), context.Cause(ctx)) {
		return nil
	}
	return err
}

// tasks returns all that runs without a host.
func (g *Gateway) tasks(ask func(context.Context, *question) error) []func(context.Context) {
	tasks := []func(context.Context){g.observe, g.keepTime, func(ctx context.Context) { g.disk.keep(ctx, g.snapshot) }}
	if g.needsPast() {
		tasks = append(tasks, g.readPast)
	}
	for _, authority := range g.mesh.obeyed() {
		tasks = append(tasks, func(ctx context.Context) { g.readBoard(ctx, authority) })
	}
	for name, device := range g.devices {
		tasks = append(tasks, func(ctx context.Context) { g.persist(ctx, "device "+name, device.Run) })
	}
	for _, o := range g.outputs {
		tasks = append(tasks, func(ctx context.Context) { g.keep(ctx, o) })
	}
	for _, q := range g.questions {
		if q.propose != nil {
			tasks = append(tasks, func(ctx context.Context) { g.watch(ctx, q, ask) })
		}
	}
	return tasks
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
