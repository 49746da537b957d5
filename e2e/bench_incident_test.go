package e2e

import (
	"fmt"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"github.com/quarantine-mesh/qmesh/e2e/harness"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/signing"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// BenchmarkIncident reports on one authority with 300 agents on 20 hosts, from a voter, from a host three hops away, and from an archive.
// It uses four cores at most. The culprit votes in every round, and tips every third.
func BenchmarkIncident(b *testing.B) {
	for _, rounds := range []int{1_800, 43_200, 86_400} {
		b.Run(fmt.Sprint(rounds), func(b *testing.B) {
			mesh, since, until := meshWithRounds(b, rounds)
			host, dir := "--dir="+string(mesh.Folder("h0")), b.TempDir()+"/archive"
			mesh.AwaitReady("h0", "office")
			report := func(source ...string) func(*testing.B) {
				return func(b *testing.B) {
					for b.Loop() {
						args := []string{"incident", "h2", "--since", since.Format(time.RFC3339), "--until", until.Format(time.RFC3339), "--out", b.TempDir() + "/out"}
						command := harness.Start(b, []string{"GOMAXPROCS=4"}, harness.Build(b, "cmd/qmesh"), append(args, source...)...)
						b.ReportMetric(peakUntilEnd(command), "MiB")
						output := command.Want(0, fmt.Sprintf("voted in %d and tipped %d", rounds, rounds/3))
						b.ReportMetric(float64(strings.Count(output, "rounds verified")), "progress-lines")
					}
				}
			}
			b.Run("voter", report(host))
			if rounds < 2000 { // The mesh gives it about 220 a second.
				b.Run("office", report("--dir", string(mesh.Folder("office"))))
			}
			output, _ := exec.Command(harness.Build(b, "cmd/qmesh"), "archive", dir, host).CombinedOutput() // No host ran in the slots after those rounds.
			if !strings.Contains(string(output), fmt.Sprint(rounds, " outcomes")) {
				b.Fatalf("%s", output)
			}
			b.Run("archive", report("--archive", dir, "--network", mesh.Chain.Latest().NetworkID().String()))
		})
	}
}

// peakUntilEnd gives MiB. The peak that Linux reports at a process's end includes its parent's.
func peakUntilEnd(p *harness.Process) (peak float64) {
	for ; !p.Ended(); time.Sleep(10 * time.Millisecond) {
		if process, err := procfs.NewProc(p.PID()); err == nil {
			status, _ := process.NewStatus() // It may have ended.
			peak = max(peak, float64(status.VmHWM>>20))
		}
	}
	return peak
}

// meshWithRounds gives each host a round for every slot between the two times.
func meshWithRounds(b *testing.B, rounds int) (_ *hosttest.Mesh, since, until time.Time) {
	const size, seats, period = 20, 15, 2 * time.Second
	var links []string
	for id := range size {
		links = append(links, fmt.Sprintf("h%d-h%d", id, (id+1)%size))
	}
	body := sim.Layout(strings.Join(links, " ") + " h0-near near-far far-office")
	body.Agents, body.Authorities[0].Voters = body.Agents[:size], body.Authorities[0].Voters[:size]
	for id := size; id < size*seats; id++ {
		body.Agents = append(body.Agents, manifest.Agent{Name: fmt.Sprint("agent-", id), Host: manifest.HostID(id % size)})
		body.Authorities[0].Voters = append(body.Authorities[0].Voters, manifest.AgentID(id))
	}
	until = time.Now().Add(-time.Minute).Truncate(period)
	body.Issued, body.Authorities[0].Period = until.Add(-time.Duration(rounds)*period), period
	mesh := hosttest.Start(b, body)
	var hosts []signing.Author
	for id, secret := range mesh.Secrets[:size] {
		hosts = append(hosts, signing.Author{Host: manifest.HostID(id), Signer: keys.Standard.NewSigner(secret.Signing), Manifest: mesh.Chain.Latest()})
	}
	records, first := make([]*tally.Record, rounds), mesh.Chain.Latest().Authorities[0].SlotAt(body.Issued)
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for n := range rounds {
		group.Go(func() error {
			a, err := tally.Of(mesh.Chain, tally.Slot{Term: 1, Number: first + uint64(n)})
			if err == nil {
				records[n] = savedRecord(a, hosts, n%3 == 0)
			}
			return err
		})
	}
	must(b, group.Wait())
	for some := range slices.Chunk(records, 200) {
		var keeping sync.WaitGroup
		for _, host := range body.Hosts[:size] {
			keeping.Go(func() {
				mesh.Do(host.Name, func(n *node.Node) {
					for _, record := range some {
						n.Rounds.History.Log(0).Keep(record, nil)
					}
				})
			})
		}
		keeping.Wait()
	}
	return mesh, body.Issued, until
}

// savedRecord has all agents vote yes, but for those of just under half of the hosts if they dissent.
func savedRecord(a tally.Agreement, hosts []signing.Author, dissent bool) *tally.Record {
	m := &tally.Motion{Slot: a.Slot, Question: tally.Question{ID: fmt.Sprint("shed-", a.Slot.Number), Options: []string{"yes", "no"}}, Opened: a.Start(), VoteWithin: time.Second}
	m.Sign(hosts[0].Sign)
	var ballots []*tally.Ballot
	for at, host := range hosts {
		choices := make([]int, len(a.Members[at].Agents))
		for seat := 0; dissent && at > len(hosts)/2 && seat < len(choices); seat++ {
			choices[seat] = 1
		}
		ballots = append(ballots, a.NewBallot(host.Signer, at, m, choices))
	}
	t := &tally.Tally{Slot: a.Slot, Motion: m.Hash, Sums: tooltest.Must(a.AddBallots(ballots))}
	t.Sign(hosts[0].Sign)
	certify := func(digest keys.Hash) tally.Certificate {
		var shares []*tally.SignedShare
		for _, host := range hosts[:2*len(hosts)/3+1] {
			share := a.NewSignedShare(host.Signer, digest)
			share.Sign(host.Sign)
			shares = append(shares, share)
		}
		return tooltest.Must(a.AddSignedShares(shares))
	}
	lock := tally.Lock{Value: tally.Value{Slot: a.Slot, Motion: m, Tally: t}, Endorsed: certify(a.EndorseDigest(0, t.Hash))}
	return &tally.Record{Lock: lock, Committed: certify(a.CommitDigest(&lock))}
}
