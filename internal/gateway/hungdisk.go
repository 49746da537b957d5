package gateway

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/daemon/durable"
)

const (
	// folderWait is how long a start waits for the state's folder.
	folderWait = 5 * time.Second
	// flushFile is written and removed before a stop.
	flushFile = "flush"
	// theStart stands among a disk's writers for a start that it has not answered.
	theStart = "start"
)

var errHungDisk = errors.New("the state's folder has not answered since the start")

// Serve is Run for the gateway of a file, and sheds even if its disk hangs at the start. It then runs as one with no folder does,
// which trips, pages and closes nothing. Once the disk answers it starts anew, with its state.
func (g *Gateway) Serve(ctx context.Context, path string) error {
	folder := g.mesh.State
	ctx, stop := g.untilTheDiskAnswers(ctx, folder)
	defer stop()
	hanging, answer := context.WithCancel(ctx)
	defer answer()
	go func() {
		visit(folder)
		answer()
	}()
	select {
	case <-hanging.Done():
		if ctx.Err() != nil {
			return nil
		}
		return g.Run(ctx)
	case <-time.After(folderWait):
	}
	stopgap, err := Load(path, g.log)
	if err != nil {
		return err
	}
	g.log.Error("the disk hangs, so the gateway only trips until it answers", "folder", folder)
	stopgap.mesh.State = filepath.Join(os.DevNull, "hung disk") // Each use of it fails at once.
	stopgap.disk = newHungDisk(stopgap.mesh.statePath())
	if err := stopgap.Run(hanging); err != nil || ctx.Err() != nil {
		return err
	}
	g.renewStamp() // The state lacks the trips that have left meanwhile, so it must not pass for the last.
	return g.Run(ctx)
}

func newHungDisk(path string) *disk {
	d := newDisk(path)
	d.replace = func([]byte) error { return errHungDisk }
	d.note(theStart, errHungDisk)
	return d
}

// untilTheDiskAnswers puts off a stop. A process cannot end while its disk hangs, and no other can take its place, so it goes on tripping.
func (g *Gateway) untilTheDiskAnswers(ctx context.Context, folder string) (context.Context, context.CancelFunc) {
	running, stop := context.WithCancel(context.WithoutCancel(ctx))
	go func() {
		select {
		case <-ctx.Done():
			slow := time.AfterFunc(slowSave, func() {
				g.log.Error("the disk hangs, so the gateway cannot stop, and trips until it answers", "folder", folder)
			})
			visit(folder)
			flush(folder)
			g.disk.awaitWrite()
			slow.Stop()
			stop()
		case <-running.Done():
		}
	}()
	return running, stop
}

// flush waits for the device, as the last save will. The system's cache can answer a visit without it.
func flush(folder string) {
	path := filepath.Join(folder, flushFile)
	if durable.Replace(path, []byte{0}) != nil {
		path += ".new"
	}
	_ = os.Remove(path)
}

// visit reads and writes in a folder as a start does. It only shows whether that ends: the start reports the errors.
func visit(folder string) {
	entries, _ := os.ReadDir(folder)
	for _, entry := range entries {
		if name := entry.Name(); strings.HasSuffix(name, ".state") || name == oldStateFile || name == stampFile || name == permitsFile {
			_, _ = os.ReadFile(filepath.Join(folder, name))
		}
	}
	_ = (&disk{folder: folder}).try()
}
