package gateway

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/step"
	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	"github.com/quarantine-mesh/qmesh/verify"
)

const (
	// The places in the bench's feeder table. Only the first is the bench's own.
	ours, theirs, hospital = 0, 1, 2

	// tabled is the bench's breaker as the feeder table gives it.
	tabled = `
		point."feeder/position" = { device = "cabinet", at = "position" }
		point."feeder/lockout" = { device = "cabinet", at = "lockout" }
		point."feeder/load" = { device = "cabinet", at = "mw" }
		[device.cabinet]
		protocol = "bench"
		address = "here"
		[breaker.feeder]
		device = "cabinet"
		trip = { at = "trip", value = 1 }
		close = { at = "shut", value = 1 }
		position = { point = "feeder/position", open = 1, closed = 0 }
		lockout = "feeder/lockout"
		load = "feeder/load"
		operations = "none"
	`
	// dualUse has the automatic shed switch it too.
	dualUse = tabled + shedHead + `open = [{ breaker = "feeder", at_least = 30 }]` + restoreHead + `close = [{ breaker = "feeder", when = "restore" }]`
)

func withTabledCounter(tables string) string {
	return `point."feeder/operations" = { device = "cabinet", at = "count" }` + strings.Replace(tables, `"none"`, `"feeder/operations"`, 1)
}

// sign gives the bench a new feeder table, with a change to its own row.
func (b *bench) sign(change func(*manifest.Feeder)) {
	body := &manifest.Body{
		Hosts:       []manifest.Host{{Name: "centre", Key: siteKey.Public()}},
		Agents:      []manifest.Agent{{Name: "chief"}, {Name: "site"}, {Name: "remote"}, {Name: "other"}},
		Authorities: []manifest.Authority{{Name: "main", Caps: manifest.Caps{MaxValidity: 24 * time.Hour}}},
		Issued:      time.Now(),
		Grants:      []manifest.Grant{{LimitKW: 30_000, AloneKW: 30_000, Rotation: time.Millisecond}},
		Feeders: []manifest.Feeder{
			{Name: "feeder", Gateways: []manifest.AgentID{1, 2}, Device: "cabinet", UsualKW: 4000, Ordered: true, UnderFrequency: true},
			{Name: "mill", Gateways: []manifest.AgentID{3}, UsualKW: 4000, Ordered: true},
			{Name: "hospital", Gateways: []manifest.AgentID{3}},
		},
	}
	for pair := range strings.FieldsSeq("address=here close=shut load=mw lockout=lockout position=position protocol=bench reads_open=1 trip=trip") {
		key, value, _ := strings.Cut(pair, "=")
		body.Feeders[ours].Points = append(body.Feeders[ours].Points, manifest.Point{Key: key, Value: value})
	}
	change(&body.Feeders[ours])
	b.table.Store(step.NewTable(body, "main"))
}

func onTable(t *testing.T, tables string, story func(*bench)) {
	t.Helper()
	onBench(t, tables, func(b *bench) {
		b.sign(func(*manifest.Feeder) {})
		story(b)
	})
}

// stepOf is a step of the chief's order number plan.
func (b *bench) stepOf(plan int64, open, keep []int) *verify.Outcome {
	time.Sleep(10 * time.Millisecond)
	slot := uint64(len(b.saved) + 1)
	s := step.Step{Order: step.Order{Given: plan, KW: 4000}, After: slot - 1, Open: open, Keep: keep}
	return &verify.Outcome{
		Authority: "main", Slot: slot, ID: fmt.Sprint("step/", slot), Body: s.Body(), Options: step.Options(), Opener: "centre", Proposer: "chief",
		Saved: true, Winner: step.Switch, Opened: time.Now(), Deadline: time.Now(), Expires: time.Now().Add(step.ValidFor),
	}
}

// stepAfter is a later step of the order that began with first. Its proposer knew no other.
func (b *bench) stepAfter(first *verify.Outcome, open, keep []int) *verify.Outcome {
	m, _ := first.Step()
	o := b.stepOf(0, nil, nil)
	o.Body = (&step.Step{Order: m.Order, Since: m.Began().UnixMilli(), After: m.Slot, Open: open, Keep: keep}).Body()
	return o
}

