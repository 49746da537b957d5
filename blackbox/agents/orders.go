package agents

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"log/slog"
	"os"
	"sync/atomic"
	"time"

	"github.com/quarantine-mesh/qmesh/blackbox/record"
	"github.com/quarantine-mesh/qmesh/blackbox/site"
	"github.com/quarantine-mesh/qmesh/client"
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

// orderLog notes when the line that begins an order has been written.
type orderLog struct {
	*os.File
	now   func() time.Duration
	begun atomic.Int64
}

func (log *orderLog) Write(line []byte) (int, error) {
	n, err := log.File.Write(line)
	if bytes.Contains(line, []byte(`"msg":"order begun"`)) {
		log.begun.Store(int64(log.now()))
	}
	return n, err
}

// readUnseenOrders asks for the tally of each order that no other agent saw. An intruder may have saved it before they followed, or just as they stopped.
func (l *Load) readUnseenOrders(ctx context.Context) {
	for _, order := range l.record.Orders {
		if h := l.hosts[order.Host]; !l.seen[order.Slot] {
			called := l.now()
			if result, err := h.first(h.reads).Result(ctx, order.Authority, order.Number); err == nil { // Otherwise the judge misses it.
				l.addResults(h, record.Read, called, []*client.Result{result})
			}
		}
	}
}

// actuate plays a program that obeys an authority, and starts again from its state file now and then.
func (l *Load) actuate(h *host, a *site.Authority) {
	name := h.Name + "-" + a.Name
	log, err := os.Create(l.office.Path(name + ".log"))
	if err != nil {
		l.failed(err)
		return
	}
	defer func() { _ = log.Close() }() // The judge does not read it.
	lines := &orderLog{File: log, now: l.now}
	config := actuator.Config{
		Missed: func(o actuator.Order) { slog.New(slog.NewJSONHandler(lines, nil)).Warn("order missed", "slot", o.Slot) },

		Host: h.first(h.reads), Network: l.site.Identity, Authority: a.Name, State: l.office.Path(name + ".state"),
		Subject: func(o *verify.Outcome) (string, bool) { return fmt.Sprint(crc32.ChecksumIEEE(o.Body) % subjects), true },
		Steps:   func([]byte) []string { return steps },
		Log:     slog.New(slog.NewJSONHandler(lines, nil)),
	}
	lives := l.site.Dice("actuator", name)
	var actions atomic.Int64
	act := func(inForce context.Context, o actuator.Order) error {
		at, begun, jammed := l.now(), time.Duration(lines.begun.Swap(0)), l.site.Dice("jam", name, actions.Add(1)).IntN(jamOdds) == 0
		until, ends := inForce.Deadline()
		if !ends {
			until = time.Now().AddDate(1, 0, 0)
		}
		l.note(func(r *record.Record) {
			r.Orders = append(r.Orders, record.Order{
				Round: record.Round{Slot: record.Slot{Authority: o.Authority, Number: o.Slot}, ID: o.ID}, Host: h.index,
				Begun: begun, At: at, Until: until.Sub(r.Start),
				Subject: o.Subject, Winner: o.Winner, Superseded: o.Superseded, Interrupted: o.Interrupted, Failed: jammed,
			})
		})
		if jammed {
			return errJammed
		}
		return nil
	}
	for l.listening.Err() == nil {
		ctx, cancel := context.WithCancel(l.listening) // A deadline here would hide an order's own.
		life := time.AfterFunc(receiverLife/2+lives.Below(receiverLife), cancel)
		config.Log.Info("starting")
		program, err := actuator.Open(config)
		if err == nil {
			err = errors.Join(program.Run(ctx, act), program.Close())
		}
		early := ctx.Err() == nil
		life.Stop()
		cancel()
		if early {
			l.refused(h, "the actuator", err)
			return
		}
	}
}
