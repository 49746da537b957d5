package gateway

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
)

// errStandby leaves an output to a gateway that has the same orders, for as long as that one runs.
var errStandby = errors.New("another gateway on this machine writes it")

// machine holds claims against the other gateways on it.
type machine interface {
	// hold takes a claim, and returns false if another has it.
	hold(what ...any) bool
	othersHold(what ...any) bool
	// listen has the other gateways tell this one of their commands to a cell. It returns false if they cannot.
	listen(cell string) bool
	tell(cell string)
	// heard reports whether one has told of a command since the last call, though it may have ended meanwhile.
	heard(cell string) bool
	// remember notes, until the next boot, that a command for an order of some date may have left for a cell.
	remember(cell string, opened time.Time)
	// recollect returns the newest such date, and for how long they have been noted, which is 0 if they cannot be.
	recollect(cell string) (reach time.Duration, newest time.Time)
	release()
}

// owners gives each cell of a device one writer, under whatever names the device goes.
type owners struct {
	mu sync.Mutex
	of map[string]owner
	// machine holds the cells that orders set against other processes.
	machine machine
}

// owner is the table that writes to a cell, and the first cell of its point as that table spells it.
type owner struct{ table, point string }

// claim prepares a point for one table, which alone may write to any part of it.
func (g *Gateway) claim(table string, p place) (field.Output, error) {
	device, err := lookUp("device", p.Device, g.devices)
	if err != nil {
		return field.Output{}, err
	}
	out, err := device.Output(p.Address)
	if err != nil {
		return out, err
	}
	for _, cell := range out.AllCells() {
		if other, taken := g.owners.of[cell]; taken {
			return out, fmt.Errorf("at: %q overlaps what %s writes, in %s", p.At, other.table, cell)
		}
		g.owners.of[cell] = owner{table, out.Cells[0]}
	}
	return out, nil
}

// reach claims a point at the address that its connection has reached, since a name may have come to mean another since the start.
func (o *owners) reach(out field.Output, peer string) error {
	o.mu.Lock()
	defer o.mu.Unlock()
	mine := o.of[out.Cells[0]]
	for _, cell := range out.CellsAt(peer) {
		if other, taken := o.of[cell]; taken && other != mine {
			return fmt.Errorf("it overlaps what %s writes, in %s", other.table, cell)
		}
		o.of[cell] = mine
	}
	return nil
}

// mayShow reports why a health point must not be written at an address.
func (g *Gateway) mayShow(out field.Output, peer string) error {
	if slices.ContainsFunc(out.CellsAt(peer), func(cell string) bool { return g.owners.machine.othersHold(cell) }) {
		return errStandby
	}
	return g.owners.reach(out, peer)
}

// mayCommand reports why an output must not be written at an address.
func (g *Gateway) mayCommand(o *output, peer string) error {
	if err := g.owners.reach(o.Output, peer); err != nil {
		return err
	}
	return g.becomeWriter(o.CellsAt(peer))
}

// becomeWriter takes cells from the other gateways on this machine. It stops at the first that it cannot have, so that two never each hold a part.
func (g *Gateway) becomeWriter(cells []string) error {
	for _, cell := range cells {
		if !g.owners.machine.hold(cell, slices.Sorted(slices.Values(g.authorities))) {
			return errStandby
		}
		if !g.owners.machine.hold(cell) {
			return fmt.Errorf("another gateway writes to %s for other authorities. Let one gateway obey them all, with mesh.other_authorities", cell)
		}
		g.owners.machine.hold(cell, tellsStandbys)
	}
	return nil
}

// excludeOthers refuses an output that another gateway on this machine writes for other authorities: neither would know which order is newer.
func (g *Gateway) excludeOthers() (release func(), err error) {
	for _, o := range g.outputs {
		if err := g.becomeWriter(o.AllCells()); errors.Is(err, errStandby) {
			g.standBy(o)
			g.log.Warn("output is only read back", "device", o.place.Device, "at", o.At, "why", err)
		} else if err != nil {
			return g.owners.machine.release, err
		} else {
			g.mark(o, time.Unix(0, 0))
		}
	}
	return g.owners.machine.release, nil
}
