package round_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/gather"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

const crowd = 12

// tightMesh has busy hosts, whose many rounds take 1.2 s, or 1.6 s with four voters.
// began holds how long after its deadline each authority's first closer was heard.
type tightMesh struct {
	*world
	began map[manifest.AuthorityID]time.Duration
}

// loseRounds has some authorities' rounds fail in one period.
func loseRounds(t *testing.T, voters, lost int) tightMesh {
	return loseRoundsUnder(t, time.Millisecond, voters, lost)
}

// loseRoundsUnder also says how late the hosts' timers ring.
func loseRoundsUnder(t *testing.T, overload time.Duration, voters, lost int) tightMesh {
	body := sim.Layout(complete(voters))
	for i := 1; i < crowd; i++ {
		body.Authorities = append(body.Authorities, body.Authorities[0])
		body.Authorities[i].Name = fmt.Sprint("other-", i)
	}
	m := tightMesh{worldOf(t, sim.Options{Body: body}), map[manifest.AuthorityID]time.Duration{}}
	m.delayLinks(200 * time.Millisecond)
	for _, h := range m.Hosts {
		h.Saturated, h.Overload = true, overload
	}
	m.openAll(3)
	bad := m.slot() + 1
	m.tap = func(_ core.HostID, call *quorum.Call) bool {
		if id := call.Slot.Authority; call.View > 0 && m.began[id] == 0 {
			m.began[id] = sim.Epoch.Add(m.Now()).Sub(call.Value.Motion.Opened) - period
		}
		return call.View > 0 || call.Kind != quorum.CallEndorse || call.Slot.Number != bad || int(call.Slot.Authority) >= lost
	}
	m.openAll(1)
	return m
}

func (m tightMesh) openAll(periods int) {
	for range periods {
		m.nextSlot()
		for id := range manifest.AuthorityID(crowd) {
			sure(m.Hosts[0].Propose(id, question(fmt.Sprint(m.slot()))))
		}
	}
}

func TestCloserOfATightMeshLetsTheOpenRoundsEndFirst(t *testing.T) {
	closeBesideOpenRounds(t, time.Millisecond, 4)
}

func TestCloserOfATightMeshLetsTheOpenRoundsEndFirstAmongFive(t *testing.T) {
	closeBesideOpenRounds(t, time.Millisecond, 5)
}

func TestCloserOfATightMeshLetsTheOpenRoundsEndFirstThoughItsTimersArePunctual(t *testing.T) {
	tooltest.Slow(t)
	for _, voters := range []int{4, 5} {
		t.Run(fmt.Sprint(voters), func(t *testing.T) {
			tooltest.ExpectFailure(t, "RV5", "it began after")
			closeBesideOpenRounds(t, 0, voters)
		})
	}
}

func closeBesideOpenRounds(t *testing.T, overload time.Duration, voters int) {
	m := loseRoundsUnder(t, overload, voters, 1)
	if m.openAll(2); m.began[0] < period*6/10 || m.began[0] > period {
		t.Errorf("it began after %v", m.began[0])
	}
}

func TestClosersAmongFourBusyVotersBeginWhileRoundsGoOn(t *testing.T) {
	tooltest.Slow(t)
	for lost, within := range map[int]time.Duration{1: 3 * time.Second, crowd: 11 * time.Second} {
		m := loseRounds(t, 4, lost)
		if m.openAll(7); len(m.began) < lost || slices.Max(slices.Collect(maps.Values(m.began))) > within {
			t.Errorf("the closers of %d slots began after %v", lost, m.began)
		}
	}
}

func TestSlotsOfALostPeriodAreClosedAtOnceIfNoRoundFollows(t *testing.T) {
	closeALostPeriodThatNoRoundFollows(t, 4)
}

func TestSlotsOfALostPeriodAreClosedAtOnceIfNoRoundFollowsAmongFive(t *testing.T) {
	closeALostPeriodThatNoRoundFollows(t, 5)
}

func closeALostPeriodThatNoRoundFollows(t *testing.T, voters int) {
	m := loseRounds(t, voters, crowd)
	if m.Run(period + 1500*time.Millisecond); len(m.began) < crowd {
		t.Errorf("closers began after %v", m.began)
	}
}

// They have time to spare themselves, as behind a full hub. Each list has voters flood their replies through it.
func TestClosersThatHearNoQuorumInManyAuthoritiesSendFewLists(t *testing.T) {
	tooltest.Slow(t)
	m := loseRoundsUnder(t, 0, 5, crowd)
	lists := func() (sum uint64) {
		for _, h := range m.Hosts {
			sum += h.Node.Gather.Stats().Retries
		}
		return sum
	}
	for _, h := range m.Hosts {
		h.Saturated = false
	}
	m.Run(2 * period)
	closers, before := map[[2]uint64]bool{}, lists()
	m.tap = func(_ core.HostID, call *quorum.Call) bool {
		closers[[2]uint64{uint64(call.Slot.Authority), call.Turn}] = true
		return false
	}
	m.Run(5 * period)
	if sent := lists() - before; len(closers) < crowd || sent > 2*uint64(len(closers)) {
		t.Errorf("%d closers sent %d lists", len(closers), sent)
	}
}

func TestIdleHostsCloseThreeAuthoritiesSlotsPastDroppersWithinTwoPeriods(t *testing.T) {
	const authorities = 3
	body := sim.Layout(complete(11))
	for i := 1; i < authorities; i++ {
		body.Authorities = append(body.Authorities, body.Authorities[0])
		body.Authorities[i].Name = fmt.Sprint("other-", i)
	}
	w := worldOf(t, sim.Options{Body: body})
	w.delayLinks(10 * time.Millisecond)
	w.tap = func(_ core.HostID, c *quorum.Call) bool { return c.View > 0 || c.Kind != quorum.CallEndorse }
	w.Run(3*period - w.Now()%period + 5*time.Millisecond)
	slot := w.slot()
	for id := range manifest.AuthorityID(authorities) {
		sure(w.Hosts[0].Propose(id, question("q")))
	}
	w.Run(period * 3 / 4)
	for _, h := range w.Hosts {
		deliver := h.Node.Env.Ports[core.PortGather]
		h.Node.Env.Ports[core.PortGather] = func(p core.Packet) {
			if p.Flooded || p.Payload[0] != gather.KindReply {
				deliver(p)
			}
		}
	}
	w.Run(period/4 + 2*period)
	for id := range manifest.AuthorityID(authorities) {
		if known := w.Hosts[0].Node.Rounds.Known(id, slot, 1); len(known) == 0 || known[0].Record == nil {
			t.Errorf("the slot of authority %d is still overdue", id)
		}
	}
}
