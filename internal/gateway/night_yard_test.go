package gateway

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pelletier/go-toml/v2"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/report"
	"github.com/quarantine-mesh/qmesh/internal/format/step"
	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
	sheets "github.com/quarantine-mesh/qmesh/internal/operator/feeders"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	"github.com/quarantine-mesh/qmesh/verify"
)

// nightQuestions is what the office gives all gateways. The rest of their files comes from the table.
const nightQuestions = `
	mesh = { api = "unix:api.sock", viewer_credential_file = "", authority = "main" }
	point.frequency = { device = "rtu", at = "hertz 0", valid = [55, 65] }

	[question.shed]
	point = "frequency"
	local = false
	amounts = [0, 60, 30]
	vote = [{ below = 59.3, choose = 30 }]
	propose = { below = 59.3 }

	[question.restore]
	restores = "shed"
	point = "frequency"
	options = ["restore", "hold"]
	vote = [{ above = 59.9, choose = "restore" }]
	otherwise = "hold"
	propose = { above = 59.9, for = "4s" }

	[question.reserve]
	point = "frequency"
	local = false
	reserve = true
	options = ["connect", "hold"]
	vote = [{ below = 59.3, choose = "connect" }]
	otherwise = "hold"
	propose = { below = 59.3 }

	[question.release]
	restores = "reserve"
	point = "frequency"
	options = ["restore", "hold"]
	vote = [{ above = 59.9, choose = "restore" }]
	otherwise = "hold"
	propose = { above = 59.9, for = "4s" }
`

// nightYard is a substation: a host, and a gateway that may be running.
type nightYard struct {
	night *night
	nightHost
	index int
	agent string
	// machine has its claims, its boot and the path of its file.
	machine *site
	// proposes is set if the manifest lets it. Its file asks for a restore after so long a calm.
	proposes      bool
	restoresAfter time.Duration
	// Its meter reads high by bias, and its own clock is ahead by so much more than all others.
	bias  float64
	ahead time.Duration

	// gateway is nil unless it runs. It has since started, with the file of an edition.
	gateway *Gateway
	started time.Time
	filed   *nightEdition
	halt    func(kill bool)
	// busy is set while an event has the gateway or its link.
	busy bool
	// following keeps its tallies in their sequence.
	following sync.Mutex
	yardRecord
}

func (y *nightYard) String() string { return y.agent }

// These need the night's lock.

func (y *nightYard) meter() float64 { return y.night.hertz + y.bias }
func (y *nightYard) sags() bool     { return y.meter() < sagHertz }
func (y *nightYard) serves() bool   { return y.gateway != nil && !y.cut }

func (n *night) yardsThat(are func(*nightYard) bool) []*nightYard {
	return slices.DeleteFunc(slices.Clone(n.yards), func(y *nightYard) bool { return !are(y) })
}

func (n *night) buildYards() {
	lone, calm := n.draw.IntN(2*nightYards), []time.Duration{4 * second, 12 * second, 20 * second}[n.draw.IntN(3)]
	for i := range nightYards {
		y := &nightYard{night: n, index: i, agent: fmt.Sprint("g", i), proposes: lone == i || lone >= nightYards, restoresAfter: calm}
		y.machine = &site{bench: &bench{t: n.t, locks: map[string]*site{}}, booted: time.Now(), path: folderWith(n.t, "")}
		if n.has("hover") {
			y.bias = 0.02 * float64(n.draw.IntN(3)-1)
		}
		n.yards = append(n.yards, y)
	}
	for _, b := range n.breakers {
		b.yard = n.yards[b.index/2%nightYards]
	}
	n.tell("these propose: %v", n.yardsThat(func(y *nightYard) bool { return y.proposes }))
	for _, y := range n.yards {
		y.deploy()
		y.start()
	}
}

