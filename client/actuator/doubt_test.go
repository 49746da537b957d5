package actuator_test

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"log/slog"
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
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	"github.com/quarantine-mesh/qmesh/verify"
)

// ticking is a script whose clocks run, from a second before the oldest order.
type ticking struct {
	agent string
	*script
	missed chan actuator.Order
	// ownOff and hostOff are the errors of the actuator's clock and its host's.
	ownOff, hostOff atomic.Int64
	trueTime        func() time.Time
}

func newTicking(t *testing.T, h *history) *ticking {
	began := time.Now()
	s := &ticking{script: newScript(t, h.first, h.now), missed: make(chan actuator.Order, 8)}
	s.voters = h.voters
	s.trueTime = func() time.Time { return h.older.GetMotion().GetOpened().AsTime().Add(time.Since(began) - time.Second) }
	s.hostClock = func() time.Time { return s.trueTime().Add(time.Duration(s.hostOff.Load())) }
	return s
}

func (s *ticking) start() *running {
	config := s.config()
	config.Agent = s.agent
	config.Now = func() time.Time { return s.trueTime().Add(time.Duration(s.ownOff.Load())) }
	config.Missed = func(o actuator.Order) { s.missed <- o }
	r := run(s.t, config)
	time.Sleep(time.Second - time.Millisecond)
	return r
}

func (s *ticking) until(r *client.Result) {
	time.Sleep(r.GetMotion().GetOpened().AsTime().Sub(s.trueTime()))
}

func (s *ticking) setClocks(own, host time.Duration) {
	s.ownOff.Store(int64(own))
	s.hostOff.Store(int64(host))
}

func (r *running) wantNone(wait time.Duration) {
	r.t.Helper()
	select {
	case order := <-r.orders:
		r.t.Fatalf("order %s is handed over: %+v", order.ID, order)
	case <-time.After(wait):
	}
}

// gapped is a host whose stream gives a cursor, and then nothing. To follow from that cursor gives an error, if one is set.
type gapped struct {
	*script
	err error
}

func (g gapped) Follow(ctx context.Context, interest *client.Interest) iter.Seq2[*client.Events, error] {
	return func(yield func(*client.Events, error) bool) {
		if interest.GetCursor() != "" && g.err != nil {
			yield(nil, g.err)
		} else if yield(&client.Events{Cursor: "here"}, nil) {
			<-ctx.Done()
		}
	}
}

// holding is a host that lists its own results at once.
type holding struct {
	*script
	held []*client.Result
}

func (h *holding) HeldSlots(context.Context, string, uint64, uint32) (held []*client.Result, err error) {
	h.with(func() { held = h.held })
	return held, nil
}

// onBegun is a log that stalls where an order has been recorded as begun.
type onBegun struct {
	slog.Handler
	stall func()
}

func (l onBegun) WithAttrs([]slog.Attr) slog.Handler { return l }

func (l onBegun) Handle(_ context.Context, line slog.Record) error {
	if line.Message == "order begun" {
		l.stall()
	}
	return nil
}

// briefStall is a stall too short to make an actuator ask for newer orders again.
const briefStall = 900 * time.Millisecond

var errJammed = errors.New("the breaker is stuck")

