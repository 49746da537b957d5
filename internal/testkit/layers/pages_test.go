package layers

import (
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// The journal is left out, since it tells of tests that have gone too.
func TestEveryTestThatAPageNamesExists(t *testing.T) {
	const name = `((?:Test|Fuzz|Benchmark)[A-Z]\w*)`
	declared, named := map[string]string{}, map[string]string{}
	tree := os.DirFS(tooltest.InRepository(t, "."))
	collect := func(into map[string]string, pattern *regexp.Regexp, path string) {
		for _, match := range pattern.FindAllSubmatch(tooltest.Must(fs.ReadFile(tree, path)), -1) {
			into[string(match[1])] = path
		}
	}
	declaration, mention := regexp.MustCompile(`\nfunc `+name), regexp.MustCompile(`\b`+name)
	tooltest.Must(0, fs.WalkDir(tree, ".", func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && slices.Contains([]string{".git", "bin", "out", "node_modules"}, entry.Name()):
			return fs.SkipDir
		case strings.HasPrefix(path, "journal/") && !strings.HasPrefix(path, "journal/bugs/"): // These tell of the past.
		case strings.HasSuffix(path, "_test.go"):
			collect(declared, declaration, path)
		case strings.HasSuffix(path, ".md"):
			collect(named, mention, path)
		}
		return nil
	}))
	if len(named) == 0 {
		t.Error("no page names a test")
	}
	for test, page := range named {
		if declared[test] == "" {
			t.Errorf("%s names %s, which does not exist", page, test)
		}
	}
}
