package modbus

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"slices"
	"sync"
	"time"

	"github.com/simonvetter/modbus"

	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
)

const (
	defaultPoll    = 200 * time.Millisecond
	defaultTimeout = time.Second
)

var (
	quiet = log.New(io.Discard, "", 0)
	// exceptions are a device's refusals of one request. They leave the connection sound.
	exceptions = []error{modbus.ErrIllegalFunction, modbus.ErrIllegalDataAddress, modbus.ErrIllegalDataValue, modbus.ErrServerDeviceFailure, modbus.ErrServerDeviceBusy}
)

// client polls and writes over one connection, since many devices allow no more.
type client struct {
	settings field.Settings
	inputs   []polled

	mu   sync.Mutex
	conn *modbus.ModbusClient
	open bool
	// broken is why the connection last broke. Requests that were waiting then share it, and do not each wait for a timeout of their own.
	broken   error
	brokenAt time.Time
}

type polled struct {
	register
	report func(field.Sample)
}

// NewClient returns a device that calls a Modbus TCP server.
func NewClient(s field.Settings) (field.Device, error) {
	address, err := url(s.Address)
	if err := errors.Join(err, field.Only(s, "protocol", "address", "timeout", "poll", "unit", "low_word_first")); err != nil {
		return nil, err
	}
	conn, err := modbus.NewClient(&modbus.ClientConfiguration{URL: address, Timeout: s.Timeout.Or(defaultTimeout), Logger: quiet})
	if err == nil && s.Unit != nil {
		err = conn.SetUnitId(*s.Unit)
	}
	return &client{settings: s, conn: conn}, err
}

func (c *client) Input(at field.Address, report func(field.Sample)) error {
	r, err := parseRegister(at, c.settings.LowWordFirst)
	c.inputs = append(c.inputs, polled{r, report})
	return err
}

func (c *client) Output(at field.Address) (field.Output, error) {
	r, err := parseRegister(at, c.settings.LowWordFirst)
	if err == nil && r.table != coil && r.table != holding {
		err = fmt.Errorf("at: only a coil or a holding register can be written, and not %q", at.At)
	}
	return field.Output{At: r.String(), Check: r.check, Write: func(ctx context.Context, value float64) error { return c.write(ctx, r, value) }}, err
}

func (c *client) write(ctx context.Context, r register, value float64) error {
	words, err := r.encode(value)
	if err != nil {
		return err
	}
	return c.request(ctx, func() error {
		switch {
		case r.table == coil:
			return c.conn.WriteCoil(r.address, words[0] == 1)
		case r.words == 1:
			return c.conn.WriteRegister(r.address, words[0])
		}
		return c.conn.WriteRegisters(r.address, words)
	})
}

func (c *client) Run(ctx context.Context) error {
	for alive := true; alive; alive = field.Sleep(ctx, c.settings.Poll.Or(defaultPoll)) {
		for _, in := range c.inputs {
			sample := field.Sample{Taken: time.Now()}
			sample.Err = c.request(ctx, func() (err error) {
				sample.Value, err = c.read(in.register)
				return err
			})
			in.report(sample)
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	_ = c.conn.Close() // It may be closed already.
	return nil
}

func (c *client) read(r register) (float64, error) {
	if r.isBit() {
		read := c.conn.ReadCoil
		if r.table == discrete {
			read = c.conn.ReadDiscreteInput
		}
		on, err := read(r.address)
		if on {
			return 1, err
		}
		return 0, err
	}
	table := modbus.HOLDING_REGISTER
	if r.table == input {
		table = modbus.INPUT_REGISTER
	}
	words, err := c.conn.ReadRegisters(r.address, uint16(r.words), table)
	if err != nil {
		return 0, err
	}
	return r.decode(words), nil
}

func (c *client) request(ctx context.Context, send func() error) (err error) {
	asked := time.Now()
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.brokenAt.After(asked) {
		return c.broken
	}
	if !c.open && ctx.Err() == nil {
		err = c.conn.Open()
		c.open = err == nil
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	if err == nil {
		err = send()
	}
	if err != nil && !slices.Contains(exceptions, err) {
		c.open, c.broken, c.brokenAt = false, err, time.Now()
		_ = c.conn.Close() // The request's error says more.
	}
	return err
}
