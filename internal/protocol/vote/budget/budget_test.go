package budget_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// seeds runs a test on several draws of who votes for whom.
func seeds(t *testing.T, specs []manifest.Authority, test func(t *testing.T, m *machine)) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(len(specs), " authorities, seed ", seed), func(t *testing.T) { test(t, newMachine(seed, specs)) })
	}
}

func wantRounds(t *testing.T, got, shareOfFit float64) {
	t.Helper()
	if got < shareOfFit*float64(fits) {
		t.Errorf("%.1f rounds were saved a period, where %d fit", got, fits)
	}
}

func wantNoneLeftOut(t *testing.T, authorities []*authority) {
	t.Helper()
	for id, a := range authorities {
		if a.leftOut > 0 {
			t.Errorf("authority %d had %d slots left out", id, a.leftOut)
		}
	}
}

func TestLoadThatFitsLosesNoSlot(t *testing.T) {
	seeds(t, alike(fits-1), func(t *testing.T, m *machine) {
		wantRounds(t, m.run(30), 0.93)
		wantNoneLeftOut(t, m.authorities)
	})
}

func TestOverloadedMeshSavesNearlyAllThatFits(t *testing.T) {
	tooltest.Slow(t)
	for load, share := range map[float64]float64{1.3: 0.85, 2: 0.8, 4: 0.7} {
		seeds(t, alike(int(load*float64(fits))), func(t *testing.T, m *machine) {
			m.run(12)
			wantRounds(t, m.run(100), share)
		})
	}
}

func TestAuthoritiesWhoseSlotsBeginInTurnShareItToo(t *testing.T) {
	tooltest.Slow(t)
	specs := alike(2 * fits)
	for i := range specs {
		specs[i].Offset = period * time.Duration(i) / time.Duration(len(specs))
	}
	seeds(t, specs, func(t *testing.T, m *machine) {
		m.run(12)
		wantRounds(t, m.run(100), 0.7)
	})
}

func TestAuthoritiesOfAllPeriodsAndSizesShareItAndNoneStarves(t *testing.T) {
	tooltest.Slow(t)
	specs := alike(24)
	for i := range specs {
		specs[i] = spec(50+50*(i%4), []time.Duration{period / 2, period, 5 * period}[i%3])
	}
	seeds(t, specs, func(t *testing.T, m *machine) {
		m.run(12)
		wantRounds(t, m.run(200), 0.6)
		for id, a := range m.authorities {
			if slots := int(m.now / specs[id].Period); a.saved < slots/10 {
				t.Errorf("authority %d saved %d of %d slots", id, a.saved, slots)
			}
		}
	})
}

func TestNoAuthorityWaitsLongForItsTurn(t *testing.T) {
	tooltest.Slow(t)
	seeds(t, alike(2*fits), func(t *testing.T, m *machine) {
		m.run(100)
		for id, a := range m.authorities {
			if a.longestWaited > 10 || a.saved < 30 {
				t.Errorf("authority %d saved %d rounds, and had %d slots in a row left out", id, a.saved, a.longestWaited)
			}
		}
	})
}

func TestEveryRoundIsSavedFromTheThirdPeriodAfterAStall(t *testing.T) {
	const load = fits * 8 / 10
	seeds(t, alike(load), func(t *testing.T, m *machine) {
		m.run(5)
		m.After(100*time.Millisecond, func() { m.pausedUntil = m.now + 3*time.Second })
		m.run(4)
		if saved := m.run(20); saved < float64(load)-0.001 {
			t.Errorf("%.1f of %d rounds were saved a period", saved, load)
		}
	})
}

func TestAllSlotsAreUsedSoonAfterTheProcessorsAreBack(t *testing.T) {
	tooltest.Slow(t)
	seeds(t, alike(2*fits), func(t *testing.T, m *machine) {
		m.run(20)
		m.speed = 3
		m.run(4)
		wantRounds(t, m.run(10), 1.999)
	})
}

// It may be a slow disk, or a relay that holds replies back. Each round misses, and is closed.
func TestRoundsThatAreLateOnIdleProcessorsCutNothing(t *testing.T) {
	seeds(t, alike(fits/2), func(t *testing.T, m *machine) {
		m.delay = period
		if m.run(30) > 0 {
			t.Error("the delay made no round late")
		}
		wantNoneLeftOut(t, m.authorities)
	})
}

func TestAuthoritiesThatFailOnPurposeCostTheOthersNoSlot(t *testing.T) {
	seeds(t, alike(10), func(t *testing.T, m *machine) {
		for _, a := range m.authorities[3:] {
			a.rogue = true
		}
		m.run(50)
		wantNoneLeftOut(t, m.authorities[:3])
	})
}

