package manifest

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

// frozenVersion is the first format of the third layout, whose header every later format keeps.
const frozenVersion = 3

// thirdLayout reports whether the body is written with the frozen header.
func (b *Body) thirdLayout() bool { return !b.FirstLayout && b.Settings.Version >= frozenVersion }

// HoldsClearance reports whether the body's format has room for one.
func (b *Body) HoldsClearance() bool { return b.thirdLayout() }

// putThird appends what the content of the third layout has before its rotations.
func (b *Body) putThird(w *wire.Writer) {
	w.Bool(b.Trial)
	w.Uint(uint64(b.ArchiveKeep / time.Second))
	wire.PutList(w, b.Feeders, putFeeder)
	wire.PutList(w, b.Grants, putGrant)
	putEnds(w, b.Ends)
	b.putClearance(w)
}

func (b *Body) readThird(r *wire.Reader) {
	b.Trial, b.ArchiveKeep = r.Bool(), time.Duration(r.Below(int(maxArchiveKeep/time.Second)+1))*time.Second
	b.Feeders, b.Grants = wire.List(r, maxFeeders, readFeeder), wire.List(r, maxGrants, readGrant)
	b.Ends = readEnds(r)
	b.readClearance(r)
}

// validateThird checks what only the third layout can hold.
func (b *Body) validateThird() error {
	lists := len(b.Feeders) + len(b.Grants) + len(b.Ends)
	used := lists > 0 || b.Trial || b.ArchiveKeep != 0 || b.Switch.Named() || b.Clearance != nil
	switch {
	case used && !b.thirdLayout():
		return fmt.Errorf("it holds what needs format %d", frozenVersion)
	case b.ArchiveKeep < 0 || b.ArchiveKeep > maxArchiveKeep || b.ArchiveKeep%time.Second != 0:
		return fmt.Errorf("archived rounds are kept for whole seconds, up to %v, and not for %v", maxArchiveKeep, b.ArchiveKeep)
	case b.Clearance != nil && int(b.Clearance.Host) >= len(b.Hosts):
		return errors.New("its clearance is from an unknown host")
	}
	return cmp.Or(b.Switch.validate(), b.validateEnds(), b.validateDispatch())
}
