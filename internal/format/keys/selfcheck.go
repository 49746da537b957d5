package keys

import (
	"errors"

	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

// SelfCheck signs one share and verifies it. Shares rest on a library's private layout, and a false one in a ballot would convict its honest signer.
func SelfCheck(suite Suite) error {
	signer, digest := suite.NewSigner(Seed{1}), Sum([]byte("self-check"))
	var seats wire.Bits
	seats.Add(0)
	if !suite.Check(Claim{suite.NewRoster([]SeatKey{signer.SeatKey(0)}), seats, digest, signer.SignShare([]int{0}, digest)}) {
		return errors.New("this build signs votes wrongly on this machine: use a released binary")
	}
	return nil
}
