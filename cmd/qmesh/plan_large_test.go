package main

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/operator/topology"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestPlanOfThreeThousandHostsAcceptsRegionsAndStaysShort(t *testing.T) {
	tooltest.Heavy(t)
	const links = "../../topologies/mixed3000.csv"
	mesh := tooltest.Must(topology.Read(links))
	g, inventory := mesh.Graph(), []byte("agent,host,authority,role\n")
	for id := range 150 {
		for at, host := range g.BFS(20 * id).Order[:60] {
			inventory = fmt.Appendf(inventory, "r%d-%d,%s,r%[1]d,%[4]s\n", id, at, mesh.Names[host], []string{"both", "voter"}[min(at, 1)])
		}
	}
	agents := filepath.Join(t.TempDir(), "agents.csv")
	tooltest.Must(0, os.WriteFile(agents, inventory, 0o600))
	said, _ := typed("plan %s %s", links, agents) // Some of these authorities sit on cellular spurs.
	if lines := strings.Count(said, "\n"); lines > 120 || !strings.Contains(said, "and 140 more that tolerate") {
		t.Errorf("%d lines:\n%s", lines, said)
	}
	said, _ = typed("plan %s %s --all", links, agents)
	if loads := regexp.MustCompile(`(?m)^\d+ - \d+ .*bit/s +[\d.]+$`).FindAllString(said, -1); len(loads) != len(mesh.Links) {
		t.Errorf("--all gives the load of %d links, of %d", len(loads), len(mesh.Links))
	}
	said, _ = typed("plan %s %s --json", links, agents)
	if refused := strings.Count(said, "has a deadline of"); refused > 50 || !strings.Contains(said, "calm_a_month") {
		t.Errorf("%d of 150 authorities are refused", refused)
	}
}
