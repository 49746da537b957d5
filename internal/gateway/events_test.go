package gateway

import (
	"context"
	"os"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	"github.com/quarantine-mesh/qmesh/verify"
)

func TestProposalOrdersOnlyWhatItWasMadeFor(t *testing.T) {
	var id string
	for _, tables := range []string{breakerTables, strings.Replace(breakerTables, "propose =", "#", 1)} {
		onBench(t, tables, func(b *bench) {
			q := b.g.questions["breaker"]
			if q.propose != nil {
				id = q.newID()
			}
			for id, want := range map[string]string{id: "hold", "by an operator": "close"} {
				wantVote(t, b.g, &client.Motion{Authority: "main", Id: id, Body: []byte(q.name), Options: q.options, Deadline: timestamppb.Now(), Expires: timestamppb.Now()}, want)
			}
			o := b.outcome("breaker", "close", false)
			o.ID = id
			b.give(o)
			b.want(second, "", "")
			b.set("frequency", 48.5)
			b.wantAsked(second, map[bool]string{true: "breaker"}[q.propose != nil])
			o.Winner = "open"
			b.give(o)
			b.want(second, "a=1", "")
		})
	}
}

func TestSagThatDeepensIsAskedAboutAgainAndNothingIsTakenBack(t *testing.T) {
	onBench(t, shedTables, func(b *bench) {
		b.set("frequency", 49.3)
		b.wantAsked(second/2, "")
		b.wantAsked(second/2, "shed")
		b.automatic("shed", "30")
		b.automatic("shed", "30") // Another gateway asked at the same moment.
		b.want(second, "a=1 topic=30", unconfirmed)
		b.set("frequency", 48.5)
		b.wantAsked(second, "shed")
		b.automatic("shed", "30") // The other meters have not got there yet.
		b.wantAsked(4*second, "")
		b.wantAsked(second, "shed")
		b.automatic("shed", "60")
		b.automatic("shed", "30")
		b.want(second, "b=1 topic=60", unconfirmed)
		b.restart()
		b.wantAsked(defaultRepeatAfter-time.Minute, "")
		b.wantAsked(time.Minute+second, "shed")
	})
}

func TestProposalLowersNoAmountThatIsStillInEffect(t *testing.T) {
	onBench(t, strings.Replace(shedTables, `"topic"`, `"amount"`, 1), func(b *bench) {
		b.automatic("shed", "60")
		b.want(time.Minute, "a=1 amount=60 b=1", "")
		b.automatic("shed", "30")
		b.want(time.Minute, "a=1", "")
		b.order("shed", "10")
		b.want(time.Minute, "amount=10", "")
	})
}

func TestValueThatHoversAtAThresholdFloodsNothing(t *testing.T) {
	onBench(t, shedTables, func(b *bench) {
		for _, hertz := range []float64{48.9, 49.1, 48.9, 49.6, 48.9} {
			b.set("frequency", hertz)
			time.Sleep(second)
		}
		b.wantAsked(0, "shed")
	})
}

func TestSagJustAfterARestoreIsAskedAboutAtOnce(t *testing.T) {
	for tables, orders := range map[string][4]string{restoreTables: {"shed", "30", "restore", "restore"}, breakerTables: {"breaker", "open", "breaker", "close"}} {
		onBench(t, tables, func(b *bench) {
			for range 2 {
				b.set("frequency", 49.3)
				b.wantAsked(second, orders[0])
				b.automatic(orders[0], orders[1])
				b.set("frequency", 49.8)
				time.Sleep(second)
				b.order(orders[2], orders[3])
			}
			if got := strings.Join(b.commands, " "); strings.Count(got, "a=1") != 2 || strings.Count(got, "a=0") != 2 {
				t.Errorf("the commands are %s", got)
			}
		})
	}
}

func TestGatewayRestoresOnceAndOnlyWhatAGatewayHasShed(t *testing.T) {
	onBench(t, restoreTables, func(b *bench) {
		b.wantAsked(time.Minute, "")
		b.automatic("shed", "30")
		b.want(4*second, "a=1 topic=30", unconfirmed)
		b.wantAsked(0, "")
		b.wantAsked(2*second, "restore")
		b.automatic("restore", "restore")
		b.want(second, "a=0", unconfirmed) // No row restores the topic.
		b.set("a", 1)                      // Its protection trips it.
		b.automatic("restore", "restore")
		b.want(time.Minute, "", mismatched+" "+unconfirmed)
		b.wantAsked(2*defaultRepeatAfter, "")

		b.order("shed", "30")
		b.wantAsked(time.Minute, "")
		b.want(0, "a=1 topic=30", unconfirmed)
		b.automatic("restore", "restore")
		b.want(second, "", heldBack+" "+unconfirmed)
		b.order("restore", "restore")
		b.want(second, "a=0", unconfirmed)
	})
}