func (b *bench) rotate(open ...int) { b.give(b.stepOf(1, open, nil)) }
func (b *bench) renew(keep ...int)  { b.give(b.stepOf(1, nil, keep)) }

// releaseAnew tries a close again, as a dispatcher's host does.
func (b *bench) releaseAnew(plan int64) {
	b.give(b.stepOf(plan, nil, []int{ours, theirs}))
	b.give(b.stepOf(plan, nil, []int{theirs}))
}

// turnOff has a step open the breaker, and lets it expire.
func (b *bench) turnOff() {
	b.t.Helper()
	b.rotate(ours)
	b.want(time.Minute, "trip=1", "")
}

func (b *bench) voteOn(o *verify.Outcome) string {
	option, _ := b.g.choose(&client.Motion{ // It abstains with no option.
		Authority: o.Authority, Slot: o.Slot, Id: o.ID, Body: o.Body, Options: o.Options, Opener: o.Opener, Proposer: o.Proposer,
		Opened: timestamppb.New(o.Opened), Deadline: timestamppb.New(o.Deadline), Expires: timestamppb.New(o.Expires),
	})
	return option
}

func TestRotationOpensAFeederAndClosesItWithItsPermit(t *testing.T) {
	tooltest.Slow(t)
	tables := withTabledCounter(tabled)
	onBench(t, tables, func(b *bench) {
		b.sign(func(f *manifest.Feeder) {
			f.Points = append(f.Points, manifest.Point{Key: "operations", Value: "count"})
		})
		standby := b.addRemote(tables)
		for range 2 {
			b.turnOff()
			b.renew(ours)
			b.restart(second)
			b.want(time.Minute, "", "")
			b.rotate(theirs)
			b.want(time.Minute, "shut=1", "")
			standby.want(0, "", "")
		}
		if b.g.countAlarms()["differs"]+standby.g.countAlarms()["differs"] > 0 {
			t.Errorf("a file that was made from the table differs from it:\n%s", b.logged())
		}
	})
}

func TestRotationClosesNothingThatItDidNotOpen(t *testing.T) {
	tooltest.Slow(t)
	onTable(t, tabled, func(b *bench) {
		b.set("position", 1)
		b.rotate(theirs)
		b.want(time.Minute, "", "")
		b.rotate(ours)
		b.want(time.Minute, "", "")
		b.rotate(theirs)
		b.want(time.Minute, "", heldBack)
		b.give(b.stepOf(2, nil, nil))
		b.want(time.Minute, "", heldBack)
	})
	onTable(t, dualUse, func(b *bench) {
		b.shed("trip=1")
		b.rotate(theirs)
		b.want(time.Minute, "", "")
	})
}

func TestVoterHoldsAStepThatTheTableForbidsOrThatClosesInASag(t *testing.T) {
	onTable(t, dualUse, func(b *bench) {
		wantVote := func(want string, open ...int) {
			t.Helper()
			if got := b.voteOn(b.stepOf(1, open, nil)); got != want {
				t.Errorf("it votes %q on opening %v, want %q", got, open, want)
			}
		}
		wantVote(step.Switch, ours)
		wantVote(step.Hold, ours, hospital)
		b.rotate(theirs)
		b.set("frequency", 49.3)
		wantVote(step.Hold, ours)
		wantVote(step.Switch, ours, theirs)
		b.set("frequency", 50)
		wantVote(step.Hold, ours)
		time.Sleep(defaultClearFor)
		wantVote(step.Switch, ours)
		b.with(func() { b.dark = "frequency" })
		time.Sleep(second)
		wantVote(step.Hold, ours)
	})
}

func TestSavedStepThatTheTableForbidsSwitchesNothingAndPages(t *testing.T) {
	onTable(t, tabled, func(b *bench) {
		b.rotate(ours, hospital)
		if b.want(time.Minute, "", missed); !strings.Contains(b.lastReport("chief").Refused, "hospital") {
			t.Errorf("it reports %+v", b.lastReport("chief"))
		}
		b.turnOff()
	})
}

