package schedule

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/agreement"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/gather"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/history"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/intruder"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/scenario"
)

// cabal is the colluders' one mind. It holds all their keys, reads the whole ledger, and
// signs anything. Their hosts also run the lab's attacks.
type cabal struct {
	w         *world
	footholds map[*node.Node]*intruder.Foothold
	// reckless cabals do what can be proved. The rest keep their votes and links for the whole storm.
	reckless bool
	// announcements holds those of honest hosts, to frame them with.
	announcements []core.Statement
	// stolen holds the keys that it took after they were replaced, and forged what it made with them.
	stolen map[keys.Public]bool
	forged map[keys.Hash]bool
	// belated holds the motions that it signed for past slots, once its opener was quarantined.
	belated map[keys.Hash]bool
}

func newCabal(w *world) *cabal {
	return &cabal{w: w, footholds: map[*node.Node]*intruder.Foothold{}, stolen: map[keys.Public]bool{}, forged: map[keys.Hash]bool{}, belated: map[keys.Hash]bool{}}
}

// enter builds a colluder. In most lives the cabal answers its calls, and in the others its own node does.
func (c *cabal) enter(env *core.Env) *node.Node {
	foothold := intruder.Enter(env, func(intruder.Act) {})
	c.footholds[foothold.Node] = foothold
	intruder.ReportNobody(env)
	if !c.w.oneIn(4) {
		ballots := map[tally.Slot][]byte{}
		foothold.Node.Gather.Handle(func(in *gather.Incoming) { c.answer(env, in, ballots) })
		foothold.Node.Rounds.History.Reporting.Watch(func(report *history.Report) {
			report.Used, report.Started = nil, 0
			for i := range history.MaxSpan {
				report.Pledged.Add(i)
			}
		})
	}
	return foothold.Node
}

func (c *cabal) conspire() {
	w := c.w
	if len(w.colluders) == 0 {
		return
	}
	c.reckless = w.oneIn(2)
	if w.overrun || w.oneIn(2) {
		w.during(w.period(), c.attack)
	}
	if w.oneIn(4) {
		w.during(w.period()/8, c.survey)
	}
	if !w.oneIn(5) {
		w.weather.hushed = w.oneIn(3)
		w.during(w.period()/time.Duration(pick(w.Rand, 8, 25)), c.move)
	}
}

// survey asks about a slot of long ago, to scatter the voters' pledges until no more fit.
func (c *cabal) survey() {
	a := c.w.anyAuthority()
	a.Hosts[pick(a.Rand, a.colluders...)].Do(func(n *node.Node) {
		back := pick(a.Rand, a.Rand.Uint64N(16), a.Rand.Uint64N(a.slotNow()))
		_ = n.Rounds.Slots(a.id, a.spec().SlotAt(n.Env.Wall())-min(back, a.slotNow()-1), 1, func([]round.Result) {}) // It may have too many under way.
	})
}

// attack starts one of the lab's attacks on one colluder, and stops it later.
func (c *cabal) attack() {
	w := c.w
	do := pick(w.Rand, scenario.DropRelay, scenario.DelayRelay, scenario.StallRound, scenario.CensorBallots, scenario.RefuseAudit)
	if (c.reckless || w.overrun) && w.oneIn(2) {
		do = pick(w.Rand, scenario.EquivocateBallot, scenario.ForgeVote, scenario.EquivocateTally, scenario.TamperRelay,
			scenario.InjectRelay, scenario.ForkLog, scenario.BreakChain, scenario.FalsifyLog)
	}
	lasting := w.upTo(3 * w.period())
	if w.overrun && w.oneIn(2) || w.oneIn(30) {
		// These fill their links, which takes long to simulate.
		do, lasting = pick(w.Rand, scenario.FalseProof, scenario.Slander, scenario.Replay, scenario.Garbage), w.upTo(30*time.Millisecond)
	}
	host, attack := pick(w.Rand, w.colluders...), intruder.Attack{
		Do: string(do), Share: pick(w.Rand, 0.2, 1), By: w.upTo(w.period()),
		Only: pick(w.Rand, "", scenario.OnlyVotes, scenario.OnlyReplies, scenario.OnlyMessages),
	}
	if do == scenario.TamperRelay {
		attack.Only = pick(w.Rand, "", "", scenario.OnlyCalls, scenario.OnlyParcels)
	}
	if do == scenario.DropRelay && (c.reckless || w.overrun) && w.oneIn(2) { // It convicts its host if it stops before a cover.
		attack.Do, attack.Only = string(scenario.Garbage), scenario.OnlyUnsigned
	}
	w.After(lasting, c.start(host, attack))
}

