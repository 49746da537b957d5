package emulate

import (
	"fmt"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// alarm is a precise timer: a timerfd on Go's network poller. Go's own timers
// ring up to 1 ms late, which a round would pay at each of its 78 hops.
// Closing the file, or passing its read deadline, ends a wait.
type alarm struct {
	*os.File
	raw syscall.RawConn
}

func newAlarm() (*alarm, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create a link's timer: %w", err)
	}
	file := os.NewFile(uintptr(fd), "link timer")
	raw, err := file.SyscallConn()
	return &alarm{File: file, raw: raw}, err
}

// wait blocks until left reports that no time is left. It asks again whenever
// that time has passed or ring is called.
func (a *alarm) wait(left func() time.Duration) error {
	return a.raw.Read(func(fd uintptr) bool {
		d := left()
		if d <= 0 {
			return true
		}
		arm(fd, d)
		// Arming may have cancelled a ring that came after the first question.
		if sooner := left(); sooner < d/2 {
			arm(fd, max(sooner, 1))
		}
		return false
	})
}

func (a *alarm) ring() {
	_ = a.raw.Control(func(fd uintptr) { arm(fd, 1) }) // A closed alarm has nobody to wake.
}

// arm also clears earlier expiries, so the timer never has to be read.
func arm(fd uintptr, after time.Duration) {
	spec := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(after))}
	// It cannot fail on an open timer and a positive time. Package socket says why the call is raw.
	_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, fd, 0, uintptr(unsafe.Pointer(&spec)), 0, 0, 0)
}