func TestFeederThatBecomesExemptIsNotTrippedByAnOrderOnItsWay(t *testing.T) {
	for _, order := range []func(*bench){func(b *bench) { b.rotate(ours) }, func(b *bench) { b.automatic("shed", "30") }, func(b *bench) { b.order("shed", "30") }} {
		onTable(t, dualUse, func(b *bench) {
			b.with(func() { b.answer = field.ErrNotSent })
			order(b)
			time.Sleep(second)
			b.sign(func(f *manifest.Feeder) { f.Ordered, f.UnderFrequency = false, false })
			b.with(func() { b.answer = nil })
			b.want(10*second, "", heldBack)
		})
	}
}

func TestFileThatDiffersFromTheTablePagesBeforeAnyOrder(t *testing.T) {
	for _, c := range []struct{ old, changed, says, commands, alarms string }{
		{`at = "trip"`, `at = "a"`, "breaker.feeder: trip must be", "", heldBack},
		{`"here"`, `"there"`, "device.cabinet: address must be here", "", heldBack},
		{`"here"`, `"here"` + "\nunit = 2", "device.cabinet: unit must be left out", "", heldBack},
		{`at = "position"`, `at = "a"`, "point.feeder/position: at must be position", "", heldBack},
		{`at = "mw"`, `at = "a"`, "point.feeder/load: at must be mw", "trip=1", ""},
		{"breaker.feeder", "breaker.other", "breaker.feeder: it is missing", "", ""},
		{`"here"`, `"here"` + "\npoll = '1s'", "", "trip=1", ""},
	} {
		onTable(t, strings.Replace(tabled, c.old, c.changed, 1), func(b *bench) {
			time.Sleep(second)
			differs := strings.Join(b.lastReport("chief").Differs, "\n")
			if pages := b.g.countAlarms()["differs"] > 0; pages != (c.says != "") || !strings.Contains(differs, c.says) {
				t.Errorf("with %s it pages: %v, and says %q", c.changed, pages, differs)
			}
			b.rotate(ours)
			b.want(5*second, c.commands, c.alarms)
		})
	}
}

func TestBreakerThatServesBothIsClosedByWhicheverLetsGoLast(t *testing.T) {
	tooltest.Slow(t)
	for _, proposer := range []string{"", "dispatcher"} {
		for _, sequence := range []string{"SAas", "SAsa", "ASas", "ASsa"} {
			t.Run(proposer+" "+sequence, func(t *testing.T) {
				onTable(t, dualUse, func(b *bench) {
					for i, letter := range sequence {
						map[rune]func(){
							'S': func() { b.rotate(ours) }, 'A': func() { b.give(b.outcome(proposer, "shed", "30")) },
							's': func() { b.rotate(theirs) }, 'a': func() { b.give(b.outcome(proposer, "restore", "restore")) },
						}[letter]()
						b.want(time.Minute, []string{"trip=1", "", "", "shut=1"}[i], "")
					}
				})
			})
		}
	}
}

func TestShedThatWasUndoneByHandKeepsNoLaterOneOpen(t *testing.T) {
	tooltest.Slow(t)
	onTable(t, dualUse, func(b *bench) {
		b.shed("trip=1")
		b.set("position", 0)
		b.turnOff()
		b.rotate(theirs)
		b.want(time.Minute, "shut=1", "")
		b.turnOff()
		b.set("position", 0)
		b.shed("trip=1")
		b.automatic("restore", "restore")
		b.want(time.Minute, "shut=1", mismatched) // No step has released it.
	})
}

