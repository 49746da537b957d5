package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/quarantine-mesh/qmesh/e2e/harness"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// The page's commands run as written, with SoftHSM as the token.
func TestOperatorsSignThroughSSHAgentAndWithAToken(t *testing.T) {
	t.Parallel()
	for _, tool := range []string{"ssh-agent", "softhsm2-util", "pkcs11-tool"} {
		if _, err := exec.LookPath(tool); err != nil {
			tooltest.Missing(t, tool)
		}
	}
	dir := t.TempDir()
	env := []string{
		"PATH=" + filepath.Dir(harness.Build(t, "cmd/qmesh")) + ":" + os.Getenv("PATH"),
		"SOFTHSM2_CONF=" + dir + "/softhsm.conf", "TOKEN=--module /usr/lib/softhsm/libsofthsm2.so --pin 1234",
	}
	shell := func(commands string) *harness.Process {
		return harness.Start(t, env, "ssh-agent", "bash", "-ec", `trap 'kill $SSH_AGENT_PID' EXIT; cd "$0"; `+commands, dir)
	}
	shell(`mkdir -p tokens office/enrolments; echo "directories.tokendir = $PWD/tokens" > softhsm.conf
		softhsm2-util --init-token --free --label trial --pin 1234 --so-pin 12345
		ssh-keygen -q -t ed25519 -N '' -f desk
		printf 'a,b\nridge,mill\n' > office/topology.csv
		printf 'agent,host,authority,role,archiver\none,ridge,north,both,yes\ntwo,mill,north,voter,yes\n' > office/inventory.csv
		for host in ridge mill; do qmesh enrol $host --seats 1 --dir $host --address $host:7400 --out office/enrolments/$host.enrolment; done`).Want(0)
	page := tooltest.Must(os.ReadFile(filepath.Join(harness.Root(), "docs/tokens.md")))
	var output string
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllSubmatch(page, -1) {
		output += shell(string(block[1])).Want(0)
	}
	if !regexp.MustCompile(`(?s)more operators must sign.*it can be installed`).MatchString(output) {
		t.Errorf("the page's commands said:\n%s", output)
	}
	shell("qmesh manifest install 1.manifest --dir office; for n in 2 twin; do qmesh manifest draft $n.manifest --dir office --note $n; done").Want(0, "holds manifests 1 to 1")

	const sign = "qmesh manifest sign --dir office "
	shell(sign+"twin.manifest --key safe.pem --signature 1.signature").Want(2, "is not that key's")
	shell(sign+"twin.manifest --key safe.pem --signature 1.hash").Want(2, "is not that key's")
	shell(sign+"twin.manifest --key desk.pub --ssh-agent").Want(2, "ssh-add -L")
	shell(sign+"twin.manifest --key desk --ssh-agent").Want(2, "no public Ed25519 key")
	shell("ssh-add desk; " + sign + "2.manifest --key desk.pub --ssh-agent; " + sign + "2.manifest --key safe.pem --hash-to 2.hash").Want(0)
	shell(sign+"twin.manifest --key safe.pem --hash-to twin.hash").Want(2, "--withdrawn")
	shell("test ! -e twin.hash; ssh-add desk; "+sign+"twin.manifest --key desk.pub --ssh-agent").Want(2, "--withdrawn")
}
