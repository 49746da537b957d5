package e2e

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/e2e/harness"
	"github.com/quarantine-mesh/qmesh/internal/daemon/credential"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestPersonAtAShellDecidesAnAmountThroughAStandbyAndReplacesCredentials(t *testing.T) {
	t.Parallel()
	mesh := harness.New(t, square, "--period", "2s", harness.Unhurried)
	a, b := mesh.Host("a"), mesh.Host("b")
	whileStopped := a.Credential("a.1")
	a.Qmesh("credential", "a.1", "--replace").Want(0)
	mesh.Start(fourHosts...)

	propose := []string{"propose", "main", "storm", "--as", "b.1", "--amounts", "0:100:5", "--urgent", "--valid-for", "1ms"}
	for name, amount := range map[string]string{"a": "36", "b": "41.5", "c": "50", "d": "45"} {
		mesh.Host(name).Qmesh("vote", "storm", amount, "--amount", "--as", name+".1")
	}
	b.Qmesh("propose", "main", "storm", "--as", "b.1", "--amounts", "0:100").Want(2, "FIRST:LAST:STEP")
	b.Qmesh("propose", "main", "storm", "--as", "b.1", "--valid-for", "61m").Want(2, "at most 1h")
	saved := b.Qmesh(propose...).Want(0, "saved: 40", `the amount is "40"`)
	round, _, _ := strings.Cut(saved, ":")
	hosttest.Eventually(t, "a voter to learn the outcome", func() bool { return a.Qmesh("export", round).Wait() == 0 })
	file := writeFile(t, "tally.json", a.Qmesh("export", round).Want(0))
	harness.Qmesh(t, "verify", file, "--network", mesh.Network).Want(0, `The amount is "40"`)
	harness.Qmesh(t, "verify", file, "--network", mesh.Network, "--authority", "main", "--allows", "40").Want(3)
	time.Sleep(hosttest.LongDeadline)
	if said := b.Qmesh(propose...).Want(1, round, "it is old"); strings.Contains(said, "saved: 40") {
		t.Errorf("an expired tally reads as an order: %s", said)
	}

	var before, after struct {
		Operator, Viewer string
		Agents           map[string]string
	}
	for i, flags := range [][]string{{"--all"}, {"--all", "--replace"}} {
		if err := json.Unmarshal([]byte(a.Credential(flags...)), []any{&before, &after}[i]); err != nil {
			t.Fatal(err)
		}
	}
	for i, token := range []string{before.Operator, before.Viewer, before.Agents["a.1"], whileStopped, after.Operator, after.Viewer, after.Agents["a.1"]} {
		if status, _ := a.HTTP(http.MethodPost, "/qmesh.v1.AgentService/Describe", token, "{}"); (status == http.StatusOK) != (i >= 4) {
			t.Errorf("credential %d gets status %d", i, status)
		}
	}
	a.Await(credential.Fingerprint(before.Operator))
	a.Qmesh("rounds").Want(0, round)
}

// The voter may mean feeder 8. As an amount its vote would back feeder 7 too.
func TestNumberThatWasNotCastAsAnAmountIsRefusedOnAnOrderedMotion(t *testing.T) {
	t.Parallel()
	mesh := harness.New(t, square, harness.Unhurried)
	mesh.Start(fourHosts...)
	voter := mesh.Host("a").Qmesh("vote", "feeder", "8", "--as", "a.1")
	mesh.Host("b").Qmesh("propose", "main", "feeder", "--as", "b.1", "--amounts", "7:9:1")
	voter.Want(1, "refused", "--amount")
}

func TestVoteWithoutABodyGoesToNoText(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	mesh := harness.New(t, square, harness.Unhurried)
	mesh.Start(fourHosts...)
	voter := mesh.Host("a").Qmesh("vote", "feeder", "yes", "--as", "a.1")
	mesh.Host("b").Qmesh("propose", "main", "feeder", "--as", "b.1", "--body", "open them all")
	voter.Want(2, "no vote was cast", `"open them all"`, "--body")
}

func TestDatedProposalIsSavedUnderItsNameAndASlotThatHasBegun(t *testing.T) {
	t.Parallel()
	mesh := harness.New(t, square, harness.Unhurried)
	mesh.Start(fourHosts...)
	var result struct {
		Slot   uint64 `json:",string"`
		Motion struct{ ID string }
	}
	said := mesh.Host("b").Qmesh("propose", "main", "storm", "--as", "b.1", "--dated", "--json").Want(1, "STATE_SAVED") // Nobody votes, so no option wins.
	if err := json.Unmarshal([]byte(said), &result); err != nil {
		t.Fatal(err)
	}
	if date := tally.DateOf(result.Motion.ID); date == 0 || date > result.Slot || result.Motion.ID != tally.Dated("storm", date) {
		t.Errorf("slot %d has the id %q", result.Slot, result.Motion.ID)
	}
}
