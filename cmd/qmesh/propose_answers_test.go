package main

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/report"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
	"github.com/quarantine-mesh/qmesh/proto/qmesh/v1/qmeshv1connect"
)

// answerOrders has an agent report a hold for each tally. One that lags speaks of an earlier slot.
func answerOrders(t *testing.T, agent *client.Agent, lag uint64) {
	answerWith(t, agent, func(result *client.Result) []report.Report {
		return []report.Report{{Orders: map[string]uint64{"main": result.GetSlot() - lag}, Breakers: []report.Breaker{{Name: "mill", Hold: true}, {Name: "spare"}}}}
	})
}

func answerWith(t *testing.T, agent *client.Agent, reports func(*client.Result) []report.Report) {
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() {
		mail := tooltest.Must(agent.Mail(client.MailOptions{}))
		defer mail.Close()
		for events := range agent.Follow(t.Context(), &client.Interest{Results: true}) {
			for _, result := range events.GetResults() {
				for _, r := range reports(result) {
					tooltest.Must(mail.Send("a", tooltest.Must(r.Encode()), time.Minute))
				}
			}
		}
	})
}

func TestProposeNamesTheBreakersThatHaveNotAnswered(t *testing.T) {
	tooltest.Slow(t)
	for i, c := range []struct {
		table       bool
		lag         uint64
		flags, ends string
	}{
		{true, 1, "", "Held: b/mill\nNot answered: c/quarry\n"},
		{true, 0, "", "Held: b/mill c/mill\n"},
		{false, 1, "--answers 2s", "Held: b/mill\nNot answered: a c\n"},
		{false, 1, "", ""},
	} {
		hosttest.Test(t, func(t *testing.T) {
			body := sim.Layout("a-b b-c c-a")
			if c.table {
				body.Feeders = []manifest.Feeder{
					{Name: "mill", Substation: "b", Device: "rtu", Gateways: []manifest.AgentID{1}, UnderFrequency: true},
					{Name: "quarry", Substation: "c", Device: "rtu", Gateways: []manifest.AgentID{2}, UnderFrequency: true},
					{Name: "hospital", Substation: "c", Device: "rtu", Gateways: []manifest.AgentID{2}},
				}
			}
			mesh := hosttest.Start(t, body)
			mesh.AwaitReady("a", "b", "c")
			run := mailCommandsOn(t, mesh)
			hosttest.KeepVoting(t, mesh.Agent("a"), mesh.Agent("b"), mesh.Agent("c"))
			answerOrders(t, mesh.Agent("b"), 0)
			answerOrders(t, mesh.Agent("c"), c.lag)
			tooltest.Must(run("b", "", "send", "a", "hello", "--until", "acknowledged"))

			said, err := run("a", "", strings.Fields(fmt.Sprintf("propose main storm-%d/ --options shed,hold --valid-for 30s %s", i, c.flags))...)
			lacking := strings.Contains(c.ends, "Not answered")
			if !strings.Contains(said, c.ends) || strings.Contains(said, "Not answered") != lacking || errors.Is(err, needsAttention) != lacking {
				t.Errorf("%+v: it returns %v, and says:\n%s", c, err, said)
			}
			if heard := tooltest.Must(run("a", "", "listen", "--count", "3")); !strings.Contains(heard, "hello") {
				t.Errorf("it has taken the agent's own message. These are left:\n%s", heard)
			}
		})
	}
}

