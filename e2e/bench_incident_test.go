package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/quarantine-mesh/qmesh/e2e/harness"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/signing"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/operator/setup"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

// BenchmarkIncident reports on an archive of one authority with 300 agents on four hosts. The culprit votes in every round, and tips every third.
func BenchmarkIncident(b *testing.B) {
	for _, rounds := range []int{1_800, 43_200} {
		b.Run(fmt.Sprint(rounds), func(b *testing.B) {
			dir, program := b.TempDir(), harness.Build(b, "cmd/qmesh")
			network := writeRounds(b, dir, rounds)
			for b.Loop() {
				command := exec.Command(program, "incident", "c", "--since", "2020-01-01", "--archive", dir, "--network", network, "--out", b.TempDir()+"/out")
				output, _ := command.CombinedOutput() // It names the index that this archive lacks.
				if want := fmt.Sprintf("voted in %d and tipped %d", rounds, rounds/3); !strings.Contains(string(output), want) {
					b.Fatalf("it did not say %q:\n%s", want, output)
				}
				b.ReportMetric(float64(command.ProcessState.SysUsage().(*syscall.Rusage).Maxrss>>10), "MiB")
				b.ReportMetric(float64(strings.Count(string(output), "rounds verified")), "progress-lines")
			}
		})
	}
}

// writeRounds makes files as large as `qmesh archive` does, and returns the network's identity.
func writeRounds(b *testing.B, dir string, rounds int) string {
	const firstSlot, seats, fileBytes = 810_000_000, 75, 16 << 20
	body := sim.Layout(square)
	for id := len(body.Agents); id < 4*seats; id++ {
		body.Agents = append(body.Agents, manifest.Agent{Name: fmt.Sprint("agent-", id), Host: manifest.HostID(id % 4)})
		body.Authorities[0].Voters = append(body.Authorities[0].Voters, manifest.AgentID(id))
	}
	network := tooltest.Must(setup.Build(keys.Standard, keys.Seed{1}, body))
	var hosts []signing.Author
	for id, secret := range network.Secrets {
		hosts = append(hosts, signing.Author{Host: manifest.HostID(id), Signer: keys.Standard.NewSigner(secret.Signing), Manifest: network.Chain.Latest()})
	}
	outcomes := make([][]byte, rounds)
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for n := range rounds {
		group.Go(func() error {
			a, err := tally.Of(network.Chain, tally.Slot{Term: 1, Number: uint64(firstSlot + n)})
			if err == nil {
				outcomes[n] = savedRecord(a, hosts, n%3 == 0).Encode()
			}
			return err
		})
	}
	must(b, group.Wait())
	for from, each := 0, fileBytes/len(outcomes[0]); from < rounds; from += each {
		below := min(from+each, rounds)
		covers := &qmeshv1.SlotRange{Authority: "main", FromSlot: uint64(firstSlot + from), BelowSlot: uint64(firstSlot + below)}
		file := tooltest.Must(protojson.Marshal(&qmeshv1.Bundle{Manifests: network.Chain.Files(), Outcomes: outcomes[from:below], Covers: covers}))
		must(b, os.WriteFile(filepath.Join(dir, fmt.Sprintf("rounds-main-%.8s-%020d.json", keys.Sum([]byte("main")), covers.GetFromSlot())), file, 0o600))
	}
	return network.Chain.Latest().NetworkID().String()
}

// savedRecord has all agents vote yes, but for the last host's if it dissents.
func savedRecord(a tally.Agreement, hosts []signing.Author, dissents bool) *tally.Record {
	m := &tally.Motion{Slot: a.Slot, Question: tally.Question{ID: fmt.Sprint("shed-", a.Slot.Number), Options: []string{"yes", "no"}}, Opened: a.Start(), VoteWithin: time.Second}
	m.Sign(hosts[0].Sign)
	var ballots []*tally.Ballot
	for at, host := range hosts {
		choices := make([]int, len(a.Members[at].Agents))
		for seat := 0; dissents && at == len(hosts)-1 && seat < len(choices); seat++ {
			choices[seat] = 1
		}
		ballots = append(ballots, a.NewBallot(host.Signer, at, m, choices))
	}
	t := &tally.Tally{Slot: a.Slot, Motion: m.Hash, Sums: tooltest.Must(a.AddBallots(ballots))}
	t.Sign(hosts[0].Sign)
	certify := func(digest keys.Hash) tally.Certificate {
		var shares []*tally.SignedShare
		for _, host := range hosts[:3] {
			share := a.NewSignedShare(host.Signer, digest)
			share.Sign(host.Sign)
			shares = append(shares, share)
		}
		return tooltest.Must(a.AddSignedShares(shares))
	}
	lock := tally.Lock{Value: tally.Value{Slot: a.Slot, Motion: m, Tally: t}, Endorsed: certify(a.EndorseDigest(0, t.Hash))}
	return &tally.Record{Lock: lock, Committed: certify(a.CommitDigest(&lock))}
}
