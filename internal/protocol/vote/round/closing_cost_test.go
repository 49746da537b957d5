package round_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/gather"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// watchReports collects the reports that voters send from now on, but for the empty ones that say that a record is kept.
func (w *world) watchReports() *[]*quorum.Report {
	var reports []*quorum.Report
	for _, h := range w.Hosts {
		send := h.Node.Gather.Reply
		h.Node.Gather.Reply = func(in *gather.Incoming, payload []byte) {
			if report := sure(quorum.DecodeReply(payload)).Report; report != nil && sure(quorum.DecodeCall(in.Payload)).Kind != quorum.CallKeep {
				reports = append(reports, report)
			}
			send(in, payload)
		}
	}
	return &reports
}

// A lock is a dozen times the size of a share, and under attack each copy crosses every link.
func TestVotersDoNotShowACloserTheLockThatItHolds(t *testing.T) {
	w := newWorld(t, 7)
	reports := w.watchReports()
	w.tap = func(_ core.HostID, call *quorum.Call) bool { return call.Kind != quorum.CallKeep || call.Rank > 1 }
	slot := w.propose(0)
	w.Run(period / 2)
	w.Hosts[0].Crash()
	w.want(round.Saved, slot, 3*period, 1, 2, 3, 4, 5, 6)
	if len(*reports) > 0 {
		t.Errorf("%d voters sent more than a share", len(*reports))
	}
}

func TestOnlySomeVotersSendACloserTheRecord(t *testing.T) {
	tooltest.Slow(t)
	const hosts = 64
	if n := recordsSent(t, hosts, 1); n == 0 || n > hosts/2 {
		t.Errorf("%d of %d voters sent the record", n, hosts)
	}
}

func TestOnlySomeVotersSendASecondCloserTheRecord(t *testing.T) {
	tooltest.Heavy(t)
	const hosts = 126
	if n := recordsSent(t, hosts, 2); n == 0 || n > hosts/2 {
		t.Errorf("%d of %d voters sent the record", n, hosts)
	}
}

// recordsSent polls the voters of a saved slot so many times, and counts the answers to the last.
func recordsSent(t *testing.T, hosts, polls int) int {
	w := worldOf(t, starOf(hosts))
	reports := w.watchReports()
	slot := w.propose(0)
	record := w.want(round.Saved, slot, period, 0, hosts-1).Record
	var voters []core.HostID
	for host := range core.HostID(hosts) {
		voters = append(voters, host)
	}
	poll := &quorum.Call{Kind: quorum.CallPoll, Slot: record.Slot, Value: &record.Value, View: 1}
	closer := w.Hosts[1].Node
	for range polls {
		*reports = nil
		closer.Env.After(0, func() {
			closer.Gather.NewSeries(0, closer.Env.Now()+period).Call(gather.Request{Payload: poll.Encode(), Voters: voters})
		})
		w.Run(period)
	}
	return len(*reports)
}

func starOf(hosts int) sim.Options {
	var edges []string
	for leaf := 1; leaf < hosts; leaf++ {
		edges = append(edges, fmt.Sprintf("h%d-h%d", leaf/64, leaf))
	}
	return sim.Options{Body: sim.Layout(strings.Join(edges, " ")), Seed: 1}
}

// The opener alone has the record, and a third of the voters are dead. So no closer gets a quorum, and each needs the opener's answer.
func TestSlotClosesThoughOnlyOneVoterOfABareQuorumHasTheRecord(t *testing.T) {
	tooltest.Heavy(t)
	const hosts, opener = 103, 50
	for seed := range uint64(5) {
		options := starOf(hosts)
		a := &options.Body.Authorities[0]
		options.Seed, a.Openers, a.Proposers = seed, []core.HostID{opener}, nil
		w := worldOf(t, options)
		w.swallow(quorum.CallOutcome)
		slot := w.propose(opener)
		w.want(round.Saved, slot, period, opener)
		for _, h := range w.Hosts[hosts-hosts/3:] {
			h.Crash()
		}
		w.Run(period / 2)
		w.tap = nil
		w.want(round.Saved, slot, 5*time.Second)
	}
}
