package topology

import (
	"cmp"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
)

// graphML is what has been read of a file.
type graphML struct {
	*xml.Decoder
	keys map[string]string // What each key's data means.
	// defaults has what an edge takes for a key whose data it lacks. edgeKey is the last key, if it is for edges.
	defaults     map[string]string
	edgeKey      string
	nodes, edges []*element
	open         []*element // The nodes and edges whose end is still to come.
}

func readGraphML(text string, d *draft) error {
	g := graphML{Decoder: xml.NewDecoder(strings.NewReader(text)), keys: map[string]string{}, defaults: map[string]string{}}
	// The text is UTF-8 by now, whatever its declaration says.
	g.CharsetReader = func(_ string, r io.Reader) (io.Reader, error) { return r, nil }
	for {
		token, err := g.Token()
		if errors.Is(err, io.EOF) {
			g.applyDefaults()
			return d.addDeclared(g.nodes, g.edges)
		}
		switch token := token.(type) {
		case xml.StartElement:
			err = g.begin(token)
		case xml.EndElement:
			if token.Name.Local == "node" || token.Name.Local == "edge" {
				g.open = g.open[:len(g.open)-1]
			}
		}
		if err != nil {
			return err
		}
	}
}

func (g *graphML) begin(start xml.StartElement) error {
	line, _ := g.InputPos()
	inside := &element{}
	if len(g.open) > 0 {
		inside = g.open[len(g.open)-1]
	}
	meaning := ""
	switch start.Name.Local {
	case "key":
		id := attribute(start, "id")
		g.keys[id], g.edgeKey = attribute(start, "attr.name"), ""
		if slices.Contains([]string{"", "all", "edge"}, attribute(start, "for")) {
			g.edgeKey = cmp.Or(g.keys[id], id)
		}
	case "default":
		var text string
		err := g.DecodeElement(&text, &start)
		g.defaults[g.edgeKey] = oneLine(text)
		return err
	case "node":
		node := &element{line: line, id: attribute(start, "id"), isGroup: attribute(start, "yfiles.foldertype") != ""}
		g.nodes, g.open = append(g.nodes, node), append(g.open, node)
	case "edge":
		edge := &element{line: line, source: attribute(start, "source"), target: attribute(start, "target")}
		g.edges, g.open = append(g.edges, edge), append(g.open, edge)
	case "graph":
		inside.isGroup = true
	case "hyperedge":
		return fmt.Errorf("line %d: a hyperedge is not a link between two nodes", line)
	case "NodeLabel": // yEd keeps the text among a node's graphics.
		meaning = "text"
	case "data":
		key := attribute(start, "key")
		meaning = cmp.Or(g.keys[key], key)
	}
	if isRead(meaning) {
		var text string
		if err := g.DecodeElement(&text, &start); err != nil {
			return err
		}
		inside.give(meaning, oneLine(text))
	}
	return nil
}

func (g *graphML) applyDefaults() {
	for _, edge := range g.edges {
		for key, value := range g.defaults {
			if !slices.ContainsFunc(edge.figures, func(f figure) bool { return f.Text == key }) {
				edge.give(key, value)
			}
		}
	}
}

func attribute(e xml.StartElement, name string) string {
	for _, a := range e.Attr {
		if a.Name.Local == name {
			return strings.TrimSpace(a.Value)
		}
	}
	return ""
}
