package e2e

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/quarantine-mesh/qmesh/e2e/harness"
)

func TestOperatorReadsALogRunningOrStoppedAndAuditsOneFromAfar(t *testing.T) {
	t.Parallel()
	mesh := harness.New(t, "a-b b-c")
	mesh.Start("a", "b", "c")
	a, c := mesh.Host("a"), mesh.Host("c")

	a.Qmesh("audit", "c", "--packets").Want(0, `Host "c"`, "signed and chained", "c > b")
	a.Qmesh("audit", "a", "--json").Want(0, `"host": "a"`, `"damaged": "0"`)
	a.Qmesh("audit", "nobody").Want(2, `no host "nobody"`)
	c.Qmesh("log").Want(0, "from b", "signed and chained")

	c.Signal(syscall.SIGTERM)
	c.Wait()
	c.Qmesh("log", "--last", "0").Want(0, "signed and chained")

	segment := filepath.Join(c.Dir, "data", "log", "0000000001.log")
	data, err := os.ReadFile(segment)
	if err != nil {
		t.Fatal(err)
	}
	data[40] ^= 1
	if err := os.WriteFile(segment, data, 0o600); err != nil {
		t.Fatal(err)
	}
	c.Qmesh("log").Want(1, "no offence", "byte 0 of 0000000001.log")
	mesh.Start("c")
	a.Qmesh("audit", "c").Want(1, "2 incarnations", "Damaged in 1 places, which is no offence", "The rest shows no offence")
}
