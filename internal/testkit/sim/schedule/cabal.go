package schedule

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/gather"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/history"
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
}

func newCabal(w *world) *cabal { return &cabal{w: w, footholds: map[*node.Node]*intruder.Foothold{}} }

// enter builds a colluder. In most lives the cabal answers its calls, and in the others its own node does.
func (c *cabal) enter(env *core.Env) *node.Node {
	foothold := intruder.Enter(env, func(intruder.Act) {})
	c.footholds[foothold.Node] = foothold
	intruder.ReportNobody(env)
	if !c.w.oneIn(4) {
		ballots := map[tally.Slot][]byte{}
		foothold.Node.Gather.Handle(func(in *gather.Incoming) { c.answer(env, in, ballots) })
		foothold.Node.Rounds.Reporting.Watch(func(report *history.Report) {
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
		w.during(w.spec().Period, c.attack)
	}
	if !w.oneIn(5) {
		w.weather.hushed = w.oneIn(3)
		w.during(w.spec().Period/time.Duration(pick(w.Rand, 8, 25)), c.move)
	}
}

// attack starts one of the lab's attacks on one colluder, and stops it later.
func (c *cabal) attack() {
	w := c.w
	do := pick(w.Rand, scenario.DropRelay, scenario.DelayRelay, scenario.StallRound, scenario.CensorBallots, scenario.RefuseAudit)
	if (c.reckless || w.overrun) && w.oneIn(2) {
		do = pick(w.Rand, scenario.EquivocateBallot, scenario.ForgeVote, scenario.EquivocateTally, scenario.TamperRelay,
			scenario.InjectRelay, scenario.ForkLog, scenario.BreakChain, scenario.FalsifyLog)
	}
	lasting := w.upTo(3 * w.spec().Period)
	if w.overrun && w.oneIn(2) || w.oneIn(30) {
		// These fill their links, which takes long to simulate.
		do, lasting = pick(w.Rand, scenario.FalseProof, scenario.Slander, scenario.Replay, scenario.Garbage), w.upTo(30*time.Millisecond)
	}
	stop := c.start(pick(w.Rand, w.colluders...), intruder.Attack{
		Do: string(do), Share: pick(w.Rand, 0.2, 1), By: w.upTo(w.spec().Period),
		Only: pick(w.Rand, "", scenario.OnlyVotes, scenario.OnlyReplies, scenario.OnlyMessages),
	})
	w.After(lasting, stop)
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
		if stopped = true; foothold != nil {
			foothold.Stop(attack.Do)
		}
	}
}

// answer assents to whatever is asked, and denies all locks and all history.
func (c *cabal) answer(env *core.Env, in *gather.Incoming, ballots map[tally.Slot][]byte) {
	call, err := round.DecodeCall(in.Payload)
	if err != nil || c.w.oneIn(8) {
		return
	}
	b := c.w.ledger.book(call.Slot)
	if b == nil || !c.votes(b, env.Self) {
		return
	}
	report := &round.Report{Slot: call.Slot}
	var assent *tally.Assent
	switch call.Kind {
	case round.CallMotion:
		if ballots[call.Slot] == nil || c.reckless {
			ballot := c.ballot(b, env.Self, call.Value.Motion)
			ballot.Sign(env.Sign)
			ballots[call.Slot] = tally.Encode(ballot)
		}
		in.Reply(ballots[call.Slot])
	case round.CallEndorse:
		assent = b.NewAssent(env.Signer, b.EndorseDigest(call.View, call.Value.Hash()))
	case round.CallCommit:
		assent = b.NewAssent(env.Signer, b.CommitDigest(call.Lock()))
	case round.CallStop:
		assent = b.NewAssent(env.Signer, b.StopDigest(tally.NextTerm(c.w.chain, 0, call.Slot.Term)))
	case round.CallPoll:
		if call.Answers != nil {
			call.Nonces = nil
		}
		if c.w.oneIn(8) {
			report.Nonce = c.w.Rand.Uint64() | 1
		} else {
			report.Assent = b.NewAssent(env.Signer, b.ViewChangeDigest(call.View, round.Asked(call.Nonces), 0))
			report.Assent.Sign(env.Sign)
		}
		in.Reply(report.Sign(env.Sign))
	}
	if assent != nil {
		assent.Sign(env.Sign)
		in.Reply(tally.Encode(assent))
	}
}

// votes reports whether a host is a colluder that holds a vote in an agreement.
func (c *cabal) votes(b *book, host core.HostID) bool {
	_, member := b.Member(host)
	return member && c.w.colludes(host) && b.Holds(host, c.w.Hosts[host].Signer.Public())
}

func (c *cabal) voters(b *book) []core.HostID {
	return slices.DeleteFunc(slices.Clone(c.w.colluders), func(host core.HostID) bool { return !c.votes(b, host) })
}

func (c *cabal) ballot(b *book, host core.HostID, m *tally.Motion) *tally.Ballot {
	member, _ := b.Member(host)
	return b.NewBallot(c.w.Hosts[host].Signer, member, m, slices.Repeat([]int{c.w.Rand.IntN(2)}, len(b.Members[member].Agents)))
}
