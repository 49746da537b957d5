package archive

import (
	"context"
	"fmt"
	"net/url"
	"path/filepath"
	"slices"

	"connectrpc.com/connect"

	"github.com/quarantine-mesh/qmesh/internal/format/archivedir"
	"github.com/quarantine-mesh/qmesh/internal/format/archiveindex"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

// follow begins the index that comes after another, which may be nil.
func follow(last *qmeshv1.ArchiveIndex) *qmeshv1.ArchiveIndex {
	next := &qmeshv1.ArchiveIndex{
		Number: last.GetNumber() + 1, Rounds: slices.Clone(last.GetRounds()),
		Stranded: slices.Clone(last.GetStranded()), Missing: slices.Clone(last.GetMissing()), Unused: slices.Clone(last.GetUnused()),
	}
	if last != nil {
		digest := archiveindex.Digest(last)
		next.Previous = digest[:]
	}
	return next
}

// list adds a file of rounds to the next index.
func (w *Writer) list(bundle *qmeshv1.Bundle) {
	covers, digest := bundle.GetCovers(), archiveindex.FileDigest(bundle)
	file := &qmeshv1.ArchivedFile{Covers: covers, Digest: digest[:]}
	w.index.Files, w.listed[w.path(covers)] = append(w.index.Files, file), file
	if archiveindex.Late(covers) {
		w.index.Missing = archiveindex.Without(w.index.Missing, archiveindex.Slots(covers))
		return
	}
	w.extend(covers)
	w.index.Stranded = archiveindex.Without(w.index.Stranded, covers)
}

// extend makes the next index's range for an authority reach over a file's.
func (w *Writer) extend(covers *qmeshv1.SlotRange) {
	all := archiveindex.Slots(covers)
	w.index.Rounds = slices.DeleteFunc(w.index.Rounds, func(r *qmeshv1.SlotRange) bool {
		if r.GetAuthority() == all.GetAuthority() {
			all.FromSlot, all.BelowSlot = min(all.FromSlot, r.GetFromSlot()), max(all.BelowSlot, r.GetBelowSlot())
		}
		return r.GetAuthority() == all.GetAuthority()
	})
	w.index.Rounds = append(w.index.Rounds, all)
}

// Finish archives the host's proofs and twin alarms that the archive lacks, and returns how many the host holds. Then it has
// the host sign an index, so that whoever checks the archive can name what has been lost or changed since.
func (w *Writer) Finish(ctx context.Context, hearing Hearing) (int, error) {
	events, err := w.host.Agent.Poll(ctx, connect.NewRequest(&qmeshv1.FollowRequest{Alarms: true}))
	if err != nil {
		return 0, err
	}
	paths, err := archivedir.Files(w.dir)
	if err != nil {
		return 0, err
	}
	for _, alarm := range events.Msg.GetAlarms() {
		identity := []byte(alarm.GetKey()) // One proof against a key is enough, and hosts may hold different ones.
		if alarm.GetKind() == qmeshv1.Alarm_KIND_TWIN {
			w.index.Twins, identity = append(w.index.Twins, alarm.GetHost()), alarm.GetEvidence()
		} else {
			w.index.Proofs = append(w.index.Proofs, alarm.GetHost())
		}
		name := fmt.Sprintf("alarm-%.64s-%.16s", url.QueryEscape(alarm.GetHost()), keys.Sum(identity).String())
		if slices.Contains(paths, filepath.Join(w.dir, name+archivedir.Suffix)) {
			continue
		}
		bundle := &qmeshv1.Bundle{}
		bundle.AddAlarm(alarm)
		if err := w.save(ctx, name, bundle); err != nil {
			return 0, err
		}
	}
	if err := hearing.addTo(w.index); err != nil {
		return 0, err
	}
	return len(events.Msg.GetAlarms()), w.saveIndex(ctx)
}

func (w *Writer) saveIndex(ctx context.Context) error {
	digest := archiveindex.Digest(w.index)
	signed, err := w.host.Admin.SignArchiveIndex(ctx, connect.NewRequest(&qmeshv1.SignArchiveIndexRequest{Digest: digest[:]}))
	if err != nil {
		return err
	}
	w.index.Signature = signed.Msg.GetSignature()
	if err := w.save(ctx, fmt.Sprintf("index-%08d-%.16s", w.index.GetNumber(), digest.String()), &qmeshv1.Bundle{Index: w.index}); err != nil {
		return err
	}
	complete := w.index.GetComplete()
	w.index = follow(w.index)
	w.index.Complete = complete
	return nil
}
