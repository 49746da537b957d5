package gateway

import (
	"context"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/step"
	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/utility"
)

var siteKey = keys.Standard.NewSigner(keys.Seed{})

func signAsSite(_ context.Context, claim keys.Hash) ([]byte, error) {
	signature := siteKey.Sign(step.WordDigest(keys.Hash{}, "site", claim))
	return signature[:], nil
}

func (b *bench) word() *step.Word {
	time.Sleep(5 * second)
	return b.lastReport("chief").Words["main"]
}

func TestGatewayCountsATripOverItsRestartUntilAStepCarriesTheWord(t *testing.T) {
	onTable(t, tabled, func(b *bench) {
		b.sign(func(f *manifest.Feeder) { f.UsualKW = 30_000 })
		want := func(vote string, words ...*step.Word) {
			t.Helper()
			time.Sleep(2 * second)
			o := b.stepOf(1, []int{theirs}, nil)
			m, _ := o.Step()
			m.Words = words
			o.Body = m.Body()
			if got, listed := b.voteOn(o), b.lastReport("chief").Counted["main"]; got != vote || !slices.Equal(listed, []int{ours}) {
				t.Errorf("it votes %q and reports %v, want %q", got, listed, vote)
			}
		}
		b.renew()
		early := b.word()
		b.turnOff()
		b.renew()
		closed := b.word()
		want(step.Hold)
		b.stop()
		b.start() // It reads no step again.
		want(step.Hold, early)
		want(step.Switch, closed)
	})
}

// voteOnANewDisk returns the vote on a trip that fits the limit only if an earlier one has ended, long before the disk was lost.
func voteOnANewDisk(t *testing.T, ended, pruned bool) (vote string) {
	onTable(t, tabled, func(b *bench) {
		b.sign(func(f *manifest.Feeder) { f.UsualKW = 30_000 })
		b.turnOff()
		if b.renew(); ended {
			word, o := b.word(), b.stepOf(1, nil, nil)
			m, _ := o.Step()
			m.Words = []*step.Word{word}
			o.Body = m.Body()
			b.give(o)
		}
		b.stop()
		time.Sleep(2 * time.Hour)
		next := b.stepOf(2, []int{theirs}, nil)
		b.with(func() {
			if b.past, b.saved = b.saved, nil; pruned {
				b.past, b.pruned = nil, time.Now()
			}
		})
		b.replace()
		time.Sleep(2 * second)
		vote = b.voteOn(next)
	})
	return vote
}

func TestVoterOnANewDiskCountsTheTripsThatNoWordHasEnded(t *testing.T) {
	for ended, want := range map[bool]string{false: step.Hold, true: step.Switch} {
		if got := voteOnANewDisk(t, ended, false); got != want {
			t.Errorf("it votes %q, want %q", got, want)
		}
	}
}

func TestVoterOnANewDiskCountsATripWhoseStepIsPruned(t *testing.T) {
	tooltest.ExpectFailure(t, "KN26", `it votes "switch"`)
	if got := voteOnANewDisk(t, false, true); got != step.Hold {
		t.Errorf("it votes %q", got)
	}
}

