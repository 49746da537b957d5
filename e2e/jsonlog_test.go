package e2e

import (
	"encoding/json"
	"net"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/quarantine-mesh/qmesh/e2e/harness"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestLogIsJSONEvenWhenTheHTTPServerComplains(t *testing.T) {
	t.Parallel()
	mesh := harness.New(t, "a-b")
	mesh.Start("a", "b")
	a := mesh.Host("a")
	tooltest.Must(0, unix.Prlimit(a.PID(), unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: 3, Max: 3}, nil))
	conn := tooltest.Must(new(net.Dialer).DialContext(t.Context(), "unix", filepath.Join(a.Dir, "api.sock")))
	defer func() { _ = conn.Close() }()
	a.Await("retrying in")
	for line := range strings.Lines(a.Output()) {
		if !json.Valid([]byte(line)) {
			t.Errorf("the log has the line %q", line)
		}
	}
}
