package gateway

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	"github.com/quarantine-mesh/qmesh/verify"
)

var pulseTables = strings.Replace(shedTables, `at = "a"`, `at = "trip"`, 1)

func TestAuthoritiesAreAskedForANewerOrderBeforeACommandLeaves(t *testing.T) {
	onBench(t, breakerTables, func(b *bench) {
		old, newer := b.outcome("breaker", "close", true), b.after("breaker", "open", true)
		newer.Authority = "south"
		b.with(func() { b.cutOff, b.unseen = true, []*verify.Outcome{newer} })
		b.give(old)
		b.want(5*second, "", heldBack)
		b.with(func() { b.cutOff = false })
		b.want(5*second, "a=1", conflicting)
	})
	onBench(t, breakerTables, func(b *bench) { // The gateway is paused just before the command leaves.
		turns := 0
		b.slow = func() {
			if turns++; turns == 2 {
				newer := b.after("breaker", "open", true)
				b.with(func() { b.unseen = []*verify.Outcome{newer} })
				time.Sleep(4 * second)
			}
		}
		b.order("breaker", "close")
		b.want(time.Minute, "a=1", "")
	})
}

func TestShedDoesNotWaitForAnAuthorityThatIsDown(t *testing.T) {
	onBench(t, breakerTables, func(b *bench) {
		b.with(func() { b.cutOff = true })
		b.order("breaker", "open")
		b.want(second, "a=1", "")
	})
}

func TestLockoutThatIsSetWhileACommandIsRecordedBarsIt(t *testing.T) {
	onBench(t, restoreTables, func(b *bench) {
		b.set("a", 1)
		turns := 0
		b.slow = func() {
			if turns++; turns == 2 {
				b.set("lockout", 1)
				time.Sleep(second / 2)
			}
		}
		b.order("restore", "restore")
		b.want(time.Minute, "", heldBack)
	})
}

func TestLockoutThatIsSetAndClearedWhileACloseWaitsBarsIt(t *testing.T) {
	onBench(t, restoreTables, func(b *bench) {
		b.with(func() { b.cutOff, b.values["a"] = true, 1 })
		b.order("restore", "restore")
		for _, lockout := range []float64{1, 0} {
			b.set("lockout", lockout)
			time.Sleep(3 * second)
		}
		b.with(func() { b.cutOff = false })
		b.want(time.Minute, "", heldBack)
	})
}

func TestLostStateFolderClosesNoBreakerAgainAndStillSheds(t *testing.T) {
	onBench(t, bothTables, func(b *bench) {
		loseState := func(o *verify.Outcome) {
			b.stop()
			tooltest.Must(0, os.RemoveAll(b.g.mesh.State))
			b.start()
			b.give(o)
		}
		restore := b.outcome("restore", "restore", true)
		b.give(restore)
		b.want(second, "a=0 b=0", "")
		b.set("a", 1) // It trips.
		loseState(restore)
		b.want(time.Minute, "", heldBack)
		shed := b.outcome("shed", "60", true)
		time.Sleep(second)
		loseState(shed)
		b.want(time.Minute, "b=1", "")
	})
}

func TestEditedAddressKeepsWhatItsOutputsHaveDone(t *testing.T) {
	onBench(t, shedTables, func(b *bench) {
		b.order("shed", "60")
		b.want(second, "a=1 b=1 topic=60", unconfirmed)
		b.set("a", 0)
		b.stop()
		b.address = " at another address"
		b.start()
		b.want(time.Minute, "", mismatched+" "+unconfirmed)
		b.automatic("shed", "30")
		b.want(5*second, "a=1", heldBack)
	})
}

// wantOnePulse gives the orders of one event.
func (b *bench) wantOnePulse(answer error) {
	b.t.Helper()
	b.with(func() { b.answer, b.values["frequency"], b.commands = answer, 48.5, nil })
	for _, amount := range []string{"30", "60", "60"} {
		b.automatic("shed", amount)
		time.Sleep(time.Minute)
	}
	var got string
	b.with(func() { got = strings.Join(b.commands, " ") })
	if strings.Count(got, "trip") != 1 {
		b.t.Errorf("the commands are %s", got)
	}
}

