package durable_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/durable"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestRecordTellsARestoreFromARestartOrACrash(t *testing.T) {
	for script, restored := range map[string]bool{
		"true":                         false,
		"mv state away; mv away state": false,
		"rm state/file.stamp":          false,
		"rm -r state; cp -a old state": true,
		"cp -a old/. state":            true,
		"cp old/file state":            true,
		"rm state/file":                true,
	} {
		dir, now := t.TempDir(), time.Now()
		shell := func(script string) {
			time.Sleep(20 * time.Millisecond) // The system dates files by its ticks.
			tooltest.Must(exec.Command("sh", "-ec", `cd "$0"; `+script, dir).CombinedOutput())
		}
		open := func(now time.Time) *durable.Record {
			r := &durable.Record{Path: filepath.Join(dir, "state", "file")}
			tooltest.Must(0, r.Open(now))
			return r
		}
		shell("mkdir state")
		r := open(now)
		tooltest.Must(0, r.Replace([]byte("old")))
		shell("cp -a state old")
		tooltest.Must(0, r.Replace([]byte("new")))
		shell(script)
		r = open(now)
		tooltest.Must(0, os.Mkdir(r.Path+".new", 0o700))
		if r.Replace(nil) == nil {
			t.Fatal("the replacement was meant to stop half way")
		}
		if got := open(now.Add(time.Hour)).Restored; got.Equal(now) != restored || got.IsZero() == restored {
			t.Errorf("after %q it is restored at %v", script, got)
		}
	}
}
