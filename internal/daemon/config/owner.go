package config

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
)

// GiveToOwner lets the host read what root has made in its folder, as happens under sudo. For any other user it does nothing.
func (f Folder) GiveToOwner(paths ...string) error {
	if os.Geteuid() != 0 {
		return nil
	}
	root, err := os.OpenRoot(string(f)) // The folder's owner could lay links that lead out of it.
	if err != nil {
		return err
	}
	info, err := root.Stat(".")
	for i := 0; err == nil && i < len(paths); i++ {
		owner := info.Sys().(*syscall.Stat_t)
		name, _ := filepath.Rel(string(f), paths[i]) // The folder has made each path.
		if owner.Uid != 0 {
			err = root.Lchown(name, int(owner.Uid), int(owner.Gid))
		}
	}
	return errors.Join(err, root.Close())
}
