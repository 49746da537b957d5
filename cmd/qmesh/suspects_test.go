package main

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/daemon/config"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

func TestAnyHostNamesADropperAndSaysWhatStoppingOrRevokingItWouldDo(t *testing.T) {
	tooltest.Slow(t)
	hosttest.Test(t, func(t *testing.T) {
		// The ring has two chords, and s11 lies behind s6. The office is far from all that.
		body := sim.Layout("s1-s2 s2-s3 s3-s4 s4-s5 s5-s6 s6-s7 s7-s8 s8-s9 s9-s10 s10-s1 s1-s6 s3-s8 s6-s11 s9-r1 r1-r2 r2-r3 r3-r4 r4-office")
		body.Authorities[0].Voters = body.Authorities[0].Voters[:11]
		mesh := hosttest.Start(t, body)
		for _, host := range body.Hosts[:11] {
			mesh.AwaitReady(host.Name)
			hosttest.KeepVoting(t, mesh.Agent(host.Name))
		}
		time.Sleep(20 * time.Second)
		office := "--dir " + string(mesh.Folder("office"))
		wantAnswer(t, false, "^No host has reported a suspect", "suspects %s", office)
		mesh.Do("s6", func(n *node.Node) {
			build := n.Relay.Build
			n.Relay.Build = func(draft *block.Draft) block.Built {
				for i := range draft.Slices {
					draft.Slices[i].Packets = slices.DeleteFunc(draft.Slices[i].Packets, func(p block.Packet) bool { return p.Entry.Origin() != n.Env.Self })
				}
				return build(draft)
			}
		})
		for number := range 28 {
			hosttest.Win(t, mesh.Agent("s1"), &client.Proposal{Authority: "main", Id: fmt.Sprint(number), Options: []string{"shed", "hold"}})
		}
		wantAnswer(t, true, `\n1 +s6 +confirmed .*\n  s1 +from .*replies lost.*test packets dropped.*CUT OFF 1: s11.*main +1 +0 +0\n.*qmesh audit s6.*--avoid s6`, "suspects %s", office)
		wantAnswer(t, true, `^host office: able to vote\n! 1 suspect[^\n]*: s6\n`, "status %s", office)
		wantAnswer(t, true, "s6 +suspect +claimed +reported by s1", "hosts s6 --dir %s", mesh.Folder("s5"))
		wantAnswer(t, false, `nobody has reported it.*CUT OFF 5: r1, .*To drain it`, "suspects s9 %s", office)
		wantAnswer(t, true, "cannot tell whether|MAY LACK SUSPECTS", "suspects --dir %s", mesh.Folder("s11"))
		if said, _ := typed("suspects %s", office); strings.Contains(said, "--revoke") {
			t.Errorf("with no proof it says:\n%s", said)
		}
		mesh.Stop("s6")
		time.Sleep(20 * time.Second)
		wantAnswer(t, true, `\n1 +s6 +confirmed [^\n]*now down.*Not asked[^\n]*s6, s11`, "suspects %s", office)
	})
}

func TestListSaysWhoIsNamedOnlyByAHostThatAccusesMany(t *testing.T) {
	tooltest.Slow(t)
	hosttest.Test(t, func(t *testing.T) {
		mesh := hosttest.Start(t, sim.Layout("a-b b-c c-d d-e e-f f-g g-h h-i i-j j-k k-a"))
		mesh.AwaitReady("a", "b", "k")
		for reporter, accused := range map[string][]core.HostID{"a": {1, 2, 3, 4, 5, 6, 7, 8, 9}, "b": {5}} {
			mesh.Do(reporter, func(n *node.Node) {
				for _, host := range accused {
					n.Env.Mishaps.Fire(core.Mishap{Kind: core.FalseShare, Count: 1, Path: core.Path{n.Env.Self, host}})
				}
			})
		}
		time.Sleep(10 * time.Second)
		wantAnswer(t, true, `\n1 +f +confirmed[^\n]*ago *\n2 +b +confirmed[^\n]*only hosts that accuse many name it\n.*a \(9, 8\)`, "suspects --dir %s", mesh.Folder("k"))
		wantAnswer(t, true, "! 1 accusing many hosts, and perhaps lying: a\n", "status --dir %s", mesh.Folder("k"))
	})
}