func TestOnlyAnUnbrokenRunOfGoodReadingsEndsAnEvent(t *testing.T) {
	onBench(t, breakerTables, func(b *bench) {
		b.automatic("breaker", "open")
		const good, low, unreadable = 50, 49, 0
		for _, step := range [][2]float64{{good, 9}, {low, 1}, {good, 9}, {unreadable, 20}, {good, 9}, {low, 1}, {good, 11}} {
			b.set("frequency", step[0])
			b.wantAsked(time.Duration(step[1])*second, "")
		}
		b.restart()
		b.set("frequency", low)
		b.wantAsked(second, "breaker")
	})
}

func TestEventsOfTheLastReleaseOpenAndHoldNoOrderBack(t *testing.T) {
	onBench(t, shedTables, func(b *bench) {
		b.stop()
		tooltest.Must(0, os.WriteFile(b.g.ledger.file.Path, []byte(`{"shed":{"slot":899610184,"from":"1999-12-31T23:59:50Z","expires":"2000-01-01T00:00:20Z","cleared":false}}`), 0o600))
		b.start()
		b.set("frequency", 48.5)
		b.wantAsked(second, "shed")
		b.automatic("shed", "60")
		b.want(second, "a=1 b=1 topic=60", unconfirmed)
	})
}

func TestProposalLowersNoAmountThatCannotBeRead(t *testing.T) {
	onBench(t, shedTables, func(b *bench) {
		b.automatic("shed", "60")
		b.want(2*watchFor, "a=1 b=1 topic=60", "")
		b.restart()
		for range 2 {
			b.automatic("shed", "30")
			b.want(5*second, "a=1", heldBack)
			time.Sleep(time.Minute)
		}
		b.automatic("shed", "60")
		b.want(time.Minute, "a=1 b=1 topic=60", unconfirmed)
		b.order("shed", "0")
		b.want(time.Minute, "topic=0", unconfirmed)
		b.automatic("shed", "30")
		b.want(time.Minute, "a=1 topic=30", unconfirmed)
	})
	for shows, commands := range map[float64]string{60: "", 0: "amount=20"} {
		onBench(t, strings.Replace(shedTables, `"topic"`, `"amount"`, 1), func(b *bench) {
			b.automatic("shed", "60")
			b.want(time.Minute, "a=1 amount=60 b=1", "")
			b.with(func() { b.unreadable, b.values["amount"] = errSilent, shows })
			b.automatic("shed", "20")
			b.want(5*second, "", heldBack)
			b.with(func() { b.unreadable = nil })
			b.want(5*second, commands, "")
		})
	}
}

func TestNoLaterEventRestoresWhatAnOperatorHasShed(t *testing.T) {
	for name, row := range map[string]string{
		"a breaker":             `at = "b", when = "restore", value = 0`,
		"an amount":             `at = "topic", when = "restore", value = 0`,
		"a closing coil, apart": `at = "close", when = "restore", value = 1`,
	} {
		t.Run(name, func(t *testing.T) {
			onBench(t, strings.Replace(restoreTables, `at = "a", when = "restore", value = 0`, row, 1), func(b *bench) {
				restored := func() (commands []string) {
					time.Sleep(5 * second)
					b.with(func() { b.commands = nil })
					b.automatic("restore", "restore")
					time.Sleep(time.Minute)
					b.with(func() { commands = b.commands })
					return commands
				}
				b.order("shed", "60")
				for _, amount := range []string{"30", "30", "100"} {
					time.Sleep(time.Minute)
					b.restart()
					b.automatic("shed", amount)
					if commands := restored(); len(commands) > 0 {
						t.Errorf("after an event of %s MW, a gateway's proposal wrote %v", amount, commands)
					}
				}
				b.order("restore", "restore")
				time.Sleep(time.Minute)
				b.automatic("shed", "60")
				if commands := restored(); len(commands) != 1 {
					t.Errorf("once the operator had restored, the next restore wrote %v", commands)
				}
			})
		})
	}
}

func TestRestoreThatIsHeldBackLeavesAnOperatorsOrderToFinish(t *testing.T) {
	onBench(t, restoreTables, func(b *bench) {
		b.with(func() { b.answer = field.ErrNotSent })
		b.order("shed", "60")
		b.automatic("restore", "restore")
		b.want(5*second, "", missed)
		b.with(func() { b.answer = nil })
		b.want(5*second, "a=1 b=1 topic=60", heldBack+" "+unconfirmed)
	})
}

func TestOrderUnderClocksThatRanAheadHoldsNoProposalBack(t *testing.T) {
	onBench(t, breakerTables, func(b *bench) {
		o := b.outcome("breaker", "open", false)
		o.Opened, o.Expires = o.Opened.Add(time.Hour), o.Expires.Add(time.Hour)
		b.give(o)
		b.set("frequency", 49)
		b.wantAsked(second, "breaker")
	})
}

