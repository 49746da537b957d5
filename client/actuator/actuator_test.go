package actuator_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/client/actuator"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// disguised is a result in which the host lies about all but the evidence.
func disguised(evidence []byte) *client.Result {
	return &client.Result{Authority: "main", Slot: 1, State: client.Saved, Winner: "shed", Evidence: evidence}
}

func TestPromisesHoldAgainstAHostThatLies(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	h := loadHistory(t)
	for name, test := range map[string]func(*testing.T, *script){
		"an order that expired unseen is reported, before the actuator says that it has caught up": func(t *testing.T, s *script) {
			s.listed = []*client.Result{h.older, h.newer, h.brief}
			s.now = h.now.Add(2 * time.Minute)
			config, told := s.config(), make(chan string, 8)
			config.Missed = func(o actuator.Order) { told <- fmt.Sprint(o.Slot, o.Superseded) }
			config.CaughtUp = func() { told <- "caught up" }
			r := run(t, config)
			for _, want := range []string{fmt.Sprint(h.older.GetSlot(), true), fmt.Sprint(h.newer.GetSlot(), true), fmt.Sprint(h.brief.GetSlot(), false), "caught up"} {
				select {
				case got := <-told:
					if got != want {
						t.Fatalf("got %s, want %s", got, want)
					}
				case <-time.After(r.patience):
					t.Fatalf("it never told of %s", want)
				}
			}
			s.send(h.last)
			r.finish(h.last)
		},
		"only its authority's verified tallies in force are orders": func(t *testing.T, s *script) {
			forged := bytes.Replace(h.older.GetEvidence(), []byte("feeder 7"), []byte("feeder 1"), 1)
			r := run(t, s.config())
			s.send(disguised(nil), disguised(forged), disguised(h.other.GetEvidence()), disguised(h.brief.GetEvidence()), h.last)
			r.finish(h.last)
		},
		"an order saved just before the start does not wait for a listing": func(t *testing.T, s *script) {
			s.stalls, s.latest = true, h.last
			r := run(t, s.config())
			r.finish(h.last)
		},
		"an order that an overdue round follows does not wait for a listing": func(t *testing.T, s *script) {
			s.stalls, s.listed, s.latest = true, []*client.Result{h.last}, &client.Result{Slot: h.last.GetSlot() + 1, State: client.Overdue}
			run(t, s.config()).finish(h.last)
		},
		"an order that cannot be judged yet does not wait for a listing": func(t *testing.T, s *script) {
			s.stalls = true
			r := run(t, s.config())
			s.send(h.renewed, h.last)
			r.finish(h.last)
			s.with(func() { s.manifests = h.second.Files() })
			r.finish(h.renewed)
		},
		"a first start finds the orders in force, and knows which are superseded": func(t *testing.T, s *script) {
			s.listed = []*client.Result{h.older, h.elsewhere, h.newer}
			r := run(t, s.config())
			r.finish(h.older, "superseded")
			r.finish(h.elsewhere)
			r.finish(h.newer)
		},
		"a start while a handover waits finds the orders from before the manifest": func(t *testing.T, s *script) {
			s.manifests, s.listed = h.fork.Files(), []*client.Result{h.older, h.newer}
			r := run(t, s.config())
			r.finish(h.older, "superseded")
			r.finish(h.newer)
		},
		"an order that has expired unseen still supersedes": func(t *testing.T, s *script) {
			s.listed = []*client.Result{h.older, h.brief}
			run(t, s.config()).finish(h.older, "superseded")
		},
		"an overdue slot holds up nothing, and its late order is superseded even after a restart": func(t *testing.T, s *script) {
			s.listed = []*client.Result{{Slot: h.older.GetSlot(), State: client.Overdue}, h.newer}
			r := run(t, s.config())
			r.finish(h.newer)
			r.stop()
			s.listed, s.listings = s.listed[:1], 0
			r = run(t, s.config())
			s.await("a reading", func() bool { return s.listings > 3 })
			s.with(func() { s.listed[0] = h.older })
			r.finish(h.older, "superseded")
		},
		"a replay repeats nothing, whatever the clock says": func(t *testing.T, s *script) {
			r := run(t, s.config())
			s.send(h.older)
			r.finish(h.older)
			s.send(h.older, disguised(h.older.GetEvidence()), h.elsewhere)
			r.finish(h.elsewhere)
			s.with(func() { s.now = h.now.Add(3 * time.Minute) })
			s.send(h.last)
			r.finish(h.last)
			r.stop()
			s.now, s.listed = h.now, []*client.Result{h.older, h.elsewhere}
			r = run(t, s.config())
			s.send(disguised(h.older.GetEvidence()), h.newer)
			if last := r.finish(h.newer).Last; last.Slot != h.older.GetSlot() {
				t.Errorf("the order before it was %+v", last)
			}
		},
		"a finished order is not reported as missed": func(t *testing.T, s *script) {
			s.listed = []*client.Result{h.older}
			config := s.config()
			config.Missed = func(o actuator.Order) { t.Errorf("the finished order %s is reported", o.ID) }
			r := run(t, config)
			r.finish(h.older)
			r.wantNone(time.Second)
			r.stop()
			run(t, config).wantNone(time.Minute)
		},
		"an order that an older copy of the state file lacks, or a lost one, comes with a mark": func(t *testing.T, s *script) {
			r := run(t, s.config())
			s.send(h.older)
			r.finish(h.older)
			r.stop()
			old := tooltest.Must(os.ReadFile(s.state))
			r = run(t, s.config())
			s.send(h.elsewhere)
			r.finish(h.elsewhere)
			r.stop()
			s.listed = []*client.Result{h.elsewhere}
			restore := func() error { return os.WriteFile(s.state, old, 0o600) }
			for _, spoil := range []func() error{restore, func() error { return os.Remove(s.state) }} {
				s.now = h.elsewhere.GetExpires().AsTime().Add(-30 * time.Second)
				tooltest.Must(0, spoil())
				r = run(t, s.config())
				r.finish(h.elsewhere, "interrupted")
				r.stop()
			}
		},
		"a slow clock hands over no order after its true expiry": func(t *testing.T, _ *script) {
			for slow, inTime := range map[time.Duration]bool{20 * time.Second: true, 2 * time.Minute: false} {
				s, began, missed := newScript(t, h.first, h.now), time.Now(), make(chan actuator.Order, 8)
				s.listed = []*client.Result{h.older}
				config := s.config()
				config.Now = func() time.Time { return h.older.GetMotion().GetOpened().AsTime().Add(time.Since(began) - slow) }
				config.Missed = func(o actuator.Order) { missed <- o }
				r := run(t, config)
				s.send(h.older)
				time.Sleep(slow + 30*time.Second)
				select {
				case o := <-r.orders:
					if !inTime || o.Expires.After(h.older.GetExpires().AsTime().Add(-slow)) {
						t.Errorf("%v slow, it hands over an order that ends at %v", slow, o.Expires)
					}
				case o := <-missed:
					if inTime || o.Expires.After(config.Now()) {
						t.Errorf("%v slow, it reports an order that ends at %v as missed", slow, o.Expires)
					}
				}
				s.await("an error", func() bool { return bytes.Contains(s.logged, []byte("dated ahead")) })
			}
		},
		"a crash in mid-action hands the order back, though the host no longer shows it": func(t *testing.T, s *script) {
			r := run(t, s.config())
			s.send(h.older)
			r.begin(h.older)
			r.stop()
			if order := run(t, s.config()).finish(h.older, "interrupted"); order.Winner != "shed" || string(order.Body) != "feeder 7" {
				t.Errorf("it came back as %+v", order.Outcome)
			}
		},
		"an interrupted order is known to be superseded by one that came during the crash": func(t *testing.T, s *script) {
			r := run(t, s.config())
			s.send(h.older)
			r.begin(h.older)
			r.stop()
			s.listed = []*client.Result{h.older, h.brief}
			run(t, s.config()).finish(h.older, "interrupted", "superseded")
		},
		"an interrupted order that has expired is reported once, and not acted on": func(t *testing.T, s *script) {
			r := run(t, s.config())
			s.send(h.older)
			r.begin(h.older)
			for _, want := range []int{1, 0} {
				r.stop()
				s.now = h.now.Add(2 * time.Minute)
				r = run(t, s.config())
				s.send(h.last)
				if want == 1 {
					r.begin(h.last)
				} else {
					r.finish(h.last, "interrupted")
				}
				if len(r.lapsed) != want {
					t.Errorf("%d reports, want %d", len(r.lapsed), want)
				}
			}
		},
		"a failing action is tried again, and blocks no other": func(t *testing.T, s *script) {
			r := run(t, s.config())
			s.send(h.older)
			r.begin(h.older)
			s.send(h.elsewhere, h.elsewhere)
			r.answer <- errors.New("the breaker is stuck")
			r.finish(h.elsewhere)
			r.finish(h.older, "interrupted")
		},
		"an order waits for its time, and supersedes nothing until then": func(t *testing.T, s *script) {
			s.now = h.newer.GetInForceFrom().AsTime().Add(-time.Millisecond)
			r := run(t, s.config())
			s.send(h.newer, h.older)
			r.finish(h.older)
			s.send(h.elsewhere)
			r.finish(h.elsewhere)
			s.with(func() { s.now = h.now })
			r.finish(h.newer)
		},
		"a late order is superseded though the clock has been set back": func(t *testing.T, s *script) {
			r := run(t, s.config())
			s.send(h.newer)
			r.finish(h.newer)
			r.stop()
			s.now = h.newer.GetInForceFrom().AsTime().Add(-time.Millisecond)
			r = run(t, s.config())
			s.send(h.older)
			r.finish(h.older, "superseded")
		},
		"a round that is dated ahead supersedes those that its opener knew of": func(t *testing.T, s *script) {
			s.now, s.stalls = h.newer.GetInForceFrom().AsTime().Add(-time.Millisecond), true
			s.listed = h.rounds
			r := run(t, s.config())
			s.send(h.newer, h.older)
			r.finish(h.older, "superseded")
		},
		"an order that a fast clock took for expired comes when the clock is right": func(t *testing.T, s *script) {
			s.host, s.now, s.listed = "e", h.now.Add(2*time.Minute), []*client.Result{h.older, h.last}
			r := run(t, s.config())
			r.finish(h.last)
			s.with(func() { s.now = h.now })
			r.finish(h.older)
		},
		"a new term's order loads the manifests, and no older chain or fork is taken after it": func(t *testing.T, s *script) {
			s.listed = []*client.Result{h.renewed}
			r := run(t, s.config())
			s.await("a second look at the manifests", func() bool { return s.loads > 1 })
			s.with(func() { s.manifests = h.second.Files() })
			r.finish(h.renewed)
			for _, chain := range []*manifest.Chain{h.first, h.fork} {
				r.stop()
				s.manifests, s.logged = chain.Files(), nil
				r = run(t, s.config())
				s.await("the refusal", func() bool { return bytes.Contains(s.logged, []byte("lacks manifest 2")) })
			}
		},
		"unjudgeable evidence cannot make it load manifests without pause": func(t *testing.T, s *script) {
			run(t, s.config())
			began := time.Now()
			for range 50 {
				s.send(h.renewed)
			}
			s.with(func() {
				if most := 2 + int(time.Since(began)/(500*time.Millisecond)); s.loads > most {
					t.Errorf("%d loads, want at most %d", s.loads, most)
				}
			})
		},
		"an order that the host never reports is found by reading, which is rare": func(t *testing.T, s *script) {
			s.now = h.older.GetMotion().GetOpened().AsTime().Add(-time.Second)
			r := run(t, s.config())
			time.Sleep(20 * time.Second)
			s.with(func() {
				if s.listings > 4 {
					t.Errorf("%d listings of an idle authority's 1,500 slots", s.listings)
				}
				s.now, s.listed = h.now, []*client.Result{h.older}
			})
			r.finish(h.older)
		},
		"an order from the host's absence is found as soon as the host is back": func(t *testing.T, s *script) {
			s.now = h.older.GetMotion().GetOpened().AsTime().Add(-time.Second)
			r := run(t, s.config())
			r.wantNone(2 * time.Second)
			s.with(func() { s.now, s.listed = h.now, []*client.Result{h.older} })
			s.send(nil)
			r.patience = 2 * time.Second
			r.finish(h.older)
		},
		"a first start says what is wrong with its settings": func(t *testing.T, s *script) {
			for want, change := range map[string]func(*actuator.Config){
				"not the trusted":          func(c *actuator.Config) { c.Network = strings.Repeat("ab", 32) },
				`has no authority "north"`: func(c *actuator.Config) { c.Authority = "north" },
			} {
				config := s.config()
				config.State = filepath.Join(t.TempDir(), "orders")
				change(&config)
				a := tooltest.Must(actuator.Open(config))
				if err := errors.Join(a.Run(hosttest.Context(t), nil), a.Close()); err == nil || !strings.Contains(err.Error(), want) {
					t.Errorf("got %v, want %q", err, want)
				}
			}
		},
		"no order is handed over that cannot be recorded": func(t *testing.T, s *script) {
			r := run(t, s.config())
			s.send(h.older)
			r.finish(h.older)
			r.stop()
			s.listed = []*client.Result{h.last}
			a := tooltest.Must(actuator.Open(s.config()))
			tooltest.Must(0, os.Mkdir(s.state+".new", 0o700))
			err := a.Run(hosttest.Context(t), func(context.Context, actuator.Order) error {
				t.Error("it acted")
				return nil
			})
			if _, ok := errors.AsType[*os.PathError](errors.Join(err, a.Close())); !ok {
				t.Errorf("got %v", err)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { test(t, newScript(t, h.first, h.now)) })
		})
	}
}

