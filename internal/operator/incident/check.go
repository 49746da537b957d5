package incident

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/quarantine-mesh/qmesh/internal/format/archivedir"
)

const reportFile = "report.json"

// Contents is the files of a report's folder that can be checked.
type Contents struct {
	// Evidence begins with the host's file. Others are bundles that a report does not have, and Unread are no bundles.
	Evidence, Others, Unread []string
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
	err = c.read(filepath.Clean(dir), filepath.Join(dir, reportFile))
	return c, err
}

// read sorts the files of a folder and of those in it, as they are found in an archive.
func (c *Contents) read(dir, report string) error {
	paths, err := archivedir.Files(dir)
	for _, path := range paths {
		switch host := c.Evidence[0]; {
		case path == host || path == report:
		case filepath.Dir(path) == filepath.Join(filepath.Dir(host), filepath.Base(roundsDir)):
			c.Evidence = append(c.Evidence, path)
		default:
			c.Others = append(c.Others, path)
		}
	}
	folders, unread, errOthers := archivedir.Others(dir)
	if dir != filepath.Dir(report) { // The page and the tables lie beside it.
		c.Unread = append(c.Unread, unread...)
	}
	for _, folder := range folders {
		err = errors.Join(err, c.read(folder, report))
	}
	return errors.Join(err, errOthers)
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
		return []string{"the " + reportFile + " that lists this evidence"}, nil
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
