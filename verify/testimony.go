package verify

import (
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

// Testimony is what a quorum of voters has signed in answer to a challenge.
type Testimony struct {
	// Possible holds, in rising order, each of the challenged slots in which a tally had been saved when the challenge was made.
	// It also holds those that had failed or were about to be saved, and those of which too few voters knew or which they had pruned.
	Possible []uint64
	// Unpruned is Possible less the slots that are there only because the voters have pruned them. Those hold no tally in force,
	// and may have been empty. So these are the slots whose outcomes a caller must verify before it acts.
	Unpruned []uint64
	// Later is set if there is a possible slot after the challenged ones.
	Later bool
	// Time is what a quorum's clocks have shown since a challenge of slot 0 alone was made. It is zero for any other, or if they differ.
	Time time.Time
}

// NewChallenge returns a question about count slots, with a new nonce. Use it once.
func NewChallenge(authority string, from uint64, count uint32) *qmeshv1.Challenge {
	var nonce [len(tally.Challenge{}.Nonce)]byte
	rand.Read(nonce[:])
	return &qmeshv1.Challenge{Authority: authority, FromSlot: from, Count: count, Nonce: nonce[:]}
}

// Testimony checks the answers to the caller's own challenge. They must come from a quorum of a term that is not known to have ended.
// The error wraps ErrCannotJudge if the voters have a manifest that this network lacks.
func (n *Network) Testimony(asked *qmeshv1.Challenge, answers *qmeshv1.Testimonies) (Testimony, error) {
	id, known := n.chain.Latest().AuthorityByName(asked.GetAuthority())
	c := tally.Challenge{Authority: id, From: asked.GetFromSlot(), Count: int(asked.GetCount())}
	if !known || len(asked.GetNonce()) != len(c.Nonce) || len(answers.GetSigned()) > len(n.chain.Latest().Hosts) {
		return Testimony{}, fmt.Errorf("%w: the challenge or its answers do not fit this network", ErrInvalid)
	}
	copy(c.Nonce[:], asked.GetNonce())
	hearing := tally.NewHearing(c, n.Begun(asked.GetAuthority()))
	var refusal error
	for _, signed := range answers.GetSigned() {
		if err := hearing.Take(n.chain, signed); err != nil && !errors.Is(refusal, ErrCannotJudge) {
			refusal = err
		}
	}
	quorum := hearing.Quorum()
	switch {
	case quorum == nil && refusal != nil:
		return Testimony{}, fmt.Errorf("no quorum has answered, and an answer is refused: %w", refusal)
	case quorum == nil:
		return Testimony{}, errors.New("no quorum has answered")
	}
	offsets := quorum.Possible()
	unpruned, _ := quorum.Unpruned()
	t := Testimony{Later: offsets.Has(c.Count)}
	t.Time, _ = quorum.Time()
	offsets.Remove(c.Count)
	for offset := range offsets.All() {
		slot := c.From + uint64(offset)
		if t.Possible = append(t.Possible, slot); unpruned.Has(offset) {
			t.Unpruned = append(t.Unpruned, slot)
		}
	}
	return t, nil
}
