package config

import (
	"os"

	"github.com/quarantine-mesh/qmesh/internal/daemon/disk"
)

// unstartedFile tells a new host from one that has lost its data.
func (f Folder) unstartedFile() string { return f.Path("unstarted") }

// MarkUnstarted is for whoever has just made the folder's first key.
func (f Folder) MarkUnstarted() error {
	return disk.WriteNew(f.unstartedFile(), []byte("This host has never run. Its first start deletes this file. Never restore it from a backup.\n"), 0o644)
}

// TakeUnstarted reports whether the host has never run, and does so only once.
func (f Folder) TakeUnstarted() bool { return os.Remove(f.unstartedFile()) == nil }
