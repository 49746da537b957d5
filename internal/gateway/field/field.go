// Package field is the seam between the gateway and the protocols of a substation. A protocol joins by
// implementing Device, and by a line in the gateway's table of protocols.
package field

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"time"
)

// Device is a piece of equipment, or a broker. Input and Output are called before Run, and touch no network.
type Device interface {
	// Input has the device call report with each reading of a point, and with an error when it cannot be read.
	Input(at Address, report func(Sample)) error
	// Output prepares a point for being set.
	Output(at Address) (Output, error)
	// Run keeps the connection until ctx ends. After an error it is called again.
	Run(ctx context.Context) error
}

// What a failed write is known to have done. After any other error the command may have been carried out.
var (
	ErrNotSent = errors.New("not sent")
	ErrRefused = errors.New("refused")
)

// What a device may answer to a command that it has got. Only a read shows what it has done.
var (
	ErrFailed    = errors.New("the device says that it has failed")
	ErrOddAnswer = errors.New("the device's answer does not match the command")
)

// ErrUnsound marks a point that the protocol's own rules make useless or dangerous. It has been prepared all the same,
// so that an upgrade stops no gateway: only a check refuses it.
var ErrUnsound = errors.New("it cannot work as meant")

// ErrWriteOnly is a device's answer that a point is not one that can be read.
var ErrWriteOnly = errors.New("the point cannot be read")

// Output is a point that can be set. It is for one goroutine.
type Output struct {
	// At is the point's address on its device, in one spelling.
	At string
	// Cells names all that a write changes. Each ends with Address, which is the device's in one spelling.
	Cells   []string
	Address string
	// Aliases returns the numeric addresses that Address stands for, as far as they are known. It may be nil.
	Aliases func() []string
	// Write sends a command once, and returns nil if the other end has accepted it. When it returns, no byte of it is left to be sent.
	Write func(context.Context, Command) error
	// Read returns what the point holds now. It is nil if the protocol cannot tell.
	Read func(context.Context) (float64, error)
	// Held returns what Read gives once a value is written, or why the point cannot hold it. It touches no network.
	Held func(value float64) (float64, error)
	// Unset reports whether a value that Read gives is one by which devices say that they have none. It may be nil.
	Unset func(value float64) bool
	// Volatile is set if the value is lost with the gateway's process, so that it cannot carry an order.
	Volatile bool
	// Relayed is set if the other end is a broker. That it has accepted a command says nothing of the device:
	// any other subscriber makes its answer the same.
	Relayed bool
	// Fault returns why a command could not reach the other end now, as far as that is known. It touches no network,
	// and is for any goroutine. A device that runs keeps it current, though it has no points. It may be nil.
	Fault func() error
}

// CellsAt returns Cells as they are spelled for another address of the device.
func (o Output) CellsAt(address string) (cells []string) {
	for _, cell := range o.Cells {
		cells = append(cells, strings.TrimSuffix(cell, o.Address)+address)
	}
	return cells
}

// AllCells returns Cells in every spelling that is known.
func (o Output) AllCells() []string {
	cells := slices.Clone(o.Cells)
	if o.Aliases != nil {
		for _, alias := range o.Aliases() {
			cells = append(cells, o.CellsAt(alias)...)
		}
	}
	return cells
}

// Command is a value to be written.
type Command struct {
	Value float64
	// Order is the id of the order behind it. It is empty for a value that is only shown, which goes after all commands that have one.
	Order string
	// Expires is when the value must no longer reach the device.
	Expires time.Time
	// Closes is set if it puts load back. It must then not wait on its way, where no lockout stops it.
	Closes bool
	// Repeats is set if it is sent again until it shows. It then need not wait on its way, where no newer order stops it.
	Repeats bool
	// Left, if set, gives the time until then in place of the wall clock, which may have been set back.
	Left func() time.Duration
	// Sending, if set, is called just before each packet that can move the point, with the numeric address that it goes to:
	// before a select and again before its operate, and before each new try. After an error that packet is not sent.
	Sending func(peer string) error
}

// Begin is the last step before each such packet. It returns when the command ends, or an ErrNotSent.
// It goes by the wall clock, which alone runs on while the machine is suspended.
// A check that took long is made again, since what it saw first may have changed.
func (c Command) Begin(ctx context.Context, peer string) (deadline time.Time, err error) {
	for range checkTries {
		began := time.Now()
		if deadline, err = c.check(ctx, peer); err != nil || max(time.Since(began), time.Since(began.Round(0))) <= slowCheck {
			return deadline, err
		}
	}
	return deadline, NotSent(errors.New("its last check takes too long to be trusted"))
}

// A command's last check must end within slowCheck, in one of checkTries.
const slowCheck, checkTries = 500 * time.Millisecond, 3

