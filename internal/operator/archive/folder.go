package archive

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"

	"github.com/quarantine-mesh/qmesh/internal/format/archivedir"
	"github.com/quarantine-mesh/qmesh/internal/format/archiveindex"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
	"github.com/quarantine-mesh/qmesh/verify"
)

// folder is an archive whose signed indexes have been checked.
type folder struct {
	dir   string
	judge verify.Judge
	// series holds the files that it had when it was opened.
	series map[string]series
	// files holds the indexes, of which newest is the last or nil, and what has been checked since.
	files  verify.Archive
	newest *qmeshv1.ArchiveIndex
	// listed holds the newest entry for each path.
	listed map[string]*qmeshv1.ArchivedFile
}

func openFolder(dir string, open func(manifests [][]byte) (*verify.Network, error)) (*folder, error) {
	f := &folder{dir: dir, judge: verify.Judge{Open: open}, listed: map[string]*qmeshv1.ArchivedFile{}}
	f.judge.ConsultIndexes(dir)
	paths, err := archivedir.SignedIndexes(dir)
	if err != nil {
		return nil, err
	}
	for _, path := range paths {
		_, report, err := f.judge.File(path)
		if err != nil {
			return nil, err
		}
		f.files.Add(report)
	}
	f.newest = f.files.LastIndex()
	for _, file := range f.files.Listed() {
		f.listed[f.path(file.GetCovers())] = file
	}
	f.series, err = roundFiles(dir)
	return f, err
}

func (f *folder) path(covers *qmeshv1.SlotRange) string {
	return filepath.Join(f.dir, fileName(covers)+archivedir.Suffix)
}

// lost returns the ranges that the indexes list, and whose files are gone.
func (f *folder) lost() []*qmeshv1.SlotRange {
	return f.files.Lost(func(covers *qmeshv1.SlotRange) bool {
		_, err := os.Stat(f.path(covers))
		return err == nil
	})
}

// sound returns a file of rounds only if it verifies, and is what its name and the indexes say.
func (f *folder) sound(path string) (*qmeshv1.Bundle, error) {
	bundle, err := verify.ReadFile(path)
	if err != nil {
		return nil, err
	}
	switch listed, digest := f.listed[path], archiveindex.FileDigest(bundle); {
	case f.path(bundle.GetCovers()) != path:
		return nil, fmt.Errorf("%s does not hold the rounds that its name says", path)
	case listed == nil:
		_, err = f.judge.Check(bundle)
	case !bytes.Equal(listed.GetDigest(), digest[:]):
		return nil, fmt.Errorf("%s was changed after its index was signed", path)
	default:
		err = f.checkSample(bundle)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return bundle, nil
}
