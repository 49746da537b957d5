package tooltest

import (
	"os"
	"path/filepath"
	"strconv"
	"testing"
)

// RecordDir returns a temporary folder for a test's logs, which is kept if the test fails.
func RecordDir(t testing.TB) string {
	dir := t.TempDir()
	t.Cleanup(func() { keep(t, filepath.Base(dir), func(path string) error { return os.CopyFS(path, os.DirFS(dir)) }) })
	return dir
}

// Keep saves a text that is too long to print, if the test has failed.
func Keep(t testing.TB, name, text string) {
	t.Helper()
	keep(t, name, func(path string) error { return os.WriteFile(path, []byte(text), 0o600) })
}

// keep has write make a file or folder under out/failed. The test of an open bug leaves none.
func keep(t testing.TB, name string, write func(path string) error) {
	t.Helper()
	if !t.Failed() || os.Getenv(showBugs) != "" {
		return
	}
	path := InRepository(t, filepath.Join("out", "failed", t.Name(), strconv.Itoa(os.Getpid()), name))
	err := os.MkdirAll(filepath.Dir(path), 0o700)
	if err == nil {
		err = write(path)
	}
	if err != nil {
		t.Logf("cannot keep the record: %v", err)
		return
	}
	t.Logf("kept in %s", path)
}
