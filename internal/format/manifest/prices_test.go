package manifest_test

import (
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

var cellular = manifest.Line{Rate: 256_000, Delay: 70 * time.Millisecond, HasDelay: true}

func TestLinksThatAreAllAlikeCostAHopEach(t *testing.T) {
	for _, line := range []manifest.Line{{}, cellular, {Rate: 1e15}, {Rate: 1, Delay: time.Minute, HasDelay: true}} {
		body := sim.Layout("a-b b-c c-d a-d")
		for _, link := range body.Links {
			body.Declare(link, line)
		}
		mesh := body.NewMesh()
		for _, e := range mesh.Edges() {
			if price := mesh.Cost(e[0], e[1]); price != manifest.HopCost || mesh.Backup(e[0], e[1]) {
				t.Errorf("at %v, link %v costs %d, and is a backup: %v", line, e, price, mesh.Backup(e[0], e[1]))
			}
		}
	}
}

func TestThinLinkIsABackupOnlyWhereThickOnesJoinItsEnds(t *testing.T) {
	body := sim.Layout("a-b b-c c-d d-e e-f f-g g-h h-i i-j a-j j-k k-l j-l")
	const a, j, k, l = 0, 9, 10, 11
	body.Declare(manifest.Between(a, j), manifest.Line{Rate: 1_500_000})
	body.Declare(manifest.Between(j, k), cellular)
	body.Declare(manifest.Between(j, l), cellular)
	mesh := body.NewMesh()
	backups := slices.DeleteFunc(mesh.Edges(), func(e [2]int) bool { return !mesh.Backup(e[1], e[0]) })
	if !slices.Equal(backups, [][2]int{{a, j}}) {
		t.Errorf("the backups are %v", backups)
	}
	if path := mesh.CheapestPath(a, j, mesh.Cost); len(path) != 10 {
		t.Errorf("the cheapest path is %v, and not the nine thick links", path)
	}
}

func TestAvoidedHostCarriesOnlyForThoseWithNoOtherWay(t *testing.T) {
	body := sim.Layout("a-b b-c c-d a-d b-e")
	const a, b, c, d, e = 0, 1, 2, 3, 4
	body.Avoided = []manifest.HostID{b}
	body.Declare(manifest.Between(a, d), cellular)
	mesh := body.NewMesh()
	tree := mesh.Cheapest(a, mesh.Cost)
	if !slices.Equal(tree.Path(c), []int{a, d, c}) || !slices.Equal(tree.Path(e), []int{a, b, e}) || tree.Distance[b] != manifest.HopCost {
		t.Errorf("the paths are %v and %v, and the avoided host is %d away", tree.Path(c), tree.Path(e), tree.Distance[b])
	}
}
