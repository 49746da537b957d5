// Package layers holds the tests of the whole tree: that its layers stay apart, and that its pages name real tests.
package layers

import (
	"io/fs"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

const module = "github.com/quarantine-mesh/qmesh/"

// Each rule names some packages, and what they may not import, directly or through others of this module.
var rules = []struct{ packages, forbidden, why string }{
	{`^internal/format/`, `^internal/(protocol|daemon|operator|testkit)`, "formats are bytes and pure checks"},
	{`^internal/protocol/`, `^internal/(daemon|operator|testkit)`, "cores run in the simulator too"},
	{`^internal/protocol/vote/agreement$`, `^internal/protocol/(node|vote|mail|mesh|audit)`, "the safety rules stand alone"},
	{`^internal/protocol/vote/(quorum|term|standby|history)$`, `^internal/protocol/vote/round`, "they see the rounds only through an interface"},
	{`^internal/gateway/switchgear$`, `^(client|internal/(gateway/field|daemon))`, "what a breaker is sent is decided with no I/O"},
	{`^internal/dispatch/desk$`, `^(client|internal/(gateway|daemon))`, "which feeders an order sheds is decided with no I/O"},
	{`^internal/daemon/`, `^internal/(operator|testkit)`, "a host needs no planning tool"},
	{`^internal/operator/`, `^internal/testkit`, "operators' tools ship"},
	{`^verify`, `^internal/(protocol|daemon|operator|testkit)`, "checks are offline"},
	{`^client`, `^internal/(protocol|operator|testkit)`, "agents link no host"},
	{`^cmd/qmesh$`, `^internal/(testkit|gateway)`, "the daemon links no attack, emulator or field protocol"},
	{`^blackbox/`, `^internal/(protocol|operator|testkit)`, "the outside check stays outside"},
}

// ownIO is what a core would need to reach a socket, a disk or another process by itself.
var ownIO = regexp.MustCompile(`^(os|net|syscall|golang.org/x/sys)(/|$)`)

func TestNoPackageReachesOutOfItsLayer(t *testing.T) {
	list := exec.Command("go", "list", "-f", `{{.ImportPath}};{{join .Imports " "}};{{join .Deps " "}}`, "./...")
	list.Dir = tooltest.InRepository(t, "")
	out, err := list.Output()
	if err != nil {
		t.Fatal(err)
	}
	applied := map[string]bool{}
	for line := range strings.Lines(strings.ReplaceAll(string(out), module, "")) {
		parts := strings.Split(line, ";")
		name, imports, dependencies := parts[0], strings.Fields(parts[1]), strings.Fields(parts[2])
		if strings.HasSuffix(name, "test") { // Helpers of one package's tests, such as hosttest.
			continue
		}
		for _, imported := range imports {
			if strings.HasPrefix(name, "internal/protocol/") && ownIO.MatchString(imported) {
				t.Errorf("%s imports %s, but a core does no I/O", name, imported)
			}
		}
		for _, rule := range rules {
			if !regexp.MustCompile(rule.packages).MatchString(name) {
				continue
			}
			applied[rule.packages] = true
			forbidden := regexp.MustCompile(rule.forbidden)
			for _, dependency := range dependencies {
				if forbidden.MatchString(dependency) {
					t.Errorf("%s depends on %s, but %s", name, dependency, rule.why)
				}
			}
		}
	}
	if len(applied) < len(rules) {
		t.Errorf("only these rules matched a package: %v", applied)
	}
}

// What a core takes from its Env, and the constructors of the cores that node.New puts together.
var (
	takesAPort  = regexp.MustCompile(`\.Ports\[[^\]]*\] *=[^=]`)
	buildsACore = regexp.MustCompile(`\b(relay|presence|quarantine|route|gather|round|intake|history|follow|mailbox|witness|escrow|watch|upgrade|change)\.New\(`)
)

// A core that is built anywhere else would run on real hosts and not in the simulator.
func TestOnlyNodeBuildsACoreAndOnlyCoresTakeAPort(t *testing.T) {
	tooltest.Slow(t)
	root, inCores := os.DirFS(tooltest.InRepository(t, "")), map[*regexp.Regexp]int{}
	err := fs.WalkDir(root, ".", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") || strings.HasPrefix(path, "internal/testkit/") {
			return err
		}
		source, err := fs.ReadFile(root, path)
		for _, pattern := range []*regexp.Regexp{takesAPort, buildsACore} {
			found := pattern.Find(source)
			if found != nil && strings.HasPrefix(path, "internal/protocol/") {
				inCores[pattern]++
			} else if found != nil {
				t.Errorf("%s has %q, but only node.New puts cores together", path, found)
			}
		}
		return err
	})
	if err != nil || len(inCores) < 2 {
		t.Errorf("the cores themselves match only %v (%v)", inCores, err)
	}
}
