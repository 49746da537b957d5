package keys

import (
	"crypto/sha512"
	"maps"
	"sync"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// A key gets a table once it has had minUses of a window of checks, and loses it after a window with under half as many.
// A table takes 40 KiB. See journal/ed25519-library.md.
const (
	useWindow, minUses = 2048, 20
	maxTables          = 40
)

// frequent keeps tables of multiples for the keys that sign most of what a host checks: its neighbours' and the openers'.
type frequent struct {
	mu     sync.Mutex
	checks int
	uses   map[Public]int
	tables map[Public]lazyTable
}

// lazyTable returns a key's table, or nil. The first call builds it, so no lock is held meanwhile.
type lazyTable func() *curve.EdwardsBasepointTable

// passes reports whether a signature satisfies RFC 8032's equation without the cofactor, under a key of prime order.
// Each that does is valid by Standard's rule too. False says nothing: only the library refuses a signature.
func (f *frequent) passes(signed *Signed) bool {
	table := f.use(signed.Key)()
	if table == nil {
		return false
	}
	var s, k scalar.Scalar
	if _, err := s.SetCanonicalBytes(signed.Signature[32:]); err != nil {
		return false
	}
	r := curve.CompressedEdwardsY(signed.Signature[:32])
	hashed := append(append(make([]byte, 0, 96), r[:]...), signed.Key[:]...)
	challenge := sha512.Sum512(append(hashed, signed.Digest[:]...))
	if _, err := k.SetBytesModOrderWide(challenge[:]); err != nil {
		return false
	}
	var sB, kA curve.EdwardsPoint
	sB.MulBasepoint(curve.ED25519_BASEPOINT_TABLE, &s)
	kA.MulBasepoint(table, &k)
	return *new(curve.CompressedEdwardsY).SetEdwardsPoint(sB.Sub(&sB, &kA)) == r
}

// use counts a check under a key.
func (f *frequent) use(key Public) lazyTable {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.uses == nil {
		f.uses, f.tables = map[Public]int{}, map[Public]lazyTable{}
	}
	if f.checks++; f.checks == useWindow {
		maps.DeleteFunc(f.tables, func(key Public, _ lazyTable) bool { return f.uses[key] < minUses/2 })
		clear(f.uses)
		f.checks = 0
	}
	f.uses[key]++
	table, has := f.tables[key]
	if has {
		return table
	}
	if f.uses[key] < minUses || len(f.tables) == maxTables {
		return func() *curve.EdwardsBasepointTable { return nil }
	}
	f.tables[key] = sync.OnceValue(key.table)
	return f.tables[key]
}

// table returns nil for a key that Validate refuses.
func (p Public) table() *curve.EdwardsBasepointTable {
	point := p.point()
	if point == nil {
		return nil
	}
	return curve.NewEdwardsBasepointTable(point)
}