func TestNoOldOrderPassesForANewOne(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	h := loadHistory(t)
	for name, test := range map[string]func(*testing.T, *ticking){
		"only an order from before the start is in doubt": func(t *testing.T, s *ticking) {
			r := s.start()
			s.until(h.newer)
			s.send(h.older)
			if order := r.finish(h.older); order.Interrupted || order.Unsure {
				t.Errorf("got %+v", order)
			}
			r.stop()
			time.Sleep(time.Second)
			s.listed = []*client.Result{h.newer}
			s.start().finish(h.newer, "interrupted")
		},
		"after a pause, the backlog's first order is known to be superseded": func(_ *testing.T, s *ticking) {
			r := s.start()
			s.until(h.last)
			s.with(func() { s.latest, s.listed = h.newer, h.rounds })
			s.send(h.older)
			r.finish(h.older, "superseded")
		},
		"after a cut, the voters are asked for a newer order": func(_ *testing.T, s *ticking) {
			r := s.start()
			time.Sleep(10 * time.Second)
			s.until(h.last)
			s.with(func() { s.listed = []*client.Result{h.newer} })
			s.send(h.older)
			r.finish(h.older, "superseded")
		},
		"without them a late order is marked, and an interrupted one lapses": func(t *testing.T, s *ticking) {
			s.stalls = true
			r := s.start()
			time.Sleep(5 * time.Second)
			s.send(h.older)
			if !r.begin(h.older).Unsure {
				t.Error("it has no mark")
			}
			r.stop()
			r = s.start()
			r.wantNone(2 * time.Minute)
			if len(r.lapsed) != 1 {
				t.Errorf("%d reports", len(r.lapsed))
			}
		},
		"a listing that takes as long as the host's wait for silent voters is no news": func(t *testing.T, s *ticking) {
			s.takes = 6 * time.Second
			r := s.start()
			time.Sleep(5 * time.Second)
			if r.Current(t.Context(), h.older.GetMotion().GetOpened().AsTime()) == nil {
				t.Error("it counts")
			}
		},
		"a round that has long been open may be saved, unless the host is in touch": func(t *testing.T, s *ticking) {
			open := &client.Result{Slot: h.newer.GetSlot(), State: client.Open, Motion: h.newer.GetMotion()}
			s.listed = []*client.Result{open}
			r := s.start()
			s.until(h.newer)
			for _, inTouch := range []bool{false, true} {
				time.Sleep(1500 * time.Millisecond)
				if err := r.Current(t.Context(), h.older.GetMotion().GetOpened().AsTime()); (err == nil) != inTouch {
					t.Errorf("in touch: %v, and the answer is %v", inTouch, err)
				}
				s.with(func() { s.listed = append(s.listed, &client.Result{Slot: open.Slot + 100, State: client.Open}) })
			}
		},
		"an interrupted order comes back though the voters answer slowly": func(t *testing.T, s *ticking) {
			s.takes = 700 * time.Millisecond
			r := s.start()
			s.send(h.older)
			r.begin(h.older)
			time.Sleep(5 * time.Second)
			r.stop()
			s.listed = []*client.Result{h.older}
			if s.start().finish(h.older, "interrupted").Unsure {
				t.Error("it is unsure")
			}
		},
		"an interrupted order waits for no slot that stays unknown, once its host is in touch": func(t *testing.T, s *ticking) {
			r := s.start()
			s.send(h.older)
			r.begin(h.older)
			time.Sleep(5 * time.Second)
			r.stop()
			s.listed = []*client.Result{h.older}
			for slot := range uint64(200) {
				s.listed = append(s.listed, &client.Result{Slot: h.older.GetSlot() + 1 + slot, State: client.CatchingUp})
			}
			r = s.start()
			r.wantNone(10 * time.Second)
			s.with(func() { s.listed = s.listed[:2] })
			if !r.finish(h.older, "interrupted").Unsure {
				t.Error("it has no mark")
			}
		},
		"a stop during the question leaves an order unbegun": func(_ *testing.T, s *ticking) {
			s.stalls = true
			r := s.start()
			time.Sleep(5 * time.Second)
			s.send(h.older)
			time.Sleep(100 * time.Millisecond)
			r.stop()
			s.latest = h.older
			s.start().finish(h.older)
		},
		"a host whose reads wait for the mesh is not taken for one that is down": func(t *testing.T, s *ticking) {
			time.Sleep(5 * time.Second)
			s.host, s.stalls, s.readsStall = "e", true, true
			r := s.start()
			s.send(h.older)
			if !r.finish(h.older).Unsure {
				t.Error("it has no mark")
			}
		},
		"an order that a stall holds up after it is recorded is marked by what has come since": func(t *testing.T, s *ticking) {
			config := s.config()
			config.Now, config.Log = s.trueTime, slog.New(onBegun{config.Log.Handler(), sync.OnceFunc(func() {
				s.until(h.last)
				time.Sleep(2 * time.Second)
				s.with(func() { s.latest, s.listed = h.newer, h.rounds })
			})})
			r := run(t, config)
			s.until(h.older)
			s.send(h.older)
			if order := <-r.orders; !order.Superseded {
				t.Errorf("got %+v", order)
			}
		},
		"an order that expires while its line is logged is not handed over": func(t *testing.T, s *ticking) {
			config := s.config()
			config.Now, config.Log = s.trueTime, slog.New(onBegun{config.Log.Handler(), func() { time.Sleep(briefStall) }})
			config.Missed = func(o actuator.Order) { s.missed <- o }
			r := run(t, config)
			time.Sleep(h.older.GetMotion().GetExpires().AsTime().Sub(s.trueTime()) - briefStall/2)
			s.send(h.older)
			r.wantNone(time.Minute)
			if len(s.missed) != 1 || len(r.lapsed) != 0 {
				t.Errorf("%d are missed, and %d lapsed", len(s.missed), len(r.lapsed))
			}
		},
		"nor is one whose date the clock passes meanwhile, as in a suspension": func(t *testing.T, s *ticking) {
			config := s.config()
			config.Now = func() time.Time { return s.trueTime().Add(time.Duration(s.ownOff.Load())) }
			config.Log = slog.New(onBegun{config.Log.Handler(), func() { s.setClocks(time.Hour, time.Hour) }})
			config.Missed = func(o actuator.Order) { s.missed <- o }
			r := run(t, config)
			s.until(h.older)
			s.send(h.older)
			r.wantNone(2 * time.Minute)
			if len(s.missed) != 1 || len(r.lapsed) != 0 {
				t.Errorf("%d are missed, and %d lapsed", len(s.missed), len(r.lapsed))
			}
		},
		"a start is not caught up on while it holds an order": func(t *testing.T, s *ticking) {
			time.Sleep(10 * time.Second)
			s.stalls, s.latest, s.listed = true, h.older, []*client.Result{h.older}
			config, caughtUp := s.config(), make(chan struct{}, 1)
			config.Now, config.CaughtUp = s.trueTime, func() { caughtUp <- struct{}{} }
			r := run(t, config)
			r.begin(h.older)
			if len(caughtUp) > 0 {
				t.Fatal("it was, before the order came")
			}
			r.answer <- nil
			<-caughtUp
		},
		"a slot that is catching up hides no order once a quorum knows of no round there": func(t *testing.T, s *ticking) {
			r := s.start()
			time.Sleep(10 * time.Second)
			for _, unused := range []bool{false, true} {
				s.with(func() {
					s.listed = []*client.Result{{Slot: h.older.GetSlot() + 10, State: client.CatchingUp, Unused: unused}}
				})
				time.Sleep(time.Second)
				if err := r.Current(t.Context(), h.older.GetMotion().GetOpened().AsTime()); (err == nil) != unused {
					t.Errorf("unused: %v, and the answer is %v", unused, err)
				}
			}
		},
		"a slot that was unused is read again for each later order, since the voters' clocks may have come back to it": func(t *testing.T, s *ticking) {
			s.until(h.last)
			s.listed = []*client.Result{{Slot: h.newer.GetSlot(), State: client.CatchingUp, Unused: true}}
			time.Sleep(10 * time.Second)
			r, since := s.start(), h.older.GetMotion().GetOpened().AsTime()
			tooltest.Must(0, r.Current(t.Context(), since))
			time.Sleep(time.Second)
			s.with(func() {
				s.listed, s.takes = []*client.Result{{Slot: h.newer.GetSlot(), State: client.Overdue}}, 300*time.Millisecond
			})
			s.send(h.last)
			synctest.Wait()
			if r.Current(t.Context(), since) == nil {
				t.Error("it goes by the word from before the order")
			}
		},
		"a slot that was unused hides no order once it has passed out of force, also after a restart": func(t *testing.T, s *ticking) {
			for _, restarts := range []bool{false, true} {
				config, seen, began := s.config(), new(atomic.Bool), time.Now()
				since := h.older.GetMotion().GetOpened().AsTime()
				config.State += fmt.Sprint(restarts)
				config.Now, config.Seen = func() time.Time { return since.Add(time.Since(began)) }, func(orders []*verify.Outcome) {
					if slices.ContainsFunc(orders, func(o *verify.Outcome) bool { return o.Slot == h.newer.GetSlot() }) {
						seen.Store(true)
					}
				}
				s.hostClock, s.listed = config.Now, []*client.Result{h.older, {Slot: h.newer.GetSlot(), State: client.CatchingUp, Unused: true}}
				r := run(t, config)
				r.finish(h.older)
				if time.Sleep(7 * time.Minute); restarts {
					r.stop()
					r = run(t, config)
					time.Sleep(time.Minute)
				}
				for _, state := range []*client.Result{s.listed[1], {Slot: h.newer.GetSlot(), State: client.Overdue}, h.newer} {
					time.Sleep(6 * time.Second)
					s.with(func() { s.listed[1] = state })
					err := r.Current(t.Context(), since)
					if (err != nil) != (state.GetState() == client.Overdue) || seen.Load() != (state == h.newer) {
						t.Errorf("restarts: %v, the slot is %v, the order is seen: %v, and the answer is %v", restarts, state.GetState(), seen.Load(), err)
					}
				}
				r.stop()
			}
		},
		"an order that its host holds comes though the stream has stalled": func(t *testing.T, s *ticking) {
			config, host := s.config(), &holding{script: s.script}
			config.Now, config.Host = s.trueTime, host
			r := run(t, config)
			time.Sleep(5 * time.Second)
			s.with(func() { host.held = []*client.Result{h.last} })
			r.patience = 2 * time.Second
			r.finish(h.last)
		},
		"a walk back that ran out of time goes on while the listing waits": func(t *testing.T, s *ticking) {
			s.until(h.last)
			s.stalls, s.readTakes, s.latest, s.listed = true, 300*time.Millisecond, h.newer, h.rounds
			r := s.start()
			for {
				select {
				case order := <-r.orders:
					if r.answer <- nil; order.Slot == h.older.GetSlot() {
						return
					}
				case <-time.After(time.Minute):
					t.Fatal("the oldest order was missed")
				}
			}
		},
		"a start finds an order that its host holds, though every read of the slots after it waits": func(t *testing.T, s *ticking) {
			s.until(h.last)
			s.stalls, s.readsStall = true, true
			config := s.config()
			config.Now, config.Host = s.trueTime, &holding{s.script, []*client.Result{h.last}}
			run(t, config).finish(h.last)
		},
		"a start finds an order behind one that has expired, with no listing": func(_ *testing.T, s *ticking) {
			s.until(h.brief)
			time.Sleep(3 * time.Second)
			s.stalls, s.latest, s.listed = true, h.brief, append([]*client.Result{h.newer}, h.rounds...)
			r := s.start()
			r.finish(h.older, "superseded")
			r.finish(h.newer, "superseded")
			r.finish(h.elsewhere)
		},
		"a slow clock marks an order by one that is far ahead, also after a crash": func(_ *testing.T, s *ticking) {
			s.setClocks(-36*time.Second, 0)
			r := s.start()
			s.until(h.newer)
			s.send(h.older, h.newer)
			time.Sleep(20 * time.Second)
			r.begin(h.older, "superseded")
			r.stop()
			s.manifests = nil
			s.start().finish(h.older, "superseded", "interrupted")
		},
		"a slow clock does not end an interrupted order early": func(_ *testing.T, s *ticking) {
			s.setClocks(-36*time.Second, 0)
			r := s.start()
			s.send(h.older)
			time.Sleep(32 * time.Second)
			r.begin(h.older)
			r.stop()
			s.listed = []*client.Result{h.older}
			s.start().finish(h.older, "interrupted")
		},
		"a clock that is set back lengthens no order, and revives none after a start": func(_ *testing.T, s *ticking) {
			r := s.start()
			s.until(h.last)
			s.send(h.older)
			r.begin(h.older)
			time.Sleep(40 * time.Second)
			s.setClocks(-40*time.Second, -40*time.Second)
			time.Sleep(30 * time.Second)
			r.answer <- errJammed
			r.wantNone(time.Second)
			r.stop()
			s.listed = []*client.Result{h.older}
			s.start().wantNone(time.Minute)
		},
		"a slow clock runs no order that has expired by its host's": func(t *testing.T, s *ticking) {
			time.Sleep(90 * time.Second)
			s.setClocks(-time.Minute, 0)
			s.listed = []*client.Result{h.older}
			s.start().wantNone(time.Minute)
			if len(s.missed) != 1 {
				t.Errorf("%d reports", len(s.missed))
			}
		},
		"a jump ahead ends no unfinished order": func(_ *testing.T, s *ticking) {
			r := s.start()
			s.until(h.last)
			s.send(h.last)
			r.begin(h.last)
			s.setClocks(time.Hour, time.Hour)
			r.answer <- errJammed
			r.wantNone(3 * time.Second)
			s.setClocks(0, 0)
			r.finish(h.last, "interrupted")
		},
		"a result that comes before the manifests is not judged": func(t *testing.T, s *ticking) {
			s.now, s.hostClock = h.newer.GetInForceFrom().AsTime().Add(-time.Millisecond), nil
			r := run(t, s.config())
			s.send(h.newer, h.older)
			r.begin(h.older)
			r.stop()
			s.manifests, s.listed = nil, h.rounds
			run(t, s.config()).wantNone(5 * time.Second)
		},
		"an order that was carried out long ago is seen again": func(t *testing.T, s *ticking) {
			r := s.start()
			s.send(h.older)
			r.finish(h.older)
			time.Sleep(time.Hour)
			r.stop()
			s.listed = []*client.Result{h.older}
			config, seen := s.config(), make(chan uint64, 1)
			config.Now, config.Seen = s.trueTime, func(orders []*verify.Outcome) { seen <- orders[0].Slot }
			run(t, config).wantNone(time.Minute)
			if len(seen) == 0 || <-seen != h.older.GetSlot() {
				t.Error("it is not")
			}
		},
		"an order from a long absence is seen, and nothing is current while its slot is unknown": func(t *testing.T, s *ticking) {
			config, seen := s.config(), new(atomic.Bool)
			config.Now, config.Seen = s.trueTime, func(orders []*verify.Outcome) {
				if slices.ContainsFunc(orders, func(o *verify.Outcome) bool { return o.Slot == h.newer.GetSlot() }) {
					seen.Store(true)
				}
			}
			r := run(t, config)
			time.Sleep(time.Second)
			s.send(h.older)
			r.finish(h.older)
			r.stop()
			time.Sleep(time.Hour)
			s.listed = []*client.Result{{Slot: h.newer.GetSlot(), State: client.CatchingUp}}
			r = run(t, config)
			for _, state := range []*client.Result{{State: client.CatchingUp}, {State: client.Archived}, h.newer} {
				s.with(func() {
					s.listed = []*client.Result{{Slot: h.newer.GetSlot(), State: state.GetState(), Evidence: state.GetEvidence()}}
				})
				err := r.Current(t.Context(), h.older.GetMotion().GetOpened().AsTime())
				if known := state == h.newer; (err == nil) != known || seen.Load() != known {
					t.Errorf("the slot is %v, the order is seen: %v, and the answer is %v", state.GetState(), seen.Load(), err)
				}
			}
		},
		"the past is not read while a slot of an absence may show more, and is in spite of one that is overdue": func(t *testing.T, s *ticking) {
			for _, away := range []time.Duration{2 * time.Minute, time.Hour} {
				config, seen := s.config(), new(atomic.Bool)
				note := func(orders []*verify.Outcome) {
					if slices.ContainsFunc(orders, func(o *verify.Outcome) bool { return o.Slot == h.newer.GetSlot() }) {
						seen.Store(true)
					}
				}
				began := time.Now()
				config.Now = func() time.Time { return h.older.GetMotion().GetOpened().AsTime().Add(time.Since(began)) }
				config.Seen, config.Earlier, config.State = note, note, config.State+away.String()
				s.hostClock, s.listed = config.Now, []*client.Result{h.older}
				r := run(t, config)
				r.finish(h.older)
				time.Sleep(time.Second)
				r.stop()
				time.Sleep(away)
				s.listed = []*client.Result{h.older, {Slot: h.newer.GetSlot(), State: client.CatchingUp}, {Slot: h.newer.GetSlot() + 100, State: client.Overdue}}
				r = run(t, config)
				for _, known := range []bool{false, true} {
					time.Sleep(time.Minute)
					if err := r.ReadPast(t.Context(), time.Time{}, config.Now()); (err == nil) != known || seen.Load() != known {
						t.Errorf("away for %v, the slot is known: %v, the order is seen: %v, and the answer is %v", away, known, seen.Load(), err)
					}
					s.with(func() { s.listed[1] = h.newer })
				}
				r.stop()
			}
		},
		"an absence that is pruned keeps nobody waiting for the past": func(t *testing.T, s *ticking) {
			config := s.config()
			config.Now, config.Seen, config.Earlier = s.trueTime, func([]*verify.Outcome) {}, func([]*verify.Outcome) {}
			s.listed = []*client.Result{h.older}
			s.until(h.older)
			r := run(t, config)
			r.finish(h.older)
			time.Sleep(5 * time.Second)
			r.stop()
			time.Sleep(time.Hour)
			s.listed, s.pruned = []*client.Result{{Slot: h.newer.GetSlot() + 100, State: client.Empty}}, true
			r = run(t, config)
			time.Sleep(time.Second)
			if err := r.ReadPast(t.Context(), time.Time{}, s.trueTime()); err != nil || r.PrunedBefore().IsZero() {
				t.Errorf("the answer is %v, and PrunedBefore gives %v", err, r.PrunedBefore())
			}
		},
		"slots that were read while all clocks were ahead are read again": func(t *testing.T, s *ticking) {
			config, seen := s.config(), new(atomic.Bool)
			config.Now = func() time.Time { return s.trueTime().Add(time.Duration(s.ownOff.Load())) }
			config.Seen = func(orders []*verify.Outcome) {
				if slices.ContainsFunc(orders, func(o *verify.Outcome) bool { return o.Slot == h.newer.GetSlot() }) {
					seen.Store(true)
				}
			}
			r := run(t, config)
			time.Sleep(time.Second)
			s.send(h.older)
			r.finish(h.older)
			s.with(func() { s.listed = []*client.Result{{Slot: h.newer.GetSlot(), State: client.CatchingUp, Unused: true}} })
			s.setClocks(4*time.Hour, 4*time.Hour)
			time.Sleep(5 * time.Minute) // Long enough for its place to be saved.
			r.stop()
			s.setClocks(0, 0)
			time.Sleep(time.Hour)
			s.listed = []*client.Result{h.newer}
			if run(t, config).wantNone(time.Minute); !seen.Load() {
				t.Error("the order from its absence is not seen")
			}
		},
		"a new state file is given the orders from before it, once all their slots are known": func(t *testing.T, s *ticking) {
			time.Sleep(time.Hour)
			s.listed = []*client.Result{h.older, {Slot: h.newer.GetSlot(), State: client.CatchingUp}}
			config, earlier := s.config(), make(chan int, 8)
			config.Now, config.Seen, config.Earlier = s.trueTime, func([]*verify.Outcome) {}, func(orders []*verify.Outcome) { earlier <- len(orders) }
			r := run(t, config)
			r.wantNone(time.Minute)
			r.stop()
			r = run(t, config)
			if r.wantNone(time.Minute); r.KnowsEarlier() {
				t.Error("it has passed over a slot that is not known")
			}
			s.with(func() { s.listed[1] = h.newer })
			if r.wantNone(time.Minute); !r.KnowsEarlier() || len(earlier) != 1 || <-earlier != 2 {
				t.Error("it has not been given both orders")
			}
		},
		"a new state file remembers that earlier slots were pruned": func(t *testing.T, s *ticking) {
			time.Sleep(time.Hour)
			config := s.config()
			config.Now, config.Seen, config.Earlier, config.LostSeen = s.trueTime, func([]*verify.Outcome) {}, func([]*verify.Outcome) {}, true
			s.listed = []*client.Result{h.older}
			for _, c := range []struct{ pruned, lacks bool }{{false, false}, {true, true}, {false, true}} {
				s.with(func() { s.pruned = c.pruned })
				r := run(t, config)
				if r.wantNone(time.Minute); !r.KnowsEarlier() || r.PrunedBefore().IsZero() == c.lacks {
					t.Errorf("%+v: PrunedBefore gives %v", c, r.PrunedBefore())
				}
				r.stop()
			}
		},
		"an absence whose slots are pruned is remembered": func(t *testing.T, s *ticking) {
			config := s.config()
			config.Now, config.Seen = s.trueTime, func([]*verify.Outcome) {}
			r := run(t, config)
			time.Sleep(time.Second)
			s.send(h.older)
			r.finish(h.older)
			r.stop()
			time.Sleep(time.Hour)
			s.listed = []*client.Result{{Slot: h.newer.GetSlot(), State: client.Archived}}
			r = run(t, config)
			r.wantNone(time.Minute)
			if opened := h.newer.GetMotion().GetOpened().AsTime(); !r.PrunedBefore().After(opened) || r.PrunedBefore().After(opened.Add(time.Second)) {
				t.Errorf("PrunedBefore gives %v", r.PrunedBefore())
			}
		},
		"slots that were read between two absences are not taken for unread once they are pruned": func(t *testing.T, s *ticking) {
			config := s.config()
			config.Now, config.Seen, config.Earlier = s.trueTime, func([]*verify.Outcome) {}, func([]*verify.Outcome) {}
			s.listed = []*client.Result{h.older}
			s.until(h.older)
			r := run(t, config)
			r.finish(h.older)
			time.Sleep(5 * time.Second)
			var first time.Time
			for _, listed := range [][]*client.Result{
				{{Slot: h.older.GetSlot() + 100, State: client.Empty}},
				{{Slot: h.older.GetSlot() + 500, State: client.Empty}},
				{{Slot: h.older.GetSlot() + 700, State: client.Empty}, {Slot: h.older.GetSlot() + 45_000, State: client.Overdue}},
			} {
				r.stop()
				time.Sleep(time.Hour)
				s.listed, s.pruned = listed, true
				r = run(t, config)
				time.Sleep(time.Minute)
				if first.IsZero() {
					first = r.PrunedBefore()
				}
				if err := r.ReadPast(t.Context(), time.Time{}, s.trueTime()); err != nil || first.IsZero() || !r.PrunedBefore().Equal(first) {
					t.Errorf("the answer is %v, and PrunedBefore has gone from %v to %v", err, first, r.PrunedBefore())
				}
				if r.Current(t.Context(), h.older.GetMotion().GetOpened().AsTime()) == nil {
					t.Error("the pruned slots of the first absence pass for known")
				}
			}
			r.stop()
			time.Sleep(time.Hour)
			s.listed = []*client.Result{{Slot: h.older.GetSlot() + 63_000, State: client.Empty}}
			r = run(t, config)
			if time.Sleep(time.Minute); r.PrunedBefore().Sub(first) < 3*time.Hour {
				t.Errorf("slots of the last absence are pruned, and PrunedBefore gives %v", r.PrunedBefore())
			}
		},
		"pruned slots that could still hold an order in force are remembered, unless they were read": func(t *testing.T, s *ticking) {
			for _, read := range []bool{false, true} {
				config, began := s.config(), time.Now()
				config.Now = func() time.Time { return h.older.GetMotion().GetOpened().AsTime().Add(time.Since(began)) }
				config.Seen, config.Earlier, config.State = func([]*verify.Outcome) {}, func([]*verify.Outcome) {}, fmt.Sprint(config.State, read)
				s.hostClock, s.listed = config.Now, []*client.Result{h.older}
				r := run(t, config)
				r.finish(h.older)
				if read {
					s.with(func() { s.listed = []*client.Result{h.older, h.newer} })
					time.Sleep(70 * time.Second)
				}
				time.Sleep(time.Second)
				r.stop()
				time.Sleep(30 * time.Second)
				s.listed = []*client.Result{{Slot: h.older.GetSlot(), State: client.Archived}, {Slot: h.newer.GetSlot(), State: client.Archived}}
				r = run(t, config)
				if err := r.ReadPast(t.Context(), time.Time{}, config.Now()); err != nil || r.PrunedBefore().IsZero() != read {
					t.Errorf("they were read: %v, the answer is %v, and PrunedBefore gives %v", read, err, r.PrunedBefore())
				}
				r.stop()
			}
		},
		"slots that were followed hide nothing when they are pruned, unless the cursor has a gap": func(t *testing.T, s *ticking) {
			for _, err := range []error{nil, client.ErrGap} {
				config, began := s.config(), time.Now()
				config.Now = func() time.Time { return h.older.GetMotion().GetOpened().AsTime().Add(time.Since(began)) }
				config.Host, config.Seen, config.State = gapped{s.script, err}, func([]*verify.Outcome) {}, fmt.Sprint(config.State, err == nil)
				s.hostClock, s.listed = config.Now, []*client.Result{h.older}
				r := run(t, config)
				r.finish(h.older)
				time.Sleep(10 * time.Second)
				s.with(func() { s.listed = []*client.Result{{Slot: h.older.GetSlot() + 100, State: client.Archived}} })
				if time.Sleep(time.Minute); r.PrunedBefore().IsZero() != (err == nil) {
					t.Errorf("the cursor gives %v, and PrunedBefore %v", err, r.PrunedBefore())
				}
				r.stop()
			}
		},
		"slots that were read and then soon pass out of force do not join the backlog": func(t *testing.T, s *ticking) {
			config, began := s.config(), time.Now()
			config.Now = func() time.Time {
				return h.older.GetMotion().GetOpened().AsTime().Add(20*time.Second + time.Since(began) + time.Duration(s.ownOff.Load()))
			}
			config.Seen, s.hostClock, s.listed, s.takes = func([]*verify.Outcome) {}, config.Now, []*client.Result{h.older}, time.Millisecond
			r := run(t, config)
			r.finish(h.older)
			time.Sleep(10 * time.Second)
			s.with(func() { s.listed = []*client.Result{{Slot: h.older.GetSlot() + 50, State: client.Archived}} })
			s.ownOff.Store(int64(6 * time.Minute))
			if time.Sleep(time.Minute); !r.PrunedBefore().IsZero() {
				t.Errorf("PrunedBefore gives %v", r.PrunedBefore())
			}
		},
		"all orders can be known since before the first slot": func(t *testing.T, s *ticking) {
			if err := s.start().Current(t.Context(), time.Unix(0, 0)); err != nil {
				t.Error(err)
			}
		},
		"a program that has lost its record is given the earlier orders again": func(t *testing.T, s *ticking) {
			r := s.start()
			s.send(h.older)
			r.finish(h.older)
			r.stop()
			time.Sleep(time.Hour)
			s.listed = []*client.Result{h.older}
			config, earlier := s.config(), make(chan int, 8)
			config.Now, config.Seen, config.Earlier = s.trueTime, func([]*verify.Outcome) {}, func(orders []*verify.Outcome) { earlier <- len(orders) }
			for _, config.LostSeen = range []bool{false, false, true} {
				earlier = make(chan int, 8)
				r = run(t, config)
				r.wantNone(time.Minute)
				r.stop()
			}
			if len(earlier) != 1 {
				t.Error("it is not")
			}
		},
		"a new state file does not wait for a slot that is stranded": func(t *testing.T, s *ticking) {
			time.Sleep(time.Hour)
			s.listed = []*client.Result{h.older, {Slot: h.newer.GetSlot(), State: client.CatchingUp, Stranded: true}}
			config := s.config()
			config.Now, config.Seen, config.Earlier = s.trueTime, func([]*verify.Outcome) {}, func([]*verify.Outcome) {}
			r := run(t, config)
			if r.wantNone(time.Minute); !r.KnowsEarlier() {
				t.Error("it does")
			}
		},
		"a new state file is given them though no quorum says where the history begins": func(t *testing.T, s *ticking) {
			time.Sleep(time.Hour)
			s.listed, s.takes = []*client.Result{h.older}, 200*time.Millisecond
			s.noOldest.Store(true)
			config, earlier := s.config(), make(chan int, 8)
			config.Now, config.Seen, config.Earlier = s.trueTime, func([]*verify.Outcome) {}, func(orders []*verify.Outcome) { earlier <- len(orders) }
			r := run(t, config)
			if r.wantNone(time.Minute); len(earlier) != 1 {
				t.Error("it is not")
			}
			s.noOldest.Store(false)
			if r.wantNone(time.Minute); !r.KnowsEarlier() {
				t.Error("it reads on, though a quorum has said so since")
			}
		},
		"a new state file asks again soon where the history begins": func(t *testing.T, s *ticking) {
			time.Sleep(time.Hour)
			s.listed, s.takes = []*client.Result{h.older}, 20*time.Millisecond
			s.noOldest.Store(true)
			config := s.config()
			config.Now, config.Seen, config.Earlier = s.trueTime, func([]*verify.Outcome) {}, func([]*verify.Outcome) {}
			r := run(t, config)
			r.wantNone(time.Second)
			s.noOldest.Store(false)
			if r.wantNone(4 * time.Second); !r.KnowsEarlier() {
				t.Error("it reads on, though a quorum would say so now")
			}
		},
		"an order in line is recorded with the end of the one before it, and is not marked for that": func(t *testing.T, s *ticking) {
			r := s.start()
			s.until(h.newer)
			s.send(h.older)
			r.begin(h.older)
			s.send(h.newer)
			synctest.Wait()
			s.readsStall = true // It keeps the next order from its action for a moment.
			r.answer <- nil
			synctest.Wait()
			if state := string(tooltest.Must(os.ReadFile(s.state))); !strings.Contains(state, `"closed":true`) || !strings.Contains(state, `"begun"`) {
				t.Errorf("the file holds %s", state)
			}
			r.finish(h.newer)
		},
		"a stop leaves the order in line as one that has not begun": func(t *testing.T, s *ticking) {
			r := s.start()
			s.until(h.newer)
			s.send(h.older)
			r.begin(h.older)
			s.send(h.newer)
			synctest.Wait()
			s.readsStall = true
			r.answer <- nil
			synctest.Wait()
			r.stop()
			time.Sleep(10 * time.Second)
			s.readsStall, s.stalls, s.latest = false, true, h.newer
			if order := s.start().begin(h.newer); !order.Unsure {
				t.Errorf("got %+v", order)
			}
		},
		"a state file that has no backlog is read on from its last order": func(t *testing.T, s *ticking) {
			r := s.start()
			s.send(h.older)
			r.finish(h.older)
			r.stop()
			time.Sleep(time.Hour)
			s.listed = []*client.Result{h.newer}
			config, seen := s.config(), make(chan uint64, 1)
			config.Now, config.Seen = s.trueTime, func(orders []*verify.Outcome) { seen <- orders[0].Slot }
			run(t, config).wantNone(time.Minute)
			if len(seen) == 0 || <-seen != h.newer.GetSlot() {
				t.Error("the order from its absence is not seen")
			}
		},
		"a manifest that lowers the cap ends an unfinished order": func(t *testing.T, s *ticking) {
			r := s.start()
			s.send(h.older)
			r.begin(h.older)
			draft := h.first.Latest().Next(h.now, "a lower cap")
			draft.Authorities[0].MaxValidity = time.Second
			draft.SetTerms(h.first.Latest())
			draft.Sign(keys.Standard.NewSigner(h.operator.Signing))
			s.with(func() { s.manifests = tooltest.Must(h.first.Extend(draft.Encode())).Files() })
			time.Sleep(10 * time.Second)
			r.answer <- errJammed
			r.wantNone(5 * time.Second)
			if len(r.lapsed) != 1 {
				t.Errorf("%d reports", len(r.lapsed))
			}
		},
		"a host that joins the electorate is asked for orders while the handover waits": func(t *testing.T, s *ticking) {
			draft := h.first.Latest().Next(h.older.GetMotion().GetOpened().AsTime().Add(-time.Second), "e joins")
			draft.Authorities[0].Voters = append(slices.Clone(draft.Authorities[0].Voters), 4)
			draft.SetTerms(h.first.Latest())
			draft.Sign(keys.Standard.NewSigner(h.operator.Signing))
			s.host, s.manifests = "e", tooltest.Must(h.first.Extend(draft.Encode())).Files()
			r := s.start()
			s.until(h.newer)
			time.Sleep(3 * time.Second)
			asked := 0
			s.with(func() { asked = s.listings })
			r.wantNone(2 * time.Second)
			s.with(func() {
				if s.listings == asked {
					t.Error("it waits for reports that will not come")
				}
			})
		},
		"a manifest is taken though no round follows": func(t *testing.T, s *ticking) {
			r := s.start()
			s.with(func() { s.manifests = h.second.Files() })
			time.Sleep(3 * time.Second)
			s.with(func() { s.manifests = h.first.Files() })
			time.Sleep(3 * time.Second)
			if _, refusal := r.Trouble(); refusal == nil {
				t.Error("the host has taken it back to the first manifest")
			}
		},
		"a term that has been seen to begin is not forgotten": func(t *testing.T, s *ticking) {
			s.manifests = h.second.Files()
			for _, waits := range []bool{true, false} {
				r := s.start()
				if got := r.HandoverWaits() > 0; got != waits {
					t.Errorf("the handover waits: %v", got)
				}
				s.until(h.renewed)
				s.send(h.renewed, h.renewed)
				r.stop()
			}
		},
		"a saved result that cannot be judged is trouble until it can": func(t *testing.T, s *ticking) {
			r := s.start()
			s.until(h.renewed)
			s.send(h.renewed)
			for _, want := range []int{1, 0} {
				time.Sleep(3 * time.Second)
				if results, _ := r.Trouble(); len(results) != want {
					t.Errorf("%d results are trouble, want %d", len(results), want)
				}
				s.with(func() { s.manifests = h.second.Files() })
			}
		},
		"a replaced operator signs no way on from the manifest that replaced him": func(t *testing.T, s *ticking) {
			old, successor := keys.Standard.NewSigner(h.operator.Signing), keys.Standard.NewSigner(keys.NewSecret().Signing)
			draft := h.first.Latest().Next(h.now, "a new operator")
			draft.Operators = []keys.Public{successor.Public()}
			draft.Sign(old)
			draft.Sign(successor)
			replaced := tooltest.Must(h.first.Extend(draft.Encode()))
			// His manifest names the true second as its parent, and has the history of one that changed no operator.
			parent := *h.second.Latest()
			parent.Hash = replaced.Latest().Hash
			forged := parent.Next(h.now.Add(time.Second), "forged")
			forged.Sign(old)
			files := append(replaced.Files(), forged.Encode())
			tooltest.Must(manifest.NewChain(keys.Standard, files...)) // The identity alone does not show it up.

			s.manifests = replaced.Files()
			r := s.start()
			s.with(func() { s.manifests = files })
			time.Sleep(3 * time.Second)
			if _, refusal := r.Trouble(); refusal == nil {
				t.Error("the forged manifest is taken")
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				test(t, newTicking(t, h))
			})
		})
	}
}
