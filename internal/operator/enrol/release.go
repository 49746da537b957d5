package enrol

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/daemon/settings"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
)

// releaseFile is what packaging/release writes beside the packages.
type releaseFile struct {
	Name string `toml:"name"`
	// The release can keep to any stored format from the oldest to the newest.
	OldestFormat uint64               `toml:"oldest_format"`
	NewestFormat uint64               `toml:"newest_format"`
	SHA256       map[string]keys.Hash `toml:"sha256"`
}

func readRelease(path string) (release manifest.Release, oldestFormat uint64, err error) {
	var file releaseFile
	if err := settings.Read(path, &file); err != nil {
		return release, 0, err
	}
	if file.Name == "" || len(file.SHA256) == 0 || file.OldestFormat == 0 || file.NewestFormat < file.OldestFormat {
		return release, 0, fmt.Errorf("%s lacks a release's name, formats or hashes: give the .release file that came with the packages", path)
	}
	release = manifest.Release{Name: file.Name, Reads: file.NewestFormat}
	for _, architecture := range slices.Sorted(maps.Keys(file.SHA256)) {
		release.Builds = append(release.Builds, manifest.Build{Architecture: architecture, SHA256: file.SHA256[architecture]})
	}
	return release, file.OldestFormat, nil
}

// SetSwitch replaces the last manifest's switch with one between the releases that two files describe.
// It keeps the stored format as old as both allow, so that hosts can go back if there is any way.
func SetSwitch(s *manifest.Switch, fromFile, toFile string, at time.Time) error {
	from, stored, err := readRelease(fromFile)
	if err != nil {
		return err
	}
	to, needed, err := readRelease(toFile)
	if err != nil {
		return err
	}
	*s = manifest.Switch{From: from, To: to, At: at.UTC().Truncate(time.Second), Format: max(s.Format, stored, needed)}
	return s.Supported()
}

// setRelease gives a draft its switch, and the newest format that strands no program which may still run.
func setRelease(chain *manifest.Chain, draft *manifest.Body, wanted Wanted) error {
	s := &draft.Switch
	if wanted.Switch != nil {
		first := !s.Named()
		if err := wanted.Switch(s); err != nil {
			return err
		}
		if first && draft.HoldsLines() { // The release that hosts leave has stored these manifests. Later switches inherit that.
			s.Format = max(s.Format, min(s.From.Reads, manifest.LinesStoredFormat))
		}
		if err := markWayBack(chain, s, draft.Issued); err != nil {
			return err
		}
	}
	if wanted.Final && (s.Named() || draft.HoldsLines()) {
		if err := makeFinal(s, draft.Issued); err != nil {
			return err
		}
	}
	if wanted.Final && (!s.Named() || s.Format >= manifest.LinesStoredFormat) {
		draft.Settings.Version = manifest.LinesVersion
	}
	return nil
}

// makeFinal lets the release of the last manifest's switch store its own format.
func makeFinal(s *manifest.Switch, now time.Time) error {
	switch {
	case !s.Named():
		return errors.New("no manifest has named a release that could be made final")
	case s.Moves() && now.Before(s.At):
		return fmt.Errorf("hosts switch to release %q only at %s: make it final once it has run for a while", s.To.Name, s.At.Format(time.RFC3339))
	}
	s.From, s.Format = s.To, s.To.Reads
	return nil
}

// markWayBack marks a new switch that undoes the last one. The opposite of a way back whose time has come is another try, and is left alone.
func markWayBack(chain *manifest.Chain, s *manifest.Switch, now time.Time) error {
	if chain == nil || !s.Reverses(&chain.Latest().Switch) {
		return nil
	}
	lastWentBack, err := endsOnWayBack(chain)
	if !lastWentBack || now.Before(chain.Latest().Switch.At) {
		s.MarkWayBack()
	}
	return err
}

// endsOnWayBack counts the opposite switches in a row that version 5 has left unmarked.
func endsOnWayBack(chain *manifest.Chain) (back bool, err error) {
	m := chain.Latest()
	for m.Number > 1 && !m.Switch.IsWayBack() {
		before, err := chain.At(m.Number - 1)
		switch {
		case err != nil:
			return false, err
		case m.Switch.Reverses(&before.Switch):
			back = !back
		case m.Switch.ID() != before.Switch.ID():
			return back, nil
		}
		m = before
	}
	return back != m.Switch.IsWayBack(), nil
}
