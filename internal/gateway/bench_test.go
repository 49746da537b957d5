package gateway

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/client/actuator"
	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	"github.com/quarantine-mesh/qmesh/verify"
)

const (
	meshTable = `mesh = { api = "unix:api.sock", credential_file = "agent.credential", authority = "main", other_authorities = ["south"], state = "state",` +
		` network = "0000000000000000000000000000000000000000000000000000000000000000" }` + "\n"
	benchTables = meshTable + `
		device.rtu = { protocol = "bench" }
		point.frequency = { device = "rtu", at = "frequency", valid = [45, 55] }
		point.lockout = { device = "rtu", at = "lockout", valid = [0, 1] }
		point.position = { device = "rtu", at = "position" }
	`
	breakerTables = `
		[question.breaker]
		point = "frequency"
		options = ["open", "close", "hold"]
		vote = [{ below = 49.5, choose = "open" }, { above = 49.9, choose = "close" }]
		otherwise = "hold"
		propose = { below = 49.5 }
		write = [{ device = "rtu", at = "a", when = "open", value = 1 }, { device = "rtu", at = "a", when = "close", value = 0 }]
	`
	shedTables = `
		[question.shed]
		point = "frequency"
		amounts = [0, 100, 10]
		vote = [{ below = 49.0, choose = 60 }, { below = 49.5, choose = 30 }]
		propose = { below = 49.5 }
		write = [{ device = "rtu", at = "a", at_least = 30, value = 1 }, { device = "rtu", at = "b", at_least = 60, value = 1 }, { device = "rtu", at = "topic" }]
	`
	restoreTables = shedTables + `
		[question.restore]
		restores = "shed"
		point = "frequency"
		options = ["restore", "hold"]
		vote = [{ above = 49.9, choose = "restore" }]
		otherwise = "hold"
		propose = { above = 49.9, for = "5s" }
		write = [{ device = "rtu", at = "a", when = "restore", value = 0, lockout = "lockout" }]
	`
	validFor = 30 * time.Second
)

// bench is a gateway on a made-up clock, with equipment in memory and no mesh. Its output "topic" cannot be read,
// and "trip" and "shut" are pulses that move "position".
type bench struct {
	t    *testing.T
	path string
	g    *Gateway
	stop func()
	slot uint64
	// address ends the name of each output.
	address string

	mu     sync.Mutex
	log    strings.Builder
	values map[string]float64
	// commands lists those that the equipment has got, and asked the gateway's proposals, since each was last looked at.
	commands, asked []string
	// answer is the equipment's to a command, and deaf makes it ignore one. Reads fail with unreadable.
	answer, unreadable error
	deaf               bool
	// dark is an input that cannot be read.
	dark string
	// outOfReach is an output to which no command can be sent.
	outOfReach string
	// slow, if set, is called each time that a command is about to get its turn.
	slow func()
	// witness, if set, is called under mu with each command that the equipment gets.
	witness func(at string, c field.Command)
	// twin is set while another gateway with the same orders holds the outputs.
	twin bool
	// twinIsOld is set if it is of version 3.
	twinIsOld bool
	// told holds the outputs to which that one has told of a command.
	told    map[string]bool
	reports map[string]func(field.Sample)
	// unseen holds the saved orders that the gateway gets only if it asks. Nothing answers while cutOff is set.
	unseen   []*verify.Outcome
	cutOff   bool
	unjudged []*client.Result
	// unknownAt, if set, is the time of a round whose outcome cannot be read.
	unknownAt time.Time
	// ownOff and hostOff are the errors of the gateway's clock and its host's.
	ownOff, hostOff atomic.Int64
	// readsHistory is set while the orders from before the state folder are not known.
	readsHistory atomic.Bool
	// past holds the orders of an absence. They cannot be had while readsPast is set.
	past      []*verify.Outcome
	readsPast atomic.Bool
	// pruned, if set, is the time before which orders were pruned unread.
	pruned atomic.Pointer[time.Time]
	// marks is the machine's memory: when each cell's was made, and its newest order.
	marks sync.Map
	// loweredCap is how long orders last by the newest manifest, unless it is 0.
	loweredCap atomic.Int64
}

func (b *bench) Current(ctx context.Context, since time.Time) error {
	var unseen []*verify.Outcome
	for cutOff := true; ; {
		b.with(func() { cutOff, unseen = b.cutOff || (!b.unknownAt.IsZero() && since.Before(b.unknownAt)), b.unseen })
		if !cutOff {
			b.g.enter(unseen)
			return nil
		}
		if !field.Sleep(ctx, 100*time.Millisecond) {
			return ctx.Err()
		}
	}
}

