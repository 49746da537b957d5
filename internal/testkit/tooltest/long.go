package tooltest

import (
	"os"
	"testing"
)

// long is set by .ci/check-long and .ci/check-alone, which run whole what `go test ./...` samples or leaves out.
var long = os.Getenv("QMESH_LONG") != ""

// Sweep returns how many cases a sweep tries: a sample, or all of them under .ci/check-long.
func Sweep(sample, all int) int {
	if long {
		return all
	}
	return sample
}

// Slow leaves out of `go test -short` a test that starts another program, or takes over 0.15 s.
func Slow(t testing.TB) {
	if testing.Short() {
		t.Skip("go test runs it without -short")
	}
}

// Heavy leaves to .ci/check-long a test that cannot be sampled, and takes over five seconds of processor time.
func Heavy(t *testing.T) {
	if !long {
		t.Skip(".ci/check-long runs it")
	}
}

// Idle reports whether the machine is said to be idle, as under `.ci/run --idle`. Only then may a verdict depend on the real clock.
func Idle() bool { return os.Getenv("QMESH_IDLE") != "" }

// Alone leaves a long test of real processes to .ci/check-alone. On an idle machine it runs with no other beside it.
func Alone(t *testing.T) {
	if !long {
		t.Skip(".ci/check-alone runs it")
	}
}
