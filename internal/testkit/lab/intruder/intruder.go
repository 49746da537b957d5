// Package intruder is a compromised host: a real node with real keys and the
// real formats, whose seams an attacker holds. Only the lab and tests link it.
package intruder

import (
	"slices"
	"sync"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
)

// Attack is one of a scenario's attacks, as one host is told of it.
type Attack struct {
	Do string
	// Share is the part of its packets or blocks that the attack touches.
	Share float64
	// Only is as in scenario.Event.
	Only string
	// By is the delay of delay-relay, and the time between two colluders of expose-self.
	By time.Duration
	// Colluders lists all hosts compromised so far.
	Colluders []int
}

// Act is an attack's first act that owes a proof.
type Act struct {
	Do string
	// At is the real time. A Foothold, which may be simulated, leaves it zero.
	At time.Time
	// Shown lists the hosts that got the bad frame or the conflicting statements, if known.
	Shown []int
}

// Intruder holds a host's process, through all its incarnations. It is safe for concurrent use.
type Intruder struct {
	report func(Act)

	mu      sync.Mutex
	attacks []Attack
	// do runs a function on the present incarnation's loop. It is nil before the first.
	do func(func(*Foothold))
}

// New returns an intruder that behaves honestly until Start. It calls report on the host's loop.
func New(report func(Act)) *Intruder { return &Intruder{report: report} }

// Build is the host.Options.Build of a host that has the intruder in it.
func (i *Intruder) Build(env *core.Env, post func(func())) *node.Node {
	foothold := Enter(env, func(act Act) {
		act.At = time.Now()
		i.report(act)
	})
	i.mu.Lock()
	defer i.mu.Unlock()
	i.do = func(f func(*Foothold)) { post(func() { f(foothold) }) }
	for _, attack := range i.attacks {
		i.start(attack)
	}
	return foothold.Node
}

// Start begins an attack, in place of any other of its kind.
func (i *Intruder) Start(attack Attack) error {
	if err := known(attack.Do); err != nil {
		return err
	}
	i.Stop(attack.Do)
	i.mu.Lock()
	defer i.mu.Unlock()
	i.attacks = append(i.attacks, attack)
	if i.do != nil {
		i.start(attack)
	}
	return nil
}

func (i *Intruder) start(attack Attack) {
	i.do(func(f *Foothold) { _ = f.Start(attack) }) // Its one error has been ruled out.
}

// Stop ends an attack, if it is running.
func (i *Intruder) Stop(do string) {
	i.mu.Lock()
	defer i.mu.Unlock()
	i.attacks = slices.DeleteFunc(i.attacks, func(a Attack) bool { return a.Do == do })
	if i.do != nil {
		i.do(func(f *Foothold) { f.Stop(do) })
	}
}
