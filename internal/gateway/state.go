package gateway

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/daemon/durable"
	"github.com/quarantine-mesh/qmesh/internal/format/force"
	"github.com/quarantine-mesh/qmesh/internal/format/step"
	"github.com/quarantine-mesh/qmesh/internal/gateway/switchgear"
)

const (
	stateFile = "switching.state"
	// permitsFile is a stamp that changes whenever a permit ends unused. A state with another one is a copy, or out of date.
	permitsFile = "permits"
	// stateFormat is the file's layout. The earlier ones are in events.json.
	stateFormat durable.Format = "qmesh gateway state 5"
)

// state is what the gateway remembers across restarts. If it is lost or old, no breaker has a permit, and orders in force are tripped again.
type state struct {
	// Agent is the gateway's name, as its host first gave it for Caller.
	Agent  string `json:"agent,omitempty"`
	Caller string `json:"caller,omitempty"`
	// Boot names the run of the machine from whose start the permits count their time.
	Boot string `json:"boot,omitempty"`
	// Booted is the date of that start, by the clock as it last stood.
	Booted time.Time `json:"booted,omitzero"`
	// Sagging names the questions whose meters have shown a sag of late.
	Sagging []string `json:"sagging,omitempty"`
	// Stamp is that of the start whose process wrote this.
	Stamp string `json:"stamp,omitempty"`
	// Permits is the stamp under which its breakers' permits hold.
	Permits string `json:"permits,omitempty"`
	// Orders is sorted from the oldest to the newest.
	Orders  []*order `json:"orders"`
	Outputs []stored `json:"outputs"`
	// Counts holds the feeders that count against a limit in each authority.
	Counts map[string]step.Count `json:"counts,omitempty"`
	// Boards holds each authority's directives, as they were under the stamp Directives.
	Boards     map[string]keptBoard `json:"boards,omitempty"`
	Directives string               `json:"directives,omitempty"`
}

// stored is what is kept of an output.
type stored struct {
	Name string `json:"name"`
	// Cell is where its first command goes, and Wiring describes all that it is read and switched by.
	Cell   string `json:"cell"`
	Wiring string `json:"wiring"`
	// Inputs describes the points that it is watched by, with their devices. Format 5 may lack it.
	Inputs string             `json:"inputs,omitempty"`
	Permit *switchgear.Permit `json:"permit,omitempty"`
	Given  *float64           `json:"given,omitempty"`
	Mover  *switchgear.Mover  `json:"mover,omitempty"`
	// Guarded is set if the file named all that guards its close. Version 6 never set it.
	Guarded bool `json:"guarded,omitempty"`
	// Recorded is zero unless the gateway wrote this as it stopped.
	Recorded time.Time `json:"recorded,omitzero"`
	// Trips says whether a step may have opened it.
	Trips switchgear.Trips `json:"trips,omitzero"`
	// Tasks holds those that have begun, by their orders' keys.
	Tasks map[string]*switchgear.Task `json:"tasks,omitempty"`
}

func (c meshConfig) statePath() string {
	if c.WatchOnly {
		return filepath.Join(c.State, watchFile)
	}
	return filepath.Join(c.State, stateFile)
}

func keyOf(o *switchgear.Order) string { return fmt.Sprint(o.Slot, " ", o.Authority) }

func (o *output) wiring() string {
	var parts []any
	for _, c := range o.commands() {
		parts = append(parts, c.Cells, c.value)
	}
	if o.position != nil {
		parts = append(parts, o.position.place.Device, o.position.place.At, o.position.place.Key)
	}
	return fmt.Sprint(parts)
}

// inputs describes all that decides what an output's contact, counter and lockout read.
func (g *Gateway) inputs(o *output, operations, lockout *point) string {
	parts := []any{g.config.Breakers[o.name].Position, o.scale, o.sign}
	for _, p := range []*point{o.position, operations, lockout} {
		if p == nil {
			parts = append(parts, nil)
			continue
		}
		d := g.config.Devices[p.place.Device]
		parts = append(parts, p.place, p.scale, d.Protocol, d.Address, d.LowWordFirst, valueOf(d.Unit), valueOf(d.Outstation))
	}
	return fmt.Sprint(parts)
}

func valueOf[T any](setting *T) any {
	if setting == nil {
		return nil
	}
	return *setting
}

// stampPermits outdates the earlier states if a permit has been forfeited. Even on a full disk, the attempt changes the stamp.
func (g *Gateway) stampPermits() {
	due := false
	g.locked(func() {
		for _, o := range g.outputs {
			due, o.Forfeited = due || o.Forfeited || (o.Permit != nil && g.state.Permits == ""), false
		}
	})
	if due {
		stamp := writeStamp(filepath.Join(g.mesh.State, permitsFile))
		g.locked(func() { g.state.Permits = stamp })
	}
}

// snapshot returns the state file as it should be now.
func (g *Gateway) snapshot(stopping bool) ([]byte, error) {
	g.stampPermits()
	g.stampBoards()
	g.mu.Lock()
	defer g.mu.Unlock()
	s := g.state
	s.Counts, s.Boards = map[string]step.Count{}, map[string]keptBoard{}
	for authority, f := range g.feeders {
		s.Counts[authority], s.Boards[authority] = f.ledger.Count, f.keptBoard
	}
	for _, name := range slices.Sorted(maps.Keys(g.questions)) {
		if q := g.questions[name]; q.shedsLoad() && q.meter.Sagged() {
			s.Sagging = append(s.Sagging, name)
		}
	}
	for _, o := range g.outputs {
		kept := stored{
			Name: o.name, Cell: o.commands()[0].Cells[0], Wiring: o.wiring(), Inputs: g.inputs(o, o.operations, o.lockout),
			Guarded: o.Missing == switchgear.Missing{}, Permit: o.Permit, Given: o.Given, Mover: o.Mover, Tasks: map[string]*switchgear.Task{},
		}
		for _, t := range o.Tasks {
			if t.Stage != switchgear.Due {
				kept.Tasks[keyOf(t.Order)] = t
			}
		}
		if stopping {
			kept.Recorded, kept.Permit = g.recordedSince(o), o.Permit.AtStop()
		}
		kept.Trips = o.TripsToStore(stopping)
		s.Outputs = append(s.Outputs, kept)
	}
	return stateFormat.Seal(s)
}

