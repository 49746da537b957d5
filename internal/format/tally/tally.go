package tally

import (
	"fmt"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/signing"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

// MaxReason is the longest reason that an opener may give for a failure.
const MaxReason = 512

// Undecided is the Winner of a tally in which no option has the winning share, or that fixes no amount.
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

	Statement signing.Statement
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
	t.Sums = readSums(r, manifest.MaxElectorate)
	if keys.Sum(r.Since(start)) != hash {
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
		count := a.Count(t, m)
		if count.Choices == nil {
			return invalid("the tally gives a seat two votes, or one that is not among the %d options", len(m.Options))
		}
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
	// Winner is an option's index, or Undecided. In an ordered motion it is the median.
	Winner int
	// Amount is set in an ordered motion, if over two thirds of all agents cast a vote.
	Amount *Amount
}

// Counted returns the number of agents in the tally.
func (c *Count) Counted() int { return c.Abstained + total(c.Votes) }

// Count counts a tally of a motion. Its Choices are nil if the sums do not fit the motion.
func (a Agreement) Count(t *Tally, m *Motion) Count {
	choices, ok := m.Choices(t.Sums, len(a.Voters))
	c := Count{Choices: choices, Votes: make([]int, len(m.Options)), Winner: Undecided}
	if !ok {
		return c
	}
	for at, member := range a.Members {
		for _, choice := range choices[member.FirstSeat:][:len(member.Agents)] {
			switch choice {
			case Absent:
				continue
			case Abstain:
				c.Abstained++
			default:
				c.Votes[choice]++
			}
			c.Members.Add(at)
		}
	}
	c.Winner = a.winner(&m.Question, c.Votes)
	if m.Ordered {
		c.Amount = a.amount(c.Votes)
	}
	return c
}

// Explain says in plain words why a count gives its winner, or none.
func (a Agreement) Explain(c *Count, m *Motion) string {
	all, cast := len(a.Voters), total(c.Votes)
	switch {
	case !m.Ordered && c.Winner == Undecided:
		return fmt.Sprintf("undecided: no option has the winning share of all %d agents", all)
	case !m.Ordered:
		return fmt.Sprintf("%q won, with %d of the %d agents counted; the electorate has %d", m.Options[c.Winner], c.Votes[c.Winner], c.Counted(), all)
	case c.Amount == nil:
		return fmt.Sprintf("undecided: %d of all %d agents voted for an amount, and over two thirds must", cast, all)
	}
	span := fmt.Sprintf("the median of all %d agents lies from %q to %q", all, m.Options[c.Amount.Low], m.Options[c.Amount.High])
	if c.Winner == Undecided {
		return fmt.Sprintf("undecided: %s, which are %d steps apart, and the authority tolerates %d", span, c.Amount.High-c.Amount.Low, a.Tolerance)
	}
	return fmt.Sprintf("the amount is %q, the median of %d votes; %s", m.Options[c.Winner], cast, span)
}

// SeatAgents returns the agent in each seat, in the order of Count.Choices.
func (a Agreement) SeatAgents() []manifest.AgentID {
	agents := make([]manifest.AgentID, 0, len(a.Voters))
	for _, member := range a.Members {
		agents = append(agents, member.Agents...)
	}
	return agents
}
