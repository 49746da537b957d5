// Package rtu imitates a substation's remote terminal unit: a Modbus TCP server with input registers and coils.
package rtu

import (
	"io"
	"log"
	"net"

	"github.com/simonvetter/modbus"
)

// RTU answers with its two functions, which must be safe for concurrent use.
type RTU struct {
	Input   func(address uint16) uint16
	SetCoil func(address uint16, on bool)
}

// FreeAddress returns an address on which nothing listens, at a loopback IP that the caller has to itself.
func FreeAddress(ip string) (string, error) {
	listener, err := net.Listen("tcp", net.JoinHostPort(ip, "0"))
	if err != nil {
		return "", err
	}
	return listener.Addr().String(), listener.Close()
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
		return nil, modbus.ErrIllegalFunction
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
