package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/e2e/harness"
	"github.com/quarantine-mesh/qmesh/internal/daemon/config"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/proof"
	"github.com/quarantine-mesh/qmesh/internal/format/proof/prooftest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
	"github.com/quarantine-mesh/qmesh/proto/qmesh/v1/qmeshv1connect"
)

const (
	benchPeriod = 500 * time.Millisecond
	benchRounds = 20
	// ignored begins the id of a motion that the agents do not vote on, so that its round stays open.
	ignored = "ignored-"
)

// voting is a running mesh that has saved some rounds.
type voting struct {
	mesh                        *harness.Mesh
	chain                       *manifest.Chain
	host, far                   *harness.Host
	proposer                    *client.Agent
	agent, credential, operator string
	question                    *client.Proposal
	// first is the oldest round, and cursor the place before it.
	first  uint64
	cursor string
}

// BenchmarkCalls times the calls and commands that work on a voting mesh.
// The large motion has nearly the longest body that so many voters leave room for.
func BenchmarkCalls(b *testing.B) {
	b.Run("small", func(b *testing.B) {
		startVoting(b, harness.New(b, square, "--period", benchPeriod.String()), 2, 0).run(b, 1)
	})
	b.Run("large", func(b *testing.B) {
		mesh := harness.FromFile(b, topologyFile("grid300"), "--period", benchPeriod.String(), "--agents-per-host", "10")
		startVoting(b, mesh, tally.MaxOptions, 2900).run(b, 4096)
	})
}

func startVoting(b *testing.B, mesh *harness.Mesh, options, body int) *voting {
	v := &voting{mesh: mesh, chain: startAll(b, mesh, "log_budget_mib = 1")}
	m := v.chain.Latest()
	v.host, v.far = mesh.Host(m.Hosts[m.Authorities[0].Openers[0]].Name), mesh.Host(m.Hosts[len(m.Hosts)-1].Name)
	for _, member := range m.Electorate(0).Members {
		host := mesh.Host(m.Hosts[member.Host].Name)
		identity, err := config.Folder(host.Dir).Identity(m)
		must(b, err)
		conn := host.Dial()
		for _, id := range member.Agents {
			go voteUnlessIgnored(b, conn.Agent(identity.Secret.Credential(m.Agents[id].Name)))
		}
	}
	v.agent, v.proposer = v.host.Name+".1", v.host.Agent(1)
	v.credential, v.operator = v.host.Credential(v.agent), v.host.Credential()
	v.question = &client.Proposal{Authority: "main", Body: []byte(strings.Repeat("x", body))}
	for i := range options {
		v.question.Options = append(v.question.Options, fmt.Sprint("option-", i))
	}
	var start jsonEvents
	v.host.Call(v.credential, "AgentService/Poll", `{"results": true}`, &start)
	v.cursor, v.first = start.Cursor, v.decide(b, untimed).GetSlot()
	for range benchRounds - 1 {
		v.decide(b, untimed)
	}
	return v
}

func voteUnlessIgnored(b *testing.B, agent *client.Agent) {
	for motion, err := range agent.Motions(b.Context()) {
		if err == nil && !strings.HasPrefix(motion.GetId(), ignored) {
			_, _ = agent.Vote(b.Context(), motion, "option-0") // The tally shows what became of it.
		}
	}
}

func awaitSlot() {
	time.Sleep(time.Until(time.Now().Truncate(benchPeriod).Add(benchPeriod + time.Millisecond)))
}

// next waits for a slot to begin, since each takes one round, and returns a new motion.
func (v *voting) next(prefix string) *client.Proposal {
	awaitSlot()
	v.question.Id = fmt.Sprint(prefix, time.Now().UnixNano())
	return v.question
}

func (v *voting) decide(b *testing.B, timed stopwatch) (result *client.Result) {
	var err error
	question := v.next("")
	timed(func() { result, err = v.proposer.Decide(hosttest.Context(b), question) })
	must(b, err)
	return result
}

// inOpenRound opens a round in which nobody else votes, runs f, and waits for the outcome.
func (v *voting) inOpenRound(b *testing.B, f func(slot uint64)) {
	opened, err := v.proposer.Propose(b.Context(), v.next(ignored))
	must(b, err)
	for motion, err := range v.proposer.Motions(hosttest.Context(b)) { // A host takes votes once it has offered the motion.
		must(b, err)
		if motion.GetSlot() == opened.GetSlot() {
			break
		}
	}
	f(opened.GetSlot())
	hosttest.Eventually(b, "the round to end", func() bool {
		result, _ := v.proposer.Result(b.Context(), "main", opened.GetSlot())
		return len(result.GetEvidence()) > 0
	})
}

