package topology

import (
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"strings"
)

func readGraphML(text string, d *draft) error {
	decoder := xml.NewDecoder(strings.NewReader(text))
	// The text is UTF-8 by now, whatever its declaration says.
	decoder.CharsetReader = func(_ string, r io.Reader) (io.Reader, error) { return r, nil }
	var nodes, edges []element
	var labelKey string
	inNode := false
	for {
		token, err := decoder.Token()
		if errors.Is(err, io.EOF) {
			return d.addDeclared(nodes, edges)
		}
		if err != nil {
			return err
		}
		if end, ok := token.(xml.EndElement); ok && end.Name.Local == "node" {
			inNode = false
		}
		start, ok := token.(xml.StartElement)
		if !ok {
			continue
		}
		line, _ := decoder.InputPos()
		switch start.Name.Local {
		case "key":
			if strings.EqualFold(attribute(start, "attr.name"), "label") && attribute(start, "for") == "node" {
				labelKey = attribute(start, "id")
			}
		case "node":
			nodes, inNode = append(nodes, element{line: line, id: attribute(start, "id")}), true
		case "edge":
			edges = append(edges, element{line: line, source: attribute(start, "source"), target: attribute(start, "target")})
		case "hyperedge":
			return fmt.Errorf("line %d: a hyperedge is not a link between two nodes", line)
		case "data":
			if inNode && attribute(start, "key") == labelKey {
				var label string
				if err := decoder.DecodeElement(&label, &start); err != nil {
					return err
				}
				nodes[len(nodes)-1].label = strings.TrimSpace(label)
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
