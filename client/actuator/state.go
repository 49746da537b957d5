package actuator

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gofrs/flock"

	"github.com/quarantine-mesh/qmesh/internal/daemon/durable"
	"github.com/quarantine-mesh/qmesh/internal/format/interval"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/verify"
)

const (
	format durable.Format = "qmesh actuator state 1"
	// keptWhole is how many expired orders are remembered one by one. As many ranges stand for all before them.
	keptWhole = 128
)

// Reasons for which Open refuses a state file.
var (
	ErrInUse   = errors.New("another actuator is using it")
	ErrForeign = errors.New("it belongs to another network or authority")
	ErrDamaged = durable.ErrDamaged
)

// state is an actuator's place. All but its backlog has been verified, so no host can spoil it.
type state struct {
	Network   string `json:"network"`
	Authority string `json:"authority"`
	// Manifest is the number of the newest manifest that has been seen.
	Manifest     uint64 `json:"manifest"`
	ManifestHash string `json:"manifestHash"`
	// Term is the newest of the authority's terms that has been seen to begin. It is 0 in a file of an earlier release.
	Term uint64 `json:"term,omitempty"`
	// Backlog is kept only for Config.Seen.
	Backlog backlog `json:"backlog,omitzero"`
	// Marked holds the slots of which it is known only that the voters once knew of no round there. It too is kept only for Config.Seen.
	Marked interval.Set `json:"marked,omitempty"`
	// LacksEarlier is set from when the file is made until Config.Earlier has had the orders from before.
	LacksEarlier bool `json:"lacksEarlier,omitempty"`
	// PrunedBefore is the end of the last slot that may have been pruned unread.
	PrunedBefore time.Time `json:"prunedBefore,omitzero"`
	// Orders is sorted by slot.
	Orders []*record `json:"orders"`

	file durable.File
	lock *flock.Flock
	lost error
	// drafts counts the copies that have been taken for the file. writing guards it, and written, the number of the one that it holds.
	drafts, written uint64
	writing         sync.Mutex
	// saved, if set, is told of each write, which then runs in background. owed is the newest that has not begun, or nil.
	saved      func(error)
	owed       atomic.Pointer[func() error]
	background sync.WaitGroup
	busy       atomic.Bool
	// failed is when the last of them failed, or nil if it did not.
	failed atomic.Pointer[time.Time]
}

// record is one order, or a range of expired ones from Slot to Through.
type record struct {
	Slot    uint64 `json:"slot"`
	Through uint64 `json:"through"`
	// Subject is a digest, since a body may be long and need not be text.
	Subject  string    `json:"subject,omitempty"`
	ID       string    `json:"id,omitempty"`
	Previous uint64    `json:"previous,omitempty"`
	From     time.Time `json:"from"`
	Expires  time.Time `json:"expires"`
	// Begun holds the order from before its action starts until it is closed, so that it can be handed back without a host.
	Begun *verify.Outcome `json:"begun,omitempty"`
	// A Closed order is never handed over again.
	Closed     bool `json:"closed,omitempty"`
	CarriedOut bool `json:"carriedOut,omitempty"`
	// Of a Begun order: it was handed over as Superseded, or has been reported as Lapsed.
	Superseded bool `json:"superseded,omitempty"`
	Lapsed     bool `json:"lapsed,omitempty"`
	// Over is set if its time has run out before it was begun. It is reported again after a start, and never handed over.
	Over bool `json:"over,omitempty"`

	// end is when its time runs out, by the monotonic clock, if this process has seen it unfinished.
	end time.Time
	// told is set once this process has reported it as over.
	told bool
	// unchecked holds the order if that had passed when it was found, by two clocks of which the voters had said nothing.
	unchecked *waiting
}

func openState(path, network, authority string, saved func(error)) (*state, error) {
	var identity keys.Hash
	if err := identity.UnmarshalText([]byte(strings.TrimSpace(network))); err != nil {
		return nil, fmt.Errorf("network identity %q: %w", network, err)
	}
	// Two names for one file must lead to one lock.
	target, err := filepath.EvalSymlinks(path)
	if err != nil {
		target = path
	}
	s := &state{Network: identity.String(), Authority: authority, file: durable.File{Path: target}, lock: flock.New(target + ".lock"), saved: saved}
	// One that saves in the background goes on without a lock that its disk cannot give, and writes nothing until it has that.
	err = s.takeLock()
	if outlasts := saved != nil && !errors.Is(err, ErrInUse); err == nil || outlasts {
		if err = s.load(); err != nil && outlasts {
			s = &state{
				Network: identity.String(), Authority: authority, file: durable.File{Path: target, Unusable: true}, lock: s.lock, saved: saved,
				lost: fmt.Errorf("state file %s: %w", path, err),
			}
			err = s.begin()
		}
	}
	if errors.Is(err, ErrDamaged) {
		err = fmt.Errorf("%w. Check the equipment and remove the file: the orders still in force will then come again, marked as interrupted", err)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("state file %s: %w", path, err), s.lock.Unlock())
	}
	return s, nil
}

// takeLock does nothing if the lock is held already.
func (s *state) takeLock() error {
	if locked, err := s.lock.TryLock(); !locked {
		return cmp.Or(err, ErrInUse)
	}
	return nil
}

// begin makes a new file.
func (s *state) begin() error {
	s.LacksEarlier = true
	return s.save()
}

func (s *state) load() error {
	network, authority := s.Network, s.Authority
	err := format.Read(s.file.Path, s)
	if errors.Is(err, fs.ErrNotExist) {
		return s.begin()
	}
	if err == nil && (s.Network != network || s.Authority != authority) {
		return fmt.Errorf("%w: authority %q of network %s", ErrForeign, s.Authority, s.Network)
	}
	return err
}

