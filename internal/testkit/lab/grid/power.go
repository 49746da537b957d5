package grid

import (
	"math"
	"sync"
	"time"
)

const (
	nominalHertz = 50.0
	// The frequency settles hertzPerMW lower for each MW that is lacking, with the time constant inertia. The governors take up any surplus.
	hertzPerMW = 0.02
	inertia    = 500 * time.Millisecond
	feederMW   = 10
)

// power is the grid itself.
type power struct {
	mu sync.Mutex
	// The frequency was hertz at the time since, and lackingMW has not changed since then.
	hertz, lackingMW float64
	since            time.Time
	breakers         [len(substations)]breaker
}

// breaker is a feeder's, with the commands that it has had.
type breaker struct {
	open          bool
	opens, closes int
}

func (p *power) frequency() float64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.advance()
}

func (p *power) advance() float64 {
	settled := nominalHertz - max(p.lackingMW, 0)*hertzPerMW
	p.hertz = settled + (p.hertz-settled)*math.Exp(-time.Since(p.since).Seconds()/inertia.Seconds())
	p.since = time.Now()
	return p.hertz
}

func (p *power) generate(moreMW float64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.advance()
	p.lackingMW -= moreMW
}

func (p *power) command(substation int, open bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.advance()
	b, relief := &p.breakers[substation], float64(feederMW)
	if open {
		b.opens++
	} else {
		b.closes, relief = b.closes+1, -feederMW
	}
	if b.open != open {
		b.open, p.lackingMW = open, p.lackingMW-relief
	}
}

func (p *power) breakersNow() [len(substations)]breaker {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.breakers
}

func (p *power) shedMW() (shed int) {
	for _, b := range p.breakersNow() {
		if b.open {
			shed += feederMW
		}
	}
	return shed
}
