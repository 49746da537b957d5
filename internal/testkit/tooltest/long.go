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

// Heavy leaves to .ci/check-long a test that cannot be sampled, and takes over five seconds of processor time.
func Heavy(t *testing.T) {
	if !long {
		t.Skip(".ci/check-long runs it")
	}
}

// Alone leaves a test to .ci/check-alone, which runs it with no other beside it.
// It is for a test of real hosts that is long, or that judges a promise with a time limit.
func Alone(t *testing.T) {
	if !long {
		t.Skip(".ci/check-alone runs it")
	}
}
