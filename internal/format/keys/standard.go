package keys

import (
	"crypto/ecdh"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"strconv"
	"sync"

	"github.com/cloudflare/circl/ecc/bls12381"
	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

// Standard is the suite of real networks. Its Ed25519 rule is the cofactored
// equation, under which single and batch checks always agree, with small-order
// keys and all non-canonical encodings refused.
var Standard Suite = &standard{}

// ErrWeakKey marks a key under which others than its holder could sign or read.
var ErrWeakKey = errors.New("weak or malformed key")

// ErrBadShare marks bytes that are not a point of the curve.
var ErrBadShare = errors.New("signature share is not a curve point")

// The ciphersuite of the IETF BLS draft with small signatures and proofs of possession.
var (
	shareDomain      = []byte("BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_")
	possessionDomain = []byte("BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_")
)

// maxCachedKeys bounds each cache of decoded keys.
const maxCachedKeys = 1 << 13

type standard struct {
	hosts  cache[Public, *ed25519.ExpandedPublicKey]
	seats  cache[SeatKey, *bls.G2Affine]
	hashes cache[Hash, *bls.G1Affine]
	// signed holds the shares that this process has made.
	shares, signed cache[Share, *bls.G1Affine]

	frequent frequent
}

// expand returns nil for bytes that are not a key.
func expand(key Public) *ed25519.ExpandedPublicKey {
	expanded, err := ed25519.NewExpandedPublicKey(key[:])
	if err != nil {
		return nil
	}
	return expanded
}

func (s *standard) Verify(key Public, digest Hash, sig Signature) bool {
	signed, verdict := []Signed{{key, digest, sig}}, []bool{false}
	s.frequent.pass(signed, verdict)
	return verdict[0] || s.verifyAlone(&signed[0])
}

func (s *standard) Favour(keys []Public) { s.frequent.favour(keys) }

func (s *standard) verifyAlone(signed *Signed) bool {
	expanded := s.hosts.get(signed.Key, maxCachedKeys, expand)
	return expanded != nil && ed25519.VerifyExpanded(expanded, signed.Digest[:], signed.Signature[:])
}

// A batch of minBatch is faster than its single checks.
const minBatch = 3

var spareVerifiers = sync.Pool{New: func() any { return ed25519.NewBatchVerifier() }}

func (s *standard) VerifyBatch(batch []Signed) []bool {
	verdicts := make([]bool, len(batch))
	s.frequent.pass(batch, verdicts)
	var open []int
	for i := range batch {
		if !verdicts[i] {
			open = append(open, i)
		}
	}
	if len(open) < minBatch {
		for _, i := range open {
			verdicts[i] = s.verifyAlone(&batch[i])
		}
		return verdicts
	}
	verifier := spareVerifiers.Get().(*ed25519.BatchVerifier)
	defer func() { spareVerifiers.Put(verifier.Reset()) }()
	for _, i := range open {
		entry := &batch[i]
		if expanded := s.hosts.get(entry.Key, maxCachedKeys, expand); expanded != nil {
			verifier.AddExpanded(expanded, entry.Digest[:], entry.Signature[:])
		} else {
			verifier.Add(entry.Key[:], entry.Digest[:], entry.Signature[:])
		}
	}
	_, valid := verifier.Verify(rand.Reader)
	for place, i := range open {
		verdicts[i] = valid[place]
	}
	return verdicts
}

// Validate refuses a key that is not a canonical point of prime order.
func (p Public) Validate() error {
	if p.point() == nil {
		return ErrWeakKey
	}
	return nil
}

// point returns nil for a weak key.
func (p Public) point() *curve.EdwardsPoint {
	compressed := curve.CompressedEdwardsY(p)
	point, err := new(curve.EdwardsPoint).SetCompressedY(&compressed)
	if err != nil || !compressed.IsCanonicalVartime() || point.IsSmallOrder() || !point.IsTorsionFree() {
		return nil
	}
	return point
}

// Validate refuses what no private key gives: all but the canonical points of prime order.
// Under a point of small order, the secret that a peer derives would be known to everyone.
func (k SealKey) Validate() error {
	given := curve.MontgomeryPoint(k)
	point, err := new(curve.EdwardsPoint).SetMontgomery(&given, 0)
	if err != nil || *new(curve.MontgomeryPoint).SetEdwards(point) != given || point.IsSmallOrder() || !point.IsTorsionFree() {
		return ErrWeakKey
	}
	return nil
}

// Derive returns an independent secret for each label.
func (s Seed) Derive(label string) Seed {
	mac := hmac.New(sha256.New, s[:])
	mac.Write([]byte(label))
	return Seed(mac.Sum(nil))
}

func (s Seed) seatMaterial(seat int) []byte {
	derived := s.Derive("seat " + strconv.Itoa(seat))
	return derived[:]
}

// Ed25519 returns the private key that Standard derives from the seed, in the
// layout of crypto/ed25519. Links use it for TLS.
func (s Seed) Ed25519() []byte {
	derived := s.Derive("sign")
	return ed25519.NewKeyFromSeed(derived[:])
}

type signer struct {
	suite   *standard
	seed    Seed
	private ed25519.PrivateKey
	seal    *ecdh.PrivateKey
	seats   cache[int, *bls12381.Scalar]
}

func (s *standard) NewSigner(seed Seed) Signer {
	derived := seed.Derive("seal")
	seal, err := ecdh.X25519().NewPrivateKey(derived[:])
	if err != nil {
		panic(err) // Any 32 bytes are an X25519 key.
	}
	return &signer{suite: s, seed: seed, private: seed.Ed25519(), seal: seal}
}

func (s *signer) Public() Public   { return Public(s.private[ed25519.SeedSize:]) }
func (s *signer) SealKey() SealKey { return SealKey(s.seal.PublicKey().Bytes()) }

func (s *signer) Sign(digest Hash) Signature { return Signature(ed25519.Sign(s.private, digest[:])) }

func (s *signer) Shared(peer SealKey) (Hash, error) {
	public, err := ecdh.X25519().NewPublicKey(peer[:])
	if err != nil {
		return Hash{}, err
	}
	secret, err := s.seal.ECDH(public)
	if err != nil {
		return Hash{}, err
	}
	return Sum(secret), nil
}
