package round_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/gather"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// savesAfterFarRound lets host 0 of four lie in a slot four hours ahead, to which some clocks have jumped. At the next
// manifest it is ready to stop, and then gives neither its stop nor a vote. It reports whether the other three still save rounds.
func savesAfterFarRound(t *testing.T, fastClocks int, lie func(*rogue, *tally.Motion)) bool {
	body := sim.Layout(complete(4))
	body.Authorities[0].Openers, body.Authorities[0].Proposers = []manifest.HostID{0, 2}, nil
	w := worldOf(t, sim.Options{Body: body})
	w.tap = func(host core.HostID, call *quorum.Call) bool {
		return host == 1 || (int(host) < fastClocks && call.Kind == quorum.CallMotion)
	}
	r := w.rogue().at(1, w.slot()+uint64(4*time.Hour/period))
	for _, h := range w.Hosts[:fastClocks] {
		h.ClockError = 4 * time.Hour
	}
	lie(r, r.motion("far"))
	w.setClocks(0)
	w.tap = func(host core.HostID, call *quorum.Call) bool { return host != 0 || call.Kind != quorum.CallStop }
	reply := w.Hosts[0].Node.Gather.Reply
	w.Hosts[0].Node.Gather.Reply = func(in *gather.Incoming, payload []byte) {
		if kind := sure(quorum.DecodeCall(in.Payload)).Kind; kind == quorum.CallMayStop || kind == quorum.CallMayStart {
			reply(in, payload)
		}
	}
	w.publish(2, changeRules)
	w.Run(10 * period)
	for range 8 {
		w.nextSlot()
		opened, err := w.try(2, w.fresh(w.Now().String()))
		if w.Run(period / 2); err == nil && w.known(2, opened.Motion.Slot.Number).State == round.Saved {
			return true
		}
	}
	return false
}

// invent returns a lock on a tally, both in the names of hosts 0 to 2, and made with the rogue's keys alone.
func (r *rogue) invent(m *tally.Motion) *tally.Lock {
	var ballots []*tally.Ballot
	var shares []*tally.SignedShare
	for member := range 3 {
		author := r.env.Author()
		author.Host = core.HostID(member)
		ballot, share := r.NewBallot(r.env.Signer, member, m, []int{yes}), r.NewSignedShare(r.env.Signer, m.Hash)
		ballot.Sign(author.Sign)
		share.Sign(author.Sign)
		ballots, shares = append(ballots, ballot), append(shares, share)
	}
	return &tally.Lock{Value: *r.tally(m, ballots), Endorsed: sure(r.AddSignedShares(shares))}
}

func TestOneFastClockAndAnInventedTallyHaltNoAuthority(t *testing.T) {
	for name, lie := range map[string]func(*rogue, *tally.Motion){
		"nothing":    func(*rogue, *tally.Motion) {},
		"to endorse": func(r *rogue, m *tally.Motion) { r.endorsements(&r.invent(m).Value, 1) },
		"to commit":  func(r *rogue, m *tally.Motion) { r.commitments(r.invent(m), 1) },
	} {
		if !savesAfterFarRound(t, 2, lie) {
			t.Errorf("no round is saved after a voter was asked %s", name)
		}
	}
}

func TestLiarThatWithholdsItsStopHaltsNoAuthority(t *testing.T) {
	tooltest.ExpectFailure(t, "KH6", "bug: ")
	if !savesAfterFarRound(t, 4, func(r *rogue, m *tally.Motion) { r.endorsements(r.tally(m, r.ballots(m, 1, 2, 3)), 1) }) {
		t.Error("bug: three honest voters save no round")
	}
}
