package loop

import (
	"net"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/daemon/socket"
	"github.com/quarantine-mesh/qmesh/internal/protocol/pace"
)

// Machine is what a loop needs of time and sockets, besides Go's clock.
type Machine struct {
	// Uptime counts suspensions too.
	Uptime    func() time.Duration
	NewPoller func() (Poller, error)
	// Used reads the processor time of this process.
	Used func() time.Duration
	// Processors returns a way to read how busy they have been.
	Processors func() func() pace.ProcessorTimes
}

// Poller behaves as socket.Poller does, but may call changed from any goroutine.
type Poller interface {
	Watch(conn net.Conn, changed func()) (socket.Line, error)
	Wait(until time.Time)
	Wake()
	Close() error
}

// Linux is the real machine.
var Linux = Machine{
	Uptime: uptime, Used: processTime, NewPoller: func() (Poller, error) { return socket.NewPoller() },
	Processors: func() func() pace.ProcessorTimes { return kernelTimes("/") },
}

// NewLoop returns a loop that reads the wall clock from wall.
func (m Machine) NewLoop(wall func() time.Time) *Loop {
	return &Loop{
		began: time.Now(), uptime: m.Uptime, booted: m.Uptime(), newPoller: m.NewPoller, wall: wall,
		usage: usage{cpu: m.Used, used: m.Used()}, processors: m.Processors(), choreTook: chorePatience / choreShare,
	}
}
