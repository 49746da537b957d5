package main

import (
	"os"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestRevocationIsNotDraftedBehindAManifestThatPublishMayRefuse(t *testing.T) {
	tooltest.Slow(t)
	hosttest.Test(t, func(t *testing.T) {
		foundNetwork(t)
		enrolHost("b", "b", "--rotate")
		for _, line := range []string{"draft second --offline", "sign second --key op.key", "install second"} {
			tooltest.Must(typed("manifest %s --dir office", line))
		}
		tooltest.Must(0, os.Mkdir("hosts", 0o700))
		tooltest.Must(0, os.Rename("a", "hosts/a"))
		tooltest.Must(typed("manifest install first --dir hosts/a"))
		mesh := hosttest.Open(t, tooltest.Must(os.Getwd()), "a")
		serves := func() bool {
			status, _ := hosttest.HTTP(mesh.Socket("a"), "GET", "/readyz", "", "")
			return status != 0
		}
		const revoke = "manifest draft %s --dir office --revoke d %s %s"
		wantAnswer(t, false, "assumes a sound mesh", revoke, "unasked", "", "")
		wantFailure(t, refusalOf(revoke, "third", "--proofs-from", mesh.Folder("a")), "--offline")
		mesh.Start("a")
		hosttest.Eventually(t, "its socket", serves)
		wantFailure(t, refusalOf(revoke, "third", "--proofs-from", mesh.Folder("a")), "lacks manifest 2")
		tooltest.Must(typed(revoke, "unchecked", "--offline", ""))

		mesh.Stop("a")
		tooltest.Must(0, mesh.Folder("a").SaveChain(tooltest.Must(officeChain("office"))))
		mesh.Start("a")
		hosttest.Eventually(t, "its socket", serves)
		wantAnswer(t, true, "IS NOT KNOWN.*hears no neighbour.*not written", revoke, "third", "--proofs-from", mesh.Folder("a"))
		wantAnswer(t, false, "IS NOT KNOWN.*hears no neighbour", revoke, "third", "--even-if-voting-stops --proofs-from", mesh.Folder("a"))

		tooltest.Must(0, os.WriteFile("office/inventory.csv", []byte("agent,host,authority,role\na1,a,main,both\nb1,b,main,both\nc1,c,main,both\n"), 0o600))
		for _, line := range []string{"draft fewer", "sign fewer --key op.key", "install fewer"} {
			tooltest.Must(typed("manifest %s --dir office", line))
		}
		wantFailure(t, refusalOf(revoke, "fourth", "--proofs-from", mesh.Folder("a")), "lacks manifest 3")
	})
}
