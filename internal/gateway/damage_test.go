package gateway

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/daemon/durable"
	"github.com/quarantine-mesh/qmesh/internal/daemon/durable/durabletest"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestStateThatCannotBeUsedIsSetAsideWholeAndEndsOnlyThePermits(t *testing.T) {
	tooltest.Slow(t)
	durabletest.EachHarm(t, func(t *testing.T, harm durabletest.Harm) {
		onBench(t, counted, func(b *bench) {
			b.order("shed", "30")
			b.want(3*second, "trip=1", "")
			b.stop()
			wantAside := harm(b.t, b.stateFile())
			b.restart(0)
			b.order("restore", "restore")
			b.want(3*second, "", heldBack)
			b.set("position", 0)
			b.order("shed", "30")
			b.want(3*second, "trip=1", "")
			if b.restart(0); b.g.disk.try() == nil {
				b.t.Error("a restart has ended the page")
			}
			b.order("restore", "restore")
			b.want(3*second, "shut=1", "")
			if err := errors.Join(os.Remove(wantAside()), b.g.disk.try()); err != nil {
				b.t.Errorf("it still pages: %v", err)
			}
		})
	})
}

func (b *bench) inState(name string) string { return filepath.Join(b.g.mesh.State, name) }

func (b *bench) wantBadDisk(want float64) {
	b.t.Helper()
	if (*b.g.shown.Load())["bad_disk"] != want {
		b.t.Errorf("bad_disk is not %v. The log:\n%s", want, b.logged())
	}
}

// A lock cannot be taken on a read-only disk that lacks its file, or if that is another user's.
func TestWholeGatewaysTripAndPageWithAnEmptyRecordOrNoFolderOrNoLock(t *testing.T) {
	tooltest.Slow(t)
	hosttest.Test(t, func(t *testing.T) {
		mesh := fourHosts(t)
		all := []*bench{runOn(t, mesh, "a", false), runOn(t, mesh, "b", false), runOn(t, mesh, "c", false), runOn(t, mesh, "d", false)}
		sound, empty, homeless, unlocked := all[0], all[1], all[2], all[3]
		hertz := func(value float64, lasts time.Duration) {
			for _, b := range all {
				b.with(func() { b.values["frequency"] = value })
			}
			time.Sleep(lasts)
		}
		wantOfAll := func(command string) {
			t.Helper()
			for _, b := range all {
				b.want(0, command, "")
			}
		}
		later := []byte("the state of a later release")
		wantLater := func(names ...string) {
			t.Helper()
			for _, name := range names {
				if got, err := os.ReadFile(unlocked.inState(name)); !bytes.Equal(got, later) {
					t.Errorf("%s holds %q: %v", name, got, err)
				}
			}
			if len(names) != 2 {
				t.Errorf("the later release's files are %q", names)
			}
		}
		hertz(49.3, 5*second)
		wantOfAll("trip=1")
		for _, b := range all {
			b.stop()
		}
		lock, folder := unlocked.inState("orders.state.lock"), homeless.inState("")
		tooltest.Must(0, errors.Join(
			os.Truncate(empty.inState("orders.state"), 0),
			os.RemoveAll(folder), os.WriteFile(folder, nil, 0o600),
			os.Remove(lock), os.Symlink(lock, lock), os.WriteFile(unlocked.inState(stateFile), later, 0o600), os.WriteFile(unlocked.inState("orders.state"), later, 0o600),
		))
		for _, b := range all {
			b.runWhole()
		}

		hertz(50, validFor+10*second)
		sound.want(0, "shut=1", "")
		sound.wantBadDisk(0)
		for _, b := range all[1:] {
			b.want(0, "", heldBack)
			b.wantBadDisk(1)
			b.set("position", 0)
		}
		hertz(49.3, 5*second)
		wantOfAll("trip=1")
		wantLater(stateFile, "orders.state")

		tooltest.Must(0, errors.Join(os.Remove(folder), os.Remove(lock)))
		hertz(50, validFor+10*second)
		wantOfAll("shut=1")
		homeless.wantBadDisk(0)
		wantLater(durable.Aside(unlocked.inState(""))...)
	})
}
