package tooltest

import (
	"os"
	"os/exec"
	"regexp"
	"testing"
)

// showBugs makes the tests of open bugs fail as they are written.
const showBugs = "QMESH_SHOW_BUGS"

// ExpectFailure is the first line in the test of an open bug, which journal/bugs knows by its id.
// It runs the test once in a process of its own, where it must fail, and print a line that matches symptom.
// It then skips the rest. Whoever fixes the bug deletes the call.
func ExpectFailure(t *testing.T, bug, symptom string) {
	t.Helper()
	if os.Getenv(showBugs) != "" {
		return
	}
	test := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$", "-test.timeout=30m")
	test.Env = append(os.Environ(), showBugs+"=1")
	output, err := test.CombinedOutput()
	switch {
	case err == nil:
		t.Fatalf("the open bug %s no longer shows. If it is fixed, delete this line, and its known issue", bug)
	case !regexp.MustCompile(`(?m)^--- FAIL`).Match(output) || !regexp.MustCompile(`(?m)\.go:\d+: .*`+symptom).Match(output):
		t.Fatalf("the test of the open bug %s fails, but not with %q:\n%s", bug, symptom, output)
	}
	t.Skipf("the open bug %s still shows: run the test with %s=1 to see it", bug, showBugs)
}