// run goes from the trials that change nothing to those that change most.
func (v *voting) run(b *testing.B, sessionCalls int) {
	v.readingCalls(b)
	v.readingCommands(b)
	v.proposing(b)
	v.casting(b, sessionCalls)
	v.pruning(b)
	v.starting(b)
	v.changing(b)
}

func (v *voting) readingCalls(b *testing.B) {
	round, last := fmt.Sprintf(`{"authority": "main", "slot": %d}`, v.first), v.question.GetId()
	for _, row := range [][3]string{
		{"AgentService/Describe", `{}`, v.mesh.Network},
		{"AgentService/Poll", fmt.Sprintf(`{"results": true, "evidence": true, "cursor": %q}`, v.cursor), last},
		{"AgentService/GetResult", round, `"winner":"option-0"`},
		{"AgentService/ListSlots", fmt.Sprintf(`{"authority": "main", "fromSlot": %d, "limit": 512}`, v.first), last},
		{"AgentService/Export", `{"round": ` + round + `}`, `"outcomes"`},
		{"OperatorService/Ready", `{}`, `"ready":true`},
		{"OperatorService/Counters", `{}`, `"linkBytes"`},
		{"OperatorService/Status", `{"rounds": 20}`, last},
		{"OperatorService/Hosts", `{"links": true}`, `"name":"` + v.far.Name + `"`},
		{"OperatorService/Why", round, `"counted":true`},
		{"OperatorService/Route", fmt.Sprintf(`{"from": %q, "to": %q}`, v.host.Name, v.far.Name), `"path":["` + v.host.Name},
	} {
		credential := v.operator
		if strings.HasPrefix(row[0], "Agent") {
			credential = v.credential
		}
		measure(b, filepath.Base(row[0]), func(b *testing.B, timed stopwatch) { timed.call(b, v.host, credential, row[0], row[1], row[2]) })
	}
	for _, row := range [][2]string{{"metrics", "qmesh_"}, {"readyz", "able to vote"}} {
		measure(b, "GET-"+row[0], func(b *testing.B, timed stopwatch) {
			timed(func() {
				if status, page := v.host.HTTP(http.MethodGet, "/"+row[0], v.operator, ""); status != http.StatusOK || !strings.Contains(string(page), row[1]) {
					b.Fatalf("status %d: %s", status, page)
				}
			})
		})
	}
	service := client.Service(v.host.Dial(), v.credential, qmeshv1connect.NewAgentServiceClient)
	measure(b, "Follow", func(b *testing.B, timed stopwatch) {
		timed(func() {
			stream, err := service.Follow(hosttest.Context(b), connect.NewRequest(&qmeshv1.FollowRequest{Results: true, Evidence: true, Cursor: v.cursor}))
			must(b, err)
			for results := 0; results < benchRounds; results += len(stream.Msg().GetResults()) {
				if !stream.Receive() {
					b.Fatalf("after %d results: %v", results, stream.Err())
				}
			}
		})
	})
}

func (v *voting) readingCommands(b *testing.B) {
	round, archive := fmt.Sprint("main/", v.first), filepath.Join(b.TempDir(), "archive")
	file := writeFile(b, "tally.json", v.host.Qmesh("export", round).Want(0))
	v.host.Qmesh("archive", archive).Want(0)
	for _, row := range [][]string{
		{v.credential, "credential", v.agent},
		{": able to vote", "status", "--ready"},
		{v.question.GetId(), "rounds", "--limit", "20"},
		{v.host.Name, "hosts", v.host.Name},
		{v.far.Name + ".1", "why", round, "--votes"},
		{"> " + v.far.Name, "route", v.host.Name, v.far.Name},
		{`"outcomes"`, "export", round},
	} {
		measure(b, "qmesh-"+row[1], func(b *testing.B, timed stopwatch) { v.command(b, timed, row[0], row[1:]...) })
	}
	measure(b, "qmesh-archive", func(b *testing.B, timed stopwatch) { v.command(b, timed, "main: 20 outcomes", "archive", b.TempDir()) })
	for _, row := range [][3]string{{"tally", file, `The winner is "option-0"`}, {"archive", archive, "20 saved"}} {
		measure(b, "qmesh-verify-"+row[0], func(b *testing.B, timed stopwatch) {
			timed.command(b, row[2], "verify", row[1], "--network", v.mesh.Network)
		})
	}
}

