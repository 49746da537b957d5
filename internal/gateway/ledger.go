package gateway

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/durable"
)

// ledgerFormat is the number of the file's layout. Earlier releases wrote none.
const ledgerFormat = 4

// ledger remembers, across restarts, the orders that still bear on an output, and how far each output has got with them.
type ledger struct {
	file durable.Record

	mu sync.Mutex
	books
	// plans holds what follows from the orders, by subject.
	plans map[string]*plan

	// saving lets one goroutine write the file, for all that have waited meanwhile. saved is what the file holds.
	saving sync.Mutex
	saved  string
}

// books is the ledger's file.
type books struct {
	Format int `json:"format"`
	// Whole is when the file was found missing, copied or of the first layout. It may lack what was written before then.
	Whole time.Time `json:"whole"`
	// Orders is sorted from the oldest to the newest.
	Orders []*order `json:"orders"`
	// Outputs is by the output's key.
	Outputs map[string]*memory `json:"outputs"`
}

// orderRef is what is kept of an order's tally.
type orderRef struct {
	Authority string `json:"authority"`
	Slot      uint64 `json:"slot"`
	Previous  uint64 `json:"previous,omitempty"`
	// Term is the manifest whose electorate decided. Earlier releases did not keep it.
	Term uint64 `json:"term,omitempty"`
	ID   string `json:"id"`
	// Opener and Proposer say who asked, as far as that is known. Stranger is set if that was no operator.
	Opener   string `json:"opener,omitempty"`
	Proposer string `json:"proposer,omitempty"`
	Stranger bool   `json:"stranger,omitempty"`
	Question string `json:"question"`
	Winner   string `json:"winner"`
	// Bound is set if Winner is only the least that the voters ask for.
	Bound   bool      `json:"bound,omitempty"`
	Opened  time.Time `json:"opened"`
	Expires time.Time `json:"expires"`
}

type order struct {
	orderRef
	// Manual is set if an earlier release had an operator's order to shed standing when this one came.
	Manual bool `json:"manual,omitempty"`
	// Cleared is set if the condition has been false for long enough while this was its subject's newest order.
	Cleared bool `json:"cleared,omitempty"`
	// Watched is a recent time at which its event had been seen to go on without a gap, so that a short restart is none.
	Watched time.Time `json:"watched,omitzero"`
	// Over is set once its time has run out, whatever the wall clock may say later.
	Over bool `json:"over,omitempty"`
	// TakenBack is set on an order by hand that an earlier release had followed with others, and no longer held to bar a restore.
	TakenBack bool `json:"takenBack,omitempty"`
	// Void is set if it was saved under clocks that ran ahead, and true orders have followed.
	Void bool `json:"void,omitempty"`
	// Outputs is by the output's key, and has those that have begun on it.
	Outputs map[string]*progress `json:"outputs,omitempty"`

	// seen is when this process learned of it, and end when its time runs out, by the monotonic clock.
	seen, end time.Time
	// watchedFrom is when its event was last known to go on, before this process watched it. It is zero if that is long ago.
	watchedFrom time.Time
	// savedOver is set once Over has been written.
	savedOver bool
}

// memory is what is known of an output, whatever the order.
type memory struct {
	Device string `json:"device,omitempty"`
	// Given is the last value that may have reached it.
	Given *float64 `json:"given,omitempty"`
	// Holds is set once it has been seen to keep a value. Until then, Pulses is set if it has taken a command and not kept it.
	Holds  bool `json:"holds,omitempty"`
	Pulses bool `json:"pulses,omitempty"`
	// WasClosed is a time at which it showed its breaker as closed. That is looked for only after orders that were pruned unread.
	WasClosed time.Time `json:"closedAt,omitzero"`
}

// stage says how far an output has got with an order.
type stage string

const (
	// due: no command is known to have been carried out.
	due stage = "due"
	// sent: one may have been, so only the read-back can justify another.
	sent stage = "sent"
	// taken: the read-back has shown the value. It is never written again for this order, whatever undoes it.
	taken stage = "taken"
	// barred: it is not to be written.
	barred stage = "barred"
)

