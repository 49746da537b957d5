// Package report is what a gateway tells of its breakers, as a message through the mesh.
//
// Each report holds the gateway's whole state, so the newest replaces all before it, and a lost one costs only time.
// It is the word of the gateway and its host. No gateway reads one.
package report

import (
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/step"
)

// Every is the longest that a gateway goes without a report. It also sends one at each change.
const Every = time.Minute

// EveryInAShed is the same after a report with Sheds. It is just over the pause between two steps, so it adds reports only when those stop.
const EveryInAShed = 25 * time.Second

// MostCounted bounds an authority's list in Report.Counted.
const MostCounted = 256

// kind tells a report from an agent's other messages.
const kind = "qmesh-gateway/1"

// ErrNoReport means that a message is something else.
var ErrNoReport = errors.New("it is no gateway's report")

// Position is where a breaker stands, by its own status contact.
type Position string

// A breaker with no contact, or with a stale reading, is Unknown.
const (
	Open    Position = "open"
	Closed  Position = "closed"
	Unknown Position = "unknown"
)

// Stage says how far a breaker has got with an order.
type Stage string

const (
	// Due means that the gateway has the order, and no command has left.
	Due Stage = "due"
	// Sent means that a command may have been carried out.
	Sent Stage = "sent"
	// Done means that the breaker has read as the order wants it.
	Done Stage = "done"
	// Barred means that it gets no command for this order.
	Barred Stage = "barred"
)

// Report is one gateway's state.
type Report struct {
	// Sent is the date by the gateway's clock, as all others here are.
	Sent time.Time `json:"sent"`
	// WatchOnly is set if the gateway sends no command. Its breakers are then reported as they would have been switched.
	WatchOnly bool `json:"watchOnly,omitempty"`
	// Differs says how the gateway's file differs from the signed feeder table, if it does.
	Differs []string `json:"differs,omitempty"`
	// Steps holds the slot of each authority's newest step that the gateway has seen, and Refused why it does not obey one of those.
	Steps   map[string]uint64 `json:"steps,omitempty"`
	Refused string            `json:"refused,omitempty"`
	// RefusedIn names the authorities whose newest step it does not obey.
	RefusedIn []string `json:"refusedIn,omitempty"`
	// Signs is set by every gateway after version 6. Only those send Words, Counted and Untripped, and read a step with words.
	Signs bool `json:"signs,omitempty"`
	// Explains is set by every gateway after version 7. Only those say why a breaker could not close.
	Explains bool `json:"explains,omitempty"`
	// Sheds is set while a step may have one of its breakers off.
	Sheds bool `json:"sheds,omitempty"`
	// Words holds its word in each authority on its own feeders that no step has off.
	Words map[string]*step.Word `json:"words,omitempty"`
	// Counted holds each authority's feeders that it counts against a limit, though the newest step does not name them.
	Counted map[string][]int `json:"counted,omitempty"`
	// Boards holds what it knows of the directives of each authority that it obeys, and that has dispatchers.
	Boards map[string]Board `json:"boards,omitempty"`
	// Orders holds the slot of each authority's newest order by hand that the gateway has on its disk, other than steps.
	Orders   map[string]uint64 `json:"orders,omitempty"`
	Breakers []Breaker         `json:"breakers"`
	// Unset holds the levels that have yet to stand as one of those orders asks.
	Unset []Level `json:"unset,omitempty"`
}

// Board is what a gateway knows of an authority's directives.
type Board struct {
	step.Standing
	// Stored is the slot of the newest one, once that is on its disk.
	Stored uint64 `json:"stored,omitempty"`
	// Unsure is set while it may lack some, and so closes nothing.
	Unsure bool `json:"unsure,omitempty"`
	// Resumed is the date of the last resume. The gateway takes no further step of an order from before it, in any authority.
	Resumed time.Time `json:"resumed,omitzero"`
	// Closed holds its word on each of its own breakers that was opened by name, and is closed again.
	Closed []*step.Word `json:"closed,omitempty"`
}

// Level is a level's part in an order by hand.
type Level struct {
	Name      string `json:"name"`
	Authority string `json:"authority"`
	Stage     Stage  `json:"stage"`
}

