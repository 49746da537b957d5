package keys

import (
	"crypto/hkdf"
	"crypto/sha256"
	"math/big"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
)

// seat derives a seat's private key, as the IETF's BLS draft does.
func (s Seed) seat(seat int) *fr.Element {
	const length = 48
	salt, private := sha256.Sum256([]byte("BLS-SIG-KEYGEN-SALT-")), new(fr.Element)
	for ; private.IsZero(); salt = sha256.Sum256(salt[:]) {
		wide, err := hkdf.Key(sha256.New, append(s.seatMaterial(seat), 0), salt[:], string([]byte{0, length}), length)
		if err != nil {
			panic(err) // The length is fixed, and allowed.
		}
		private.SetBytes(wide)
	}
	return private
}

// split returns two factors of a private key. Each is new and uniform over the whole field, so neither says anything
// about the key. The library's time depends on the factor, so it is never given the key: journal/seat-keys.md.
func split(private *fr.Element) (first, second *big.Int) {
	var mask, rest fr.Element
	for mask.IsZero() {
		mask.MustSetRandom()
	}
	return mask.BigInt(new(big.Int)), rest.Div(private, &mask).BigInt(new(big.Int))
}

func signPoint(private *fr.Element, hash *bls.G1Affine) Share {
	first, second := split(private)
	point := times(hash, first)
	return affine(point.ScalarMultiplication(point, second)).Bytes()
}

func (s *signer) seat(seat int) *fr.Element { return s.seats.get(seat, maxCachedKeys, s.seed.seat) }

func (s *signer) SeatKey(seat int) SeatKey {
	first, second := split(s.seat(seat))
	key := new(bls.G2Jac).ScalarMultiplicationBase(first)
	return new(bls.G2Affine).FromJacobian(key.ScalarMultiplication(key, second)).Bytes()
}

func (s *signer) Possession(seat int) Share {
	key := s.SeatKey(seat)
	return signPoint(s.seat(seat), hashToCurve(key[:], possessionDomain))
}

func (s *signer) SignShare(seats []int, digest Hash) Share {
	var sum fr.Element
	for _, seat := range seats {
		sum.Add(&sum, s.seat(seat))
	}
	return signPoint(&sum, s.suite.hash(digest))
}
