package config

import (
	"errors"
	"io/fs"
	"math"
	"os"
	"strconv"
	"strings"

	"github.com/quarantine-mesh/qmesh/internal/daemon/disk"
)

func (f Folder) byHandFile() string { return f.Path("by-hand") }

// NoteByHand notes in a host's folder that its manifests up to a number may not have been published. 0 removes the note.
func (f Folder) NoteByHand(number uint64) error {
	if number == 0 {
		return os.Remove(f.byHandFile())
	}
	if _, err := os.Stat(f.KeyFile()); number == 1 || errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err := disk.Replace(f.byHandFile(), []byte(strconv.FormatUint(number, 10)+"\n"), 0o640); err != nil {
		return err
	}
	return f.GiveToOwner(f.byHandFile())
}

// ByHand returns that number, or 0. A note that cannot be read stands for all manifests.
func (f Folder) ByHand() uint64 {
	text, err := os.ReadFile(f.byHandFile())
	if errors.Is(err, fs.ErrNotExist) {
		return 0
	}
	number, err := strconv.ParseUint(strings.TrimSpace(string(text)), 10, 64)
	if err != nil {
		return math.MaxUint64
	}
	return number
}
