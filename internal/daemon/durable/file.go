package durable

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"
)

// asideMark is in the name of each file that has been set aside.
const asideMark = ".aside-"

// ErrDamaged means that a file's first line does not fit the rest, or names another Format.
var ErrDamaged = errors.New("it is damaged, or is no state file of this release")

// Format names a layout of JSON, and its number. A file has it on its first line, with the SHA-256 of the rest.
type Format string

// Seal returns the contents of a file that holds a value.
func (f Format) Seal(value any) ([]byte, error) {
	body, err := json.Marshal(value)
	return fmt.Appendf(nil, "%s\n%s", f.head(body), body), err
}

func (f Format) head(body []byte) string { return fmt.Sprintf("%s %x", f, sha256.Sum256(body)) }

// Read fills a value from a file that Seal has made. After an error the value is of no use.
func (f Format) Read(path string, into any) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if head, body, _ := bytes.Cut(data, []byte("\n")); string(head) != f.head(body) || json.Unmarshal(body, into) != nil {
		return ErrDamaged
	}
	return nil
}

// File is a state file, for one goroutine at a time.
type File struct {
	Path string
	// Unusable is set while Path holds what its owner could not read. That may be a later release's, so it is never written over.
	Unusable bool
}

// Replace is like the function of that name, but first gives an unusable file a name of its own.
func (f *File) Replace(data []byte) error {
	if f.Unusable {
		aside := fmt.Sprintf("%s%s%s-%.8s", f.Path, asideMark, time.Now().UTC().Format(time.DateOnly), rand.Text())
		if err := os.Rename(f.Path, aside); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		f.Unusable = false
	}
	return Replace(f.Path, data)
}

// Aside returns the names in a folder of the files that have been set aside.
func Aside(folder string) []string {
	names, _ := fs.Glob(os.DirFS(folder), "*"+asideMark+"*") // Only a bad pattern is an error.
	return names
}
