// Package dilation makes time pass more slowly in the lab's processes, so that many hosts fit on few cores.
//
// Go's clock itself is slowed, before the runtime starts: see clock.c. So the daemon, the client library and
// every timer and deadline in them need no change. This package scales the two waits that only the kernel times.
// Work must be slowed by as much, which is for emulate.CPU and emulate.Disk to do.
package dilation

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/daemon/loop"
	"github.com/quarantine-mesh/qmesh/internal/daemon/socket"
)

// variable holds the factor, and the Unix second at which slow time and true time agree. Child processes inherit it.
const variable = "QMESH_LAB_DILATION"

// Enter returns nil if this process's time has the factor. Otherwise it starts the process again with that, and returns only an error.
// Slow time meets true time at origin, so machines that are given the same one keep together.
func Enter(factor int, origin time.Time) error {
	switch {
	case factor == Factor():
		return nil
	case !Possible || os.Getenv(variable) != "":
		return errors.New("cannot slow this program's clock: that needs a build with cgo, and a kernel with a vDSO")
	}
	self, err := os.Executable()
	if err != nil {
		return err
	}
	return syscall.Exec(self, os.Args, append(os.Environ(), fmt.Sprintf("%s=%d %d", variable, factor, origin.Unix())))
}

// True returns how long a time of this process really takes.
func True(d time.Duration) time.Duration { return d * time.Duration(Factor()) }

// Uptime is the machine's, in this process's time.
func Uptime() time.Duration { return loop.Linux.Uptime() / time.Duration(Factor()) }

// NewPoller returns a socket.Poller that goes by this process's time.
func NewPoller() (*socket.Poller, error) {
	poller, err := socket.NewPoller()
	if err == nil {
		poller.Stretch = Factor()
	}
	return poller, err
}

// Alarm is a socket.Alarm that goes by this process's time.
type Alarm struct{ *socket.Alarm }

// NewAlarm returns an alarm, which the caller must close.
func NewAlarm() (Alarm, error) {
	alarm, err := socket.NewAlarm()
	return Alarm{alarm}, err
}

// Wait is socket.Alarm's.
func (a Alarm) Wait(left func() time.Duration) error {
	return a.Alarm.Wait(func() time.Duration { return True(min(left(), time.Hour)) })
}

// Ring is socket.Alarm's.
func (a Alarm) Ring(d time.Duration) { a.Alarm.Ring(True(min(d, time.Hour))) }

// spareAlarms is no sync.Pool, which would drop them at each collection.
var spareAlarms = make(chan Alarm, 16)

// Sleep is time.Sleep, at the cost of one wake-up. Go's own timers wake the monitor thread too, and in slow time they ring early, many times over.
func Sleep(d time.Duration) {
	until := time.Now().Add(d)
	var alarm Alarm
	var err error
	select {
	case alarm = <-spareAlarms:
	default:
		alarm, err = NewAlarm() // Without one, Go's timer is still right.
	}
	if err == nil && alarm.Wait(func() time.Duration { return time.Until(until) }) == nil {
		select {
		case spareAlarms <- alarm:
		default:
			_ = alarm.Close() // Nothing was written.
		}
	}
	time.Sleep(time.Until(until))
}
