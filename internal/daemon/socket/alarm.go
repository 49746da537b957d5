package socket

import (
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Alarm is a timer that is waited for as a socket is: a timerfd on Go's network poller. Go's own
// timers ring up to 1 ms late, and each wakes the monitor thread too.
// Closing the file, or passing its read deadline, ends a wait.
type Alarm struct {
	*os.File
	raw syscall.RawConn
}

// NewAlarm returns an alarm, which the caller must close.
func NewAlarm() (*Alarm, error) {
	fd, err := newTimer()
	if err != nil {
		return nil, err
	}
	file := os.NewFile(uintptr(fd), "timer")
	raw, err := file.SyscallConn()
	return &Alarm{File: file, raw: raw}, err
}

func newTimer() (int, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	return fd, os.NewSyscallError("create a timer", err)
}

// Wait blocks until left reports that no time is left. It asks again whenever
// that time has passed, or the time given to Ring.
func (a *Alarm) Wait(left func() time.Duration) error {
	return a.raw.Read(func(fd uintptr) bool {
		for d := left(); d > 0; {
			arm(fd, d)
			// Arming may have cancelled a Ring that came after the question.
			asked := d
			d = left()
			if d > asked-time.Millisecond && d > 0 {
				return false
			}
		}
		return true
	})
}

// Ring has Wait ask again after d. Call it once the answer has changed.
func (a *Alarm) Ring(d time.Duration) {
	_ = a.raw.Control(func(fd uintptr) { arm(fd, max(d, 1)) }) // A closed alarm has nobody to wake.
}

// arm also clears earlier expiries, so the timer never has to be read.
func arm(fd uintptr, after time.Duration) {
	spec := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(after))}
	// It cannot fail on an open timer and a positive time.
	_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, fd, 0, uintptr(unsafe.Pointer(&spec)), 0, 0, 0)
}
