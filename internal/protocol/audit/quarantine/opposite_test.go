package quarantine_test

import (
	"crypto/sha512"
	"slices"
	"testing"
	"time"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// opposites is the real suite, in which two chosen seeds give the keys A and -A. Those differ in their last bit only.
type opposites struct {
	keys.Suite
	secrets map[keys.Seed]*scalar.Scalar
}

func (o opposites) NewSigner(seed keys.Seed) keys.Signer {
	if secret := o.secrets[seed]; secret != nil {
		return rawSigner{o.Suite.NewSigner(seed), secret}
	}
	return o.Suite.NewSigner(seed)
}

type rawSigner struct {
	keys.Signer
	secret *scalar.Scalar
}

func hashToScalar(parts ...[]byte) *scalar.Scalar {
	hash := sha512.Sum512(slices.Concat(parts...))
	return tooltest.Must(scalar.NewFromBytesModOrderWide(hash[:]))
}

func timesBase(s *scalar.Scalar) []byte {
	return tooltest.Must(curve.NewEdwardsPoint().MulBasepoint(curve.ED25519_BASEPOINT_TABLE, s).MarshalBinary())
}

func (s rawSigner) Public() keys.Public { return keys.Public(timesBase(s.secret)) }

func (s rawSigner) Sign(digest keys.Hash) keys.Signature {
	nonce := hashToScalar(digest[:])
	answer := hashToScalar(timesBase(nonce), timesBase(s.secret), digest[:])
	answer.Add(nonce, answer.Mul(answer, s.secret))
	return keys.Signature(append(timesBase(nonce), tooltest.Must(answer.MarshalBinary())...))
}

func TestKeyThatResemblesAConvictedOneIsConvictedToo(t *testing.T) {
	secret := hashToScalar([]byte("colluders"))
	suite := opposites{keys.Standard, map[keys.Seed]*scalar.Scalar{}}
	options := sim.Options{Body: sim.Layout("x-a y-a a-b"), Suite: suite}
	plain := sim.New(options)
	suite.secrets[plain.Secrets[plain.Host("x").ID].Signing] = secret
	suite.secrets[plain.Secrets[plain.Host("y").ID].Signing] = scalar.New().Neg(secret)
	mesh := sim.New(options)
	mesh.Run(time.Second)
	for _, culprit := range []*sim.Host{mesh.Host("x"), mesh.Host("y")} {
		accuse(mesh.Host("a"), culprit)
		if !mesh.RunUntil(time.Second, allHold([]*sim.Host{mesh.Host("a"), mesh.Host("b")}, culprit)) {
			t.Errorf("%s, with key %v, is not quarantined", culprit.Name, culprit.Signer.Public())
		}
	}
}
