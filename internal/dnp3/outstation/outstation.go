// Package outstation shows a table of points to DNP3 masters. Its owner keeps the table current.
package outstation

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/dnp3"
	"github.com/quarantine-mesh/qmesh/internal/dnp3/link"
)

const (
	// MaxMasters is how many masters can be listed.
	MaxMasters = 8

	defaultMaxEvents     = 4096
	defaultSelectTimeout = 5 * time.Second
)

// Config describes an outstation.
type Config struct {
	// Address is its link address.
	Address uint16
	// Masters are all that it answers. The first that matches a caller is taken.
	Masters []Master
	// Points says how many there are of each kind. Their indexes start at 0.
	Points map[dnp3.Kind]int
	// StaleAfter is how long after its last Set a point is marked as lost. With 0 it never is.
	StaleAfter time.Duration
	// MaxEvents is how many events of each kind are kept for each master, by default 4,096. Then the oldest gives way, and the master is told.
	MaxEvents int
	// Control judges a control, and carries it out if operate is set. If it is nil, all are refused. Two masters may call it at once.
	Control func(c dnp3.Control, operate bool) dnp3.Status
	// SelectTimeout is how soon an operate must follow its select, by default 5 s.
	SelectTimeout time.Duration
	// Log may be nil.
	Log *slog.Logger
}

// Master is a station that may read the points. It has its own events, and one connection at a time.
type Master struct {
	// Address is its link address.
	Address uint16
	// From has the networks that it may call from.
	From []netip.Prefix
}

func (m Master) callsFrom(ip netip.Addr) bool {
	return slices.ContainsFunc(m.From, func(network netip.Prefix) bool { return network.Contains(ip) })
}

// Outstation is safe for concurrent use.
type Outstation struct {
	config Config

	mu      sync.Mutex
	points  [dnp3.Kinds][]entry
	masters []*reader
	// complained has when each fault of callers was last logged.
	complained map[string]time.Time
}

// reader is what is kept for a master from one connection to the next.
type reader struct {
	Master
	caller    *caller
	events    [dnp3.Kinds]queue
	restarted bool
}

// New returns an outstation whose points are all marked as not read since a restart.
func New(c Config) (*Outstation, error) {
	if err := c.check(); err != nil {
		return nil, err
	}
	c.MaxEvents, c.SelectTimeout = cmp.Or(c.MaxEvents, defaultMaxEvents), cmp.Or(c.SelectTimeout, defaultSelectTimeout)
	c.Log = cmp.Or(c.Log, slog.New(slog.DiscardHandler))
	o := &Outstation{config: c, complained: map[string]time.Time{}}
	for kind, count := range c.Points {
		for index := range count {
			o.points[kind] = append(o.points[kind], entry{Reading: dnp3.Reading{Point: dnp3.Point{Kind: kind, Index: index}, Flags: dnp3.Restart}})
		}
	}
	for _, m := range c.Masters {
		o.masters = append(o.masters, &reader{Master: m, restarted: true})
	}
	return o, nil
}

func (c Config) check() error {
	switch {
	case c.Address > link.MaxAddress:
		return fmt.Errorf("the link address %d is above %d", c.Address, link.MaxAddress)
	case len(c.Masters) == 0 || len(c.Masters) > MaxMasters:
		return fmt.Errorf("list from 1 to %d masters", MaxMasters)
	case c.MaxEvents < 0 || c.StaleAfter < 0 || c.SelectTimeout < 0:
		return errors.New("a limit is negative")
	}
	for _, m := range c.Masters {
		if m.Address > link.MaxAddress || m.Address == c.Address {
			return fmt.Errorf("master %d needs a link address up to %d that is not the outstation's", m.Address, link.MaxAddress)
		} else if len(m.From) == 0 {
			return fmt.Errorf("list the addresses that master %d calls from", m.Address)
		}
	}
	for kind, count := range c.Points {
		if kind >= dnp3.Kinds || count < 0 || count > dnp3.MaxIndex+1 {
			return fmt.Errorf("there cannot be %d points of %v: the most is %d", count, kind, dnp3.MaxIndex+1)
		}
	}
	return nil
}
