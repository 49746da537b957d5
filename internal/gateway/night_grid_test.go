package gateway

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

const (
	// Each substation has two feeders. The first also has a tie, which is a reserve.
	nightYards, nightTie = 4, 8
	nightFeederMW        = 6.0
	// Meters ask for a shed below sagHertz.
	calmHertz, sagHertz = 60.0, 59.3
	nightPoll           = 250 * time.Millisecond
	// rewired is added to a point's index each time that it moves.
	rewired = 100
)

// nightHand is who has moved a breaker.
type nightHand string

const (
	handNobody     nightHand = "nobody"
	handOrder      nightHand = "an order's step"
	handName       nightHand = "a command by name"
	handSag        nightHand = "gateways' order in a sag"
	handRestore    nightHand = "gateways' restore"
	handShed       nightHand = "a shed by hand"
	handUnshed     nightHand = "a restore by hand"
	handCrew       nightHand = "a crew"
	handProtection nightHand = "protection"
)

// nightGrid is the truth.
type nightGrid struct {
	breakers []*nightBreaker
	hertz    float64
	// countsOpenings is set if the counters pass over closes.
	countsOpenings bool
	moves          int
}

type nightBreaker struct {
	index int
	yard  *nightYard
	// row is its position in the newest table.
	row int

	open  bool
	count float64
	by    nightHand
	moved time.Time
	// locked is when its lockout was set, or zero.
	locked time.Time
	// It takes so long to move, or is stuck. On a faulted line protection opens it at once.
	takes          time.Duration
	stuck, faulted bool
	// wired holds the index at which its RTU truly has each kind of point that has moved.
	wired map[string]int

	breakerRecord
}

func (b *nightBreaker) String() string { return fmt.Sprint("f", b.index) }

// staged reports whether a sag sheds it.
func (b *nightBreaker) staged() bool { return b.index%2 == 0 && b.index < 6 }

func (n *night) buildGrid() {
	n.hertz, n.countsOpenings = calmHertz, n.coin()
	for i := range nightTie + 1 {
		n.breakers = append(n.breakers, &nightBreaker{index: i, row: i, open: i == nightTie, by: handNobody, wired: map[string]int{}})
	}
}

func (n *night) breakersThat(are func(*nightBreaker) bool) []*nightBreaker {
	return slices.DeleteFunc(slices.Clone(n.breakers), func(b *nightBreaker) bool { return !are(b) })
}

// move needs the night's lock.
func (n *night) move(b *nightBreaker, open bool, by nightHand) {
	if b.open == open {
		return
	}
	n.tell("    %v %s by %s", b, map[bool]string{true: "OPENS", false: "CLOSES"}[open], by)
	n.recordMove(b, open, by)
	b.open, b.by, b.moved = open, by, time.Now()
	b.count += flag(open || !n.countsOpenings)
	n.moves++
	if b.faulted {
		n.move(b, true, handProtection)
	}
}

// command takes one that has reached an RTU. It needs the night's lock.
func (n *night) command(b *nightBreaker, trip bool, id string) {
	by := n.judgeCommand(b, trip, n.tallyOf(id))
	switch takes := b.takes; {
	case b.stuck:
		n.tell("    %v is stuck", b)
	case takes == 0:
		n.move(b, trip, by)
	case b.open != trip:
		n.parts.Go(func() {
			time.Sleep(takes)
			n.with(func() { n.move(b, trip, by) })
		})
	}
}

// nightRTU is a substation's, as one run of its gateway sees it.
type nightRTU struct {
	yard   *nightYard
	inputs []func()
}

func (r *nightRTU) point(at field.Address) (kind string, index int, b *nightBreaker) {
	kind, number, _ := strings.Cut(at.At, " ")
	index = tooltest.Must(strconv.Atoi(number))
	return kind, index, r.yard.night.breakers[index%rewired]
}

// Input has a point whose wires have moved show a breaker that is closed, and never locked out.
func (r *nightRTU) Input(at field.Address, report func(field.Sample)) error {
	kind, index, b := r.point(at)
	value := map[string]func() float64{
		"hertz":      r.yard.meter,
		"position":   func() float64 { return flag(!b.open || index < b.wired[kind]) },
		"lockout":    func() float64 { return flag(!b.locked.IsZero() && index >= b.wired[kind]) },
		"operations": func() float64 { return b.count },
		"load":       func() float64 { return nightFeederMW * flag(!b.open) },
	}[kind]
	r.inputs = append(r.inputs, func() { report(field.Sample{Value: value(), Taken: time.Now()}) })
	return nil
}

func (r *nightRTU) Run(ctx context.Context) error {
	for alive := true; alive; alive = field.Sleep(ctx, nightPoll) {
		r.yard.night.with(func() {
			for _, read := range r.inputs {
				read()
			}
		})
	}
	return nil
}

func (r *nightRTU) Output(at field.Address) (field.Output, error) {
	kind, _, b := r.point(at)
	write := func(ctx context.Context, c field.Command) error {
		_, err := c.Begin(ctx, "")
		if n := r.yard.night; err == nil {
			n.with(func() { n.command(b, kind == "trip", c.Order) })
		}
		return err
	}
	return field.Output{At: at.At, Cells: []string{at.At}, Held: func(value float64) (float64, error) { return value, nil }, Write: write}, nil
}