func TestRestoreByHandWaitsForItsBreakersAndNamesThoseThatStayOpen(t *testing.T) {
	tooltest.Slow(t)
	hosttest.Test(t, func(t *testing.T) {
		body := sim.Layout("a-b b-c c-a")
		body.Feeders = []manifest.Feeder{{Name: "mill", Substation: "b", Device: "rtu", Gateways: []manifest.AgentID{1}, UnderFrequency: true}}
		mesh := hosttest.Start(t, body)
		mesh.AwaitReady("a", "b", "c")
		run := mailCommandsOn(t, mesh)
		hosttest.KeepVoting(t, mesh.Agent("a"), mesh.Agent("b"), mesh.Agent("c"))
		answerWith(t, mesh.Agent("b"), func(result *client.Result) (reports []report.Report) {
			for _, stage := range []report.Stage{report.Due, report.Stage(strings.TrimSuffix(result.GetMotion().GetId(), "/"))} {
				b := report.Breaker{Name: "mill", Position: report.Open, Order: &report.Order{Authority: "main", Slot: result.GetSlot(), Wants: report.Closed, Stage: stage}}
				if stage == report.Done {
					b.Position = report.Closed
				}
				reports = append(reports, report.Report{Orders: map[string]uint64{"main": result.GetSlot()}, Breakers: []report.Breaker{b}})
			}
			return reports
		})
		for _, ends := range []report.Stage{report.Barred, report.Done, report.Sent} {
			said, err := run("a", "", "propose", "main", string(ends)+"/", "--options", "restore,hold", "--valid-for", "30s")
			if open := ends != report.Done; strings.Contains(said, "b/mill is not seen closed") != open || errors.Is(err, needsAttention) != open {
				t.Errorf("with a close that is %s it returns %v, and says:\n%s", ends, err, said)
			}
		}
	})
}

func TestManifestThatChangesDuringARoundIsReadAgain(t *testing.T) {
	tooltest.Slow(t)
	hosttest.Test(t, func(t *testing.T) {
		mesh := hosttest.Start(t, sim.Layout("a-b b-c c-a"))
		mesh.AwaitReady("a", "b", "c")
		newest := readManifestAhead(t.Context(), mesh.Agent("a"), nil)
		fromFolder := readManifestAhead(t.Context(), mesh.Agent("a"), &mesh.Chain.Latest().Body)
		before := tooltest.Must(newest(t.Context())).Number

		draft := mesh.Chain.Latest().Next(time.Now(), "no change")
		draft.Sign(keys.Standard.NewSigner(mesh.Operator.Signing))
		conn, _ := mesh.Dial("a")
		admin := client.Service(conn, mesh.Secrets[0].OperatorCredential(), qmeshv1connect.NewAdminServiceClient)
		tooltest.Must(admin.InstallManifest(t.Context(), connect.NewRequest(&qmeshv1.InstallManifestRequest{File: draft.Encode()})))
		if after := tooltest.Must(newest(t.Context())).Number; before != 1 || after != 2 {
			t.Errorf("it read manifest %d, and then %d", before, after)
		}
		if after := tooltest.Must(fromFolder(t.Context())).Number; after != 2 {
			t.Errorf("it kept to manifest %d, which it had found in the folder", after)
		}
	})
}

func TestOrderByHandSucceedsOnlyIfItsBreakersStandAsOrdered(t *testing.T) {
	tooltest.Slow(t)
	// Each story gives the breaker of each of b's reports, from its part in the order.
	type story func(part report.Order) []report.Breaker
	standing := func(position report.Position) story {
		return func(part report.Order) []report.Breaker { return []report.Breaker{{Position: position, Order: &part}} }
	}
	standby := []report.Breaker{{Standby: true}}
	for name, c := range map[string]struct {
		body, says string
		reports    story
	}{
		"a standby answers last": {"restore", "b/mill is not seen closed", func(part report.Order) []report.Breaker {
			return slices.Concat(standing(report.Open)(part), standby)
		}},
		"a standby answers first": {"restore", "", func(part report.Order) []report.Breaker {
			return slices.Concat(standby, standing(report.Closed)(part))
		}},
		"only a standby answers": {"restore", "Not answered: b/mill", func(report.Order) []report.Breaker { return standby }},
		"a newer order has come": {"restore", "b/mill is not seen closed", func(part report.Order) []report.Breaker {
			return []report.Breaker{{Position: report.Open, Order: &report.Order{Authority: "main", Slot: part.Slot + 1}, ByHand: []report.Order{part}}}
		}},
		"a close fails": {"close b/mill", "b/mill is not seen closed", standing(report.Open)},
		"a close works": {"close b/mill", "", func(part report.Order) []report.Breaker {
			part.Stage = report.Done
			return standing(report.Closed)(part)
		}},
		"a name is misspelt":  {"close b/Mill", "no breaker has taken", func(report.Order) []report.Breaker { return []report.Breaker{{}} }},
		"an agent is unknown": {"close B/mill", "no breaker has taken", func(report.Order) []report.Breaker { return nil }},
	} {
		t.Run(name, func(t *testing.T) {
			hosttest.Test(t, func(t *testing.T) {
				body := sim.Layout("a-b b-c c-a")
				body.Feeders = []manifest.Feeder{{Name: "mill", Substation: "b", Device: "rtu", Gateways: []manifest.AgentID{1}, UnderFrequency: c.body == "restore"}}
				mesh := hosttest.Start(t, body)
				mesh.AwaitReady("a", "b", "c")
				hosttest.KeepVoting(t, mesh.Agent("a"), mesh.Agent("b"), mesh.Agent("c"))
				answerWith(t, mesh.Agent("b"), func(result *client.Result) (reports []report.Report) {
					for _, b := range c.reports(report.Order{Authority: "main", Slot: result.GetSlot(), Wants: report.Closed, Stage: report.Sent}) {
						b.Name = "mill"
						reports = append(reports, report.Report{Orders: map[string]uint64{"main": result.GetSlot()}, Breakers: []report.Breaker{b}})
					}
					return reports
				})
				said, err := mailCommandsOn(t, mesh)("a", "", "propose", "main", "work/", "--body", c.body, "--options", "close,hold", "--valid-for", "30s")
				if !strings.Contains(said, c.says) || errors.Is(err, needsAttention) != (c.says != "") {
					t.Errorf("it returns %v, and says:\n%s", err, said)
				}
			})
		})
	}
}

