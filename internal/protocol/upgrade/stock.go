package upgrade

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

// MaxStaged bounds the binaries that a host tells others of.
const MaxStaged = 16

// Machine is what lies around the host's process.
type Machine interface {
	// Stock reads and hashes files, so it runs beside the loop.
	Stock() Stock
	// Keep hands the record to the next process.
	Keep(Record)
	// Leave ends the process in good order, so that Record.Launch chooses the next.
	Leave()
}

// Binary is one file, and the name of the release under which it was staged. Only its hash counts.
type Binary struct {
	Name   string
	SHA256 keys.Hash
}

// Stock is what a machine runs, and what it could.
type Stock struct {
	Architecture string
	Running      Binary
	// Staged has the newest first.
	Staged []Binary
}

func (s *Stock) isOf(r *manifest.Release, b Binary) bool {
	return slices.Contains(r.Builds, manifest.Build{Architecture: s.Architecture, SHA256: b.SHA256})
}

// Runs reports whether the running binary is a release's.
func (s *Stock) Runs(r *manifest.Release) bool { return s.isOf(r, s.Running) }

// Has reports whether a release could be started.
func (s *Stock) Has(r *manifest.Release) bool {
	return slices.ContainsFunc(s.Staged, func(b Binary) bool { return s.isOf(r, b) })
}

func (s *Stock) put(w *wire.Writer) {
	w.Text(s.Architecture)
	putBinary(w, s.Running)
	wire.PutList(w, s.Staged[:min(len(s.Staged), MaxStaged)], putBinary)
}

func readStock(r *wire.Reader) Stock {
	return Stock{r.Text(manifest.MaxName), readBinary(r), wire.List(r, MaxStaged, readBinary)}
}

func putBinary(w *wire.Writer, b Binary) {
	w.Text(b.Name)
	w.Raw(b.SHA256[:])
}

func readBinary(r *wire.Reader) Binary {
	b := Binary{Name: r.Text(manifest.MaxName)}
	r.Fill(b.SHA256[:])
	return b
}
