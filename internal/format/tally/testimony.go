package tally

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/signing"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

const (
	// PurposeTestimony is that of a voter's answer to a Challenge.
	PurposeTestimony keys.Purpose = "testimony"
	// MaxChallenged is the most slots that one Challenge names.
	MaxChallenged = 8192
)

// Challenge asks an authority's voters in which slots a tally may have been saved. A record shows that a tally exists.
// The answers show that no other does, to an agent that does not trust the host which carries them.
type Challenge struct {
	Authority manifest.AuthorityID
	// It names Count slots from From on. In an answer, the offset Count stands for all later ones that have begun.
	From  uint64
	Count int
	// Nonce is the agent's own, so no answer is older than its question.
	Nonce [16]byte
}

// Put appends the challenge.
func (c Challenge) Put(w *wire.Writer) {
	wire.PutID(w, c.Authority)
	w.Uint(c.From)
	w.Count(c.Count)
	w.Raw(c.Nonce[:])
}

// ReadChallenge reads what Put wrote.
func ReadChallenge(r *wire.Reader) Challenge {
	c := Challenge{Authority: wire.ID[manifest.AuthorityID](r), From: r.Uint(), Count: r.Below(MaxChallenged + 1)}
	if r.Fill(c.Nonce[:]); !c.Valid() {
		r.Fail("a challenge of %d slots from %d", c.Count, c.From)
	}
	return c
}

// Valid reports whether it names 1 to MaxChallenged slots, all of which a calendar could hold.
func (c Challenge) Valid() bool { return c.Count >= 1 && c.Count <= MaxChallenged && c.From < 1<<63 }

// AsksTime reports whether it names only slot 0, which no round has. The voters answer that with their clocks.
func (c Challenge) AsksTime() bool { return c.From == 0 && c.Count == 1 }

// Testimony is one voter's answer. It repeats the whole challenge, or a host could put another question under the agent's nonce.
type Testimony struct {
	Challenge
	// Term is the newest that the voter knows to have begun. It speaks as a member of that one only.
	Term uint64
	// Possible holds the offsets of the slots in which it has an outcome or a lock on a tally, or might not know of one.
	Possible wire.Bits
	// Pruned holds those of them that are there only because they are archived. No mark passes a tally that is in force.
	Pruned wire.Bits
	// Date is the voter's, if the challenge asks for the time. Such an answer rules out no slot.
	Date time.Time
}

// Put appends the body of the statement.
func (t Testimony) Put(w *wire.Writer) {
	t.Challenge.Put(w)
	if w.Uint(t.Term); t.AsksTime() {
		w.Int(t.Date.UnixMilli())
		return
	}
	w.Bytes(t.Possible)
	if t.Pruned.Count() > 0 {
		w.Bytes(t.Pruned)
	}
}

func readTestimony(r *wire.Reader) Testimony {
	c := ReadChallenge(r)
	t := Testimony{Challenge: c, Term: r.Uint()}
	if c.AsksTime() {
		if t.Date = time.UnixMilli(r.Int()); t.Date.UnixMilli() <= 0 { // An earlier release's empty list reads so.
			r.Fail("no date")
		}
		t.Possible.Add(0)
		t.Possible.Add(1)
		return t
	}
	if t.Possible = r.Bits(c.Count + 1); r.Left() > 0 {
		if t.Pruned = r.Bits(c.Count + 1); t.Pruned.Count() == 0 {
			r.Fail("an empty list of pruned slots")
		}
	}
	return t
}

// Hearing gathers the answers to one challenge.
type Hearing struct {
	challenge Challenge
	// since is the oldest term whose voters are heard.
	since  uint64
	panels map[uint64]*Panel
}

// NewHearing returns one that passes over the voters of terms before a given one.
func NewHearing(c Challenge, since uint64) *Hearing { return &Hearing{c, since, map[uint64]*Panel{}} }

// Take counts a signed testimony, or says why it does not.
func (h *Hearing) Take(chain *manifest.Chain, signed []byte) error {
	s, err := signing.DecodeStatement(signed, PurposeTestimony)
	if err != nil {
		return err
	}
	t, err := Decode(s.Body, readTestimony)
	switch {
	case err != nil:
		return err
	case t.Challenge != h.challenge:
		return invalid("it answers another question")
	case t.Term < h.since:
		return invalid("term %d has ended", t.Term)
	}
	a, err := Of(chain, Slot{Authority: t.Authority, Term: t.Term})
	if err != nil {
		return err
	}
	member, votes := a.Member(s.Host)
	if !votes {
		return invalid("host %d has no vote in term %d", s.Host, t.Term)
	}
	if err := s.VerifyCurrent(chain); err != nil {
		return err
	}
	p := h.panels[t.Term]
	if p == nil {
		p = &Panel{electorate: a, count: t.Count, answers: make([]Testimony, len(a.Members))}
		h.panels[t.Term] = p
	}
	p.heard.Add(member)
	p.answers[member] = t
	return nil
}

// Quorum returns the newest term of which a quorum has answered, or nil.
func (h *Hearing) Quorum() (newest *Panel) {
	for term, p := range h.panels {
		if p.electorate.IsQuorum(p.heard) && (newest == nil || term > newest.electorate.Slot.Term) {
			newest = p
		}
	}
	return newest
}

// Panel is what the voters of one term have answered.
type Panel struct {
	electorate Agreement
	count      int
	heard      wire.Bits
	answers    []Testimony // By member.
}

// Time returns the middle date of a quorum whose dates lie within ClockAllowance, if there is one. Only such voters can save a round together.
func (p *Panel) Time() (date time.Time, agreed bool) {
	members := slices.SortedFunc(p.heard.All(), func(a, b int) int { return p.answers[a].Date.Compare(p.answers[b].Date) })
	for first, earliest := range members {
		var near wire.Bits
		for _, member := range members[first:] {
			if p.answers[member].Date.Sub(p.answers[earliest].Date) <= ClockAllowance {
				near.Add(member)
			}
		}
		if p.electorate.IsQuorum(near) {
			date = p.answers[members[first+near.Count()/2]].Date
			return date, !date.IsZero()
		}
	}
	return time.Time{}, false
}

// Possible returns the offsets of the slots that no quorum has ruled out. A saved tally's is among them: a quorum has
// committed it, which shares an honest voter with any other, and that one has its lock, its record or a mark over it.
func (p *Panel) Possible() wire.Bits {
	offsets, _ := p.notRuledOut(true)
	return offsets
}

// Unpruned is Possible less the slots that a quorum has either ruled out or archived. That of a tally in force is among them.
// It also reports whether that is final. If not, the voters who have not answered could rule out more.
func (p *Panel) Unpruned() (offsets wire.Bits, final bool) { return p.notRuledOut(false) }

func (p *Panel) notRuledOut(withPruned bool) (offsets wire.Bits, final bool) {
	a := p.electorate
	named := make([]struct{ hosts, agents int }, p.count+1)
	for member, t := range p.answers {
		for offset := range t.Possible.All() {
			if withPruned || !t.Pruned.Has(offset) {
				named[offset].hosts++
				named[offset].agents += len(a.Members[member].Agents)
			}
		}
	}
	hosts, agents := p.heard.Count(), a.Agents(p.heard)
	final = true
	for offset, by := range named {
		if !a.Quorum(hosts-by.hosts, agents-by.agents) {
			offsets.Add(offset)
			final = final && !a.Quorum(len(a.Members)-by.hosts, len(a.Voters)-by.agents)
		}
	}
	return offsets, final
}
