package grid

import (
	"math"
	"sync"
	"time"
)

const (
	nominalHertz = 50.0
	// The frequency settles hertzPerMW lower for each MW that is lacking, with the time constant inertia.
	hertzPerMW = 0.02
	inertia    = 500 * time.Millisecond
	feederMW   = 10
	lostMW     = 40
)

// power is the grid itself.
type power struct {
	mu sync.Mutex
	// The frequency was hertz at the time since, and lackingMW has not changed since then.
	hertz, lackingMW float64
	since            time.Time
	// commands counts each substation's commands to open its breaker.
	commands [len(substations)]int
}

func (p *power) frequency() float64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.advance()
}

func (p *power) advance() float64 {
	settled := nominalHertz - p.lackingMW*hertzPerMW
	p.hertz = settled + (p.hertz-settled)*math.Exp(-time.Since(p.since).Seconds()/inertia.Seconds())
	p.since = time.Now()
	return p.hertz
}

func (p *power) loseGenerator() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.advance()
	p.lackingMW += lostMW
}

func (p *power) openBreaker(substation int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.advance()
	if p.commands[substation] == 0 {
		p.lackingMW -= feederMW
	}
	p.commands[substation]++
}

func (p *power) commandsSoFar() [len(substations)]int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.commands
}
