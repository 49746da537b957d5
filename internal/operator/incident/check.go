package incident

import (
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/quarantine-mesh/qmesh/internal/archivedir"
)

const reportFile = "report.json"

// Contents is the files of a report's folder that can be checked.
type Contents struct {
	// Evidence begins with the host's file. Others are bundles that a report does not have.
	Evidence, Others []string
}

// ContentsOf takes a report's folder, or the evidence folder of one. It finds no Evidence at any other path.
func ContentsOf(dir string) (c Contents, err error) {
	host := filepath.Join(dir, hostFile)
	if !exists(host) {
		host = filepath.Join(dir, filepath.Base(hostFile))
	}
	if !exists(host) {
		return c, nil
	}
	c.Evidence = []string{host}
	err = fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, err error) error {
		switch path := filepath.Join(dir, name); {
		case err != nil || !strings.HasSuffix(name, archivedir.Suffix) || strings.HasPrefix(entry.Name(), "."):
		case slices.Contains([]string{host, filepath.Join(dir, reportFile)}, path):
		case filepath.Dir(path) == filepath.Join(filepath.Dir(host), filepath.Base(roundsDir)):
			c.Evidence = append(c.Evidence, path)
		default:
			c.Others = append(c.Others, path)
		}
		return err
	})
	return c, err
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}
