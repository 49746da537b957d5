package console_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/go-rod/rod/lib/input"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/daemon/console"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/browsertest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestConsoleOfAHostThatTakesNoPartGivesNoFalseAlarmAndNoFalseComfort(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	body := sim.Layout("office-a office-b a-b b-c c-d d-a")
	a := &body.Authorities[0]
	a.Period, a.Deadline, a.Openers, a.Proposers, a.Voters = 200*time.Millisecond, 3*time.Second, []manifest.HostID{1}, []manifest.AgentID{1}, a.Voters[1:]
	mesh := hosttest.New(t, body)
	address, credential := startWithConsole(t, mesh)
	for _, name := range []string{"a", "b", "c", "d"} {
		mesh.Start(name)
	}
	mesh.AwaitReady("a", "b", "c", "d")
	hosttest.KeepVoting(t, mesh.Agent("a"), mesh.Agent("b"), mesh.Agent("c"), mesh.Agent("d"))
	var result *client.Result
	hosttest.Eventually(t, "a round in time", func() bool { // On a busy machine one can truly be late.
		result = hosttest.WinAtLast(t, mesh.Agent("a"), &client.Proposal{Authority: "main", Id: fmt.Sprint(result.GetSlot(), "/"), Options: []string{"shed", "hold"}, ValidForMs: 600_000})
		return !result.GetLate()
	})
	page := browsertest.Open(t, console.Address(address, credential))
	page.MustSetViewport(360, 740, 2, true)
	time.Sleep(time.Until(result.GetMotion().GetDeadline().AsTime())) // The console's host asks for the round only after this.
	page.Click(fmt.Sprintf(`.bars [title*="/%d:"]`, result.GetSlot()))
	page.Await("#detail", "The authority's hosts say that they knew of it")
	if text := page.MustElement("#detail").MustText(); strings.Contains(text, "late") {
		t.Errorf("the round is called late:\n%s", text)
	}
	page.Await("#ready.good", "able to vote")

	mesh.Stop("c")
	mesh.Stop("d")
	page.Click(`[title="main"] button`)
	page.Await("#voting", "voting has stopped in main")
	inView := page.MustEval(`() => {
		scrollTo(0, document.body.scrollHeight);
		const voting = document.querySelector("#voting"), { x, y, width, height } = voting.getBoundingClientRect();
		return scrollY > 0 && document.elementFromPoint(x + width / 2, y + height / 2) === voting;
	}`).Bool()
	if !inView || page.MustHas("header .good") {
		t.Error("at the foot of a phone's page, the header is out of view or has something green")
	}
	page.Screenshot("console-stopped")
}

func TestRevokingAHostKeepsItsProofAndShowsWhoIsStranded(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	body := sim.Layout("a-b b-c c-a c-d d-e")
	body.Hosts[4].Name = "Łódź-Tromsø"
	mesh := hosttest.New(t, body)
	address, credential := startWithConsole(t, mesh)
	mesh.Start("b")
	mesh.Start("c")
	mesh.Convict("d", "a")
	page := browsertest.Open(t, console.Address(address, credential))
	page.Await("#attention", "1 quarantined and confined: d")

	draft := mesh.Chain.Latest().Next(time.Now(), "d was broken into")
	draft.Drop(3)
	draft.SetTerms(mesh.Chain.Latest())
	draft.Sign(keys.Standard.NewSigner(mesh.Operator.Signing))
	mesh.Stop("a")
	if err := mesh.Folder("a").SaveChain(tooltest.Must(mesh.Chain.Extend(draft.Encode()))); err != nil {
		t.Fatal(err)
	}
	mesh.Start("a")
	page.Await("#attention", "Revoked, with evidence against them: d")
	page.Await("#attention", "1 cut off: Łódź-Tromsø")
	page.Click("#attention .hint button")
	page.Await("#detail", "signed two different ballots")
	if proof := downloaded(t, page, mesh); len(proof.GetProofs()) != 1 {
		t.Errorf("the download holds %d proofs", len(proof.GetProofs()))
	}
	page.MustElement(".meshmap input").MustInput("lodz tromso").MustType(input.Enter)
	page.Await("#detail", "Host Łódź-Tromsø: cut off")
}

func TestClickSurvivesARedrawBetweenPressAndRelease(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	page := browsertest.Open(t, console.Address(startWithConsole(t, hosttest.New(t, sim.Layout("a-b")))))
	page.Await("#authorities", "main")
	at := page.MustEval(`() => { const { x, y } = document.querySelector('[title="main"] button').getBoundingClientRect(); return [x + 5, y + 5] }`).Arr()
	page.Mouse.MustMoveTo(at[0].Num(), at[1].Num()).MustDown("left")
	page.MustEval(`() => meshConsole.showAuthorities({ ...meshConsole.status, authorities: meshConsole.status.authorities.map((a) => ({ ...a, hosts: 99 })) })`)
	page.Mouse.MustUp("left")
	page.Await("#history", "History of main")
}
