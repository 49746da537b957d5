package config

import (
	"os"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/daemon/disk"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
)

const unstartedText = "This host has never run. Its first start deletes this file. Never restore it from a backup.\n"

// unstartedFile tells a new host from one that has lost its data.
func (f Folder) unstartedFile() string { return f.Path("unstarted") }

// unstartedMark names the folder's key, since a backup may be unpacked over a new enrolment.
func (f Folder) unstartedMark() (string, error) {
	secret, err := keys.LoadSecret(f.KeyFile())
	return unstartedText + keys.Standard.NewSigner(secret.Signing).Public().String() + "\n", err
}

// MarkUnstarted is for whoever has just made the folder's first key.
func (f Folder) MarkUnstarted() error {
	mark, err := f.unstartedMark()
	if err != nil {
		return err
	}
	return disk.WriteNew(f.unstartedFile(), []byte(mark), 0o644)
}

// TakeUnstarted reports whether the host has never run under its key, and does so only once.
func (f Folder) TakeUnstarted() bool {
	found, _ := os.ReadFile(f.unstartedFile()) // What cannot be read is no mark.
	mark, err := f.unstartedMark()
	ours := err == nil && (string(found) == mark || (string(found) == unstartedText && f.markedWithKey()))
	return os.Remove(f.unstartedFile()) == nil && ours
}

// markedWithKey is for version 5's mark, which names no key, and was written right after one.
func (f Folder) markedWithKey() bool {
	mark, err := os.Stat(f.unstartedFile())
	if err != nil {
		return false
	}
	key, err := os.Stat(f.KeyFile())
	return err == nil && mark.ModTime().Sub(key.ModTime()).Abs() < 10*time.Second
}

// KeyWasSwapped reports whether the folder has manifests, and a key that neither they name nor an enrolment has just made.
func (f Folder) KeyWasSwapped() bool {
	_, noKey := keys.LoadSecret(f.KeyFile())
	_, noMark := os.Stat(f.unstartedFile())
	chain, noChain := f.Chain()
	if noKey != nil || noMark == nil || noChain != nil {
		return false
	}
	_, noOwner := f.Owner(chain)
	return noOwner != nil
}
