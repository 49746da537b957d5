package keys

import (
	"crypto/sha512"
	"maps"
	"sync"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// A key gets a table once it has had minUses, and loses it at under half as many. The counts halve after each window of checks.
// A table takes 20 KiB, and as long to build as eight checks. So they are buildGap checks apart:
// a flood brings hundreds of keys in step. See journal/ed25519-library.md.
const (
	useWindow, minUses  = 8192, 16
	maxTables, buildGap = 512, 64
	keyBits, keyPasses  = 5, 4
	// maxFavoured leaves room for the keys that prove frequent.
	maxFavoured = maxTables - 96
)

// baseMultiples takes 384 KiB.
var baseMultiples = sync.OnceValue(func() *multiples { return multiplesOf(curve.ED25519_BASEPOINT_POINT, 8, 1) })

// frequent keeps tables of multiples for the keys that sign most of what a host checks: its neighbours', the openers' and the junctions'.
type frequent struct {
	mu sync.Mutex
	// checks counts those of the window, and untilBuild those that must still come before the next table.
	checks, untilBuild int
	uses               map[Public]int
	tables             map[Public]lazyTable
	// favoured keys keep their tables, used or not.
	favoured map[Public]bool
}

// lazyTable returns a key's table, or nil. The first call builds it, so no lock is held meanwhile.
type lazyTable func() *multiples

// pass says which signatures satisfy RFC 8032's equation without the cofactor, under a key of prime order.
// Each that does is valid by Standard's rule too. False says nothing: only the library refuses a signature.
func (f *frequent) pass(batch []Signed, verdicts []bool) {
	nonces := make([]edwards, 0, 4)
	for i := range batch {
		var nonce edwards
		if nonce, verdicts[i] = f.nonceOf(&batch[i]); verdicts[i] {
			nonces = append(nonces, nonce)
		}
	}
	flatten(nonces)
	for i := range batch {
		if verdicts[i] {
			verdicts[i], nonces = nonces[0].encode() == [32]byte(batch[i].Signature[:]), nonces[1:]
		}
	}
}

// nonceOf returns the point that must be a signature's first half, if its key has a table.
func (f *frequent) nonceOf(signed *Signed) (nonce edwards, ok bool) {
	table := f.use(signed.Key)()
	if table == nil || !scalar.ScMinimalVartime(signed.Signature[32:]) {
		return nonce, false
	}
	hashed := append(append(make([]byte, 0, 96), signed.Signature[:32]...), signed.Key[:]...)
	wide := sha512.Sum512(append(hashed, signed.Digest[:]...))
	var k scalar.Scalar
	var challenge [32]byte
	if _, err := k.SetBytesModOrderWide(wide[:]); err != nil || k.ToBytes(challenge[:]) != nil {
		return nonce, false
	}
	nonce = edwardsZero
	table.addTo(&nonce, &challenge)
	baseMultiples().addTo(&nonce, (*[32]byte)(signed.Signature[32:]))
	return nonce, true
}

func (f *frequent) begin() {
	if f.uses == nil {
		f.uses, f.tables = map[Public]int{}, map[Public]lazyTable{}
	}
}

// favour builds each table before any check can find it, so none waits for that.
func (f *frequent) favour(keys []Public) {
	keys = keys[:min(len(keys), maxFavoured)]
	f.mu.Lock()
	defer f.mu.Unlock()
	f.begin()
	f.favoured = make(map[Public]bool, len(keys))
	for _, key := range keys {
		if f.favoured[key] = true; f.tables[key] != nil {
			continue
		}
		f.mu.Unlock()
		table := key.table()
		f.mu.Lock()
		if len(f.tables) < maxTables {
			f.tables[key] = func() *multiples { return table }
		}
	}
}

// use counts a check under a key.
func (f *frequent) use(key Public) lazyTable {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.begin()
	if f.checks++; f.checks == useWindow {
		maps.DeleteFunc(f.tables, func(key Public, _ lazyTable) bool { return f.uses[key] < minUses/2 && !f.favoured[key] })
		for key := range f.uses {
			if f.uses[key] /= 2; f.uses[key] == 0 {
				delete(f.uses, key)
			}
		}
		f.checks = 0
	}
	f.uses[key]++
	f.untilBuild = max(f.untilBuild-1, 0)
	table, has := f.tables[key]
	if has {
		return table
	}
	if f.uses[key] < minUses || len(f.tables) == maxTables || f.untilBuild > 0 {
		return func() *multiples { return nil }
	}
	f.tables[key], f.untilBuild = sync.OnceValue(key.table), buildGap
	return f.tables[key]
}

// table has the multiples of a key's negative. It returns nil for a key that Validate refuses.
func (p Public) table() *multiples {
	point := p.point()
	if point == nil {
		return nil
	}
	return multiplesOf(point.Neg(point), keyBits, keyPasses)
}
