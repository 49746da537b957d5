package dispatch

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/quarantine-mesh/qmesh/client/actuator"
	"github.com/quarantine-mesh/qmesh/internal/dispatch/desk"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/report"
	"github.com/quarantine-mesh/qmesh/internal/format/step"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
	"github.com/quarantine-mesh/qmesh/verify"
)

const (
	// lookEvery is the pause between two looks for a step that is due. So one step makes up for all that has failed together.
	lookEvery = 500 * time.Millisecond
	// decideWithin bounds the wait for a step's tally.
	decideWithin = step.ValidFor
)

// post joins one desk to its host.
type post struct {
	Config
	authority   string
	dispatchers []string
	// proposing is held from a step's planning until its tally. caughtUp is closed once the saved steps have been read.
	proposing, caughtUp chan struct{}
	catchUp             func()
	orders              atomic.Pointer[actuator.Actuator]
	// lostBoard is set if the desk has started with no memory of the directives.
	lostBoard bool
	// rollCalled is when the gateways were last asked for reports. It needs proposing.
	rollCalled time.Time
	// confirmed is when the desk was last known to have every recent step.
	confirmed atomic.Pointer[time.Time]
	// deaf is set while the reports do not reach the desk.
	deaf atomic.Bool
	// files is held while outages move from the desk to their file.
	files sync.Mutex

	mu   sync.Mutex
	desk *desk.Desk
	// stepTrouble is why the last step that was due failed, and diskTrouble why the last save did.
	stepTrouble, diskTrouble error
}

func newPost(config Config, id manifest.AuthorityID, dispatchers []string) *post {
	m := config.Manifest()
	p := &post{Config: config, authority: m.Authorities[id].Name, dispatchers: dispatchers, proposing: make(chan struct{}, 1), caughtUp: make(chan struct{})}
	p.Dir, p.Log = filepath.Join(config.Dir, fmt.Sprintf("%.16s-%d", m.NetworkID(), id)), config.Log.With("desk", p.authority)
	p.catchUp = sync.OnceFunc(func() { close(p.caughtUp) })
	memory := p.recall()
	p.lostBoard, p.desk = memory.Board == nil, desk.New(step.SignedTable(m, p.authority), dispatchers, memory, p.Now())
	p.desk.TableAt = func(opened time.Time) *step.Table { return p.orders.Load().FeedersAt(opened) }
	return p
}

// at gives a function the desk, with the newest table.
func (p *post) at(use func(d *desk.Desk, now time.Time)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if m := p.Manifest(); m.Number != p.desk.Table.Manifest {
		p.desk.Table = step.SignedTable(m, p.authority)
	}
	use(p.desk, p.Now())
}

func (p *post) reported(from string, r *report.Report) {
	p.at(func(d *desk.Desk, now time.Time) { d.Reported(from, r, now) })
}

func (p *post) saved(outcomes []*verify.Outcome) {
	p.directed(outcomes)
	var steps []*step.Motion
	for _, o := range outcomes {
		if m, is := o.Step(); is {
			steps = append(steps, m)
		}
	}
	p.at(func(d *desk.Desk, now time.Time) { d.Saved(now, steps...) })
}

// follow gives the desk each verified step, from the last hour's on.
func (p *post) follow(ctx context.Context) error {
	state := filepath.Join(p.Dir, "orders.state")
	if err := os.MkdirAll(p.Dir, 0o700); err != nil {
		return err
	}
	orders, err := actuator.Open(actuator.Config{
		Host: p.Dispatchers[p.dispatchers[0]], Network: p.Manifest().NetworkID().String(), Authority: p.authority, State: state,
		Subject: func(o *verify.Outcome) (string, bool) {
			return "step", o.Winner == step.Switch && (step.Is(o.Body) || step.IsDirective(o.Body))
		},
		Earlier: p.directed, LostSeen: p.lostBoard,
		Seen: p.saved, CaughtUp: p.catchUp, CaughtUpWithin: 2 * time.Second, Missed: func(actuator.Order) {}, Saved: func(error) {}, Log: p.Log, Now: p.Now,
	})
	if err != nil {
		return err
	}
	p.orders.Store(orders)
	return errors.Join(orders.Run(ctx, nil), orders.Close())
}

// takeTurn waits until the desk knows the saved steps, and none of its own is under way.
func (p *post) takeTurn(ctx context.Context) (done func(), err error) {
	select {
	case <-p.caughtUp:
	case <-ctx.Done():
		return nil, errors.New("the host has not read the saved steps yet. Its log says why")
	}
	select {
	case p.proposing <- struct{}{}:
		return func() { <-p.proposing }, nil
	case <-ctx.Done():
		return nil, errors.New("an earlier step still waits for its tally. `qmesh status` says whether there is a quorum")
	}
}

