//go:build cgo

package dilation

import (
	"context"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/daemon/loop"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

const factor, asChild = 10, "QMESH_DILATION_TEST_CHILD"

// A pause of the process only lengthens the true times, so it cannot fail this test.
func TestEveryWaitAndClockIsSlowedAlike(t *testing.T) {
	tooltest.Slow(t)
	if os.Getenv(asChild) == "" {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run="+t.Name())
		child.Env = append(os.Environ(), asChild+"=1")
		if output, err := child.CombinedOutput(); err != nil {
			t.Fatalf("%v:\n%s", err, output)
		}
		return
	}
	if err := Enter(factor, time.Now()); err != nil {
		t.Fatal(err)
	}
	const d = 10 * time.Millisecond
	for name, wait := range map[string]func(){
		"Go's timer": func() { time.Sleep(d) },
		"Sleep":      func() { Sleep(d) },
		"a poller":   func() { tooltest.Must(NewPoller()).Wait(time.Now().Add(d)) },
		"a deadline": func() {
			ctx, cancel := context.WithTimeout(t.Context(), d)
			defer cancel()
			<-ctx.Done()
		},
		"an alarm": func() {
			until := time.Now().Add(d)
			_ = tooltest.Must(NewAlarm()).Wait(func() time.Duration { return time.Until(until) })
		},
	} {
		trulyBegan := loop.Linux.Uptime()
		began, wall, up := time.Now(), time.Now().Round(0), Uptime()
		wait()
		slow := []time.Duration{time.Since(began), time.Now().Round(0).Sub(wall), Uptime() - up}
		truly := loop.Linux.Uptime() - trulyBegan
		for _, took := range slow {
			if took < d-time.Millisecond || took > truly/factor+time.Millisecond {
				t.Errorf("%s of %v truly took %v, and by the slow clocks %v", name, d, truly, slow)
			}
		}
	}
}
