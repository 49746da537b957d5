package gateway

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
)

// errStandby leaves the closing of an output to a gateway that has the same orders, for as long as that one runs.
var errStandby = errors.New("another gateway on this machine is its closer")

// machine holds claims against the other gateways on it, and knows how long it has run.
type machine interface {
	// hold takes a claim, and returns false if another has it.
	hold(what ...any) bool
	othersHold(what ...any) bool
	// boot names its present run, or is empty. uptime counts from the start of that, and through a suspension.
	boot() string
	uptime() time.Duration
	release()
}

// owners gives each cell of a device one writer, under whatever names the device goes.
type owners struct {
	mu sync.Mutex
	of map[string]owner
}

// owner is the table that writes to a cell, and the first cell of its point as that table spells it.
type owner struct{ table, point string }

// outputAt leaves a point that is only unsound to claim, which reports it.
func (g *Gateway) outputAt(p place) (field.Output, error) {
	out, err := g.prepare(p)
	if errors.Is(err, field.ErrUnsound) {
		return out, nil
	}
	return out, err
}

func (g *Gateway) prepare(p place) (field.Output, error) {
	device, err := lookUp("device", p.Device, g.devices)
	if err != nil {
		return field.Output{}, err
	}
	return device.Output(p.Address)
}

// claim prepares a point for one table, which alone may write to any part of it.
func (g *Gateway) claim(table string, p place) (field.Output, error) {
	out, err := g.prepare(p)
	if err = g.tolerate(table, err); err != nil {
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
	if slices.ContainsFunc(out.CellsAt(peer), func(cell string) bool { return g.machine.othersHold(cell) }) {
		return errStandby
	}
	return g.owners.reach(out, peer)
}

// mayCommand reports why an output must not be written at an address. It makes a standby of a gateway that finds another there.
func (g *Gateway) mayCommand(o *output, c *command, peer string) error {
	if g.mesh.WatchOnly {
		return nil
	}
	err := g.owners.reach(c.Output, peer)
	g.locked(func() {
		if err != nil || o.standby {
			return
		}
		if err = g.becomeCloser(o, c.CellsAt(peer)); errors.Is(err, errStandby) {
			o.standby, o.reached = true, c.CellsAt(peer)
		}
	})
	return err
}

// becomeCloser takes an output from the other gateways on this machine: its cells, and then its name, since a device may give each gateway a port of its own.
// It stops at the first that it cannot have, so that two never each hold a part.
func (g *Gateway) becomeCloser(o *output, cells []string) error {
	for _, cell := range cells {
		if !g.machine.hold(cell, slices.Sorted(slices.Values(g.mesh.obeyed()))) {
			return errStandby
		}
		if !g.machine.hold(cell) {
			return fmt.Errorf("another gateway writes to %s for other authorities. Let one gateway obey them all, with mesh.other_authorities", cell)
		}
	}
	if name := g.nameInTheMesh(o); name != "" && !g.machine.hold(name) {
		return errStandby
	}
	return nil
}

// nameInTheMesh is what orders know an output by. It is empty while its closer is unknown, and nothing is closed until then.
func (g *Gateway) nameInTheMesh(o *output) string {
	closer := cmp.Or(g.mesh.Closer, g.state.Agent)
	if closer == "" {
		return ""
	}
	return fmt.Sprintf("%s %q %q", strings.ToLower(strings.TrimSpace(g.mesh.Network)), closer, o.name)
}

// announceStandby tells an output's closer that this gateway will take over.
func (g *Gateway) announceStandby(o *output) {
	for _, known := range []string{o.raise.Cells[0], g.nameInTheMesh(o)} {
		if known != "" {
			g.machine.hold(standbyClaim, known)
		}
	}
}

func (g *Gateway) hasStandby(o *output) bool {
	return g.machine.othersHold(standbyClaim, o.raise.Cells[0]) || g.machine.othersHold(standbyClaim, g.nameInTheMesh(o))
}

// standsBy reports whether the file is known to name another gateway as the closer. It needs the gateway's lock once that runs.
func (g *Gateway) standsBy() bool {
	otherAgent := g.mesh.Closer != "" && g.state.Agent != "" && g.mesh.Closer != g.state.Agent
	return g.mesh.Standby || otherAgent
}

// stepBack leaves the outputs to their closer, once the gateway has learned that it is another. It needs the gateway's lock.
func (g *Gateway) stepBack() {
	g.log.Warn("this gateway stands by, and closes nothing", "agent", g.state.Agent, "closer", g.mesh.Closer)
	g.machine.release()
	for _, o := range g.outputs {
		o.standby = true
	}
}

// excludeOthers refuses an output that another gateway on this machine writes for other authorities: neither would know which order is newer.
func (g *Gateway) excludeOthers() error {
	if g.standsBy() {
		g.stepBack()
	}
	for _, o := range g.outputs {
		if o.standby || g.mesh.WatchOnly {
			continue
		}
		if err := g.becomeCloser(o, o.cells()); errors.Is(err, errStandby) {
			o.standby = true
			g.log.Warn("output is only tripped, after a delay", "output", o.name, "why", err)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// takeOver makes a standby the output's closer if the other on this machine has ended.
func (g *Gateway) takeOver(o *output) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if o.standby && o.mayBeAPulse() {
		g.announceStandby(o)
	}
	if o.standby && !g.standsBy() && g.becomeCloser(o, o.cells()) == nil {
		o.standby, o.since, o.Recorded = false, time.Now(), time.Time{}
		g.log.Info("output is taken over", "output", o.name)
	}
}
