package gateway

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestGatewayThatIsStoppedWhileItsDiskHangsRunsUntilThatAnswers(t *testing.T) {
	folder := t.TempDir()
	hung := filepath.Join(folder, stateFile)
	tooltest.Must(0, syscall.Mkfifo(hung, 0o600))
	ctx, terminate := context.WithCancel(t.Context())
	running, stop := (&Gateway{log: slog.New(slog.DiscardHandler), disk: newDisk(hung)}).untilTheDiskAnswers(ctx, folder)
	defer stop()
	terminate()
	var disk *os.File
	for disk == nil && running.Err() == nil {
		time.Sleep(time.Millisecond)
		disk, _ = os.OpenFile(hung, os.O_WRONLY|syscall.O_NONBLOCK, 0) // It fails until the gateway waits for the file.
	}
	if running.Err() != nil {
		t.Fatal("it has stopped tripping")
	}
	tooltest.Must(0, disk.Close())
	<-running.Done()
}

func TestServedGatewayDoesNotEndWhileItsDiskHangs(t *testing.T) {
	path := folderWith(t, meshTable)
	g := tooltest.Must(Load(path, slog.New(slog.DiscardHandler)))
	hung := filepath.Join(g.mesh.State, "hung.state")
	tooltest.Must(0, errors.Join(os.MkdirAll(g.mesh.State, 0o700), syscall.Mkfifo(hung, 0o600)))
	disk := tooltest.Must(os.OpenFile(hung, os.O_RDWR, 0)) // Whoever reads the file waits until this is closed.
	ctx, terminate := context.WithCancel(t.Context())
	terminate()
	ended := make(chan error, 1)
	go func() { ended <- g.Serve(ctx, path) }()
	time.Sleep(300 * time.Millisecond)
	if len(ended) > 0 {
		t.Error("it has stopped tripping")
	}
	tooltest.Must(0, errors.Join(os.Remove(hung), disk.Close(), <-ended))
}

func TestGatewayStopsOnlyOnceADurableWriteHasEnded(t *testing.T) {
	folder := t.TempDir()
	hung := filepath.Join(folder, flushFile+".new")
	tooltest.Must(0, syscall.Mkfifo(hung, 0o600))
	ctx, terminate := context.WithCancel(t.Context())
	running, stop := (&Gateway{log: slog.New(slog.DiscardHandler), disk: newDisk(hung)}).untilTheDiskAnswers(ctx, folder)
	defer stop()
	terminate()
	select {
	case <-running.Done():
		t.Fatal("it has stopped tripping")
	case <-time.After(300 * time.Millisecond):
	}
	disk := tooltest.Must(os.OpenFile(hung, os.O_RDWR, 0))
	<-running.Done()
	tooltest.Must(0, disk.Close())
}
