package modbus

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
)

const (
	defaultPoll    = 200 * time.Millisecond
	defaultTimeout = time.Second
	// Units 0 and anyUnit mean the device itself, which most also know as defaultUnit.
	defaultUnit, anyUnit = 1, 255

	writeCoil, writeRegister, writeCoils, writeRegisters = 5, 6, 15, 16
	coilOn, exceptionBit                                 = 0xff00, 0x80
)

var readFunctions = map[string]byte{coil: 1, discrete: 2, holding: 3, input: 4}

// errEcho comes from a device that confirms a read as it would a write. It may act on one too, so such an output is not polled.
var errEcho = fmt.Errorf("%w: the device answers a read as if it were a command", field.ErrWriteOnly)

// exception is a device's answer that it has not done, or not yet done, what it was asked.
type exception byte

const illegalFunction, illegalAddress, acknowledge, noPath, unitSilent exception = 1, 2, 5, 10, 11

var exceptionNames = map[exception]string{
	illegalFunction: "illegal function", illegalAddress: "illegal data address", 3: "illegal data value", 4: "device failure", acknowledge: "under way",
	6: "device busy", noPath: "no path to the unit", unitSilent: "the unit does not answer",
}

func (e exception) Error() string { return fmt.Sprintf("exception %d: %s", byte(e), exceptionNames[e]) }

// Is tells the exceptions that a device gives before it acts from those that leave this open.
func (e exception) Is(target error) bool {
	return (target == field.ErrRefused && slices.Contains([]exception{illegalFunction, illegalAddress, 3, 6, noPath}, e)) ||
		(target == field.ErrFailed && e != unitSilent) ||
		(target == field.ErrWriteOnly && (e == illegalFunction || e == illegalAddress))
}

// Clients makes the devices of one gateway. Those at one address share a connection. The zero value is ready for use.
type Clients struct{ links map[string]*link }

// client is one unit at an address.
type client struct {
	settings field.Settings
	timeout  time.Duration
	unit     byte
	link     *link
	// next admits one command at a time to the link's queue, so that the units take turns.
	next chan struct{}
	// first is set for the one client that runs the link.
	first bool
	polls []func(context.Context)
}

// New returns a device that calls a Modbus TCP server.
func (all *Clients) New(s field.Settings) (field.Device, error) {
	address, err := hostAndPort(s.Address)
	if err := errors.Join(err, field.Only(s, "protocol", "address", "timeout", "poll", "connect_pause", "unit", "low_word_first")); err != nil {
		return nil, err
	}
	c := &client{settings: s, timeout: s.Timeout.Or(defaultTimeout), unit: defaultUnit, link: all.links[address], next: make(chan struct{}, 1)}
	if s.Unit != nil {
		c.unit = *s.Unit
	}
	if all.links == nil {
		all.links = map[string]*link{}
	}
	if c.link == nil {
		c.link = &link{
			name: address, address: strings.TrimPrefix(s.Address, "tcp://"), number: uint16(rand.Uint32()),
			aliases: field.Aliases(address, c.timeout), commands: make(chan func()), others: make(chan func()), doubtful: make(chan struct{}, 1),
		}
		c.first, all.links[address] = true, c.link
	}
	return c, nil
}

func (c *client) Input(at field.Address, report func(field.Sample)) error {
	r, err := parseRegister(at, c.settings.LowWordFirst)
	c.polls = append(c.polls, func(ctx context.Context) {
		for alive, silent := true, false; alive; alive = field.Sleep(ctx, c.settings.Poll.Or(defaultPoll)) {
			sample := c.read(ctx, r, &silent)
			if sample.Err == nil && r.meansNoValue(sample.Value) {
				sample.Err = fmt.Errorf("the device gives %v, which means that it has no value", sample.Value)
			}
			report(sample)
		}
	})
	return err
}

