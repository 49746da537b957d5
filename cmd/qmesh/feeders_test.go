package main

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/report"
	"github.com/quarantine-mesh/qmesh/internal/format/step"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// startDispatchersMesh has the dispatcher a, and b as the gateway of the only feeder.
func startDispatchersMesh(t *testing.T) *hosttest.Mesh {
	body := sim.Layout("a-b b-c c-a")
	body.Grants = []manifest.Grant{{LimitKW: 5000, AloneKW: 5000, Rotation: time.Hour}}
	body.Feeders = []manifest.Feeder{{Name: "mill", Substation: "b", Device: "rtu", Gateways: []manifest.AgentID{1}, UsualKW: 5000, Ordered: true}}
	mesh := hosttest.Start(t, body)
	mesh.AwaitReady("a", "b", "c")
	return mesh
}

// onDispatchersHost has all of those hosts vote for everything. The story runs commands on a.
func onDispatchersHost(t *testing.T, story func(t *testing.T, mesh *hosttest.Mesh, want func(command, says string, status error))) {
	tooltest.Slow(t)
	hosttest.Test(t, func(t *testing.T) {
		mesh := startDispatchersMesh(t)
		hosttest.KeepVoting(t, mesh.Agent("a"), mesh.Agent("b"), mesh.Agent("c"))
		story(t, mesh, func(command, says string, status error) {
			t.Helper()
			if command != "feeders" {
				command += " --as a"
			}
			var said strings.Builder
			root := newRootCommand()
			root.SetArgs(append(strings.Fields(command), "--dir", string(mesh.Folder("a"))))
			root.SetOut(&said)
			root.SetErr(&said)
			if err := root.ExecuteContext(t.Context()); !strings.Contains(said.String(), says) || !errors.Is(err, status) {
				t.Errorf("%s returns %v, and says:\n%s", command, err, &said)
			}
		})
	})
}

// answerThat has a gateway report, for each tally, that a breaker was to open and stands so.
func answerThat(t *testing.T, gateway *client.Agent, breaker string, stands report.Position) {
	answerWith(t, gateway, func(result *client.Result) []report.Report {
		slot := map[string]uint64{"main": result.GetSlot()}
		part := &report.Order{Authority: "main", Slot: result.GetSlot(), ID: result.GetMotion().GetId(), Wants: report.Open, Stage: report.Sent}
		return []report.Report{{Sent: time.Now(), Signs: true, Orders: slot, Steps: slot, Breakers: []report.Breaker{{Name: breaker, Position: stands, Alarm: "missed", Order: part}}}}
	})
}

func TestOrderByHandNamesAStuckBreakerThatIsNotInTheTable(t *testing.T) {
	for stuck, sound := range map[string]string{"b": "c", "c": "b"} {
		onDispatchersHost(t, func(t *testing.T, mesh *hosttest.Mesh, want func(string, string, error)) {
			answerThat(t, mesh.Agent(stuck), "tie", report.Closed)
			answerThat(t, mesh.Agent(sound), "tie", report.Open)
			for _, command := range []string{"propose main one/ --answers 5s", "propose main two/"} {
				want(command+" --options open,hold --valid-for 30s", stuck+"/tie is not seen open", needsAttention)
			}
		})
	}
}

func TestShedByHandThatNoGatewayAnswersNeedsAttention(t *testing.T) {
	onDispatchersHost(t, func(_ *testing.T, _ *hosttest.Mesh, want func(string, string, error)) {
		want("propose main storm/ --body shed --options shed,hold --valid-for 30s", "Not answered", needsAttention)
	})
}

func TestDispatchersHostGoesOnReadingReportsDuringAnOrderByHand(t *testing.T) {
	onDispatchersHost(t, func(t *testing.T, mesh *hosttest.Mesh, want func(string, string, error)) {
		answerThat(t, mesh.Agent("b"), "mill", report.Open)
		answerThat(t, mesh.Agent("a"), "tie", report.Open)
		answerThat(t, mesh.Agent("c"), "tie", report.Open)
		want("propose main work/ --options open,hold --valid-for 30s", "", nil)
		want("feeders", "main: ordered 0 MW, off 0 MW\n  0  mill    5 MW (usual)  out\n", needsAttention)
	})
}

func TestDispatchersHostSaysThatAnotherReceiverHasItsReportsAndTakesThemBack(t *testing.T) {
	onDispatchersHost(t, func(t *testing.T, mesh *hosttest.Mesh, want func(string, string, error)) {
		time.Sleep(time.Second)
		mail := tooltest.Must(mesh.Agent("a").Mail(client.MailOptions{Receive: true}))
		defer mail.Close()
		time.Sleep(100 * time.Millisecond)
		want("feeders", "this host gets no reports", needsAttention)
		if time.Sleep(time.Second); mail.Err() == nil {
			t.Error("the other receiver still has them")
		}
	})
}

func TestFeedersNamesAStuckFeederAfterTheRestoreUntilItIsAcknowledged(t *testing.T) {
	onDispatchersHost(t, func(t *testing.T, mesh *hosttest.Mesh, want func(string, string, error)) {
		answerThat(t, mesh.Agent("b"), "mill", report.Closed)
		want("shed main 5 --yes", "failed to open: mill", needsAttention)
		want("restore main --yes", "failed to open", nil)
		want("feeders", "failed to open", needsAttention)
		want("acknowledge main mill", "", nil)
		want("feeders", "off 0 MW\n", nil)
	})
}

func TestOrderThatTheVotersHoldSaysThatItsSparingMayStand(t *testing.T) {
	tooltest.Slow(t)
	hosttest.Test(t, func(t *testing.T) {
		mesh := startDispatchersMesh(t)
		for _, voter := range []*client.Agent{mesh.Agent("a"), mesh.Agent("b"), mesh.Agent("c")} {
			go func() {
				for motion, err := range voter.Motions(t.Context()) {
					if choice := map[bool]string{true: step.Switch, false: step.Hold}[step.IsDirective(motion.GetBody())]; err == nil {
						_, _ = voter.Vote(t.Context(), motion, choice) // The tally shows what became of it.
					}
				}
			}()
		}
		var said strings.Builder
		root := newRootCommand()
		root.SetArgs(append(strings.Fields("shed main 5 --except mill --yes --as a --dir"), string(mesh.Folder("a"))))
		root.SetOut(&said)
		root.SetErr(&said)
		if err := root.ExecuteContext(t.Context()); !strings.Contains(fmt.Sprint(err), "voted to hold") || !strings.Contains(said.String(), "may have been saved already") {
			t.Errorf("it returns %v, and says:\n%s", err, &said)
		}
	})
}
