// Package durable writes small state files on every system that agents run on.
package durable

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
)

// Replace gives a file new contents, whole or not at all, and returns nil only once they would survive a
// power cut. The caller must be the file's only writer. A crash leaves at most one file, path+".new", behind.
func Replace(path string, data []byte) error {
	file, err := os.OpenFile(path+".new", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return err
	}
	// Windows cannot sync a folder. Syncing the file flushes the journal that holds its new name.
	holder, mode := filepath.Dir(path), os.O_RDONLY
	if runtime.GOOS == "windows" {
		holder, mode = path, os.O_RDWR
	}
	file, err = os.OpenFile(holder, mode, 0)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
