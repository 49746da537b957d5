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
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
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
		h.Crash()
		h.OldSigners, h.Signer, h.Chain = append(h.OldSigners, h.Signer), next[host], chain
		if !keep {
			h.OldSigners, h.Disk = nil, sim.NewDisk()
		}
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
	a := sure(tally.Of(th.Chain, tally.Slot{Term: 1, Number: number}))
	m := &tally.Motion{Slot: a.Slot, Question: question("forged"), Opened: a.Start(), VoteWithin: a.Deadline / 2}
	m.ValidFor = tally.MaxValidity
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
func (w *world) tell(from int, call *round.Call, hosts ...core.HostID) {
	w.Hosts[from].Do(func(n *node.Node) {
		for _, host := range hosts {
			n.Env.Net.Send(core.Path{n.Env.Self, host}, core.PortRound, core.ClassRound, round.Notice(n.Env, call))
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
	for name, victim := range map[string]func(w *world, handOver func()){
		"a host that saw the handover": func(_ *world, handOver func()) { handOver() },
		"a host that has only the manifest": func(w *world, handOver func()) {
			w.tap = func(host core.HostID, call *round.Call) bool { return host != 12 || call.Kind != round.CallTerms }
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
				w.tell(0, round.OutcomeCall(w.thief().record(w.slot()+ahead)), 12)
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
	w, grow := pilot(t)
	saved := w.propose(4)
	genuine := w.want(round.Saved, saved, period, 4).Record
	w.publish(4, grow)
	w.Run(3 * period)

	old := sure(tally.Of(w.Chain, tally.Slot{Term: 1, Number: saved}))
	early := []*tally.Handover{{Slot: old.Slot, Successor: 2, Stopped: w.thief().certify(old, old.StopDigest(2))}}
	r := &rogue{w, sure(tally.Of(w.Hosts[0].Chain, tally.Slot{Term: 2, Number: saved})), w.Hosts[0].Node.Env}
	if shares := r.signedShares(&round.Call{Kind: round.CallStart, Handovers: early}, span(3, 13)...); len(shares) > 0 {
		t.Errorf("%d voters signed a start before the old term's last tally", len(shares))
	}
	w.tell(0, &round.Call{Kind: round.CallTerms, Slot: r.Slot, Handovers: early}, span(3, 13)...)
	w.restart(12, sim.NewDisk())
	if copied := w.want(round.Saved, saved, 5*period, 12); copied.Record.Hash() != genuine.Hash() {
		t.Error("a host with a new disk holds another tally")
	}
}

func TestVerifierTakesAnEndedTermsWordOnlyForItsOwnSlots(t *testing.T) {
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

	if evidence := host.Node.Rounds.Evidence(before); !slices.Equal(evidence, before.Encode()) {
		t.Error("a record that the dates vouch for has grown")
	}
	for _, record := range []*tally.Record{before, afterTheDate} {
		if _, err := open().Outcome(host.Node.Rounds.Evidence(record)); err != nil {
			t.Errorf("slot %d, four terms on: %v", record.Slot.Number, err)
		}
	}
	forged, informed := w.thief().record(w.slot()).Encode(), open()
	if err := informed.Learn(host.Node.Rounds.Boundaries()...); err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct {
		name     string
		network  *verify.Network
		evidence []byte
		want     error
	}{
		{"a forged record", open(), forged, verify.ErrCannotJudge},
		{"a forged record with the true boundaries", open(), append(slices.Clip(forged), host.Node.Rounds.Boundaries()[0]...), verify.ErrInvalid},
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
	w.tap = func(_ core.HostID, call *round.Call) bool { return call.Slot.Number == r.Slot.Number } // No honest driver gets through.
	chain := w.publish(1, func(b *manifest.Body) { b.Drop(7) })
	w.Run(15 * time.Millisecond)
	r.ballots(r.motion("test the lamps"), honest...)

	stop := []*tally.Handover{{Slot: r.Slot, Successor: 2, Stopped: sure(r.AddSignedShares(r.signedShares(&round.Call{Kind: round.CallStop}, honest...)))}}
	r.Agreement = sure(tally.Of(chain, tally.Slot{Term: 2, Number: r.Slot.Number}))
	start := &round.Call{Kind: round.CallStart, Handovers: stop}
	signed := sure(r.AddSignedShares(r.signedShares(start, honest...)))
	boundaries := sure(start.Starts(chain))
	boundaries.Signed = signed
	r.ask(&round.Call{Kind: round.CallTerms, Boundaries: boundaries}, honest...)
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

func (w *world) wantTerm(term uint64) {
	w.t.Helper()
	w.Run(3 * period)
	if result := w.want(round.Saved, w.propose(0), period, 0); result.Record.Slot.Term != term {
		w.t.Errorf("term %d still saves", result.Record.Slot.Term)
	}
}

func TestRotationCostsTheOldQuorumNothing(t *testing.T) {
	t.Run("one of four is gone", func(t *testing.T) {
		w := newWorld(t, 4)
		w.Hosts[3].Crash()
		w.rekey(0, true, 1)
		w.wantTerm(2)
	})
	t.Run("three of seven rotate while the openers are down", func(t *testing.T) {
		body := sim.Layout(complete(7))
		body.Authorities[0].Openers, body.Authorities[0].Proposers = []manifest.HostID{0}, nil
		w := worldOf(t, sim.Options{Body: body})
		w.Hosts[0].Crash()
		for host := range 3 {
			w.rekey(6, true, host+1)
		}
		w.Run(time.Minute)
		w.restart(0, nil)
		w.wantTerm(4)
	})
}

func TestRotatedKeyIsDeletedOnlyAfterItsTermHasEnded(t *testing.T) {
	w := newWorld(t, 4)
	w.Hosts[2].Crash()
	w.Hosts[3].Crash()
	w.rekey(0, true, 1)
	later := func(by time.Duration) {
		w.Hosts[1].ClockError = by
		w.Run(61 * time.Minute)
		w.Hosts[1].ClockError = 0
	}
	later(48 * time.Hour)
	if len(w.Hosts[1].OldSigners) == 0 {
		t.Fatal("the key is gone, and the old term has not stopped")
	}
	w.restart(2, nil)
	w.wantTerm(2)
	later(48 * time.Hour)
	if len(w.Hosts[1].OldSigners) > 0 {
		t.Error("the key is still there, two days after its term")
	}
}

func TestSlotClosesOnceTheDeadVoterThatARecoveryWaitsForIsReplaced(t *testing.T) {
	for name, replace := range map[string]func(*world){
		"under a new name": func(w *world) {
			w.publish(0, func(b *manifest.Body) {
				b.Drop(3)
				b.Hosts = append(b.Hosts, setup.Enrol("spare", "sim:0", sim.Cheap.NewSigner(keys.Seed{9}), 1))
				b.Links = append(b.Links, manifest.Link{A: 2, B: 4})
				b.Agents = append(b.Agents, manifest.Agent{Name: "spare", Host: 4})
				b.Authorities[0].Voters = append(b.Authorities[0].Voters, 4)
			})
		},
		"under its own name": func(w *world) { w.rekey(0, false, 3) },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 4)
			w.Hosts[3].Crash()
			w.swallow(round.CallEndorse)
			slot := w.propose(0)
			w.Run(period / 4)
			w.restart(1, nil)
			w.Run(10 * period)
			if state := w.known(0, slot).State; state != round.Overdue {
				t.Fatalf("while the dead voter may come back, the slot is %v", state)
			}
			replace(w)
			w.want(round.Failed, slot, 5*time.Second, 0, 1, 2)
		})
	}
}

// Host 2 has the only lock that an honest host remembers. Host 0 denies its own, as a liar would.
func TestRecoveryWaitsForAVoterThatIsRevokedButStillHasItsDisk(t *testing.T) {
	for name, lose := range map[string]func(*world){
		"revoked": func(w *world) { w.publish(3, func(b *manifest.Body) { b.Drop(2) }) },
		"with a new key alone": func(w *world) {
			w.rekey(3, true, 2)
			w.Hosts[2].OldSigners = nil
			w.restart(2, nil)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 4)
			backup := w.Hosts[1].Disk.Copy()
			w.tap = func(host core.HostID, call *round.Call) bool {
				return call.Kind != round.CallOutcome && (host != 3 || call.Kind == round.CallMotion)
			}
			slot := w.propose(0)
			w.want(round.Saved, slot, period/2, 0)
			w.Run(period / 20)
			w.restart(0, sim.NewDisk())
			w.restart(1, backup)
			lose(w)
			w.tap = nil
			w.Run(10 * period) // The world fails the test at a second outcome.
		})
	}
}

// The rotated voter has the only lock that an honest host remembers, and is away for a while.
func TestRecoveryStillWaitsForAVoterThatHasOnlyRotated(t *testing.T) {
	w := newWorld(t, 4)
	backup := w.Hosts[1].Disk.Copy()
	w.tap = func(host core.HostID, call *round.Call) bool { return host != 3 && call.Kind != round.CallOutcome }
	slot := w.propose(0)
	w.want(round.Saved, slot, period/2, 0)
	w.Run(period / 20)
	w.rekey(3, true, 2)
	w.Hosts[2].Crash()
	w.restart(0, sim.NewDisk())
	w.restart(1, backup)
	w.tap = nil
	w.Run(10 * period)
	w.restart(2, nil)
	w.want(round.Saved, slot, 5*time.Second)
}

func TestFalseHandoversHoldUpNoTerm(t *testing.T) {
	body := sim.Layout(complete(8))
	body.Authorities[0].Voters = body.Authorities[0].Voters[:7]
	sums := 0
	w := worldOf(t, sim.Options{Body: body, Suite: countingSuite{sim.Cheap, &sums}})
	w.guilty[7] = true
	lie := &round.Call{Kind: round.CallTerms, Slot: tally.Slot{Term: 1}, Boundaries: &tally.Boundaries{Starts: []tally.Boundary{{Term: 2, Start: 1}}}}
	lie.Boundaries.Signed.Members = []byte{0x7f}
	var send func()
	send = func() {
		w.tell(7, lie, span(0, 7)...)
		w.After(10*time.Millisecond, send)
	}
	w.publish(0, func(b *manifest.Body) { b.Authorities[0].WinPermille++ })
	send()
	for range 5 {
		if result := w.want(round.Saved, w.propose(0), period/4, 0); result.Late {
			t.Fatal("a round was late")
		}
	}
	w.wantTerm(2)
	if sums > 400 {
		t.Errorf("six rounds and 25,000 false handovers cost %d sums", sums)
	}
}

func TestOustedOpenerFailsFewEmptySlots(t *testing.T) {
	w, grow := pilot(t)
	w.rekey(4, true, 0)
	w.publish(4, grow)
	w.Run(3 * period)
	for past := range uint64(200) {
		forged := w.thief().record(w.slot() - 10 - past)
		forged.Tally = nil
		w.tell(1, &round.Call{Kind: round.CallOverdue, Slot: forged.Slot, Value: &forged.Value}, 2)
		w.Run(50 * time.Millisecond)
	}
	w.Run(5 * period)
	if written := len(w.Hosts[2].Node.Rounds.Latest(0, 200)); written > 65 {
		t.Errorf("one voter with a stolen key gave %d slots a history", written)
	}
}

func TestManifestThatIsDatedAheadGivesReplacedKeysNoSay(t *testing.T) {
	w := worldOf(t, sim.Options{Body: sim.Layout(complete(4)), Suite: keys.Standard})
	last := w.Chain.Latest()
	draft := last.Next(sim.Epoch.AddDate(1, 0, 0), "")
	draft.Authorities[0].WinPermille++
	draft.SetTerms(last)
	draft.Sign(last.Suite.NewSigner(w.Operator.Signing))
	chain := sure(w.Chain.Extend(draft.Encode()))
	w.Hosts[0].Install(chain)
	w.wantTerm(2)

	w.nextSlot()
	forged := w.thief().record(w.slot())
	w.tell(0, round.OutcomeCall(forged), 3)
	w.Run(period / 4)
	if state := w.known(3, forged.Slot.Number).State; state != 0 {
		t.Errorf("a host says that the slot is %v", state)
	}
	outcome, err := sure(verify.Open(last.NetworkID().String(), chain.Files()...)).Outcome(forged.Encode())
	if err == nil && outcome.Allows("main", "yes", sim.Epoch.Add(w.Now())) == nil {
		t.Error("a verifier allows the action")
	}
}

// A daemon runs on for a moment after a manifest has ended its key, where the simulator would halt at once.
func TestOpenerWhoseKeyHasJustEndedSignsNothingThatCannotBeVerified(t *testing.T) {
	w := newWorld(t, 4)
	w.Partition(0)
	slot := w.propose(0)
	h, next := w.Hosts[0], w.Chain.Latest().Suite.NewSigner(keys.Seed{9})
	chain := w.publish(1, func(b *manifest.Body) { b.Hosts[0] = setup.Enrol(h.Name, b.Hosts[0].Address, next, 1) })
	w.Run(period / 4)
	h.Node.Env.Chain = chain
	w.nextSlot()
	w.Run(period / 4)
	second := sure(w.try(0, question("shed"))).Motion.Slot.Number
	h.Do(func(n *node.Node) { n.Env.Disk.Sync(func(error) {}) })
	w.Run(period / 4)
	h.Crash()
	h.OldSigners, h.Signer, h.Chain = []keys.Signer{h.Signer}, next, chain
	h.Start()
	w.Heal()
	w.want(round.Failed, slot, 30*period, 0)
	w.want(round.Failed, second, 30*period, 0)
}
