// Package field is the seam between the gateway and the protocols of a substation. A protocol joins by
// implementing Device, and by a line in the gateway's table of protocols.
package field

import (
	"context"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"time"
)

// Device is one connection to equipment. Input and Output are called before Run, and touch no network.
type Device interface {
	// Input has the device call report with each reading of a point, and with an error when it cannot be read.
	Input(at Address, report func(Sample)) error
	// Output prepares a point for being set.
	Output(at Address) (Output, error)
	// Run keeps the connection until ctx ends. It returns an error only for what trying again cannot cure.
	Run(ctx context.Context) error
}

// Output is a point that can be set. It is safe for concurrent use.
type Output struct {
	// At is the point's address in one spelling, by which two tables that mean the same point are found.
	At string
	// Write returns nil only once the other end has confirmed the value. It starts nothing after ctx
	// has ended, and keeps nothing to be sent later: the order behind it may have expired by then.
	Write func(ctx context.Context, value float64) error
	// Check says whether the point can hold a value, and touches no network.
	Check func(value float64) error
	// Volatile is set if the value is lost with the gateway's process, so that it cannot carry an order.
	Volatile bool
}

// Sample is a reading, or the reason why there is none.
type Sample struct {
	Value float64
	// Taken is when the value was measured, as far as is known.
	Taken time.Time
	Err   error
}

// Settings describe a device. The example configuration explains each.
type Settings struct {
	Protocol     string   `toml:"protocol"`
	Address      string   `toml:"address"`
	Timeout      Duration `toml:"timeout"`
	Poll         Duration `toml:"poll"`
	Unit         *uint8   `toml:"unit"`
	LowWordFirst bool     `toml:"low_word_first"`
	Username     string   `toml:"username"`
	PasswordFile string   `toml:"password_file"`
	CAFile       string   `toml:"ca_file"`
}

// Address says where on its device a point is.
type Address struct {
	At      string `toml:"at"`
	Type    string `toml:"type"`
	Key     string `toml:"key"`
	TimeKey string `toml:"time_key"`
}

// Only returns an error if Settings or an Address has a key set besides those named, which would be ignored.
func Only(table any, keys ...string) error {
	for key, value := range reflect.ValueOf(table).Fields() {
		name := key.Tag.Get("toml")
		if !value.IsZero() && !slices.Contains(keys, name) {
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
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