func TestPulseIsSentOnceInAnEventThoughItsAnswerIsLost(t *testing.T) {
	for _, answer := range []error{nil, errSilent} {
		onBench(t, strings.Replace(pulseTables, `value = 1 }`, `value = 1, confirm = "none" }`, 1), func(b *bench) { b.wantOnePulse(answer) })
		onBench(t, pulseTables, func(b *bench) {
			b.wantOnePulse(nil) // This shows it to be a pulse.
			b.set("frequency", 50)
			time.Sleep(time.Minute)
			b.wantOnePulse(answer)
		})
	}
}

func TestShedWhoseCommandsAreAllLostIsAskedForAndSentAgain(t *testing.T) {
	onBench(t, breakerTables, func(b *bench) {
		b.with(func() { b.answer, b.deaf, b.values["frequency"] = errSilent, true, 49 })
		b.automatic("breaker", "open")
		b.want(validFor+second, "a=1 a=1 a=1", missed)
		b.wantAsked(0, "breaker")
		b.with(func() { b.answer, b.deaf = nil, false })
		b.automatic("breaker", "open")
		b.want(second, "a=1", "")
	})
}

func TestStandbyRepeatsNoPulseAndNoRestoreThoughItCouldNotReachTheDevice(t *testing.T) {
	for tables, order := range map[string][2]string{strings.Replace(breakerTables, `"a"`, `"trip"`, 1): {"breaker", "open"}, restoreTables: {"restore", "restore"}} {
		onBench(t, tables, func(b *bench) {
			b.with(func() { b.twin, b.answer, b.values["a"] = true, field.ErrNotSent, 1 })
			b.restart()
			b.give(b.after(order[0], order[1], true))
			b.with(func() { b.told["trip"] = true })
			b.want(5*second, "", missed)
			b.with(func() { b.twin, b.answer = false, nil })
			b.want(time.Minute, "", missed)
		})
	}
}

func TestConfirmPointThatIsRefusedPages(t *testing.T) {
	onBench(t, strings.Replace(breakerTables, "value = 1 }", `value = 1, confirm = "position" }`, 1), func(b *bench) {
		b.with(func() {
			b.reports["position"] = func(field.Sample) { b.g.points["position"].report(field.Sample{Err: field.ErrWriteOnly}) }
		})
		b.give(b.after("breaker", "open", true))
		b.want(10*second, "a=1", missed)
	})
}

func (b *bench) setClocks(own, host time.Duration) {
	b.ownOff.Store(int64(own))
	b.hostOff.Store(int64(host))
}

func TestClockThatIsSetBackRevivesNoOrder(t *testing.T) {
	for _, restart := range []bool{false, true} {
		onBench(t, breakerTables, func(b *bench) {
			b.with(func() { b.answer = field.ErrNotSent })
			b.order("breaker", "open")
			b.want(validFor+10*second, "", missed)
			b.setClocks(-validFor, -validFor)
			if restart {
				b.restart()
			}
			b.with(func() { b.answer = nil })
			b.want(10*second, "", missed)
		})
	}
	onBench(t, breakerTables, func(b *bench) { // It expired while the gateway was down.
		o := b.outcome("breaker", "open", true)
		time.Sleep(validFor + 10*second)
		b.setClocks(-validFor, 0)
		b.restart()
		b.give(o)
		b.want(10*second, "", missed)
	})
}

func TestOrderThatALaterManifestHasEndedIsNotSent(t *testing.T) {
	onBench(t, breakerTables, func(b *bench) {
		b.with(func() { b.answer = field.ErrNotSent })
		b.order("breaker", "open")
		b.want(5*second, "", missed)
		b.loweredCap.Store(int64(2 * second))
		b.with(func() { b.answer = nil })
		b.want(time.Minute, "", missed)
	})
}

func TestClockThatIsAheadForAMomentLosesNoOrder(t *testing.T) {
	for _, host := range []time.Duration{0, 2 * time.Hour} {
		onBench(t, breakerTables, func(b *bench) {
			b.setClocks(2*time.Hour, host)
			b.order("breaker", "open")
			b.want(5*second, "", missed)
			b.setClocks(0, 0)
			b.want(5*second, "a=1", "")
		})
	}
	onBench(t, breakerTables, func(b *bench) { // Its folder is found to be a copy meanwhile.
		b.setClocks(24*time.Hour, 0)
		tooltest.Must(0, os.Remove(b.g.ledger.file.Path+".stamp"))
		b.restart()
		b.setClocks(0, 0)
		b.give(b.after("breaker", "close", true))
		b.want(second, "a=0", "")
	})
}

