package api_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/daemon/credential"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

// BenchmarkWatching asks the one running host of 800, which has 40 authorities of 300 voting hosts to report on, all cut off.
func BenchmarkWatching(b *testing.B) {
	const hosts, authorities, voters = 800, 40, 300
	var links []string
	for i := range hosts {
		links = append(links, fmt.Sprintf("h%d-h%d", i, (i+1)%hosts))
	}
	body := sim.Layout(strings.Join(links, " "))
	all := body.Authorities[0].Voters
	body.Authorities = nil
	for i := range authorities {
		some := all[12*i:][:voters]
		body.Authorities = append(body.Authorities, manifest.Authority{
			Name: fmt.Sprint("a", i), Openers: []manifest.HostID{manifest.HostID(some[0])}, Proposers: some[:1], Voters: some,
		})
	}
	mesh := hosttest.New(b, body)
	mesh.Start("h0")
	for name, request := range map[string][3]string{"metrics": {"GET", "/metrics"}, "status": {"POST", "/qmesh.v1.OperatorService/Status", "{}"}} {
		ask := func() bool {
			status, _ := hosttest.HTTP(mesh.Socket("h0"), request[0], request[1], credential.FirstViewer(mesh.Secrets[0]), request[2])
			return status == 200
		}
		hosttest.Eventually(b, "an answer", ask)
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if !ask() {
					b.Fatal("no answer")
				}
			}
		})
	}
}
