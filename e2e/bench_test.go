package e2e

import (
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/quarantine-mesh/qmesh/e2e/harness"
	"github.com/quarantine-mesh/qmesh/internal/daemon/config"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
)

// The benchmarks time every call and command on real processes.
//
//	go test ./e2e -run none -bench . -benchtime 5x

// stopwatch runs the part of a trial that counts.
type stopwatch func(part func())

func untimed(part func()) { part() }

// measure repeats a trial, and reports the median and the longest time of the parts that it gave to the stopwatch.
func measure(b *testing.B, name string, trial func(b *testing.B, timed stopwatch)) {
	b.Run(name, func(b *testing.B) {
		var times []time.Duration
		for b.Loop() {
			var took time.Duration
			trial(b, func(part func()) {
				start := time.Now()
				part()
				took += time.Since(start)
			})
			times = append(times, took)
		}
		slices.Sort(times)
		b.ReportMetric(0, "ns/op")
		b.ReportMetric(1000*times[len(times)/2].Seconds(), "median-ms")
		b.ReportMetric(1000*slices.Max(times).Seconds(), "most-ms")
	})
}

// command runs qmesh, which must succeed and print want.
func (timed stopwatch) command(b *testing.B, want string, args ...string) (printed string) {
	b.Helper()
	harness.Build(b, "cmd/qmesh")
	timed(func() { printed = harness.Qmesh(b, args...).Want(0, want) })
	return printed
}

// call posts JSON on a new connection, as curl would. The answer must hold want, spaces aside.
func (timed stopwatch) call(b *testing.B, host *harness.Host, credential, method, body, want string) (answer []byte) {
	b.Helper()
	var status int
	timed(func() { status, answer = host.HTTP(http.MethodPost, "/qmesh.v1."+method, credential, body) })
	if status != http.StatusOK || !strings.Contains(strings.ReplaceAll(string(answer), " ", ""), want) {
		b.Fatalf("%s: status %d, and no %s in %.1000s", method, status, want, answer)
	}
	return answer
}

// promptly is hosttest.Eventually for a wait that is timed, so it looks every millisecond.
func promptly(b *testing.B, what string, done func() bool) {
	b.Helper()
	for deadline := time.Now().Add(hosttest.WaitLimit); !done(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			b.Fatalf("gave up waiting for %s", what)
		}
	}
}

func must(b testing.TB, err error) {
	b.Helper()
	if err != nil {
		b.Fatal(err)
	}
}

func asJSON(b testing.TB, request proto.Message) string {
	text, err := protojson.Marshal(request)
	must(b, err)
	return string(text)
}

func topologyFile(name string) string {
	return filepath.Join(harness.Root(), "topologies", name+".csv")
}

// startAll starts every host of a mesh, with one setting, and returns its manifests.
func startAll(b *testing.B, mesh *harness.Mesh, setting string) *manifest.Chain {
	chain, err := config.Folder(mesh.Dir).Chain()
	must(b, err)
	var names []string
	for _, host := range chain.Latest().Hosts {
		names = append(names, host.Name)
		mesh.Host(host.Name).Configure("reserve_mib = 0\n" + setting)
	}
	mesh.Start(names...)
	return chain
}
