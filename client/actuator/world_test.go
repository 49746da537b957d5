package actuator_test

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/client/actuator"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

// startMesh starts four voting hosts and e, which does not vote. They have the authorities "main" and "other".
func startMesh(t *testing.T, deadline time.Duration) *hosttest.Mesh {
	body := sim.Layout("a-b b-c c-d d-a a-c d-e")
	main := &body.Authorities[0]
	main.Voters, main.Period, main.Deadline = main.Voters[:4], 200*time.Millisecond, deadline
	main.MaxValidity = 5 * time.Minute
	other := *main
	other.Name = "other"
	body.Authorities = append(body.Authorities, other)
	m := hosttest.Start(t, body)
	m.AwaitReady("a", "b", "c", "d", "e")
	hosttest.KeepVoting(t, m.Agent("a"), m.Agent("b"), m.Agent("c"), m.Agent("d"))
	return m
}

// decide returns a tally that "shed" has won.
func decide(t *testing.T, m *hosttest.Mesh, authority, id, body string, validFor time.Duration) *client.Result {
	return hosttest.Win(t, m.Agent("a"), &client.Proposal{
		Authority: authority, Id: id + "/", Body: []byte(body), Options: []string{"shed", "hold"}, ValidForMs: uint32(validFor.Milliseconds()),
	})
}

// amend returns a chain with one more manifest, in which the authorities have a new term.
func amend(m *hosttest.Mesh, note string, date time.Time) *manifest.Chain {
	draft := m.Chain.Latest().Next(date, note)
	draft.Authorities[0].Deadline += time.Second
	draft.SetTerms(m.Chain.Latest())
	draft.Sign(keys.Standard.NewSigner(m.Operator.Signing))
	return tooltest.Must(m.Chain.Extend(draft.Encode()))
}

// script is a host that says what a test tells it to, with a clock for its actuator.
type script struct {
	// clockRunMs is what the host says of its clock, if anything.
	clockRunMs *uint64
	aheadMs    uint64
	// unsetMs is what the voters say once they are asked.
	unsetMs uint64
	asked   bool

	t       *testing.T
	network string
	state   string
	// host is "a", which votes, or "e", whose actuator keeps reading.
	host   string
	stream chan *client.Result
	// stalls makes a listing wait, as one does for a slot that is still open.
	stalls bool
	// readsStall does so to the read of one result, as on a host outside the electorate.
	readsStall bool
	// noOldest is set if no quorum says where the history begins.
	noOldest atomic.Bool
	// readTakes is how long the read of a named slot lasts.
	readTakes time.Duration
	// takes is how long each listing lasts.
	takes time.Duration
	// latest is the newest result that the host holds, if any.
	latest *client.Result

	// hostClock is nil for a host that does not give the time.
	hostClock func() time.Time

	mu        sync.Mutex
	manifests [][]byte
	loads     int
	listed    []*client.Result
	// voters answer challenges, and know of the rounds that are listed or hidden. relay, if set, is what the host makes of a challenge.
	voters []keys.Seed
	hidden []*client.Result
	relay  func(*qmeshv1.Challenge) (*qmeshv1.Testimonies, error)
	// pruned makes the slots before those read as archived.
	pruned   bool
	listings int
	now      time.Time
	logged   []byte
}

func newScript(t *testing.T, chain *manifest.Chain, now time.Time) *script {
	return &script{
		t: t, host: "a", network: chain.Latest().NetworkID().String(), state: filepath.Join(t.TempDir(), "orders"),
		stream: make(chan *client.Result), manifests: chain.Files(), now: now,
	}
}

func (s *script) with(change func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	change()
}

func (s *script) await(what string, done func() bool) {
	s.t.Helper()
	hosttest.Eventually(s.t, what, func() (ok bool) {
		s.with(func() { ok = done() })
		return ok
	})
}

func (s *script) Write(line []byte) (int, error) {
	s.with(func() { s.logged = append(s.logged, line...) })
	return len(line), nil
}

func (s *script) Describe(context.Context) (*client.Identity, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	who := &client.Identity{Host: s.host, Manifest: uint64(len(s.manifests))}
	if s.hostClock != nil {
		who.Now = timestamppb.New(s.hostClock())
	}
	who.ClockRunMs, who.ClockChecks = s.clockRunMs, map[string]*qmeshv1.ClockCheck{"main": {AheadMs: s.aheadMs}}
	if s.asked {
		who.ClockChecks["main"].UnsetMs = s.unsetMs
	}
	return who, nil
}

func (s *script) Manifests(context.Context) (bundle *client.Bundle, err error) {
	s.with(func() { bundle, s.loads = &client.Bundle{Manifests: s.manifests}, s.loads+1 })
	return bundle, nil
}

func (s *script) Follow(ctx context.Context, _ *client.Interest) iter.Seq2[*client.Events, error] {
	return func(yield func(*client.Events, error) bool) {
		for events := new(client.Events); yield(events, nil); {
			select {
			case r := <-s.stream:
				if events = new(client.Events); r != nil {
					events.Results = []*client.Result{r}
				}
			case <-ctx.Done():
				return
			}
		}
	}
}

