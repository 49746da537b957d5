package sheet

import (
	"cmp"
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

// Forms gives one form to names that are the same text in Unicode, such as "ü" as one character and as two.
// Programs differ in which they save. The first form stands, since a manifest may hold it already.
type Forms map[string]string

// First returns a name in the form in which it was first given.
func (f Forms) First(name string) string {
	composed := norm.NFC.String(name)
	if _, known := f[composed]; !known {
		f[composed] = name
	}
	return f[composed]
}

// Spellings notices one name written in two ways, which would silently make two things of one.
type Spellings map[string]string

// Add refuses a name with control characters or bytes that were not UTF-8, or that differs from an earlier one
// only by letter case, Unicode form, or the "." or ".0" that a spreadsheet appends.
func (s Spellings) Add(name string) error {
	if strings.ContainsFunc(name, unicode.IsControl) {
		return fmt.Errorf("the name %q has a control character", name)
	}
	if strings.ContainsRune(name, utf8.RuneError) {
		return fmt.Errorf("the name %q is not valid UTF-8: save the file as UTF-8", name)
	}
	plain := strings.TrimSuffix(strings.TrimSuffix(strings.ToLower(norm.NFKC.String(name)), ".0"), ".")
	if earlier, ok := s[plain]; ok && earlier != name {
		return fmt.Errorf("%+q looks like another spelling of %+q: make them the same, or clearly different", name, earlier)
	}
	s[plain] = name
	return nil
}

// Misspelt explains why a name is not among those of another file, if one of them differs from it only in spelling.
func Misspelt(name string, known []string) error {
	for _, other := range known {
		pair := Spellings{}
		if err := cmp.Or(pair.Add(other), pair.Add(name)); err != nil {
			return err
		}
	}
	return nil
}
