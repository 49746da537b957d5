package gateway

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/report"
	"github.com/quarantine-mesh/qmesh/internal/format/step"
	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	"github.com/quarantine-mesh/qmesh/verify"
)

const (
	second   = time.Second
	validFor = 30 * second

	guardKeys = ` closer = "site", relies_on_voters = true,`
	meshKeys  = `api = "unix:api.sock", credential_file = "agent.credential", authority = "main", other_authorities = ["south"], state = "state",` +
		guardKeys + ` network = "0000000000000000000000000000000000000000000000000000000000000000"`
	meshTable     = "mesh = { " + meshKeys + " }\n"
	stationTables = meshTable + `
		device.rtu = { protocol = "bench" }
		point.frequency = { device = "rtu", at = "frequency", valid = [45, 55] }
		point.lockout = { device = "rtu", at = "lockout", valid = [0, 1] }
		point.position = { device = "rtu", at = "position" }
		point.count = { device = "rtu", at = "count" }
		point.mw = { device = "rtu", at = "mw" }
		point.a = { device = "rtu", at = "a" }
	`
	shedHead = `
		[question.shed]
		point = "frequency"
		local = false
		amounts = [0, 100, 10]
		vote = [{ below = 49.0, choose = 60 }, { below = 49.5, choose = 30 }]
		propose = { below = 49.5 }
	`
	restoreHead = `
		[question.restore]
		restores = "shed"
		point = "frequency"
		options = ["restore", "hold"]
		vote = [{ above = 49.9, choose = "restore" }]
		otherwise = "hold"
		propose = { above = 49.9, for = "2s" }
	`
	contactKey = `position = { point = "position", open = 1, closed = 0 }`
	// declared has one breaker, with a trip coil, a close coil and a status contact.
	declared = `
		[breaker.feeder]
		device = "rtu"
		trip = { at = "trip", value = 1 }
		close = { at = "shut", value = 1 }
		lockout = "lockout"
		operations = "none"
		` + contactKey + shedHead + `open = [{ breaker = "feeder", at_least = 30 }]` + restoreHead + `close = [{ breaker = "feeder", when = "restore" }]`
	level = `
		level.mw = { device = "rtu", at = "mw", read_back = "mw", sheds = "up", lockout = "lockout" }
	` + shedHead + `set = [{ level = "mw" }]` + restoreHead + `set = [{ level = "mw", when = "restore", value = 0 }]`

	// These are files of version 4.
	oldContact = shedHead + `write = [{ device = "rtu", at = "trip", at_least = 30, value = 1, confirm = "position" }]` +
		restoreHead + `write = [{ device = "rtu", at = "shut", when = "restore", value = 1, confirm = "position", confirm_value = 0, lockout = "lockout" }]`
	oldCoil = shedHead + `write = [{ device = "rtu", at = "a", at_least = 30, value = 1 }]` +
		restoreHead + `write = [{ device = "rtu", at = "a", when = "restore", value = 0, lockout = "lockout" }]`
	oldPulse  = shedHead + `write = [{ device = "rtu", at = "trip", at_least = 30, value = 1 }]`
	oldAmount = shedHead + `write = [{ device = "rtu", at = "topic" }]`
	oldFeeder = `
		[question.feeder]
		point = "frequency"
		local = false
		options = ["open", "close", "hold"]
		vote = [{ below = 49.5, choose = "open" }, { above = 49.9, choose = "close" }]
		otherwise = "hold"
		propose = { below = 49.5 }
		write = [{ device = "rtu", at = "a", when = "open", value = 1 }, { device = "rtu", at = "a", when = "close", value = 0 }]
	`
)

var (
	// latched is declared with one latched coil for both commands, and no contact.
	latched = strings.NewReplacer(`"trip", value = 1`, `"a", value = 1`, `"shut", value = 1`, `"a", value = 0`, contactKey, `position = "coil"`).Replace(declared)

	// counted is declared with a count of operations, without which no permit outlasts a gap.
	counted = strings.Replace(declared, `operations = "none"`, "operations = 'count'", 1)

	errSilent = errors.New("no answer")
	errFull   = errors.New("no space left on device")
)

