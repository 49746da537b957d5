package main

import (
	"errors"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// heldUp is an output that lets something happen before each write.
type heldUp struct {
	strings.Builder
	meanwhile func()
}

func (h *heldUp) Write(p []byte) (int, error) {
	h.meanwhile()
	return h.Builder.Write(p)
}

func TestArchiveIsNotUpToDateIfAnAuthorityWasAddedWhileItRan(t *testing.T) {
	tooltest.Slow(t)
	hosttest.Test(t, func(t *testing.T) {
		mesh := startPruning(t)
		mesh.save("monday", time.Minute)
		out := &heldUp{meanwhile: sync.OnceFunc(func() {
			next := signedAfter(t, mesh.Mesh, "south", func(d *manifest.Draft) {
				south := d.Authorities[0]
				south.Name = "south"
				d.Authorities = append(d.Authorities, south)
			})
			tooltest.Must(0, manifestCommand(mesh.Folder("a"), "publish", next...))
		})}
		command := newRootCommand()
		command.SetOut(out)
		command.SetArgs([]string{"archive", t.TempDir(), "--dir", string(mesh.Folder("a"))})
		if err := command.Execute(); !errors.Is(err, needsAttention) || !strings.Contains(out.String(), "south: it was added") {
			t.Errorf("it ends with %v, and says:\n%s", err, out.String())
		}
	})
}
