package config

import (
	"bytes"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"os"

	"golang.org/x/sys/unix"

	"github.com/quarantine-mesh/qmesh/internal/daemon/disk"
)

// KeyNotes returns the text that follows the key in the key file. It passes on to the next key.
func (f Folder) KeyNotes() (string, error) {
	data, err := os.ReadFile(f.KeyFile())
	_, notes := pem.Decode(data)
	return string(notes), err
}

// KeyStamp returns when the kernel last saw the key file change. No program that restores a file can set that back.
func (f Folder) KeyStamp() ([]byte, error) {
	var stat unix.Stat_t
	if err := unix.Stat(f.KeyFile(), &stat); err != nil {
		return nil, &os.PathError{Op: "stat", Path: f.KeyFile(), Err: err}
	}
	return fmt.Append(nil, stat.Ctim.Nano()), nil
}

// AddKeyNote appends to the key file in place, which keeps its owner and cannot harm the key.
func (f Folder) AddKeyNote(note string) error {
	return disk.Locked(string(f), func() error { return appendSynced(f.KeyFile(), note) })
}

// promoteNextKey puts the next key in the present one's place. If that is cut short and run again, the notes are there twice.
func (f Folder) promoteNextKey() error {
	return disk.Locked(string(f), func() error {
		notes, err := f.KeyNotes()
		if err == nil && notes != "" {
			err = appendSynced(f.NextKeyFile(), notes)
		}
		if err != nil {
			return err
		}
		return os.Rename(f.NextKeyFile(), f.KeyFile())
	})
}

// appendSynced begins on a new line, even in a file that has lost its last newline.
func appendSynced(path, text string) error {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	before, err := io.ReadAll(file)
	if !bytes.HasSuffix(before, []byte("\n")) {
		text = "\n" + text
	}
	if err == nil {
		if _, err = file.WriteString(text); err != nil { // Part of a line would stop the next start.
			err = errors.Join(err, file.Truncate(int64(len(before))))
		}
	}
	return errors.Join(err, file.Sync(), file.Close())
}
