package e2e

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/e2e/harness"
	"github.com/quarantine-mesh/qmesh/internal/daemon/credential"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
	"github.com/quarantine-mesh/qmesh/proto/qmesh/v1/qmeshv1connect"
)

func TestHostLogsEachEventOnceWithWhoDidItAndNoStrangerFillsTheLog(t *testing.T) {
	hosttest.Test(t, func(t *testing.T) {
		mesh, log := hosttest.New(t, sim.Layout(square)), new(harness.Process)
		options := mesh.Options("a")
		options.Log = slog.New(slog.NewJSONHandler(log, nil))
		runUntilEnd(t, options)
		for _, name := range fourHosts[1:] {
			mesh.Start(name)
		}
		time.Sleep(10 * time.Second)
		hosttest.KeepVoting(t, mesh.Agent("b"), mesh.Agent("c"), mesh.Agent("d"))
		motion := &client.Proposal{Authority: "main", Id: "shed", Options: []string{"yes", "no"}}
		hosttest.Win(t, mesh.Agent("a"), motion)
		tooltest.Must(mesh.Agent("a").Propose(t.Context(), motion))
		mesh.Convict("d", "b")
		time.Sleep(time.Second)

		draft := mesh.Chain.Latest().Next(time.Now(), "")
		draft.OperatorNames = []string{"control"}
		draft.Sign(keys.Standard.NewSigner(mesh.Operator.Signing))
		draft.Sign(keys.Standard.NewSigner(keys.Seed{1}))
		conn, agent := mesh.Dial("a")
		admin := client.Service(conn, mesh.Secrets[0].OperatorCredential(), qmeshv1connect.NewAdminServiceClient)
		for range 2 {
			tooltest.Must(admin.InstallManifest(t.Context(), connect.NewRequest(&qmeshv1.InstallManifestRequest{File: draft.Encode()})))
		}
		call := func(token string) {
			hosttest.HTTP(mesh.Socket("a"), http.MethodPost, qmeshv1connect.AdminServiceInstallManifestProcedure, token, "{}")
		}
		call(agent)
		began := time.Now()
		for range 300 {
			call("guess")
		}
		allowed := 101 + int(time.Since(began)/time.Second)
		time.Sleep(time.Minute)
		call("guess")
		time.Sleep(time.Second)

		var events []string
		lines, guesses := 0, 0
		for line := range strings.Lines(log.Output()) {
			var e struct {
				Event, By string
				Unlogged  int
			}
			if must(t, json.Unmarshal([]byte(line), &e)); e.By == credential.Fingerprint("guess") {
				lines, guesses = lines+1, guesses+1+e.Unlogged
			} else if e.Event != "" {
				events = append(events, fmt.Sprint(e.Event, " by ", e.By))
			}
		}
		if want := []string{"proposal by a", "quarantine by d", "manifest by control", "credential_refused by a"}; !slices.Equal(events, want) {
			t.Errorf("the events are %q", events)
		}
		if lines < 100 || lines > allowed || guesses != 301 {
			t.Errorf("%d lines account for %d of 301 guesses", lines, guesses)
		}
	})
}

func TestEachCallThatIsDeniedLeavesOneEvent(t *testing.T) {
	hosttest.Test(t, func(t *testing.T) {
		body := sim.Layout("a-b")
		body.Authorities[0].Proposers, body.Authorities[0].Openers = body.Authorities[0].Voters[1:], []manifest.HostID{1}
		mesh, log := hosttest.New(t, body), new(harness.Process)
		options := mesh.Options("a")
		options.Log = slog.New(slog.NewJSONHandler(log, nil))
		runUntilEnd(t, options)
		mesh.Start("b")
		time.Sleep(10 * time.Second)
		operator := mesh.Secrets[0].OperatorCredential()
		for _, procedure := range []string{qmeshv1connect.AgentServiceProposeProcedure, qmeshv1connect.AgentServiceVoteProcedure, qmeshv1connect.DispatchServiceOrderProcedure} {
			hosttest.HTTP(mesh.Socket("a"), http.MethodPost, procedure, operator, `{"authority": "main"}`)
		}
		conn, agent := mesh.Dial("a")
		reports, _ := client.Service(conn, operator, qmeshv1connect.NewDispatchServiceClient).Reports(t.Context(), connect.NewRequest(&qmeshv1.ReportsRequest{}))
		if reports.Receive() {
			t.Error("the operator gets an agent's reports")
		}
		hosttest.HTTP(mesh.Socket("a"), http.MethodPost, qmeshv1connect.AgentServiceProposeProcedure, agent, `{"authority": "main"}`)
		_, err := mesh.Agent("a").Propose(t.Context(), &client.Proposal{Authority: "main", Id: "shed", Options: []string{"yes", "no"}})
		time.Sleep(time.Second)
		for by, want := range map[string]int{credential.Fingerprint(operator): 4, "a": 2} {
			if got := strings.Count(log.Output(), fmt.Sprintf(`"event":"credential_refused","by":%q`, by)); got != want {
				t.Errorf("%d events for %d refusals of %s; the last call gave %v", got, want, by, err)
			}
		}
	})
}
