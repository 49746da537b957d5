package keys

import (
	"slices"
	"sync"
	"sync/atomic"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"

	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

const (
	// keptSums is how many recent sums a roster keeps: those of the last two rounds.
	keptSums = 4
	// A sum that takes fewer additions than worthKeeping would only push out a dearer one.
	worthKeeping = 4
)

type roster struct {
	suite *standard
	keys  []SeatKey

	once   sync.Once
	points []*bls.G2Affine // Nil if any key is malformed.
	all    keySum

	kept [keptSums]atomic.Pointer[keySum]
	turn atomic.Uint32
}

// keySum is the sum of some seats' keys. It never changes.
type keySum struct {
	seats wire.Bits
	key   bls.G2Jac
}

func (s *standard) NewRoster(seats []SeatKey) Roster { return &roster{suite: s, keys: seats} }

func (r *roster) Warm() {
	r.once.Do(func() {
		points := make([]*bls.G2Affine, len(r.keys))
		for i, key := range r.keys {
			points[i] = r.suite.seats.get(key, maxCachedKeys, decodeKey)
			r.all.seats.Add(i)
		}
		if len(points) > 0 && !slices.Contains(points, nil) {
			r.points = points
			r.all.key = *r.only(r.all.seats, nil)
		}
	})
}

// sum returns the keys of the given seats added up, for reading only. Much the same hosts make up
// each quorum, so it begins from whichever is nearest: no seat, every seat, or a recent sum.
func (r *roster) sum(seats wire.Bits) *bls.G2Jac {
	r.Warm()
	steps := seats.Count()
	if r.points == nil || steps == 0 || !seats.Within(len(r.points)) {
		return nil
	}
	from := &keySum{}
	consider := func(known *keySum) {
		if known != nil && seats.Distance(known.seats) < steps {
			from, steps = known, seats.Distance(known.seats)
		}
	}
	consider(&r.all)
	for i := range r.kept {
		consider(r.kept[i].Load())
	}
	sum := &keySum{slices.Clone(seats), from.key}
	sum.key.AddAssign(r.only(seats, from.seats)).SubAssign(r.only(from.seats, seats))
	if steps >= worthKeeping {
		r.kept[r.turn.Add(1)%keptSums].Store(sum)
	}
	return &sum.key
}

// only adds up the keys of the seats that are in one set and not in the other.
func (r *roster) only(in, notIn wire.Bits) *bls.G2Jac {
	sum := new(bls.G2Jac)
	for seat := range in.All() {
		if !notIn.Has(seat) {
			sum.AddMixed(r.points[seat])
		}
	}
	return sum
}
