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

// An open bug is on the page of bugs, and a limit on another page of the manual. The README repeats the worst bugs.
func TestKnownIssuesAreTheBugsThatAreNotFixed(t *testing.T) {
	tree := os.DirFS(tooltest.InRepository(t, "."))
	const page = "docs/known-issues.md"
	bugs, readme, manual := text(tree, page), text(tree, "README.md"), ""
	for _, other := range tooltest.Must(fs.Glob(tree, "docs/*.md")) {
		if other != page {
			manual += text(tree, other)
		}
	}
	worst := strings.Split(bugs, "\n## ")[1]
	for _, bug := range tooltest.Must(fs.Glob(tree, "journal/bugs/*-*.md")) {
		fixed, limit := strings.Contains(text(tree, bug), "\nState: fixed"), strings.Contains(text(tree, bug), "\nState: limit")
		if open, listed := !fixed && !limit, strings.Contains(bugs, bug); open != listed {
			t.Errorf("%s: open is %v, and listed in %s is %v", bug, open, page, listed)
		}
		if limit && !strings.Contains(manual, bug) {
			t.Errorf("%s is a limit, and the manual does not state it", bug)
		}
		if fixed && strings.Contains(text(tree, "docs/promises.md"), bug) {
			t.Errorf("%s is fixed, and still limits a promise", bug)
		}
		if wrong, listed := strings.Contains(worst, bug), strings.Contains(readme, bug); wrong && !listed || fixed && listed {
			t.Errorf("%s: loses data or answers wrongly is %v, and listed in the README is %v", bug, wrong, listed)
		}
	}
}

func text(tree fs.FS, file string) string { return string(tooltest.Must(fs.ReadFile(tree, file))) }
