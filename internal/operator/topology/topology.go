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
}

// Link joins nodes A and B, where A < B.
type Link struct {
	A, B int
	// Delay is the one-way delay. It is set only if HasDelay, since zero is a valid delay.
	Delay    time.Duration
	HasDelay bool
	// Rate is in bits a second, or zero if the file gives none.
	Rate int64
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
// Repeated and reversed links are merged, keeping the lowest delay and the
// highest rate, and links from a node to itself are dropped. A mesh in several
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
	d := draft{labels: map[string]string{}, links: map[[2]string]Link{}}
	switch extension {
	case ".graphml", ".xml":
		err = readGraphML(text, &d)
	case ".gml":
		err = readGML(text, &d)
	default:
		err = readCSV(text, &d)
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
	notes  []string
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

func (d *draft) addLink(a, b string, l Link) {
	if a == b {
		return
	}
	key := [2]string{min(a, b), max(a, b)}
	old := d.links[key]
	if old.HasDelay && (!l.HasDelay || old.Delay < l.Delay) {
		l.Delay, l.HasDelay = old.Delay, true
	}
	l.Rate = max(l.Rate, old.Rate)
	d.links[key] = l
}

// element is a node or an edge of a format that declares its nodes.
type element struct {
	line               int
	id, source, target string
	label, text, name  string // What it is called, in order of preference.
	delay, rate        string
	isGroup            bool // A box drawn round other nodes.
}

// field returns where an attribute that matters is kept, or nil.
func (e *element) field(attribute string) *string {
	attribute = strings.ToLower(attribute)
	switch {
	case attribute == "label":
		return &e.label
	case attribute == "text":
		return &e.text
	case attribute == "name":
		return &e.name
	case slices.Contains(delayHeadings, attribute):
		return &e.delay
	case slices.Contains(rateHeadings, attribute):
		return &e.rate
	}
	return nil
}

func oneLine(text string) string { return strings.Join(strings.Fields(text), " ") }

// addDeclared adds nodes, and then edges, which may only name those nodes.
func (d *draft) addDeclared(nodes, edges []*element) error {
	linked, unread := map[string]bool{}, 0
	for _, e := range edges {
		linked[e.source], linked[e.target] = true, true
	}
	for _, n := range nodes {
		if n.isGroup && linked[n.id] {
			return fmt.Errorf("line %d: an edge ends at the group %q: draw it to a node inside", n.line, cmp.Or(n.label, n.text, n.name, n.id))
		} else if n.isGroup {
			continue
		}
		if _, seen := d.labels[n.id]; seen {
			return fmt.Errorf("line %d: node id %q is used twice", n.line, n.id)
		}
		if err := d.addNode(n.id, cmp.Or(n.label, n.text, n.name)); err != nil {
			return fmt.Errorf("line %d: %w", n.line, err)
		}
	}
	for _, e := range edges {
		for _, end := range []string{e.source, e.target} {
			if end == "" {
				return fmt.Errorf("line %d: an edge needs a source and a target", e.line)
			}
			if _, known := d.labels[end]; !known {
				return fmt.Errorf("line %d: edge names node %q, which the file does not declare", e.line, end)
			}
		}
		var link Link
		if errors.Join(link.setDelay(e.delay, ""), link.setRate(e.rate, "")) != nil {
			unread++
		}
		d.addLink(e.source, e.target, link)
	}
	if unread > 0 {
		d.notes = append(d.notes, fmt.Sprintf(`the delay or rate of %d edges was not read: write them with a unit, such as "2ms" and "100Mbit"`, unread))
	}
	return nil
}

func (d *draft) finish() (*Topology, error) {
	if len(d.links) == 0 {
		return nil, errors.New("no links found")
	}
	t := &Topology{Names: slices.SortedFunc(maps.Keys(d.labels), compareNames), Notes: d.notes}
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
