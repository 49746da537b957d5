// Package archive copies a host's outcomes and alarms into a folder of bundles, which the package
// verify checks offline, and shows such a folder to a host so that it may prune.
package archive

import (
	"fmt"
	"net/url"
	"path/filepath"
	"regexp"
	"strconv"

	"github.com/quarantine-mesh/qmesh/internal/format/archivedir"
	"github.com/quarantine-mesh/qmesh/internal/format/archiveindex"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

// roundFile is a file of one authority's outcomes from a slot on, or of that slot's alone.
type roundFile struct {
	path string
	from uint64
}

// series is an authority's files, in order of slot.
type series struct{ rounds, late []roundFile }

// from returns the files of rounds from the one that may hold a slot on.
func (s series) from(slot uint64) []roundFile {
	files := s.rounds
	for len(files) > 1 && files[1].from <= slot {
		files = files[1:]
	}
	return files
}

// each gives visit each file of rounds that may hold some of a range's slots, and then the next one, until it returns
// false. With each come the late outcomes up to the file after it.
func (s series) each(from, below uint64, visit func(paths []string) (bool, error)) error {
	files, late := s.from(from), s.late
	for len(late) > 0 && len(files) > 0 && late[0].from < min(from, files[0].from) {
		late = late[1:]
	}
	for i, file := range files {
		paths := []string{file.path}
		for ; len(late) > 0 && (i == len(files)-1 || late[0].from < files[i+1].from); late = late[1:] {
			paths = append(paths, late[0].path)
		}
		if more, err := visit(paths); !more || err != nil || file.from >= below {
			return err
		}
	}
	return nil
}

var roundFileName = regexp.MustCompile(`^(rounds-.*-)([0-9]{20})(-late)?\.json$`)

// roundFiles returns each authority's files, by the prefix of their names.
func roundFiles(dir string) (map[string]series, error) {
	paths, err := archivedir.Files(dir)
	all := map[string]series{}
	for _, path := range paths {
		parts := roundFileName.FindStringSubmatch(filepath.Base(path))
		if parts == nil {
			continue
		}
		from, _ := strconv.ParseUint(parts[2], 10, 64)
		s := all[parts[1]]
		if parts[3] == "" {
			s.rounds = append(s.rounds, roundFile{path, from})
		} else {
			s.late = append(s.late, roundFile{path, from})
		}
		all[parts[1]] = s
	}
	return all, err
}

// prefix begins the name of each of an authority's files, and of no other's. The hash keeps
// names apart that differ only in case, or after the part that fits.
func prefix(authority string) string {
	return fmt.Sprintf("rounds-%.64s-%.8s-", url.QueryEscape(authority), keys.Sum([]byte(authority)).String())
}

// fileName returns the name of the file with a range, without its archivedir.Suffix.
func fileName(covers *qmeshv1.SlotRange) string {
	name := fmt.Sprintf("%s%020d", prefix(covers.GetAuthority()), covers.GetFromSlot())
	if archiveindex.Late(covers) {
		name += "-late"
	}
	return name
}
