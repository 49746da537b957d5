package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/e2e/harness"
	"github.com/quarantine-mesh/qmesh/internal/config"
	"github.com/quarantine-mesh/qmesh/internal/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/manifest"
	"github.com/quarantine-mesh/qmesh/internal/tally"
)

const (
	benchPeriod = 500 * time.Millisecond
	benchRounds = 20
)

// bench is a running mesh that has saved some rounds.
type bench struct {
	mesh                        *harness.Mesh
	host                        *harness.Host
	proposer                    *client.Agent
	agent, credential, operator string
	far                         string
	question                    *client.Proposal
	first, last                 *client.Result
	cursor                      string
}

// BenchmarkCalls times each call of the API and each command, on real processes:
//
//	go test ./e2e -run none -bench Calls -benchtime 10x
//
// Small is 4 hosts with an agent each, and an empty motion. Large is 300 hosts with 10 agents each,
// and a motion with 16 options and nearly the longest body that so many voters leave room for.
// Each mesh holds 20 rounds or more. Only the first run of prune deletes any.
func BenchmarkCalls(b *testing.B) {
	b.Run("small", func(b *testing.B) {
		startBench(b, harness.New(b, square, "--period", benchPeriod.String()), 2, 0).run(b)
	})
	b.Run("large", func(b *testing.B) {
		grid := filepath.Join(harness.Root(), "topologies", "grid300.csv")
		startBench(b, harness.FromFile(b, grid, "--period", benchPeriod.String(), "--agents-per-host", "10"), tally.MaxOptions, 2900).run(b)
	})
}

func startBench(b *testing.B, mesh *harness.Mesh, options, body int) *bench {
	chain, err := config.Folder(mesh.Dir).Chain()
	if err != nil {
		b.Fatal(err)
	}
	m := chain.Latest()
	var names []string
	for _, host := range m.Hosts {
		names = append(names, host.Name)
		mesh.Host(host.Name).Configure("log_budget_mib = 1\nreserve_mib = 0")
	}
	mesh.Start(names...)
	voteEverywhere(b, mesh, m)
	s := &bench{mesh: mesh, host: mesh.Host(names[m.Authorities[0].Openers[0]]), far: names[len(names)-1]}
	s.agent, s.proposer = s.host.Name+".1", s.host.Agent(1)
	s.credential, s.operator = s.host.Credential(s.agent), s.host.Credential()
	s.question = &client.Proposal{Authority: "main", Body: make([]byte, body)}
	for i := range options {
		s.question.Options = append(s.question.Options, fmt.Sprint("option-", i))
	}
	var start jsonEvents
	s.host.Call(s.credential, "AgentService/Poll", `{"results": true}`, &start)
	s.cursor, s.first = start.Cursor, s.decide(b)
	for range benchRounds - 1 {
		s.decide(b)
	}
	return s
}

func voteEverywhere(b *testing.B, mesh *harness.Mesh, m *manifest.Manifest) {
	for _, member := range m.Electorate(0).Members {
		host := mesh.Host(m.Hosts[member.Host].Name)
		_, secret, err := config.Folder(host.Dir).Identity(m)
		if err != nil {
			b.Fatal(err)
		}
		conn := host.Dial()
		for _, agent := range member.Agents {
			hosttest.KeepVoting(b, conn.Agent(secret.Credential(m.Agents[agent].Name)))
		}
	}
}

func (s *bench) decide(b *testing.B) *client.Result {
	s.question.Id = fmt.Sprint(time.Now().UnixNano())
	var err error
	if s.last, err = s.proposer.Decide(hosttest.Context(b), s.question); err != nil {
		b.Fatal(err)
	}
	return s.last
}

func (s *bench) run(b *testing.B) {
	s.runLibrary(b)
	s.runJSON(b)
	s.runCommands(b)
}

// inFreshSlots times f from the start of a slot each time, since a slot takes one round.
func inFreshSlots(f func(*testing.B)) func(*testing.B) {
	return func(b *testing.B) {
		for b.Loop() {
			b.StopTimer()
			time.Sleep(time.Until(time.Now().Truncate(benchPeriod).Add(benchPeriod + time.Millisecond)))
			b.StartTimer()
			f(b)
		}
	}
}

