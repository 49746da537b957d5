package round_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/operator/setup"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/gather"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	"github.com/quarantine-mesh/qmesh/verify"
)

func sure[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func span(from, below core.HostID) (hosts []core.HostID) {
	for host := from; host < below; host++ {
		hosts = append(hosts, host)
	}
	return hosts
}

// publish gives one host a manifest that is dated now.
func (w *world) publish(host int, change func(*manifest.Body)) *manifest.Chain {
	last := w.Hosts[host].Chain.Latest()
	draft := last.Next(sim.Epoch.Add(w.Now()), "")
	change(&draft.Body)
	draft.SetTerms(last)
	draft.Sign(last.Suite.NewSigner(w.Operator.Signing))
	longer := sure(w.Hosts[host].Chain.Extend(draft.Encode()))
	w.Hosts[host].Install(longer)
	return longer
}

// rekey gives some hosts new keys in one manifest, which goes to another. They keep their old keys and disks, or lose both.
func (w *world) rekey(to int, keep bool, hosts ...int) {
	suite := w.Chain.Latest().Suite
	signer := func(host int) keys.Signer {
		return suite.NewSigner(keys.Seed{byte(w.Hosts[to].Chain.Latest().Number), byte(host)})
	}
	next := map[int]keys.Signer{}
	chain := w.publish(to, func(b *manifest.Body) {
		for _, host := range hosts {
			next[host] = signer(host)
			b.Hosts[host] = setup.Enrol(b.Hosts[host].Name, b.Hosts[host].Address, next[host], 1)
		}
	})
	for _, host := range hosts {
		h := w.Hosts[host]
		if keep {
			h.Rotate(next[host], chain)
			continue
		}
		h.Crash()
		h.OldSigners, h.Signer, h.Chain, h.Disk = nil, next[host], chain, sim.NewDisk()
		h.Start()
	}
}

// thief holds the first keys of hosts 0 to 2, which are a quorum of the first term.
type thief struct {
	*world
	envs []*core.Env
}

func (w *world) thief() thief {
	th := thief{world: w}
	for _, host := range span(0, 3) {
		signer := w.Chain.Latest().Suite.NewSigner(w.Secrets[host].Signing)
		th.envs = append(th.envs, &core.Env{Self: host, Incarnation: core.Incarnation{Number: 1}, Chain: w.Chain, Signer: signer})
	}
	return th
}

func (th thief) certify(a tally.Agreement, digest keys.Hash) tally.Certificate {
	var shares []*tally.SignedShare
	for _, env := range th.envs {
		share := a.NewSignedShare(env.Signer, digest)
		share.Sign(env.Sign)
		shares = append(shares, share)
	}
	return sure(a.AddSignedShares(shares))
}

func (th thief) record(number uint64) *tally.Record {
	return th.recordValidFor(number, tally.MaxValidity)
}

func (th thief) recordValidFor(number uint64, validity time.Duration) *tally.Record {
	a := sure(tally.Of(th.Chain, tally.Slot{Term: 1, Number: number}))
	m := &tally.Motion{Slot: a.Slot, Question: question("forged"), Opened: a.Start(), VoteWithin: a.Deadline / 2}
	m.ValidFor = validity
	m.Sign(th.envs[0].Sign)
	var ballots []*tally.Ballot
	for member, env := range th.envs {
		ballots = append(ballots, a.NewBallot(env.Signer, member, m, []int{yes}))
	}
	signed := &tally.Tally{Slot: a.Slot, Motion: m.Hash, Sums: sure(a.AddBallots(ballots))}
	signed.Sign(th.envs[0].Sign)
	record := &tally.Record{Lock: tally.Lock{Value: tally.Value{Slot: a.Slot, Motion: m, Tally: signed}}}
	record.Endorsed = th.certify(a, a.EndorseDigest(0, record.Hash()))
	record.Committed = th.certify(a, a.CommitDigest(&record.Lock))
	return record
}

// tell has a host send a call to others, both as a notice and through gather.
func (w *world) tell(from int, call *quorum.Call, hosts ...core.HostID) {
	w.Hosts[from].Do(func(n *node.Node) {
		for _, host := range hosts {
			n.Env.Net.Send(core.Path{n.Env.Self, host}, core.PortRound, core.ClassRound, quorum.Notice(n.Env, call))
		}
		n.Gather.NewSeries(0, n.Env.Now()).Call(gather.Request{Payload: call.Encode(), Listeners: hosts})
	})
}

// pilot is an electorate of 4, on 13 hosts that are all to vote in the next term.
func pilot(t *testing.T) (w *world, grow func(*manifest.Body)) {
	body := sim.Layout(complete(13))
	a := &body.Authorities[0]
	all := a.Voters
	a.Voters, a.Openers, a.Proposers = all[:4], []manifest.HostID{4, 0}, nil
	w = worldOf(t, sim.Options{Body: body})
	w.choose = func(manifest.AgentID) int { return no }
	return w, func(b *manifest.Body) { b.Authorities[0].Voters = all }
}

func TestEndedTermGivesNoSecondOutcome(t *testing.T) {
	tooltest.Slow(t)
	for name, victim := range map[string]func(w *world, handOver func()){
		"a host that saw the handover": func(_ *world, handOver func()) { handOver() },
		"a host that has only the manifest": func(w *world, handOver func()) {
			w.tap = func(host core.HostID, call *quorum.Call) bool { return host != 12 || call.Kind != quorum.CallTerms }
			env := w.Hosts[12].Node.Env
			notices, pages := env.Ports[core.PortRound], env.Ports[core.PortHistory]
			env.Ports[core.PortRound] = func(p core.Packet) {
				if w.tap == nil {
					notices(p)
				}
			}
			env.Ports[core.PortHistory] = func(p core.Packet) {
				if w.tap == nil {
					pages(p)
				}
			}
			handOver()
		},
		"a host that comes back with an empty disk": func(w *world, handOver func()) {
			handOver()
			w.restart(12, sim.NewDisk())
			w.Run(10 * time.Millisecond)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, grow := pilot(t)
			victim(w, func() {
				w.publish(4, grow)
				w.Run(3 * period)
			})
			for ahead := range uint64(3) {
				w.tell(0, quorum.OutcomeCall(w.thief().record(w.slot()+ahead)), 12)
			}
			w.Run(50 * time.Millisecond)
			if got := w.Hosts[12].Node.Rounds.Latest(0, 1); len(got) > 0 {
				t.Fatalf("it says that slot %d is %v", got[0].Slot, got[0].State)
			}
			w.tap = nil
			if result := w.want(round.Saved, w.propose(4), 3*period); result.Count.Winner != no {
				t.Errorf("the winner is option %d", result.Count.Winner)
			}
		})
	}
}

