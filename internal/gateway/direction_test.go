package gateway

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// namedTables has a breaker with two coils. It has no row for an option that is left empty.
func namedTables(opens, closes string, proposes bool) string {
	tables := strings.NewReplacer(`"open"`, fmt.Sprintf("%q", opens), `"close"`, fmt.Sprintf("%q", closes)).Replace(coilsTables)
	if closes == "" {
		tables = strings.NewReplacer(`, "",`, `, "other",`, `choose = ""`, `choose = "other"`, `, { device = "rtu", at = "shut"`, "] #").Replace(tables)
	}
	if !proposes {
		tables = strings.Replace(tables, "propose =", "#", 1)
	}
	return tables
}

// orderWhileDown has an order saved while the gateway is down, and its machine stays up.
func (b *bench) orderWhileDown(winner string, byHand, folderLost bool) {
	b.stop()
	o := b.after("breaker", winner, byHand)
	if folderLost {
		tooltest.Must(0, os.RemoveAll(b.g.mesh.State))
	}
	time.Sleep(second)
	b.start()
	b.give(o)
}

// orderAcrossABoot has an order saved while the machine is off. A snapshot from before it was carried out looks the same.
func (b *bench) orderAcrossABoot(winner string) {
	b.stop()
	o := b.after("breaker", winner, true)
	time.Sleep(second)
	b.marks.Clear()
	b.start()
	b.give(o)
}

// orderBeforeASnapshotReturns has an order carried out. The breaker then trips, and the state goes back to before the order, with no boot.
func (b *bench) orderBeforeASnapshotReturns(winner, command string) {
	snapshot := tooltest.Must(os.ReadFile(b.g.ledger.file.Path))
	o := b.after("breaker", winner, true)
	again := *o
	b.give(o)
	b.want(5*second, command, "")
	b.stop()
	b.set("position", 1)
	tooltest.Must(0, b.g.ledger.file.Replace(snapshot))
	b.start()
	b.give(&again)
}

func TestNoNameLetsACloseInDoubtPass(t *testing.T) {
	for _, c := range []struct {
		opens, closes string
		// known is whether the names show a close. If not, it goes after a plain restart, since it has never left.
		known bool
	}{{"shed", "end-shed", true}, {"trip", "trip-reset", true}, {"open", "shed off", true}, {"open-cb", "open-cancel", false}, {"off", "on", false}} {
		stories := []func(*bench){
			func(b *bench) { b.orderAcrossABoot(c.closes) },
			func(b *bench) { b.orderBeforeASnapshotReturns(c.closes, "shut=1") },
		}
		if c.known {
			stories = append(stories, func(b *bench) { b.orderWhileDown(c.closes, true, false) })
		}
		for _, story := range stories {
			for _, proposes := range []bool{false, true} {
				onBench(t, namedTables(c.opens, c.closes, proposes), func(b *bench) {
					b.set("position", 1)
					story(b)
					b.want(10*second, "", heldBack)
				})
			}
		}
	}
}

func TestNoNameHoldsBackAShedThatTheFileShowsToBeOne(t *testing.T) {
	for _, c := range []struct {
		opens, closes string
		proposes      bool
	}{
		{"de-energize", "", true}, {"trip-recloser", "", true}, {"de-energize", "", false}, {"de-energize", "energize", false},
		{"open-cb", "close-cb", false}, {"shed", "end-shed", false}, {"start", "stop", true},
	} {
		onBench(t, namedTables(c.opens, c.closes, c.proposes), func(b *bench) {
			b.orderWhileDown(c.opens, !c.proposes, false)
			b.want(10*second, "trip=1", "")
		})
	}
}

func TestCommandOfUnknownDirectionGoesOnlyIfItIsKnownNeverToHaveLeft(t *testing.T) {
	for _, names := range [][2]string{{"on", ""}, {"start", "stop"}} {
		onBench(t, namedTables(names[0], names[1], false), func(b *bench) {
			snapshot := tooltest.Must(os.ReadFile(b.g.ledger.file.Path))
			b.orderWhileDown(names[0], true, false)
			b.want(5*second, "trip=1", "")
			o := b.g.ledger.Orders[0]
			b.stop()
			b.set("position", 0)
			tooltest.Must(0, b.g.ledger.file.Replace(snapshot))
			b.start()
			again := b.outcome("breaker", names[0], true)
			again.Slot, again.Opened = o.Slot, o.Opened
			b.give(again)
			b.want(10*second, "", heldBack)
			b.orderAcrossABoot(names[0])
			b.want(10*second, "", heldBack)
		})
	}
}

func TestGuessedCloseThatHasALockoutIsHeldBackAfterAnyRestart(t *testing.T) {
	onBench(t, strings.Replace(namedTables("on", "", false), `value = 1,`, `value = 1, lockout = "lockout",`, 1), func(b *bench) {
		b.orderWhileDown("on", true, false)
		b.want(10*second, "", heldBack)
	})
}

func TestTripPulseThatWasOrderedDuringARestartIsSentOnce(t *testing.T) {
	onBench(t, strings.Replace(breakerTables, `at = "a", when = "open", value = 1`, `at = "trip", when = "open", value = 1, confirm = "none"`, 1), func(b *bench) {
		b.orderWhileDown("open", true, false)
		b.want(5*second, "trip=1", unconfirmed)
		b.restart()
		b.want(5*second, "", unconfirmed)
		b.orderAcrossABoot("open")
		b.want(10*second, "", heldBack)
	})
}

func TestCommandThatMayCloseIsHeldBackOnceItsRecordIsLost(t *testing.T) {
	onBench(t, namedTables("end-shed", "", false), func(b *bench) {
		b.orderWhileDown("end-shed", true, true)
		b.want(10*second, "", heldBack)
	})
}
