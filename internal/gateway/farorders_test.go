package gateway

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	"github.com/quarantine-mesh/qmesh/verify"
)

// ahead dates an order by clocks that are fast. The round before it was of that spell too, and no order.
func ahead(o *verify.Outcome, by time.Duration) *verify.Outcome {
	o.Slot += uint64(by / second)
	o.Previous, o.Opened, o.Expires = o.Slot-1, o.Opened.Add(by), o.Expires.Add(by)
	return o
}

func TestRestoreFromClocksThatRanAheadStopsNoTrueShed(t *testing.T) {
	for name, then := range map[string]func(*bench){
		"running": func(b *bench) { b.automatic("shed", "30") },
		"restarting": func(b *bench) {
			b.stop()
			b.save(b.outcome("", "shed", "30"))
			b.restart(second)
		},
		"on a new disk": func(b *bench) {
			b.save(b.outcome("", "shed", "30"))
			b.replace()
		},
	} {
		for tablesName, tables := range map[string]string{"a meter": declared, "none": meterless} {
			t.Run(name+", with "+tablesName, func(t *testing.T) {
				onBench(t, tables, func(b *bench) {
					b.give(ahead(b.outcome("dispatcher", "restore", "restore"), time.Hour))
					time.Sleep(10 * second)
					b.set("frequency", 49.3)
					then(b)
					b.want(5*second, "trip=1", "")
				})
			})
		}
	}
}

func TestRestoreThatIsDatedAheadEndsTheShedThatItLeadsBackTo(t *testing.T) {
	onBench(t, meterless, func(b *bench) {
		shed := b.outcome("", "shed", "30")
		b.save(shed)
		restore := ahead(b.outcome("dispatcher", "restore", "restore"), 20*second)
		restore.Previous = shed.Slot
		b.save(restore)
		b.restart(0)
		b.want(10*second, "", "")
	})
}

func TestLateTallyUnderASlowClockCostsNoTrip(t *testing.T) {
	for name, question := range map[string][2]string{"a restore": {"restore", "restore"}, "a smaller shed": {"shed", "10"}} {
		t.Run(name, func(t *testing.T) {
			onBench(t, declared, func(b *bench) {
				b.offsetClocks(-8*second, -8*second)
				b.restart(0)
				time.Sleep(20 * second)
				late := b.outcome("dispatcher", question[0], question[1])
				late.Authority = "south"
				time.Sleep(4 * second)
				b.automatic("shed", "30")
				time.Sleep(1500 * time.Millisecond)
				b.give(late)
				if time.Sleep(10 * second); len(b.sent()) != 1 {
					t.Errorf("it has sent %q", b.sent())
				}
			})
		})
	}
}

func TestHoldFromClocksThatRanAheadLastsUntilAPersonEndsIt(t *testing.T) {
	tooltest.Slow(t)
	onBench(t, declared, func(b *bench) {
		b.give(ahead(b.outcome("dispatcher", "shed", "30"), time.Hour))
		time.Sleep(10 * second)
		b.shed("trip=1")
		b.automatic("restore", "restore")
		b.want(5*second, "", heldBack)
		b.restart(second)
		b.closeByHand("feeder")
		b.want(5*second, "shut=1", "")
		b.shed("trip=1")
		b.automatic("restore", "restore")
		b.want(5*second, "shut=1", "")
	})
}

func TestAfterTheClockIsSetBackOnlyAPersonClosesWhatIsOff(t *testing.T) {
	for _, down := range []bool{false, true} {
		onBench(t, counted, func(b *bench) {
			b.offsetClocks(20*second, 20*second)
			b.give(ahead(b.outcome("", "shed", "30"), 20*second))
			b.want(5*second, "trip=1", "")
			if down {
				b.stop()
			}
			if b.offsetClocks(0, 0); down {
				b.restart(second)
			}
			time.Sleep(time.Minute)
			b.automatic("restore", "restore")
			b.want(5*second, "", heldBack)
			b.order("restore", "restore")
			b.want(5*second, "shut=1", "")
		})
	}
}

func TestClocksThatAreSetBackALittleHideNoLockout(t *testing.T) {
	onBench(t, declared, func(b *bench) {
		b.offsetClocks(4*second, 4*second)
		b.give(ahead(b.outcome("", "shed", "30"), 4*second))
		b.want(second, "trip=1", "")
		b.set("lockout", 1)
		b.set("lockout", 0)
		b.offsetClocks(0, 0)
		time.Sleep(time.Minute)
		b.automatic("restore", "restore")
		b.want(5*second, "", heldBack)
	})
}

func TestClocksThatAreSetBackCloseNoReserveTwiceInASag(t *testing.T) {
	for _, by := range []time.Duration{4 * second, 30 * second, time.Hour} {
		onBench(t, reserve, func(b *bench) {
			b.offsetClocks(by, by)
			b.set("position", 1)
			b.set("frequency", 49.3)
			b.give(ahead(b.outcome("", "shed", "30"), by))
			b.want(second, "shut=1", "")
			b.set("position", 1)
			b.offsetClocks(0, 0)
			time.Sleep(second)
			b.shedAsNewSag("30")
			if time.Sleep(5 * second); len(b.sent()) > 0 {
				t.Errorf("after a step of %v it has sent %q", by, b.sent())
			}
		})
	}
}