func TestGatewayGivesItsWordOnlyForABreakerThatNoStepHasOff(t *testing.T) {
	tooltest.Slow(t)
	stick := func(b *bench) { b.with(func() { b.stuck = true }); b.rotate(ours); time.Sleep(3 * second) }
	wait := func(b *bench) { b.with(func() { b.answer = field.ErrNotSent }); b.rotate(ours); time.Sleep(3 * second) }
	for name, c := range map[string]struct {
		story           func(*bench)
		word, untripped bool
	}{
		"it has closed again":               {func(b *bench) { b.turnOff(); b.renew() }, true, true},
		"its close is blocked":              {func(b *bench) { b.turnOff(); b.set("lockout", 1); b.renew() }, false, false},
		"its trip is only withdrawn":        {func(b *bench) { b.turnOff(); b.withdraw() }, false, false},
		"its trip still waits":              {wait, false, true},
		"it has stuck":                      {func(b *bench) { stick(b); b.withdraw() }, true, true},
		"its contact is late":               {func(b *bench) { stick(b); b.withdraw(); time.Sleep(4 * second); b.set("position", 1) }, false, false},
		"a crew opens it as the trip waits": {func(b *bench) { wait(b); b.set("position", 1); b.withdraw() }, true, true},
		"a crew opens it after it has stuck, and the gateway restarts": {func(b *bench) {
			stick(b)
			b.withdraw()
			time.Sleep(time.Minute)
			b.set("position", 1)
			b.restart(time.Minute)
		}, true, true},
		"the gateway restarts on a state from before the trip": {func(b *bench) {
			old := tooltest.Must(os.ReadFile(b.stateFile()))
			b.turnOff()
			b.withdraw()
			b.stop()
			tooltest.Must(0, os.WriteFile(b.stateFile(), old, 0o600))
			b.start()
			b.g.enter(b.saved)
		}, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			onTable(t, tabled, func(b *bench) {
				time.Sleep(time.Minute)
				c.story(b)
				if w, got := b.word(), b.lastReport("chief").Breakers[0]; (w != nil) != c.word || got.Untripped != c.untripped {
					t.Errorf("it says %+v, and reports %+v", w, got)
				}
			})
		})
	}
}

func TestRotationAtItsLimitGoesOnBesideAStuckBreaker(t *testing.T) {
	tooltest.Slow(t)
	hosttest.Test(t, func(t *testing.T) {
		u := newUtilityOf(t, 4, 8, 0)
		u.yards[0].stuck[1] = true
		u.yards[0].Stick(1, true)
		tooltest.Must(0, u.order(0, 3))
		time.Sleep(2 * time.Minute)
		if u.judge(); u.closes < 3 || u.trips > u.closes+2 {
			t.Errorf("%d have opened and %d closed, and the centre shows %v", u.trips, u.closes, u.view(0))
		}
	})
}

func TestThiefWhoseClosesAreBlockedOpensNoMoreThanItsLimit(t *testing.T) {
	tooltest.Slow(t)
	hosttest.Test(t, func(t *testing.T) {
		u := newUtilityOf(t, 4, 8, 0)
		thief := u.mesh.Agent(utility.Dispatchers[0])
		for i, y := range u.yards {
			s := step.Step{Order: step.Order{Given: time.Now().UnixMilli(), KW: 1000}, After: 1 << 60, Open: []int{i*u.Breakers + 1}}
			id := tooltest.Must(thief.Dated(t.Context(), utility.Authority, s.MotionID(u.Substation(i))))
			tooltest.Must(thief.Decide(t.Context(), &client.Proposal{Authority: utility.Authority, Id: id, Body: s.Body(), Options: step.Options(), ValidForMs: 30_000}))
			time.Sleep(3 * time.Second)
			y.LockOut(1, true)
			time.Sleep(20 * time.Second)
		}
		if u.judge(); u.trips != 1 {
			t.Errorf("%d have opened and %d closed", u.trips, u.closes)
		}
	})
}

func TestVoterThatRestartsWhileItReadsTheHistoryCountsTheRest(t *testing.T) {
	onTable(t, tabled, func(b *bench) {
		b.sign(func(f *manifest.Feeder) { f.UsualKW = 30_000 })
		b.turnOff()
		b.renew()
		b.stop()
		time.Sleep(2 * time.Hour)
		next := b.stepOf(2, []int{theirs}, nil)
		b.with(func() { b.past, b.saved, b.pastUnread = b.saved, nil, true })
		b.replace()
		time.Sleep(2 * second)
		b.with(func() { b.pastUnread = false })
		b.restart(0)
		if time.Sleep(2 * second); b.voteOn(next) != step.Hold {
			t.Error("it lets the limit be passed")
		}
	})
}
