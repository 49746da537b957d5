package archive

import (
	"context"
	"fmt"
	"maps"
	"net/url"
	"path/filepath"
	"regexp"
	"slices"

	"connectrpc.com/connect"

	"github.com/quarantine-mesh/qmesh/internal/format/archiveindex"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

var signedIndexName = regexp.MustCompile(`^index-[0-9]{8}-.*\.json$`)

// signedIndexes returns the paths of a folder's signed indexes, oldest first.
func signedIndexes(dir string) ([]string, error) {
	paths, err := Files(dir)
	return slices.DeleteFunc(paths, func(path string) bool { return !signedIndexName.MatchString(filepath.Base(path)) }), err
}

// follow begins the index that comes after another, which may be nil.
func follow(last *qmeshv1.ArchiveIndex) *qmeshv1.ArchiveIndex {
	next := &qmeshv1.ArchiveIndex{Number: last.GetNumber() + 1, Rounds: slices.Clone(last.GetRounds()), Stranded: slices.Clone(last.GetStranded())}
	if last != nil {
		digest := archiveindex.Digest(last)
		next.Previous = digest[:]
	}
	return next
}

// loadIndex goes on from the newest index, and lists the files that it does not: those
// of an earlier release, of a run that was cut short, or of another folder that was copied in.
func (w *Writer) loadIndex() error {
	paths, err := signedIndexes(w.dir)
	var last *qmeshv1.Bundle
	if len(paths) > 0 {
		last, err = Read(paths[len(paths)-1])
	}
	if err != nil {
		return err
	}
	w.index = follow(last.GetIndex())
	series, err := roundFiles(w.dir)
	for _, name := range slices.Sorted(maps.Keys(series)) {
		for _, file := range series[name] {
			holds := func(r *qmeshv1.SlotRange) bool {
				return prefix(r.GetAuthority()) == name && r.GetFromSlot() <= file.from && file.from < r.GetBelowSlot()
			}
			if slices.ContainsFunc(last.GetIndex().GetRounds(), holds) && !slices.ContainsFunc(last.GetIndex().GetStranded(), holds) {
				continue
			}
			bundle, err := Read(file.path)
			if err != nil {
				return err
			}
			w.list(bundle)
		}
	}
	return err
}

// list adds a file of rounds to the next index.
func (w *Writer) list(bundle *qmeshv1.Bundle) {
	covers, digest := bundle.GetCovers(), archiveindex.FileDigest(bundle)
	w.index.Files = append(w.index.Files, &qmeshv1.ArchivedFile{Covers: covers, Digest: digest[:]})
	all := &qmeshv1.SlotRange{Authority: covers.GetAuthority(), FromSlot: covers.GetFromSlot(), BelowSlot: covers.GetBelowSlot()}
	w.index.Rounds = slices.DeleteFunc(w.index.Rounds, func(r *qmeshv1.SlotRange) bool {
		if r.GetAuthority() == all.GetAuthority() {
			all.FromSlot, all.BelowSlot = min(all.FromSlot, r.GetFromSlot()), max(all.BelowSlot, r.GetBelowSlot())
		}
		return r.GetAuthority() == all.GetAuthority()
	})
	w.index.Rounds = append(w.index.Rounds, all)
	w.index.Stranded = without(w.index.Stranded, covers)
}

// without returns some ranges less the slots of another.
func without(ranges []*qmeshv1.SlotRange, hole *qmeshv1.SlotRange) (rest []*qmeshv1.SlotRange) {
	for _, r := range ranges {
		if r.GetAuthority() != hole.GetAuthority() {
			rest = append(rest, r)
			continue
		}
		rest = append(rest,
			&qmeshv1.SlotRange{Authority: r.GetAuthority(), FromSlot: r.GetFromSlot(), BelowSlot: min(r.GetBelowSlot(), hole.GetFromSlot())},
			&qmeshv1.SlotRange{Authority: r.GetAuthority(), FromSlot: max(r.GetFromSlot(), hole.GetBelowSlot()), BelowSlot: r.GetBelowSlot()})
	}
	return slices.DeleteFunc(rest, func(r *qmeshv1.SlotRange) bool { return r.GetFromSlot() >= r.GetBelowSlot() })
}

// Finish archives the host's proofs and twin alarms that the archive lacks, and returns how many the host holds. Then it has
// the host sign an index, so that whoever checks the archive can name what has been lost or changed since.
func (w *Writer) Finish(ctx context.Context) (int, error) {
	events, err := w.host.Poll(ctx, connect.NewRequest(&qmeshv1.FollowRequest{Alarms: true}))
	if err != nil {
		return 0, err
	}
	paths, err := Files(w.dir)
	if err != nil {
		return 0, err
	}
	for _, alarm := range events.Msg.GetAlarms() {
		if alarm.GetKind() == qmeshv1.Alarm_KIND_TWIN {
			w.index.Twins = append(w.index.Twins, alarm.GetHost())
		} else {
			w.index.Proofs = append(w.index.Proofs, alarm.GetHost())
		}
		name := fmt.Sprintf("alarm-%.64s-%.16s", url.QueryEscape(alarm.GetHost()), keys.Sum([]byte(alarm.GetExplanation())).String())
		if slices.Contains(paths, filepath.Join(w.dir, name+suffix)) {
			continue
		}
		bundle := &qmeshv1.Bundle{}
		bundle.AddAlarm(alarm)
		if err := w.save(ctx, name, bundle); err != nil {
			return 0, err
		}
	}
	return len(events.Msg.GetAlarms()), w.saveIndex(ctx)
}

func (w *Writer) saveIndex(ctx context.Context) error {
	digest := archiveindex.Digest(w.index)
	signed, err := w.admin.SignArchiveIndex(ctx, connect.NewRequest(&qmeshv1.SignArchiveIndexRequest{Digest: digest[:]}))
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