func TestGatewayWhoseClockIsHoursFastObeysAShed(t *testing.T) {
	onBench(t, meterless, func(b *bench) {
		b.tellsTime.Store(true)
		b.offsetClocks(2*time.Hour, 0)
		b.automatic("shed", "30")
		b.want(5*second, "trip=1", "")
	})
}

func TestGatewayWhoseClocksDifferAsksForTheVotersTimeBeforeAnyOrder(t *testing.T) {
	onBench(t, meterless, func(b *bench) {
		b.tellsTime.Store(true)
		b.offsetClocks(-time.Minute, 0)
		if b.want(5*second, "", ""); !b.g.overruled() {
			t.Error("it still goes by its own clock")
		}
	})
}

func TestGatewayObeysByTheVotersTimeWhicheverClockIsWrongAndPagesForThat(t *testing.T) {
	for _, off := range [][2]time.Duration{{time.Hour, time.Hour}, {0, time.Hour}, {-time.Minute, 0}, {-time.Minute, -time.Minute}} {
		onBench(t, meterless, func(b *bench) {
			b.tellsTime.Store(true)
			b.offsetClocks(off[0], off[1])
			b.automatic("shed", "30")
			if b.want(second, "trip=1", ""); b.g.countAlarms()["bad_clock"] != 1 {
				t.Error("the clocks do not page:", off)
			}
			b.tellsTime.Store(false)
			b.offsetClocks(0, 0)
			if b.want(3*second, "", ""); b.g.countAlarms()["bad_clock"] != 0 {
				t.Error("the clocks still page:", off)
			}
		})
	}
}

func TestVotersTimeRevivesNoOrderThatHasExpired(t *testing.T) {
	onBench(t, meterless, func(b *bench) {
		b.tellsTime.Store(true)
		b.stop()
		b.save(b.outcome("", "shed", "30"))
		b.offsetClocks(time.Hour, time.Hour)
		b.restart(validFor + 10*second)
		b.want(10*second, "", missed)
	})
}

func TestVotersTimeAloneClosesNothing(t *testing.T) {
	for off, want := range map[time.Duration]string{10 * second: "shut=1", time.Hour: "", -time.Hour: ""} {
		onBench(t, meterless, func(b *bench) {
			b.tellsTime.Store(true)
			b.offsetClocks(off, 0)
			b.set("position", 1)
			time.Sleep(3 * second)
			b.closeByHand("feeder")
			if time.Sleep(5 * second); strings.Join(b.sent(), " ") != want {
				t.Errorf("with a clock %v ahead it has sent %q", off, b.sent())
			}
		})
	}
}

func TestVotersTimeEndsOnceTheHostsClockIsSet(t *testing.T) {
	onBench(t, meterless, func(b *bench) {
		const slowBy = 90 * second
		b.tellsTime.Store(true)
		b.offsetClocks(slowBy, 0)
		time.Sleep(3 * second)
		b.tellsTime.Store(false)
		b.offsetClocks(slowBy, slowBy)
		shed := ahead(b.outcome("", "shed", "30"), slowBy)
		time.Sleep(slowBy)
		b.give(shed)
		if time.Sleep(5 * second); len(b.sent()) > 0 {
			t.Errorf("for an order that has expired it has sent %q", b.sent())
		}
	})
}

// restoreWithAFastClock sheds at a gateway whose clock is a little fast, and never steps.
func restoreWithAFastClock(t *testing.T, restarts bool) {
	onBench(t, declared, func(b *bench) {
		b.tellsTime.Store(true)
		b.offsetClocks(10*second, 0)
		time.Sleep(3 * second)
		if b.shed("trip=1"); restarts {
			b.stop()
			b.restart(second)
		}
		time.Sleep(validFor)
		b.automatic("restore", "restore")
		if time.Sleep(10 * second); strings.Join(b.sent(), " ") != "shut=1" {
			t.Errorf("for the restore it has sent %q", b.sent())
		}
	})
}

func TestGatewayWhoseClockIsALittleFastRestores(t *testing.T) {
	tooltest.Slow(t)
	restoreWithAFastClock(t, false)
}

func TestGatewayWhoseClockIsALittleFastRestoresAfterARestart(t *testing.T) {
	tooltest.Slow(t)
	tooltest.ExpectFailure(t, "WY2", "for the restore it has sent")
	restoreWithAFastClock(t, true)
}

// toldTime is an authority whose voters' clocks are off.
type toldTime struct {
	source
	off time.Duration
}

func (s toldTime) VotersTime(context.Context) (time.Time, error) { return time.Now().Add(s.off), nil }

func TestOneAuthorityWithWrongClocksOverrulesNoGateway(t *testing.T) {
	onBench(t, meterless, func(b *bench) {
		b.stop()
		b.g.sources = []source{toldTime{b.site, time.Hour}, toldTime{b.site, 0}}
		if b.g.heed(b.g.askTheTime(t.Context())); b.g.overruled() {
			t.Error("it goes by", b.g.now())
		}
	})
}

func TestGatewayWhoseClockIsHoursFastPagesForItAndForEachShed(t *testing.T) {
	onBench(t, meterless, func(b *bench) {
		b.offsetClocks(2*time.Hour, 0)
		b.automatic("shed", "30")
		if b.want(5*second, "", missed); b.g.countAlarms()["bad_clock"] != 1 {
			t.Error("the clock does not page")
		}
		b.offsetClocks(0, 0)
		if b.want(5*second, "trip=1", ""); b.g.countAlarms()["bad_clock"] != 0 {
			t.Error("the clock still pages")
		}
	})
}
