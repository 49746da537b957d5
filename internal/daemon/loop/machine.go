package loop

import (
	"time"

	"github.com/quarantine-mesh/qmesh/internal/daemon/socket"
	"github.com/quarantine-mesh/qmesh/internal/protocol/pace"
)

// Machine is what a loop needs of time, besides Go's clock.
type Machine struct {
	// Uptime counts suspensions too.
	Uptime   func() time.Duration
	NewAlarm func() (Alarm, error)
	// Processors returns a way to read how busy they have been.
	Processors func() func() pace.ProcessorTimes
}

// Alarm is a timer that behaves as socket.Alarm does.
type Alarm interface {
	Wait(left func() time.Duration) error
	Ring(time.Duration)
	Close() error
}

// Linux is the real machine.
var Linux = Machine{
	Uptime: uptime, NewAlarm: func() (Alarm, error) { return socket.NewAlarm() },
	Processors: func() func() pace.ProcessorTimes { return kernelTimes("/") },
}

// NewLoop returns a loop that reads the wall clock from wall.
func (m Machine) NewLoop(wall func() time.Time) *Loop {
	return &Loop{
		began: time.Now(), uptime: m.Uptime, booted: m.Uptime(), newAlarm: m.NewAlarm, wall: wall,
		usage: usage{cpu: processTime, used: processTime()}, processors: m.Processors(), wake: make(chan struct{}, 1),
	}
}
