// Package step is what dispatchers and gateways agree on: the motion for one step of an order, and its check against the
// signed feeder table. See spec/dispatch.md.
package step

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
)

// The options of a step's motion. Only Switch orders anything.
const (
	Switch = "switch"
	Hold   = "hold"
)

const (
	// Lapse is how long an order outlives its newest step. People may have taken over since, so nobody goes on with it after that.
	Lapse = 5 * time.Minute
	// ValidFor is every step's validity. An opener that could shorten it would leave time to trip, and none to close.
	ValidFor = 30 * time.Second

	prefix = "step "
)

// Options returns those of a step's motion.
func Options() []string { return []string{Switch, Hold} }

// Order is what a dispatcher has asked for. Every step repeats it, so that a standby can go on from the newest.
type Order struct {
	// Given is when, in milliseconds since 1970. It also tells orders apart.
	Given int64 `json:"given"`
	// KW is the load to keep off. With 0, all is restored.
	KW uint64 `json:"kw"`
	// RotateSeconds is how long each feeder stays off, or 0 for no rotation.
	RotateSeconds uint32 `json:"rotate_s,omitempty"`
	// Groups is empty, or names the only ones to shed.
	Groups []string `json:"groups,omitempty"`
	// A restore puts back StageKW at a time, with StageSeconds between.
	StageKW      uint64 `json:"stage_kw,omitempty"`
	StageSeconds uint32 `json:"stage_s,omitempty"`
	// Asker is the dispatcher that has given it, or has asked for it if it takes two people. Approver is then the second.
	Asker    string `json:"asker,omitempty"`
	Approver string `json:"approver,omitempty"`
	// ApprovedKW is the most that it may have off at once: what the approval covers, or else what its dispatcher might order alone.
	ApprovedKW uint64 `json:"approved_kw,omitempty"`
}

// Rotation is how long each feeder stays off, or 0.
func (o *Order) Rotation() time.Duration { return time.Duration(o.RotateSeconds) * time.Second }

// Step names all that an authority's dispatchers want off, and so replaces every step that it outranks.
// Feeders are positions in the manifest's table, in rising order.
type Step struct {
	Order Order `json:"order"`
	// Since is when its order's first step was opened, in milliseconds since 1970. It is 0 in that step.
	Since int64 `json:"since,omitempty"`
	// After is the slot of the newest step that its proposer knew, or 0.
	After uint64 `json:"after"`
	Open  []int  `json:"open,omitempty"`
	Keep  []int  `json:"keep,omitempty"`
	// Ask, unless nil, is an order that waits for its approval. It switches nothing.
	Ask *Order `json:"ask,omitempty"`
	// Words end the count of feeders that earlier steps have tripped.
	Words []*Word `json:"words,omitempty"`
	Notes `json:"-"`
}

// Action is a step's part in one feeder.
type Action int

const (
	// Release ends an earlier step's hold on the feeder, and closes it if it has a permit. It does nothing to a feeder that the step before did not name.
	Release Action = iota
	// Trip opens and holds it.
	Trip
	// Keep leaves it as it is: it sends nothing, sets no hold, and withdraws no earlier step's trip.
	Keep
)

// Action says what the step does to a feeder.
func (s *Step) Action(feeder int) Action {
	if _, found := slices.BinarySearch(s.Open, feeder); found {
		return Trip
	}
	if _, found := slices.BinarySearch(s.Keep, feeder); found {
		return Keep
	}
	return Release
}

// Off returns the feeders that it opens or keeps, in rising order.
func (s *Step) Off() []int { return slices.Sorted(slices.Values(slices.Concat(s.Open, s.Keep))) }

// Body returns the body of its motion.
func (s *Step) Body() []byte { return encode(prefix, s) }

func encode(prefix string, v any) []byte {
	text, err := json.Marshal(v)
	if err != nil {
		panic(err) // These types hold only text, whole numbers and dates that have been read or checked.
	}
	return append([]byte(prefix), text...)
}

func decode(prefix string, into any, body []byte, options []string, ordered bool) error {
	kind := strings.TrimSpace(prefix)
	if ordered || !slices.Equal(options, Options()) {
		return fmt.Errorf("a %s has the options %q", kind, Options())
	}
	if err := json.Unmarshal(bytes.TrimPrefix(body, []byte(prefix)), into); err != nil {
		return fmt.Errorf("it is no %s: %w", kind, err)
	}
	if again, err := json.Marshal(into); err != nil || prefix+string(again) != string(body) {
		return fmt.Errorf("the %s has unknown keys, or is not spelled in the one way allowed", kind)
	}
	return nil
}

// Is reports whether a motion's body claims to be a step.
func Is(body []byte) bool { return bytes.HasPrefix(body, []byte(prefix+"{")) }

// Round is where a step was put, as its opener has signed it.
type Round struct {
	Slot uint64
	ID   string
	// Opener is a host, and Proposer an agent by that host's word.
	Opener, Proposer          string
	Opened, Deadline, Expires time.Time
}

// Motion is a step in its round.
type Motion struct {
	Round
	Step
}

// Began returns when its order's first step was opened.
func (m *Motion) Began() time.Time {
	if since := time.UnixMilli(m.Since); m.Since != 0 && since.Before(m.Opened) {
		return since
	}
	return m.Opened.Truncate(time.Millisecond)
}

// Outranks reports whether a step is of a later order than another, or a later step of the same one. Of all saved steps the highest stands.
// That need not be the last: two hosts' steps can cross, so that one of an order is saved after the order has been replaced.
// It takes nothing but the two, so readers agree whatever they have missed, and in whatever sequence they read.
func (m *Motion) Outranks(other *Motion) bool {
	return cmp.Or(m.Began().Compare(other.Began()), cmp.Compare(m.Slot, other.Slot)) > 0
}

// Knew reports whether a step's proposer knew an earlier one, or has crossed it. Otherwise it releases nothing that the earlier one names:
// a host with a new disk may know nothing of a lapsed order.
func Knew(after uint64, opened time.Time, earlierSlot uint64, earlierExpires time.Time) bool {
	return after >= earlierSlot || opened.Before(earlierExpires)
}

// Read decodes a motion. A step has one spelling, so that no two readers can take it differently.
func Read(round Round, body []byte, options []string, ordered bool) (*Motion, error) {
	m := &Motion{Round: round, Step: Step{Notes: NotesIn(round.ID)}}
	if err := decode(prefix, &m.Step, body, options, ordered); err != nil {
		return nil, err
	}
	off := m.Off()
	switch {
	case slices.Contains(m.Words, nil):
		return nil, errors.New("the step has an empty word")
	case len(off) > 0 && off[0] < 0, !slices.IsSorted(m.Open), !slices.IsSorted(m.Keep), len(slices.Compact(off)) < len(off):
		return nil, errors.New("a step names each feeder once, in rising order from 0")
	}
	return m, nil
}
