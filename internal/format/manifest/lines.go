package manifest

import (
	"fmt"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

const (
	// LinesVersion is the first format that holds lines and avoided hosts.
	LinesVersion = 4
	// LinesStoredFormat is the stored format that has such manifests. A release that reads only older ones stops at the first.
	LinesStoredFormat = 6

	maxRate  = 1e15
	maxDelay = time.Minute
)

// Line is what the operators declare of a link, for each direction. It can be wrong, so it may steer traffic, and never convicts.
type Line struct {
	// Rate is in bits a second, or 0 if none is declared.
	Rate int64
	// Delay is for one way, in whole microseconds. It counts only if HasDelay.
	Delay    time.Duration
	HasDelay bool
}

func (l Line) String() string {
	rate, delay := "no rate", "no delay"
	if l.Rate != 0 {
		rate = fmt.Sprintf("%g Mbit/s", float64(l.Rate)/1e6)
	}
	if l.HasDelay {
		delay = l.Delay.String()
	}
	return rate + ", " + delay
}

// Between returns the link of two hosts, given in either order.
func Between(a, b HostID) Link { return Link{min(a, b), max(a, b)} }

// Declare sets a link's line. It rounds the delay up.
func (b *Body) Declare(link Link, line Line) {
	if line.Delay = (line.Delay + time.Microsecond - 1).Truncate(time.Microsecond); line == (Line{}) {
		delete(b.Lines, link)
		return
	}
	if b.Lines == nil {
		b.Lines = map[Link]Line{}
	}
	b.Lines[link] = line
}

// HoldsLines reports whether the body's format has room for lines and avoided hosts.
func (b *Body) HoldsLines() bool { return b.thirdLayout() && b.Settings.Version >= LinesVersion }

func (b *Body) putLines(w *wire.Writer) {
	for _, link := range b.Links {
		line := b.Lines[link]
		w.Uint(uint64(line.Rate))
		if w.Bool(line.HasDelay); line.HasDelay {
			w.Uint(uint64(line.Delay / time.Microsecond))
		}
	}
	wire.PutList(w, b.Avoided, wire.PutID)
}

func (b *Body) readLines(r *wire.Reader) {
	for _, link := range b.Links {
		line := Line{Rate: int64(r.Uint()), HasDelay: r.Bool()}
		if line.HasDelay {
			line.Delay = time.Duration(r.Below(int(maxDelay/time.Microsecond)+1)) * time.Microsecond
		}
		b.Declare(link, line)
	}
	b.Avoided = wire.List(r, MaxHosts, wire.ID[HostID])
}

func (b *Body) validateLines() error {
	if len(b.Lines)+len(b.Avoided) > 0 && !b.HoldsLines() {
		return fmt.Errorf("it holds what needs format %d", LinesVersion)
	}
	for _, link := range b.Links {
		line := b.Lines[link]
		if line.Rate < 0 || line.Rate > maxRate || line.Delay < 0 || line.Delay > maxDelay {
			return fmt.Errorf("link %q - %q has %v: the limits are %v", b.Hosts[link.A].Name, b.Hosts[link.B].Name, line, Line{maxRate, maxDelay, true})
		}
	}
	for i, host := range b.Avoided {
		if int(host) >= len(b.Hosts) || i > 0 && host <= b.Avoided[i-1] {
			return fmt.Errorf("avoided host %d is unknown, repeated or out of order", i+1)
		}
	}
	return nil
}

func (b *Body) lineFacts() (facts []string) {
	for _, link := range b.Links {
		if line, declared := b.Lines[link]; declared {
			facts = append(facts, fmt.Sprintf("link %q - %q: %v", b.Hosts[link.A].Name, b.Hosts[link.B].Name, line))
		}
	}
	for _, host := range b.Avoided {
		facts = append(facts, fmt.Sprintf("host %q: avoided by routes", b.Hosts[host].Name))
	}
	return facts
}