func TestAmountIsAnOrderOnlyWithTheProgramsOwnSteps(t *testing.T) {
	t.Parallel()
	h := loadHistory(t)
	for _, steps := range []func([]byte) []string{nil, func([]byte) []string { return ownSteps }} {
		synctest.Test(t, func(t *testing.T) {
			s := newScript(t, h.first, h.last.GetMotion().GetOpened().AsTime())
			config := s.config()
			config.Steps = steps
			r := run(t, config)
			s.send(h.foreignAmount, h.amount, h.last)
			if steps != nil {
				r.finish(h.amount)
			}
			r.finish(h.last)
			s.await("a warning", func() bool { return bytes.Contains(s.logged, []byte("an amount is no order")) })
		})
	}
}

func TestNoOrderIsMissedWhenTheHostComesBackWithAnyDisk(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		m := startMesh(t, hosttest.Deadline)
		start := func(agent string) *running {
			r := run(t, actuator.Config{
				Host: m.Agent(agent), Network: m.Chain.Latest().NetworkID().String(), Authority: "main",
				State: filepath.Join(t.TempDir(), "orders"), Log: slog.New(slog.DiscardHandler),
			})
			r.patience = 2 * hosttest.WaitLimit
			return r
		}
		restore := m.Backup("d")
		before := decide(t, m, "main", "before", "before", 5*time.Minute)
		voter, outsider := start("d"), start("e")
		voter.finish(before)
		outsider.finish(before)
		for disk, comeBack := range map[string]func(){"intact": func() { m.Start("d") }, "old": restore, "empty": func() { m.Wipe("d"); m.Start("d") }} {
			m.Stop("d")
			missed := decide(t, m, "main", disk, disk, 5*time.Minute)
			comeBack()
			voter.finish(missed)
			outsider.finish(missed)
		}
	})
}