func TestRotationClosesNothingDuringASagAndForgetsNoFeeder(t *testing.T) {
	tooltest.Slow(t)
	for name, sag := range map[string]func(*bench){
		"own meter":                 func(b *bench) { b.set("frequency", 49.3) },
		"a shed of a smaller stage": func(b *bench) { b.automatic("shed", "10") },
	} {
		t.Run(name, func(t *testing.T) {
			onTable(t, dualUse, func(b *bench) {
				b.turnOff()
				for range 3 {
					sag(b)
					b.releaseAnew(1)
					b.want(20*second, "", "")
				}
				sag(b)
				b.want(20*second, "", heldBack)
				b.set("frequency", 50)
				time.Sleep(time.Minute)
				b.renew(theirs)
				b.want(5*second, "", missed)
				b.releaseAnew(1)
				b.want(5*second, "shut=1", "")
			})
		})
	}
}

func TestAmountThatIsOnlyAReadingIsNoSag(t *testing.T) {
	onTable(t, tabled+"[question.load]\npoint = 'mw'\namounts = [0, 100, 10]", func(b *bench) {
		b.set("mw", 40)
		b.turnOff()
		b.rotate(theirs)
		b.want(5*second, "shut=1", "")
	})
}

func TestClearingALockoutClosesNothingUntilADispatcherOrdersAgain(t *testing.T) {
	onTable(t, tabled, func(b *bench) {
		b.turnOff()
		b.set("lockout", 1)
		b.rotate(theirs)
		b.want(5*second, "", heldBack)
		b.set("lockout", 0)
		b.renew(theirs)
		b.want(time.Minute, "", heldBack)
		b.give(b.stepOf(2, nil, nil))
		b.want(time.Minute, "", heldBack)
		b.releaseAnew(2)
		b.want(5*second, "shut=1", "")
	})
}

func TestRenewalsClearNoAlarmAndDoNotPileUp(t *testing.T) {
	tooltest.Slow(t)
	onTable(t, tabled, func(b *bench) {
		b.with(func() { b.answer = field.ErrNotSent })
		b.rotate(ours)
		for range 3 * keptOrders {
			b.want(20*second, "", missed)
			b.renew(ours)
		}
		if kept := len(b.g.state.Orders); kept > keptOrders+1 {
			t.Errorf("it keeps %d steps", kept)
		}
		b.with(func() { b.answer = nil })
		b.renew()
		b.want(second, "", "")
	})
}

func TestStepsCountInTheirOwnSequence(t *testing.T) {
	onTable(t, tabled, func(b *bench) {
		steps := []*verify.Outcome{b.stepOf(1, []int{ours}, nil)}
		b.save(steps[0])
		for _, o := range slices.Backward(append(steps, b.stepOf(1, []int{theirs}, nil))) {
			b.g.enter([]*verify.Outcome{o})
		}
		b.want(time.Minute, "", "")
	})
}

func TestStepOfAReplacedOrderSwitchesNothing(t *testing.T) {
	tooltest.Slow(t)
	for name, deliver := range map[string]func(b *bench, newer, crossed *verify.Outcome){
		"in turn":               func(b *bench, newer, crossed *verify.Outcome) { b.g.enter([]*verify.Outcome{newer, crossed}) },
		"the other way round":   func(b *bench, newer, crossed *verify.Outcome) { b.g.enter([]*verify.Outcome{crossed, newer}) },
		"the new order is lost": func(b *bench, _, crossed *verify.Outcome) { b.g.enter([]*verify.Outcome{crossed}) },
		"and the voters cannot be asked for a while": func(b *bench, _, crossed *verify.Outcome) {
			b.with(func() { b.cutOff = true })
			b.g.enter([]*verify.Outcome{crossed})
			time.Sleep(15 * second)
			b.with(func() { b.cutOff = false })
		},
	} {
		t.Run(name, func(t *testing.T) {
			onTable(t, tabled, func(b *bench) {
				cross := func(old *verify.Outcome, newKeeps, oldOpens []int) *verify.Outcome {
					newer := b.stepOf(int64(len(b.saved)+1), nil, newKeeps)
					b.save(newer)
					crossed := b.stepAfter(old, oldOpens, nil)
					b.save(crossed)
					deliver(b, newer, crossed)
					b.want(5*second, "", "")
					b.restart(second)
					b.want(time.Minute, "", "")
					if b.voteOn(b.stepAfter(crossed, nil, newKeeps)) != step.Hold {
						t.Error("it votes for the replaced order to go on")
					}
					return newer
				}
				b.rotate(theirs)
				newer := cross(b.saved[0], nil, []int{ours})
				b.give(b.stepAfter(newer, []int{ours}, nil))
				b.want(time.Minute, "trip=1", "")
				cross(newer, []int{ours}, nil)
			})
		})
	}
}