func TestOrderByHandSucceedsOnlyOnceItsLevelsAreSet(t *testing.T) {
	a, order := answers{answered: map[string]bool{}, effects: map[string]effect{}}, &client.Result{Authority: "main"}
	a.note("b", &report.Report{Unset: []report.Level{{Name: "mw", Authority: "main", Stage: report.Sent}}}, order)
	if !a.lacking() || !a.unsettled() {
		t.Error("it does not wait for the level, or succeeds without it")
	}
	if a.note("b", &report.Report{}, order); a.lacking() || a.unsettled() {
		t.Errorf("the level is set, and it says %q", a.unmet())
	}
}

func TestCloseByNameSucceedsOnlyOnceItHasHeld(t *testing.T) {
	for stage, lacks := range map[report.Stage]bool{report.Sent: true, report.Done: false} {
		a, part := newAnswers(true), report.Order{Authority: "main", Slot: 1, Wants: report.Closed, Stage: stage}
		a.closes = true
		a.note("b", &report.Report{Breakers: []report.Breaker{{Name: "mill", Position: report.Closed, Order: &part}}}, &client.Result{Authority: "main", Slot: 1})
		if a.lacking() != lacks {
			t.Errorf("of a close that is %s it says %q", stage, a.unmet())
		}
	}
}

func TestOrderByHandSucceedsOnAnUnknownPositionOnlyIfTheBreakerHasNoContact(t *testing.T) {
	for mover, lacks := range map[*report.Mover]bool{nil: false, {By: report.ByName, To: report.Closed}: true} {
		a, part := newAnswers(true), report.Order{Authority: "main", Slot: 1, Wants: report.Closed, Stage: report.Done}
		a.closes = true
		a.note("b", &report.Report{Breakers: []report.Breaker{{Name: "mill", Position: report.Unknown, Mover: mover, Order: &part}}}, &client.Result{Authority: "main", Slot: 1})
		if a.lacking() != lacks {
			t.Errorf("with the mover %v it says %q", mover, a.unmet())
		}
	}
}

func TestShedByHandNamesAFeederOfItsStageThatAnOldFileLeavesAlone(t *testing.T) {
	body := sim.Layout("a-b")
	body.Feeders = []manifest.Feeder{{Name: "mill", Gateways: []manifest.AgentID{1}, UnderFrequency: true, Points: []manifest.Point{{Key: "stage_kw", Value: "30000"}}}}
	for winner, named := range map[string]bool{"0": false, "20": false, "30": true} {
		for _, breakers := range [][]report.Breaker{nil, {{Name: "mill", Position: report.Closed}}} {
			order := &client.Result{Authority: "main", Slot: 1, Winner: winner, Motion: &qmeshv1.Motion{Body: []byte("shed")}}
			a := newAnswers(false)
			a.expect(&body, order, false)
			if a.note("b", &report.Report{Differs: []string{"question.shed"}, Breakers: breakers}, order); a.lacking() != named {
				t.Errorf("for %s MW and the breakers %v it says %q", winner, breakers, a.unmet())
			}
		}
	}
}