// bench is a substation on a made-up clock, with no mesh. Its breaker is "position". The pulses "trip" and "shut" move it, and so does
// each write of the latched coil "a", which does not follow the breaker. "topic" goes to a broker.
type bench struct {
	t *testing.T
	*site
	sites []*site
	table atomic.Pointer[verify.FeederTable]

	mu     sync.Mutex
	log    strings.Builder
	values map[string]float64
	// commands lists those that the equipment has got, and asked the gateways' proposals, since each was last looked at.
	commands, asked []string
	// stuck keeps the breaker from following commands.
	stuck bool
	// witness, if set, is called under mu with each command that leaves and is not refused, before anything moves.
	witness func(s *site, at string, c field.Command)
	// saved holds every order but those of past, which only ReadPast gives, and not while pastUnread is set.
	saved, past []*verify.Outcome
	pastUnread  bool
	// locks holds the claims on the first machine.
	locks map[string]*site
}

// site is one gateway, with its host, its disk and its link to the equipment. The bench's lock guards its faults.
type site struct {
	*bench
	name, agent, path string
	g                 *Gateway
	stop              func()
	booted            time.Time
	reports           map[string]func(field.Sample)

	// mail holds the reports that it has sent, by their readers.
	mail map[string][]*report.Report
	// mailDelay holds up each.
	mailDelay atomic.Int64
	// answer is the equipment's to a command. If lost is set it never gets one.
	answer error
	lost   bool
	// dark is an input that cannot be read, or "all". mute is one of which nothing is reported.
	dark, mute string
	// selects, unless it is 0, is how long a command's first packet takes, after which a second follows. takes is how long the last does.
	selects, takes atomic.Int64
	// line lets one command through at a time.
	line chan struct{}
	// cutOff is set while the host cannot ask the voters.
	cutOff   bool
	unjudged []*client.Result
	// questions counts those for newer orders.
	questions atomic.Int64
	// answering lets a stop wait for one whose asker has given up, as the end of a process would end it.
	answering sync.RWMutex
	// diskError fails each write of the state, and diskDelay slows it.
	diskError error
	diskDelay time.Duration
	// ownOff and hostOff are the errors of the gateway's clock and its host's.
	ownOff, hostOff atomic.Int64
	// named is the agent that its actuators were last told of.
	named atomic.Pointer[string]
	// tellsTime is set if the voters' signed time reaches it.
	tellsTime atomic.Bool
	// loweredCap is how long orders last by the newest manifest, unless it is 0.
	loweredCap atomic.Int64
	pruned     time.Time
	// ageless is set while no voter vouches for the time before the boot.
	ageless atomic.Bool
}

func onBench(t *testing.T, tables string, story func(*bench)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		b := &bench{t: t, values: map[string]float64{"frequency": 50}, locks: map[string]*site{}}
		defer func() {
			for _, s := range b.sites {
				s.stop()
			}
		}()
		b.site = b.addSite(stationTables + tables)
		time.Sleep(3 * second)
		story(b)
	})
}

func (b *bench) addSite(file string) *site { return b.addAgent("site", file) }

func (b *bench) addAgent(agent, file string) *site {
	s := &site{bench: b, agent: agent, name: fmt.Sprint("g", len(b.sites)+1), path: folderWith(b.t, file), booted: time.Now(), stop: func() {}, mail: map[string][]*report.Report{}}
	b.sites = append(b.sites, s)
	s.start()
	return s
}

// addRemote adds a standby on another machine.
func (b *bench) addRemote(tables string) *site {
	return b.addAgent("remote", stationTables+tables)
}

func (s *site) protocols() map[string]func(field.Settings) (field.Device, error) {
	s.reports, s.line = map[string]func(field.Sample){}, make(chan struct{}, 1)
	return map[string]func(field.Settings) (field.Device, error){"bench": func(given field.Settings) (field.Device, error) {
		if given.Address != "" {
			return named{Device: s, address: given.Address}, nil
		}
		return s, nil
	}}
}

