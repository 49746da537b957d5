package config

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/quarantine-mesh/qmesh/internal/daemon/disk"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
)

// ErrNotEnrolled marks a folder whose key the newest manifest does not name, or has revoked.
var ErrNotEnrolled = errors.New("this host's key is not in the newest manifest, or is retired or revoked there")

// Identity is a host, and the key that the newest manifest names for it.
type Identity struct {
	Host   manifest.HostID
	Secret keys.Secret
	// Replaced is set while that is still the folder's next key, and is the key that Rotate will set aside.
	Replaced keys.Signer
}

// Identity returns the host that the folder's key, or else its next key, belongs to. It changes nothing.
func (f Folder) Identity(m *manifest.Manifest) (Identity, error) {
	var replaced keys.Signer
	for _, path := range []string{f.KeyFile(), f.NextKeyFile()} {
		secret, err := keys.LoadSecret(path)
		if errors.Is(err, fs.ErrNotExist) && path == f.NextKeyFile() {
			break
		} else if err != nil {
			return Identity{}, err
		}
		signer := keys.Standard.NewSigner(secret.Signing)
		if id, ok := m.HostByKey(signer.Public()); ok && m.Active(id) {
			return Identity{id, secret, replaced}, nil
		}
		replaced = signer
	}
	return Identity{}, fmt.Errorf("%s, manifest %d: %w", f.KeyFile(), m.Number, ErrNotEnrolled)
}

// NextKey returns the key that waits for a manifest, or else the present one.
func (f Folder) NextKey() (keys.Public, error) {
	secret, err := keys.LoadSecret(f.NextKeyFile())
	if errors.Is(err, fs.ErrNotExist) { // It may just have been taken up.
		secret, err = keys.LoadSecret(f.KeyFile())
	}
	if err != nil {
		return keys.Public{}, err
	}
	return keys.Standard.NewSigner(secret.Signing).Public(), nil
}

// oldKeyFile names a key that has been rotated out. The pattern "*" matches all.
func (f Folder) oldKeyFile(pattern string) string { return f.Path("old-" + pattern + ".key") }

// Rotate sets a key aside, and puts the next one in its place. It can be cut short at any step and run again.
func (f Folder) Rotate(replaced keys.Signer) error {
	old, err := keys.LoadSecret(f.KeyFile())
	if err != nil {
		return err
	}
	public := keys.Standard.NewSigner(old.Signing).Public()
	if public != replaced.Public() {
		return disk.SyncDir(string(f))
	}
	// It is kept for its signatures alone, so it takes no credentials along.
	path := f.oldKeyFile(hex.EncodeToString(public[:8]))
	err = SaveKey(path, keys.Secret{Signing: old.Signing})
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return errors.Join(f.GiveToOwner(path), f.promoteNextKey(), disk.SyncDir(string(f)))
}

func (f Folder) oldKeyFiles() (paths []string, err error) {
	names, err := fs.Glob(os.DirFS(string(f)), filepath.Base(f.oldKeyFile("*")))
	for _, name := range names {
		paths = append(paths, f.Path(name))
	}
	return paths, err
}

// OldSigners returns the keys that have been rotated out, and that terms may still need in order to end.
func (f Folder) OldSigners() (signers []keys.Signer, err error) {
	paths, err := f.oldKeyFiles()
	for _, path := range paths {
		secret, unreadable := keys.LoadSecret(path)
		if unreadable == nil {
			signers = append(signers, keys.Standard.NewSigner(secret.Signing))
		}
		err = errors.Join(err, unreadable)
	}
	return signers, err
}

// DeleteOldKeys deletes the keys that OldSigners returns.
func (f Folder) DeleteOldKeys() error {
	paths, err := f.oldKeyFiles()
	for _, path := range paths {
		err = errors.Join(err, os.Remove(path))
	}
	return err
}

// Owner returns the host whose folder this is, even if it has been revoked.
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

// SaveKey writes a secret to a new file that only its owner can read. It never overwrites one.
func SaveKey(path string, secret keys.Secret) error {
	return disk.WriteNew(path, secret.Encode(), 0o600)
}