func (v *voting) command(b *testing.B, timed stopwatch, want string, args ...string) {
	b.Helper()
	timed.command(b, want, slices.Concat(args, []string{"--dir", v.host.Dir})...)
}

func (v *voting) proposing(b *testing.B) {
	measure(b, "Propose", func(b *testing.B, timed stopwatch) {
		timed.call(b, v.host, v.credential, "AgentService/Propose", asJSON(b, v.next("")), `"deadline"`)
	})
	measure(b, "Decide", func(b *testing.B, timed stopwatch) { v.decide(b, timed) })
	measure(b, "decide-in-JSON", func(b *testing.B, timed stopwatch) {
		q := v.next("")
		var start jsonEvents
		must(b, json.Unmarshal(timed.call(b, v.host, v.credential, "AgentService/Poll", `{"results": true}`, `"cursor"`), &start))
		timed.call(b, v.host, v.credential, "AgentService/Propose", asJSON(b, q), `"deadline"`)
		poll := fmt.Sprintf(`{"results": true, "evidence": true, "waitMs": 5000, "cursor": %q}`, start.Cursor)
		if result := timed.call(b, v.host, v.credential, "AgentService/Poll", poll, `"winner":"option-0"`); !strings.Contains(string(result), q.GetId()) {
			b.Fatalf("the tally is not of %s: %.1000s", q.GetId(), result)
		}
	})
	measure(b, "qmesh-propose", func(b *testing.B, timed stopwatch) {
		q := v.next("")
		v.command(b, timed, "saved: option-0", "propose", "main", q.GetId(), "--as", v.agent, "--options", strings.Join(q.GetOptions(), ","), "--body", string(q.GetBody()))
	})
}

func (v *voting) casting(b *testing.B, sessionCalls int) {
	vote := func(slot uint64) *qmeshv1.VoteRequest {
		return &qmeshv1.VoteRequest{Authority: "main", Slot: slot, Option: "option-0"}
	}
	measure(b, "Vote", func(b *testing.B, timed stopwatch) {
		v.inOpenRound(b, func(slot uint64) {
			timed.call(b, v.host, v.credential, "AgentService/Vote", asJSON(b, vote(slot)), "COUNTED")
		})
	})
	measure(b, "qmesh-vote", func(b *testing.B, timed stopwatch) {
		v.inOpenRound(b, func(uint64) {
			v.command(b, timed, "counted", "vote", v.question.GetId(), "option-0", "--as", v.agent, "--body", string(v.question.GetBody()))
		})
	})
	service := client.Service(v.host.Dial(), v.credential, qmeshv1connect.NewAgentServiceClient)
	measure(b, "Session", func(b *testing.B, timed stopwatch) {
		v.inOpenRound(b, func(slot uint64) {
			batch := &qmeshv1.Calls{}
			for id := range sessionCalls {
				batch.Calls = append(batch.Calls, &qmeshv1.Call{Id: uint64(id + 1), Credential: v.credential, Request: &qmeshv1.Call_Vote{Vote: vote(slot)}})
			}
			stream := service.Session(hosttest.Context(b))
			timed(func() { wantAllCounted(b, stream, batch) })
			must(b, stream.CloseRequest())
		})
	})
}

func wantAllCounted(b *testing.B, stream *connect.BidiStreamForClient[qmeshv1.Calls, qmeshv1.Replies], batch *qmeshv1.Calls) {
	must(b, stream.Send(batch))
	for counted := 0; counted < len(batch.GetCalls()); {
		replies, err := stream.Receive()
		must(b, err)
		for _, reply := range replies.GetReplies() {
			counted++
			if reply.GetVote().GetStatus() != client.Counted {
				b.Fatal(reply)
			}
		}
	}
}

