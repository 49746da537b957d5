package hostproc

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Usage is what the operating system says that a process has used.
type Usage struct {
	CPU     time.Duration
	PeakRSS int64 // bytes; 0 once the process has exited
}

// OwnUsage returns the usage of the lab itself, without its hosts.
func OwnUsage() (Usage, error) { return readUsage(os.Getpid()) }

func readUsage(pid int) (Usage, error) {
	// This is clock_getcpuclockid(3). /proc/PID/stat counts in steps of 10 ms, more than an idle host uses.
	var cpu unix.Timespec
	if err := unix.ClockGettime(int32(^pid<<3|2), &cpu); err != nil {
		return Usage{}, err
	}
	peakKiB, err := procField(pid, "status", "\nVmHWM:")
	return Usage{CPU: time.Duration(cpu.Nano()), PeakRSS: peakKiB << 10}, err
}

func procField(pid int, file, label string) (value int64, err error) {
	text, err := os.ReadFile(fmt.Sprintf("/proc/%d/%s", pid, file))
	if err != nil {
		return 0, err
	}
	_, rest, _ := bytes.Cut(text, []byte(label))
	_, err = fmt.Fscan(bytes.NewReader(rest), &value)
	return value, err
}

// finalUsage leaves out the peak RSS, which the kernel carries over from the lab across exec.
func finalUsage(state *os.ProcessState) Usage {
	return Usage{CPU: state.UserTime() + state.SystemTime()}
}

// meterStride keeps each host's count on its own cache line.
const meterStride = 64

// Meter counts the bytes that each host writes to its links and its disk, in memory shared
// with the hosts. Reading it wakes no host, and works on one that is paused or dead.
type Meter struct {
	file   *os.File
	counts []byte
}

// NewMeter returns a meter for hosts numbered below hosts.
func NewMeter(hosts int) (*Meter, error) {
	fd, err := unix.MemfdCreate("link bytes", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create the link meter: %w", err)
	}
	file := os.NewFile(uintptr(fd), "link meter")
	if err := file.Truncate(int64(hosts) * meterStride); err != nil {
		return nil, err
	}
	return mapMeter(file, hosts)
}

func mapMeter(file *os.File, hosts int) (*Meter, error) {
	counts, err := unix.Mmap(int(file.Fd()), 0, hosts*meterStride, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	return &Meter{file: file, counts: counts}, os.NewSyscallError("map the link meter", err)
}

func (m *Meter) counter(host int) *atomic.Int64 {
	return (*atomic.Int64)(unsafe.Pointer(&m.counts[host*meterStride]))
}

func (m *Meter) diskCounter(host int) *atomic.Int64 {
	return (*atomic.Int64)(unsafe.Pointer(&m.counts[host*meterStride+8]))
}

// Written returns the bytes that all processes that have run as this host have written to disk.
// The kernel's own count is no use: it charges each small write with the whole of a cached folio, which may be 64 KiB or more.
func (m *Meter) Written(host int) int64 { return m.diskCounter(host).Load() }

// Sent returns the bytes sent by all processes that have run as this host.
func (m *Meter) Sent(host int) int64 { return m.counter(host).Load() }

// Close releases the meter.
func (m *Meter) Close() error { return errors.Join(unix.Munmap(m.counts), m.file.Close()) }
