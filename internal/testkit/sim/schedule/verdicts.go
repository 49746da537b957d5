package schedule

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
)

// rig now and then has a colluding opener choose how its motion is counted.
func (c *cabal) rig(m *tally.Motion) {
	switch c.w.Rand.IntN(8) {
	case 0:
		m.Legacy = true
	case 1:
		m.Ordered = !m.Ordered || len(m.Options) > tally.MaxOptions
	default:
		return
	}
	c.w.count("motions rigged")
}

// noteTimeToVote gives the agents who are shown a motion half of the time that is left.
func (o *outcomes) noteTimeToVote(env *core.Env, m *tally.Motion) {
	deadline := m.Deadline(env.Chain)
	o.timeToVote[told{env.Self, m.Hash}] = o.w.Now() + min(deadline.Sub(env.Wall()), deadline.Sub(m.Opened))/2
}

func (o *outcomes) checkTimeToVote(b *tally.Ballot) {
	host := b.Statement.Host
	early := o.timeToVote[told{host, b.Motion}] - o.w.Now()
	if early > 0 && o.w.ledger.bound(host) && slices.ContainsFunc(b.Sums, func(s tally.Sum) bool { return s.Choice == tally.Silent }) {
		o.w.broke("pledge", "host %d called an agent silent in slot %d, %v before its time to vote was over", host, b.Slot.Number, early)
	}
}

// backs reports whether a choice counts for an option.
func backs(m *tally.Motion, choice, option int) bool {
	return choice == option || m.Ordered && choice > option
}

func wins(b *book, backers int) bool { return backers > len(b.Voters)*b.WinPermille/1000 }

// checkVerdict holds a host's verdict against what the agents wanted, counted or not, and then against the tally's own votes.
func (o *outcomes) checkVerdict(env *core.Env, r round.Result) {
	w, b, says := o.w, o.w.ledger.book(r.Record.Slot), r.Count.Verdict
	for option := range r.Motion.Options {
		honest, faulty := 0, 0
		for _, agent := range b.Voters {
			if choice, cast := o.cast[vote{r.Motion.Hash, agent}]; w.faulty(b.Manifest.Agents[agent].Host) {
				faulty++
			} else if cast && backs(r.Motion, choice, option) {
				honest++
			}
		}
		switch {
		case w.OutcomesOnly:
		case (option == says.Winner || option == says.AtLeast) && !wins(b, honest+faulty):
			w.broke("T1", "slot %d allows option %d, which at most %d of %d agents asked for", r.Slot, option, honest+faulty, len(b.Voters))
		case says.Winner == tally.Undecided && !says.Inconclusive && wins(b, honest):
			w.broke("T1", "slot %d is called undecided, and %d of %d agents voted for option %d", r.Slot, honest, len(b.Voters), option)
		}
	}
	if verdict := verdictOf(b, &r.Record.Value); says != verdict {
		w.broke("T1", "host %d says %+v of slot %d, and the votes say %+v", env.Self, says, r.Slot, verdict)
	}
	switch {
	case says.Inconclusive && says.AtLeast != tally.Undecided:
		w.count("amounts with only a lower bound")
	case says.Inconclusive:
		w.count("tallies inconclusive")
	case says.Winner == tally.Undecided:
		w.count("tallies undecided")
	case r.Motion.Ordered:
		w.count("amounts won")
	}
}

// verdictOf works out a tally's verdict the slow way, with some hosts taken as absent.
func verdictOf(b *book, v *tally.Value, absent ...core.HostID) tally.Verdict {
	var cast []int
	unknown := len(b.Voters)
	choices(b, v, func(agent manifest.AgentID, choice int) {
		if slices.Contains(absent, b.Manifest.Agents[agent].Host) {
			return
		}
		if choice >= 0 {
			cast = append(cast, choice)
		}
		if choice != tally.Silent {
			unknown--
		}
	})
	// best returns the last option that has the winning share, with so many more backers.
	best := func(more int) int {
		for option := range slices.Backward(v.Motion.Options) {
			backers := slices.DeleteFunc(slices.Clone(cast), func(choice int) bool { return !backs(v.Motion, choice, option) })
			if wins(b, len(backers)+more) {
				return option
			}
		}
		return tally.Undecided
	}
	verdict := tally.Verdict{Winner: best(0), AtLeast: tally.Undecided, AtMost: tally.Undecided}
	if v.Motion.Ordered {
		verdict.AtLeast, verdict.AtMost = best(0), best(unknown)
	}
	if verdict.AtMost-verdict.AtLeast > b.Tolerance {
		verdict.Winner = tally.Undecided
	}
	verdict.Inconclusive = verdict.Winner == tally.Undecided && best(unknown) != tally.Undecided
	return verdict
}
