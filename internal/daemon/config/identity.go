package config

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/quarantine-mesh/qmesh/internal/daemon/disk"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
)

// ErrNotEnrolled marks a folder whose key the newest manifest does not name, or has revoked.
var ErrNotEnrolled = errors.New("this host's key is not in the newest manifest, or is retired or revoked there")

// Identity returns the host that the folder's key belongs to. If the manifest
// names the folder's next key instead, that one takes the old key's place.
func (f Folder) Identity(m *manifest.Manifest) (manifest.HostID, keys.Secret, error) {
	for _, path := range []string{f.KeyFile(), f.NextKeyFile()} {
		secret, err := keys.LoadSecret(path)
		if errors.Is(err, fs.ErrNotExist) && path == f.NextKeyFile() {
			break
		} else if err != nil {
			return 0, keys.Secret{}, err
		}
		if id, ok := m.HostByKey(keys.Standard.NewSigner(secret.Signing).Public()); ok && m.Active(id) {
			if path == f.NextKeyFile() {
				err = errors.Join(os.Rename(path, f.KeyFile()), disk.SyncDir(string(f)))
			}
			return id, secret, err
		}
	}
	return 0, keys.Secret{}, fmt.Errorf("%s, manifest %d: %w", f.KeyFile(), m.Number, ErrNotEnrolled)
}

// Owner returns the host whose folder this is, even if it has been revoked. Unlike Identity, it changes nothing.
func (f Folder) Owner(chain *manifest.Chain) (manifest.HostID, error) {
	secret, err := keys.LoadSecret(f.KeyFile())
	if err != nil {
		return 0, err
	}
	if host, ok := chain.HolderOf(keys.Standard.NewSigner(secret.Signing).Public()); ok {
		return host, nil
	}
	return 0, fmt.Errorf("%s: no manifest names this key", f.KeyFile())
}