func TestClockThatIsAheadForAMomentEndsNoWatch(t *testing.T) {
	onBench(t, breakerTables, func(b *bench) {
		b.order("breaker", "open")
		b.want(time.Minute, "a=1", "")
		b.set("a", 0)
		b.setClocks(2*watchFor, 0)
		time.Sleep(5 * second)
		b.setClocks(0, 0)
		b.want(5*second, "", mismatched)
	})
}

func TestSlowClockObeysNoOrderThatOneDatedAheadHasOvertaken(t *testing.T) {
	onBench(t, breakerTables, func(b *bench) {
		b.setClocks(-15*second, -15*second)
		b.restart()
		b.order("breaker", "close")
		time.Sleep(6 * second)
		newer := b.outcome("breaker", "open", true)
		newer.Authority = "south"
		b.give(newer)
		b.want(7*second, "", conflicting+" "+heldBack)
		b.want(5*second, "a=1", conflicting)
	})
}

func TestOrderFromClocksThatRanAheadOutranksNoTrueOne(t *testing.T) {
	onBench(t, breakerTables, func(b *bench) {
		far := b.outcome("breaker", "close", true)
		far.Slot, far.Opened, far.Expires = 1<<30, far.Opened.AddDate(5, 0, 0), far.Expires.AddDate(5, 0, 0)
		b.give(far)
		b.want(5*second, "", heldBack)
		b.order("breaker", "open")
		b.want(5*second, "a=1", "")
	})
}

// The file is as version 3 wrote it: an operator's 60, and then a gateway's 30.
func TestLedgerOfTheLastReleaseKeepsWhatWasShed(t *testing.T) {
	onBench(t, restoreTables, func(b *bench) {
		b.stop()
		tooltest.Must(0, os.WriteFile(b.g.ledger.file.Path, tooltest.Must(os.ReadFile("testdata/events-3.json")), 0o600))
		b.with(func() { b.values["a"], b.values["b"] = 1, 1 })
		time.Sleep(2 * watchFor)
		b.start()
		b.automatic("shed", "30")
		b.want(5*second, "a=1", heldBack)
		b.automatic("restore", "restore")
		b.want(5*second, "", heldBack)
	})
}

// Version 2 kept no record of an operator's order, so it is known only from the host.
func TestProposalLowersNoAmountFromBeforeTheLedger(t *testing.T) {
	onBench(t, shedTables, func(b *bench) {
		b.stop()
		shed := b.outcome("shed", "60", true)
		time.Sleep(time.Minute)
		tooltest.Must(0, os.WriteFile(b.g.ledger.file.Path, []byte(`{}`), 0o600))
		b.with(func() { b.values["a"], b.values["b"] = 1, 1 })
		b.start()
		b.give(shed)
		b.automatic("shed", "30")
		b.want(5*second, "", heldBack)
	})
}

func (b *bench) loseState() {
	b.stop()
	tooltest.Must(0, os.RemoveAll(b.g.mesh.State))
	b.start()
}

func TestPulseWithNoConfirmIsNotRepeatedAfterALostFolder(t *testing.T) {
	onBench(t, strings.Replace(breakerTables, `"a"`, `"trip"`, 1), func(b *bench) {
		b.set("frequency", 49)
		o := b.outcome("breaker", "open", false)
		b.give(o)
		b.want(5*second, "trip=1", missed)
		b.loseState()
		b.give(o)
		b.want(5*second, "", heldBack)
		b.automatic("breaker", "open")
		b.want(5*second, "", heldBack)
	})
}

func TestCoilIsStillShedAfterALostFolder(t *testing.T) {
	for _, answer := range []error{nil, field.ErrRefused} {
		onBench(t, breakerTables, func(b *bench) {
			b.with(func() { b.answer = answer })
			o := b.outcome("breaker", "open", true)
			b.give(o)
			time.Sleep(5 * second)
			b.stop()
			b.with(func() { b.answer, b.commands, b.values["a"] = nil, nil, 0 })
			b.loseState()
			b.give(o)
			b.want(5*second, "a=1", "")
		})
	}
}

