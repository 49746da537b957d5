// Package dnp3 makes the gateway a DNP3 master.
package dnp3

import (
	"context"
	"fmt"
	"net"
	"strings"
	"sync"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/dnp3"
	"github.com/quarantine-mesh/qmesh/internal/dnp3/link"
	"github.com/quarantine-mesh/qmesh/internal/dnp3/master"
	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
)

const (
	defaultPoll    = 200 * time.Millisecond
	defaultTimeout = time.Second
	defaultMaster  = 1
)

// Masters makes the devices of one gateway. Those at one address share a connection. The zero value is ready for use.
type Masters struct {
	// Dial is field.Dial if it is nil.
	Dial  field.Dialer
	lines map[string]*line
}

// line is the channel to an address.
type line struct {
	*master.Channel
	// name is the address in one spelling.
	name    string
	aliases func() []string
	taken   map[uint16]bool
}

// device is one outstation on a line.
type device struct {
	settings field.Settings
	line     *line
	session  *master.Session
	// inputs has an entry for each of points.
	points []dnp3.Point
	inputs map[dnp3.Point]*input
	// commanded is set if it has an output.
	commanded bool
	// news asks for a poll before its time.
	news chan struct{}

	// mu guards the rest, and each input.
	mu sync.Mutex
	// heard is when the outstation last answered, and why is the error of the last request.
	heard time.Time
	why   error
}

// New returns a device that calls an outstation.
func (all *Masters) New(s field.Settings) (field.Device, error) {
	if err := field.Only(s, "protocol", "address", "timeout", "poll", "outstation", "master", "direct_operate"); err != nil {
		return nil, err
	}
	l, err := all.lineTo(strings.TrimPrefix(s.Address, "tcp://"), s.Timeout.Or(defaultTimeout))
	if err != nil {
		return nil, err
	}
	if s.Master == nil {
		s.Master = new(uint16(defaultMaster))
	}
	switch {
	case s.Outstation == nil || *s.Outstation > link.MaxAddress:
		return nil, fmt.Errorf("outstation: give the device's link address, from 0 to %d", link.MaxAddress)
	case *s.Master > link.MaxAddress || *s.Master == *s.Outstation:
		return nil, fmt.Errorf("master: give the link address that the device expects of its master, from 0 to %d and not its own", link.MaxAddress)
	case l.taken[*s.Outstation]:
		return nil, fmt.Errorf("outstation: another device is %d at %s already", *s.Outstation, l.name)
	}
	l.taken[*s.Outstation] = true
	d := &device{settings: s, line: l, news: make(chan struct{}, 1), inputs: map[dnp3.Point]*input{}}
	d.session = l.Session(master.Config{
		Master: *s.Master, Outstation: *s.Outstation, Timeout: s.Timeout.Or(defaultTimeout),
		Events: d.noteEvents, Restarted: d.noteRestart, LostEvents: d.noteLoss,
	})
	return d, nil
}

func (all *Masters) lineTo(address string, timeout time.Duration) (*line, error) {
	name, ok := field.OneSpelling(address)
	if !ok {
		return nil, fmt.Errorf(`address: %q is not a host and a port, such as "192.0.2.10:20000"`, address)
	}
	if all.lines == nil {
		all.lines = map[string]*line{}
	}
	if all.Dial == nil {
		all.Dial = field.Dial
	}
	if all.lines[name] == nil {
		dial := func(ctx context.Context, timeout time.Duration) (net.Conn, error) {
			return all.Dial(ctx, address, timeout)
		}
		all.lines[name] = &line{Channel: master.NewChannel(dial), name: name, aliases: field.Aliases(name, timeout), taken: map[uint16]bool{}}
	}
	return all.lines[name], nil
}