func (c *cabal) start(host core.HostID, attack intruder.Attack) (stop func()) {
	w := c.w
	for _, colluder := range w.colluders {
		attack.Colluders = append(attack.Colluders, int(colluder))
	}
	var foothold *intruder.Foothold
	stopped := false
	w.Hosts[host].Do(func(n *node.Node) {
		if stopped {
			return
		}
		w.tell("host %d attacks: %+v", host, attack)
		w.count("attacks: " + attack.Do)
		foothold = c.footholds[n]
		if err := foothold.Start(attack); err != nil {
			panic(err)
		}
	})
	return func() {
		stopped = true
		if foothold != nil {
			foothold.Stop(attack.Do)
		}
	}
}

// answer signs whatever is asked, and denies all locks and all history.
func (c *cabal) answer(env *core.Env, in *gather.Incoming, ballots map[tally.Slot][]byte) {
	call, err := quorum.DecodeCall(in.Payload)
	if err != nil || c.w.oneIn(8) {
		return
	}
	b := c.w.ledger.book(call.Slot)
	if b == nil || !c.votes(b, env.Self) {
		return
	}
	report := &quorum.Report{Slot: call.Slot}
	var signedShare *tally.SignedShare
	switch call.Kind {
	case quorum.CallMotion:
		if ballots[call.Slot] == nil || c.reckless {
			ballot := c.ballot(b, env.Self, call.Value.Motion)
			ballot.Sign(env.Sign)
			ballots[call.Slot] = tally.Encode(ballot)
		}
		in.Reply(ballots[call.Slot])
	case quorum.CallEndorse:
		signedShare = b.NewSignedShare(c.w.signerIn(b, env.Self), b.EndorseDigest(call.View, call.Value.Hash()))
	case quorum.CallCommit:
		signedShare = b.NewSignedShare(c.w.signerIn(b, env.Self), b.ClosingDigest(c.w.chain, call.Lock()))
	case quorum.CallMayStop, quorum.CallMayStart, quorum.CallMayVote, quorum.CallStop, quorum.CallStart:
		if digest, ok := b.handoverDigest(c.w.chain, call); ok {
			signedShare = b.NewSignedShare(c.w.signerIn(b, env.Self), digest)
		}
	case quorum.CallPoll:
		if call.Answers != nil {
			call.Nonces = nil
		}
		if c.w.oneIn(8) {
			report.Nonce = c.w.Rand.Uint64() | 1
		} else {
			report.SignedShare = b.NewSignedShare(c.w.signerIn(b, env.Self), b.ViewChangeDigest(call.View, agreement.Asked(call.Nonces), 0))
			report.SignedShare.Sign(env.Sign)
		}
		in.Reply(report.Sign(env.Sign))
	}
	if signedShare != nil {
		signedShare.Sign(env.Sign)
		in.Reply(tally.Encode(signedShare))
	}
}

// votes reports whether a host is a colluder that has a vote in an agreement. Colluders keep the keys that they have had.
func (c *cabal) votes(b *book, host core.HostID) bool {
	_, member := b.Member(host)
	return member && c.w.colludes(host) && c.w.signerIn(b, host) != nil
}

func (c *cabal) voters(b *book) []core.HostID {
	return slices.DeleteFunc(slices.Clone(c.w.colluders), func(host core.HostID) bool { return !c.votes(b, host) })
}

func (c *cabal) ballot(b *book, host core.HostID, m *tally.Motion) *tally.Ballot {
	member, _ := b.Member(host)
	choice := pick(c.w.Rand, 0, 0, 1, max(1, len(m.Options)-1), max(1, len(m.Options)-1), tally.Abstain, tally.Silent)
	return b.NewBallot(c.w.signerIn(b, host), member, m, slices.Repeat([]int{choice}, len(b.Members[member].Agents)))
}
