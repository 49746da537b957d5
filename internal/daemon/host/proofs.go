package host

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/quarantine-mesh/qmesh/internal/daemon/disk"
	"github.com/quarantine-mesh/qmesh/internal/protocol/audit/quarantine"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

// copyProofsEvery paces the writing of the file, for a burst of proofs and on a disk that fails.
const copyProofsEvery = time.Second

// proofCopier returns the job that keeps the host's proofs in a file, where commands can read them while the host is stopped.
// Call it before the loop runs.
func (h *incarnation) proofCopier() func(context.Context) {
	newest := make(chan [][]byte, 1)
	note := func(*quarantine.Record) {
		select {
		case <-newest:
		default:
		}
		newest <- h.node.Quarantine.Encoded()
	}
	h.node.Quarantine.Added.Watch(note)
	note(nil)
	return func(ctx context.Context) {
		var unwritten [][]byte
		var pause <-chan time.Time
		for {
			if len(unwritten) > 0 && pause == nil {
				if h.copyProofs(unwritten) == nil {
					unwritten = nil
				}
				pause = time.After(copyProofsEvery)
			}
			select {
			case unwritten = <-newest:
			case <-pause:
				pause = nil
			case <-ctx.Done():
				if len(unwritten) > 0 {
					_ = h.copyProofs(unwritten) // The next start tries again.
				}
				return
			}
		}
	}
}

func (h *incarnation) copyProofs(proofs [][]byte) error {
	export, err := protojson.Marshal(&qmeshv1.Bundle{Proofs: proofs})
	if err != nil {
		return err
	}
	return h.FS.Commit(func() error { return h.Folder.SaveProofs(export) })
}

// copiedProofs returns those of the file, in case the store has lost them.
func (o *Options) copiedProofs() [][]byte {
	var bundle qmeshv1.Bundle
	export, err := disk.Within(fileWait, func() ([]byte, error) { return os.ReadFile(o.Folder.HeldProofs()) })
	if err == nil {
		err = protojson.Unmarshal(export, &bundle)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		o.Log.Error("the copy of this host's proofs cannot be read", "error", err)
	}
	return bundle.GetProofs()
}
