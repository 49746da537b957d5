package host

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"sync"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/daemon/config"
	"github.com/quarantine-mesh/qmesh/internal/daemon/disk"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
)

const (
	// shelfBytes bounds the files after the first that stay in memory. Most are small differences.
	shelfBytes = 16 << 20
	// fileWait is how long a host waits for one small file.
	fileWait = 5 * time.Second
)

// shelf keeps the manifests' files in memory, so that a running host does not depend on what becomes of them.
type shelf struct {
	folder config.Folder
	log    *slog.Logger

	mu    sync.Mutex
	files map[uint64][]byte
	bytes int
}

func (s *shelf) read(number uint64) (file []byte, err error) {
	s.mu.Lock()
	file = s.files[number]
	s.mu.Unlock()
	if file != nil {
		return file, nil
	}
	file, err = disk.Within(fileWait, func() ([]byte, error) { return s.folder.Shelf()(number) })
	if err != nil {
		return nil, &manifest.FileError{Number: number, Err: err}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if number == 1 {
		s.files[number] = file
	} else if s.bytes+len(file) <= shelfBytes {
		s.files[number], s.bytes = file, s.bytes+len(file)
	}
	return file, nil
}

// openShelf returns a starting host's chain. It ends before the newest file if one is damaged or unreadable.
func openShelf(folder config.Folder, log *slog.Logger) (s *shelf, chain *manifest.Chain, newest uint64, err error) {
	s = &shelf{folder: folder, log: log, files: map[uint64][]byte{}}
	newest, err = disk.Within(fileWait, folder.NewestManifest)
	if err != nil {
		return nil, nil, 0, err
	}
	if chain, err = manifest.Shelf(s.read).Open(keys.Standard, newest); err != nil {
		if chain, err = s.before(err); err != nil {
			return nil, nil, 0, err
		}
	}
	for number := chain.Latest().Number; number > 0 && err == nil && s.bytes < shelfBytes/2; number-- {
		_, err = s.read(number) // A file that fails is dealt with once it is needed.
	}
	return s, chain, newest, nil
}

// before returns the chain that ends before the file that cause blames. The store or a neighbour
// has any manifest but the first. A file is set aside only if it has been read and found wrong.
func (s *shelf) before(cause error) (*manifest.Chain, error) {
	bad, _ := errors.AsType[*manifest.FileError](cause)
	switch {
	case bad == nil || errors.Is(cause, manifest.ErrUnknownVersion):
		return nil, s.folder.NameFile(cause)
	case bad.Number <= 1:
		return nil, fmt.Errorf("%w; copy it from another host", s.folder.NameFile(cause))
	}
	s.log.Error("cannot use a manifest's file; the store or a neighbour will replace it", "error", s.folder.NameFile(cause))
	s.mu.Lock()
	s.bytes -= len(s.files[bad.Number])
	delete(s.files, bad.Number)
	s.mu.Unlock()
	if path := s.folder.ManifestFile(bad.Number); !disk.Fault(cause) {
		_, err := disk.Within(fileWait, func() (any, error) { return nil, os.Rename(path, path+".damaged") })
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			s.log.Error("cannot set a damaged manifest aside", "error", err)
		}
	}
	chain, err := manifest.Shelf(s.read).Open(keys.Standard, bad.Number-1)
	if err != nil {
		return s.before(err)
	}
	return chain, nil
}