// Breaker is named as in the gateway's file, and so as in the feeder table.
type Breaker struct {
	Name     string   `json:"name"`
	Position Position `json:"position"`
	// Moved is when the gateway last saw the position change, or zero if it has not since its start.
	Moved time.Time `json:"moved,omitzero"`
	// MW is nil unless the breaker has a load point that can be read.
	MW *float64 `json:"mw,omitempty"`
	// Permit is set if a restore may close it, Hold while an operator's shed of it is on the gateway's disk,
	// LockedOut unless its lockout reads clear, and Standby if another gateway closes it.
	Permit    bool `json:"permit,omitempty"`
	Hold      bool `json:"hold,omitempty"`
	LockedOut bool `json:"lockedOut,omitempty"`
	Standby   bool `json:"standby,omitempty"`
	// OtherShed is set while an operator's or an automatic shed would keep it open though a step released it.
	OtherShed bool `json:"otherShed,omitempty"`
	// Untripped is set if the gateway knows that no step's trip has left since the breaker last read closed.
	Untripped bool `json:"untripped,omitempty"`
	// CannotClose is why a new order could not close it now, a sag aside. While it is closed, that is only what its file or a directive says, or a lasting fault.
	CannotClose string `json:"cannotClose,omitempty"`
	// NeedsNewOrder is why the standing order could not, if a new one could.
	NeedsNewOrder string `json:"needsNewOrder,omitempty"`
	// Mover is nil until its position has been read, and from an earlier release.
	Mover *Mover `json:"mover,omitempty"`
	// Alarm is empty, or its worst: missed, mismatched, held_back or unconfirmed.
	Alarm string `json:"alarm,omitempty"`
	Why   string `json:"why,omitempty"`
	// Order is the newest that asks something of it, or nil.
	Order *Order `json:"order,omitempty"`
	// ByHand holds its part in each other one that is among the report's Orders, or is a directive in force. Such a part ends at Stage.
	ByHand []Order `json:"byHand,omitempty"`
}

// Hand is who has moved a breaker. It is empty if that may have been the mesh, or anybody else.
type Hand string

// BySag is gateways' shed, and ByOperator the same by hand. ByStep is a dispatcher's order, ByName a person's command for this one breaker,
// and ByOther none of the mesh. Gateways also name "restore".
const (
	ByStep     Hand = "step"
	BySag      Hand = "sag"
	ByOperator Hand = "operator"
	ByName     Hand = "name"
	ByOther    Hand = "other"
)

// Mover is who has put a breaker where it was last seen, and by when.
type Mover struct {
	By Hand      `json:"by,omitempty"`
	To Position  `json:"to"`
	At time.Time `json:"at"`
}

// ClosedByAPerson reports whether one has closed it after some date. Its gateway then trips it for no order that began by then.
func (b *Breaker) ClosedByAPerson(after time.Time) bool {
	m := b.Mover
	return m != nil && m.To == Closed && (m.By == ByName || m.By == ByOther) && m.At.After(after)
}

// ClosedUnseen reports whether it was last seen closed, and its gateway cannot say by whom.
func (b *Breaker) ClosedUnseen() bool {
	return b.Mover != nil && b.Mover.To == Closed && b.Mover.By == ""
}

// OpenedBy reports whether it was last seen open, by some hand.
func (b *Breaker) OpenedBy(hand Hand) bool {
	return b.Mover != nil && b.Mover.To == Open && b.Mover.By == hand
}

// PartIn returns the breaker's part in the order of a slot, or nil if the report shows none.
func (b *Breaker) PartIn(authority string, slot uint64) *Order {
	parts := b.ByHand
	if b.Order != nil {
		parts = append([]Order{*b.Order}, parts...)
	}
	for _, part := range parts {
		if part.Authority == authority && part.Slot == slot {
			return &part
		}
	}
	return nil
}

// Order is a saved tally's part in one breaker.
type Order struct {
	Authority string   `json:"authority"`
	Slot      uint64   `json:"slot"`
	ID        string   `json:"id"`
	Wants     Position `json:"wants"`
	Stage     Stage    `json:"stage"`
	// Before and MWBefore are the readings when the order reached the gateway, if it still knows them.
	Before   Position `json:"before"`
	MWBefore *float64 `json:"mwBefore,omitempty"`
	// Took is when the breaker was first seen as the order wants it. Undone is set if it has read otherwise since.
	Took   time.Time `json:"took,omitzero"`
	Undone bool      `json:"undone,omitempty"`
	// Waits is set while a step is in force, and its command waits for the voters' word or behind other commands.
	Waits bool `json:"waits,omitempty"`
	// PutsBack is set if it opens what a shed has closed, as a reserve's restore does.
	PutsBack bool `json:"putsBack,omitempty"`
	// Reserve is set if it switches a reserve feeder.
	Reserve bool `json:"reserve,omitempty"`
	// CameBack is set if its close has left, and the breaker has moved and is open again.
	CameBack bool `json:"cameBack,omitempty"`
}

type message struct {
	Kind string `json:"report"`
	*Report
}

// Encode returns the payload of a message. It fails for a number that is not finite.
func (r *Report) Encode() ([]byte, error) { return json.Marshal(message{kind, r}) }

// Decode reads a message's payload.
func Decode(payload []byte) (*Report, error) {
	m := message{Report: new(Report)}
	if err := json.Unmarshal(payload, &m); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrNoReport, err)
	}
	if m.Kind != kind {
		return nil, ErrNoReport
	}
	return m.Report, nil
}
