package hostproc

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tcpmodel"
)

// Usage is what the operating system says that a process has used.
type Usage struct {
	CPU     time.Duration
	PeakRSS int64 // bytes; 0 once the process has exited
	// Written is the kernel's count of the bytes that it has caused to go to a disk.
	Written int64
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
	written, _ := procField(pid, "io", "\nwrite_bytes:") // Some kernels do not count that.
	return Usage{CPU: time.Duration(cpu.Nano()), PeakRSS: peakKiB << 10, Written: written}, err
}

// Queued returns how long the present threads have truly waited for a core, or 0 where the kernel does not count it.
func (p *Process) Queued() (total time.Duration) {
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", p.cmd.Process.Pid))
	for _, thread := range threads {
		var waited time.Duration
		text, _ := os.ReadFile(thread)
		_, _ = fmt.Sscan(string(text), new(int64), &waited)
		total += waited
	}
	return total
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
func finalUsage(last Usage, state *os.ProcessState) Usage {
	last.CPU, last.PeakRSS = state.UserTime()+state.SystemTime(), 0
	return last
}

// meterStride keeps each host's counts on cache lines of their own.
const meterStride = 64 + 16*manifest.MaxDegree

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

// The counters of each host.
const (
	sentBytes = iota
	writtenBytes
	emulationTime
	// firstLink begins the bytes and the segments of each link, in the order of State.Peers.
	firstLink
)

func (m *Meter) addSent(host, link int, sent tcpmodel.Sent) {
	m.counter(host, firstLink+2*link).Add(sent.Bytes)
	m.counter(host, firstLink+2*link+1).Add(sent.Segments)
}

// Sent returns what a host has written to one of its links, numbered as in State.Peers.
func (m *Meter) Sent(host, link int) tcpmodel.Sent {
	return tcpmodel.Sent{Bytes: m.counter(host, firstLink+2*link).Load(), Segments: m.counter(host, firstLink+2*link+1).Load()}
}

func (m *Meter) counter(host, which int) *atomic.Int64 {
	return (*atomic.Int64)(unsafe.Pointer(&m.counts[host*meterStride+8*which]))
}

// Reading is what all processes that have run as one host have counted.
type Reading struct {
	// Written counts blocks of 4 KiB. The kernel charges a small write with a whole cached folio, which may be 64 KiB or more.
	Sent, Written int64
	// Emulation is the processor time that went on emulated links, disks and processors.
	Emulation time.Duration
}

// Read returns a host's counts.
func (m *Meter) Read(host int) Reading {
	return Reading{m.counter(host, sentBytes).Load(), m.counter(host, writtenBytes).Load(), time.Duration(m.counter(host, emulationTime).Load())}
}

// Close releases the meter.
func (m *Meter) Close() error { return errors.Join(unix.Munmap(m.counts), m.file.Close()) }
