package harness

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
)

// Mesh is a network made by `qmesh init`. All agents vote in the authority "main".
type Mesh struct {
	t   testing.TB
	Dir string
	// Network is the identity that init printed.
	Network string
	// IP is a loopback address of this mesh's own, so that tests never compete for a port.
	IP    string
	hosts map[string]*Host
}

// New makes a network from links written as "a-b b-c", and starts nothing. flags go to `qmesh init`.
func New(t testing.TB, links string, flags ...string) *Mesh {
	t.Helper()
	topology := filepath.Join(t.TempDir(), "mesh.csv")
	rows := strings.NewReplacer("-", ",", " ", "\n").Replace(links)
	if err := os.WriteFile(topology, []byte("from,to\n"+rows+"\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	return FromFile(t, topology, flags...)
}

// FromFile is New for a topology file.
func FromFile(t testing.TB, topology string, flags ...string) *Mesh {
	t.Helper()
	m := Empty(t)
	printed := Qmesh(t, append([]string{"init", topology, "--out", m.Dir, "--ip", m.IP, "--period", "1s"}, flags...)...).Want(0, "network ")
	m.Network = strings.Fields(printed)[1]
	return m
}

// Empty has a folder and an address, and no network yet.
func Empty(t testing.TB) *Mesh {
	t.Helper()
	dir, err := os.MkdirTemp("", "qm") // t.TempDir is too long for a socket's path.
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = os.RemoveAll(dir) })
	return &Mesh{t: t, Dir: dir, IP: fmt.Sprintf("127.%d.%d.%d", 1+rand.N(250), rand.N(250), 1+rand.N(250)), hosts: map[string]*Host{}}
}

// Unhurried is the flag with which no round fails because the machine is busy.
var Unhurried = "--deadline=" + hosttest.LongDeadline.String()

// Host returns a host, running or not.
func (m *Mesh) Host(name string) *Host {
	if m.hosts[name] == nil {
		m.hosts[name] = &Host{t: m.t, Name: name, Dir: filepath.Join(m.Dir, "hosts", name)}
	}
	return m.hosts[name]
}

// Start starts hosts, and waits until each is able to vote.
func (m *Mesh) Start(names ...string) {
	m.t.Helper()
	for _, name := range names {
		m.Host(name).Start()
	}
	for _, name := range names {
		m.Host(name).AwaitReady()
	}
}

// Host is one host's folder, and its latest process.
type Host struct {
	*Process
	t         testing.TB
	Name, Dir string
}

// Start runs `qmesh run`.
func (h *Host) Start() { h.Process = h.Qmesh("run") }

// Qmesh starts a qmesh command on this host's folder.
func (h *Host) Qmesh(args ...string) *Process {
	h.t.Helper()
	return Qmesh(h.t, append(args, "--dir", h.Dir)...)
}

// Configure replaces the host's settings, for its next start.
func (h *Host) Configure(toml string) {
	h.t.Helper()
	if err := os.WriteFile(filepath.Join(h.Dir, "config.toml"), []byte(toml), 0o600); err != nil {
		h.t.Fatal(err)
	}
}

// AwaitReady waits until the host is able to vote.
func (h *Host) AwaitReady() {
	h.t.Helper()
	viewer := h.Credential("--viewer")
	hosttest.Eventually(h.t, "host "+h.Name+" to be ready", func() bool {
		status, _ := h.HTTP(http.MethodGet, "/readyz", viewer, "")
		return status == http.StatusOK
	})
}

// API is the address of the host's API.
func (h *Host) API() string { return "unix:" + h.socket() }

func (h *Host) socket() string { return filepath.Join(h.Dir, "api.sock") }

// Credential returns what `qmesh credential` prints.
func (h *Host) Credential(args ...string) string {
	h.t.Helper()
	return strings.TrimSpace(h.Qmesh(append([]string{"credential"}, args...)...).Want(0))
}

// Dial connects the Go library to the host.
func (h *Host) Dial() *client.Conn {
	h.t.Helper()
	conn, err := client.Dial(h.API())
	if err != nil {
		h.t.Fatal(err)
	}
	h.t.Cleanup(conn.Close)
	return conn
}

// Agent returns the host's n-th agent, counting from 1, on a connection of its own.
func (h *Host) Agent(n int) *client.Agent {
	h.t.Helper()
	return h.Dial().Agent(h.Credential(fmt.Sprintf("%s.%d", h.Name, n)))
}

// HTTP makes one request as curl would, with a JSON body. Without an answer, the status is 0.
func (h *Host) HTTP(method, path, credential, body string) (status int, answer []byte) {
	return hosttest.HTTP(h.socket(), method, path, credential, body)
}

// Call posts JSON to a method such as "AgentService/Vote", which must succeed, and decodes the answer.
func (h *Host) Call(credential, method, body string, answer any) {
	h.t.Helper()
	status, data := h.HTTP(http.MethodPost, "/qmesh.v1."+method, credential, body)
	if status != http.StatusOK {
		h.t.Fatalf("%s %s on host %s: status %d: %s", method, body, h.Name, status, data)
	}
	if err := json.NewDecoder(bytes.NewReader(data)).Decode(answer); err != nil {
		h.t.Fatalf("%s: %v in %s", method, err, data)
	}
}