// progress is what an output has done about an order.
type progress struct {
	Value float64 `json:"value"`
	Stage stage   `json:"stage"`
	// Spent is how much of maxCommands is used up, and Accepted counts the commands that the device or broker has accepted.
	Spent    int `json:"spent,omitempty"`
	Accepted int `json:"accepted,omitempty"`
	// Final is set once a command has gone that may be a pulse, and must not be repeated if it is one.
	Final bool `json:"final,omitempty"`
	// Trouble says why the value is not known to be in effect. It is empty if nothing has gone wrong.
	Trouble string `json:"trouble,omitempty"`
	// Doubted is set if it is barred because it may have been carried out already.
	Doubted bool `json:"doubted,omitempty"`
	// Echoes is set if the output would show the value because of an earlier order, and no command for this one has been answered.
	Echoes bool `json:"echoes,omitempty"`
	// Overruled is set if it is barred by the other orders.
	Overruled bool `json:"overruled,omitempty"`
	// Released is set once the output is no longer watched, and Aged if that is only because the order is old by the wall clock.
	Released bool `json:"released,omitempty"`
	Aged     bool `json:"aged,omitempty"`

	// since is when this process began on the order, and tried when its last write ended.
	since, tried time.Time
	// refused is set if the last write was, writeOnly if the device cannot read the output back, and lapsed once the expiry is logged.
	refused, writeOnly, lapsed bool
	// waits is set while Trouble keeps the order from being written, and may pass.
	waits bool
	// blind is set once it has waited for a lockout that could not be read, and may have been set meanwhile.
	blind bool
	// pastRead is set once the orders before it are known.
	pastRead bool
	// fresh is set if no earlier process has sent a command for it.
	fresh bool
	// standby is set if its last command was left to another gateway.
	standby bool
}

func (l *ledger) load(now time.Time) error {
	data, err := os.ReadFile(l.file.Path)
	l.Whole = now
	if err == nil {
		l.file.HadStamp, err = l.decode(data)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s: %w. Check the equipment and remove the file: it records which outputs have been written", l.file.Path, err)
	}
	if err := l.file.Open(now); err != nil {
		return err
	}
	if l.file.Restored.After(l.Whole) {
		l.Whole = l.file.Restored
	}
	l.Format, l.plans = ledgerFormat, map[string]*plan{}
	if l.Outputs == nil {
		l.Outputs = map[string]*memory{}
	}
	maps.DeleteFunc(l.Outputs, func(_ string, m *memory) bool { return m == nil })
	l.Orders = slices.DeleteFunc(l.Orders, func(o *order) bool { return o == nil })
	for _, o := range l.Orders {
		maps.DeleteFunc(o.Outputs, func(_ string, p *progress) bool { return p == nil })
		for _, p := range o.Outputs {
			p.since, p.tried = time.Now(), time.Now()
		}
	}
	return nil
}

// decode reads any release's file, and reports whether that release kept a stamp beside it.
func (b *books) decode(data []byte) (stamped bool, err error) {
	var head struct {
		Format any `json:"format"`
	}
	if err := json.Unmarshal(data, &head); err != nil {
		return false, err
	}
	switch format, numbered := head.Format.(float64); {
	case !numbered:
		return b.decodeEvents(data)
	case format != ledgerFormat:
		return false, errors.New("it is of a later release")
	}
	return true, json.Unmarshal(data, b)
}

// save returns nil only once all changes so far would survive a power cut. The caller must not hold l.mu.
func (l *ledger) save() error {
	l.saving.Lock()
	defer l.saving.Unlock()
	l.mu.Lock()
	data, err := json.Marshal(l.books)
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

// add puts an order in its place, and returns it, or the one that was there already. Each is opened within its slot, so dates order them across authorities.
func (b *books) add(ref orderRef) (o *order, isNew bool) {
	at, found := slices.BinarySearchFunc(b.Orders, ref, func(o *order, ref orderRef) int { return o.compare(ref) })
	if !found {
		b.Orders = slices.Insert(b.Orders, at, &order{orderRef: ref})
	}
	return b.Orders[at], !found
}

func (o *order) begin(key string, p *progress) {
	if o.Outputs == nil {
		o.Outputs = map[string]*progress{}
	}
	o.Outputs[key] = p
}
