package layers

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestEveryLinkOfAPageOrAnAlertLeadsSomewhere(t *testing.T) {
	tree := os.DirFS(tooltest.InRepository(t, "."))
	heading, punctuation := regexp.MustCompile(`(?m)^#+ (.*)`), regexp.MustCompile(`[^\w -]`)
	exists := func(file, anchor string) bool {
		if _, err := fs.Stat(tree, file); err != nil || anchor == "" {
			return err == nil
		}
		return slices.ContainsFunc(heading.FindAllStringSubmatch(text(tree, file), -1), func(match []string) bool {
			return strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-") == anchor
		})
	}
	link := regexp.MustCompile(`(\]\(|runbook: )([^:#)\s]*)#?([\w-]*)[)\n]`)
	for _, pattern := range []string{"*.md", "*/README.md", "docs/*.md", "docs/dev/*.md", "spec/*.md", "packaging/*alerts.yml"} {
		links := 0
		for _, page := range tooltest.Must(fs.Glob(tree, pattern)) {
			for _, match := range link.FindAllStringSubmatch(text(tree, page), -1) {
				links++
				file := match[2]
				if file == "" {
					file = page
				} else if match[1] == "](" {
					file = path.Join(path.Dir(page), file)
				}
				if !exists(file, match[3]) {
					t.Errorf("%s links to %s#%s, which does not exist", page, file, match[3])
				}
			}
		}
		if links == 0 {
			t.Errorf("%s has no links", pattern)
		}
	}
}

func TestKnownIssuesAreTheBugsThatAreNotFixed(t *testing.T) {
	tree := os.DirFS(tooltest.InRepository(t, "."))
	_, issues, _ := strings.Cut(text(tree, "README.md"), "## Known issues")
	for _, bug := range tooltest.Must(fs.Glob(tree, "journal/bugs/*-*.md")) {
		fixed, listed := strings.Contains(text(tree, bug), "\nState: fixed"), strings.Contains(issues, bug)
		if fixed == listed {
			t.Errorf("%s: fixed is %v, and listed among the known issues is %v", bug, fixed, listed)
		}
	}
}

func text(tree fs.FS, file string) string { return string(tooltest.Must(fs.ReadFile(tree, file))) }