func TestUrgentProposalsGetNineSlotsInTenWhereOthersGetAboutHalf(t *testing.T) {
	tooltest.Slow(t)
	seeds(t, alike(2*fits), func(t *testing.T, m *machine) {
		for _, a := range m.authorities[:4] {
			a.urgent = true
		}
		m.run(12)
		for _, a := range m.authorities {
			a.leftOut = 0
		}
		wantRounds(t, m.run(50), 0.75)
		for id, a := range m.authorities {
			if a.urgent && a.leftOut > 5 || !a.urgent && a.leftOut < 20 {
				t.Errorf("authority %d had %d of 50 slots left out", id, a.leftOut)
			}
		}
	})
}

func TestMeshSavesRoundsThoughAllProposalsAreUrgent(t *testing.T) {
	tooltest.Slow(t)
	seeds(t, alike(2*fits), func(t *testing.T, m *machine) {
		for _, a := range m.authorities {
			a.urgent = true
		}
		m.run(30)
		wantRounds(t, m.run(100), 0.7)
	})
}

func TestAuthorityThatSeldomProposesDoesNotWait(t *testing.T) {
	tooltest.Slow(t)
	seeds(t, alike(2*fits), func(t *testing.T, m *machine) {
		seldom := m.authorities[0]
		for range 8 {
			seldom.idle = true
			m.run(17)
			seldom.idle = false
			m.run(1)
		}
		wantNoneLeftOut(t, []*authority{seldom})
	})
}

func TestIdleMeshForgetsAnOverloadWithoutARoundToShowThat(t *testing.T) {
	tooltest.Slow(t)
	seeds(t, alike(2*fits), func(t *testing.T, m *machine) {
		m.run(20)
		for _, a := range m.authorities {
			a.idle, a.leftOut = true, 0
		}
		m.calm, m.speed = true, 3
		m.run(3)
		for _, a := range m.authorities {
			a.idle = false
		}
		m.run(3)
		wantNoneLeftOut(t, m.authorities)
	})
}

func TestRoundsThatOpenedLateAreJudgedBeforeTheNextSlot(t *testing.T) {
	seeds(t, alike(2*fits), func(t *testing.T, m *machine) {
		m.lag = period / 12
		m.run(2)
		if len(m.jobs) > 2*fits {
			t.Errorf("%d rounds are unfinished", len(m.jobs))
		}
	})
}

// The overload has gone, and the processors are busy for three quarters of the time.
func TestOverdueRoundsThatARogueMakesUpKeepNoSlotClosed(t *testing.T) {
	tooltest.Slow(t)
	seeds(t, alike(2*fits), func(t *testing.T, m *machine) {
		m.run(20)
		m.speed, m.otherUse = 3, 0.75
		for i := range 30 {
			for _, a := range m.authorities {
				for range 8 {
					a.budget.Follow(0, &m.specs[0], m.now-5*period, m.now-5*period, false)
				}
				if i == 10 {
					a.leftOut = 0
				}
			}
			m.run(1)
		}
		wantNoneLeftOut(t, m.authorities)
	})
}

// Its motion comes as the others open, and reaches its deadline while they still fill the processors.
func TestRoundThatARogueTimesToMissInABurstCutsNothing(t *testing.T) {
	seeds(t, alike(fits/2), func(t *testing.T, m *machine) {
		for range 20 {
			for _, a := range m.authorities {
				a.budget.Follow(0, &m.specs[0], m.now-period*3/4, m.now-period*3/4, false)
			}
			m.run(1)
		}
		wantNoneLeftOut(t, m.authorities)
	})
}

func TestOpenersThatFullerHostsHoldUpLeaveSlotsOutToo(t *testing.T) {
	tooltest.Slow(t)
	seeds(t, alike(3*fits/2), func(t *testing.T, m *machine) {
		m.heldUp = 0.18
		m.run(10)
		wantRounds(t, m.run(40), 0.6)
	})
}

// Each round is quick once it has opened, but opens later than the last.
func TestProposalsThatWaitForTheLastPeriodsWorkShowAnOverload(t *testing.T) {
	seeds(t, alike(fits*13/10), func(t *testing.T, m *machine) {
		m.recordAt, m.crowded = 0.6, true
		m.run(5)
		wantRounds(t, m.run(20), 0.75)
	})
}

// Each period opens a little later than the last, and no review comes before that.
func TestLateReviewsStillSeeWhatWasOpened(t *testing.T) {
	tooltest.Slow(t)
	seeds(t, alike(2*fits), func(t *testing.T, m *machine) {
		m.run(12)
		m.timerLag = period / 8
		saved := 0.0
		for i := range 10 {
			m.lag = m.now + time.Duration(i+1)*step
			saved += m.run(1) / 10
		}
		wantRounds(t, saved, 0.75)
	})
}

func TestOneSlowPeriodOfAnOverloadedMeshLeavesMostOfItsShare(t *testing.T) {
	tooltest.Slow(t)
	seeds(t, alike(2*fits), func(t *testing.T, m *machine) {
		m.run(12)
		m.speed = 0.2
		m.run(1)
		m.speed = 1
		m.run(2)
		wantRounds(t, m.run(2), 0.55)
	})
}
