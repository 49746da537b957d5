package gateway

import "testing"

// The restore reads another point, so only the local question's own reading can hold it back.
const hotOil = `
	breaker.feeder = { device = "rtu", trip = { at = "trip", value = 1 }, close = { at = "shut", value = 1 }, lockout = "lockout", operations = "none", ` + contactKey + ` }
	[question.hot]
	local = true
	point = "a"
	options = ["shed", "hold"]
	vote = [{ above = 90, choose = "shed" }]
	otherwise = "hold"
	open = [{ breaker = "feeder", when = "shed" }]
	[question.cool]
	restores = "hot"
	point = "mw"
	options = ["restore", "hold"]
	vote = [{ below = 10, choose = "restore" }]
	otherwise = "hold"
	close = [{ breaker = "feeder", when = "restore" }]
` + shedHead

func TestVoterHoldsTheRestoreOfALocalQuestionWhileThatAsksForAShed(t *testing.T) {
	onBench(t, hotOil, func(b *bench) {
		b.wantVoteByHand("cool", "restore")
		b.set("a", 95)
		b.wantVoteByHand("cool", "hold")
	})
}

func TestBreakerOfALocalQuestionStaysOpenWhileThatAsksForAShed(t *testing.T) {
	for oil, want := range map[float64]struct{ commands, alarms string }{60: {"shut=1", ""}, 95: {"", "held_back"}} {
		onBench(t, hotOil, func(b *bench) {
			b.order("hot", "shed")
			b.want(validFor+second, "trip=1", "")
			b.set("a", oil)
			b.order("cool", "restore")
			b.want(5*second, want.commands, want.alarms)
		})
	}
}
