package hostproc

import (
	"maps"
	"slices"
	"sync"

	"github.com/quarantine-mesh/qmesh/internal/daemon/host"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/intruder"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/scenario"
)

// Attacker keeps a host's intruder in step with the lab's State.
type Attacker struct {
	intruder  *intruder.Intruder
	running   map[scenario.Action]Attack
	colluders int
	// events maps each kind of attack to its latest event. The host's loop reads it.
	events sync.Map
}

// NewAttacker returns one that calls report with each offence.
func NewAttacker(report func(Report)) *Attacker {
	a := &Attacker{running: map[scenario.Action]Attack{}}
	a.intruder = intruder.New(func(act intruder.Act) {
		if event, ok := a.events.Load(act.Do); ok {
			report(Report{Offence: &Offence{Event: event.(int), At: act.At, Shown: act.Shown}})
		}
	})
	return a
}

// Arm puts the intruder into a host that is about to start in this state.
func (a *Attacker) Arm(options *host.Options, first State) {
	options.Build = a.intruder.Build
	if build := options.Build; first.TwoFaced() {
		options.Build = func(env *core.Env, post func(func())) *node.Node {
			intruder.Persist(env)
			return build(env, post)
		}
	}
}

// Enter starts and stops attacks to match a state.
func (a *Attacker) Enter(state State) error {
	wanted := map[scenario.Action]Attack{} // Of two events of one kind, the later holds.
	for _, attack := range state.Attacks {
		wanted[attack.Event.Do] = attack
	}
	delete(wanted, scenario.TwoFaced) // That takes a second process, which the lab starts.
	for _, do := range slices.Sorted(maps.Keys(a.running)) {
		if _, ok := wanted[do]; !ok {
			a.intruder.Stop(string(do))
		}
	}
	for _, attack := range state.Attacks {
		e := attack.Event
		was, running := a.running[e.Do]
		if now, ok := wanted[e.Do]; !ok || now.Index != attack.Index || running && was.Index == now.Index && a.colluders == len(state.Colluders) {
			continue
		}
		a.events.Store(string(e.Do), attack.Index)
		if err := a.intruder.Start(intruder.Attack{Do: string(e.Do), Share: e.Share, Only: e.Only, By: e.By, Colluders: state.Colluders}); err != nil {
			return err
		}
	}
	a.running, a.colluders = wanted, len(state.Colluders)
	return nil
}

// TwoFaced reports whether the host is to run as two restarts of itself at once.
func (s State) TwoFaced() bool {
	return slices.ContainsFunc(s.Attacks, func(a Attack) bool { return a.Event.Do == scenario.TwoFaced })
}