func (c *client) Output(at field.Address) (field.Output, error) {
	r, err := parseRegister(at, c.settings.LowWordFirst)
	if err == nil && r.table != coil && r.table != holding {
		err = fmt.Errorf("at: only a coil or a holding register can be written, and not %q", at.At)
	}
	unit := c.unit
	if unit == 0 || unit == anyUnit {
		unit = defaultUnit
	}
	silent, plural, echoes := false, r.words > 1, false
	return field.Output{
		At: r.String(), Cells: r.cells(fmt.Sprint("unit ", unit, " at ", c.link.name)), Address: c.link.name, Aliases: c.link.aliases, Held: r.held, Unset: r.meansNoValue,
		Read: func(ctx context.Context) (float64, error) {
			if echoes {
				return 0, errEcho
			}
			sample := c.read(ctx, r, &silent)
			echoes = errors.Is(sample.Err, errEcho)
			return sample.Value, sample.Err
		},
		Write: func(ctx context.Context, command field.Command) error {
			err := c.write(ctx, r, command, plural, &silent)
			if errors.Is(err, illegalFunction) && !plural { // Some devices take only the functions that write several.
				err = c.write(ctx, r, command, true, &silent)
				plural = err == nil
			}
			return err
		},
	}, err
}

func (c *client) Run(ctx context.Context) error {
	var tasks sync.WaitGroup
	for _, poll := range c.polls {
		tasks.Go(func() { poll(ctx) })
	}
	if c.first {
		c.link.run(ctx)
	}
	tasks.Wait()
	<-ctx.Done()
	return nil
}

func (c *client) ask(ctx context.Context, r register, pdu []byte, command *field.Command, silent *bool) (reply []byte, sent time.Time, err error) {
	reply, err = c.link.ask(ctx, request{c, pdu, command, r.readRequest(), &sent}, silent)
	if err == nil && reply[0] == pdu[0]|exceptionBit {
		err = exception(reply[1])
	}
	return reply, sent, err
}

func (r register) readRequest() []byte {
	return pack([]byte{readFunctions[r.table]}, r.address, uint16(r.words))
}

func (c *client) read(ctx context.Context, r register, silent *bool) field.Sample {
	function, size := readFunctions[r.table], 2*r.words
	if r.isBit() {
		size = 1
	}
	reply, sent, err := c.ask(ctx, r, r.readRequest(), nil, silent)
	switch {
	case err != nil:
		return field.Sample{Err: err}
	case bytes.Equal(reply, r.readRequest()):
		return field.Sample{Err: errEcho}
	case len(reply) != 2+size || reply[0] != function || int(reply[1]) != size:
		return field.Sample{Err: fmt.Errorf("the device answers a read with % x", reply)}
	case r.isBit():
		return field.Sample{Value: float64(reply[2] & 1), Taken: sent}
	}
	words := make([]uint16, r.words)
	for i := range words {
		words[i] = binary.BigEndian.Uint16(reply[2+2*i:])
	}
	return field.Sample{Value: r.decode(words), Taken: sent}
}

func (c *client) write(ctx context.Context, r register, command field.Command, plural bool, silent *bool) error {
	words, err := r.encode(command.Value)
	if err != nil {
		return field.NotSent(err)
	}
	var pdu []byte
	switch {
	case r.table == coil && plural:
		pdu = append(pack([]byte{writeCoils}, r.address, 1), 1, byte(words[0]))
	case r.table == coil:
		pdu = pack([]byte{writeCoil}, r.address, words[0]*coilOn)
	case plural:
		pdu = pack(append(pack([]byte{writeRegisters}, r.address, uint16(r.words)), byte(2*r.words)), words...)
	default:
		pdu = pack([]byte{writeRegister}, r.address, words[0])
	}
	const echoBytes = 5
	reply, _, err := c.ask(ctx, r, pdu, &command, silent)
	switch {
	case errors.Is(err, acknowledge):
		return nil
	case err == nil && !bytes.Equal(reply, pdu[:echoBytes]):
		return fmt.Errorf("%w: % x", field.ErrOddAnswer, reply)
	}
	return err
}