func (s *site) start() {
	g := tooltest.Must(loadWith(s.path, slog.New(slog.NewTextHandler(s.bench, nil)).With("gateway", s.name), s.protocols()))
	tooltest.Must(0, os.MkdirAll(g.mesh.State, 0o700))
	ctx, cancel := context.WithCancel(s.t.Context())
	// A kill leaves no time for a last save.
	write := func(do func() error) error {
		var err error
		var delay time.Duration
		if s.with(func() { err, delay = s.diskError, s.diskDelay }); !field.Sleep(ctx, delay) || err != nil {
			return errors.Join(err, ctx.Err())
		}
		return do()
	}
	statePath := g.mesh.statePath()
	g.disk.replace = func(data []byte) error {
		if g.disk.file.Unusable {
			return write(func() error { return g.disk.file.Replace(data) })
		}
		return write(func() error { return os.WriteFile(statePath, data, 0o600) })
	}
	g.disk.probe = func() error { return write(func() error { return nil }) }
	s.g, g.machine, g.sources = g, s, []source{s, southern{s}}
	g.wall = func() time.Time { return time.Now().Add(time.Duration(s.ownOff.Load())) }
	g.start()
	tooltest.Must(0, g.excludeOthers())
	g.noteAgent(s.agent)
	var tasks sync.WaitGroup
	s.stop = func() {
		cancel()
		tasks.Wait()
		s.answering.Lock()
		defer s.answering.Unlock()
		s.release()
	}
	for _, task := range g.tasks(s.ask) {
		tasks.Go(func() { task(ctx) })
	}
	tasks.Go(func() {
		tooltest.Must(0, g.keepReporting(ctx, signAsSite, func(to string, payload []byte) error {
			field.Sleep(ctx, time.Duration(s.mailDelay.Load()))
			s.with(func() { s.mail[to] = append(s.mail[to], tooltest.Must(report.Decode(payload))) })
			return nil
		}))
	})
	synctest.Wait()
}

func (s *site) stateFile() string { return filepath.Join(filepath.Dir(s.path), "state", stateFile) }

// restart is followed by all orders, as an actuator reads them again.
func (s *site) restart(down time.Duration) {
	s.stop()
	time.Sleep(down + time.Millisecond)
	s.start()
	s.g.enter(s.saved)
	synctest.Wait()
}

// shutDown is a stop that leaves time for a last save.
func (s *site) shutDown() {
	s.stop()
	if s.diskError == nil {
		tooltest.Must(0, os.WriteFile(s.stateFile(), tooltest.Must(s.g.snapshot(true)), 0o600))
	}
}

// replace restarts on a new disk, after a boot.
func (s *site) replace() {
	s.stop()
	tooltest.Must(0, os.RemoveAll(s.g.mesh.State))
	s.booted = time.Now()
	s.restart(second)
}

func (b *bench) with(do func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	do()
}

// set changes a point, and lets the gateways read it.
func (b *bench) set(at string, value float64) {
	b.with(func() { b.move(at, value) })
	time.Sleep(300 * time.Millisecond)
}

// darken has an input fail for a time.
func (s *site) darken(at string, lasts time.Duration) {
	s.with(func() { s.dark = at })
	time.Sleep(lasts)
	s.with(func() { s.dark = "" })
}

// silence has nothing reported of an input for a time.
func (s *site) silence(at string, lasts time.Duration) {
	s.with(func() { s.mute = at })
	time.Sleep(lasts)
	s.with(func() { s.mute = "" })
}

func (b *bench) move(at string, value float64) {
	if at == "position" && b.values[at] != value {
		b.values["count"]++
	}
	b.values[at] = value
}

func (b *bench) Write(line []byte) (n int, err error) {
	b.with(func() { n, err = b.log.Write(line) })
	return n, err
}

func (s *site) Current(ctx context.Context, _ time.Time) error {
	s.questions.Add(1)
	for {
		var cutOff bool
		var saved []*verify.Outcome
		if s.with(func() { cutOff, saved = s.cutOff, s.saved }); !cutOff {
			s.answering.RLock()
			defer s.answering.RUnlock()
			if ctx.Err() == nil {
				s.g.enter(saved)
			}
			return ctx.Err()
		}
		if !field.Sleep(ctx, 100*time.Millisecond) {
			return ctx.Err()
		}
	}
}

func (s *site) ReadPast(context.Context, time.Time, time.Time) error {
	var unread bool
	var past []*verify.Outcome
	if s.with(func() { unread, past = s.pastUnread, s.past }); unread {
		return errSilent
	}
	s.g.recall(past)
	return nil
}

// CatchUp leaves the orders in force to Current.
func (*site) CatchUp(context.Context, time.Time) error { return nil }

func (s *site) Expires(o *verify.Outcome) time.Time {
	if limit := time.Duration(s.loweredCap.Load()); limit > 0 {
		return o.Opened.Add(limit)
	}
	return o.Expires
}

