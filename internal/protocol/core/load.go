package core

import "time"

// Load says how much time the processors leave beside the rounds. It goes by how the last rounds went, since timers ring late in any
// burst of work. Only package budget sets it, and the cores of voting choose their modes by it alone.
type Load int

const (
	// Calm hosts take a late reply for a lost one.
	Calm Load = iota
	// Strained hosts have slow rounds on busy processors. Others may have no time to spare, and floods would make them later.
	Strained
	// Short hosts leave rounds out, or have done so of late. Work that can wait should wait.
	Short
)

// LoadUntil holds when each level of load ends.
type LoadUntil [Short + 1]time.Duration

// Load returns the highest level that has not ended.
func (e *Env) Load() Load {
	load := Short
	for now := e.Now(); load > Calm && now >= e.LoadUntil[load]; {
		load--
	}
	return load
}

// ShortOfCPU reports whether the load is Short.
func (e *Env) ShortOfCPU() bool { return e.Load() == Short }
