package gateway

import (
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/gateway/switchgear"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestProposerWhoseOwnClockIsWrongAsksOnceWhileAShedIsInForce(t *testing.T) {
	for _, off := range []time.Duration{40 * second, -40 * second} {
		onBench(t, shedHead, func(b *bench) {
			b.offsetClocks(off, 0)
			b.restart(0)
			b.sag(49.3, "30")
			b.wantAsked(validFor, "")
		})
	}
}

func TestNeighboursShedKeepsNoProposerFromAskingItsOwnAuthority(t *testing.T) {
	onBench(t, declared, func(b *bench) {
		o := b.outcome("", "shed", "30")
		o.Authority = "south"
		b.give(o)
		b.sag(49.3, "30")
		b.wantAsked(validFor, "")
		b.want(0, "trip=1", "")
	})
}

func TestTallyThatSaysOnlyAtLeastSetsALevelAndIsAskedAgain(t *testing.T) {
	onBench(t, level, func(b *bench) {
		b.set("frequency", 49.3)
		b.certifyAtLeast("", "30")
		b.wantAsked(2*second, "shed")
		b.want(0, "mw=30", "")
		b.automatic("shed", "30")
		b.wantAsked(validFor, "")
	})
}

func TestStagedRestoreGoesOnAfterADip(t *testing.T) {
	staged := strings.NewReplacer(`["restore",`, `["restore", "all",`, "vote = [", `vote = [{ above = 49.97, choose = "all" }, `).Replace(restoreHead)
	onBench(t, shedHead+staged, func(b *bench) {
		b.sag(49.3, "30")
		b.set("frequency", 49.93)
		b.wantAsked(5*second, "restore")
		b.automatic("restore", "restore")
		b.set("frequency", 49.85)
		b.wantAsked(13*second, "")
		b.set("frequency", 50)
		b.wantAsked(3*second, "restore")
		b.automatic("restore", "all")
		b.wantAsked(time.Minute, "")
	})
}

func TestWhatGatewaysShedBeyondAnOrderByHandIsRestored(t *testing.T) {
	onBench(t, shedHead+restoreHead, func(b *bench) {
		b.sag(48.5, "60")
		b.set("frequency", 49.3)
		b.order("shed", "30")
		b.set("frequency", 50)
		b.wantAsked(5*second, "restore")
	})
}

func TestProposerWithANewStateRestoresAShedOfLongAgo(t *testing.T) {
	for restored, want := range map[bool]string{false: "restore", true: ""} {
		onBench(t, shedHead+restoreHead, func(b *bench) {
			if b.automatic("shed", "30"); restored {
				b.order("restore", "restore")
			}
			b.afterADay()
			b.wantAsked(5*second, want)
		})
	}
}

func TestShedThatNobodyProposesToRestorePages(t *testing.T) {
	tooltest.Slow(t)
	onBench(t, declared, func(b *bench) {
		b.sag(49.3, "30")
		b.set("frequency", 50)
		b.want(validFor+switchgear.OverdueAfter-second, "trip=1", "")
		b.want(5*second, "", missed)
		b.automatic("restore", "restore")
		b.want(second, "shut=1", "")
	})
}

func TestShedIsObeyedThoughTheFilesOwnThresholdWouldNotProposeIt(t *testing.T) {
	onBench(t, tablesBefore(declared, "[question")+`
		[question.shed]
		point = "frequency"
		options = ["hold", "first", "second"]
		vote = [{ below = 49.0, choose = "second" }, { below = 49.5, choose = "first" }]
		otherwise = "hold"
		propose = { below = 49.0 }
		open = [{ breaker = "feeder", when = "first" }]`, func(b *bench) {
		o := b.outcome("", "shed", "first")
		o.ID += "1"
		b.give(o)
		b.want(second, "trip=1", "")
	})
}