func (c Command) check(ctx context.Context, peer string) (deadline time.Time, err error) {
	if c.Sending != nil && ctx.Err() == nil {
		err = c.Sending(peer)
	}
	now := time.Now() // It is read before Left, so that a pause in between gives the command no more time.
	left := c.Expires.Round(0).Sub(now)
	if c.Left != nil {
		left = c.Left()
	}
	if left <= 0 {
		err = context.DeadlineExceeded
	}
	return now.Add(left), NotSent(cmp.Or(err, ctx.Err()))
}

// BeginWithin is Begin for a packet that must also leave, and be answered, within a timeout.
func (c Command) BeginWithin(ctx context.Context, peer string, timeout time.Duration) (deadline time.Time, err error) {
	deadline, err = c.Begin(ctx, peer)
	return slices.MinFunc([]time.Time{deadline, time.Now().Add(timeout)}, time.Time.Compare), err
}

// NotSent marks an error, if there is one, as having come before a command's first byte.
func NotSent(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", ErrNotSent, err)
}

// Sample is a reading, or the reason why there is none.
type Sample struct {
	Value float64
	// Taken is when the gateway asked for the value or, if it came unasked, when it came.
	Taken time.Time
	// Dated is the meter's own time for the value, if it gives one.
	Dated time.Time
	// Retained is set if a broker may have kept the value for any length of time.
	Retained bool
	// Err is why this is no reading. Any but ErrNoNews is a gap, in which the point may have changed unseen.
	Err error

	// The hints count whether or not this is a reading. Moved says that the point has changed since the last sample, or may have:
	// it is in travel, has had an event, or its device has restarted or lost events. A counter's earlier values then say nothing.
	Moved bool
	// Was is the value of the event, if that was sound.
	Was *float64
	// Set says that it has shown a value other than 0, if only in an event, or with a flag against it.
	Set bool
}

// ErrNoNews marks a message or an answer that says nothing of a point, so that its last reading stands.
var ErrNoNews = errors.New("no reading")

// ErrNoValue marks a number by which some devices say that they have none. The sample has that number all the same, since others mean it.
var ErrNoValue = errors.New("it means that there is no value")

// Settings describe a device. The example configuration explains each.
type Settings struct {
	Protocol     string   `toml:"protocol"`
	Address      string   `toml:"address"`
	Timeout      Duration `toml:"timeout"`
	Poll         Duration `toml:"poll"`
	ConnectPause Duration `toml:"connect_pause"`
	Pause        Duration `toml:"pause"`
	Unit         *uint8   `toml:"unit"`
	LowWordFirst bool     `toml:"low_word_first"`
	Username     string   `toml:"username"`
	PasswordFile string   `toml:"password_file"`
	CAFile       string   `toml:"ca_file"`
	CertFile     string   `toml:"cert_file"`
	KeyFile      string   `toml:"key_file"`

	Outstation    *uint16 `toml:"outstation"`
	Master        *uint16 `toml:"master"`
	DirectOperate bool    `toml:"direct_operate"`

	// Caller is a name for this gateway's connection to the device, which no other has, and which outlasts a restart.
	Caller string `toml:"-"`
}

// Address says where on its device a point is.
type Address struct {
	At      string `toml:"at"`
	Type    string `toml:"type"`
	Key     string `toml:"key"`
	TimeKey string `toml:"time_key"`
	Payload string `toml:"payload"`
	// Votes is set for a point that the gateway votes by. On a slow line, it does not wait for all the others to be read.
	Votes bool `toml:"-"`
}

// Only returns an error if Settings or an Address has a key set besides those named, which would be ignored.
func Only(table any, keys ...string) error {
	for key, value := range reflect.ValueOf(table).Fields() {
		name := key.Tag.Get("toml")
		if name != "-" && !value.IsZero() && !slices.Contains(keys, name) {
			return fmt.Errorf("%s: this protocol has no such setting", name)
		}
	}
	return nil
}

// Duration is a positive time with its unit, such as "200ms". It is 0 if it was left out.
type Duration struct{ value time.Duration }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) (err error) {
	d.value, err = time.ParseDuration(strings.ToLower(strings.ReplaceAll(string(text), " ", "")))
	if err != nil || d.value <= 0 {
		return fmt.Errorf(`%q is not a positive time with a unit, such as "200ms" or "5s"`, text)
	}
	return nil
}

// Or returns the duration, or a default if it was left out.
func (d Duration) Or(otherwise time.Duration) time.Duration {
	if d.value == 0 {
		return otherwise
	}
	return d.value
}

// Sleep waits for a time, and reports whether ctx is still alive.
func Sleep(ctx context.Context, d time.Duration) bool {
	if d > 0 { // A timer that is due at once can crash the race detector on the fake clock: go.dev/issue/78156.
		select {
		case <-time.After(d):
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}
