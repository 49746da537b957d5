package gateway

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"sync"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/durable"
)

// ledger remembers, across restarts, the newest order on each subject and what each output should show.
type ledger struct {
	file durable.Record
	// loaded is when this process began to keep it.
	loaded time.Time

	mu     sync.Mutex
	events map[string]*event
	// passed holds superseded orders until the one that supersedes them comes, by authority and subject.
	passed map[[2]string][]orderRef

	// saving lets one goroutine write the file, for all that have waited meanwhile. saved is what the file holds.
	saving sync.Mutex
	saved  string
}

// orderRef is what is kept of an order.
type orderRef struct {
	Authority string `json:"authority"`
	Slot      uint64 `json:"slot"`
	ID        string `json:"id"`
	Question  string `json:"question"`
	Winner    string `json:"winner"`
	// Bound is set if Winner is only the least that the voters ask for.
	Bound   bool      `json:"bound,omitempty"`
	Opened  time.Time `json:"opened"`
	Expires time.Time `json:"expires"`
}

// event is the newest order on a subject, with those before it that answered the same spell of one condition.
type event struct {
	orderRef
	// Level is the most that they have ordered, and From is when. ByHand is set if an operator asked for that.
	Level  string    `json:"level"`
	From   time.Time `json:"from"`
	ByHand bool      `json:"byHand"`
	// Manual is set from an operator's order to shed until an operator takes it back, across events. No gateway's proposal restores meanwhile.
	Manual bool `json:"manual,omitempty"`
	// Cleared is set once the condition has been false for long enough.
	Cleared bool `json:"cleared"`
	// Outputs outlasts the event: an output that a newer order does not write keeps its state.
	Outputs map[string]*wanted `json:"outputs"`
}

// stage says how far an output has got with an order.
type stage string

const (
	// due: no command can have been carried out.
	due stage = "due"
	// sent: one may have been, so only the read-back can justify another.
	sent stage = "sent"
	// taken: the read-back has shown the value. It is never written again for this order, whatever undoes it.
	taken stage = "taken"
	// barred: it is not to be written.
	barred stage = "barred"
)

// wanted is an output's state: that of the newest order that writes to it.
type wanted struct {
	orderRef
	Value float64 `json:"value"`
	Stage stage   `json:"stage"`
	// Spent is how much of maxCommands is used up, and Accepted counts the commands that the device or broker has accepted.
	Spent    int `json:"spent,omitempty"`
	Accepted int `json:"accepted,omitempty"`
	// RaiseOnly is set if a greater amount that is in effect must stay.
	RaiseOnly bool `json:"raiseOnly,omitempty"`
	// Given is the last value that may have reached the output, under this order or an earlier one.
	Given *float64 `json:"given,omitempty"`
	// ByHand is set if an operator asked for the value.
	ByHand bool `json:"byHand,omitempty"`
	// Trouble says why the value is not known to be in effect. It is empty if nothing has gone wrong.
	Trouble string `json:"trouble,omitempty"`
	// Conflict names another authority's order that asked for something else, and is reported until ConflictEnds.
	Conflict     string    `json:"conflict,omitempty"`
	ConflictEnds time.Time `json:"conflictEnds,omitzero"`
	// Released is set once the output is no longer watched.
	Released bool `json:"released,omitempty"`

	// since is when this process learned of the order, and tried when its last write ended.
	since, tried time.Time
	// refused is set if the last write was, writeOnly if the device cannot read the output back, and lapsed once the expiry is logged.
	refused, writeOnly, lapsed bool
	// awaitsReading is set while the lockout cannot be read, or an amount that the order must not lower.
	awaitsReading bool
	// standby is set if its last command was left to another gateway.
	standby bool
}

func (l *ledger) load() error {
	l.loaded = time.Now()
	if err := l.file.Open(l.loaded); err != nil {
		return err
	}
	data, err := os.ReadFile(l.file.Path)
	if err == nil {
		err = json.Unmarshal(data, &l.events)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s: %w. Check the equipment and remove the file: it records which outputs have been written", l.file.Path, err)
	}
	maps.DeleteFunc(l.events, func(_ string, e *event) bool { return e == nil })
	for _, e := range l.events {
		maps.DeleteFunc(e.Outputs, func(_ string, w *wanted) bool { return w == nil })
		for _, w := range e.Outputs {
			w.since, w.tried = time.Now(), time.Now()
		}
	}
	return l.save() // A copy from before the first order must be known for one too.
}

// save returns nil only once all changes so far would survive a power cut. The caller must not hold l.mu.
func (l *ledger) save() error {
	l.saving.Lock()
	defer l.saving.Unlock()
	l.mu.Lock()
	data, err := json.Marshal(l.events)
	l.mu.Unlock()
	if err != nil || string(data) == l.saved {
		return err
	}
	l.saved = ""
	if err := l.file.Replace(data); err != nil {
		return err
	}
	l.saved = string(data)
	return nil
}

// event returns a subject's event, which is empty if it has had no order. It needs l.mu.
func (l *ledger) event(subject string) *event {
	if l.events == nil {
		l.events = map[string]*event{}
	}
	if l.events[subject] == nil {
		l.events[subject] = &event{}
	}
	e := l.events[subject]
	if e.Outputs == nil {
		e.Outputs = map[string]*wanted{}
	}
	return e
}