func (b *bench) ReadPast(_ context.Context, since, _ time.Time) error {
	var past []*verify.Outcome
	b.with(func() {
		past = slices.DeleteFunc(slices.Clone(b.past), func(o *verify.Outcome) bool { return o.Opened.Before(since) })
	})
	if len(past) > 0 && b.readsPast.Load() {
		return errSilent
	}
	b.g.enter(past)
	return nil
}

func (b *bench) Expires(o *verify.Outcome) time.Time {
	if limit := time.Duration(b.loweredCap.Load()); limit > 0 {
		return o.Opened.Add(limit)
	}
	return o.Expires
}

func (b *bench) PrunedBefore() time.Time { return *cmp.Or(b.pruned.Load(), new(time.Time)) }

// Proposers has every agent vote whose name begins with "gateway".
func (b *bench) Proposers(o *verify.Outcome) []verify.Proposer {
	return []verify.Proposer{{Name: o.Proposer, Votes: strings.HasPrefix(o.Proposer, "gateway")}}
}

func (b *bench) Trouble() ([]*client.Result, error) { return b.unjudged, nil }
func (b *bench) KnowsEarlier() bool                 { return !b.readsHistory.Load() }
func (b *bench) HandoverWaits() time.Duration       { return 0 }
func (b *bench) HostTime() time.Time                { return time.Now().Add(time.Duration(b.hostOff.Load())) }

func onBench(t *testing.T, tables string, story func(*bench)) {
	synctest.Test(t, func(t *testing.T) {
		b := &bench{t: t, path: folderWith(t, benchTables+tables), values: map[string]float64{"frequency": 50}, told: map[string]bool{}}
		b.start()
		defer func() { b.stop() }()
		story(b)
	})
}

func (b *bench) protocols() map[string]func(field.Settings) (field.Device, error) {
	b.reports = map[string]func(field.Sample){}
	return map[string]func(field.Settings) (field.Device, error){"bench": func(field.Settings) (field.Device, error) { return b, nil }}
}

func (b *bench) start() {
	b.g = tooltest.Must(loadWith(b.path, slog.New(slog.NewTextHandler(b, nil)), b.protocols()))
	b.g.owners.machine = b
	tooltest.Must(0, os.MkdirAll(b.g.mesh.State, 0o700))
	b.g.sources, b.g.wall = []source{b, b}, func() time.Time { return time.Now().Add(time.Duration(b.ownOff.Load())) }
	tooltest.Must(0, b.g.openLedger())
	tooltest.Must(b.g.excludeOthers())
	ctx, cancel := context.WithCancel(b.t.Context())
	var tasks sync.WaitGroup
	b.stop = func() {
		cancel()
		tasks.Wait()
	}
	tasks.Go(func() { b.g.persist(ctx, "rtu", b.Run) })
	synctest.Wait()
	for _, o := range b.g.outputs {
		tasks.Go(func() { b.g.keep(ctx, o) })
	}
	for _, q := range b.g.questions {
		if q.propose != nil {
			tasks.Go(func() { b.g.watch(ctx, q, b.ask) })
		}
	}
}

func (b *bench) restart() {
	b.stop()
	time.Sleep(time.Millisecond)
	b.start()
}

func (b *bench) with(do func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	do()
}

func (b *bench) set(at string, value float64) { b.with(func() { b.values[at] = value }) }

func (b *bench) Write(line []byte) (n int, err error) {
	b.with(func() { n, err = b.log.Write(line) })
	return n, err
}

func (b *bench) hold(what ...any) bool { return !b.othersHold(what...) }
func (b *bench) release()              {}
func (b *bench) listen(string) bool    { return true }
func (b *bench) tell(string)           {}

func (b *bench) remember(cell string, opened time.Time) {
	reach, newest := b.recollect(cell)
	if opened.After(newest) {
		b.marks.Store(cell, [2]time.Time{time.Now().Add(-reach), opened})
	}
}

func (b *bench) recollect(cell string) (time.Duration, time.Time) {
	m, _ := b.marks.LoadOrStore(cell, [2]time.Time{time.Now()})
	return time.Since(m.([2]time.Time)[0]), m.([2]time.Time)[1]
}

func (b *bench) heard(cell string) (told bool) {
	b.with(func() { told, b.told[cell] = b.told[cell], false })
	return told
}

