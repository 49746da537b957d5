// Package purebls is BLS12-381 with small signatures, written plainly and needing no C compiler.
// Builds without cgo use it in place of blst, and the tests hold blst's shortcuts against it.
package purebls

import (
	"bytes"
	"crypto/hkdf"
	"crypto/sha256"
	"math/big"

	curve "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
)

type (
	// Key is a public key, or a sum of them.
	Key = curve.G2Affine
	// Signature is a compressed signature, or a sum of them.
	Signature = [curve.SizeOfG1AffineCompressed]byte
	// EncodedKey is a compressed Key.
	EncodedKey = [curve.SizeOfG2AffineCompressed]byte
)

// compressed is the bit that every point's first byte must have.
const compressed = 0x80

// KeyGen derives a private key as the IETF's BLS draft does.
func KeyGen(material []byte) *big.Int {
	const length = 48
	salt, private := sha256.Sum256([]byte("BLS-SIG-KEYGEN-SALT-")), new(big.Int)
	for ; private.Sign() == 0; salt = sha256.Sum256(salt[:]) {
		wide, err := hkdf.Key(sha256.New, append(bytes.Clone(material), 0), salt[:], string([]byte{0, length}), length)
		if err != nil {
			panic(err) // The length is fixed, and allowed.
		}
		private.SetBytes(wide).Mod(private, fr.Modulus())
	}
	return private
}

// Public returns a private key's public key.
func Public(private *big.Int) EncodedKey { return new(Key).ScalarMultiplicationBase(private).Bytes() }

func hash(message, domain []byte) *curve.G1Affine {
	point, err := curve.HashToG1(message, domain)
	if err != nil {
		panic(err) // Only a domain of over 255 bytes fails.
	}
	return &point
}

// Sign signs a message.
func Sign(private *big.Int, message, domain []byte) Signature {
	return new(curve.G1Affine).ScalarMultiplication(hash(message, domain), private).Bytes()
}

// decode reads a point of the curve, which may lie outside the group.
func decode[Point curve.G1Affine | curve.G2Affine](data []byte) *Point {
	point := new(Point)
	if data[0]&compressed == 0 || curve.NewDecoder(bytes.NewReader(data), curve.NoSubgroupChecks()).Decode(point) != nil {
		return nil
	}
	return point
}

// DecodeKey returns nil for bytes that are no point of the curve.
func DecodeKey(key EncodedKey) *Key { return decode[Key](key[:]) }

// Usable reports whether a key lies in the group, and is not its zero.
func Usable(key *Key) bool { return key != nil && !key.IsInfinity() && key.IsInSubGroup() }

// Add sums signatures, or returns false if one is no point of the curve.
func Add(signatures ...Signature) (Signature, bool) {
	var sum curve.G1Affine
	for _, signature := range signatures {
		point := decode[curve.G1Affine](signature[:])
		if point == nil || (point.X.IsZero() && !point.IsInfinity()) { // blst does not decode the two points of order 3.
			return Signature{}, false
		}
		sum.Add(&sum, point)
	}
	return sum.Bytes(), true
}

// Verify reports whether sum adds up the signatures of exactly these keys on a message.
func Verify(keys []*Key, message, domain []byte, sum Signature) bool {
	point := decode[curve.G1Affine](sum[:])
	if point == nil || point.IsInfinity() || !point.IsInSubGroup() {
		return false
	}
	var total curve.G2Jac
	for _, key := range keys {
		total.AddMixed(key)
	}
	_, _, _, generator := curve.Generators()
	ok, err := curve.PairingCheck(
		[]curve.G1Affine{*point, *hash(message, domain)},
		[]Key{*generator.Neg(&generator), *new(Key).FromJacobian(&total)},
	)
	return ok && err == nil
}
