package topology

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/quarantine-mesh/qmesh/internal/operator/sheet"
)

// namingAttributes say what a node is called, in order of preference.
var namingAttributes = [...]string{"label", "text", "name"}

// element is a node or an edge of a format that declares its nodes.
type element struct {
	line               int
	id, source, target string
	names              [len(namingAttributes)]string
	figures            []figure
	isGroup            bool // A box drawn round other nodes.
}

// figure is a delay or a rate, under an attribute's name that may give its unit.
type figure struct {
	sheet.Heading
	value string
}

func isFigure(h sheet.Heading) bool {
	return slices.Contains(delayHeadings, h.Name) || slices.Contains(rateHeadings, h.Name)
}

func isRead(attribute string) bool {
	return slices.Contains(namingAttributes[:], strings.ToLower(attribute)) || isFigure(sheet.ReadHeading(attribute))
}

// give keeps an attribute, if it is one that matters. Of two names under one attribute, the first stands.
func (e *element) give(attribute, value string) {
	if at := slices.Index(namingAttributes[:], strings.ToLower(attribute)); at >= 0 {
		e.names[at] = cmp.Or(e.names[at], value)
	} else if heading := sheet.ReadHeading(attribute); isFigure(heading) && value != "" {
		e.figures = append(e.figures, figure{heading, value})
	}
}

func (e *element) label() string { return cmp.Or(e.names[:]...) }

func (f figure) read() (link Link, err error) {
	switch {
	case slices.Contains(delayHeadings, f.Name):
		err = link.setDelay(f.value, f.Heading)
	case sheet.MayHaveThousandsPoint(f.value) && sheet.HasNoThousandths(f.value, f.Heading):
		err = sheet.ErrThousandsPoint
	default:
		err = link.setRate(f.value, f.Unit)
	}
	return link, err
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
			return fmt.Errorf("line %d: an edge ends at the group %q: draw it to a node inside", n.line, cmp.Or(n.label(), n.id))
		} else if n.isGroup {
			continue
		}
		if d.hasNode(n.id) {
			return fmt.Errorf("line %d: node id %q is used twice", n.line, n.id)
		}
		if err := d.addNode(n.id, n.label()); err != nil {
			return fmt.Errorf("line %d: %w", n.line, err)
		}
	}
	for _, e := range edges {
		for _, end := range []string{e.source, e.target} {
			if end == "" {
				return fmt.Errorf("line %d: an edge needs a source and a target", e.line)
			}
			if !d.hasNode(end) {
				return fmt.Errorf("line %d: edge names node %q, which the file does not declare", e.line, end)
			}
		}
		d.addLink(e.source, e.target, Link{})
		var unreadable error
		for _, f := range e.figures {
			link, err := f.read()
			d.addLink(e.source, e.target, link)
			unreadable = cmp.Or(unreadable, err)
		}
		if unreadable != nil {
			unread++
		}
	}
	if unread > 0 {
		d.notes = append(d.notes, fmt.Sprintf(`the delay or rate of %d edges was not read: write them with a unit, such as "2ms" and "100Mbit"`, unread))
	}
	return nil
}
