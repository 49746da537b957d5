package gateway

import (
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestMetersEventWithdrawsACloseOnlyIfItMayShowASag(t *testing.T) {
	for was, want := range map[*float64]int{new(50.01): 1, new(49.3): 0, new(0.0): 0, nil: 0} {
		onBench(t, declared, func(b *bench) {
			b.shed("trip=1")
			b.selects.Store(int64(400 * time.Millisecond))
			b.with(func() { b.mute = "frequency" })
			b.automatic("restore", "restore")
			time.Sleep(300 * time.Millisecond)
			b.hint("frequency", field.Sample{Was: was})
			if time.Sleep(second); len(b.sent()) != want {
				t.Fatalf("it has sent %q, want %d", b.sent(), want)
			}
		})
	}
}

func TestRestoreThatABriefDipHasOutlastedIsProposedAgain(t *testing.T) {
	for dip, want := range map[float64]string{49.45: "restore", 50: ""} {
		onBench(t, shedHead+restoreHead, func(b *bench) {
			b.automatic("shed", "30")
			time.Sleep(5 * second)
			b.automatic("restore", "restore")
			time.Sleep(validFor - 6*second)
			b.with(func() { b.asked = nil })
			b.set("frequency", dip)
			b.set("frequency", 50)
			b.wantAsked(10*second, want)
			b.automatic("restore", "restore")
			b.wantAsked(2*time.Minute, "")
		})
	}
}

// dipAtARestoresEnd saves no proposal of the gateway, as if it were no proposer.
func dipAtARestoresEnd(t *testing.T, dips, closes int) {
	onBench(t, declared, func(b *bench) {
		b.automatic("shed", "30")
		b.want(3*second, "trip=1", "")
		b.automatic("restore", "restore")
		time.Sleep(validFor - 6*second)
		for range dips {
			b.set("frequency", 49.45)
			b.set("frequency", 50)
		}
		if time.Sleep(time.Minute); len(b.sent()) != closes {
			t.Errorf("after %d dips of 0.3 s it has sent %q", dips, b.sent())
		}
	})
}

func TestOnlyADipThatCouldBeASagOutlastsARestore(t *testing.T) {
	dipAtARestoresEnd(t, 1, 1)
	dipAtARestoresEnd(t, 3, 0)
}

func TestFeederComesBackAfterASagThatOnlyItsGatewaySaw(t *testing.T) {
	tooltest.ExpectFailure(t, "BG4", "it has sent")
	dipAtARestoresEnd(t, 3, 1)
}

const otherRestores = `
	question.staged = { restores = "shed", point = "mw", amounts = [0, 100, 10], vote = [{ above = -1, choose = 100 }] }
	question.hot = { point = "a", options = ["shed", "hold"], vote = [{ above = 90, choose = "shed" }], otherwise = "hold" }
	question.cool = { restores = "hot", point = "a", options = ["restore", "hold"], vote = [{ below = 70, choose = "restore" }], otherwise = "hold" }
`

func (b *bench) wantVoteByHand(name, want string) {
	m, q := shedMotion(b.g, "by-hand"), b.g.questions[name]
	m.Body, m.Options, m.Ordered, m.Proposer, m.Expires = []byte(name), q.options, q.ordered, "dispatcher", m.GetDeadline()
	wantVote(b.t, b.g, m, want)
}

func TestVotersPassNoKindOfRestoreInASag(t *testing.T) {
	onBench(t, otherRestores+shedHead, func(b *bench) {
		for hertz, votes := range map[float64]map[string]string{50: {"staged": "100", "cool": "restore"}, 48.8: {"staged": "0", "cool": "hold"}} {
			b.set("frequency", hertz)
			for name, want := range votes {
				b.wantVoteByHand(name, want)
			}
		}
	})
}

func TestQuestionThatMayBeLocalIsRefusedByTheCheckAndHoldsRestoresWhileItsSensorIsDead(t *testing.T) {
	onBench(t, otherRestores+shedHead, func(b *bench) {
		b.wantRefusedFor("question.hot.local")
		b.wantVoteByHand("staged", "100")
		b.with(func() { b.dark = "a" })
		time.Sleep(second)
		b.wantVoteByHand("staged", "a is unreadable")
	})
}

func TestDeadSensorOfALocalQuestionHoldsBackOnlyItsOwnRestore(t *testing.T) {
	onBench(t, strings.Replace(otherRestores, "question.hot = {", "question.hot = { local = true,", 1)+declared, func(b *bench) {
		b.with(func() { b.dark = "a" })
		b.shed("trip=1")
		b.wantVoteByHand("staged", "100")
		b.order("restore", "restore")
		b.want(5*second, "shut=1", "")
		b.darken("", 0)
		b.set("a", 95)
		b.wantVoteByHand("cool", "hold")
		b.set("a", 60)
		b.set("frequency", 48.8)
		b.wantVoteByHand("cool", "hold")
	})
}

func TestBlindSpellEndsNoMismatchInASag(t *testing.T) {
	onBench(t, declared, func(b *bench) {
		b.set("frequency", 49.3)
		b.shed("trip=1")
		b.set("position", 0)
		b.want(5*second, "", mismatched)
		b.darken("frequency", 12*second)
		b.want(5*second, "", mismatched)
	})
}

// obeysLocal makes the shed a local question for which the gateway has no point.
var obeysLocal = strings.NewReplacer(shedHead, "\n[question.shed]\nlocal = true\namounts = [0, 100, 10]\n",
	restoreHead, "\n[question.restore]\nrestores = 'shed'\noptions = ['restore', 'hold']\notherwise = 'hold'\n")

func TestCloseByNameWaitsForTheRestoreOfALocalShedThatOnlyTheVotersMeasure(t *testing.T) {
	onBench(t, obeysLocal.Replace(declared), func(b *bench) {
		b.shed("trip=1")
		b.darken("position", second)
		b.closeByHand("feeder")
		b.want(time.Minute, "", heldBack)
		b.order("restore", "restore")
		b.want(time.Minute, "", heldBack)
		b.closeByHand("feeder")
		b.want(5*second, "shut=1", "")
	})
}

func TestCloseByNameWaitsForALocalRestoreOfAnyAuthorityIfTheFileHasOne(t *testing.T) {
	whole := obeysLocal.Replace(declared)
	t.Run("another authority", func(t *testing.T) {
		onBench(t, whole, func(b *bench) {
			b.orderInTheSouth("", "shed", "30")
			b.want(time.Minute, "trip=1", "")
			b.closeByHand("feeder")
			b.want(5*second, "", heldBack)
		})
	})
	t.Run("no restore", func(t *testing.T) {
		onBench(t, tablesBefore(whole, "[question.restore]"), func(b *bench) {
			b.shed("trip=1")
			b.closeByHand("feeder")
			b.want(5*second, "shut=1", "")
		})
	})
}
