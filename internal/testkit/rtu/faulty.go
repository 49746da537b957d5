package rtu

import (
	"context"
	"encoding/binary"
	"io"
	"math"
	"net"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const queueLength = 1000

// Faulty is a Modbus TCP device that a test can stall, reboot and cut off, or make answer in its own way. Its coils and registers are one table.
type Faulty struct {
	// Address is where it listens.
	Address  string
	listener *net.TCPListener
	// queue holds the requests of all connections, which are carried out in turn, and running is held while the device is stalled.
	queue   chan *Request
	running sync.Mutex
	closed  chan struct{}

	mu      sync.Mutex
	conns   []*net.TCPConn
	cells   map[uint16]uint16
	history []Change
	cut     bool
	answer  func(*Request)
}

// Request is what a Faulty has been sent.
type Request struct {
	Conn net.Conn
	// Opened is when its connection was.
	Opened         time.Time
	Number         uint16
	Unit, Function byte
	Address        uint16
	// Do carries the request out, and returns the reply's function and data.
	Do func() []byte
}

// Change is a command that was carried out, or the loss of a cell in a reboot.
type Change struct {
	// Arrived is when the command came off the network, and Done when the device acted on it.
	Arrived, Done  time.Time
	Address, Value uint16
	Reboot         bool
}

// Reply sends an answer to the request.
func (r *Request) Reply(pdu ...byte) {
	header := binary.BigEndian.AppendUint16(nil, r.Number)
	_, _ = r.Conn.Write(append(append(header, 0, 0, 0, byte(1+len(pdu)), r.Unit), pdu...)) // The gateway may have hung up.
}

// NewFaulty listens at an address until Close.
func NewFaulty(address string) (*Faulty, error) {
	var config net.ListenConfig
	config.SetMultipathTCP(false) // Its sockets take no filter.
	listener, err := config.Listen(context.Background(), "tcp", address)
	if err != nil {
		return nil, err
	}
	f := &Faulty{Address: listener.Addr().String(), listener: listener.(*net.TCPListener), cells: map[uint16]uint16{}, queue: make(chan *Request, queueLength), closed: make(chan struct{})}
	go f.work()
	f.Answer(nil)
	go func() {
		for conn, err := f.listener.AcceptTCP(); err == nil; conn, err = f.listener.AcceptTCP() {
			f.mu.Lock()
			f.conns = append(f.conns, conn)
			Cut(conn, f.cut)
			f.mu.Unlock()
			go f.serve(conn)
		}
	}()
	return f, nil
}

// Close ends the device.
func (f *Faulty) Close() {
	_ = f.listener.Close() // It fails only if it is closed.
	close(f.closed)
	f.Reboot()
}

// Answer sets what the device does with each request. With nil it carries it out, and replies.
func (f *Faulty) Answer(answer func(*Request)) {
	if answer == nil {
		answer = func(r *Request) { r.Reply(r.Do()...) }
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.answer = answer
}

// Stall makes the device queue its requests, and carry them out after resume.
func (f *Faulty) Stall() (resume func()) {
	f.running.Lock()
	return f.running.Unlock
}

// Reboot drops the connections, and clears the cells.
func (f *Faulty) Reboot() {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, conn := range f.conns {
		_ = conn.Close() // It may be closed already.
	}
	for address := range f.cells {
		f.history = append(f.history, Change{Arrived: time.Now(), Done: time.Now(), Address: address, Reboot: true})
	}
	f.conns = nil
	clear(f.cells)
}

// Cut drops every packet on its way to the device, or heals that.
func (f *Faulty) Cut(cut bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.cut = cut
	Cut(f.listener, cut)
	for _, conn := range f.conns {
		Cut(conn, cut)
	}
}

// Cut has the kernel drop every packet for a socket, as a dead link does, so that the sender's kernel keeps trying. A closed socket is left alone.
func Cut(socket syscall.Conn, cut bool) {
	filter := unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: math.MaxUint32}
	if cut {
		filter.K = 0
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return
	}
	_ = raw.Control(func(fd uintptr) {
		if err := unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: 1, Filter: &filter}); err != nil {
			panic(err)
		}
	})
}

// Set changes a cell without a command.
func (f *Faulty) Set(address, value uint16) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.cells[address] = value
}

// History returns the changes so far, in the order in which they were done.
func (f *Faulty) History() []Change {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.Clone(f.history)
}

func (f *Faulty) serve(conn *net.TCPConn) {
	defer func() { _ = conn.Close() }()
	opened := time.Now()
	for {
		header := make([]byte, 7)
		if _, err := io.ReadFull(conn, header); err != nil {
			return
		}
		pdu := make([]byte, header[5]-1)
		if _, err := io.ReadFull(conn, pdu); err != nil {
			return
		}
		arrived := time.Now()
		request := &Request{
			Conn: conn, Opened: opened, Number: binary.BigEndian.Uint16(header), Unit: header[6], Function: pdu[0], Address: binary.BigEndian.Uint16(pdu[1:]),
			Do: func() []byte { return f.do(pdu, arrived) },
		}
		select {
		case f.queue <- request:
		case <-f.closed:
		}
	}
}

func (f *Faulty) work() {
	for {
		select {
		case request := <-f.queue:
			f.running.Lock()
			f.mu.Lock()
			answer := f.answer
			f.mu.Unlock()
			answer(request)
			f.running.Unlock()
		case <-f.closed:
			return
		}
	}
}

// do reads any number of cells, and writes one at a time.
func (f *Faulty) do(pdu []byte, arrived time.Time) []byte {
	f.mu.Lock()
	defer f.mu.Unlock()
	address, value := binary.BigEndian.Uint16(pdu[1:]), binary.BigEndian.Uint16(pdu[3:])
	switch pdu[0] {
	case 1, 2:
		bits := make([]byte, (value+7)/8)
		for i := range value {
			bits[i/8] |= byte(f.cells[address+i]&1) << (i % 8)
		}
		return append([]byte{pdu[0], byte(len(bits))}, bits...)
	case 3, 4:
		reply := []byte{pdu[0], byte(2 * value)}
		for i := range value {
			reply = binary.BigEndian.AppendUint16(reply, f.cells[address+i])
		}
		return reply
	case 5:
		value >>= 15
	case 15:
		value = uint16(pdu[6])
	case 16:
		value = binary.BigEndian.Uint16(pdu[6:])
	}
	f.cells[address] = value
	f.history = append(f.history, Change{Arrived: arrived, Done: time.Now(), Address: address, Value: value})
	return pdu[:5]
}
