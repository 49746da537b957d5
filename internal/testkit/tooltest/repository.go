package tooltest

import (
	"os"
	"path/filepath"
	"testing"
)

// InRepository returns the path of one of the repository's files, whichever package the test is in.
func InRepository(tb testing.TB, name string) string {
	tb.Helper()
	dir, err := os.Getwd()
	for ; err == nil && dir != filepath.Dir(dir); dir = filepath.Dir(dir) {
		if _, err := os.Stat(filepath.Join(dir, "go.mod")); err == nil {
			return filepath.Join(dir, name)
		}
	}
	tb.Fatalf("the test does not run inside the repository (%v)", err)
	return ""
}
