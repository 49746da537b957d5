package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/operator/enrol"
	"github.com/quarantine-mesh/qmesh/internal/operator/topology"
)

// BenchmarkOffline times the commands that need no running host.
// init has a topology of its own, since its one electorate takes at most 4,096 agents.
func BenchmarkOffline(b *testing.B) {
	b.Run("small", func(b *testing.B) { offline(b, "grid30", "grid30", "1") })
	b.Run("large", func(b *testing.B) { offline(b, "grid8387", "grid1951", "32") })
}

func offline(b *testing.B, grid, initGrid, seats string) {
	office := newOffice(b, topologyFile(grid))
	key, inventory := filepath.Join(office, "operator.key"), filepath.Join(office, "inventory.csv")
	operator := strings.TrimSpace(stopwatch(untimed).command(b, "\n", "keygen", key))
	draft := func(file string) []string {
		return []string{"manifest", "draft", file, "--dir", office, "--topology", topologyFile(grid), "--operator", operator, "--trial"}
	}
	unsigned, signed := filepath.Join(office, "unsigned"), filepath.Join(office, "signed")
	stopwatch(untimed).command(b, "manifest 1", draft(unsigned)...)
	must(b, os.Link(unsigned, signed)) // sign replaces its file, and so ends the link.
	stopwatch(untimed).command(b, "it can be installed", "manifest", "sign", signed, "--key", key, "--dir", office)

	const fresh = "FRESH" // It stands for a path that does not exist yet.
	for _, row := range []struct {
		name, want string
		args       []string
	}{
		{"version", "formats up to", []string{"--version"}},
		{"keygen", "\n", []string{"keygen", fresh}},
		{"enrol", `host "a" has key`, []string{"enrol", "a", "--address", "127.0.0.1:7400", "--seats", seats, "--dir", fresh, "--out", fresh + enrol.Extension}},
		{"plan", "LINK WORTH ADDING", []string{"plan", topologyFile(grid), inventory}},
		{"init", "start each host", []string{"init", topologyFile(initGrid), "--out", fresh}},
		{"manifest-draft", "manifest 1", draft(fresh)},
		{"manifest-sign", "it can be installed", []string{"manifest", "sign", signed, "--key", key, "--dir", office}},
		{"manifest-install", "holds manifests 1 to 1", []string{"manifest", "install", signed, "--dir", fresh}},
		{"manifest-show", "signed by " + operator, []string{"manifest", "show", signed}},
		{"manifest-diff", "manifest 1", []string{"manifest", "diff", unsigned, signed}},
		{"manifest-verify", "are valid", []string{"manifest", "verify", signed}},
	} {
		measure(b, "qmesh-"+row.name, func(b *testing.B, timed stopwatch) {
			var args []string
			path := filepath.Join(b.TempDir(), "new")
			for _, arg := range row.args {
				args = append(args, strings.Replace(arg, fresh, path, 1))
			}
			timed.command(b, row.want, args...)
		})
	}
}

// newOffice makes an operator's folder. Each host enrols one seat and has one agent, and each authority has up to 300.
func newOffice(b *testing.B, grid string) string {
	mesh, err := topology.Read(grid)
	must(b, err)
	office := b.TempDir()
	must(b, os.Mkdir(filepath.Join(office, "enrolments"), 0o750))
	inventory := []byte("agent,host,authority,role\n")
	for i, name := range mesh.Names {
		role := "voter"
		if i%300 < 3 {
			role = "both"
		}
		inventory = fmt.Appendf(inventory, "%s.1,%s,region-%d,%s\n", name, name, i/300, role)
		_, file, err := enrol.Request(name, fmt.Sprint("127.0.0.1:", 7400+i), keys.Standard.NewSigner(keys.NewSecret().Signing), nil, 1)
		must(b, err)
		must(b, os.WriteFile(filepath.Join(office, "enrolments", name+enrol.Extension), file, 0o600))
	}
	must(b, os.WriteFile(filepath.Join(office, "inventory.csv"), inventory, 0o600))
	return office
}
