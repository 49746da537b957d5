package topology

import (
	"fmt"
	"html"
	"strings"
)

// maxGMLDepth is far above the four or so levels that drawing tools write.
const maxGMLDepth = 64

// gmlScanner splits GML into brackets, quoted strings and bare words.
type gmlScanner struct {
	rest string
	line int
}

// next returns the next token with its quotes, or "" at the end.
func (s *gmlScanner) next() (string, error) {
	for s.rest != "" {
		var length int
		switch s.rest[0] {
		case ' ', '\t', '\n':
			s.take(1)
			continue
		case '#':
			comment, _, _ := strings.Cut(s.rest, "\n")
			s.take(len(comment))
			continue
		case '[', ']':
			length = 1
		case '"':
			length = strings.IndexByte(s.rest[1:], '"') + 2
			if length == 1 {
				return "", fmt.Errorf("line %d: a quote is never closed", s.line)
			}
		default:
			length = strings.IndexAny(s.rest, " \t\n[]\"")
			if length < 0 {
				length = len(s.rest)
			}
		}
		return s.take(length), nil
	}
	return "", nil
}

func (s *gmlScanner) take(length int) string {
	token := s.rest[:length]
	s.rest, s.line = s.rest[length:], s.line+strings.Count(token, "\n")
	return token
}

// gmlList is a list whose closing bracket is still to come.
type gmlList struct {
	key string
	element
}

func readGML(text string, d *draft) error {
	s := gmlScanner{rest: text, line: 1}
	var open []gmlList
	found := map[string][]*element{}
	for {
		key, err := s.next()
		switch {
		case err != nil:
			return err
		case key == "" && len(open) > 0:
			last := open[len(open)-1]
			return fmt.Errorf("line %d: the bracket after %q is never closed", last.line, last.key)
		case key == "":
			return d.addDeclared(found["node"], found["edge"])
		case key == "]" && len(open) > 0:
			if len(open) == 2 && open[0].key == "graph" {
				closed := open[1].element
				found[open[1].key] = append(found[open[1].key], &closed)
			} else if len(open) == 3 && open[2].key == "labelgraphics" {
				open[1].give("text", open[2].label())
			}
			open = open[:len(open)-1]
			continue
		case strings.ContainsAny(key[:1], `[]"`):
			return fmt.Errorf("line %d: expected a key, found %.20q", s.line, key)
		}
		value, err := s.next()
		switch {
		case err != nil:
			return err
		case value == "" || value == "]":
			return fmt.Errorf("line %d: key %.20q has no value", s.line, key)
		case value == "[" && len(open) == maxGMLDepth:
			return fmt.Errorf("line %d: lists are nested more than %d deep", s.line, maxGMLDepth)
		case value == "[":
			open = append(open, gmlList{key: strings.ToLower(key), element: element{line: s.line}})
		case len(open) > 0:
			open[len(open)-1].set(key, value)
		}
	}
}

func (l *gmlList) set(key, value string) {
	value = oneLine(html.UnescapeString(strings.Trim(value, `"`)))
	switch strings.ToLower(key) {
	case "id":
		l.id = value
	case "isgroup":
		l.isGroup = value != "0"
	case "source":
		l.source = value
	case "target":
		l.target = value
	}
	l.give(key, value)
}
