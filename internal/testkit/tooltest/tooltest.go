// Package tooltest handles tests that need a program besides Go.
package tooltest

import (
	"os"
	"testing"
)

// Missing skips a test whose tool is not installed. It fails the test under .ci/run,
// which installs every tool, because a skip there would hide a broken install.
func Missing(t testing.TB, tool string) {
	t.Helper()
	if os.Getenv("QMESH_NO_SKIPS") != "" {
		t.Fatalf("%s is not installed, and QMESH_NO_SKIPS is set", tool)
	}
	t.Skipf("%s is not installed", tool)
}