func TestHostThatIsShortOfTimeDoesNotSayThatNobodyIsSuspect(t *testing.T) {
	tooltest.Slow(t)
	hosttest.Test(t, func(t *testing.T) {
		mesh := hosttest.Start(t, sim.Layout("a-b b-c c-d d-a"))
		time.Sleep(20 * time.Second)
		mesh.Do("a", func(n *node.Node) { n.Env.LoadUntil[core.Short] = n.Env.Now() + time.Minute })
		wantAnswer(t, true, "^THIS LIST MAY LACK SUSPECTS: this host is short of processor time", "suspects --dir %s", mesh.Folder("a"))
		wantAnswer(t, true, "would cut nobody off", "suspects b --dir %s", mesh.Folder("a"))
		time.Sleep(time.Minute)
		wantAnswer(t, false, "^No host has reported a suspect", "suspects --dir %s", mesh.Folder("a"))
	})
}

func TestAHostStaysAvoidedUntilADraftSaysOtherwise(t *testing.T) {
	tooltest.Slow(t)
	foundNetwork(t)
	change := func(number int, flags string, want ...manifest.HostID) {
		t.Helper()
		for _, line := range []string{"draft %d --dir office --offline " + flags, "sign %d --dir office --key op.key", "install %d --dir office"} {
			tooltest.Must(typed("manifest "+line, number))
		}
		m := tooltest.Must(config.Folder("office").Chain()).Latest()
		if !slices.Equal(m.Avoided, want) || number < 5 && m.Authorities[0].Term != 1 {
			t.Errorf("after %q it avoids %v, in term %d", flags, m.Avoided, m.Authorities[0].Term)
		}
	}
	wantFailure(t, refusalOf("manifest draft 2 --dir office --avoid z"), `no host "z"`)
	wantFailure(t, refusalOf("manifest draft 2 --dir office --unavoid c"), "does not avoid")
	change(2, "--avoid d --avoid c --avoid d", 2, 3)
	change(3, "", 2, 3)
	change(4, "--unavoid d", 2)
	enrolHost("c", "cleaned", "")
	change(5, "--readmit c")
}

func TestRevocationThatWouldStopTheVotingIsDraftedOnlyOnPurpose(t *testing.T) {
	foundNetwork(t)
	wantFailure(t, refusalOf("manifest draft second --dir office --revoke c --revoke d"), "would stop the voting of main")
	if _, err := os.Stat("second"); err == nil {
		t.Error("the draft was written")
	}
	tooltest.Must(typed("manifest draft second --dir office --revoke c --revoke d --even-if-voting-stops"))
	tooltest.Must(typed("manifest draft forced --dir office --revoke c --revoke d --force-handover main"))
	tooltest.Must(typed("manifest draft one --dir office --revoke d"))
}

func TestRevocationCountsOnNothingThatHasYetToBeStarted(t *testing.T) {
	tooltest.Slow(t)
	foundNetwork(t)
	const stops = "would stop the voting of main"
	write := func(file, text string) { tooltest.Must(0, os.WriteFile("office/"+file, []byte(text), 0o600)) }
	enrolHost("e", "e", "")
	write("topology.csv", "a,b\na,d\nd,c\nb,c\na,e\ne,b\n")
	wantAnswer(t, true, "Counted as down[^\n]*: e\n.*"+stops, "manifest draft relay --dir office --revoke d")
	write("topology.csv", "a,b\na,b\nb,c\nc,d\nd,a\na,e\ne,b\n")
	tooltest.Must(typed("manifest draft spare --dir office --revoke d"))

	enrolHost("c", "new-c", "")
	enrolHost("d", "new-d", "")
	wantFailure(t, refusalOf("manifest draft swap --dir office --revoke c --readmit c --revoke d --readmit d"), stops)
}

func TestStatusOfALargeMeshFitsAScreenAndBeginsWithTheWorst(t *testing.T) {
	status := &qmeshv1.StatusResponse{Host: "office", Hosts: 3000, LinksUp: 2, Readiness: &qmeshv1.ReadyResponse{Ready: true}, Concerns: []string{"32 down: a, b"}}
	for number := range 150 {
		a := &qmeshv1.AuthorityView{Name: fmt.Sprint("region-", number), Spare: 19}
		if number%2 == 1 {
			a.Concerns = []string{a.GetName() + ": agents are silent"}
		}
		if number == 149 {
			a.Stopped, a.Spare = "no quorum", -1
		}
		status.Authorities, status.Concerns = append(status.Authorities, a), append(status.Concerns, a.GetConcerns()...)
	}
	var screen, whole page
	writeStatus(&screen, status, false)
	writeStatus(&whole, status, true)
	lines := strings.Split(screen.text.String(), "\n")
	if len(lines) > 45 || !strings.HasSuffix(lines[0], "region-149") || lines[2] != "! 32 down: a, b" || !strings.HasPrefix(lines[3], "! region-149") {
		t.Errorf("the screen is\n%s", &screen.text)
	}
	if all := whole.text.String(); strings.Count(all, "\n! ") != 76 || strings.Count(all, "\nregion-") != 150 {
		t.Errorf("the whole is\n%s", all)
	}
}
