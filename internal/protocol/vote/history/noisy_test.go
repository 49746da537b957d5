package history_test

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
)

// noisy wraps the cheap suite, whose signatures are mostly filler, so that they compress no better than real ones.
type noisy struct{ keys.Suite }

type noisySigner struct{ keys.Signer }

func masked(sig keys.Signature) keys.Signature {
	for i, b := range keys.Sum(sig[32:]) {
		sig[i] ^= b
	}
	return sig
}

func maskedShare(share keys.Share) keys.Share {
	first := keys.Sum(share[:8])
	second := keys.Sum(first[:])
	for i, b := range slices.Concat(first[:], second[:8]) {
		share[8+i] ^= b
	}
	return share
}

func (n noisy) NewSigner(seed keys.Seed) keys.Signer { return noisySigner{n.Suite.NewSigner(seed)} }

func (s noisySigner) Sign(digest keys.Hash) keys.Signature { return masked(s.Signer.Sign(digest)) }

func (s noisySigner) SignShare(seats []int, digest keys.Hash) keys.Share {
	return maskedShare(s.Signer.SignShare(seats, digest))
}

func (n noisy) Verify(key keys.Public, digest keys.Hash, sig keys.Signature) bool {
	return n.Suite.Verify(key, digest, masked(sig))
}

func (n noisy) VerifyBatch(batch []keys.Signed) (verdicts []bool) {
	for _, entry := range batch {
		verdicts = append(verdicts, n.Verify(entry.Key, entry.Digest, entry.Signature))
	}
	return verdicts
}

func (n noisy) Add(shares ...keys.Share) (keys.Share, error) {
	plain := make([]keys.Share, len(shares))
	for i, share := range shares {
		plain[i] = maskedShare(share)
	}
	sum, err := n.Suite.Add(plain...)
	return maskedShare(sum), err
}

func (n noisy) Check(claims ...keys.Claim) bool {
	claims = slices.Clone(claims)
	for i := range claims {
		claims[i].Sum = maskedShare(claims[i].Sum)
	}
	return n.Suite.Check(claims...)
}
