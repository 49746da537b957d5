package incident

import (
	"encoding/json"
	"fmt"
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

// Lacks names what the report beside the evidence, or the files' own numbers, show to be gone. Nobody signs either.
func (c Contents) Lacks(alarms, rounds int) (lacks []string, err error) {
	for i, path := range c.Evidence[1:] {
		if want := (&evidence{files: i + 1}).name(); filepath.Base(want) != filepath.Base(path) {
			return []string{"the file " + want}, nil
		}
	}
	path := filepath.Join(filepath.Dir(c.Evidence[0]), "..", reportFile)
	if !exists(path) {
		return nil, nil
	}
	listed, err := lengthsOfLists(path)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if listed["alarms"] != alarms || listed["decisions"] != rounds {
		lacks = append(lacks, fmt.Sprintf("the evidence of the report, which lists %d alarms and %d decisions where the files hold %d and %d", listed["alarms"], listed["decisions"], alarms, rounds))
	}
	return lacks, nil
}

// lengthsOfLists counts the objects in each list of a JSON object, which may be too large to hold.
func lengthsOfLists(path string) (map[string]int, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }() // It was only read.
	decoder, lengths, key := json.NewDecoder(file), map[string]int{}, ""
	for depth := 0; ; {
		token, err := decoder.Token()
		switch token {
		case json.Delim('{'), json.Delim('['):
			if depth++; depth == 3 {
				lengths[key]++
			}
		case json.Delim('}'), json.Delim(']'):
			depth--
		}
		if text, is := token.(string); is && depth == 1 {
			key = text
		}
		if err != nil || depth == 0 {
			return lengths, err
		}
	}
}
