// Package follow gives each follower every outcome once, on any host, or an error that names the slots which it may have missed.
// All that is known of a follower is in its cursor, so nothing is queued for one that is slow or away.
package follow

import (
	"errors"
	"fmt"

	"github.com/quarantine-mesh/qmesh/internal/format/interval"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
)

// Follower is one follow. Its owner fills in the exported fields before Attach.
type Follower struct {
	Request
	// Deliver must not block. It returns false if the follower is too far behind to take more.
	Deliver func(*Events) bool
	// End is called once, with ErrResume, a *Refusal or a *Gap, unless the follower detaches first.
	End func(error)

	attached bool
	cursor   cursor
	// warming is set while what it has missed is being read beside the loop.
	warming bool
	// awaitsDepartures is set if this host has yet to read which authorities its agent has left.
	awaitsDepartures bool
}

// Request says who follows what, and from where.
type Request struct {
	// Agent is the follower, if IsAgent is set. Only an agent is shown motions.
	Agent   manifest.AgentID
	IsAgent bool
	// Authorities is empty for all in which the follower takes part. Cursor is empty for the present.
	Authorities              []string
	Cursor                   string
	Motions, Results, Alarms bool
}

// Events is one batch, and the cursor that lies behind it. All followers share what it points to.
type Events struct {
	Motions []*tally.Motion
	Results []*round.Result
	Alarms  []Alarm
	Cursor  string
}

// ErrResume ends a follow that is to be made again from its last cursor.
var ErrResume = errors.New("follow again from the last cursor")

// Refusal ends a follow that cannot begin.
type Refusal struct {
	Kind   RefusalKind
	Reason string
}

// RefusalKind says what the follower can do.
type RefusalKind int

const (
	// Invalid is a request that no host would take.
	Invalid RefusalKind = iota
	// Unknown names an authority that the manifest lacks.
	Unknown
	// Behind means that this host lacks a manifest which the cursor has met. Another host, or a later try, may do.
	Behind
)

func (r *Refusal) Error() string { return r.Reason }

func refuse(kind RefusalKind, format string, args ...any) error {
	return &Refusal{kind, fmt.Sprintf(format, args...)}
}

// Gap ends a follow that cannot be given every outcome.
type Gap struct {
	Authority string
	// Slots holds all whose outcomes may have been missed, and Past is a cursor that goes on without them.
	Slots     interval.Span
	Why, Past string
}

func (g *Gap) Error() string {
	return fmt.Sprintf("outcomes of %q in slots %d to %d may have been missed: %s. To go on without them, follow from the cursor %s", g.Authority, g.Slots.From, g.Slots.Below-1, g.Why, g.Past)
}

// byDefault reports whether a follower leaves it to the manifest which authorities it follows.
func (who *Follower) byDefault() bool {
	return len(who.Authorities) == 0 && (who.Motions || who.Results)
}