// loadState takes up what the last process left. A file that cannot be read counts as lost, so that it stops no shed.
func (g *Gateway) loadState() {
	var s state
	err := stateFormat.Read(g.disk.file.Path, &s)
	carried := errors.Is(err, fs.ErrNotExist)
	if g.disk.file.Unusable = err != nil && !carried; carried {
		s, err = g.carryOver()
		g.disk.note(oldStateFile, err)
	}
	if err != nil {
		s = state{}
		g.log.Error("the state cannot be read, so no breaker has a permit", "folder", g.mesh.State, "error", err)
	}
	g.stateIsNew = err != nil || carried
	lastStamp, stamp := g.renewStamp()
	permits, directed := stampOf(filepath.Join(g.mesh.State, permitsFile)), stampOf(filepath.Join(g.mesh.State, boardsFile))
	g.mu.Lock()
	defer g.mu.Unlock()
	g.state = state{Caller: g.caller, Boot: g.machine.boot(), Stamp: stamp, Permits: permits, Directives: directed}
	g.resumeBoards(s)
	permitsHold := s.Boot != "" && s.Boot == g.state.Boot && permits != "" && s.Permits == permits
	isLast := stamp != "" && s.Stamp == lastStamp && (s.Boot == g.state.Boot || carried)
	if s.Boot == g.state.Boot {
		g.state.Booted = s.Booted
	}
	if s.Caller == g.caller {
		g.state.Agent = s.Agent
	}
	for authority, f := range g.feeders {
		f.ledger.Count = s.Counts[authority]
	}
	for _, o := range s.Orders {
		if o != nil {
			g.add(o)
		}
	}
	for _, o := range g.outputs {
		// An edit of the file may have changed its name or its address.
		at := slices.IndexFunc(s.Outputs, func(kept stored) bool { return kept.Cell == o.commands()[0].Cells[0] })
		if at < 0 {
			at = slices.IndexFunc(s.Outputs, func(kept stored) bool { return kept.Name == o.name })
		}
		if at >= 0 {
			kept := s.Outputs[at]
			// To add a counter or a lockout is no edit of what the permit rests on.
			had := func(operations *point) bool {
				return kept.Inputs == g.inputs(o, operations, o.lockout) || kept.Inputs == g.inputs(o, operations, nil)
			}
			unedited := kept.Wiring == o.wiring() && (kept.Inputs == "" || had(o.operations) || had(nil))
			if o.resume(kept, unedited && (permitsHold || o.Level)); o.Permit != nil && !kept.Guarded && had(nil) {
				o.Permit.CarryUncounted()
			}
			if m := kept.Mover; unedited {
				o.Mover = m
			} else if m != nil && m.Level == switchgear.Closed { // A person's close still stands, and a shed's is opened by no restore.
				o.Mover, m.Doubted = m, true
			}
			if s.Boot != g.state.Boot {
				o.Mover.Reboot()
			}
		}
		if at >= 0 && isLast && o.mayBeAPulse() {
			o.Recorded = s.Outputs[at].Recorded
		}
		o.since, o.PastUnread = g.started, g.needsPast()
	}
	g.noteKept()
	for _, q := range g.questions {
		if g.resumeWatch(q); slices.Contains(s.Sagging, q.name) {
			q.meter.Inherit(g.started)
		}
	}
}

// endPermits follows the loss of an authority's record of orders, without which one that has ended a permit may stay unknown.
func (g *Gateway) endPermits(lost error) {
	g.log.Error("the record of orders cannot be used, so no breaker has a permit", "error", lost)
	g.locked(func() {
		for _, o := range g.outputs {
			o.Permit = nil
		}
	})
}

func (o *output) resume(kept stored, permitHolds bool) {
	if o.Given = kept.Given; permitHolds {
		o.Permit = kept.Permit
	}
	o.Trips = kept.Trips
	for _, t := range o.Tasks {
		if was := kept.Tasks[keyOf(t.Order)]; was != nil && was.Kind == t.Kind && was.To == t.To {
			t.Stage, t.Lowered, t.Accepted, t.Undone, t.LockedOut, t.Trouble = was.Stage, was.Lowered, was.Accepted, was.Undone, was.LockedOut, was.Trouble
			t.Leaving = was.Leaving
		}
	}
}

// noteAgent keeps the gateway's name for good, so that a host which is taken over later cannot pass it another's order by hand.
func (g *Gateway) noteAgent(name string) {
	g.locked(func() {
		if g.state.Agent == "" && name != "" {
			if g.state.Agent = name; g.standsBy() {
				g.stepBack()
			}
			for _, s := range g.sources {
				s.NameAgent(g.trustedName())
			}
			g.enterSteps()
		}
	})
}

// trustedName is the closer's. A file that has none takes only closes by name, and those go by the name that the gateway has stored.
func (g *Gateway) trustedName() string { return cmp.Or(g.mesh.Closer, g.state.Agent) }

// start sets the moment from which the gateway answers for its outputs.
func (g *Gateway) start() {
	g.started = time.Now()
	g.clock = force.NewClock(g.now, g.hostTime)
	for _, p := range g.points {
		p.sight.good.Taken = g.started
	}
	g.loadState()
}
