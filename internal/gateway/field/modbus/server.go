package modbus

import (
	"context"
	"errors"
	"io"
	"log"
	"strings"
	"sync"

	"github.com/simonvetter/modbus"

	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
)

// maxReaders is how many connections the server takes. Further ones are closed.
const maxReaders = 32

// server shows the gateway's outputs to whoever reads them. Modbus has no authentication, so it takes no writes.
type server struct {
	*modbus.ModbusServer
	address      string
	lowWordFirst bool
	taken        map[cell]bool

	mu    sync.Mutex
	cells map[cell]uint16
}

type cell struct {
	table   string
	address uint16
}

// NewServer returns a device that serves its outputs over Modbus TCP, under any unit id.
func NewServer(settings field.Settings) (field.Device, error) {
	address, err := hostAndPort(settings.Address)
	if err := errors.Join(err, field.Only(settings, "protocol", "address", "low_word_first")); err != nil {
		return nil, err
	}
	s := &server{address: address, lowWordFirst: settings.LowWordFirst, taken: map[cell]bool{}, cells: map[cell]uint16{}}
	s.ModbusServer, err = modbus.NewServer(&modbus.ServerConfiguration{URL: "tcp://" + strings.TrimPrefix(settings.Address, "tcp://"), MaxClients: maxReaders, Logger: log.New(io.Discard, "", 0)}, s)
	return s, err
}

func (s *server) Input(field.Address, func(field.Sample)) error {
	return errors.New("device: a modbus-server takes no writes, so it has no measurements")
}

func (s *server) Output(at field.Address) (field.Output, error) {
	r, err := parseRegister(at, s.lowWordFirst)
	for i := range uint16(r.words) {
		s.taken[cell{r.table, r.address + i}] = true
	}
	return field.Output{At: r.String(), Cells: r.cells("the server at " + s.address), Volatile: true, Held: r.held, Write: func(_ context.Context, c field.Command) error {
		words, err := r.encode(c.Value)
		s.mu.Lock()
		defer s.mu.Unlock()
		for i, word := range words {
			s.cells[cell{r.table, r.address + uint16(i)}] = word
		}
		return err
	}}, err
}

func (s *server) Run(ctx context.Context) error {
	if err := s.Start(); err != nil {
		return err
	}
	<-ctx.Done()
	return s.Stop()
}

func (s *server) words(table string, from, count uint16, write bool) ([]uint16, error) {
	if write {
		return nil, modbus.ErrIllegalFunction
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	words := make([]uint16, count)
	for i := range count {
		at := cell{table, from + i}
		if !s.taken[at] {
			return nil, modbus.ErrIllegalDataAddress
		}
		words[i] = s.cells[at]
	}
	return words, nil
}

func bits(words []uint16, err error) ([]bool, error) {
	on := make([]bool, len(words))
	for i, word := range words {
		on[i] = word != 0
	}
	return on, err
}

func (s *server) HandleCoils(r *modbus.CoilsRequest) ([]bool, error) {
	return bits(s.words(coil, r.Addr, r.Quantity, r.IsWrite))
}

func (s *server) HandleDiscreteInputs(r *modbus.DiscreteInputsRequest) ([]bool, error) {
	return bits(s.words(discrete, r.Addr, r.Quantity, false))
}

func (s *server) HandleHoldingRegisters(r *modbus.HoldingRegistersRequest) ([]uint16, error) {
	return s.words(holding, r.Addr, r.Quantity, r.IsWrite)
}

func (s *server) HandleInputRegisters(r *modbus.InputRegistersRequest) ([]uint16, error) {
	return s.words(input, r.Addr, r.Quantity, false)
}
