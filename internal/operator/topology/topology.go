// Package topology reads the shape of a mesh from CSV, GraphML and GML files.
package topology

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/quarantine-mesh/qmesh/internal/format/graph"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/operator/sheet"
)

// Limits on a topology file.
const (
	MaxFileBytes = 64 << 20
	MaxNodes     = 65535
	MaxNameBytes = 128
)

// Topology is a connected mesh with named nodes. Nodes are numbered in the
// order of their names, numbers first, so the order of a file's rows is of no
// consequence.
type Topology struct {
	// Names holds each node's unique name: a CSV cell, or a GraphML or GML id. AsDrawn names them by label.
	Names []string
	// Labels holds each node's label, which may be empty or repeated.
	Labels []string
	// Links is sorted, and has each link once.
	Links []Link
	// Notes say what in the file had no effect, or not the plain one.
	Notes []string
	// BadLoss is why a column headed "loss" does not hold packet loss. Only the lab minds: a grid's lines have losses of other kinds.
	BadLoss error
}

// Link joins nodes A and B, where A < B.
type Link struct {
	A, B int
	// Delay is the one-way delay. It is set only if HasDelay, since zero is a valid delay.
	Delay    time.Duration
	HasDelay bool
	// Rate is in bits a second, or zero if the file gives none.
	Rate int64
	// Loss is the share of packets that are lost each way. It is set only if HasLoss.
	Loss    float64
	HasLoss bool
}

// Line returns the link's rate and delay, as a manifest declares them.
func (l Link) Line() manifest.Line {
	return manifest.Line{Rate: l.Rate, Delay: l.Delay, HasDelay: l.HasDelay}
}

// Graph returns the topology's graph, with the same node numbers.
func (t *Topology) Graph() *graph.Graph {
	edges := make([][2]int, len(t.Links))
	for i, l := range t.Links {
		edges[i] = [2]int{l.A, l.B}
	}
	return graph.New(len(t.Names), edges)
}

// Index returns the number of the node with this name.
func (t *Topology) Index(name string) (int, bool) {
	return slices.BinarySearchFunc(t.Names, name, compareNames)
}

// Read reads a topology file, in the format that its extension names.
func Read(path string) (*Topology, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("read topology: %w", err)
	}
	defer func() { _ = f.Close() }()
	return Parse(path, f)
}

// Parse reads a topology from r. The name gives the format (.graphml or .xml,
// .gml, and CSV otherwise), and starts every error.
//
// Repeated and reversed links are merged, keeping the highest delay and the
// lowest rate, and links from a node to itself are dropped. A mesh in several
// pieces is an error that lists them.
func Parse(name string, r io.Reader) (*Topology, error) {
	t, err := parse(strings.ToLower(filepath.Ext(name)), r)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	return t, nil
}

func parse(extension string, r io.Reader) (*Topology, error) {
	text, err := sheet.Text(r, MaxFileBytes)
	if errors.Is(err, sheet.ErrNotText) {
		return nil, fmt.Errorf("%w: save it as UTF-8 CSV, GraphML or GML", err)
	} else if err != nil {
		return nil, err
	}
	d := newDraft()
	switch extension {
	case ".graphml", ".xml":
		err = readGraphML(text, d)
	case ".gml":
		err = readGML(text, d)
	default:
		err = readCSV(text, d)
	}
	if err != nil {
		return nil, err
	}
	return d.finish()
}

// draft collects nodes and links by name while a file is read.
type draft struct {
	labels map[string]string
	links  map[[2]string]Link
	// uneven has the links that were given with more than one delay or rate.
	uneven  map[[2]string]bool
	notes   []string
	badLoss error
}

func newDraft() *draft {
	return &draft{labels: map[string]string{}, links: map[[2]string]Link{}, uneven: map[[2]string]bool{}}
}

func pair(a, b string) [2]string { return [2]string{min(a, b), max(a, b)} }

func (d *draft) hasNode(name string) bool {
	_, has := d.labels[name]
	return has
}

// joinsOthers reports whether either of two nodes has a link to a third.
func (d *draft) joinsOthers(a, b string) bool {
	for ends := range d.links {
		if ends != pair(a, b) && (slices.Contains(ends[:], a) || slices.Contains(ends[:], b)) {
			return true
		}
	}
	return false
}

