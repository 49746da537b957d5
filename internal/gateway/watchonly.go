package gateway

import (
	"context"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
	"github.com/quarantine-mesh/qmesh/internal/gateway/switchgear"
)

// watchFile is the state of a gateway that only watches. Its permits must never pass for true ones.
const watchFile = "watching.state"

// pretence is where an output would stand, had the last command of a gateway that only watches been sent.
type pretence struct {
	level float64
	since time.Time
}

// over returns a reading as it would be. It is the true one again once the equipment has moved by itself.
func (p *pretence) over(r switchgear.Reading) switchgear.Reading {
	if p != nil && r.Known && !r.Changed.After(p.since) {
		r.Level, r.Changed = p.level, p.since
	}
	return r
}

// pretend takes a command through every step but its sending, so that all that follows from it is logged and reported too.
func (a *attempt) pretend(ctx context.Context, c field.Command) error {
	if err := a.o.fault(); err != nil {
		return field.NotSent(err)
	}
	if _, err := c.Begin(ctx, ""); err != nil {
		return err
	}
	a.locked(func() { a.o.pretended = &pretence{a.To, time.Now()} })
	return nil
}
