package gateway

import (
	"strings"
	"testing"
	"time"
)

// In these files a reading counts for an hour, as it must for a device that reports only changes.
var (
	seldomRead      = `point.slow = { device = "rtu", at = "position", max_age = "1h" }` + strings.Replace(declared, `point = "position"`, `point = "slow"`, 1)
	seldomReadLevel = `point.slow = { device = "rtu", at = "mw", max_age = "1h" }` + strings.Replace(level, `read_back = "mw"`, `read_back = "slow"`, 1)
)

func TestBreakerThatIsClosedJustBeforeAShedIsTripped(t *testing.T) {
	onBench(t, declared, func(b *bench) {
		b.set("position", 1)
		time.Sleep(20 * time.Millisecond)
		b.with(func() { b.move("position", 0) })
		b.automatic("shed", "30")
		b.want(second, "trip=1", "")
	})
}

func TestBreakerThatLastReadOpenLongAgoIsTrippedOnceAndPagesNobody(t *testing.T) {
	onBench(t, seldomRead, func(b *bench) {
		b.set("position", 1)
		b.with(func() { b.mute = "position" })
		b.automatic("shed", "30")
		b.want(5*second, "trip=1", "")
		b.want(time.Minute, "", "")
	})
}

func TestShedThatComesDuringTheGatewaysOwnCloseIsTripped(t *testing.T) {
	onBench(t, declared, func(b *bench) {
		b.shed("trip=1")
		b.takes.Store(int64(900 * time.Millisecond))
		b.automatic("restore", "restore")
		time.Sleep(200 * time.Millisecond)
		b.automatic("shed", "30")
		b.want(5*second, "shut=1 trip=1", "")
	})
}

func TestShedIsTrippedAgainIfTheGatewaysOwnCloseTakesLate(t *testing.T) {
	onBench(t, declared, func(b *bench) {
		b.shed("trip=1")
		b.with(func() { b.stuck = true })
		b.automatic("restore", "restore")
		time.Sleep(3 * second)
		b.automatic("shed", "30")
		b.want(second, "shut=1", "")
		b.with(func() { b.stuck = false })
		b.set("position", 0)
		b.want(second, "trip=1", "")
	})
}

func TestRestoreThatComesBeforeTheContactHasFollowedTheTripStillCloses(t *testing.T) {
	onBench(t, declared, func(b *bench) {
		b.with(func() { b.stuck = true })
		b.order("shed", "30")
		b.order("restore", "restore")
		time.Sleep(second)
		b.with(func() { b.stuck = false })
		b.set("position", 1)
		b.want(3*second, "trip=1 shut=1", "")
	})
}

func TestShedThatComesBeforeALevelHasReportedItsRestoreIsWritten(t *testing.T) {
	onBench(t, seldomReadLevel, func(b *bench) {
		b.shed("mw=30")
		b.with(func() { b.mute = "mw" })
		b.automatic("restore", "restore")
		b.want(second, "mw=0", "")
		b.automatic("shed", "30")
		b.silence("mw", second/2)
		b.want(5*second, "mw=30", "")
	})
}

func TestReadBackFromBeforeAWriteLetsNoProposalLowerALevel(t *testing.T) {
	for _, age := range []string{"10s", "1h"} {
		onBench(t, strings.Replace(seldomReadLevel, "1h", age, 1), func(b *bench) {
			b.with(func() { b.mute = "mw" })
			b.automatic("shed", "60")
			b.want(time.Minute, "mw=60", missed)
			b.automatic("shed", "30")
			b.want(time.Minute, "", missed)
		})
	}
}

func TestSilentContactLosesItsPermitHoweverLongTheFileLetsAReadingCount(t *testing.T) {
	for silence, want := range map[time.Duration][2]string{8 * second: {"shut=1", ""}, 11 * second: {"", heldBack}} {
		onBench(t, seldomRead, func(b *bench) {
			b.shed("trip=1")
			b.silence("position", silence)
			b.automatic("restore", "restore")
			b.want(5*second, want[0], want[1])
		})
	}
}

func TestContactThatBouncesAsItOpensKeepsItsPermit(t *testing.T) {
	onBench(t, declared, func(b *bench) {
		b.order("shed", "30")
		for _, position := range []float64{0, 1} {
			time.Sleep(100 * time.Millisecond)
			b.with(func() { b.values["position"] = position })
		}
		b.want(5*second, "trip=1", "")
		b.order("restore", "restore")
		b.want(second, "shut=1", "")
	})
}

func TestCounterOfOneDirectionShowsACrewInAGapJustAfterTheTrip(t *testing.T) {
	for _, byTheTrip := range []float64{0, 1} {
		for byACrew, want := range map[float64][2]string{0: {"shut=1", ""}, 1: {"", heldBack}} {
			onBench(t, strings.Replace(counted, "'count'", "'mw'", 1), func(b *bench) {
				b.order("shed", "30")
				b.set("mw", byTheTrip)
				b.want(300*time.Millisecond, "trip=1", "")
				b.with(func() { b.dark, b.values["mw"] = "all", byTheTrip+byACrew })
				b.darken("all", 6*second)
				b.order("restore", "restore")
				b.want(5*second, want[0], want[1])
			})
		}
	}
}

func TestCounterThatIsResetAndCountsBackEndsThePermit(t *testing.T) {
	onBench(t, counted, func(b *bench) {
		b.shed("trip=1")
		b.set("count", 0)
		b.set("count", 1)
		b.order("restore", "restore")
		b.want(5*second, "", heldBack)
	})
}
