package round_test

import (
	"fmt"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/gather"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// A term outlasts the manifest that began it, and may outlast its successor's too.

const manyAuthorities = 20

// busySite has host 0 open for many authorities, whose voters are hosts 1 to 5. Hosts 6 to 9 have no part.
func busySite(t *testing.T) *world {
	tooltest.Slow(t)
	body := sim.Layout(complete(10))
	body.Authorities = nil
	for i := range manyAuthorities {
		body.Authorities = append(body.Authorities, manifest.Authority{Name: fmt.Sprint("a", i), Openers: []manifest.HostID{0}, Voters: []manifest.AgentID{1, 2, 3, 4, 5}})
	}
	return worldOf(t, sim.Options{Body: body, Seed: 1})
}

// wantAllInTime has host 0 open each authority's round in some slots.
func (w *world) wantAllInTime(slots int) {
	w.t.Helper()
	inTime, before := 0, len(w.results[0])
	for range slots {
		w.nextSlot()
		for id := range manifest.AuthorityID(manyAuthorities) {
			_, _ = w.Hosts[0].Propose(id, question(fmt.Sprint(w.slot()))) // A refusal counts as a miss.
		}
	}
	w.Run(period)
	for _, r := range w.results[0][before:] {
		if r.State == round.Saved && !r.Late {
			inTime++
		}
	}
	if inTime < slots*manyAuthorities {
		w.t.Errorf("%d of %d rounds were saved in time", inTime, slots*manyAuthorities)
	}
}

func (w *world) loseAllRoutedReplies() {
	for voter := range core.HostID(len(w.Hosts)) {
		w.loseRoutedReplies(voter)
	}
}

// replaceOpeners names host 6 in place of host 0, and three more voters. Those are cut off, so the handovers wait.
func (w *world) replaceOpeners() {
	w.wantAllInTime(1)
	w.Partition(7, 8, 9)
	w.publish(1, func(b *manifest.Body) {
		for i := range b.Authorities {
			b.Authorities[i].Openers, b.Authorities[i].Voters = []manifest.HostID{6}, []manifest.AgentID{1, 2, 3, 4, 5, 7, 8, 9}
		}
	})
	w.Run(3 * period)
}

func TestFloodsCarryAsManyRoundsUnderALaterManifest(t *testing.T) {
	w := busySite(t)
	w.publish(1, func(*manifest.Body) {})
	w.Run(period)
	w.loseAllRoutedReplies()
	w.wantAllInTime(5)
}

func TestRoutedRepliesAreAsShortUnderALaterManifest(t *testing.T) {
	w := newWorld(t, 5)
	w.publish(1, func(*manifest.Body) {})
	w.Run(period)
	env, forms := w.Hosts[0].Node.Env, map[gather.Form]int{}
	deliver := env.Ports[core.PortGather]
	env.Ports[core.PortGather] = func(p core.Packet) {
		if reply, err := gather.DecodeLoneReply(p.Payload); err == nil {
			forms[reply.Form]++
		}
		deliver(p)
	}
	if w.want(round.Saved, w.propose(0), period); forms[gather.Whole] > 0 || forms[gather.Signed] != 4 {
		t.Errorf("replies came in the forms %v", forms)
	}
}

func TestFloodedBallotUnderARotatedKeyCountsWhileItsHandoverWaits(t *testing.T) {
	w := busySite(t)
	w.replaceOpeners()
	w.rekey(1, true, 2)
	w.Hosts[5].Crash()
	w.Run(5 * period)
	w.loseAllRoutedReplies()
	w.dated = true
	w.want(round.Saved, w.propose(0), period, 0)
}

func TestOutgoingOpenerKeepsItsShareOfFloods(t *testing.T) {
	w := busySite(t)
	w.replaceOpeners()
	w.wantAllInTime(5)
	w.loseAllRoutedReplies()
	w.wantAllInTime(5)
}

func TestOutgoingOpenerKeepsItsShareAtRelaysThatStartUnderAFurtherManifest(t *testing.T) {
	w := busySite(t)
	w.replaceOpeners()
	w.publish(1, func(*manifest.Body) {})
	w.Run(period)
	for host := 1; host <= 5; host++ {
		w.restart(host, nil)
		w.Run(3 * period)
	}
	w.wantAllInTime(5)
}