// deploy gives a gateway that is not running the file that `qmesh gateways` makes of the newest table.
func (y *nightYard) deploy() {
	n, text := y.night, strings.ReplaceAll(nightQuestions, "4s", y.restoresAfter.String())
	n.with(func() {
		if y.filed = n.newest(); len(n.authorities) > 1 {
			text = strings.Replace(text, `"main"`, `"main", other_authorities = ["south"]`, 1)
		}
		if tie := n.breakers[nightTie]; tie.yard == y {
			name := y.filed.Feeders[tie.row].Name
			text = strings.Replace(text, "reserve = true", fmt.Sprintf("reserve = true\nclose = [{ breaker = %q, when = 'connect' }]", name), 1)
			text += fmt.Sprintf("open = [{ breaker = %q, when = 'restore' }]", name)
		}
	})
	var shared step.Keys
	tooltest.Must(0, toml.Unmarshal([]byte(text), &shared))
	file := tooltest.Must(sheets.GatewayFile(y.filed.Body, strings.Repeat("0", 64), manifest.AgentID(y.index), shared))
	tooltest.Must(0, os.WriteFile(y.machine.path, file, 0o600))
}

// Write puts a line of the gateway's log into the story.
func (y *nightYard) Write(line []byte) (int, error) {
	_, text, _ := strings.Cut(strings.TrimSpace(string(line)), " ")
	y.night.tell("        %s %s", y, text)
	return len(line), nil
}

// start does what Gateway.Run does, with the night in place of the host.
func (y *nightYard) start() {
	n, log := y.night, slog.DiscardHandler
	if *nightLogs {
		log = slog.NewTextHandler(y, nil)
	}
	g := tooltest.Must(loadWith(y.machine.path, slog.New(log), map[string]func(field.Settings) (field.Device, error){
		"night": func(field.Settings) (field.Device, error) { return &nightRTU{yard: y}, nil },
	}))
	var killed atomic.Bool
	tooltest.Must(0, os.MkdirAll(g.mesh.State, 0o700))
	g.disk.probe = func() error { return nil }
	g.disk.replace = func(data []byte) error {
		if killed.Load() {
			return context.Canceled
		}
		return os.WriteFile(g.mesh.statePath(), data, 0o600)
	}
	g.machine, g.wall = y.machine, func() (now time.Time) {
		n.with(func() { now = n.now().Add(y.ahead) })
		return now
	}
	for _, authority := range g.authorities {
		g.sources = append(g.sources, nightSource{y.machine, y, authority})
	}
	n.with(func() { n.fetch(&y.nightHost) })
	g.start()
	tooltest.Must(0, g.excludeOthers())
	g.noteAgent(y.agent)

	ctx, cancel := context.WithCancel(context.WithoutCancel(n.ctx))
	var tasks sync.WaitGroup
	var known []*verify.Outcome
	n.with(func() {
		known, y.gateway, y.started = slices.Clone(n.tallies[:y.handed]), g, time.Now()
		y.halt = func(kill bool) {
			killed.Store(kill)
			cancel()
			tasks.Wait()
			y.machine.release()
		}
	})
	g.enter(known)
	for _, task := range g.tasks(func(ctx context.Context, q *question) error { return g.ask(ctx, y, q) }) {
		tasks.Go(func() { task(ctx) })
	}
	tasks.Go(func() { tooltest.Must(0, g.keepReporting(ctx, y.signWord, y.send)) })
}

func (y *nightYard) stop(kill bool) {
	y.night.with(func() { y.gateway = nil })
	y.halt(kill)
}

func (y *nightYard) signWord(_ context.Context, claim keys.Hash) ([]byte, error) {
	signature := siteKey.Sign(step.WordDigest(keys.Hash{}, y.agent, claim))
	return signature[:], nil
}

func (y *nightYard) send(to string, payload []byte) error {
	n := y.night
	if n.has("old-reports") && y.index%2 == 0 {
		payload = asVersion7(payload)
	}
	n.with(func() {
		n.mail = append(n.mail, nightLetter{y, to, payload, time.Now()})
		n.deliver()
	})
	return nil
}

// asVersion7 takes from a report's breakers what that release does not tell.
func asVersion7(payload []byte) []byte {
	r := tooltest.Must(report.Decode(payload))
	r.Explains = false
	for i, b := range r.Breakers {
		if o := b.Order; o != nil {
			b.Order = &report.Order{
				Authority: o.Authority, Slot: o.Slot, ID: o.ID, Wants: o.Wants, Stage: o.Stage, Before: o.Before, MWBefore: o.MWBefore, Took: o.Took, Undone: o.Undone, Waits: o.Waits,
			}
		}
		r.Breakers[i] = report.Breaker{
			Name: b.Name, Position: b.Position, Moved: b.Moved, MW: b.MW, Permit: b.Permit, Hold: b.Hold, LockedOut: b.LockedOut, Standby: b.Standby,
			OtherShed: b.OtherShed, Untripped: b.Untripped, Alarm: b.Alarm, Why: b.Why, Order: b.Order, ByHand: b.ByHand,
		}
	}
	return tooltest.Must(r.Encode())
}

