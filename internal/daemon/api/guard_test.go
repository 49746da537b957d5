package api_test

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"encoding/pem"
	"fmt"
	"iter"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/daemon/api"
	"github.com/quarantine-mesh/qmesh/internal/daemon/credential"
	"github.com/quarantine-mesh/qmesh/internal/daemon/endpoint"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
	"github.com/quarantine-mesh/qmesh/proto/qmesh/v1/qmeshv1connect"
)

func TestBadCallsAreRefusedWithTheirCause(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		mesh := startSquare(t)
		agent, stranger, operator := mesh.Credential(0), mesh.Credential(1), mesh.Secrets[0].OperatorCredential()
		viewer := credential.FirstViewer(mesh.Secrets[0])
		motion := func(more string) string { return `{"authority": "main", "id": "x", "options": ["y", "n"]` + more + `}` }
		for _, c := range []struct {
			credential, method, body string
			status                   int
			says                     string
		}{
			{"", "AgentService/Describe", `{}`, 401, "no credential"},
			{stranger, "AgentService/Describe", `{}`, 401, "no agent or operator of this host"},
			{operator, "AgentService/Vote", `{}`, 403, "an agent's credential"},
			{operator, "AgentService/Propose", motion(""), 403, "proposer"},
			{agent, "OperatorService/Status", `{}`, 403, "operator's credential"},
			{viewer, "AdminService/Prune", `{}`, 403, "operator's credential"},
			{viewer, "AdminService/InstallManifest", `{}`, 403, "operator's credential"},
			{operator, "AdminService/InstallManifest", `{"file": "AAAA"}`, 400, "manifest"},
			{viewer, "AdminService/ClearManifest", `{}`, 403, "operator's credential"},
			{operator, "AdminService/ClearManifest", `{"draft": "AAAA"}`, 400, "manifest"},
			{operator, "AdminService/Prune", `{"authority": "main", "outcomes": ["AAAA"]}`, 400, "byte"},
			{agent, "AgentService/Propose", motion(`, "validFor": 1`), 400, "validFor"},
			{agent, "AgentService/Propose", `{"authority": "main", "id": "x", "options": ["y"]}`, 400, "2 to 16 options"},
			{agent, "AgentService/Propose", `{"authority": "north"}`, 404, "no authority"},
			{agent, "AgentService/Propose", motion(`, "body": "` + base64.StdEncoding.EncodeToString(make([]byte, 1<<17)) + `"`), 400, "payload is at most"},
			{agent, "AgentService/Propose", motion(`, "body": "` + strings.Repeat("A", 5<<20) + `"`), 429, "larger than"},
			{agent, "AgentService/Vote", `{"slot": `, 400, "unmarshal"},
			{agent, "AgentService/Poll", `{}`, 400, "ask for motions"},
			{agent, "AgentService/Poll", `{"results": true, "cursor": "page 2"}`, 400, "cursor"},
			{agent, "AgentService/Poll", `{"results": true, "waitMs": 60001}`, 400, "at most 60000"},
			{agent, "AgentService/ListSlots", `{"authority": "main", "limit": 513}`, 400, "at most 512"},
			{agent, "AgentService/GetResult", `{"authority": "main", "slot": "18446744073709551615"}`, 400, "slots"},
			{agent, "AgentService/ChallengeVoters", `{"authority": "main", "count": 1}`, 400, "16 bytes"},
			{agent, "AgentService/ChallengeVoters", `{"authority": "main", "count": 8193, "nonce": "AAAAAAAAAAAAAAAAAAAAAA=="}`, 400, "1 to 8192"},
			{agent, "AgentService/GetResult", `{"authority": "main"}`, 400, "holds no result"},
			{agent, "AgentService/Export", `{"round": {"authority": "main", "slot": "18446744073709551000"}}`, 400, "no certified outcome"},
			{viewer, "OperatorService/Route", `{"from": "a", "to": "z"}`, 404, "no host"},
			{viewer, "OperatorService/Route", `{"from": "a", "to": "a"}`, 400, "two different hosts"},
			{viewer, "OperatorService/Status", `{"rounds": 101}`, 400, "at most 100"},
			{agent, "AgentService/Describe", "\ufeff{}\r\n", 200, `"main"`},
			{agent, "AgentService/Poll", `{"motions": true, "waitMs": 1}`, 200, `"cursor"`},
		} {
			status, answer := hosttest.HTTP(mesh.Socket("a"), http.MethodPost, "/qmesh.v1."+c.method, c.credential, c.body)
			if status != c.status || !strings.Contains(string(answer), c.says) {
				t.Errorf("%s %.80s: got %d %s, want %d and %q", c.method, c.body, status, answer, c.status, c.says)
			}
		}
		for _, path := range []string{"/metrics", "/readyz"} {
			if status, _ := hosttest.HTTP(mesh.Socket("a"), http.MethodGet, path, "", ""); status != http.StatusUnauthorized {
				t.Errorf("%s without a credential: status %d", path, status)
			}
		}
	})
}