func (d *draft) addNode(name, label string) error {
	switch {
	case name == "":
		return errors.New("a node has no name")
	case len(name) > MaxNameBytes:
		return fmt.Errorf("node name %.20q... is longer than %d bytes", name, MaxNameBytes)
	case strings.ContainsRune(name, utf8.RuneError):
		return fmt.Errorf("node name %q is not valid UTF-8: save the file as UTF-8", name)
	case strings.ContainsFunc(name, unicode.IsControl):
		return fmt.Errorf("node name %q has a control character", name)
	}
	d.labels[name] = label
	if len(d.labels) > MaxNodes {
		return fmt.Errorf("more than the limit of %d nodes", MaxNodes)
	}
	return nil
}

// addLink keeps the worst of what it is given for a link: a round crosses it both ways, and may have to use its backup line.
func (d *draft) addLink(a, b string, l Link) {
	if a == b {
		return
	}
	old := d.links[pair(a, b)]
	delaysDiffer, ratesDiffer := old.HasDelay && l.HasDelay && old.Delay != l.Delay, old.Rate != 0 && l.Rate != 0 && old.Rate != l.Rate
	if delaysDiffer || ratesDiffer {
		d.uneven[pair(a, b)] = true
	}
	d.links[pair(a, b)] = Link{
		Delay: max(old.Delay, l.Delay), HasDelay: old.HasDelay || l.HasDelay, Rate: min(cmp.Or(old.Rate, l.Rate), cmp.Or(l.Rate, old.Rate)),
		Loss: max(old.Loss, l.Loss), HasLoss: old.HasLoss || l.HasLoss,
	}
}

func (d *draft) finish() (*Topology, error) {
	if len(d.links) == 0 {
		return nil, errors.New("no links found")
	}
	if len(d.uneven) > 0 {
		first := slices.MinFunc(slices.Collect(maps.Keys(d.uneven)), func(x, y [2]string) int { return slices.Compare(x[:], y[:]) })
		d.notes = append(d.notes, fmt.Sprintf("%d links, such as %s - %s, have more than one delay or rate: the longest delay and the lowest rate count",
			len(d.uneven), cmp.Or(d.labels[first[0]], first[0]), cmp.Or(d.labels[first[1]], first[1])))
	}
	t := &Topology{Names: slices.SortedFunc(maps.Keys(d.labels), compareNames), Notes: d.notes, BadLoss: d.badLoss}
	for _, name := range t.Names {
		t.Labels = append(t.Labels, d.labels[name])
	}
	for ends, l := range d.links {
		a, _ := t.Index(ends[0])
		b, _ := t.Index(ends[1])
		l.A, l.B = min(a, b), max(a, b)
		t.Links = append(t.Links, l)
	}
	slices.SortFunc(t.Links, func(x, y Link) int { return cmp.Or(x.A-y.A, x.B-y.B) })
	if pieces := t.Graph().Components(); len(pieces) > 1 {
		return nil, t.piecesError(pieces)
	}
	return t, nil
}

func (t *Topology) piecesError(pieces [][]int) error {
	const maxPieces, maxNames = 50, 8
	var b strings.Builder
	fmt.Fprintf(&b, "the mesh is in %d pieces with no link between them; link them, or remove all but one:", len(pieces))
	for i, piece := range pieces[:min(len(pieces), maxPieces)] {
		fmt.Fprintf(&b, "\n  piece %d (size %d):", i+1, len(piece))
		for _, v := range piece[:min(len(piece), maxNames)] {
			fmt.Fprintf(&b, " %q", cmp.Or(t.Labels[v], t.Names[v]))
		}
		if len(piece) > maxNames {
			fmt.Fprintf(&b, " and %d more", len(piece)-maxNames)
		}
	}
	if len(pieces) > maxPieces {
		fmt.Fprintf(&b, "\n  and %d more pieces", len(pieces)-maxPieces)
	}
	return errors.New(b.String())
}

// compareNames puts whole numbers first, by value, and other names after them.
func compareNames(a, b string) int {
	switch aNumber, bNumber := isNumber(a), isNumber(b); {
	case aNumber && bNumber:
		return cmp.Or(len(a)-len(b), strings.Compare(a, b))
	case aNumber:
		return -1
	case bNumber:
		return 1
	}
	return strings.Compare(a, b)
}

func isNumber(s string) bool { return strings.Trim(s, "0123456789") == "" }
