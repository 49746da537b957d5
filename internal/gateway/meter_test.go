package gateway

import (
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// eachClose plays a story with each kind of order that closes a breaker which has been shed. Its own shed has expired.
func eachClose(t *testing.T, story func(b *bench, order func())) {
	tooltest.Slow(t)
	for name, order := range map[string]func(*bench){
		"gateways": func(b *bench) { b.automatic("restore", "restore") },
		"operator": func(b *bench) { b.order("restore", "restore") },
		"by hand":  func(b *bench) { b.closeByHand("feeder") },
	} {
		t.Run(name, func(t *testing.T) {
			onBench(t, declared, func(b *bench) {
				b.shed("trip=1")
				story(b, func() { order(b) })
			})
		})
	}
	t.Run("step", func(t *testing.T) {
		onTable(t, dualUse, func(b *bench) {
			b.turnOff()
			story(b, func() { b.rotate(theirs) })
		})
	})
}

func TestNoCloseGoesWhileTheGatewaysOwnMeterShowsASagOrNothing(t *testing.T) {
	for _, hertz := range []float64{48.8, 0} {
		eachClose(t, func(b *bench, order func()) {
			b.set("frequency", hertz)
			order()
			b.want(time.Minute, "", heldBack)
		})
	}
}

func TestCloseThatWaitedForTheMeterGoesOnceThatShowsNoSag(t *testing.T) {
	eachClose(t, func(b *bench, order func()) {
		b.set("frequency", 0)
		order()
		b.want(3*second, "", heldBack)
		b.set("frequency", 50)
		b.want(second, "shut=1", "")
	})
}

func TestRestoreThatWaitsForItsShedsExpiryClosesNothingInANewSag(t *testing.T) {
	tooltest.Slow(t)
	for atExpiry, alarm := range map[float64]string{48.8: heldBack, 49.51: missed} {
		onBench(t, declared, func(b *bench) {
			b.automatic("shed", "30")
			b.want(5*second, "trip=1", "")
			b.automatic("restore", "restore")
			b.set("frequency", 48.8)
			time.Sleep(23 * second)
			b.set("frequency", atExpiry)
			b.want(time.Minute, "", alarm)
		})
	}
}

func TestOperatorLowersALevelInASagNoFurtherThanItsMeterAsks(t *testing.T) {
	onBench(t, level, func(b *bench) {
		b.order("shed", "60")
		b.set("frequency", 49.3)
		b.order("shed", "10")
		b.want(5*second, "mw=60", heldBack)
		b.order("shed", "30")
		b.want(5*second, "mw=30", "")
	})
}

func TestVoteOnACloseByHandGoesByTheQuestionsThatShedLoad(t *testing.T) {
	const cooling = `
		[question.cooling]
		point = "mw"
		options = ["start", "hold"]
		vote = [{ above = 85, choose = "start" }]
		otherwise = "hold"
		propose = { above = 85 }`
	onBench(t, strings.ReplaceAll(declared, "propose =", "#")+cooling, func(b *bench) {
		b.set("mw", 90)
		wantVote(t, b.g, b.motion("x", "dispatcher", "close g7/feeder"), "close")
		b.set("mw", 20)
		b.set("frequency", 48.8)
		wantVote(t, b.g, b.motion("x", "dispatcher", "close g7/feeder"), "hold")
	})
}

func TestRestoreThatGoesByAnotherPointGetsNoVoteInASag(t *testing.T) {
	onBench(t, shedHead+strings.Replace(restoreHead, `"frequency"`, `"mw"`, 1), func(b *bench) {
		b.set("mw", 50)
		wantVote(t, b.g, b.motion("x", "dispatcher", "restore"), "restore")
		b.set("frequency", 48.8)
		wantVote(t, b.g, b.motion("x", "dispatcher", "restore"), "hold")
	})
}

func TestFeederThatIsReclosedInASagPagesThroughAGapInTheMeter(t *testing.T) {
	for _, restart := range []bool{false, true} {
		onBench(t, declared, func(b *bench) {
			b.sag(49.3, "30")
			b.want(time.Minute, "trip=1", "")
			b.set("position", 0)
			if b.set("frequency", 0); restart {
				b.restart(second)
			}
			time.Sleep(12 * second)
			b.set("frequency", 49.3)
			b.want(5*second, "", mismatched)
		})
	}
}