func TestEndedTermUndoesNoTally(t *testing.T) {
	tooltest.Slow(t)
	w, grow := pilot(t)
	saved := w.propose(4)
	genuine := w.want(round.Saved, saved, period, 4).Record
	w.publish(4, grow)
	w.Run(3 * period)

	old := sure(tally.Of(w.Chain, tally.Slot{Term: 1, Number: saved}))
	early := []*tally.Handover{{Slot: old.Slot, Successor: 2, Stopped: w.thief().certify(old, old.StopDigest(w.Hosts[1].Chain, 2))}}
	r := &rogue{w, sure(tally.Of(w.Hosts[0].Chain, tally.Slot{Term: 2, Number: saved})), w.Hosts[0].Node.Env}
	if shares := r.signedShares(&quorum.Call{Kind: quorum.CallStart, Handovers: early}, span(3, 13)...); len(shares) > 0 {
		t.Errorf("%d voters signed a start before the old term's last tally", len(shares))
	}
	w.tell(0, &quorum.Call{Kind: quorum.CallTerms, Slot: r.Slot, Handovers: early}, span(3, 13)...)
	w.restart(12, sim.NewDisk())
	if copied := w.want(round.Saved, saved, 5*period, 12); copied.Record.Hash() != genuine.Hash() {
		t.Error("a host with a new disk holds another tally")
	}
}