func (b *bench) othersHold(what ...any) (held bool) {
	b.with(func() { held = b.twin && (!b.twinIsOld || !slices.Contains(what, any(tellsStandbys))) })
	return held
}

func (b *bench) ask(_ context.Context, q *question) error {
	b.with(func() { b.asked = append(b.asked, q.name) })
	return nil
}

func (b *bench) Input(at field.Address, report func(field.Sample)) error {
	b.reports[at.At] = report
	return nil
}

func (b *bench) Run(ctx context.Context) error {
	for alive := true; alive; alive = field.Sleep(ctx, 100*time.Millisecond) {
		b.with(func() {
			for at, report := range b.reports {
				sample := field.Sample{Value: b.values[at], Taken: time.Now()}
				if at == b.dark {
					sample.Err = errSilent
				}
				report(sample)
			}
		})
	}
	return nil
}

func (b *bench) Output(at field.Address) (field.Output, error) {
	out := field.Output{At: at.At, Cells: []string{at.At + b.address}, Held: func(value float64) (float64, error) { return value, nil }}
	out.Write = func(ctx context.Context, c field.Command) (err error) {
		b.with(func() {
			if err = b.answer; at.At == b.outOfReach {
				err = field.ErrNotSent
			}
		})
		if err == field.ErrNotSent { //nolint:errorlint // The story gives this very value.
			return err
		}
		if b.slow != nil {
			b.slow()
		}
		if _, err := c.Begin(ctx, ""); err != nil {
			return err
		}
		b.with(func() {
			if err != field.ErrRefused { //nolint:errorlint // As above.
				b.commands = append(b.commands, fmt.Sprint(at.At, "=", c.Value))
				if b.witness != nil {
					b.witness(at.At, c)
				}
			}
			switch {
			case err == field.ErrRefused || b.deaf: //nolint:errorlint // As above.
			case at.At == "trip", at.At == "shut":
				b.values["position"] = flag(at.At == "trip")
			default:
				b.values[at.At] = c.Value
			}
		})
		return err
	}
	out.Unset = func(value float64) bool { return value == 0xffff }
	if at.At != "topic" {
		out.Read = func(context.Context) (value float64, err error) {
			b.with(func() { value, err = b.values[at.At], b.unreadable })
			return value, err
		}
	}
	return out, nil
}

// outcome is a tally that has just been saved. Its motion is an operator's, or else of a gateway with this one's tables.
func (b *bench) outcome(question, winner string, byHand bool) *verify.Outcome {
	q := b.g.questions[question]
	b.slot++
	o := &verify.Outcome{
		Authority: "main", Slot: b.slot, ID: q.newID(), Body: []byte(question), Options: q.options, Ordered: q.ordered,
		Saved: true, Winner: winner, Opened: time.Now(), Expires: time.Now().Add(validFor),
	}
	if byHand {
		o.ID = fmt.Sprint("order-", b.slot)
	}
	return o
}

func (b *bench) give(o *verify.Outcome) {
	tooltest.Must(0, b.g.obey(b.t.Context(), actuator.Order{Outcome: o}))
	synctest.Wait()
}

func (b *bench) order(question, winner string)     { b.give(b.outcome(question, winner, true)) }
func (b *bench) automatic(question, winner string) { b.give(b.outcome(question, winner, false)) }

// want lets time pass, and compares the commands since the last call, in any order, and the alarms that stand.
func (b *bench) want(after time.Duration, commands, alarms string) {
	b.t.Helper()
	time.Sleep(after)
	synctest.Wait()
	counts := b.g.countAlarms()
	bad := counts["bad_outputs"] > 0
	maps.DeleteFunc(counts, func(name string, n float64) bool { return n == 0 || name == "bad_outputs" })
	raised := strings.Join(slices.Sorted(maps.Keys(counts)), " ")
	var got, log string
	b.with(func() {
		got, log, b.commands = strings.Join(slices.Sorted(slices.Values(b.commands)), " "), b.log.String(), nil
	})
	if got != commands || raised != alarms || bad != (alarms != "" && alarms != unconfirmed) {
		b.t.Fatalf("commands %q and alarms %q, want %q and %q. The log:\n%s", got, raised, commands, alarms, log)
	}
	for kind := range counts {
		if !strings.Contains(log, "alarm="+kind) && !strings.Contains(log, "order is "+kind) {
			b.t.Fatalf("%s is not in the log:\n%s", kind, log)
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
