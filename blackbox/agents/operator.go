package agents

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quarantine-mesh/qmesh/blackbox/record"
	"github.com/quarantine-mesh/qmesh/blackbox/site"
	"github.com/quarantine-mesh/qmesh/verify"
)

const (
	// publishers is how many machines get each manifest from the operator, so that no fault takes all of its copies.
	publishers = 2
	pruneEvery = 8 * time.Second
	// pruners is how many hosts the operator prunes at once.
	pruners = 8
)

func (l *Load) failed(err error) {
	l.note(func(r *record.Record) { r.Errors = append(r.Errors, "the operator: "+err.Error()) })
}

// changeManifests signs each of the site's changes at its time, whatever faults there are, and publishes it.
func (l *Load) changeManifests() {
	began, honest, dice := l.now(), l.honest(), l.site.Dice("publish")
	for n, change := range l.site.Changes {
		if !sleep(l.working, began+change.After-l.now()) {
			return
		}
		manifest, signed := uint64(n+2), l.now()
		if err := l.office.Sign(l.site, manifest); err != nil {
			l.failed(err)
			return
		}
		for machines := map[int]bool{}; len(machines) < publishers && sleep(l.working, 100*time.Millisecond); {
			h := honest[dice.IntN(len(honest))]
			ctx, cancel := context.WithTimeout(l.working, callLimit)
			err := l.office.Publish(ctx, h.Host, manifest)
			cancel()
			if err == nil { // A host that is down, or lacks the manifest before, cannot take it.
				machines[h.Machine] = true
				l.note(func(r *record.Record) {
					r.Published = append(r.Published, record.Publication{Manifest: manifest, Host: h.index, Signed: signed, Answered: l.now()})
				})
			}
		}
	}
}

// archiveAndPrune ignores the commands' failures, which faults explain. The judge wants to see their effects.
// It stops at the end of the span, so that hosts whose disks are replaced later are not shown the archive again.
func (l *Load) archiveAndPrune() {
	a, dice := l.site.Authority(site.Pruned), l.site.Dice("archive")
	voters := slices.DeleteFunc(l.honest(), func(h *host) bool { return !slices.Contains(a.Voters, h.index) })
	for end := l.now() + l.site.Span; l.now()+pruneEvery < end && sleep(l.working, pruneEvery); {
		ctx, cancel := context.WithTimeout(l.listening, 2*callLimit)
		_ = l.office.Archive(ctx, voters[dice.IntN(len(voters))].Host)
		cancel()
		var group errgroup.Group
		group.SetLimit(pruners)
		began := l.now()
		for _, h := range voters {
			group.Go(func() error {
				ctx, cancel := context.WithTimeout(l.listening, callLimit)
				defer cancel()
				return l.office.Prune(ctx, h.Host)
			})
		}
		_ = group.Wait()
		l.note(func(r *record.Record) { r.Prunes = append(r.Prunes, record.Interval{From: began, To: l.now()}) })
	}
	if err := filepath.WalkDir(l.office.Path(site.ArchiveFolder), l.addArchiveFile); err != nil {
		l.failed(err)
	}
}

func (l *Load) addArchiveFile(path string, entry fs.DirEntry, err error) error {
	if err != nil || entry.IsDir() || filepath.Ext(path) != ".json" {
		return err
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	bundle, err := verify.ReadBundle(file)
	l.note(func(r *record.Record) {
		r.Archive.Below = max(r.Archive.Below, bundle.GetCovers().GetBelowSlot())
		for _, outcome := range bundle.GetOutcomes() {
			r.Archive.Outcomes = append(r.Archive.Outcomes, l.keep(outcome))
		}
	})
	return errors.Join(err, file.Close())
}
