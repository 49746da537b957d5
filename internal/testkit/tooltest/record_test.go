package tooltest

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// judged is a test whose verdict is given.
type judged struct {
	testing.TB
	failed bool
}

func (j judged) Failed() bool { return j.failed }

func TestOnlyAFailedTestsRecordIsKept(t *testing.T) {
	t.Setenv(showBugs, "")
	t.Chdir(t.TempDir())
	Must(0, os.WriteFile("go.mod", nil, 0o600))
	for _, name := range []string{"sound", "broken"} {
		t.Run(name, func(t *testing.T) {
			Must(0, os.WriteFile(filepath.Join(RecordDir(judged{t, name == "broken"}), "log"), nil, 0o600))
		})
	}
	if kept := Must(filepath.Glob("out/failed/" + t.Name() + "/*/*/*/log")); len(kept) != 1 || !strings.Contains(kept[0], "broken") {
		t.Errorf("kept %q", kept)
	}
}
