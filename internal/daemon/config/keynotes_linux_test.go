package config

import (
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// The limit on a file's size stands in for a full disk. It holds for a whole process, so the test runs in one of its own.
func TestNoteThatDoesNotFitLeavesTheKeyFileAsItWas(t *testing.T) {
	const limited, before = "QMESH_TEST_LIMITED", "key\n"
	if folder := Folder(os.Getenv(limited)); folder != "" {
		tooltest.Must(0, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Cur: 10, Max: 10}))
		if folder.AddKeyNote(strings.Repeat("note ", 10)) == nil {
			t.Error("the note was taken")
		}
		return
	}
	folder := Folder(t.TempDir())
	tooltest.Must(0, os.WriteFile(folder.KeyFile(), []byte(before), 0o600))
	child := exec.Command(os.Args[0], "-test.run", t.Name())
	child.Env = append(os.Environ(), limited+"="+string(folder))
	if out, err := child.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	if after := string(tooltest.Must(os.ReadFile(folder.KeyFile()))); after != before {
		t.Errorf("the file holds %q", after)
	}
}