func (s *script) Result(ctx context.Context, _ string, slot uint64) (result *client.Result, err error) {
	if s.readsStall {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	if slot != 0 && s.readTakes > 0 {
		select {
		case <-time.After(s.readTakes):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	s.with(func() {
		if result = s.listedIn(slot); slot == 0 {
			result = s.latest
		}
	})
	if result == nil {
		return nil, errors.New("no such result")
	}
	return result, nil
}

func (s *script) listedIn(slot uint64) *client.Result {
	at := slices.IndexFunc(s.listed, func(r *client.Result) bool { return r.GetSlot() == slot })
	if at < 0 {
		return nil
	}
	return s.listed[at]
}

func (s *script) OldestSlot(context.Context, string) (oldest uint64, err error) {
	if s.noOldest.Load() {
		return 0, errors.New("no quorum has said")
	}
	s.with(func() { oldest = s.listed[0].GetSlot() })
	return oldest, nil
}

func (s *script) SlotsWithEvidence(ctx context.Context, _ string, from uint64, limit uint32) (results []*client.Result, err error) {
	if s.stalls {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	time.Sleep(s.takes)
	s.with(func() {
		s.listings++
		for slot := from; slot < from+uint64(limit); slot++ {
			other := &client.Result{Slot: slot, State: client.Empty}
			if s.pruned && slot < s.listed[0].GetSlot() {
				other.State = client.Archived
			}
			results = append(results, cmp.Or(s.listedIn(slot), other))
		}
	})
	return results, nil
}

// send streams results. Each has been judged before the next is taken. For nil it is the empty batch of a host that is back.
func (s *script) send(results ...*client.Result) {
	for _, r := range results {
		s.stream <- r
	}
}

func (s *script) config() actuator.Config {
	return actuator.Config{Host: s, Network: s.network, Authority: "main", State: s.state, Missed: func(actuator.Order) {}, Log: slog.New(slog.NewTextHandler(s, nil)), Now: func() (now time.Time) {
		s.with(func() { now = s.now })
		return now
	}}
}

// running is an actuator, whose orders a test takes one by one.
type running struct {
	*actuator.Actuator
	t      *testing.T
	orders chan actuator.Order
	lapsed chan actuator.Order
	answer chan error
	// started returns the earliest and the latest time at which it can have started, by its clock. Orders from before come as interrupted.
	started func() (earliest, latest time.Time)
	// stop ends it without a word to its state file, as a crash would.
	stop func()
	// patience is how long an order may take to come.
	patience time.Duration
}

func run(t *testing.T, config actuator.Config) *running {
	r := &running{t: t, patience: hosttest.WaitLimit / 3, orders: make(chan actuator.Order), lapsed: make(chan actuator.Order, 8), answer: make(chan error)}
	before := time.Now()
	config.Lapsed = func(order actuator.Order) { r.lapsed <- order }
	if config.Missed == nil {
		config.Missed = func(actuator.Order) {}
	}
	a := tooltest.Must(actuator.Open(config))
	after := time.Now()
	r.Actuator, r.started = a, func() (time.Time, time.Time) {
		if config.Now == nil {
			return before, after
		}
		return config.Now().Add(-time.Since(before)), config.Now() // A test's clock may stand still.
	}
	ctx, cancel := context.WithCancel(t.Context())
	var ended sync.WaitGroup
	ended.Go(func() {
		_ = a.Run(ctx, func(_ context.Context, order actuator.Order) error {
			select {
			case r.orders <- order:
			case <-ctx.Done():
			}
			select {
			case err := <-r.answer:
				return err
			case <-ctx.Done():
				return ctx.Err()
			}
		})
	})
	r.stop = sync.OnceFunc(func() {
		cancel()
		ended.Wait()
		tooltest.Must(0, a.Close())
	})
	t.Cleanup(r.stop)
	return r
}

// begin takes the next order, which must be the given one with the given marks.
func (r *running) begin(want *client.Result, marks ...string) actuator.Order {
	r.t.Helper()
	select {
	case order := <-r.orders:
		earliest, latest := r.started()
		doubted := order.Opened.Before(earliest) || (order.Opened.Before(latest) && order.Interrupted)
		if order.Slot != want.GetSlot() || order.Superseded != slices.Contains(marks, "superseded") || order.Interrupted != (doubted || slices.Contains(marks, "interrupted")) {
			r.t.Fatalf("got order %s, superseded %v, interrupted %v; want %s %v", order.ID, order.Superseded, order.Interrupted, want.GetMotion().GetId(), marks)
		}
		return order
	case <-time.After(r.patience):
		r.t.Fatalf("order %s was missed", want.GetMotion().GetId())
		return actuator.Order{}
	}
}

func (r *running) finish(want *client.Result, marks ...string) actuator.Order {
	r.t.Helper()
	order := r.begin(want, marks...)
	r.answer <- nil
	return order
}
