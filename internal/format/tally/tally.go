package tally

import (
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// MaxReason is the longest reason that an opener may give for a failure.
const MaxReason = 512

// Undecided is the Winner of a tally in which no option has the winning share.
const Undecided = -1

// Tally is the one thing that an opener signs about its round's end: the sum of
// a quorum's ballots, or the reason why it has none. Its statement holds only
// the hash of the sums, which keeps proofs small.
type Tally struct {
	Slot   Slot
	Motion keys.Hash
	// Sums is empty if the opener gave up, and Reason then says why.
	Sums   []Sum
	Reason string

	Statement core.Statement
	Hash      keys.Hash
}

// Failed reports whether the opener spent its signature on giving up.
func (t *Tally) Failed() bool { return len(t.Sums) == 0 }

// Sign sets Statement and Hash.
func (t *Tally) Sign(sign Sign) {
	var w, sums wire.Writer
	putSums(&sums, t.Sums)
	hash := keys.Sum(sums)
	t.Slot.Put(&w)
	w.Raw(t.Motion[:])
	w.Raw(hash[:])
	w.Text(t.Reason)
	t.Statement = sign(PurposeTally, w)
	t.Hash = identify(&t.Statement)
}

// Put appends the signed tally and its sums.
func (t *Tally) Put(w *wire.Writer) {
	t.Statement.Put(w)
	putSums(w, t.Sums)
}

// ReadTally reads what Put wrote.
func ReadTally(r *wire.Reader) *Tally {
	t := &Tally{}
	var hash keys.Hash
	t.Statement = ReadBody(r, PurposeTally, func(r *wire.Reader) {
		t.Slot = ReadSlot(r)
		r.Fill(t.Motion[:])
		r.Fill(hash[:])
		t.Reason = r.Text(MaxReason)
	})
	start := r.Offset()
	if t.Sums = readSums(r, manifest.MaxElectorate); keys.Sum(r.Since(start)) != hash {
		r.Fail("the sums are not those that the tally names")
	}
	t.Hash = identify(&t.Statement)
	return t
}

// VerifySigned checks all of a tally but its sums of signatures, which SumClaims
// covers: the motion's opener signed it, and it counts a quorum or gives up. The
// motion must have passed Verify.
func (t *Tally) VerifySigned(chain *manifest.Chain, m *Motion) error {
	if t.Slot != m.Slot || t.Motion != m.Hash || !SameSigner(&t.Statement, &m.Statement) {
		return invalid("the tally is not by the incarnation that opened the motion, or not about it")
	}
	a, err := Of(chain, t.Slot)
	if err != nil {
		return err
	}
	if !t.Failed() {
		if last := t.Sums[len(t.Sums)-1].Choice; last >= len(m.Options) {
			return invalid("the tally counts option %d of %d", last+1, len(m.Options))
		}
		count := a.Count(t, len(m.Options))
		if seats := count.Counted(); seats != a.Agents(count.Members) {
			return invalid("the tally counts only some of a host's seats")
		}
		if !a.IsQuorum(count.Members) {
			return invalid("the tally counts %d of %d hosts, with %d of %d agents, which is no quorum",
				count.Members.Count(), len(a.Members), count.Counted(), len(a.Voters))
		}
	}
	return a.signedInTerm(chain, &t.Statement)
}

// Count is what a tally says.
type Count struct {
	// Choices holds each seat's option, Abstain or Absent. Agreement.SeatAgents names the agents.
	Choices   []int
	Votes     []int // For each option.
	Abstained int
	// Members holds the hosts whose ballots count, as positions in the electorate's Members.
	Members wire.Bits
	// Winner is an option's index, or Undecided.
	Winner int
}

// Counted returns the number of agents in the tally.
func (c *Count) Counted() int {
	counted := c.Abstained
	for _, votes := range c.Votes {
		counted += votes
	}
	return counted
}

// Count counts a tally of a motion with so many options.
func (a Agreement) Count(t *Tally, options int) Count {
	c := Count{Choices: choices(t.Sums, len(a.Voters)), Votes: make([]int, options), Winner: Undecided}
	for at, member := range a.Members {
		for _, choice := range c.Choices[member.FirstSeat:][:len(member.Agents)] {
			switch {
			case choice == Absent || choice >= options:
				continue
			case choice == Abstain:
				c.Abstained++
			default:
				c.Votes[choice]++
			}
			c.Members.Add(at)
		}
	}
	for option, votes := range c.Votes {
		if a.Wins(votes) {
			c.Winner = option
		}
	}
	return c
}

// SeatAgents returns the agent in each seat, in the order of Count.Choices.
func (a Agreement) SeatAgents() []manifest.AgentID {
	agents := make([]manifest.AgentID, 0, len(a.Voters))
	for _, member := range a.Members {
		agents = append(agents, member.Agents...)
	}
	return agents
}
