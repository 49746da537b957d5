package e2e

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestManifestThatRetiresTheLastHoldersIsNotInstalledOnEveryStoppedHost(t *testing.T) {
	tooltest.ExpectFailure(t, "PB1", "bug: ")
	a := startArchived(t)
	a.decideAndPrune(t)
	heirs := a.signNext(t, time.Now(), func(b *manifest.Body) { b.Archivers = []manifest.HostID{1, 2} })
	file, voters := a.signNext(t, time.Now(), func(b *manifest.Body) { b.Drop(4, 5) }), []string{"a", "b", "c"}
	for _, host := range []string{"a", "b", "c", "d", "e", "f"} {
		a.Stop(host)
	}
	for _, host := range voters {
		a.qmesh(t, host, "manifest", "install", heirs, file).Wait()
		a.Start(host)
	}
	if a.manifestOn("a") == 3 {
		t.Error("bug: the archivers have left the mesh with the only copies")
	}
}
