package e2e

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/e2e/harness"
	"github.com/quarantine-mesh/qmesh/internal/daemon/config"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/operator/setup"
	"github.com/quarantine-mesh/qmesh/internal/operator/topology"
)

// BenchmarkAge runs four real hosts of a network of 800, with 12,000 agents, after many manifests. One of the
// four has only the first manifest. In "older", the first 140 have the first layout and lie on disk whole.
func BenchmarkAge(b *testing.B) {
	b.Run("new", func(b *testing.B) { age(b, 0, 1) })
	b.Run("aged", func(b *testing.B) { age(b, 0, 1000) })
	b.Run("older", func(b *testing.B) { age(b, 140, 141) })
}

// agedBody has 40 authorities of 20 hosts, and "T", whose 300 voters are on the four hosts that it returns.
func agedBody(b *testing.B) (manifest.Body, []int) {
	mesh, err := topology.Read(topologyFile("grid800"))
	must(b, err)
	body, err := setup.Trial{AgentsPerHost: 1, IP: "127.77.0.1", FirstPort: 23000}.Body(mesh)
	must(b, err)
	order := mesh.Graph().BFS(0).Order
	body.Agents, body.Authorities = nil, make([]manifest.Authority, 41)
	join := func(a *manifest.Authority, host, agents int) {
		if len(a.Openers) < 3 {
			a.Openers, a.Proposers = append(a.Openers, manifest.HostID(host)), append(a.Proposers, manifest.AgentID(len(body.Agents)))
		}
		for k := range agents {
			a.Voters = append(a.Voters, manifest.AgentID(len(body.Agents)))
			body.Agents = append(body.Agents, manifest.Agent{Name: fmt.Sprintf("%s-%s-%d", a.Name, mesh.Names[host], k), Host: manifest.HostID(host)})
		}
	}
	for i, host := range order {
		body.Authorities[i/20].Name = fmt.Sprint("R", i/20)
		join(&body.Authorities[i/20], host, 15)
	}
	body.Authorities[40].Name = "T"
	for _, host := range order[:4] {
		join(&body.Authorities[40], host, 75)
	}
	return body, order[:4]
}

func age(b *testing.B, firstLayout, newest uint64) {
	body, four := agedBody(b)
	body.FirstLayout = firstLayout > 0
	network, err := setup.Build(keys.Standard, keys.Seed{1}, body)
	must(b, err)
	office, chain := config.Folder(b.TempDir()), network.Chain
	must(b, office.SaveChain(chain))
	for number := uint64(2); number <= newest; number++ {
		draft := chain.Latest().Next(chain.Latest().Issued, "one more agent")
		draft.FirstLayout = number <= firstLayout
		draft.Agents = append(draft.Agents, manifest.Agent{Name: fmt.Sprint("extra-", number), Host: 500})
		if number%10 == 0 && !draft.FirstLayout { // Every tenth also begins a term of an authority that the four do not serve.
			draft.Authorities[1+number/10%39].Deadline += time.Millisecond
			draft.SetTerms(chain.Latest())
		}
		draft.Sign(keys.Standard.NewSigner(network.Operator.Signing))
		file := draft.Encode()
		chain, err = chain.Extend(file)
		must(b, err)
		if draft.FirstLayout {
			must(b, os.WriteFile(office.ManifestFile(number), file, 0o600))
		}
	}
	must(b, office.SaveChain(chain))

	var hosts []*harness.Process
	var folders []config.Folder
	for i, id := range four {
		folder := config.Folder(b.TempDir())
		must(b, network.WriteHost(folder, manifest.HostID(id), office.ManifestFile(1)))
		for number := uint64(2); number <= newest && i < 3; number++ {
			must(b, os.Link(office.ManifestFile(number), folder.ManifestFile(number)))
		}
		folders = append(folders, folder)
	}
	start := func(folder config.Folder) (*harness.Process, float64) {
		began := time.Now()
		host := harness.Qmesh(b, "run", "--dir", string(folder))
		host.Await(`"started"`)
		return host, time.Since(began).Seconds()
	}
	host, firstStart := start(folders[0])
	time.Sleep(time.Second) // So that it has synced its store.
	host.Kill()
	var laterStart float64
	for _, folder := range folders {
		host, took := start(folder)
		hosts, laterStart = append(hosts, host), cmp.Or(laterStart, took)
	}
	began := time.Now()
	for _, err := os.Stat(folders[3].ManifestFile(newest)); err != nil && time.Since(began) < 3*time.Minute; _, err = os.Stat(folders[3].ManifestFile(newest)) {
		time.Sleep(50 * time.Millisecond)
	}
	catchUp := time.Since(began).Seconds()

	dir, proposer := string(folders[0]), body.Agents[body.Authorities[40].Proposers[0]].Name
	for _, folder := range folders {
		hosttest.Eventually(b, "a host that can vote", func() bool { return harness.Qmesh(b, "status", "--ready", "--dir", string(folder)).Wait() == 0 })
	}
	harness.Qmesh(b, "propose", "T", "a motion", "--as", proposer, "--dir", dir).Await("saved")
	export, path := harness.Qmesh(b, "export", "T", "--dir", dir).Want(0), filepath.Join(b.TempDir(), "tally.json")
	must(b, os.WriteFile(path, []byte(export), 0o600))
	trust := []string{"--network", chain.Latest().NetworkID().String()}
	if firstLayout > 0 {
		trust = []string{"--manifest", office.ManifestFile(newest)}
	}
	for b.Loop() {
		harness.Qmesh(b, append([]string{"verify", path}, trust...)...).Want(0, "Genuine")
	}
	b.ReportMetric(catchUp, "s-catch-up")
	b.ReportMetric(firstStart, "s-first-start")
	b.ReportMetric(laterStart, "s-start")
	b.ReportMetric(float64(len(export))/1000, "kB-export")
	b.ReportMetric(peakMiB(b, hosts[0]), "MiB-peak")
	b.ReportMetric(peakMiB(b, hosts[3]), "MiB-peak-catching-up")
}

func peakMiB(b *testing.B, host *harness.Process) float64 {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", host.PID()))
	must(b, err)
	kiB, err := strconv.ParseFloat(string(regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(status)[1]), 64)
	must(b, err)
	return kiB / 1024
}
