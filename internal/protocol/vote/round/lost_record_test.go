package round_test

import (
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func (w *world) dropRecordsAtH1(notices bool) {
	relay := w.Hosts[1].Node.Relay
	build := relay.Build
	relay.Build = func(draft *block.Draft) block.Built {
		for i := range draft.Slices {
			draft.Slices[i].Packets = slices.DeleteFunc(draft.Slices[i].Packets, func(p block.Packet) bool {
				if p.Entry.Port() == core.PortGather && p.Flooded {
					call := callIn(sure(block.ReadFlood(p.Raw)).Payload)
					return call != nil && call.Kind == quorum.CallOutcome
				}
				return notices && p.Entry.Port() == core.PortRound
			})
		}
		return build(draft)
	}
}

// On a ring, h1 passes every call and reply. It drops only records, and in the second case also the notices that ask for them.
func TestRelayThatDropsOnlyRecordsIsRoutedAround(t *testing.T) {
	tooltest.Slow(t)
	for _, notices := range []bool{false, true} {
		w := worldOf(t, sim.Options{Body: sim.Layout("h0-h1 h1-h2 h2-h3 h3-h4 h4-h5 h5-h6 h6-h7 h7-h8 h8-h9 h9-h0"), Seed: 1})
		w.dropRecordsAtH1(notices)
		learned, late, longest := 0, 0, time.Duration(0)
		opened := map[uint64]time.Duration{}
		w.Hosts[2].Node.Rounds.Results.Watch(func(r round.Result) {
			if r.State == round.Saved {
				longest = max(longest, w.Now()-opened[r.Slot])
				learned++
				if r.Late {
					late++
				}
			}
		})
		for range 10 {
			slot := w.propose(0)
			opened[slot] = w.Now()
		}
		w.Run(10 * period)
		if late > 0 || learned < 10 {
			t.Errorf("notices dropped too: %t. h2 learned %d tallies, %d of them late, one after %v", notices, learned, late, longest)
		}
	}
}

// The voters are h0 to h3, and the only way round h1 is far from their tree.
func TestVoterThatNoRecordReachesLearnsItJustAfterTheDeadline(t *testing.T) {
	body := sim.Layout("h0-h1 h1-h2 h2-h3 h3-h4 h4-h5 h5-h6 h6-h7 h7-h8 h8-h9 h9-h0")
	body.Authorities[0].Voters = body.Authorities[0].Voters[:4]
	w := worldOf(t, sim.Options{Body: body, Seed: 1})
	w.dropRecordsAtH1(true)
	for range 5 {
		w.want(round.Saved, w.propose(0), period+period/4, 2, 3)
	}
}

func TestVoterThatMissesTheRecordFetchesItBeforeTheDeadline(t *testing.T) {
	w := newWorld(t, 4)
	w.swallow(quorum.CallOutcome, 2)
	w.want(round.Saved, w.propose(0), period*3/4, 2)
}

// The slow round's ballots must go round a relay that dies while its agents think.
func TestQuickRoundsMakeNoVoterForgetASlowOne(t *testing.T) {
	tooltest.Slow(t)
	body := sim.Layout("h0-near near-h1 near-h2 near-h3 h0-far far-farther farther-h1 farther-h2 farther-h3")
	a := &body.Authorities[0]
	a.Deadline = 400 * period
	a.Voters = slices.DeleteFunc(a.Voters, func(agent manifest.AgentID) bool { return body.Hosts[agent].Name[0] != 'h' })
	w := worldOf(t, sim.Options{Body: body, Seed: 1})
	w.choose = func(manifest.AgentID) int { return silent }
	slow := w.propose(0)
	w.Run(period / 2)
	w.Hosts[1].Crash()
	w.choose = func(manifest.AgentID) int { return yes }
	for range 100 {
		w.propose(0)
	}
	w.voteYes(slow)
	w.want(round.Saved, slow, 300*period, 0)
}
