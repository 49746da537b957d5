package round_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestVoterThatMissedAWholeRoundOfARunAsksForItsOutcome(t *testing.T) {
	w := newWorld(t, 7)
	w.propose(0)
	w.want(round.Saved, w.propose(0), period)
	w.swallow(quorum.CallMotion, 6)
	w.want(round.Saved, w.propose(0), 3*time.Second)
}

func TestVoterThatHeardOnlyTheMotionAsksForItsOutcome(t *testing.T) {
	w := newWorld(t, 7)
	w.swallow(quorum.CallEndorse, 6)
	slot := w.propose(0)
	w.Hosts[6].Node.Env.Ports[core.PortRound] = nil // Relays lose what closers tell it too.
	w.want(round.Saved, slot, 3*time.Second)
}

func TestVoterOfManyAuthoritiesBehindASlowLinkGetsEachOutcomeInTime(t *testing.T) {
	tooltest.Slow(t)
	const authorities, spur, bitsPerSecond = 24, 6, 256_000
	body := sim.Layout(complete(spur) + " h0-spur")
	body.Declare(manifest.Between(0, spur), manifest.Line{Rate: bitsPerSecond})
	for id := 1; id < authorities; id++ {
		body.Authorities = append(body.Authorities, body.Authorities[0])
		body.Authorities[id].Name = fmt.Sprint("a", id)
	}
	w := worldOf(t, sim.Options{Body: body, Seed: 1})
	w.Run(5 * period)
	w.Link(0, spur).BytesPerSecond = bitsPerSecond / 8
	const slots = 15
	for range slots {
		w.nextSlot()
		for id := range manifest.AuthorityID(authorities) {
			sure(w.Hosts[0].Propose(id, question(fmt.Sprint("in ", w.slot()))))
		}
	}
	w.Run(3 * time.Second)
	inTime := map[keys.Hash]bool{}
	for _, r := range w.results[spur] {
		if r.State == round.Saved && r.Learned.Sub(r.Motion.Opened) <= 3*time.Second {
			inTime[r.Motion.Hash] = true
		}
	}
	if len(inTime) != slots*authorities {
		t.Errorf("it had %d of %d tallies within 3 s", len(inTime), slots*authorities)
	}
}

// fullLoop gets to a piece of work that can wait only after seconds.
type fullLoop struct{ core.Loop }

func (l fullLoop) Later(f func()) { l.After(5*time.Second, f) }

func TestVoterWhoseLoopIsFullStillKeepsAnOutcomeThatHasCome(t *testing.T) {
	w := newWorld(t, 7)
	env := w.Hosts[6].Node.Env
	env.Loop = fullLoop{env.Loop}
	w.want(round.Saved, w.propose(0), time.Second)
}

func TestVoterThatMissedTheLastRoundsOfARunWhileItWasBusyAsksOnceItIsCalm(t *testing.T) {
	w := newWorld(t, 7)
	w.propose(0)
	w.want(round.Saved, w.propose(0), period)
	env := w.Hosts[6].Node.Env
	env.LoadUntil[core.Short] = env.Now() + 4*period
	w.swallow(quorum.CallMotion, 6)
	w.propose(0)
	w.want(round.Saved, w.propose(0), 5*period)
}