func TestEachCallOnASharedConnectionHasItsOwnCredential(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		mesh, ctx := startSquare(t), hosttest.Context(t)
		conn, credential := mesh.Dial("d")
		motion := &client.Motion{Authority: "main", Slot: 1}
		stream := client.Service(conn, "", qmeshv1connect.NewAgentServiceClient).Session(ctx)
		_ = stream.Send(nil) // Receive gives the cause of any error.
		if _, err := stream.Receive(); connect.CodeOf(err) != connect.CodeUnauthenticated {
			t.Errorf("a session without a credential got %v", err)
		}
		if _, err := conn.Agent("wrong").Vote(ctx, motion, "shed"); connect.CodeOf(err) != connect.CodeUnauthenticated {
			t.Errorf("a stranger who came first got %v", err)
		}
		checked(conn.Agent(credential).Vote(ctx, motion, "shed"))(t)
		for credential, want := range map[string]connect.Code{
			mesh.Credential(0):                   connect.CodeUnauthenticated,
			"":                                   connect.CodeUnauthenticated,
			mesh.Secrets[3].OperatorCredential(): connect.CodePermissionDenied,
		} {
			if _, err := conn.Agent(credential).Vote(ctx, motion, "shed"); connect.CodeOf(err) != want {
				t.Errorf("credential %q: got %v, want %v", credential, err, want)
			}
		}
		if _, err := conn.Agent(credential).Propose(ctx, proposal("x")); connect.CodeOf(err) != connect.CodePermissionDenied {
			t.Errorf("a voter's proposal got %v", err)
		}
	})
}

func TestRetiredAgentIsCutOffInMidStream(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		body := squareBody()
		body.Agents = append(body.Agents, manifest.Agent{Name: "auditor"})
		mesh, ctx := hosttest.Start(t, body), hosttest.Context(t)
		next, stop := iter.Pull2(mesh.Agent("auditor").Follow(ctx, &client.Interest{Alarms: true}))
		defer stop()
		if _, err, _ := next(); err != nil {
			t.Fatal(err)
		}
		draft := mesh.Chain.Latest().Next(time.Now(), "retire the auditor")
		draft.Agents[4].Retired = true
		draft.Sign(keys.Standard.NewSigner(mesh.Operator.Signing))
		conn, _ := mesh.Dial("a")
		admin := client.Service(conn, mesh.Secrets[0].OperatorCredential(), qmeshv1connect.NewAdminServiceClient)
		checked(admin.InstallManifest(ctx, connect.NewRequest(&qmeshv1.InstallManifestRequest{File: draft.Encode()})))(t)
		if _, err, _ := next(); connect.CodeOf(err) != connect.CodeUnauthenticated {
			t.Errorf("the retired agent got %v", err)
		}
	})
}

