package tally

import (
	"maps"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/signing"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

// Choices that are not options.
const (
	// Abstain is the choice of an agent that declined to vote. In a Legacy motion it may also have been silent.
	Abstain = -1
	// Silent marks a seat whose agent had said nothing when its host signed.
	Silent = -2
	// Absent marks a seat that a tally does not count.
	Absent = -3
)

// numCodes counts what a Sum can be for. Abstain is written as 0, the symbols follow, and Silent has the last code.
const numCodes = numSymbols + 2

// Sum is the seats that made one choice, and the sum of their signatures on it.
type Sum struct {
	Choice int // An option's index, Abstain, Silent, or one digit of a step.
	Seats  wire.Bits
	Share  keys.Share
}

func putSums(w *wire.Writer, sums []Sum) {
	wire.PutList(w, sums, func(w *wire.Writer, s Sum) {
		w.Count((s.Choice - Abstain + numCodes) % numCodes)
		w.Bytes(s.Seats)
		w.Raw(s.Share[:])
	})
}

func readSums(r *wire.Reader, seats int) []Sum {
	last := Absent
	return wire.List(r, numCodes, func(r *wire.Reader) (s Sum) {
		s.Choice, s.Seats = (r.Below(numCodes)+Abstain-Silent)%numCodes+Silent, r.Bits(seats)
		r.Fill(s.Share[:])
		if s.Choice <= last || len(s.Seats) == 0 {
			r.Fail("choice %d is out of order, or has no seat", s.Choice)
		}
		last = s.Choice
		return s
	})
}

// VoteDigest is what a seat signs to make a choice on a motion.
func (a Agreement) VoteDigest(motion keys.Hash, choice int) keys.Hash {
	return a.digest("vote", func(w *wire.Writer) {
		w.Raw(motion[:])
		w.Int(int64(choice))
	})
}

// SumClaims returns what must be true of sums whose seats are numbered through the electorate.
func (a Agreement) SumClaims(motion keys.Hash, sums []Sum) []keys.Claim {
	claims := make([]keys.Claim, len(sums))
	for i, sum := range sums {
		claims[i] = keys.Claim{Roster: a.Seats, Seats: sum.Seats, Digest: a.VoteDigest(motion, sum.Choice), Sum: sum.Share}
	}
	return claims
}

// Ballot is one host's votes on one motion, for all of its seats.
type Ballot struct {
	Slot   Slot
	Motion keys.Hash
	// FirstSeat is the electorate's number for seat 0 in Sums.
	FirstSeat int
	Sums      []Sum
	// Doubts, unless 0, is the oldest term whose referees the host needs among the ballots before it endorses the motion's id.
	Doubts uint64

	Statement signing.Statement
}

// NewBallot makes an unsigned ballot from the choice of each of a member's seats.
func (a Agreement) NewBallot(signer keys.Signer, member int, m *Motion, choices []int) *Ballot {
	b := &Ballot{Slot: a.Slot, Motion: m.Hash, FirstSeat: a.Members[member].FirstSeat}
	seats := map[int]wire.Bits{}
	for seat, choice := range choices {
		for _, symbol := range m.symbols(choice) {
			chose := seats[symbol]
			chose.Add(seat)
			seats[symbol] = chose
		}
	}
	for _, symbol := range slices.Sorted(maps.Keys(seats)) {
		share := signer.SignShare(slices.Collect(seats[symbol].All()), a.VoteDigest(m.Hash, symbol))
		b.Sums = append(b.Sums, Sum{symbol, seats[symbol], share})
	}
	return b
}

// Sign sets Statement.
func (b *Ballot) Sign(sign Sign) {
	var w wire.Writer
	b.Slot.Put(&w)
	w.Raw(b.Motion[:])
	w.Count(b.FirstSeat)
	putSums(&w, b.Sums)
	if b.Doubts != 0 {
		w.Uint(b.Doubts)
	}
	b.Statement = sign(PurposeBallot, w)
}

// Put appends the signed ballot.
func (b *Ballot) Put(w *wire.Writer) { b.Statement.Put(w) }

// ReadBallot reads what Put wrote.
func ReadBallot(r *wire.Reader) *Ballot {
	b := &Ballot{}
	b.Statement = ReadBody(r, PurposeBallot, func(r *wire.Reader) {
		b.Slot = ReadSlot(r)
		r.Fill(b.Motion[:])
		b.FirstSeat, b.Sums = r.Below(manifest.MaxElectorate), readSums(r, manifest.MaxSeats)
		if r.Left() > 0 {
			b.Doubts = r.Uint()
		}
	})
	return b
}

// ErrNoVote marks a statement that is no ballot in a term that its signer knew.
var ErrNoVote = invalid("the statement is no ballot")

// VoteSlot returns the start of the slot that a ballot votes in, and ErrNoVote for any
// other statement. Later manifests never change the answer.
func VoteSlot(chain *manifest.Chain, s *signing.Statement) (time.Time, error) {
	slot, ok := SlotOf(s)
	if !ok || s.Purpose != PurposeBallot || !slot.Binds(s) {
		return time.Time{}, ErrNoVote
	}
	a, err := calendar(chain, slot)
	if err != nil {
		return time.Time{}, err
	}
	return a.SlotStart(slot.Number), nil
}

// OwnSeats reports whether the ballot makes one choice for each seat of its signer, and for no other.
func (a Agreement) OwnSeats(b *Ballot) bool {
	at, ok := a.Member(b.Statement.Host)
	if !ok || b.FirstSeat != a.Members[at].FirstSeat {
		return false
	}
	low, _, ok := digits(b.Sums, len(a.Members[at].Agents))
	return ok && !slices.Contains(low, Absent)
}

// Placed returns the ballot's sums with their seats numbered through the electorate.
func (b *Ballot) Placed() []Sum {
	sums := slices.Clone(b.Sums)
	for i := range sums {
		sums[i].Seats = nil
		for seat := range b.Sums[i].Seats.All() {
			sums[i].Seats.Add(b.FirstSeat + seat)
		}
	}
	return sums
}

// AddBallots adds up ballots that passed OwnSeats, from distinct hosts. It does not check their shares.
func (a Agreement) AddBallots(ballots []*Ballot) (sums []Sum, err error) {
	var seats [numCodes]wire.Bits
	var shares [numCodes][]keys.Share
	for _, b := range ballots {
		for _, sum := range b.Sums {
			at := sum.Choice - Silent
			shares[at] = append(shares[at], sum.Share)
			for seat := range sum.Seats.All() {
				seats[at].Add(b.FirstSeat + seat)
			}
		}
	}
	for at := range shares {
		if len(shares[at]) == 0 {
			continue
		}
		sum := Sum{Choice: at + Silent, Seats: seats[at]}
		sum.Share, err = a.Manifest.Suite.Add(shares[at]...)
		if err != nil {
			return nil, err
		}
		sums = append(sums, sum)
	}
	return sums, nil
}
