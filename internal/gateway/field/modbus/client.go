package modbus

import (
	"bytes"
	"cmp"
	"context"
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
	// A unit that says it is busy is asked again so often, each time after busyPause.
	busyTries, busyPause = 3, 50 * time.Millisecond
	// Units 0 and anyUnit mean the device itself, which most also know as defaultUnit.
	defaultUnit, anyUnit = 1, 255

	writeCoil, writeRegister, writeCoils, writeRegisters = 5, 6, 15, 16
	coilOn, exceptionBit                                 = 0xff00, 0x80
)

var readFunctions = map[string]byte{coil: 1, discrete: 2, holding: 3, input: 4}

// meansItself reports whether a unit stands for the device itself. Some give it in every reply, and a converter in an exception of its own.
func meansItself(unit byte) bool { return unit == 0 || unit == anyUnit }

// Clients makes the devices of one gateway. Those at one address share a connection. The zero value is ready for use.
type Clients struct {
	// Dial is field.Dial if it is nil.
	Dial  field.Dialer
	links map[string]*link
}

// client is one unit at an address.
type client struct {
	settings field.Settings
	timeout  time.Duration
	unit     byte
	link     *link
	// next admits one command at a time to the link's queue, so that the units take turns.
	next            chan struct{}
	points, outputs []point
	signs           signs
	// pause is how long the line must be quiet after a reply, for the unit to hear a request. It belongs to the link's run.
	pause time.Duration
}

// New returns a device that calls a Modbus TCP server.
func (all *Clients) New(s field.Settings) (field.Device, error) {
	address, err := hostAndPort(s.Address)
	if err := errors.Join(err, field.Only(s, "protocol", "address", "timeout", "poll", "pause", "connect_pause", "unit", "low_word_first")); err != nil {
		return nil, err
	}
	c := &client{settings: s, timeout: s.Timeout.Or(defaultTimeout), unit: defaultUnit, link: all.links[address], next: make(chan struct{}, 1)}
	c.pause = s.Pause.Or(withMargin(shortestPause))
	if s.Unit != nil {
		c.unit = *s.Unit
	}
	if all.links == nil {
		all.links = map[string]*link{}
	}
	if c.link == nil {
		c.link = &link{
			name: address, address: strings.TrimPrefix(s.Address, "tcp://"), number: uint16(rand.Uint32()),
			aliases: field.Aliases(address, c.timeout), dial: all.Dial, doubtful: make(chan struct{}, 1), doubtfulPolls: make(chan struct{}, 1),
		}
		if c.link.dial == nil {
			c.link.dial = field.Dial
		}
		for lane := range lanes {
			c.link.queues[lane] = make(chan func())
		}
		all.links[address] = c.link
	}
	c.link.units = append(c.link.units, c)
	return c, nil
}

func (c *client) Input(at field.Address, report func(field.Sample)) error {
	r, err := parseRegister(at, c.settings.LowWordFirst)
	if err == nil {
		c.points = append(c.points, point{r, at.Votes, report})
	}
	return cmp.Or(err, doubtPadding(at))
}

func (c *client) Output(at field.Address) (field.Output, error) {
	r, err := parseRegister(at, c.settings.LowWordFirst)
	if err == nil && r.table != coil && r.table != holding {
		err = fmt.Errorf("at: only a coil or a holding register can be written, and not %q", at.At)
	}
	unit := c.unit
	if meansItself(unit) {
		unit = defaultUnit
	}
	a, plural, echoes := &asker{client: c, lane: readBacks}, r.words > 1, false
	if err == nil {
		c.outputs = append(c.outputs, point{register: r})
	}
	if err == nil && c.unit == 0 && slices.ContainsFunc(c.link.units, func(other *client) bool { return !meansItself(other.unit) }) {
		err = fmt.Errorf("device: %w: unit 0 shares its address with another, and a converter sends its writes to all", field.ErrUnsound)
	}
	return field.Output{
		At: r.String(), Cells: r.cells(fmt.Sprint("unit ", unit, " at ", c.link.name)), Address: c.link.name, Aliases: c.link.aliases, Held: r.held, Unset: r.meansNoValue,
		Fault: c.signs.fault,
		Read: func(ctx context.Context) (float64, error) {
			if echoes {
				return 0, errEcho
			}
			values, _, err := a.read(ctx, block{{register: r}})
			if echoes = errors.Is(err, errEcho); err != nil {
				return 0, err
			}
			return values[0], nil
		},
		Write: func(ctx context.Context, command field.Command) error {
			err := a.write(ctx, r, command, plural)
			if errors.Is(err, illegalFunction) && !plural { // Some devices take only the functions that write several.
				err = a.write(ctx, r, command, true)
				plural = err == nil
			}
			return err
		},
	}, cmp.Or(err, doubtPadding(at))
}

func (c *client) Run(ctx context.Context) error {
	var tasks sync.WaitGroup
	for _, b := range blocksOf(c.points) {
		tasks.Go(func() { c.poll(ctx, b, func() bool { return true }) })
	}
	if len(c.points)+len(c.outputs) > 0 {
		tasks.Go(func() { c.watch(ctx) })
	}
	if c == c.link.units[0] {
		c.link.run(ctx)
	}
	tasks.Wait()
	<-ctx.Done()
	return nil
}

// ask makes a request in its turn. A busy unit has done nothing, so it is asked again.
func (a *asker) ask(ctx context.Context, lane lane, r request) (answer reply, err error) {
	for try := 0; ; try++ {
		err = a.inTurn(ctx, lane, func() (err error) {
			answer, err = a.link.exchange(ctx, r)
			return err
		})
		if !errors.Is(err, busy) || try == busyTries || !field.Sleep(ctx, busyPause) {
			return answer, err
		}
	}
}

func (a *asker) write(ctx context.Context, r register, command field.Command, plural bool) error {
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
	lane := commands
	if command.Order == "" {
		lane = otherPolls
	}
	answer, err := a.ask(ctx, lane, request{a.client, pdu, &command, block{{register: r}}.request()})
	switch {
	case errors.Is(err, acknowledge):
		return nil
	case err == nil && !bytes.Equal(answer.pdu, pdu[:echoBytes]):
		return fmt.Errorf("%w: % x", field.ErrOddAnswer, answer.pdu)
	}
	return err
}