// Proposers has every agent vote but the dispatcher. A motion that names none may be the dispatcher's or another's.
func (*site) Proposers(o *verify.Outcome) []verify.Proposer {
	if o.Proposer == "" {
		return []verify.Proposer{{Name: "dispatcher"}, {Name: "gateway", Votes: true}}
	}
	return []verify.Proposer{{Name: o.Proposer, Votes: o.Proposer != "dispatcher"}}
}

func (b *bench) Feeders() *verify.FeederTable { return b.table.Load() }

func (b *bench) FeedersAt(time.Time) *verify.FeederTable { return b.table.Load() }

// southern is the second authority, which has no feeders.
type southern struct{ *site }

var noFeeders = step.NewTable(new(manifest.Body), "south")

func (southern) Feeders() *verify.FeederTable { return noFeeders }

func (s *site) PrunedBefore() (before time.Time) {
	s.with(func() { before = s.pruned })
	return before
}

func (s *site) Ageless(opened time.Time) bool      { return s.ageless.Load() && opened.Before(s.booted) }
func (s *site) Trouble() ([]*client.Result, error) { return s.unjudged, nil }
func (*site) HandoverWaits() time.Duration         { return 0 }
func (s *site) HostTime() time.Time                { return time.Now().Add(time.Duration(s.hostOff.Load())) }
func (s *site) HostAhead() time.Duration           { return max(0, time.Duration(s.hostOff.Load())) }
func (s *site) boot() string                       { return s.booted.String() }
func (s *site) uptime() time.Duration              { return time.Since(s.booted) }

func (s *site) NameAgent(name string) { s.named.Store(&name) }

func (s *site) VotersTime(context.Context) (time.Time, error) {
	if !s.tellsTime.Load() {
		return time.Time{}, errSilent
	}
	return time.Now(), nil
}

func (s *site) hold(what ...any) (held bool) {
	s.with(func() {
		if held = s.locks[fmt.Sprint(what...)] == nil || s.locks[fmt.Sprint(what...)] == s; held {
			s.locks[fmt.Sprint(what...)] = s
		}
	})
	return held
}

func (s *site) othersHold(what ...any) (held bool) {
	s.with(func() { held = s.locks[fmt.Sprint(what...)] != nil && s.locks[fmt.Sprint(what...)] != s })
	return held
}

func (s *site) release() {
	s.with(func() { maps.DeleteFunc(s.locks, func(_ string, holder *site) bool { return holder == s }) })
}

func (s *site) ask(_ context.Context, q *question) error {
	s.with(func() { s.asked = append(s.asked, q.name) })
	return nil
}

func (s *site) Input(at field.Address, report func(field.Sample)) error {
	if other := s.reports[at.At]; other != nil {
		s.reports[at.At] = func(sample field.Sample) { other(sample); report(sample) }
	} else {
		s.reports[at.At] = report
	}
	return nil
}

func (s *site) Run(ctx context.Context) error {
	for alive := true; alive; alive = field.Sleep(ctx, 100*time.Millisecond) {
		s.with(func() {
			for at, report := range s.reports {
				sample := field.Sample{Value: s.values[at], Taken: time.Now()}
				if s.dark == at || s.dark == "all" {
					sample.Err = errSilent
				}
				if s.mute != at {
					report(sample)
				}
			}
		})
	}
	return nil
}

func (s *site) Output(at field.Address) (field.Output, error) {
	out := field.Output{At: at.At, Cells: []string{at.At}, Relayed: at.At == "topic", Held: func(value float64) (float64, error) { return value, nil }}
	out.Fault = func() (err error) {
		s.with(func() {
			if errors.Is(s.answer, field.ErrNotSent) {
				err = s.answer
			}
		})
		return err
	}
	out.Write = func(ctx context.Context, c field.Command) (err error) {
		if err := out.Fault(); err != nil {
			return err
		}
		s.line <- struct{}{}
		defer func() { <-s.line }()
		if err := s.transmit(ctx, c); err != nil {
			return err
		}
		s.with(func() {
			if err = s.answer; !errors.Is(err, field.ErrRefused) && s.witness != nil {
				s.witness(s, at.At, c)
			}
			if !errors.Is(err, field.ErrRefused) && !s.lost {
				s.carryOut(at.At, c)
			}
		})
		return err
	}
	out.Unset = func(value float64) bool { return value == 0xffff }
	if !out.Relayed {
		out.Read = func(context.Context) (value float64, err error) {
			s.with(func() {
				if value = s.values[at.At]; s.dark == at.At || s.dark == "all" {
					err = errSilent
				}
			})
			return value, err
		}
	}
	return out, nil
}

