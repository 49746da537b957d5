package fleet

import (
	"bytes"
	"errors"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"syscall"

	"github.com/quarantine-mesh/qmesh/internal/daemon/config"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/scenario"
)

// A torn file loses up to tornBytes of its end, and as many before that are garbled.
const tornBytes = 64

// Backup keeps a copy of the host's disk, for Spoil to restore.
func (m *Member) Backup() error {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.copyFolder(m.folder.Data(), m.backupPath())
}

func (m *Member) backupPath() string { return string(m.folder) + "-backup" }

// copyFolder needs m.mu. It freezes the host meanwhile, so that the copy is of one instant, like a disk's snapshot.
func (m *Member) copyFolder(from, to string) error {
	if m.main != nil && !m.condition.Paused {
		m.main.Signal(syscall.SIGSTOP)
		defer m.main.Signal(syscall.SIGCONT)
	}
	return os.CopyFS(to, os.DirFS(from))
}

// Spoil does to the disk of a host that is down what a kill event's disk key says.
func (m *Member) Spoil(kind string) error {
	data := m.folder.Data()
	switch kind {
	case scenario.DiskEmpty:
		return os.RemoveAll(data)
	case scenario.DiskOld:
		return errors.Join(os.RemoveAll(data), os.CopyFS(data, os.DirFS(m.backupPath())))
	case scenario.DiskTorn:
		return tearTails(data)
	}
	return nil
}

// tearTails tears the newest file of each kind that the host appends to. The
// embedded store's file has no tail: it is rewritten in place, a page at a time.
func tearTails(data string) error {
	type file struct {
		path string
		info fs.FileInfo
	}
	newest := map[string]file{}
	err := filepath.WalkDir(data, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || filepath.Ext(path) == ".db" {
			return err
		}
		info, err := entry.Info()
		kind := filepath.Dir(path) + filepath.Ext(path)
		if old, ok := newest[kind]; err == nil && (!ok || info.ModTime().After(old.info.ModTime())) {
			newest[kind] = file{path, info}
		}
		return err
	})
	if errors.Is(err, fs.ErrNotExist) { // An earlier event emptied the disk.
		return nil
	}
	for _, f := range newest {
		err = errors.Join(err, tear(f.path))
	}
	return err
}

func tear(path string) error {
	content, err := os.ReadFile(path)
	if half := len(content) / 2; filepath.Ext(path) == ".wal" && bytes.Equal(content[:half], content[half:]) {
		content = content[:half] // The second copy would mend the first.
	}
	written := bytes.TrimRight(content, "\x00") // Files are made at full size, and filled later.
	if err != nil || len(written) == 0 {
		return err
	}
	written = written[:max(len(written)-tornBytes, len(written)/2)]
	for i := max(0, len(written)-tornBytes); i < len(written); i++ {
		written[i] ^= 0xa5
	}
	return os.WriteFile(path, written, 0o600)
}

func (m *Member) logPath() string { return string(m.folder) + ".log" }

// lastWords returns the start of the host's panic, or else the end of its log.
func (m *Member) lastWords() string {
	const most = 600
	log, _ := os.ReadFile(m.logPath()) // No log, no words.
	if at := max(bytes.LastIndex(log, []byte("panic: ")), bytes.LastIndex(log, []byte("fatal error: "))); at >= 0 {
		return string(log[at:min(len(log), at+most)])
	}
	log = bytes.TrimSpace(log[max(0, len(log)-most):])
	return string(log[bytes.LastIndexByte(log, '\n')+1:])
}

func (m *Member) keepLog(logs string) error {
	log, err := os.ReadFile(m.logPath())
	if errors.Is(err, fs.ErrNotExist) { // The host never started.
		return nil
	}
	return errors.Join(err, os.MkdirAll(logs, 0o755), os.WriteFile(filepath.Join(logs, FileName(m.fleet.Plan.Hosts[m.Host])+".log"), log, 0o644))
}

// FileName makes a host's name safe for use in a file's.
func FileName(host string) string { return url.PathEscape(host) }

// Rekey ends the host's processes, and gives it a new key and the manifests. A rebuilt host keeps nothing else.
// The next Become starts it.
func (m *Member) Rekey(secret keys.Secret, chain *manifest.Chain, rebuilt bool) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.kill(&m.main)
	m.kill(&m.twin)
	m.crashed = false
	if !rebuilt {
		return errors.Join(os.RemoveAll(m.folder.NextKeyFile()), config.SaveKey(m.folder.NextKeyFile(), secret), m.folder.SaveChain(chain))
	}
	return errors.Join(os.RemoveAll(m.folder.Data()), os.Remove(m.folder.KeyFile()), config.SaveKey(m.folder.KeyFile(), secret), m.folder.SaveChain(chain))
}
