package launch

import (
	"cmp"
	"crypto/sha256"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/quarantine-mesh/qmesh/internal/daemon/release"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/upgrade"
)

// ownProgram is the running binary, even after its file has been replaced.
const ownProgram = "/proc/self/exe"

// place is where a binary of some release may lie.
type place struct{ Name, Path string }

// depot is the binaries that a machine holds: each file in a release's folder, and the launcher's own.
type depot struct {
	dir      string
	launcher place
	// hashes spares Stock the reading of files that have not changed. Nothing is run on its word.
	hashes sync.Map
}

// version changes whenever a file's content may have.
type version struct {
	path    string
	inode   uint64
	changed syscall.Timespec
}

// places has the newest first.
func (d *depot) places() (all []place) {
	paths, _ := fs.Glob(os.DirFS(d.dir), "*/*") // The pattern is sound.
	staged := map[string]int64{}
	for _, path := range paths {
		at := place{filepath.Dir(path), filepath.Join(d.dir, path)}
		if info, err := os.Stat(at.Path); err == nil && manifest.IsReleaseName(at.Name) {
			all, staged[at.Path] = append(all, at), info.Sys().(*syscall.Stat_t).Ctim.Nano()
		}
	}
	slices.SortStableFunc(all, func(a, b place) int { return cmp.Compare(staged[b.Path], staged[a.Path]) })
	return append(all, d.launcher)
}

// openProgram returns nil for anything but a plain file that this user may execute where it lies.
func openProgram(path string) (*os.File, version) {
	file, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return nil, version{}
	}
	info, err := file.Stat()
	if err != nil || !info.Mode().IsRegular() || unix.Access(path, unix.X_OK) != nil {
		_ = file.Close() // It was only read.
		return nil, version{}
	}
	stat := info.Sys().(*syscall.Stat_t)
	return file, version{path, stat.Ino, stat.Ctim}
}

func sum(file *os.File) (keys.Hash, error) {
	hash := sha256.New()
	_, err := io.Copy(hash, file)
	return keys.Hash(hash.Sum(nil)), err
}

func (d *depot) identify(at place) (upgrade.Binary, bool) {
	file, v := openProgram(at.Path)
	if file == nil {
		return upgrade.Binary{}, false
	}
	defer func() { _ = file.Close() }() // It was only read.
	if known, ok := d.hashes.Load(v); ok {
		return upgrade.Binary{Name: at.Name, SHA256: known.(keys.Hash)}, true
	}
	hash, err := sum(file)
	if err == nil {
		d.hashes.Store(v, hash)
	}
	return upgrade.Binary{Name: at.Name, SHA256: hash}, err == nil
}

// Stock implements upgrade.Machine.
func (d *depot) Stock() upgrade.Stock {
	stock := upgrade.Stock{Architecture: runtime.GOARCH}
	running, known := d.identify(place{release.Version(), ownProgram})
	if !known { // A host that cannot tell what it runs has nothing to switch to.
		return stock
	}
	stock.Running = running
	for _, at := range d.places() {
		if binary, ok := d.identify(at); ok && !slices.Contains(stock.Staged, binary) {
			stock.Staged = append(stock.Staged, binary)
		}
	}
	return stock
}

// open returns the file whose bytes it has just found to be a release's, or nil. That very file is then run, whatever becomes of its name.
func (d *depot) open(r *manifest.Release) *os.File {
	places := d.places()
	for _, named := range []bool{true, false} {
		for _, at := range places {
			if (at.Name == r.Name) != named {
				continue
			}
			if file, _ := openProgram(at.Path); file != nil {
				if hash, err := sum(file); err == nil && slices.Contains(r.Builds, manifest.Build{Architecture: runtime.GOARCH, SHA256: hash}) {
					return file
				}
				_ = file.Close() // It was only read.
			}
		}
	}
	return nil
}
