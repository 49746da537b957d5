package switchgear

import (
	"slices"
	"time"
)

// Trips is what is known of the trips that dispatchers' steps have ordered for a breaker. The zero value knows nothing.
type Trips struct {
	// Spent is set if none has left since the breaker last read closed.
	Spent bool `json:"spent,omitempty"`
	// Newest is the date of the last step for which that holds. An earlier process may have carried out a later one.
	Newest time.Time `json:"newest,omitzero"`

	// sent is when the last one left.
	sent time.Time
}

func (t *Task) stepTrips() bool { return t != nil && t.Step && t.Kind == Shed }

func (o *Output) followTrips(v View) {
	trips := &o.Trips
	for _, t := range o.Tasks {
		if t.stepTrips() && t.sent.After(trips.sent) {
			trips.Spent, trips.sent = false, t.sent
		}
		if t.stepTrips() && t.Opened.After(trips.Newest) {
			trips.Spent, trips.Newest = trips.Spent && !old(t, v), t.Opened
		}
	}
	switch r := o.Steady(v.Position, v.Now); {
	case v.Standby, o.Sense != Contact, o.mayShowTrip(r, v.Now):
		trips.Spent = false
	case r.Known && r.Level == Closed: // The last process's trip may be on its way too.
		trips.Spent = trips.Spent || o.moving == nil && v.Now.Sub(v.Since) >= o.Within
	}
}

// mayShowTrip allows for a contact that is slower than the file says.
func (o *Output) mayShowTrip(r Reading, now time.Time) bool {
	return r.Known && r.Level == Open && now.Sub(o.Trips.sent) < BlindFor
}

func (o *Output) tripsSpent() bool {
	leaving := o.command.stepTrips() && !o.left.IsZero()
	return o.Trips.Spent && !leaving && !slices.ContainsFunc(o.Tasks, func(t *Task) bool { return t.stepTrips() && t.sent.After(o.Trips.sent) })
}

func (o *Output) stepMayTrip(t *Task) bool { return t.stepTrips() && !t.Over && !o.overtaken(t) }

// Untripped reports whether it is known that no step's trip has opened the breaker, wherever that stands.
func (o *Output) Untripped(r Reading, now time.Time) bool {
	return o.tripsSpent() && !o.mayShowTrip(r, now)
}

// FreeOfSteps reports whether no known step has the breaker off, or can still trip it.
func (o *Output) FreeOfSteps(r Reading, now time.Time) bool {
	return o.Untripped(r, now) && !slices.ContainsFunc(o.Tasks, o.stepMayTrip) && (r.Known && r.Level == Closed || o.StepHold() == nil)
}

// TripsToStore returns what a later process may rely on. No trip waits long for the disk, so one that is due may leave before a crash.
func (o *Output) TripsToStore(stopping bool) Trips {
	due := slices.ContainsFunc(o.Tasks, func(t *Task) bool { return t.Stage != Done && o.stepMayTrip(t) })
	return Trips{Spent: o.tripsSpent() && (stopping || !due), Newest: o.Trips.Newest}
}
