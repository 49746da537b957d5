package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/quarantine-mesh/qmesh/e2e/harness"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// office is an operator's folder for a ring of four with a spur, whose host e is reached only through d.
type office struct {
	t   *testing.T
	dir string
}

func smallOffice(t *testing.T) office {
	o := office{t, t.TempDir()}
	o.write("topology.csv", "a,b\na,b\nb,c\nc,d\nd,a\nd,e\n")
	o.write("inventory.csv", "Agent;Host;Authority;Role;Period (s);Archiver\nx;a;main;both;5;yes\ny;b;main;both;;yes\nz;c;main;voter\n")
	if err := os.Mkdir(o.path("enrolments"), 0o750); err != nil {
		t.Fatal(err)
	}
	for _, host := range []string{"a", "b", "c", "d", "e"} {
		harness.Qmesh(t, "enrol", host, "--seats", "1", "--dir", o.path(host), "--out", o.path("enrolments/"+host+".enrolment"),
			"--address", host+".example:7400", "--address", host+".radio.example:7400").Want(0)
	}
	return o
}

func (o office) path(name string) string { return filepath.Join(o.dir, name) }

func (o office) write(name, text string) {
	if err := os.WriteFile(o.path(name), []byte(text), 0o600); err != nil {
		o.t.Fatal(err)
	}
}

func (o office) manifest(verb, file string, flags ...string) *harness.Process {
	return harness.Qmesh(o.t, append([]string{"manifest", verb, o.path(file), "--dir", o.dir}, flags...)...)
}

func TestASignerIsToldWhomARevocationStrands(t *testing.T) {
	t.Parallel()
	o := smallOffice(t)
	operator := strings.TrimSpace(harness.Qmesh(t, "keygen", o.path("key"), "--name", "Control room").Want(0))
	o.manifest("draft", "1", "--operator", operator).Want(0, `"Control room"`, "period 5s", `delete tallies: "a" "b"`, "a.example:7400,a.radio.example:7400")
	o.manifest("sign", "1", "--key", o.path("key")).Want(0, "it can be installed")
	o.manifest("install", "1").Want(0)
	const stranded = `HOSTS STRANDED, with no path to the rest of the mesh: "e"`
	o.manifest("draft", "2", "--revoke", "d").Want(0, stranded)
	o.manifest("review", "2").Want(0, stranded)
}

func TestPlanHoldsAMeasuredMachineAndTheLinksAgainstTheFloods(t *testing.T) {
	t.Parallel()
	o := smallOffice(t)
	_, measured, _ := strings.Cut(harness.Qmesh(t, "measure", "--dir", o.dir).Want(0, "of a server core's speed"), "\n")
	o.write("machine.json", measured)
	plan := func(rate string) *harness.Process {
		return harness.Qmesh(t, "plan", o.path("topology.csv"), o.path("inventory.csv"), "--rate", rate, "--machine", "e="+o.path("machine.json"))
	}
	plan("1Mbit").Want(0, "5 links and 1 hosts were checked", "4 hosts without a --machine")
	plan("2kbit").Want(1, "CANNOT CARRY", "link a - b has 2 kbit/s")
}

func TestKeygenAsksForAPassphraseAtATerminal(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	key := filepath.Join(t.TempDir(), "key")
	terminal := exec.Command("script", "--return", "--command", harness.Build(t, "cmd/qmesh")+" keygen "+key, os.DevNull)
	terminal.Stdin = strings.NewReader("correct horse\ncorrect horse\n")
	said, err := terminal.CombinedOutput()
	if file, _ := os.ReadFile(key); err != nil || !strings.HasPrefix(string(file), "-----BEGIN AGE") {
		t.Errorf("the key is not encrypted: %v: %s", err, said)
	}
}

func TestAKeyWithAPassphraseSignsOnlyWithIt(t *testing.T) {
	t.Parallel()
	o := smallOffice(t)
	o.write("typed", "correct horse\n")
	o.write("saved on Windows", "\ufeffcorrect horse\r\n")
	o.write("wrong", "battery staple\n")
	operator := strings.TrimSpace(harness.Qmesh(t, "keygen", o.path("key"), "--passphrase-file", o.path("typed")).Want(0))
	if file, _ := os.ReadFile(o.path("key")); !strings.HasPrefix(string(file), "-----BEGIN AGE") {
		t.Fatalf("the key file holds %q", file)
	}
	o.manifest("draft", "1", "--operator", operator).Want(0)
	o.manifest("sign", "1", "--key", o.path("key")).Want(2, "give --passphrase-file")
	o.manifest("sign", "1", "--key", o.path("key"), "--passphrase-file", o.path("wrong")).Want(2, "the passphrase is wrong")
	o.manifest("sign", "1", "--key", o.path("key"), "--passphrase-file", o.path("saved on Windows")).Want(0, "it can be installed")
}