// stuckHost leaves its first round overdue for good, and saves the next.
type stuckHost struct{ ids []string }

func (*stuckHost) Describe(context.Context) (*client.Identity, error) {
	return &client.Identity{ProposesTo: []string{"main"}}, nil
}

func (h *stuckHost) Propose(_ context.Context, p *client.Proposal) (*client.Opening, error) {
	h.ids = append(h.ids, p.GetId())
	return &client.Opening{Slot: uint64(len(h.ids)), Deadline: timestamppb.New(time.Now().Add(2 * second))}, nil
}

func (h *stuckHost) Result(_ context.Context, _ string, slot uint64) (*client.Result, error) {
	if slot == 1 {
		return &client.Result{State: client.Overdue}, nil
	}
	return &client.Result{State: client.Saved, Motion: &client.Motion{Id: h.ids[slot-1]}}, nil
}

func TestRoundThatStaysOverdueIsGivenUpAndProposedAgain(t *testing.T) {
	onBench(t, shedTables, func(b *bench) {
		ctx, cancel := context.WithTimeout(b.t.Context(), 10*second)
		defer cancel()
		host := new(stuckHost)
		if err := b.g.ask(ctx, host, b.g.questions["shed"]); err != nil || ctx.Err() != nil || len(host.ids) != 2 {
			t.Errorf("it has proposed %q: %v, %v", host.ids, err, ctx.Err())
		}
	})
}

func TestGatewayThatCouldNotSeeTheCalmSendsTheNextEventsShed(t *testing.T) {
	blind := map[string]func(*bench){
		"dead meter": func(b *bench) {
			b.set("frequency", 0)
			time.Sleep(time.Minute)
		},
		"meter that is back": func(b *bench) {
			b.set("frequency", 0)
			time.Sleep(time.Minute)
			b.set("frequency", 49.3)
			time.Sleep(second)
		},
		"down": func(b *bench) {
			b.stop()
			time.Sleep(time.Minute)
			b.start()
		},
	}
	for name, calm := range blind {
		for _, row := range []string{`at = "topic"`, `at = "trip"`, `at = "trip", confirm = "none"`} {
			t.Run(name+", "+row, func(t *testing.T) {
				onBench(t, strings.Replace(breakerTables, `at = "a"`, row, 1), func(b *bench) {
					b.set("frequency", 49.3)
					b.automatic("breaker", "open")
					time.Sleep(5 * second)
					calm(b)
					b.automatic("breaker", "open")
					time.Sleep(5 * second)
					b.with(func() {
						if len(b.commands) != 2 {
							t.Errorf("for two events the commands are %v", b.commands)
						}
					})
				})
			})
		}
	}
}

func TestShortRestartInASagRepeatsNoPulse(t *testing.T) {
	for _, row := range []string{`at = "topic"`, `at = "trip"`, `at = "trip", confirm = "none"`} {
		onBench(t, strings.Replace(breakerTables, `at = "a"`, row, 1), func(b *bench) {
			b.set("frequency", 49.3)
			for range 3 {
				b.automatic("breaker", "open")
				time.Sleep(time.Minute)
				b.stop()
				time.Sleep(5 * second)
				b.start()
			}
			b.with(func() {
				if len(b.commands) != 1 {
					t.Errorf("with %s the commands of one event are %v", row, b.commands)
				}
			})
		})
	}
}

// The file is as version 3 wrote it: an event of 60 that was over, and then one of 30.
func TestUpgradeInASagStillAsksForMoreAsItDeepens(t *testing.T) {
	for _, validity := range []string{"00:00:30", "00:05:00"} {
		onBench(t, bothTables, func(b *bench) {
			b.stop()
			stored := strings.Replace(string(tooltest.Must(os.ReadFile("testdata/two-events-3.json"))), "00:00:30", validity, 1)
			tooltest.Must(0, os.WriteFile(b.g.ledger.file.Path, []byte(stored), 0o600))
			b.with(func() { b.values["a"], b.values["frequency"] = 1, 49.3 })
			time.Sleep(70 * second)
			b.start()
			b.wantAsked(5*second, "")
			b.set("frequency", 48.5)
			b.wantAsked(second, "shed")
		})
	}
}

func TestGatewayThatCatchesUpOnTwoEventsStillAsksForMore(t *testing.T) {
	onBench(t, strings.Replace(shedTables, `write =`, "#", 1), func(b *bench) {
		b.stop()
		first := b.outcome("shed", "60", false)
		time.Sleep(time.Minute)
		b.set("frequency", 48.5)
		b.start()
		b.g.enter([]*verify.Outcome{first, b.outcome("shed", "30", false)})
		b.wantAsked(second, "shed")
		b.automatic("shed", "60")
		b.wantAsked(time.Minute, "")
	})
}
