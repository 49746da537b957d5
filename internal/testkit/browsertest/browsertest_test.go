package browsertest

import (
	"syscall"
	"testing"

	"github.com/go-rod/rod/lib/proto"

	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestATestEndsThoughItsBrowserHangs(t *testing.T) {
	tooltest.Slow(t)
	for _, process := range tooltest.Must(proto.SystemInfoGetProcessInfo{}.Call(start(t))).ProcessInfo {
		if process.Type == "browser" {
			tooltest.Must(0, syscall.Kill(process.ID, syscall.SIGSTOP))
			return
		}
	}
	t.Error("no process is the browser")
}
