package budget_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"

	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// Messages fill what time the rounds leave. A quarter of the authorities are cut off, and the others' rounds only just fit.
func TestFullHostsLeaveNoSlotOutWhileMostRoundsAreSaved(t *testing.T) {
	tooltest.Slow(t)
	seeds(t, alike(40), func(t *testing.T, m *machine) {
		m.speed, m.otherUse, m.delay = 10, 1, 1400*time.Millisecond
		for _, a := range m.authorities[30:] {
			a.rogue = true
		}
		m.run(20)
		wantNoneLeftOut(t, m.authorities)
	})
}

// So it is when an attack begins, and each round pays for a timeout before its floods.
func TestOneLostPeriodOfAnEasyLoadCostsNoOtherSlot(t *testing.T) {
	seeds(t, alike(fits/3), func(t *testing.T, m *machine) {
		m.otherUse = 1
		m.run(5)
		m.delay = period
		m.run(1)
		m.delay = 0
		m.run(10)
		wantNoneLeftOut(t, m.authorities)
	})
}

// Its rounds take nine tenths of their deadline, and half as many would take eight.
func TestMeshWhoseRoundsAreAlwaysSlowUsesAllSlotsAgainAfterAStall(t *testing.T) {
	tooltest.Slow(t)
	seeds(t, alike(40), func(t *testing.T, m *machine) {
		m.speed, m.otherUse, m.delay = 10, 1, 1400*time.Millisecond
		m.run(5)
		m.After(100*time.Millisecond, func() { m.pausedUntil = m.now + 3*time.Second })
		m.run(4)
		if saved := m.run(20); saved < 39.999 {
			t.Errorf("%.1f of 40 rounds were saved a period", saved)
		}
	})
}

func TestLoadThatWasEasyIsTriedAgainThoughItsRoundsStaySlow(t *testing.T) {
	tooltest.Slow(t)
	seeds(t, alike(40), func(t *testing.T, m *machine) {
		m.speed, m.otherUse = 10, 1
		m.run(5)
		m.speed = 1
		m.run(3)
		m.speed, m.delay = 10, 1400*time.Millisecond
		m.run(10)
		if saved := m.run(20); saved < 39.999 {
			t.Errorf("%.1f of 40 rounds were saved a period", saved)
		}
	})
}

func TestShortageEndsWithinAFewPeriodsOfTheQuickestAuthority(t *testing.T) {
	for _, quick := range []int{1, fits / 2} {
		shortSpell(t, quick)
	}
}

func shortSpell(t *testing.T, quick int) {
	seeds(t, append(alike(quick), spec(100, time.Hour)), func(t *testing.T, m *machine) {
		m.speed = float64(quick) / 80
		m.run(5)
		m.speed = 4
		m.run(60)
		for id, a := range m.authorities[:quick] {
			if a.env.ShortOfCPU() {
				t.Fatalf("opener %d is short of time for another %v", id, a.env.LoadUntil[core.Short]-m.now)
			}
		}
	})
}

// The first of them ends after its review, and just in time.
func TestPeriodThatOnlySeemedLostLeavesAnEasyLoadItsOneExcuse(t *testing.T) {
	seeds(t, alike(fits/3), func(t *testing.T, m *machine) {
		m.otherUse = 1
		m.run(5)
		for _, m.delay = range []time.Duration{1420 * time.Millisecond, period, 0} {
			m.run(1)
		}
		m.run(10)
		wantNoneLeftOut(t, m.authorities)
	})
}
