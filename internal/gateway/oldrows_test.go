package gateway

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// namedRows is a file of version 4 whose options alone tell a trip from a close. With no name for the close, it has no such row.
func namedRows(opens, closes string, proposes bool) string {
	const row = `{ device = "rtu", at = %q, when = %q, value = 1, confirm = "position", confirm_value = %d },`
	rows, other, propose := fmt.Sprintf(row, "trip", opens, 1), "other", ""
	if closes != "" {
		rows, other = rows+fmt.Sprintf(row, "shut", closes, 0), closes
	}
	if proposes {
		propose = "propose = { below = 49.5 }"
	}
	return fmt.Sprintf(`
		[question.feeder]
		point = "frequency"
		options = [%[1]q, %[2]q, "hold"]
		vote = [{ below = 49.5, choose = %[1]q }, { above = 49.9, choose = %[2]q }]
		otherwise = "hold"
		write = [%[3]s]
		%[4]s`, opens, other, rows, propose)
}

func TestNoNameLetsACloseInDoubtPass(t *testing.T) {
	tooltest.Slow(t)
	for _, names := range [][2]string{{"shed", "end-shed"}, {"trip", "trip-reset"}, {"open", "shed off"}, {"open-cb", "open-cancel"}, {"off", "on"}} {
		for _, proposes := range []bool{false, true} {
			onBench(t, namedRows(names[0], names[1], proposes), func(b *bench) {
				b.set("position", 1)
				b.stop()
				b.save(b.outcome("dispatcher", "feeder", names[1]))
				b.restart(second)
				b.want(10*second, "", heldBack)
				b.replace()
				b.want(10*second, "", heldBack)
			})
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
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			onBench(t, namedRows(c.opens, c.closes, c.proposes), func(b *bench) {
				b.stop()
				b.save(b.outcome(map[bool]string{false: "dispatcher"}[c.proposes], "feeder", c.opens))
				b.restart(second)
				b.want(10*second, "trip=1", "")
			})
		})
	}
}

func TestGuessedCloseThatHasALockoutIsHeldBackAfterAnyRestart(t *testing.T) {
	onBench(t, strings.Replace(namedRows("on", "", false), "value = 1,", `value = 1, lockout = "lockout",`, 1), func(b *bench) {
		b.stop()
		b.save(b.outcome("dispatcher", "feeder", "on"))
		b.restart(second)
		b.want(10*second, "", heldBack)
	})
}

func TestConditionWithBothEndsKeepsItsStagesInOrder(t *testing.T) {
	onBench(t, `
		[question.shed]
		point = "frequency"
		options = ["stage-2", "stage-1", "none"]
		otherwise = "none"
		vote = [{ above = 51.0, choose = "stage-2" }, { above = 50.5, choose = "stage-1" }]
		propose = { above = 50.2, below = 54 }
		write = [{ device = "rtu", at = "a", when = "stage-1", value = 1 }, { device = "rtu", at = "a", when = "stage-2", value = 2 }]
	`, func(b *bench) {
		b.set("frequency", 50.3) // The condition holds, and the reading asks for nothing.
		b.wantAsked(time.Minute, "")
		b.sag(50.7, "stage-1")
		b.sag(51.5, "stage-2")
		b.want(5*second, "a=1 a=2", unconfirmed)
	})
}

// Other gateways may shed on it.
func TestOptionThatIsHeldBackHereIsProposedOnceInEachEvent(t *testing.T) {
	onBench(t, `
		[question.supply]
		point = "frequency"
		options = ["transfer", "trip", "hold"]
		vote = [{ below = 49.5, choose = "transfer" }, { above = 50.5, choose = "trip" }]
		otherwise = "hold"
		propose = { below = 49.5 }
		write = [{ device = "rtu", at = "trip", when = "trip", value = 1, confirm = "none" },
			{ device = "rtu", at = "shut", when = "transfer", value = 1, confirm = "none", closes = true }]
	`, func(b *bench) {
		b.order("supply", "trip")
		for range 2 {
			b.set("frequency", 49)
			b.wantAsked(second, "supply")
			b.automatic("supply", "transfer")
			b.wantAsked(time.Minute, "")
			b.set("frequency", 50)
			b.wantAsked(time.Minute, "")
		}
	})
}

func TestEventsOfVersion2OpenAndHoldNoOrderBack(t *testing.T) {
	onBench(t, oldAmount, func(b *bench) {
		b.stop()
		tooltest.Must(0, os.RemoveAll(b.stateFile()))
		events := `{"shed":{"slot":899610184,"from":"1999-12-31T23:59:50Z","expires":"2000-01-01T00:00:20Z","cleared":false}}`
		tooltest.Must(0, os.WriteFile(b.g.mesh.State+"/"+oldStateFile, []byte(events), 0o600))
		b.start()
		b.sag(48.5, "60")
		b.want(second, "topic=60", unconfirmed)
	})
}
