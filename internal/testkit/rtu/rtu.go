// Package rtu imitates a substation's remote terminal unit: a Modbus TCP server with input registers and coils.
package rtu

import (
	"io"
	"log"
	"math/rand/v2"
	"net"
	"strconv"
	"syscall"

	"github.com/simonvetter/modbus"
)

// RTU answers with its functions, which must be safe for concurrent use.
type RTU struct {
	Input   func(address uint16) uint16
	Coil    func(address uint16) bool
	SetCoil func(address uint16, on bool)
}

// FreeAddress returns an address on ip that nothing listens on. Its port lies below those that
// the system hands out by itself, so no other socket takes it before the caller does.
func FreeAddress(ip string) (address string, err error) {
	syscall.ForkLock.RLock() // A child process that started now would keep the port for a moment.
	defer syscall.ForkLock.RUnlock()
	const firstPort, ports, tries = 16384, 16384, 20
	for range tries {
		var listener net.Listener
		listener, err = net.Listen("tcp", net.JoinHostPort(ip, strconv.Itoa(firstPort+rand.IntN(ports))))
		if err == nil {
			return listener.Addr().String(), listener.Close()
		}
	}
	return "", err
}

// Serve listens at an address until stop is called.
func (r RTU) Serve(address string) (stop func() error, err error) {
	server, err := modbus.NewServer(&modbus.ServerConfiguration{URL: "tcp://" + address, Logger: log.New(io.Discard, "", 0)}, r)
	if err != nil {
		return nil, err
	}
	return server.Stop, server.Start()
}

// HandleInputRegisters implements modbus.RequestHandler.
func (r RTU) HandleInputRegisters(q *modbus.InputRegistersRequest) ([]uint16, error) {
	words := make([]uint16, q.Quantity)
	for i := range q.Quantity {
		words[i] = r.Input(q.Addr + i)
	}
	return words, nil
}

// HandleCoils implements modbus.RequestHandler.
func (r RTU) HandleCoils(q *modbus.CoilsRequest) ([]bool, error) {
	if !q.IsWrite {
		coils := make([]bool, q.Quantity)
		for i := range q.Quantity {
			coils[i] = r.Coil(q.Addr + i)
		}
		return coils, nil
	}
	for i, on := range q.Args {
		r.SetCoil(q.Addr+uint16(i), on)
	}
	return nil, nil
}

// HandleDiscreteInputs implements modbus.RequestHandler.
func (RTU) HandleDiscreteInputs(*modbus.DiscreteInputsRequest) ([]bool, error) {
	return nil, modbus.ErrIllegalFunction
}

// HandleHoldingRegisters implements modbus.RequestHandler.
func (RTU) HandleHoldingRegisters(*modbus.HoldingRegistersRequest) ([]uint16, error) {
	return nil, modbus.ErrIllegalFunction
}