// follow gives the gateway the tallies that its host has got since.
func (y *nightYard) follow() {
	y.following.Lock()
	defer y.following.Unlock()
	var g *Gateway
	var fresh []*verify.Outcome
	if y.night.with(func() { g, fresh = y.gateway, y.night.fetch(&y.nightHost) }); g != nil && len(fresh) > 0 {
		g.enter(fresh)
	}
}

// pages reports whether the alert rules would, by the gateway's health points. One that is down does.
func (y *nightYard) pages() bool {
	var g *Gateway
	if y.night.holds(func() bool { g = y.gateway; return g == nil }) {
		return true
	}
	points := g.countAlarms()
	return points["bad_outputs"]+points["differs"]+points["needs_settings"]+points["unsure"] > 0
}

// Describe, Propose and Result are the host's calls for a proposer.

func (y *nightYard) Describe(context.Context) (who *client.Identity, _ error) {
	y.night.with(func() {
		who = &client.Identity{Agent: y.agent, PresentSlots: map[string]uint64{"main": y.night.slot()}}
	})
	if y.proposes {
		who.ProposesTo = []string{"main"}
	}
	return who, nil
}

func (y *nightYard) Propose(ctx context.Context, p *client.Proposal) (*client.Opening, error) {
	for {
		if o, err := y.night.decide(ctx, &y.nightHost, y.agent, p, nil); err == nil {
			return &client.Opening{Slot: o.Slot, Deadline: timestamppb.Now()}, nil
		} else if !field.Sleep(ctx, nightRound) {
			return nil, ctx.Err()
		}
	}
}

func (y *nightYard) Result(_ context.Context, authority string, slot uint64) (r *client.Result, _ error) {
	y.night.with(func() {
		o := y.night.tallies[slices.IndexFunc(y.night.tallies, func(o *verify.Outcome) bool { return o.Authority == authority && o.Slot == slot })]
		r = &client.Result{State: client.Saved, Motion: &client.Motion{Id: o.ID}}
	})
	return r, nil
}

// nightSource stands for one authority's actuator. What a night never disturbs is as on the bench.
type nightSource struct {
	source
	yard      *nightYard
	authority string
}

func (s nightSource) Current(ctx context.Context, _ time.Time) error {
	for n := s.yard.night; !n.holds(func() bool { return n.hasQuorum(&s.yard.nightHost) }); {
		if !field.Sleep(ctx, nightRound) {
			return ctx.Err()
		}
	}
	s.yard.follow()
	return ctx.Err()
}

func (s nightSource) VotersTime(context.Context) (now time.Time, err error) {
	n := s.yard.night
	n.with(func() {
		if now = n.now(); !n.hasQuorum(&s.yard.nightHost) {
			err = errNoQuorum
		}
	})
	return now, err
}

func (s nightSource) Confirm(ctx context.Context, since time.Time) error {
	return s.Current(ctx, since)
}

func (s nightSource) CatchUp(ctx context.Context, before time.Time) error {
	return s.ReadPast(ctx, time.Time{}, before)
}

func (s nightSource) ReadPast(context.Context, time.Time, time.Time) error {
	if s.yard.night.holds(func() bool { return s.yard.cut }) {
		return errNoQuorum
	}
	s.yard.follow()
	return nil
}

func (nightSource) Proposers(o *verify.Outcome) []verify.Proposer {
	return []verify.Proposer{{Name: o.Proposer, Votes: !slices.Contains(nightDispatchers, o.Proposer)}}
}

func (s nightSource) Feeders() (table *verify.FeederTable) {
	s.yard.night.with(func() { table = s.yard.night.editions[s.yard.editions-1].tables[s.authority] })
	return table
}

func (s nightSource) FeedersAt(opened time.Time) (table *verify.FeederTable) {
	s.yard.night.with(func() { table = s.yard.night.tableAt(&s.yard.nightHost, s.authority, opened) })
	return table
}

func (s nightSource) HostTime() (now time.Time) {
	s.yard.night.with(func() { now = s.yard.night.now() })
	return now
}