// Lost returns why Open has not used the state file that it found, or nil. That happens only with Config.Saved.
// The file is kept, with ".aside-" and a date added to its name.
func (a *Actuator) Lost() error { return a.state.lost }

// Locked reports whether the state file is this actuator's alone. Only with Config.Saved can it be open without that, on a disk that fails.
func (a *Actuator) Locked() bool { return a.state.takeLock() == nil }

// save returns nil only once the state would survive a power cut.
func (s *state) save() error { return s.draft()() }

// draft copies the state, and returns what saves that copy. Only the copying needs the actuator's lock, so a slow disk holds up no reading.
func (s *state) draft() (save func() error) {
	data, err := format.Seal(s)
	s.drafts++
	number := s.drafts
	save = func() error {
		s.writing.Lock()
		defer s.writing.Unlock()
		if err != nil || s.written > number {
			return err
		}
		if err := s.takeLock(); err != nil {
			return err
		}
		if err := s.file.Replace(data); err != nil {
			return err
		}
		s.written = number
		return nil
	}
	if s.saved == nil {
		return save
	}
	s.writeLater(save)
	return func() error { return nil }
}

// writeLater has one goroutine at a time write the newest draft.
func (s *state) writeLater(save func() error) {
	s.owed.Store(&save)
	if s.busy.Swap(true) {
		return
	}
	s.background.Go(func() {
		for again := true; again; again = s.owed.Load() != nil && !s.busy.Swap(true) {
			if newest := s.owed.Swap(nil); newest != nil {
				err := (*newest)()
				if s.failed.Store(nil); err != nil {
					s.failed.Store(new(time.Now()))
				}
				s.saved(err)
			}
			s.busy.Store(false)
		}
	})
}

// owesRetry reports whether a write in the background has failed, and should be tried again.
func (s *state) owesRetry() bool {
	failed := s.failed.Load()
	return failed != nil && time.Since(*failed) > retryAfter && !s.busy.Load()
}

func digest(subject string) string { return fmt.Sprintf("%.12x", sha256.Sum256([]byte(subject))) }

// closed reports whether an order has been dealt with, or lies within a range. It asks no clock, so setting one back repeats nothing.
// An order that outlives all of a range's own cannot be one of them.
func (s *state) closed(o *verify.Outcome) (closed, inRange bool) {
	for _, r := range s.Orders {
		if r.Closed && r.Slot <= o.Slot && o.Slot <= r.Through {
			closed, inRange = closed || r.Slot == r.Through, inRange || !o.Expires.After(r.Expires)
		}
	}
	return closed, inRange
}

// note returns an order's own record, which it adds if there is none.
func (s *state) note(o *verify.Outcome, subject string) *record {
	wanted := &record{Slot: o.Slot, Through: o.Slot, Subject: digest(subject), ID: o.ID, Previous: o.Previous, From: o.InForceFrom(), Expires: o.Expires}
	at := slices.IndexFunc(s.Orders, func(r *record) bool { return r.Slot == o.Slot && r.Through == o.Slot })
	if at < 0 {
		at, _ = slices.BinarySearchFunc(s.Orders, o.Slot, func(r *record, slot uint64) int { return cmp.Compare(r.Slot, slot) })
		s.Orders = slices.Insert(s.Orders, at, wanted)
	}
	return s.Orders[at]
}

// describe marks an order. A later one supersedes it if that one's time has come, or if it has been handed over and the two were in force together.
// If other later ones are known, ahead is the round that the first of them names as coming before it.
func (s *state) describe(o *verify.Outcome, subject string, now time.Time) (order Order, ahead uint64) {
	order = Order{Outcome: o, Subject: subject}
	same := digest(subject)
	for _, r := range s.Orders {
		switch {
		case r.Slot == o.Slot && r.Begun != nil:
			order.Interrupted, order.Superseded = true, r.Superseded
		case r.Slot < o.Slot && r.Through > max(r.Slot, order.Last.Slot): // A range may hold a later order on the subject.
			order.Last = Finished{}
		case r.Subject != same:
		case r.Slot > o.Slot:
			handedOver := r.Begun != nil || r.Closed
			order.Superseded = order.Superseded || !now.Before(r.From) || (handedOver && !r.From.After(o.Expires))
			ahead = cmp.Or(ahead, r.Previous)
		case r.Slot < o.Slot && r.CarriedOut:
			order.Last = Finished{r.Slot, r.ID, r.Expires}
		}
	}
	return order, ahead
}

// compact bounds the records without forgetting an order: it joins old neighbours into a range. It joins
// the closest, so that no range spans the gap which a clock leaves when it jumps ahead and comes back.
// It stops at the first order that is open, and at the oldest slot that may hold one, since the later ones may supersede that.
func (s *state) compact(now time.Time, oldest uint64) {
	old := slices.IndexFunc(s.Orders, func(r *record) bool {
		return r.Begun != nil || !r.Expires.Before(now) || r.Through >= oldest || time.Now().Before(r.end)
	})
	if old < 0 {
		old = len(s.Orders)
	}
	for ; old > 2*keptWhole; old-- {
		gap := func(at int) uint64 { return s.Orders[at].Slot - min(s.Orders[at].Slot, s.Orders[at-1].Through) }
		closest := 1
		for at := 2; at <= old-keptWhole; at++ {
			if gap(at) < gap(closest) {
				closest = at
			}
		}
		a, b := s.Orders[closest-1], s.Orders[closest]
		expires := slices.MaxFunc([]time.Time{a.Expires, b.Expires}, time.Time.Compare)
		s.Orders = slices.Replace(s.Orders, closest-1, closest+1, &record{Slot: a.Slot, Through: max(a.Through, b.Through), Expires: expires, Closed: true})
	}
}