func TestFeederThatWasOpenedJustBeforeItsOrderWasReplacedIsClosedByTheNextStep(t *testing.T) {
	onTable(t, tabled, func(b *bench) {
		b.rotate(theirs)
		slow := b.stepOf(2, nil, nil)
		b.save(b.saved[0]) // Its slot has no tally yet.
		b.give(b.stepAfter(b.saved[0], []int{ours}, nil))
		b.want(5*second, "trip=1", "")
		b.give(slow)
		b.give(b.stepAfter(slow, nil, nil))
		b.want(5*second, "shut=1", "")
	})
}

func TestLateTripOfAnOrdersFirstStepWaitsForWordOfARestore(t *testing.T) {
	onTable(t, tabled, func(b *bench) {
		b.with(func() { b.answer, b.cutOff = field.ErrNotSent, true })
		b.rotate(ours)
		time.Sleep(5 * second)
		b.save(b.stepOf(2, nil, nil))
		b.with(func() { b.answer = nil })
		b.want(10*second, "", missed)
		b.with(func() { b.cutOff = false })
		b.want(time.Minute, "", "")
		b.with(func() { b.cutOff = true })
		b.rotate(ours)
		b.want(second/2, "trip=1", "")
	})
}

func TestGatewayThatOnlyWatchesSendsNothingAndLeavesNoPermit(t *testing.T) {
	tooltest.Slow(t)
	onTable(t, "", func(b *bench) {
		watching := strings.Replace(stationTables, meshKeys, meshKeys+", watch_only = true", 1) + dualUse
		pilot := b.addSite(watching)
		b.set("mw", 4.2)
		for _, open := range []int{ours, theirs, ours} {
			b.rotate(open)
			pilot.want(time.Minute, "", "")
		}
		r := pilot.lastReport("chief")
		if feeder := r.Breakers[0]; !r.WatchOnly || feeder.Position != "open" || *feeder.MW != 0 || *feeder.Order.MWBefore != 4.2 {
			t.Errorf("it reports %+v", r)
		}
		if strings.Count(b.logged(), "would have been written") != 3 || len(b.locks) > 0 {
			t.Errorf("it claims %v, and logs:\n%s", b.locks, b.logged())
		}
		pilot.stop()
		b.set("position", 1)
		tooltest.Must(0, os.WriteFile(pilot.path, []byte(stationTables+dualUse), 0o600))
		pilot.restart(0)
		b.rotate(theirs)
		pilot.want(time.Minute, "", heldBack)
	})
}

func TestShedWaitsForNoReport(t *testing.T) {
	onTable(t, dualUse, func(b *bench) {
		b.mailDelay.Store(int64(time.Hour))
		time.Sleep(2 * time.Minute)
		b.automatic("shed", "30")
		b.want(0, "trip=1", "")
	})
}

func TestGatewayThatHasLostItsLastRowStillShedsAndClosesNothing(t *testing.T) {
	for name, change := range map[string]func(*manifest.Feeder){
		"moved":   func(f *manifest.Feeder) { f.Gateways = []manifest.AgentID{3} },
		"retired": func(f *manifest.Feeder) { f.Retired = true },
		"south":   func(f *manifest.Feeder) { f.Authority = 1 },
	} {
		t.Run(name, func(t *testing.T) {
			onTable(t, dualUse, func(b *bench) {
				b.sign(change)
				b.shed("trip=1")
				b.automatic("restore", "restore")
				b.want(5*second, "", heldBack)
			})
		})
	}
}