func TestListenRefusesWhatWouldBeUnsafe(t *testing.T) {
	file := filepath.Join(t.TempDir(), "notes")
	if err := os.WriteFile(file, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	for address, says := range map[string]string{
		":0":                               "needs a TLS certificate",
		"0.0.0.0:0":                        "needs a TLS certificate",
		"unix:" + file:                     "not a socket",
		"unix:" + strings.Repeat("x", 200): "limit is 103",
	} {
		if _, err := api.Listen(endpoint.Parse(address), "", ""); err == nil || !strings.Contains(err.Error(), says) {
			t.Errorf("%.40s: got %v, want %q", address, err, says)
		}
	}
}

// certified returns a stopped server with a ready-made certificate for example.com.
func certified() *httptest.Server {
	source := httptest.NewTLSServer(http.NotFoundHandler())
	source.Close()
	return source
}

// putUnderTLS has host a serve its API on port 7381 of the address that it returns, and its console on 7382.
func putUnderTLS(t *testing.T, mesh *hosttest.Mesh, source *httptest.Server) (string, *tls.Config) {
	t.Helper()
	key := checked(x509.MarshalPKCS8PrivateKey(source.TLS.Certificates[0].PrivateKey))(t)
	ip := fmt.Sprintf("127.%d.%d.2", 1+rand.N(250), rand.N(250))
	for name, content := range map[string][]byte{
		"cert.pem":    pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: source.Certificate().Raw}),
		"key.pem":     pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}),
		"config.toml": fmt.Appendf(nil, "api = '%[1]s:7381'\nconsole = '%[1]s:7382'\ntls_cert = 'cert.pem'\ntls_key = 'key.pem'", ip),
	} {
		if err := os.WriteFile(mesh.Folder("a").Path(name), content, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	trust := &tls.Config{RootCAs: x509.NewCertPool(), ServerName: "example.com"}
	trust.RootCAs.AddCert(source.Certificate())
	return ip, trust
}

func TestPortUnderTLSServesAgentsAndTheConsolesPortDoesNot(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	mesh := hosttest.New(t, squareBody())
	ip, trust := putUnderTLS(t, mesh, certified())
	mesh.Start("a")
	agents, watchers := client.DialTLS(ip+":7381", trust), client.DialTLS(ip+":7382", trust)
	defer agents.Close()
	defer watchers.Close()

	ctx := hosttest.Context(t)
	if reply := checked(agents.Agent(mesh.Credential(0)).Vote(ctx, &client.Motion{Authority: "main", Slot: 1}, "shed"))(t); reply.GetStatus() != client.Refused {
		t.Errorf("got %v", reply)
	}
	mail := checked(agents.Agent(mesh.Credential(0)).Mail(client.MailOptions{Receive: true}))(t)
	defer mail.Close()
	checked(mail.Send(squareBody().Agents[0].Name, []byte("open"), time.Minute))(t)
	if got := checked(mail.Receive(ctx))(t); string(got[0].Payload) != "open" {
		t.Errorf("the agent sent itself %v", got)
	}
	operator := mesh.Secrets[0].OperatorCredential()
	checked(client.Service(watchers, operator, qmeshv1connect.NewOperatorServiceClient).Ready(ctx, connect.NewRequest(&qmeshv1.ReadyRequest{})))(t)
	_, err := client.Service(watchers, operator, qmeshv1connect.NewAdminServiceClient).Prune(ctx, connect.NewRequest(&qmeshv1.PruneRequest{Authority: "main"}))
	if err == nil {
		t.Error("the console's port served a call that changes the host")
	}
}

func TestMetricsAndReadinessFollowTheHost(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		mesh := startSquare(t)
		keepQuorumVoting(t, mesh)
		decide(t, mesh, "round", 2)
		viewer := credential.FirstViewer(mesh.Secrets[0])
		await := func(path string, status int, texts ...string) {
			t.Helper()
			for _, text := range texts {
				hosttest.Eventually(t, path+" to say "+text, func() bool {
					got, page := hosttest.HTTP(mesh.Socket("a"), http.MethodGet, path, viewer, "")
					return got == status && strings.Contains(string(page), text)
				})
			}
		}
		await("/readyz", 200, "able to vote")
		await("/metrics", 200, "qmesh_ready 1", `qmesh_rounds_total{authority="main",result="saved"} 2`, `qmesh_rounds_total{authority="main",result="failed"} 0`,
			`qmesh_round_deadline_share_count{authority="main"} 2`, `qmesh_authority_spare_hosts{authority="main"} 1`, "qmesh_links_up 3")

		mesh.Convict("d", "a")
		await("/metrics", 200, `qmesh_hosts{state="removed"} 1`, `qmesh_host_quarantined{host="d"} 1`, `qmesh_authority_spare_hosts{authority="main"} 0`)
		_, page := hosttest.HTTP(mesh.Socket("a"), http.MethodGet, "/metrics", viewer, "")
		for _, name := range regexp.MustCompile(`qmesh_\w+`).FindAll(checked(os.ReadFile("../../../packaging/alerts.yml"))(t), -1) {
			if !bytes.Contains(page, name) && !slices.Contains(ofSuspects, string(name)) {
				t.Errorf("an alert uses %s, which no host exports", name)
			}
		}

		for _, name := range fourHosts[1:] {
			mesh.Stop(name)
		}
		await("/readyz", 503, "no neighbour is connected")
		await("/metrics", 200, "qmesh_ready 0")
	})
}

func TestHostWithANewDiskIsNotReadyUntilItHasTheSavedIDs(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		mesh := hosttest.New(t, squareBody())
		readyz := func() (int, string) {
			status, page := hosttest.HTTP(mesh.Socket("a"), http.MethodGet, "/readyz", mesh.Secrets[0].OperatorCredential(), "")
			return status, string(page)
		}
		mesh.Start("a")
		mesh.Start("b")
		hosttest.Eventually(t, "host a to say what it lacks", func() bool {
			status, page := readyz()
			if status == http.StatusOK {
				t.Fatal("it says that it is able to vote, and has heard one of the three other voters")
			}
			return strings.Contains(page, "copying the ids of the rounds that were saved in main")
		})
		mesh.Start("c")
		hosttest.Eventually(t, "host a to be ready", func() bool {
			status, _ := readyz()
			return status == http.StatusOK
		})
		mesh.Stop("c")
		checked(mesh.Agent("a").Propose(hosttest.Context(t), proposal("first")))(t)
	})
}

func TestHostThatSaysItIsReadyAfterARestartCanVote(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		body := squareBody()
		body.Authorities[0].Period = time.Second // Longer than catching up takes.
		mesh := hosttest.Start(t, body)
		mesh.AwaitReady(fourHosts...)
		keepQuorumVoting(t, mesh)
		decide(t, mesh, "before", 1)
		mesh.Stop("c")
		mesh.Start("c")
		hosttest.Eventually(t, "host c to be ready", func() bool {
			status, _ := hosttest.HTTP(mesh.Socket("c"), http.MethodGet, "/readyz", mesh.Secrets[2].OperatorCredential(), "")
			return status == http.StatusOK
		})
		// The agent on d is silent, so the motion wins only with c's vote.
		a := mesh.Agent("a")
		results := pull(t, a.Follow(hosttest.Context(t), &client.Interest{Results: true}))
		results()
		checked(a.Propose(hosttest.Context(t), proposal("after")))(t)
		if got := results().GetResults(); len(got) != 1 || got[0].GetWinner() != "shed" {
			t.Errorf("the first round after the restart gave %v", got)
		}
	})
}