func (s *bench) runLibrary(b *testing.B) {
	b.Run("go/Propose", inFreshSlots(func(b *testing.B) {
		s.question.Id = fmt.Sprint(time.Now().UnixNano())
		if _, err := s.proposer.Propose(b.Context(), s.question); err != nil {
			b.Fatal(err)
		}
	}))
	b.Run("go/Decide", inFreshSlots(func(b *testing.B) { s.decide(b) }))
}

func (s *bench) runJSON(b *testing.B) {
	round := fmt.Sprintf(`{"authority": "main", "slot": %d}`, s.first.GetSlot())
	for _, call := range [][2]string{
		{"AgentService/Describe", `{}`},
		{"AgentService/Vote", strings.Replace(round, "}", `, "option": "option-0"}`, 1)},
		{"AgentService/Poll", fmt.Sprintf(`{"results": true, "evidence": true, "cursor": %q}`, s.cursor)},
		{"AgentService/GetResult", round},
		{"AgentService/ListSlots", fmt.Sprintf(`{"authority": "main", "fromSlot": %d, "limit": %d}`, s.first.GetSlot(), benchRounds)},
		{"AgentService/Export", `{"round": ` + round + `}`},
		{"OperatorService/Ready", `{}`},
		{"OperatorService/Counters", `{}`},
		{"OperatorService/Status", `{"rounds": 20}`},
		{"OperatorService/Hosts", `{"links": true}`},
		{"OperatorService/Why", round},
		{"OperatorService/Route", fmt.Sprintf(`{"from": %q, "to": %q}`, s.host.Name, s.far)},
		{"metrics"},
	} {
		method, path, credential := http.MethodPost, "/qmesh.v1."+call[0], s.operator
		if strings.HasPrefix(call[0], "Agent") {
			credential = s.credential
		} else if call[1] == "" {
			method, path = http.MethodGet, "/"+call[0]
		}
		b.Run("json/"+filepath.Base(call[0]), func(b *testing.B) {
			for b.Loop() {
				if status, answer := s.host.HTTP(method, path, credential, call[1]); status != http.StatusOK {
					b.Fatalf("status %d: %s", status, answer)
				}
			}
		})
	}
}

func (s *bench) runCommands(b *testing.B) {
	round, archive := fmt.Sprint("main/", s.first.GetSlot()), filepath.Join(s.mesh.Dir, "archive")
	file := writeFile(b, "tally.json", s.host.Qmesh("export", round).Want(0))
	timed := func(name string, prepare func(), args ...string) {
		if args[0] != "verify" {
			args = append(args, "--dir", s.host.Dir)
		}
		b.Run("qmesh/"+name, func(b *testing.B) {
			for b.Loop() {
				if prepare(); harness.Qmesh(b, args...).Wait() > 1 {
					b.Fatal("the command failed")
				}
			}
		})
	}
	nothing := func() {}
	timed("credential", nothing, "credential", s.agent)
	timed("status", nothing, "status")
	timed("rounds", nothing, "rounds")
	timed("hosts", nothing, "hosts")
	timed("why", nothing, "why", round, "--votes")
	timed("route", nothing, "route", s.host.Name, s.far)
	timed("export", nothing, "export", round)
	timed("verify", nothing, "verify", file, "--network", s.mesh.Network)
	timed("archive", func() { _ = os.RemoveAll(archive) }, "archive", archive)
	timed("verify-archive", nothing, "verify", archive, "--network", s.mesh.Network)
	b.Run("qmesh/propose", inFreshSlots(func(b *testing.B) {
		id, options := fmt.Sprint(time.Now().UnixNano()), strings.Join(s.question.GetOptions(), ",")
		body := strings.Repeat("x", len(s.question.GetBody()))
		harness.Qmesh(b, "propose", "main", id, "--as", s.agent, "--options", options, "--body", body, "--dir", s.host.Dir).Wait()
	}))
	timed("prune", nothing, "prune", archive, "--keep", "0s")
}
