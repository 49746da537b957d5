package host

import (
	"os"
	"runtime"
)

// tuneRuntime runs the host's Go code on one thread, unless the environment says
// otherwise. Its work is one loop; more threads only wake each other. Syncs still run
// beside it, since they leave the Go scheduler while they last, and long jobs add a thread.
func tuneRuntime() {
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(1)
	}
}
