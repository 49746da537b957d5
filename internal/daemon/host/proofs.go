package host

import (
	"context"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/quarantine-mesh/qmesh/internal/format/proof"
	"github.com/quarantine-mesh/qmesh/internal/protocol/audit/quarantine"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

// copyProofsEvery paces the writing of the file, for a burst of proofs and on a disk that fails.
const copyProofsEvery = time.Second

// proofCopier returns the job that keeps the host's proofs in a file, where commands can read them while the host is stopped.
// Call it before the loop runs.
func (h *incarnation) proofCopier() func(context.Context) {
	newest := make(chan []*quarantine.Record, 1)
	note := func(*quarantine.Record) {
		select {
		case <-newest:
		default:
		}
		newest <- h.node.Quarantine.Records()
	}
	h.node.Quarantine.Added.Watch(note)
	note(nil)
	return func(ctx context.Context) {
		var unwritten []*quarantine.Record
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

func (h *incarnation) copyProofs(records []*quarantine.Record) error {
	var bundle qmeshv1.Bundle
	for _, record := range records {
		bundle.Proofs = append(bundle.Proofs, proof.Encode(record.Proof))
	}
	export, err := protojson.Marshal(&bundle)
	if err != nil {
		return err
	}
	return h.FS.Commit(func() error { return h.Folder.SaveProofs(export) })
}
