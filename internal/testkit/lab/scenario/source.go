package scenario

import (
	"bytes"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/pelletier/go-toml/v2"
	"github.com/pelletier/go-toml/v2/unstable"
)

// source is a scenario's values before they are judged, and where each came from.
type source struct {
	path   string
	values map[string]any
	// places maps a key's full name, such as "event.2.do", to "FILE:LINE" or to its --set flag.
	places map[string]string
	// problems collects every mistake, so that one run of the command shows them all.
	problems []error
}

func parseSource(path string, text []byte) (*source, error) {
	text = bytes.TrimPrefix(text, []byte("\xef\xbb\xbf"))
	if !utf8.Valid(text) {
		return nil, fmt.Errorf("%s: the file is not UTF-8 text; save it as UTF-8", path)
	}
	s := &source{path: path, values: map[string]any{}, places: map[string]string{}}
	if err := toml.Unmarshal(text, &s.values); err != nil {
		if syntax, ok := errors.AsType[*toml.DecodeError](err); ok {
			line, column := syntax.Position()
			return nil, fmt.Errorf("%s:%d:%d: %w\n%s", path, line, column, err, syntax.String())
		}
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	s.findLines(text)
	return s, nil
}

// findLines notes the line of every key and table header, which decoding forgets.
func (s *source) findLines(text []byte) {
	var parser unstable.Parser
	parser.Reset(text)
	section, repeats := "", map[string]int{}
	for parser.NextExpression() {
		node := parser.Expression()
		name, line := "", 0
		for parts := node.Key(); parts.Next(); {
			name = join(name, string(parts.Node().Data))
			line = parser.Shape(parts.Node().Raw).Start.Line
		}
		switch node.Kind {
		case unstable.Table:
			section = name
		case unstable.ArrayTable:
			repeats[name]++
			name = join(name, strconv.Itoa(repeats[name]))
			section = name
		default:
			name = join(section, name)
		}
		s.places[name] = fmt.Sprintf("%s:%d", s.path, line)
	}
}

func join(section, key string) string {
	if section == "" {
		return key
	}
	return section + "." + key
}

// override applies one --set flag: "key=value", "section.key=value" or "event.NUMBER.key=value".
// A value that is not TOML is taken as a string, so that 10s needs no quotes.
func (s *source) override(set string) error {
	name, text, ok := strings.Cut(set, "=")
	if !ok {
		return fmt.Errorf("--set %s: want [section.]key=value", set)
	}
	name = strings.ReplaceAll(strings.TrimSpace(name), `"`, "")
	var parsed struct{ Value any }
	if toml.Unmarshal([]byte("value = "+text), &parsed) != nil {
		parsed.Value = strings.TrimSpace(text)
	}
	values, key, err := s.home(name)
	if err != nil {
		return fmt.Errorf("--set %s: %w", set, err)
	}
	values[key] = parsed.Value
	s.places[name] = "--set " + set
	if section, _, _ := strings.Cut(name, "."); s.places[section] == "" {
		s.places[section] = s.places[name]
	}
	return nil
}

// home returns the table that holds the named key, adding the section if the file has none.
func (s *source) home(name string) (values map[string]any, key string, err error) {
	section, key, nested := strings.Cut(name, ".")
	if !nested {
		return s.values, name, nil
	}
	if s.values[section] == nil && section != "event" {
		s.values[section] = map[string]any{}
	}
	found := s.values[section]
	if section == "event" {
		events, _ := found.([]any)
		number, rest, _ := strings.Cut(key, ".")
		n, _ := strconv.Atoi(number)
		if n < 1 || n > len(events) || rest == "" {
			return nil, "", fmt.Errorf("want event.NUMBER.key, counting from 1; the file has %d events", len(events))
		}
		found, key = events[n-1], rest
	}
	values, ok := found.(map[string]any)
	if !ok {
		return nil, "", fmt.Errorf("%s is not a section", section)
	}
	return values, key, nil
}

// fail records a mistake in the named key, at its own place or else at its table's.
func (s *source) fail(name, format string, args ...any) {
	place := s.path
	for at := name; at != ""; at = at[:max(0, strings.LastIndex(at, "."))] {
		if found, ok := s.places[at]; ok {
			place = found
			break
		}
	}
	s.problems = append(s.problems, fmt.Errorf("%s: %s: %s", place, name, fmt.Sprintf(format, args...)))
}
