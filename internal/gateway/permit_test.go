package gateway

import (
	"strings"
	"testing"
)

var contactTables = strings.NewReplacer(`write = [{ device = "rtu", at = "a", at_least`, `write = [{ device = "rtu", at = "trip", at_least = 30, value = 1, confirm = "position" }] #`,
	`at = "a", when = "restore", value = 0,`, `at = "shut", when = "restore", value = 1, confirm = "position", confirm_value = 0,`).Replace(restoreTables)

func TestRestoreClosesOnlyABreakerThatAShedOpened(t *testing.T) {
	for _, byHand := range []bool{false, true} {
		onBench(t, contactTables, func(b *bench) {
			b.set("position", 1)
			b.want(second, "", "")
			b.automatic("shed", "30")
			b.want(second, "trip=1", "")
			b.give(b.after("restore", "restore", byHand))
			b.want(5*second, "", heldBack)
		})
		onBench(t, contactTables, func(b *bench) {
			b.automatic("shed", "30")
			b.want(second, "trip=1", "")
			b.give(b.after("restore", "restore", byHand))
			b.want(5*second, "shut=1", "")
		})
	}
}

func TestOnlyAnOperatorRestoresByHand(t *testing.T) {
	onBench(t, contactTables, func(b *bench) {
		b.automatic("shed", "30")
		b.want(second, "trip=1", "")
		o := b.after("restore", "restore", true)
		o.Proposer = "gateway-2"
		b.give(o)
		b.want(5*second, "", heldBack)
	})
}
