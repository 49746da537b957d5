package config

import (
	"os"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestBackupThatIsUnpackedOverANewEnrolmentIsNoNewHost(t *testing.T) {
	for _, c := range []struct{ byVersion5, restored bool }{{false, false}, {false, true}, {true, false}, {true, true}} {
		f := Folder(t.TempDir())
		tooltest.Must(0, SaveKey(f.KeyFile(), keys.NewSecret()))
		tooltest.Must(0, f.MarkUnstarted())
		if c.restored {
			tooltest.Must(0, os.Remove(f.KeyFile()))
			tooltest.Must(0, SaveKey(f.KeyFile(), keys.NewSecret()))
		}
		if c.byVersion5 {
			marked := tooltest.Must(os.Stat(f.KeyFile())).ModTime()
			if c.restored {
				marked = marked.Add(time.Hour)
			}
			tooltest.Must(0, os.WriteFile(f.unstartedFile(), []byte(unstartedText), 0o600))
			tooltest.Must(0, os.Chtimes(f.unstartedFile(), marked, marked))
		}
		if isNew := f.TakeUnstarted(); isNew == c.restored || f.TakeUnstarted() {
			t.Errorf("%+v: it takes itself for new: %v", c, isNew)
		}
	}
}
