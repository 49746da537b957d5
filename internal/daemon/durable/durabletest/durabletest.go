// Package durabletest spoils state files.
package durabletest

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/daemon/durable"
)

// Harm spoils a sealed file. What it returns fails the test unless that very file has since been set aside, and says where.
type Harm func(t *testing.T, path string) (wantAside func() string)

// EachHarm runs a test for each way in which a file may be of no use.
func EachHarm(t *testing.T, test func(*testing.T, Harm)) {
	t.Helper()
	for name, spoil := range map[string]func(path string, sound []byte) error{
		"empty":     func(path string, _ []byte) error { return os.WriteFile(path, nil, 0o600) },
		"cut short": func(path string, sound []byte) error { return os.WriteFile(path, sound[:len(sound)-1], 0o600) },
		"with a wrong digit": func(path string, sound []byte) error {
			sound[bytes.LastIndexAny(sound, "23456789")] ^= 1
			return os.WriteFile(path, sound, 0o600)
		},
		"of a later release": func(path string, sound []byte) error {
			return os.WriteFile(path, bytes.Replace(sound, []byte(" state "), []byte(" state 1"), 1), 0o600)
		},
		"a folder":   func(path string, _ []byte) error { return os.Mkdir(path, 0o700) },
		"unreadable": func(path string, _ []byte) error { return os.Symlink(path, path) }, // Even root cannot follow it.
	} {
		t.Run(name, func(t *testing.T) {
			test(t, func(t *testing.T, path string) func() string {
				sound, err := os.ReadFile(path)
				if err != nil {
					t.Fatal(err)
				}
				err = errors.Join(os.Remove(path), spoil(path, sound))
				spoilt, statErr := os.Lstat(path)
				if err := errors.Join(err, statErr); err != nil {
					t.Fatal(err)
				}
				return func() string { return wantAside(t, filepath.Dir(path), spoilt) }
			})
		})
	}
}

func wantAside(t *testing.T, folder string, spoilt os.FileInfo) string {
	t.Helper()
	aside := filepath.Join(folder, strings.Join(durable.Aside(folder), " "))
	if kept, err := os.Lstat(aside); err != nil || !os.SameFile(kept, spoilt) || kept.Size() != spoilt.Size() {
		t.Fatalf("%s is not the file that was spoilt: %v", aside, err)
	}
	return aside
}
