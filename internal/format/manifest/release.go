package manifest

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

const (
	maxBuilds = 16
	// maxExtension bounds what later formats may add to the header.
	maxExtension = 16 << 10
)

// Switch says which release all hosts run before a time, and which from then on. Both may be the same.
// The zero value holds hosts to none.
type Switch struct {
	From, To Release
	At       time.Time // To the second.
	// Format is the newest in which hosts may store anything. No later manifest lowers it.
	Format uint64
}

// Release is one version of the host's program.
type Release struct {
	Name string
	// Reads is the newest stored format that it can read. A way back has 0 for the release that it leaves.
	Reads uint64
	// Builds are in the order of their architectures.
	Builds []Build
}

// Build is a release's binary for one architecture, by Go's name for that, such as "arm64".
type Build struct {
	Architecture string
	SHA256       keys.Hash
}

// folderName matches what is safe as one element of a path.
var folderName = regexp.MustCompile(`^[0-9A-Za-z][0-9A-Za-z._+~-]{0,63}$`)

// IsReleaseName reports whether a release may have this name.
func IsReleaseName(name string) bool { return folderName.MatchString(name) }

// Same reports whether two releases have one name and the same binaries.
func (r *Release) Same(other *Release) bool {
	return r.Name == other.Name && slices.Equal(r.Builds, other.Builds)
}

// Named reports whether hosts are held to a release at all.
func (s *Switch) Named() bool { return s.To.Name != "" }

// Moves reports whether hosts change their release.
func (s *Switch) Moves() bool { return !s.From.Same(&s.To) }

// CanGoBack reports whether the release that hosts leave can read all that they store afterwards.
func (s *Switch) CanGoBack() bool { return s.Moves() && s.From.Reads >= s.Format }

// Supported refuses a switch from or to version 6 or older, which are those that cannot read lines.
// They know no directives, and would forget who has been convicted by a docket.
func (s *Switch) Supported() error {
	switch {
	case s.To.Reads < LinesStoredFormat:
		return fmt.Errorf("release %q is of version 6 or older, and this version switches only to 7 or later: it would forget which feeders are spared or opened by name, "+
			"every stand-down, and some proofs against quarantined hosts. Go back to version 7 first, and then follow its manual", s.To.Name)
	case s.From.Reads < LinesStoredFormat && !s.IsWayBack():
		return fmt.Errorf("release %q is of version 6 or older, and this version takes over only from 7 or later: go to version 7 first, with its commands and its manual", s.From.Name)
	}
	return nil
}

// Reverses reports whether the switch is the opposite of another.
func (s *Switch) Reverses(last *Switch) bool {
	return s.Moves() && s.From.Same(&last.To) && s.To.Same(&last.From)
}

// Undoes reports whether the switch takes hosts back from the last one. Version 5 marked no way back.
func (s *Switch) Undoes(last *Switch) bool {
	return s.Reverses(last) && (s.IsWayBack() || last.CanGoBack())
}

// MarkWayBack bars hosts from falling back to the release that the switch leaves, in terms that version 5 obeys too.
func (s *Switch) MarkWayBack() { s.From.Reads = 0 }

// IsWayBack reports whether the switch is so marked.
func (s *Switch) IsWayBack() bool { return s.Moves() && s.From.Name != "" && s.From.Reads == 0 }

// ID tells switches apart. It covers nothing that a later format adds, so every release works out the same.
func (s *Switch) ID() keys.Hash { return keys.Sum(s.encode()) }

func (s *Switch) encode() (w wire.Writer) {
	if w.Bool(s.Named()); !s.Named() {
		return w
	}
	for _, r := range []*Release{&s.From, &s.To} {
		w.Text(r.Name)
		w.Uint(r.Reads)
		wire.PutList(&w, r.Builds, func(w *wire.Writer, build Build) {
			w.Text(build.Architecture)
			w.Raw(build.SHA256[:])
		})
	}
	w.Int(s.At.Unix())
	w.Uint(s.Format)
	return w
}

// putExtension ends the frozen header. A later format may append to the extension, and readers pass over what they do not know.
func (b *Body) putExtension(w *wire.Writer) { w.Bytes(b.Switch.encode()) }

func (b *Body) readExtension(head *wire.Reader) {
	r := wire.NewReader(head.Bytes(maxExtension))
	if r.Bool() {
		b.Switch = Switch{readRelease(r), readRelease(r), time.Unix(r.Int(), 0).UTC(), r.Uint()}
	}
	if b.Settings.Version > Version {
		r.Rest()
	}
	if err := r.Finish(); err != nil {
		head.Fail("the release: %v", err)
	}
}

func readRelease(r *wire.Reader) Release {
	return Release{r.Text(MaxName), r.Uint(), wire.List(r, maxBuilds, func(r *wire.Reader) Build { return Build{r.Text(MaxName), readHash(r)} })}
}

func (s *Switch) validate() error {
	switch {
	case !s.Named() && (s.Moves() || !s.At.IsZero() || s.Format != 0):
		return errors.New("the release has no name")
	case !s.Named():
		return nil
	case s.To.Reads < s.Format:
		return fmt.Errorf("release %q reads stored formats up to %d, and format %d is final: there is no way back to it", s.To.Name, s.To.Reads, s.Format)
	}
	return cmp.Or(s.From.validate(), s.To.validate())
}

func (s *Switch) follows(last *Switch) error {
	switch {
	case last.Named() && !s.Named():
		return errors.New("once a manifest has named a release, each later one names one")
	case s.Format < last.Format:
		return fmt.Errorf("stored format %d is final, and cannot be lowered to %d", last.Format, s.Format)
	}
	return nil
}

func (r *Release) validate() error {
	if !IsReleaseName(r.Name) {
		return fmt.Errorf("release %q: a name is up to 64 ASCII letters, digits and any of ._+~-, and begins with a letter or digit", r.Name)
	}
	if len(r.Builds) == 0 || len(r.Builds) > maxBuilds {
		return fmt.Errorf("release %q needs 1 to %d builds", r.Name, maxBuilds)
	}
	for i, build := range r.Builds {
		if !folderName.MatchString(build.Architecture) || (i > 0 && build.Architecture <= r.Builds[i-1].Architecture) {
			return fmt.Errorf("release %q: architecture %q is misspelt, repeated or out of order", r.Name, build.Architecture)
		}
	}
	return nil
}

// String says what hosts run, and whether they can go back.
func (s Switch) String() string {
	if !s.Moves() {
		return fmt.Sprintf("stay on release %q, and store formats up to %d", s.To.Name, s.Format)
	}
	way := "the next manifest can go back"
	if s.IsWayBack() {
		way = "which undoes the last switch, and no host returns by itself"
	} else if !s.CanGoBack() {
		way = "FINAL, with no way back, even if the build fails"
	}
	return fmt.Sprintf("switch from release %q to %q at %s, %s", s.From.Name, s.To.Name, s.At.UTC().Format(time.RFC3339), way)
}

func (s *Switch) facts() (lines []string) {
	if !s.Named() {
		return nil
	}
	releases := []Release{s.To}
	if s.Moves() {
		releases = append(releases, s.From)
	}
	lines = append(lines, "hosts "+s.String())
	for _, r := range releases {
		for _, build := range r.Builds {
			line := fmt.Sprintf("release %q: SHA-256 %v on %s", r.Name, build.SHA256, build.Architecture)
			if r.Reads > 0 {
				line += fmt.Sprintf(", for formats up to %d", r.Reads)
			}
			lines = append(lines, line)
		}
	}
	return lines
}
