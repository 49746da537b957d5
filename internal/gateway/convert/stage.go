package convert

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/quarantine-mesh/qmesh/internal/daemon/durable"
	"github.com/quarantine-mesh/qmesh/internal/daemon/settings"
	"github.com/quarantine-mesh/qmesh/internal/gateway"
)

// OriginalSuffix ends the name of the copy that is kept for the way back.
const OriginalSuffix = ".original"

// version6Suffix follows it for the copy that an earlier staging kept, which a further way back would need.
const version6Suffix = "-6"

// InPlace converts a file where it lies, and keeps the original beside it. It changes nothing if the result could not start, or would hold back a shed.
func InPlace(f gateway.File) (Result, error) {
	r, err := File(f)
	if err != nil || r.Unshed != nil {
		return r, err
	}
	path, err := filepath.EvalSymlinks(f.Path)
	if err != nil {
		return r, err
	}
	like, statErr := os.Stat(path)
	original, err := os.ReadFile(path)
	if err = errors.Join(statErr, err); err != nil {
		return r, err
	}
	if outdatesOriginal(f, r) {
		if kept, keptErr := gateway.Read(f.Path + OriginalSuffix); keptErr == nil && needsVersion7(f) && !needsVersion7(kept) {
			err = replace(kept.Path+version6Suffix, kept.Text, like)
		}
		if err == nil {
			err = replace(f.Path+OriginalSuffix, original, like)
		}
	}
	if err == nil && r.Rewritten {
		err = replace(path, r.Text, like)
	}
	return r, err
}

// outdatesOriginal reports whether a file should take the place of the copy for the way back. It may have been edited since an earlier staging.
func outdatesOriginal(f gateway.File, r Result) bool {
	kept, err := gateway.Read(f.Path + OriginalSuffix)
	if needsVersion8(f) {
		return r.Rewritten && errors.Is(err, fs.ErrNotExist)
	}
	staged, convertErr := File(kept)
	return err != nil || convertErr != nil || !bytes.Equal(staged.Text, f.Text)
}

func tablesOf(f gateway.File) table {
	file := table{}
	_ = settings.Decode(f.Path, f.Text, &file) // What cannot be read has no keys.
	return file
}

// needsVersion8 reports whether version 7 could not read a file, which is then of no use for the way back.
func needsVersion8(f gateway.File) bool {
	health := within(tablesOf(f), "health")
	return health[keyIn(health, "blind")] != nil || health[keyIn(health, "bad_clock")] != nil
}

// needsVersion7 reports whether version 6 could not read a file.
func needsVersion7(f gateway.File) bool {
	file := tablesOf(f)
	mesh := within(file, "mesh")
	for _, breaker := range within(file, "breaker") {
		if keys, is := breaker.(table); is && strings.EqualFold(fmt.Sprint(keys[keyIn(keys, "operations")]), gateway.NothingShows) {
			return true
		}
	}
	return mesh[keyIn(mesh, "closer")] != nil || mesh[keyIn(mesh, "relies_on_voters")] != nil
}

// replace writes a file with the owner and mode of another, so that the gateway can read what root has converted.
func replace(path string, data []byte, like fs.FileInfo) error {
	next := path + ".converting"
	err := durable.Replace(next, data)
	if err == nil {
		err = errors.Join(os.Chmod(next, like.Mode().Perm()), giveOwner(next, like))
	}
	if err != nil {
		return fmt.Errorf("%s is left as it was: %w", path, errors.Join(err, os.RemoveAll(next)))
	}
	return os.Rename(next, path)
}
