package release

import (
	"os"
	"regexp"
	"strings"
	"testing"
)

func TestTheVersionIsThatOfTheChangelogsFirstSection(t *testing.T) {
	changelog, err := os.ReadFile("../../../CHANGELOG.md")
	if err != nil {
		t.Fatal(err)
	}
	number, _, _ := strings.Cut(Name(), " ")
	if first := string(regexp.MustCompile(`(?m)^## .*`).Find(changelog)); first != "## Version "+number {
		t.Errorf("the programs say %q, and the changelog begins with %q", Name(), first)
	}
}