// lead proposes each step that is due, until ctx ends.
func (p *post) lead(ctx context.Context) {
	for ; ctx.Err() == nil; pause(ctx, lookEvery) {
		err := p.advance(ctx)
		for errors.Is(err, errOutdated) {
			err = p.advance(ctx)
		}
		p.at(func(*desk.Desk, time.Time) { p.stepTrouble = err })
		if err != nil && ctx.Err() == nil {
			p.Log.Warn("a step of the order was not saved", "error", err)
		}
		if err != nil && !errors.Is(err, errRoundFailed) {
			pause(ctx, retryAfter)
		}
	}
}

func (p *post) advance(ctx context.Context) error {
	done, err := p.takeTurn(ctx)
	if err != nil {
		return err
	}
	defer done()
	var next *step.Step
	var dispatcher string
	var renewed time.Time
	p.at(func(d *desk.Desk, now time.Time) {
		next, dispatcher = d.Next(now)
		renewed = d.Standing.Opened
	})
	if next == nil || p.orders.Load().Ageless(renewed) { // All clocks may have stood still in a blackout.
		return nil
	}
	_, err = p.propose(ctx, dispatcher, next, func(d *desk.Desk, now time.Time) bool {
		again, _ := d.Next(now)
		if again != nil { // Newer words can wait for the next step.
			again.Words = next.Words
		}
		return reflect.DeepEqual(again, next)
	})
	return err
}

// order plans again if its first step has not been saved, unless the voters have held it with the same knowledge.
func (p *post) order(ctx context.Context, dispatcher string, request *qmeshv1.OrderRequest) (plan *qmeshv1.OrderResponse, err error) {
	waiting, cancel := context.WithTimeout(ctx, decideWithin)
	defer cancel()
	done, err := p.takeTurn(waiting)
	if err != nil {
		return nil, connect.NewError(connect.CodeUnavailable, err)
	}
	defer done()
	p.callRoll(waiting, dispatcher)
	var first, overtaken *step.Step
	var spared bool
	for failure := error(nil); ; overtaken = first {
		if p.at(func(d *desk.Desk, now time.Time) { first, plan, err = d.Plan(dispatcher, request, now) }); err != nil {
			return nil, connect.NewError(connect.CodeInvalidArgument, err)
		}
		passing := errors.Is(failure, errAbstained) || errors.Is(failure, errOutdated) || errors.Is(failure, errRoundFailed)
		if failure != nil && (waiting.Err() != nil || first.After == overtaken.After && !passing) {
			return nil, connect.NewError(connect.CodeAborted, failure)
		}
		if p.unsure() {
			plan.Warnings = append(plan.Warnings, unconfirmed)
		}
		if !request.GetUnseen() && request.GetConfirm() != plan.GetDigest() {
			return plan, nil
		}
		if !spared {
			if err := p.spare(ctx, dispatcher, request); err != nil {
				return nil, connect.NewError(connect.CodeAborted, err)
			}
			if spared = true; len(request.GetExcept())+len(request.GetInclude()) > 0 { // That has taken a round or two.
				continue
			}
		}
		stands := func(d *desk.Desk, now time.Time) bool {
			again, shown, err := d.Plan(dispatcher, request, now)
			return err == nil && again.After == first.After && shown.GetDigest() == plan.GetDigest()
		}
		if plan.Slot, failure = p.propose(ctx, dispatcher, first, stands); failure == nil {
			return plan, nil
		}
	}
}

func (p *post) view(all bool) (v *qmeshv1.SheddingView) {
	p.at(func(d *desk.Desk, now time.Time) {
		v = d.View(now, all)
		if p.stepTrouble != nil {
			v.Unsure = v.GetUnsure() || errors.Is(p.stepTrouble, errAbstained) || errors.Is(p.stepTrouble, errRoundFailed)
			v.Concerns = append(v.Concerns, "the next step is not saved: "+p.stepTrouble.Error())
		}
		if p.diskTrouble != nil {
			v.Concerns = append(v.Concerns, "the times off cannot be written to disk: "+p.diskTrouble.Error())
		}
	})
	if p.unsure() {
		v.Unsure, v.Concerns = true, append([]string{unconfirmed}, v.Concerns...)
	}
	if p.deaf.Load() {
		v.Unsure, v.Concerns = true, append(v.Concerns, "this host gets no reports, as when another program receives the messages of "+p.dispatchers[0])
	}
	return v
}
