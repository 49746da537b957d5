package gateway

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// This wrote the files beside it, in internal/gateway of commit d3151040: OUT=FOLDER go test -run TestWriteSamples
func TestWriteSamples(t *testing.T) {
	for name, tables := range map[string]string{"counted": counted, "uncounted": declared, "rows": oldContact} {
		onBench(t, tables, func(b *bench) {
			b.shed("trip=1")
			b.shutDown()
			for suffix, path := range map[string]string{".toml": b.path, ".state": b.stateFile()} {
				tooltest.Must(0, os.WriteFile(filepath.Join(os.Getenv("OUT"), name+suffix), tooltest.Must(os.ReadFile(path)), 0o644))
			}
		})
	}
}
