package host

import (
	"os"
	"runtime"
	"sync"
)

// ballast counts as live heap, and so gives a host that much more room between collections. It is never touched,
// and takes no memory itself. A higher GOGC would cost most on the largest meshes, which have least to spare.
var ballast []byte

const ballastBytes = 4 << 20

// tuneRuntime runs the host's Go code on one thread, unless the environment says
// otherwise. Its work is one loop; more threads only wake each other. Pairings and
// syncs still run beside it, since they leave the Go scheduler while they last.
var tuneRuntime = sync.OnceFunc(func() {
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(1)
	}
	if os.Getenv("GOGC") == "" {
		ballast = make([]byte, ballastBytes)
	}
})