func (s *site) transmit(ctx context.Context, c field.Command) error {
	_, err := c.Begin(ctx, "")
	if selects := time.Duration(s.selects.Load()); err == nil && selects > 0 {
		time.Sleep(selects)
		_, err = c.Begin(ctx, "")
	}
	if err == nil {
		time.Sleep(time.Duration(s.takes.Load()))
	}
	return err
}

func (s *site) carryOut(at string, c field.Command) {
	s.commands = append(s.commands, fmt.Sprint(at, "=", c.Value))
	if at != "trip" && at != "shut" {
		s.values[at] = c.Value
	}
	if !s.stuck && (at == "trip" || at == "shut" || at == "a") {
		s.move("position", flag(at != "shut" && c.Value == 1))
	}
}

// outcome is a tally that is saved a moment from now. With no proposer, it is a gateway's.
func (b *bench) outcome(proposer, question, winner string) *verify.Outcome {
	time.Sleep(10 * time.Millisecond)
	q, slot := b.g.questionFor(question), uint64(len(b.saved)+1)
	o := &verify.Outcome{
		Authority: "main", Slot: slot, ID: fmt.Sprint("order-", slot), Body: []byte(question), Options: q.options, Ordered: q.ordered, Proposer: proposer,
		Saved: true, Winner: winner, Opened: time.Now(), Expires: time.Now().Add(validFor),
	}
	if proposer == "" {
		o.ID, o.Proposer = fmt.Sprint(automaticPrefix, slot), "gateway"
	}
	if proposer == "" && q.propose != nil {
		o.ID = q.newID(slot, b.g.calmFor(q))
	}
	return o
}

// save puts an order where the gateways find it if they ask.
func (b *bench) save(o *verify.Outcome) { b.with(func() { b.saved = append(slices.Clip(b.saved), o) }) }

func (b *bench) give(o *verify.Outcome) {
	b.save(o)
	for _, s := range b.sites {
		s.g.enter([]*verify.Outcome{o})
	}
	synctest.Wait()
}

func (b *bench) order(question, winner string)     { b.give(b.outcome("dispatcher", question, winner)) }
func (b *bench) automatic(question, winner string) { b.give(b.outcome("", question, winner)) }
func (b *bench) closeByHand(breaker string)        { b.order("close site/"+breaker, "close") }

// shed has gateways open the breaker, and lets that order expire.
func (b *bench) shed(command string) {
	b.t.Helper()
	b.automatic("shed", "30")
	b.want(validFor+second, command, "")
}

func (b *bench) sent() (commands []string) {
	b.with(func() { commands = slices.Clone(b.commands) })
	return commands
}

func (b *bench) logged() (log string) {
	b.with(func() { log = b.log.String() })
	return log
}

func (s *site) alarms() string {
	counts := s.g.countAlarms()
	return strings.Join(slices.DeleteFunc([]string{conflicting, heldBack, mismatched, missed, unconfirmed}, func(kind string) bool { return counts[kind] == 0 }), " ")
}

// want lets time pass, and compares the commands since the last call, and the alarms that stand at this gateway.
func (s *site) want(after time.Duration, commands, alarms string) {
	s.t.Helper()
	time.Sleep(after)
	synctest.Wait()
	raised, pages := s.alarms(), s.g.countAlarms()["bad_outputs"] > 0
	var got, log string
	s.with(func() { got, log, s.commands = strings.Join(s.commands, " "), s.log.String(), nil })
	if got != commands || raised != alarms || (!pages && alarms != "" && alarms != unconfirmed) {
		s.t.Fatalf("commands %q and alarms %q, want %q and %q. The log:\n%s", got, raised, commands, alarms, log)
	}
	for kind := range strings.FieldsSeq(raised) {
		if !strings.Contains(log, "alarm="+kind) && !strings.Contains(log, "order is "+kind) {
			s.t.Fatalf("%s is not in the log:\n%s", kind, log)
		}
	}
}

// wantAsked lets time pass, and compares the proposals since the last call.
func (b *bench) wantAsked(after time.Duration, questions string) {
	b.t.Helper()
	time.Sleep(after)
	synctest.Wait()
	var got string
	b.with(func() { got, b.asked = strings.Join(b.asked, " "), nil })
	if got != questions {
		b.t.Fatalf("it has proposed %q, want %q", got, questions)
	}
}
