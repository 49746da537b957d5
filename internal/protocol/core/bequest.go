package core

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

// Bequeath stores a number for the next incarnation.
func (e *Env) Bequeath(table Table, row []byte, number uint64) {
	key := e.Signer.Public()
	var w wire.Writer
	w.Uint(e.Incarnation.Number)
	w.Raw(key[:])
	w.Uint(number)
	e.Disk.Put(table, row, w)
}

// Bequest returns that number if the last incarnation left it, and either has a voucher, or ended in this very process for a new key.
// Only then does a host know that its disk is no old one.
func (e *Env) Bequest(table Table, row []byte) (number uint64, ok bool) {
	var key keys.Public
	r := wire.NewReader(e.Disk.Get(table, row))
	incarnation := r.Uint()
	r.Fill(key[:])
	number = r.Uint()
	rotated := slices.ContainsFunc(e.OldSigners, func(old keys.Signer) bool { return old.Public() == key })
	vouched := e.Continues != 0 && incarnation >= e.Continues && incarnation < e.Incarnation.Number
	return number, r.Finish() == nil && incarnation != 0 && (vouched || (rotated && incarnation == e.Replaces))
}
