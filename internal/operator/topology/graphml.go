package topology

import (
	"cmp"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"strings"
)

// graphML is what has been read of a file.
type graphML struct {
	*xml.Decoder
	keys         map[string]string // What each key's data means.
	nodes, edges []*element
	open         []*element // The nodes and edges whose end is still to come.
}

func readGraphML(text string, d *draft) error {
	g := graphML{Decoder: xml.NewDecoder(strings.NewReader(text)), keys: map[string]string{}}
	// The text is UTF-8 by now, whatever its declaration says.
	g.CharsetReader = func(_ string, r io.Reader) (io.Reader, error) { return r, nil }
	for {
		token, err := g.Token()
		if errors.Is(err, io.EOF) {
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
		g.keys[attribute(start, "id")] = attribute(start, "attr.name")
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
	if field := inside.field(meaning); field != nil {
		var text string
		if err := g.DecodeElement(&text, &start); err != nil {
			return err
		}
		*field = cmp.Or(*field, oneLine(text))
	}
	return nil
}

func attribute(e xml.StartElement, name string) string {
	for _, a := range e.Attr {
		if a.Name.Local == name {
			return strings.TrimSpace(a.Value)
		}
	}
	return ""
}