func TestStandbyTakesNoEarlierShedForThatOfANewOrder(t *testing.T) {
	for told, want := range map[bool]string{false: "a=1", true: ""} {
		onBench(t, breakerTables, func(b *bench) {
			b.order("breaker", "open")
			b.want(time.Minute, "a=1", "")
			b.with(func() { b.twin = true })
			b.restart()
			b.give(b.after("breaker", "open", true))
			b.with(func() { b.told["a"] = told })
			time.Sleep(5 * second)
			b.with(func() { b.twin = false })
			b.want(5*second, want, "")
		})
	}
}

func TestRegisterThatReadsBeyondEveryStepSwallowsNoProposal(t *testing.T) {
	onBench(t, strings.Replace(shedTables, `"topic"`, `"register"`, 1), func(b *bench) {
		b.set("register", 9999)
		b.automatic("shed", "20")
		b.want(5*second, "", heldBack)
		b.set("register", 0)
		b.want(5*second, "register=20", "")
	})
}

func TestRepeatThatIsNotSentPages(t *testing.T) {
	whileDown := func(b *bench, winner string, down time.Duration) {
		b.stop()
		o := b.after("breaker", winner, true)
		time.Sleep(down)
		b.start()
		b.give(o)
	}
	onBench(t, breakerTables, func(b *bench) {
		b.order("breaker", "open")
		b.want(time.Minute, "a=1", "")
		whileDown(b, "open", 2*validFor)
		b.want(5*second, "", missed)
	})
	onBench(t, breakerTables, func(b *bench) {
		b.order("breaker", "open")
		b.want(time.Minute, "a=1", "")
		b.with(func() { b.answer = field.ErrNotSent })
		b.order("breaker", "open")
		b.want(2*validFor, "", missed)
	})
	two := strings.NewReplacer(`"close", "hold"]`, `"close", "trip", "hold"]`, "write = [", `write = [{ device = "rtu", at = "b", when = "trip", value = 1 }, `)
	onBench(t, two.Replace(breakerTables), func(b *bench) {
		b.order("breaker", "close")
		b.want(second, "a=0", "")
		b.order("breaker", "trip")
		b.want(time.Minute, "b=1", "")
		whileDown(b, "close", second)
		b.want(5*second, "", heldBack)
	})
}

func TestRepeatedShedIsSentThoughTheFolderIsLost(t *testing.T) {
	onBench(t, breakerTables, func(b *bench) {
		b.order("breaker", "open")
		b.want(time.Minute, "a=1", "")
		b.stop()
		o := b.after("breaker", "open", true)
		for _, commands := range []string{"a=1", ""} {
			time.Sleep(second)
			b.loseState()
			b.give(o)
			b.want(5*second, commands, "")
		}
	})
}

func TestStandbySendsAShedWithNoReadBackThatItsWriterNeverSent(t *testing.T) {
	for told, want := range map[bool]string{false: "trip=1", true: ""} {
		onBench(t, strings.Replace(breakerTables, `"a", when = "open", value = 1`, `"trip", when = "open", value = 1, confirm = "none"`, 1), func(b *bench) {
			b.with(func() { b.twin = true })
			b.restart()
			b.give(b.after("breaker", "open", true))
			b.with(func() { b.told["trip"] = told })
			time.Sleep(second)
			b.with(func() { b.twin = false })
			b.want(10*second, want, map[bool]string{false: unconfirmed, true: missed}[told])
		})
	}
}

func TestGatewayThatWasDownThroughTheCalmWritesACoilThatStillHoldsTheLastShed(t *testing.T) {
	onBench(t, breakerTables, func(b *bench) {
		b.set("frequency", 49)
		first := b.outcome("breaker", "open", false)
		b.give(first)
		b.want(5*second, "a=1", "")
		b.stop()
		time.Sleep(time.Minute)
		next := b.outcome("breaker", "open", false)
		next.ID = afterCalm(next.ID, first.Opened)
		time.Sleep(second)
		b.start()
		b.give(next)
		b.want(5*second, "a=1", "")
		b.automatic("breaker", "open")
		b.want(5*second, "", "")
	})
}
