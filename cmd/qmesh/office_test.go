package main

import (
	"bytes"
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// typed runs a command line, which has no quotes, and returns what it printed.
func typed(format string, args ...any) (string, error) {
	var printed bytes.Buffer
	command := newRootCommand()
	command.SetOut(&printed)
	command.SetErr(&printed)
	command.SetArgs(strings.Fields(fmt.Sprintf(format, args...)))
	err := command.Execute()
	return strings.TrimSpace(printed.String()), err
}

func refusalOf(format string, args ...any) error {
	_, err := typed(format, args...)
	return err
}

func enrolHost(name, folder, flags string) {
	tooltest.Must(typed("enrol %s --dir %s --address %[1]s:7400 --seats 1 --out office/enrolments/%[1]s.enrolment %[3]s", name, folder, flags))
}

// openOffice changes to a folder with the hosts a to d, of which some vote, and returns the line that drafts their first manifest.
func openOffice(t *testing.T, voters ...string) string {
	t.Chdir(t.TempDir())
	tooltest.Must(0, os.MkdirAll("office/enrolments", 0o700))
	for _, name := range []string{"a", "b", "c", "d"} {
		enrolHost(name, name, "")
	}
	inventory := "agent,host,authority,role\n"
	for _, name := range voters {
		inventory += fmt.Sprintf("%s1,%[1]s,main,both\n", name)
	}
	tooltest.Must(0, os.WriteFile("office/inventory.csv", []byte(inventory), 0o600))
	tooltest.Must(0, os.WriteFile("office/topology.csv", []byte("a,b\na,b\nb,c\nc,d\nd,a\n"), 0o600))
	return "manifest draft first --dir office --archiver a --archiver b --operator " + tooltest.Must(typed("keygen op.key"))
}

func foundNetwork(t *testing.T) {
	if printed := tooltest.Must(typed("%s", openOffice(t, "a", "b", "c", "d"))); !strings.Contains(printed, `"main" (add a host with a voter)`) {
		t.Errorf("four voters get no advice:\n%s", printed)
	}
	tooltest.Must(typed("manifest sign first --dir office --key op.key"))
	tooltest.Must(typed("manifest install first --dir office"))
}

func TestOnlyATrialBeginsWithOneVoter(t *testing.T) {
	tooltest.Slow(t)
	draft := openOffice(t, "a")
	wantFailure(t, refusalOf("%s", draft), "one voting host")
	tooltest.Must(typed("%s --trial", draft))
	if printed := tooltest.Must(typed("manifest sign first --dir office --key op.key")); !strings.Contains(printed, "IS A TRIAL") {
		t.Errorf("the signer is not told:\n%s", printed)
	}
}

func TestKeySignsNoSecondManifestWithOneNumberInAnyCopyOfItOrOfTheOffice(t *testing.T) {
	tooltest.Slow(t)
	foundNetwork(t)
	tooltest.Must(0, os.CopyFS("stale", os.DirFS("office")))
	tooltest.Must(0, os.WriteFile("copy.key", tooltest.Must(os.ReadFile("op.key")), 0o600))
	for _, file := range []string{"second", "rival"} {
		tooltest.Must(typed("manifest draft %s --dir office --note %[1]s", file))
	}
	hash := regexp.MustCompile(`hash (\w{16})`).FindStringSubmatch(tooltest.Must(typed("manifest sign second --dir office --key op.key")))[1]
	wantFailure(t, refusalOf("manifest sign rival --dir stale --key op.key"), "--withdrawn "+hash)
	wantFailure(t, refusalOf("manifest sign rival --dir office --key copy.key"), "--withdrawn "+hash)
	wantFailure(t, refusalOf("manifest install rival --dir stale"), "too few operator signatures")

	tooltest.Must(typed("manifest sign rival --dir office --key op.key --withdrawn %s", hash))
	wantFailure(t, refusalOf("manifest sign second --dir office --key op.key"), "already signed manifest 2")
	tooltest.Must(0, os.WriteFile("op.key.signed", []byte("[{"), 0o600))
	wantFailure(t, refusalOf("manifest sign rival --dir office --key op.key"), "op.key.signed, the list of what this key has signed")
}

func TestNewMachineIsNotDraftedAsARotation(t *testing.T) {
	tooltest.Slow(t)
	foundNetwork(t)
	enrolHost("b", "b", "--rotate")
	enrolHost("c", "new-machine", "")
	wantFailure(t, refusalOf("manifest draft second --dir office"), `--readmit "c"`)
	enrolHost("c", "new-machine", "--rotate")
	wantFailure(t, refusalOf("manifest draft second --dir office"), `--readmit "c"`)
	wantFailure(t, refusalOf("manifest draft second --dir office --readmit c --offline"), "in a new, empty folder")
	enrolHost("c", "third-machine", "")
	tooltest.Must(typed("manifest draft second --dir office --readmit c --offline"))
}

func TestRotationIsDraftedOnlyWithAHostsProofsOrOffline(t *testing.T) {
	tooltest.Slow(t)
	foundNetwork(t)
	enrolHost("b", "b", "--rotate")
	wantFailure(t, refusalOf("manifest draft second --dir office"), "--proofs-from")
	wantFailure(t, refusalOf("manifest draft second --dir office --proofs-from a"), "fetching the proofs")
	tooltest.Must(typed("manifest draft second --dir office --offline"))
}

func TestTimeToKeepArchivedRoundsStaysInLaterManifests(t *testing.T) {
	tooltest.Slow(t)
	foundNetwork(t)
	for _, line := range []string{"draft second --archive-keep 48h", "sign second --key op.key", "install second", "draft third"} {
		tooltest.Must(typed("manifest %s --dir office", line))
	}
	if printed := tooltest.Must(typed("manifest show third")); !strings.Contains(printed, "archived rounds for 48h") {
		t.Errorf("it printed:\n%s", printed)
	}
	wantFailure(t, refusalOf("manifest draft other --dir office --archive-keep -1h"), "whole seconds")
}

func TestMoreOperatorsRaiseTheThresholdToOverHalf(t *testing.T) {
	foundNetwork(t)
	draft := "manifest draft second --dir office"
	for _, key := range []string{"x.key", "y.key", "z.key"} {
		draft += " --operator " + tooltest.Must(typed("keygen %s", key))
	}
	wantFailure(t, refusalOf("%s --threshold 1", draft), "make it 2 or more")
	if printed := tooltest.Must(typed("%s", draft)); !strings.Contains(printed, "any 2 of 3") {
		t.Errorf("it printed:\n%s", printed)
	}
}

func TestOfficeThatHasLeftABranchDraftsItsEnds(t *testing.T) {
	tooltest.Slow(t)
	foundNetwork(t)
	tooltest.Must(0, os.CopyFS("other", os.DirFS("office")))
	tooltest.Must(0, os.WriteFile("other/op.key", tooltest.Must(os.ReadFile("op.key")), 0o600))
	for _, line := range []string{
		"draft left --dir office --max-steps 9", "sign left --dir office --key op.key", "install left --dir office", "install first left --dir a",
		"draft kept --dir other", "sign kept --dir other --key other/op.key", "install kept --dir other", "install kept --dir office --leave-branch",
	} {
		tooltest.Must(typed("manifest %s", line))
	}
	wantFailure(t, refusalOf("manifest install kept --dir a --leave-branch"), "--left")
	wantFailure(t, refusalOf("manifest draft ends --dir office --left other"), "no authority has a term there")
	if printed := tooltest.Must(typed("manifest draft ends --dir office --left office")); !strings.Contains(printed, `only in archives: "main"`) {
		t.Errorf("it printed:\n%s", printed)
	}
	tooltest.Must(typed("manifest sign ends --dir office --key op.key"))
	tooltest.Must(typed("manifest install kept ends --dir a --leave-branch"))
}

func TestFileWithNearlyTheRightNameIsRefused(t *testing.T) {
	draft := openOffice(t, "a", "b", "c", "d")
	tooltest.Must(0, os.WriteFile("office/Feeders.csv", []byte("Feeder,Substation,Usual MW,Exempt\nHospital,A,2,yes\n"), 0o600))
	wantFailure(t, refusalOf("%s", draft), "Feeders.csv would not be read")
	tooltest.Must(0, os.Rename("office/Feeders.csv", "office/feeders.csv"))
	for _, line := range []string{draft, "manifest sign first --dir office --key op.key", "manifest install first --dir office"} {
		tooltest.Must(typed("%s", line))
	}
	last := "office/gateway-a1.toml"
	tooltest.Must(0, os.WriteFile(last, []byte("mesh.watch_only = true\n"), 0o600))
	tooltest.Must(typed("gateways --dir office"))
	for _, name := range []string{"office/gateway-A1.toml", "office/gateway-a1.toml.txt", "office/Gateway.toml", "office/a1.toml", "office/gateway-b1.toml"} {
		last = tooltest.Must(name, os.Rename(last, name))
		wantFailure(t, refusalOf("gateways --dir office"), "no gateway would read "+name)
	}
}
