package e2e

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/e2e/harness"
	"github.com/quarantine-mesh/qmesh/internal/daemon/config"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	own "github.com/quarantine-mesh/qmesh/internal/daemon/release"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/proof"
	"github.com/quarantine-mesh/qmesh/internal/format/proof/prooftest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

// buildReleased builds the commit of a version that stores up to format 6, as packaging/release would.
func buildReleased(t *testing.T, version, commit string) (host build, gateway string) {
	if exec.Command("git", "-C", harness.Root(), "cat-file", "-e", commit).Run() != nil {
		t.Skip("this copy of the source lacks the history with commit", commit)
	}
	dir := t.TempDir()
	const steps = `git -C "$0" archive "$1" | tar -x -C "$2" && go build -C "$2" -trimpath -ldflags "$3" -o . ./cmd/qmesh ./cmd/qmesh-gateway`
	named := "-X github.com/quarantine-mesh/qmesh/internal/daemon/release.version=" + version
	if output, err := exec.Command("sh", "-c", steps, harness.Root(), commit, dir, named).CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	return build{version, filepath.Join(dir, "qmesh"), 6}, filepath.Join(dir, "qmesh-gateway")
}

// The fleet switches forth, back and forth under load. Then its gateways move on, with all feeders shed.
func TestFleetOfVersion7SwitchesToThisBuildAndBackUnderItsOwnLauncherAndLosesNothing(t *testing.T) {
	t.Parallel()
	old, oldGateway := buildReleased(t, "7.0", "90591010")
	next, nextGateway := build{own.Version(), harness.Build(t, "cmd/qmesh"), own.NewestFormat}, harness.Build(t, "cmd/qmesh-gateway")
	main := electorate{"main", strings.Fields("e a b c d f culprit"), time.Second, hosttest.LongDeadline}
	f := enrolFleet(t, old, square+" e-a e-c f-b f-d culprit-a culprit-f", main)
	north := f.addDistrict(fourHosts...)
	f.signFirst()
	f.startAll()
	north.startGateways(oldGateway)
	north.order("shed", "north", "5", "--rotate", "2s")

	load := f.load()
	wantPrunedKept := load.prune(main)
	wantQuarantined := f.convictLast()
	load.keepProposing(main)
	load.keepSending("b", "d")
	load.awaitProgress()
	north.awaitRotation()

	f.tool = next
	f.stage(next, main.hosts...)
	var waiting []string
	for _, step := range [][2]build{{old, next}, {next, old}, {old, next}} {
		waiting = append(waiting, fmt.Sprint("before switch ", len(waiting)))
		f.Host("a").Qmesh("send", "c.1", waiting[len(waiting)-1], "--as", "a.1", "--expiry", "1h", "--until", "acknowledged").Want(0)
		file, _ := f.signSwitch(step[0], step[1], soon())
		f.publish(file)
		f.awaitRelease(step[1], f.names...)
		load.awaitProgress()
		north.awaitRotation()
		wantQuarantined()
	}

	north.shedAll()
	north.replaceGateways(nextGateway)
	north.await(true, "ordered 0 MW, off 0 MW", "restore", "north", "--stage-every", "1s")
	f.wantWaiting("c", waiting)
	wantPrunedKept()
	load.wantNothingLost()
}

// prune saves some rounds, and has every host prune them. It returns the check that they are neither lost nor forgotten.
func (l *agentLoad) prune(e electorate) (wantKept func()) {
	l.saveRounds([]electorate{e}, 3)
	pruned, archive, first := l.tallies(), filepath.Join(l.t.TempDir(), "archive"), l.Host(l.names[0])
	clear(l.saved)
	holdsAny := func(host string) bool {
		var listed struct {
			ArchivedBelow uint64 `json:",string"`
		}
		l.Host(host).Call(l.Host(host).Credential("--viewer"), "AgentService/ListSlots", fmt.Sprintf(`{"authority": %q, "held": true}`, e.name), &listed)
		for slot := range pruned {
			if slot.number >= listed.ArchivedBelow {
				return true
			}
		}
		return false
	}
	hosttest.Eventually(l.t, "the hosts to prune", func() bool {
		l.run("archive", archive, "--dir", first.Dir).Wait()
		for _, host := range l.names {
			l.run("prune", archive, "--keep", "0s", "--dir", l.Host(host).Dir).Wait()
		}
		return !slices.ContainsFunc(l.names, holdsAny)
	})
	return func() {
		if slices.ContainsFunc(l.names, holdsAny) {
			l.t.Error("a host has forgotten that it has pruned")
		}
		agent := first.Agent(1)
		for slot, id := range pruned {
			result, err := agent.Decide(hosttest.Context(l.t), &client.Proposal{Authority: e.name, Id: id, Options: []string{"yes", "no"}})
			if result.GetSlot() != slot.number && !strings.Contains(fmt.Sprint(err), fmt.Sprint("pruned: look up slot ", slot.number)) {
				l.t.Errorf("the pruned motion %q gets %v, %v", id, result, err)
			}
		}
		hosttest.Eventually(l.t, "the archive to be continued", func() bool { return l.run("archive", archive, "--dir", first.Dir).Wait() == 0 })
		manifests := tooltest.Must(filepath.Glob(l.office() + "/manifests/*.manifest"))
		l.run("verify", archive, "--manifest", manifests[len(manifests)-1]).Want(0)
	}
}

// convictLast has the last host quarantined, and no longer counts it among the fleet. It returns the check that all others hold the proof.
func (f *fleet) convictLast() (wantQuarantined func()) {
	f.names, f.convicted = f.names[:len(f.names)-1], f.names[len(f.names)-1]
	folder, first := config.Folder(f.Host(f.convicted).Dir), f.Host(f.names[0])
	chain := tooltest.Must(folder.Chain())
	identity := tooltest.Must(folder.Identity(chain.Latest()))
	guilt := prooftest.Guilt(&sim.Host{ID: identity.Host, Chain: chain, Signer: keys.Standard.NewSigner(identity.Secret.Signing)})
	first.Call(first.Credential(), "AuditService/ReportProof", asJSON(f.t, &qmeshv1.ReportProofRequest{Proof: proof.Encode(guilt)}), &struct{}{})
	wantQuarantined = func() {
		for _, host := range f.names {
			f.awaitOutput(host, "forked its log", "hosts", f.convicted)
		}
	}
	wantQuarantined()
	return wantQuarantined
}

// wantWaiting has a host's agent read its messages for the first time.
func (f *fleet) wantWaiting(host string, want []string) {
	receiver := tooltest.Must(f.Host(host).Agent(1).Mail(client.MailOptions{Receive: true}))
	defer receiver.Close()
	var got []string
	for len(got) < len(want) {
		messages, err := receiver.Receive(hosttest.Context(f.t))
		must(f.t, err)
		for _, m := range messages {
			got = append(got, string(m.Payload))
		}
		receiver.Confirm(messages...)
	}
	if !slices.Equal(got, want) {
		f.t.Errorf("the messages that waited are %q, want %q", got, want)
	}
}
