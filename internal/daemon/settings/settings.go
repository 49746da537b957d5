// Package settings reads the TOML files that people write for the host and the gateway.
package settings

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/pelletier/go-toml/v2"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const syntax = `Text goes in plain "quotes". A number is like 49.5, with no quotes or unit. A comment begins with #.`

// goField is the part of the decoder's messages that means nothing to whoever wrote the file.
var goField = regexp.MustCompile(`struct field .* of type `)

// ReadText takes UTF-8, or the UTF-16 of a Windows editor or shell.
func ReadText(path string) ([]byte, error) {
	data, err := os.ReadFile(path)
	if err == nil {
		data, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), data)
	}
	return data, err
}

// Read fills a struct from a file, and refuses keys that the struct lacks. An error in the file names its line.
func Read(path string, into any) error {
	data, err := ReadText(path)
	if err != nil {
		return err
	}
	return Decode(path, data, into)
}

// Decode is Read for a file whose text is at hand.
func Decode(path string, data []byte, into any) error {
	lines := slices.Collect(bytes.Lines(data))
	if at := slices.IndexFunc(lines, func(line []byte) bool { return !utf8.Valid(line) || bytes.ContainsRune(line, 0) }); at >= 0 {
		return fmt.Errorf("%s:%d: this is not UTF-8 text: save the file as UTF-8", path, at+1)
	}
	err := toml.NewDecoder(bytes.NewReader(data)).DisallowUnknownFields().Decode(into)
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		line, _ := unknown.Errors[0].Position()
		return fmt.Errorf("%s:%d: unknown key %s", path, line, strings.Join(unknown.Errors[0].Key(), "."))
	}
	if err == nil {
		return nil
	}
	line := lineOf(lines, into, err)
	// The line is shown with escapes, which bare the curly quotes and hard spaces of a word processor.
	shown := strings.ReplaceAll(fmt.Sprintf("%+.100q", bytes.Trim(lines[line-1], " \t\r\n")), `\"`, `"`)
	return fmt.Errorf("%s:%d: %s\n    %s\n%s", path, line, goField.ReplaceAllString(err.Error(), ""), shown[1:len(shown)-1], syntax)
}

// lineOf also finds the line of an error that the decoder gave no place, as it does for a number where a time belongs.
func lineOf(lines [][]byte, into any, cause error) int {
	if placed, ok := errors.AsType[*toml.DecodeError](cause); ok {
		line, _ := placed.Position()
		return min(max(line, 1), len(lines))
	}
	for line := range lines {
		err := toml.Unmarshal(slices.Concat(lines[:line+1]...), reflect.New(reflect.TypeOf(into).Elem()).Interface())
		if err != nil && err.Error() == cause.Error() {
			return line + 1
		}
	}
	return len(lines)
}
