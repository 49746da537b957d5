// Package incident reports what one host did, from evidence that has been verified.
package incident

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/operator/archive"
	"github.com/quarantine-mesh/qmesh/verify"
)

// Inquiry says what to report on.
type Inquiry struct {
	Host string
	// Source says in words where the evidence comes from.
	Source string
	archive.Dossier
	// Rounds has the dates and the trust, and Read has it read its source.
	Rounds *archive.Decisions
	Read   func() error
	// Checked counts the rounds as they are verified.
	Checked atomic.Int64
}

// Report is all but the decisions, of which there may be millions.
type Report struct {
	Host    string    `json:"host"`
	Network string    `json:"network"`
	Source  string    `json:"source"`
	Since   time.Time `json:"since"`
	Until   time.Time `json:"until,omitzero"`
	// Lacks names what the report may be missing.
	Lacks  []string        `json:"lacks"`
	Alarms []*verify.Alarm `json:"alarms"`
	Figures
	Authorities []*Authority `json:"authorities"`
	Neighbours  []string     `json:"neighbours"`
	// Dependants reached the largest part of the mesh only through the host, under some manifest of those dates.
	Dependants []string `json:"dependants"`
	Timeline   []Event  `json:"timeline"`

	// accomplices are the keys of the other hosts that are proved guilty.
	accomplices []string
}

// Event is one line of the timeline. Its Basis is "verified" if signatures show it, and "claimed" if it is one host's word.
type Event struct {
	At    time.Time `json:"at"`
	Basis string    `json:"basis"`
	What  string    `json:"what"`
}

func (r *Report) note(at time.Time, format string, args ...any) {
	r.Timeline = append(r.Timeline, Event{at.UTC(), "verified", fmt.Sprintf(format, args...)})
}

// Write makes a folder, which appears whole or not at all.
func (q *Inquiry) Write(ctx context.Context, dir string) (*Report, error) {
	if _, err := os.Lstat(dir); !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s exists: name another folder with --out", dir)
	}
	r, err := q.begin()
	if err != nil {
		return nil, err
	}
	work, err := os.MkdirTemp(filepath.Dir(filepath.Clean(dir)), ".incident-")
	if err != nil {
		return nil, fmt.Errorf("cannot make %s: %w; name another folder with --out", dir, errors.Unwrap(err))
	}
	defer func() { _ = os.RemoveAll(work) }() // Already gone after the rename.
	f, err := newFolder(work)
	if err != nil {
		return nil, err
	}
	defer f.close()
	if err := q.readRounds(ctx, r, f); err != nil {
		return nil, err
	}
	slices.SortStableFunc(r.Timeline, func(a, b Event) int { return a.At.Compare(b.At) })
	if err := f.finish(r, q.Bundle); err != nil {
		return nil, err
	}
	return r, os.Rename(work, dir)
}

// begin reports all that needs no round.
func (q *Inquiry) begin() (*Report, error) {
	network, err := q.Rounds.Open(q.Bundle.GetManifests())
	if err != nil {
		return nil, err
	}
	checked, err := network.Bundle(q.Bundle)
	if err != nil {
		return nil, err
	}
	chain, err := manifest.NewChain(keys.Standard, q.Bundle.GetManifests()...)
	if err != nil {
		return nil, err
	}
	host, known := chain.Latest().HostByName(q.Host)
	if !known {
		return nil, fmt.Errorf("manifest %d has no host %q", chain.Latest().Number, q.Host)
	}
	r := &Report{
		Host: q.Host, Network: network.Identity(), Source: q.Source, Alarms: checked.Alarms,
		Since: q.Rounds.From.UTC(), Until: slices.MinFunc([]time.Time{q.Rounds.To, q.Taken}, time.Time.Compare).UTC(),
		Lacks: append([]string{}, q.Lacks...), Authorities: []*Authority{}, Neighbours: []string{}, Dependants: []string{}, Timeline: []Event{},
	}
	if len(r.Alarms) > 0 {
		r.accomplices = slices.Collect(maps.Keys(q.Convicted))
	}
	r.dateOffences(chain, q.Bundle.GetProofs())
	if !q.Accused.IsZero() {
		r.Timeline = append(r.Timeline, Event{q.Accused.UTC(), "claimed", fmt.Sprintf("By now, %s holds evidence against it.", q.Source)})
		if len(r.Alarms) == 0 {
			r.Lacks = append(r.Lacks, "the evidence that "+q.Source+" once held against the host")
		}
	}
	r.readManifests(chain, host, q.Rounds.To, q.Convicted)
	q.Rounds.Skips = func(a *manifest.Authority) bool { return hadNoPart(chain, host, a) }
	return r, nil
}

func (q *Inquiry) readRounds(ctx context.Context, r *Report, f *folder) error {
	open := q.Rounds.Open
	q.Rounds.Open = func(manifests [][]byte) (*verify.Network, error) {
		network, err := open(manifests)
		if err == nil {
			network.OnOutcome = func(o *verify.Outcome) {
				q.Checked.Add(1)
				o.Ballots, o.Silent = nil, nil // A whole file's outcomes are held at once, and these are most of each.
			}
		}
		return network, err
	}
	q.Rounds.Visit = func(round archive.Round) error {
		if d := r.count(round.Outcome); d != nil && ctx.Err() == nil {
			return f.add(d, round)
		}
		return ctx.Err()
	}
	if err := q.Read(); err != nil {
		return err
	}
	for _, lack := range q.Rounds.Lacks {
		r.Lacks = append(r.Lacks, "rounds of "+lack)
	}
	for _, a := range r.Authorities {
		a.tell(r)
	}
	return nil
}
