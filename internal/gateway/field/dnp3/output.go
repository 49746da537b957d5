package dnp3

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/dnp3"
	"github.com/quarantine-mesh/qmesh/internal/dnp3/master"
	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
)

func (d *device) Output(at field.Address) (field.Output, error) {
	t, err := parseOutput(at)
	if err != nil {
		return field.Output{}, err
	}
	d.commanded = true
	out := field.Output{
		At: fmt.Sprint(t.word, " ", t.Index), Address: d.line.name, Aliases: d.line.aliases, Held: t.held, Fault: d.fault,
		Write: func(ctx context.Context, c field.Command) error { return d.write(ctx, t, c) },
	}
	for _, relay := range t.relays() {
		out.Cells = append(out.Cells, fmt.Sprintf("%s %d of outstation %d at %s", relay, t.Index, *d.settings.Outstation, d.line.name))
	}
	if !t.pulses() {
		out.Read = func(ctx context.Context) (float64, error) { return d.readBack(ctx, t.Point) }
	}
	return out, nil
}

func (d *device) readBack(ctx context.Context, point dnp3.Point) (float64, error) {
	var v master.Value
	err := d.session.Read(ctx, []dnp3.Point{point}, func(values []master.Value) { v = values[0] })
	switch {
	case err != nil:
		return 0, err
	case errors.Is(v.Err, master.ErrNoPoint):
		return 0, fmt.Errorf("%w: %w", field.ErrWriteOnly, v.Err)
	}
	return v.Value, v.Err
}

func (d *device) write(ctx context.Context, t target, c field.Command) error {
	control, err := t.control(c.Value)
	if err != nil {
		return field.NotSent(err)
	}
	sent, err := d.session.Operate(ctx, master.Command{Control: control, Direct: d.settings.DirectOperate, Before: func(conn net.Conn) (time.Time, error) {
		deadline, err := c.BeginWithin(ctx, field.Peer(conn), d.settings.Timeout.Or(defaultTimeout))
		if err != nil {
			return deadline, err
		}
		return deadline, field.GiveUpAfter(conn, time.Until(deadline))
	}})
	switch {
	case !sent && !errors.Is(err, field.ErrNotSent):
		return field.NotSent(err)
	case errors.Is(err, master.ErrRefused):
		return fmt.Errorf("%w: %w", field.ErrRefused, err)
	case errors.Is(err, master.ErrFailed):
		return fmt.Errorf("%w: %w", field.ErrFailed, err)
	case errors.Is(err, master.ErrOddAnswer):
		return fmt.Errorf("%w: %w", field.ErrOddAnswer, err)
	}
	return err
}