// pruning deletes one outcome in each trial.
func (v *voting) pruning(b *testing.B) {
	archive := b.TempDir()
	archiveRound := func(b *testing.B) *client.Result {
		result := v.decide(b, untimed)
		hosttest.Eventually(b, "the empty slots before the round to be settled", func() bool {
			var end uint64
			_, rest, _ := strings.Cut(v.host.Qmesh("archive", archive).Want(0), "up to slot ")
			_, err := fmt.Sscan(rest, &end)
			return err == nil && end >= result.GetSlot()
		})
		return result
	}
	// showOthers has the other voters certify a mark, once the newest round has expired.
	showOthers := func(b *testing.B) *client.Result {
		result, m := archiveRound(b), v.chain.Latest()
		time.Sleep(time.Until(result.GetExpires().AsTime()))
		for _, member := range m.Electorate(0).Members {
			if host := v.mesh.Host(m.Hosts[member.Host].Name); host.Name != v.host.Name {
				host.Qmesh("prune", archive, "--keep", "0s").Want(0)
			}
		}
		return result
	}
	onlyOne := func(b *testing.B) *client.Result {
		showOthers(b)
		v.command(b, untimed, "deleted", "prune", archive, "--keep", "0s")
		return showOthers(b)
	}
	measure(b, "Prune", func(b *testing.B, timed stopwatch) {
		request := &qmeshv1.PruneRequest{Authority: "main", Outcomes: [][]byte{onlyOne(b).GetEvidence()}}
		timed.call(b, v.host, v.operator, "AdminService/Prune", asJSON(b, request), `"deleted":"1"`)
	})
	measure(b, "qmesh-prune", func(b *testing.B, timed stopwatch) {
		onlyOne(b)
		v.command(b, timed, "deleted 1 outcomes", "prune", archive, "--keep", "0s")
	})
}

func (v *voting) starting(b *testing.B) {
	measure(b, "qmesh-console", func(b *testing.B, timed stopwatch) {
		var console *harness.Process
		timed(func() {
			console = v.host.Qmesh("console")
			promptly(b, "the console's address", func() bool { return strings.HasPrefix(console.Output(), "http://") })
		})
		console.Kill()
	})
	viewer := v.far.Credential("--viewer")
	for _, until := range []string{"answering", "ready"} {
		measure(b, "qmesh-run-until-"+until, func(b *testing.B, timed stopwatch) {
			v.far.Signal(syscall.SIGTERM)
			v.far.Want(0)
			awaitSlot() // A host sits out the slot in which it starts, so this is the worst time.
			timed(func() {
				v.far.Start()
				promptly(b, "the host to be "+until, func() bool {
					status, _ := v.far.HTTP(http.MethodGet, "/readyz", viewer, "")
					return status == http.StatusOK || status == http.StatusServiceUnavailable && until == "answering"
				})
			})
		})
	}
}

func (v *voting) changing(b *testing.B) {
	operator, err := keys.LoadSecret(filepath.Join(v.mesh.Dir, "operator.key"))
	must(b, err)
	viewer := v.far.Credential("--viewer")
	// install gives f the next manifest, and waits until it has spread.
	install := func(b *testing.B, f func(file []byte)) {
		draft := v.chain.Latest().Next(time.Now(), "")
		draft.Sign(keys.Standard.NewSigner(operator.Signing))
		v.chain, err = v.chain.Extend(draft.Encode())
		must(b, err)
		f(draft.Encode())
		hosttest.Eventually(b, "the manifest to spread", func() bool {
			var status struct{ Manifest string }
			v.far.Call(viewer, "OperatorService/Status", `{}`, &status)
			return status.Manifest == fmt.Sprint(draft.Number)
		})
	}
	measure(b, "qmesh-manifest-clear", func(b *testing.B, timed stopwatch) {
		v.command(b, timed, "is cleared", "manifest", "clear", writeFile(b, "draft", string(v.chain.Latest().Next(time.Now(), "").Encode())))
	})
	measure(b, "InstallManifest", func(b *testing.B, timed stopwatch) {
		install(b, func(file []byte) {
			want := fmt.Sprintf(`"manifest":"%d"`, v.chain.Latest().Number)
			timed.call(b, v.host, v.operator, "AdminService/InstallManifest", asJSON(b, &qmeshv1.InstallManifestRequest{File: file}), want)
		})
	})
	measure(b, "qmesh-manifest-publish", func(b *testing.B, timed stopwatch) {
		install(b, func(file []byte) {
			v.command(b, timed, "is spreading", "manifest", "publish", writeFile(b, "next", string(file)))
		})
	})
	identity, err := config.Folder(v.far.Dir).Identity(v.chain.Latest())
	must(b, err)
	culprit := &sim.Host{ID: identity.Host, Chain: v.chain, Signer: keys.Standard.NewSigner(identity.Secret.Signing)}
	body := asJSON(b, &qmeshv1.ReportProofRequest{Proof: proof.Encode(prooftest.Guilt(culprit))})
	measure(b, "ReportProof", func(b *testing.B, timed stopwatch) {
		timed.call(b, v.host, v.operator, "AuditService/ReportProof", body, "{}")
		v.host.Qmesh("hosts", v.far.Name).Want(1, "forked its log")
	})
}
