package gateway

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestGatewayThatIsStoppedWhileItsDiskHangsRunsUntilThatAnswers(t *testing.T) {
	folder := t.TempDir()
	hung := filepath.Join(folder, stateFile)
	tooltest.Must(0, syscall.Mkfifo(hung, 0o600))
	ctx, terminate := context.WithCancel(t.Context())
	running, stop := (&Gateway{log: slog.New(slog.DiscardHandler)}).untilTheDiskAnswers(ctx, folder)
	defer stop()
	terminate()
	disk := tooltest.Must(os.OpenFile(hung, os.O_WRONLY, 0)) // It returns once the gateway waits for the file.
	if running.Err() != nil {
		t.Error("it has stopped tripping")
	}
	tooltest.Must(0, disk.Close())
	<-running.Done()
}
