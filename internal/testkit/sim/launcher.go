package sim

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/upgrade"
)

const (
	architecture = "sim"
	// launchTime is the longest from the end of one process to the start of the next.
	launchTime = 400 * time.Millisecond
)

// Release returns a stand-in. All run the same code, but each speaks a protocol of its own.
func Release(name string) manifest.Release {
	return manifest.Release{Name: name, Reads: manifest.LinesStoredFormat, Builds: []manifest.Build{{Architecture: architecture, SHA256: standIn(name).SHA256}}}
}

func standIn(name string) upgrade.Binary {
	return upgrade.Binary{Name: name, SHA256: keys.Sum([]byte(name))}
}

// Flaw is what is wrong with a release on one machine.
type Flaw struct {
	// DiesAfter, unless 0, is how long its process lives.
	DiesAfter time.Duration
	// Unlinked makes no link, and only greets.
	Unlinked bool
}

// Launcher is `qmesh run` on a host that can switch releases. Its nodes must start their watches.
type Launcher struct {
	// Staged begins with the launcher's own release.
	Staged  []string
	Flaws   map[string]Flaw
	Record  upgrade.Record
	Running string
	// OneProtocol links the host to those of other releases too.
	OneProtocol bool
	// next starts the next process, unless the machine stops first.
	next core.Timer
}

func (h *Host) launch(l *life) {
	m := h.Launcher
	m.stop()
	m.Record.Learn(h.Chain.Latest().Notice())
	m.Running = m.Staged[0]
	if chosen := m.Record.Launch(l.Wall(), func(r *manifest.Release) bool { return slices.Contains(m.Staged, r.Name) }); chosen != nil {
		m.Running = chosen.Name
	}
	l.run(func() { h.Node.Upgrade.Start(machine{l, m}, m.Record) })
	if lives := m.Flaws[m.Running].DiesAfter; lives != 0 {
		l.After(lives, machine{l, m}.relaunch)
	}
}

func (m *Launcher) stop() {
	if m != nil && m.next != nil {
		m.next.Stop()
	}
}

// machine implements upgrade.Machine.
type machine struct {
	life *life
	*Launcher
}

func (m machine) Stock() upgrade.Stock {
	stock := upgrade.Stock{Architecture: architecture, Running: standIn(m.Running)}
	for _, name := range m.Staged {
		stock.Staged = append(stock.Staged, standIn(name))
	}
	return stock
}

func (m machine) Keep(record upgrade.Record) { m.Record = record }

func (m machine) Leave() {
	m.Record.Starts = 0
	m.relaunch()
}

func (m machine) relaunch() {
	h := m.life.host
	h.Crash()
	m.next = h.mesh.After(h.mesh.upTo(launchTime), h.Start)
}

// sharesProtocol reports whether two hosts can have a link. If not, they exchange the frozen greeting.
func sharesProtocol(a, b *Host) bool {
	if a.Launcher == nil || b.Launcher == nil || a.Launcher.OneProtocol {
		return true
	}
	if release := a.Launcher.Running; release == b.Launcher.Running && !a.Launcher.Flaws[release].Unlinked && !b.Launcher.Flaws[release].Unlinked {
		return true
	}
	for _, pair := range [][2]*Host{{a, b}, {b, a}} {
		from, to := pair[0], pair[1]
		to.Do(func(n *node.Node) {
			n.Upgrade.Learn(from.Chain.Latest().Notice())
			n.Upgrade.Hear(from.ID, from.Node.Upgrade.Word())
		})
	}
	return false
}
