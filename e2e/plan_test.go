package e2e

import (
	"strings"
	"testing"

	"github.com/quarantine-mesh/qmesh/e2e/harness"
)

func TestPlanCallsAnAuthorityDownWhoseQuorumCannotGiveTheWinningShare(t *testing.T) {
	t.Parallel()
	links := writeFile(t, "topology.csv", "from,to\na,b\nb,c\nc,d\nd,a\na,c\n")
	for share, status := range map[string]int{"50%": 0, "75%": 1} {
		rows := "agent,host,authority,role,win_share\na1,a,north,both," + share + "\nb1,b,north,voter\nc1,c,north,voter\nd1,d,north,voter\n"
		harness.Qmesh(t, "plan", links, writeFile(t, "inventory.csv", rows), "--stop", "d").Want(status, []string{"decides", "DOWN"}[status])
	}
}

func TestPlanLeavesOutAHostThatTheOfficeHasRevoked(t *testing.T) {
	t.Parallel()
	o := smallOffice(t)
	o.write("topology.csv", "a,b\na,b\nb,c\nc,d\nd,a\nb,e\n")
	o.write("inventory.csv", "agent,host,authority,role\nx,a,main,both\nz,c,main,voter\n")
	harness.Qmesh(t, "plan", o.path("topology.csv"), o.path("inventory.csv"), "--stop", "b").Want(0, "decides")
	operator := strings.TrimSpace(harness.Qmesh(t, "keygen", o.path("key")).Want(0))
	for i, change := range [][]string{{"--operator", operator, "--trial"}, {"--revoke", "d"}} {
		file := strings.Repeat("m", i+1)
		o.manifest("draft", file, change...).Want(0)
		o.manifest("sign", file, "--key", o.path("key")).Want(0)
		o.manifest("install", file).Want(0)
	}
	harness.Qmesh(t, "plan", o.path("topology.csv"), o.path("inventory.csv"), "--stop", "b").Want(1, "host d is left out", "DOWN")
	if sized := harness.Qmesh(t, "plan", o.path("topology.csv"), o.path("inventory.csv"), "--json").Want(0, `"sizing"`); strings.Contains(sized, `"d"`) {
		t.Errorf("it sizes the revoked host: %s", sized)
	}
	o.write("topology.csv", "a,b\na,b\nb,c\nc,d\nd,e\n")
	harness.Qmesh(t, "plan", o.path("topology.csv"), o.path("inventory.csv")).Want(0, "host e is not sized")
}
