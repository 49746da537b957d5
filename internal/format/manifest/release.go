package manifest

import (
	"errors"
	"fmt"
	"regexp"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

const (
	maxBuilds = 16
	// maxExtension bounds what later formats may add to the header.
	maxExtension = 16 << 10
)

// Release names the build that all hosts run from a time on. The zero value names none.
type Release struct {
	Name string
	From time.Time // To the second.
	// Final says that hosts may store what the release before it cannot read, so there is no way back.
	Final bool
	// Builds are in the order of their architectures.
	Builds []Build
}

// Build is a release's binary for one architecture, such as "arm64".
type Build struct {
	Architecture string
	SHA256       keys.Hash
}

// folderName matches what is safe as one element of a path.
var folderName = regexp.MustCompile(`^[0-9A-Za-z][0-9A-Za-z._+~-]{0,63}$`)

// putExtension ends the frozen header. A later format may append to the extension, and readers pass over what they do not know.
func (b *Body) putExtension(w *wire.Writer) {
	var extension wire.Writer
	extension.Text(b.Release.Name)
	if b.Release.Name != "" {
		extension.Int(b.Release.From.Unix())
		extension.Bool(b.Release.Final)
		wire.PutList(&extension, b.Release.Builds, func(w *wire.Writer, build Build) {
			w.Text(build.Architecture)
			w.Raw(build.SHA256[:])
		})
	}
	w.Bytes(extension)
}

func (b *Body) readExtension(head *wire.Reader) {
	r := wire.NewReader(head.Bytes(maxExtension))
	if b.Release.Name = r.Text(MaxName); b.Release.Name != "" {
		b.Release.From, b.Release.Final = time.Unix(r.Int(), 0).UTC(), r.Bool()
		b.Release.Builds = wire.List(r, maxBuilds, func(r *wire.Reader) Build { return Build{r.Text(MaxName), readHash(r)} })
	}
	if b.Settings.Version > Version {
		r.Rest()
	}
	if err := r.Finish(); err != nil {
		head.Fail("the release: %v", err)
	}
}

func (r *Release) validate() error {
	if r.Name == "" {
		if !r.From.IsZero() || r.Final || len(r.Builds) > 0 {
			return errors.New("the release has no name")
		}
		return nil
	}
	if !folderName.MatchString(r.Name) {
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

// String says when the release takes over, and whether hosts can go back.
func (r Release) String() string {
	way := "the next manifest can go back"
	if r.Final {
		way = "FINAL, with no way back"
	}
	return fmt.Sprintf("%q from %s, %s", r.Name, r.From.UTC().Format(time.RFC3339), way)
}
