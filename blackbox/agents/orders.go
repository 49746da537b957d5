package agents

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"log/slog"
	"math/rand/v2"
	"os"

	"github.com/quarantine-mesh/qmesh/blackbox/record"
	"github.com/quarantine-mesh/qmesh/blackbox/site"
	"github.com/quarantine-mesh/qmesh/client/actuator"
	"github.com/quarantine-mesh/qmesh/verify"
)

const (
	// subjects is how many things an authority's orders are about, so that one often supersedes another.
	subjects = 3
	// One action in jamOdds fails.
	jamOdds = 10
)

var errJammed = errors.New("the equipment is jammed")

// actuate plays a program that obeys an authority, and starts again from its state file now and then.
func (l *Load) actuate(h *host, a *site.Authority) {
	name := h.Name + "-" + a.Name
	log, err := os.Create(l.office.Path(name + ".log"))
	if err != nil {
		l.failed(err)
		return
	}
	defer func() { _ = log.Close() }() // The judge does not read it.
	config := actuator.Config{
		Host: h.first(h.reads), Network: l.site.Identity, Authority: a.Name, State: l.office.Path(name + ".state"),
		Subject: func(o *verify.Outcome) (string, bool) { return fmt.Sprint(crc32.ChecksumIEEE(o.Body) % subjects), true },
		Steps:   func([]byte) []string { return steps },
		Log:     slog.New(slog.NewJSONHandler(log, nil)),
	}
	act := func(_ context.Context, o actuator.Order) error {
		jammed := rand.IntN(jamOdds) == 0
		l.note(func(r *record.Record) {
			r.Orders = append(r.Orders, record.Order{
				Round: record.Round{Slot: record.Slot{Authority: o.Authority, Number: o.Slot}, ID: o.ID}, Host: h.index, At: l.now(),
				Subject: o.Subject, Winner: o.Winner, Superseded: o.Superseded, Interrupted: o.Interrupted, Failed: jammed,
			})
		})
		if jammed {
			return errJammed
		}
		return nil
	}
	for l.listening.Err() == nil {
		ctx, cancel := context.WithTimeout(l.listening, receiverLife/2+rand.N(receiverLife))
		config.Log.Info("starting")
		program, err := actuator.Open(config)
		if err == nil {
			err = errors.Join(program.Run(ctx, act), program.Close())
		}
		early := ctx.Err() == nil
		cancel()
		if early {
			l.refused(h, "the actuator", err)
			return
		}
	}
}
