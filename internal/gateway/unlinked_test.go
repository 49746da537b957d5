package gateway

import (
	"strings"
	"testing"
	"time"
)

// tieTables has gateways propose to close a feeder. Nothing shows whether "shut" or "b" is its close coil.
var tieTables = strings.NewReplacer(`"close", "hold"]`, `"close", "close-tie", "hold"]`, "write =", `write = [{ device = "rtu", at = "trip", when = "open", value = 1, confirm = "none" },
	{ device = "rtu", at = "shut", when = "close", value = 1, confirm = "none" }, { device = "rtu", at = "b", when = "close-tie", value = 1 }] #`).Replace(closingTables)

func TestOperatorsCloseOfATieEndsNoShedOfAFeeder(t *testing.T) {
	onBench(t, tieTables, func(b *bench) {
		b.orderAs("dispatcher", "breaker", "open")
		b.orderAs("dispatcher", "breaker", "close-tie")
		b.give(b.after("breaker", "close", false))
		b.want(10*second, "b=1 trip=1", heldBack+" "+unconfirmed)
		b.restart()
		b.orderAs("gateway-1", "breaker", "close")
		b.want(second, "", heldBack+" "+unconfirmed)
	})
}

func TestOperatorsCloseFreesItsOwnCoilUntilTheNextShedByHand(t *testing.T) {
	onBench(t, tieTables, func(b *bench) {
		b.orderAs("dispatcher", "breaker", "open")
		b.orderAs("dispatcher", "breaker", "close")
		b.want(time.Minute, "shut=1 trip=1", unconfirmed)
		for range keptOrders {
			b.orderAs("gateway-1", "breaker", "close")
			b.want(second, "shut=1", unconfirmed)
		}
		b.set("frequency", 49.7) // The event ends.
		time.Sleep(time.Minute)
		b.automatic("breaker", "close")
		b.want(second, "shut=1", unconfirmed)
		b.orderAs("dispatcher", "breaker", "open")
		b.give(b.after("breaker", "close", false))
		b.want(second, "trip=1", heldBack+" "+unconfirmed)
	})
}

func TestOperatorsRestoreOfATieEndsNoShedOfAFeeder(t *testing.T) {
	for _, feeder := range [][2]string{{`at = "c", value = 1`, "c=1"}, {`at = "a", value = 0`, "a=0"}} {
		onBench(t, `
			question.shed = { options = ["shed", "hold"], otherwise = "hold", write = [{ device = "rtu", at = "a", when = "shed", value = 1 }] }
			[question.restore]
			restores = "shed"
			options = ["feeder", "tie", "hold"]
			otherwise = "hold"
			write = [{ device = "rtu", when = "feeder", `+feeder[0]+`, lockout = "lockout" }, { device = "rtu", when = "tie", at = "d", value = 1, lockout = "lockout" }]
		`, func(b *bench) {
			wantCloses := func(want int) {
				for _, o := range [][2]string{{"shed", "shed"}, {"restore", "feeder"}} {
					proposal := b.after(o[0], o[1], false)
					proposal.ID += "0"
					b.give(proposal)
				}
				time.Sleep(time.Minute)
				b.with(func() {
					if got := strings.Join(b.commands, " "); strings.Count(got, feeder[1]) != want {
						b.t.Errorf("the commands are %s, want %s %d times", got, feeder[1], want)
					}
				})
			}
			b.orderAs("dispatcher", "shed", "shed")
			b.orderAs("dispatcher", "restore", "tie")
			wantCloses(0)
			b.orderAs("dispatcher", "restore", "feeder")
			wantCloses(2)
		})
	}
}

// apartTables sheds by "trip", which has no read-back, and restores by "shut", whose row ends with the given keys.
func apartTables(keys string) string {
	return strings.NewReplacer(
		`{ device = "rtu", at = "a", at_least = 30, value = 1 }, { device = "rtu", at = "b", at_least = 60, value = 1 }, { device = "rtu", at = "topic" }`,
		`{ device = "rtu", at = "trip", at_least = 30, value = 1, confirm = "none" }`,
		`at = "a", when = "restore", value = 0`, `at = "shut", when = "restore", value = 1, `+keys,
	).Replace(restoreTables)
}

func TestBreakerThatNoShedWasSeenToOpenIsNotRestoredByItsCloseCoil(t *testing.T) {
	for _, c := range []struct {
		pruned           bool
		open             float64
		commands, alarms string
	}{
		{true, 0, "", heldBack}, // The row that sheds names no contact, so nothing has seen the shed open it.
		{true, 1, "", heldBack},
		{false, 0, "", heldBack},
	} {
		onBench(t, apartTables(`confirm = "position", confirm_value = 0`), func(b *bench) {
			b.set("position", c.open)
			if time.Sleep(second); c.pruned {
				b.pruned.Store(new(time.Now()))
			}
			time.Sleep(5 * second)
			b.give(b.after("shed", "30", false))
			b.want(5*second, "trip=1", unconfirmed)
			b.automatic("restore", "restore")
			b.want(5*second, c.commands, c.alarms)
		})
	}
}

func TestCloseCoilThatKeepsItsValueShowsNothingOfItsBreaker(t *testing.T) {
	onBench(t, apartTables(`confirm_within = "2s"`), func(b *bench) {
		b.set("shut", 1)
		b.pruned.Store(new(time.Now()))
		time.Sleep(5 * second)
		b.give(b.after("shed", "30", false))
		b.want(5*second, "trip=1", unconfirmed)
		b.set("shut", 0)
		b.automatic("restore", "restore")
		b.want(5*second, "", heldBack)
	})
}
