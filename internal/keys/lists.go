//go:build qmesh_lists

package keys

import (
	"slices"
	"strconv"
	"sync"

	"github.com/quarantine-mesh/qmesh/internal/wire"
)

// This build makes certificates from lists of Ed25519 signatures, to measure them
// against sums. A Share stands for a list in this process's table, which is never
// emptied, so it suits short runs only.
func init() { Standard = listSuite{&standard{}} }

var lists sync.Map

func keepList(list []byte) (s Share) {
	hash := Sum(list)
	copy(s[:], hash[:])
	lists.LoadOrStore(s, list)
	return s
}

func (s Share) list() []byte {
	value, _ := lists.Load(s)
	list, _ := value.([]byte)
	return list
}

// Put appends the list.
func (s Share) Put(w *wire.Writer) { w.Bytes(s.list()) }

// Read reads what Put wrote.
func (s *Share) Read(r *wire.Reader) { *s = keepList(slices.Clone(r.Bytes(1 << 20))) }

type (
	listSuite  struct{ *standard }
	listRoster []SeatKey
	listSigner struct {
		*signer
		bySeat *cache[int, Signer]
	}
)

func (s listSuite) NewSigner(seed Seed) Signer {
	return listSigner{s.standard.NewSigner(seed).(*signer), &cache[int, Signer]{}}
}

func (s listSigner) seat(seat int) Signer {
	return s.bySeat.get(seat, maxCachedKeys, func(seat int) Signer { return s.suite.NewSigner(s.seed.Derive("seat " + strconv.Itoa(seat))) })
}

func (s listSigner) SeatKey(seat int) (key SeatKey) {
	public := s.seat(seat).Public()
	copy(key[:], public[:])
	return key
}

func (s listSigner) SignShare(seats []int, digest Hash) Share {
	var list []byte
	for _, seat := range seats {
		signature := s.seat(seat).Sign(digest)
		list = append(list, signature[:]...)
	}
	return keepList(list)
}

func (listSuite) NewRoster(seats []SeatKey) Roster { return listRoster(seats) }

func (listRoster) Warm() {}

// Add needs the shares in the order of their seats.
func (listSuite) Add(shares ...Share) (Share, error) {
	var list []byte
	for _, share := range shares {
		list = append(list, share.list()...)
	}
	return keepList(list), nil
}

func (s listSuite) Check(claims ...Claim) bool {
	var batch []Signed
	for _, claim := range claims {
		roster, list := claim.Roster.(listRoster), claim.Sum.list()
		if len(list) == 0 || len(list) != claim.Seats.Count()*len(Signature{}) || !claim.Seats.Within(len(roster)) {
			return false
		}
		for seat := range claim.Seats.All() {
			batch, list = append(batch, Signed{Public(roster[seat][:]), claim.Digest, Signature(list)}), list[len(Signature{}):]
		}
	}
	return !slices.Contains(s.VerifyBatch(batch), false)
}