func TestVerifierTakesAnEndedTermsWordOnlyForItsOwnSlots(t *testing.T) {
	tooltest.Slow(t)
	w := worldOf(t, sim.Options{Body: sim.Layout(complete(4)), Suite: keys.Standard})
	before := w.want(round.Saved, w.propose(0), period, 0).Record
	w.Partition(3)
	w.publish(3, func(b *manifest.Body) { b.Authorities[0].WinPermille++ })
	afterTheDate := w.want(round.Saved, w.propose(0), period, 0).Record
	w.Heal()
	w.Run(5 * period)
	for host := range 3 {
		w.rekey(3, true, host)
		w.Run(3 * period)
	}
	host := w.Hosts[3]
	open := func() *verify.Network {
		return sure(verify.OpenTrusting([][]byte{host.Chain.Latest().File()}, host.Chain.Files()))
	}
	now := sim.Epoch.Add(w.Now())

	if evidence := host.Node.Rounds.Terms.Evidence(before); !slices.Equal(evidence, before.Encode()) {
		t.Error("a record that the dates vouch for has grown")
	}
	for _, record := range []*tally.Record{before, afterTheDate} {
		if _, err := open().Outcome(host.Node.Rounds.Terms.Evidence(record)); err != nil {
			t.Errorf("slot %d, four terms on: %v", record.Slot.Number, err)
		}
	}
	forged, informed := w.thief().record(w.slot()).Encode(), open()
	if err := informed.Learn(host.Node.Rounds.Terms.Boundaries()...); err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct {
		name     string
		network  *verify.Network
		evidence []byte
		want     error
	}{
		{"a forged record", open(), forged, verify.ErrCannotJudge},
		{"a forged record with the true boundaries", open(), append(slices.Clip(forged), host.Node.Rounds.Terms.Boundaries()[0]...), verify.ErrInvalid},
		{"a forged record, once the boundaries are known", informed, forged, verify.ErrInvalid},
		{"a bare record from after the date", open(), afterTheDate.Encode(), verify.ErrCannotJudge},
		{"the same, once the boundaries are known", informed, afterTheDate.Encode(), nil},
	} {
		if _, err := c.network.Outcome(c.evidence); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", c.name, err, c.want)
		}
	}
	backdated := sure(open().Outcome(w.thief().record(before.Slot.Number - 1).Encode()))
	if backdated.Allows("main", "yes", now.AddDate(0, 10, 0)) == nil {
		t.Error("a tally that replaced keys dated within their term is in force ten months later")
	}
}

func TestHostShowsOneMotionInASlotAcrossTerms(t *testing.T) {
	w := newWorld(t, 8)
	shown := map[core.HostID]int{}
	w.choose = func(agent manifest.AgentID) int {
		shown[core.HostID(agent)]++
		return silent
	}
	r, honest := w.rogue(), span(1, 7)
	w.tap = func(_ core.HostID, call *quorum.Call) bool { return call.Slot.Number == r.Slot.Number } // No honest driver gets through.
	chain := w.publish(1, func(b *manifest.Body) { b.Drop(7) })
	w.Run(15 * time.Millisecond)
	r.ballots(r.motion("test the lamps"), honest...)

	stop := r.stop(honest...)
	r.Agreement = sure(tally.Of(chain, tally.Slot{Term: 2, Number: r.Slot.Number}))
	start := &quorum.Call{Kind: quorum.CallStart, Handovers: stop}
	signed := sure(r.AddSignedShares(r.signedShares(start, honest...)))
	boundaries := sure(start.Starts(chain))
	boundaries.Signed = signed
	r.ask(&quorum.Call{Kind: quorum.CallTerms, Boundaries: boundaries}, honest...)
	if status := w.Hosts[1].Node.Rounds.Status()[0]; status.Term != 2 {
		t.Fatalf("the rogue has not begun the new term: %+v", status)
	}
	r.ballots(r.motion("open every breaker"), honest...)
	for _, host := range honest {
		if shown[host] != 1 {
			t.Errorf("host %d showed %d motions", host, shown[host])
		}
	}
}

func TestHostShowsNoMotionThatARestartCouldMakeItForget(t *testing.T) {
	w := newWorld(t, 4)
	shown := 0
	w.choose = func(agent manifest.AgentID) int {
		if agent == 1 {
			shown++
		}
		return silent
	}
	r := w.rogue()
	backup := w.Hosts[1].Disk.Copy()
	w.Hosts[1].SyncTime = time.Hour
	r.ballots(r.motion("test the lamps"), 1)
	w.Hosts[1].SyncTime, w.Hosts[1].ClockError = 0, -period/4
	w.restart(1, backup) // The sync never ended.
	w.Run(period / 4)
	r.ballots(r.motion("open every breaker"), 1)
	if shown > 1 {
		t.Errorf("the agent was shown %d motions", shown)
	}
}
