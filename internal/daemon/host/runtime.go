package host

import (
	"os"
	"runtime"
)

// tuneRuntime runs the host's Go code on one thread, unless the environment says
// otherwise. Its work is one loop; more threads only wake each other. Pairings and
// syncs still run beside it, since they leave the Go scheduler while they last.
func tuneRuntime() {
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(1)
	}
}
