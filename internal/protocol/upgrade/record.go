// Package upgrade decides which release a host runs. A manifest names two releases and a time. The running host's
// [Pilot] finds the moment, and judges whether the new release works. Between two processes, [Record.Launch] decides.
// docs/upgrading.md describes the rules, and spec/releases.md what no later release may change.
package upgrade

import (
	"fmt"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
)

const (
	// maxStarts is how often in a row a build may end by itself before it has run for steadyAfter.
	maxStarts = 3
	// maxTries is how often a host takes up one switch's new release. It bounds what a lying neighbour can cost it.
	maxTries = 3
)

// Stage is how far a host has come with a switch. The numbers are frozen.
type Stage uint8

const (
	// Waiting hosts run the old release, and their clocks have not reached the time.
	Waiting Stage = iota
	// Due hosts still run the old one, and their clocks have.
	Due
	// Trying hosts run the new release, and have not seen the mesh work on it.
	Trying
	// Settled hosts have.
	Settled
	// WentBack hosts have tried it, and run the old one again.
	WentBack
)

// OnNew reports whether a host at this stage runs the release that the switch leads to.
func (s Stage) OnNew() bool { return s == Trying || s == Settled }

// Record is what a host hands from one process to the next. If it is lost, the host begins the switch again, and its neighbours lead it.
type Record struct {
	manifest.Notice
	Stage Stage
	// Tries counts the times that it has taken up the new release, until that is proven.
	// Starts counts the processes since one that left in good order or ran steadily, but for those that were told to stop.
	Tries, Starts int
	// Why is the reason for which it went back.
	Why string
	// Stays is set if the switch undoes one that this host gave up, or never made. It runs To throughout.
	Stays bool
}

// Learn takes a checked notice, and reports whether it names another switch.
func (r *Record) Learn(n manifest.Notice) bool {
	if n.Network == r.Network && (n.Number < r.Number || n.Switch.ID() == r.Switch.ID()) {
		return false
	}
	*r = Record{Notice: n, Stays: n.Switch.Undoes(&r.Switch) && r.Wanted().Same(&n.Switch.To)}
	if !n.Switch.Moves() {
		r.Stage = Settled
	}
	return true
}

// Wanted returns the release of the host's stage.
func (r *Record) Wanted() *manifest.Release {
	if r.Stage.OnNew() || r.Stays {
		return &r.Switch.To
	}
	return &r.Switch.From
}

// CanGoBack reports whether the host is on a new release, and has an old one that could still read its disk.
func (r *Record) CanGoBack() bool { return r.Stage.OnNew() && r.Switch.CanGoBack() && !r.Stays }

// Awaits reports whether the host has yet to make its first try at the new release.
func (r *Record) Awaits() bool { return r.Stage <= Due && r.Switch.Moves() && r.mayTry() && !r.Stays }

// Stranded reports whether the host is held to a release that keeps ending, or that it has never seen work.
func (r *Record) Stranded() bool {
	return r.Starts >= maxStarts || (r.Stage == Trying && !r.Switch.CanGoBack() && !r.Stays)
}

// Excuse takes back the count of a process that has ended through no fault of its build.
func (r *Record) Excuse() { r.Starts = max(0, r.Starts-1) }

// Hung notes that the last process never started, which counts as all the deaths that a build is allowed.
func (r *Record) Hung(why string) {
	r.Starts = maxStarts
	r.GoBack(why)
}

// GoBack gives up the new release, if it can.
func (r *Record) GoBack(why string) {
	if r.CanGoBack() {
		r.Stage, r.Starts, r.Why = WentBack, 0, why
	}
}

func (r *Record) mayTry() bool { return !r.Stage.OnNew() && r.Tries < maxTries }

// proven reports whether the host has run the new release for so long that no other host's trouble speaks against it.
func (r *Record) proven() bool { return r.Stage == Settled && r.Tries == 0 }

func (r *Record) try() { r.Stage, r.Tries, r.Starts = Trying, r.Tries+1, 0 }

// Launch returns the release to start now, or nil if the machine has none that it may. has says whether it holds a release's true binary.
func (r *Record) Launch(now time.Time, has func(*manifest.Release) bool) *manifest.Release {
	s := &r.Switch
	if !s.Named() {
		return nil
	}
	switch keepsDying := r.Starts >= maxStarts; {
	case keepsDying && r.Stage.OnNew():
		r.GoBack(fmt.Sprintf("it ended %d times in a row, soon after its start", maxStarts))
	case keepsDying && (r.Stage == WentBack || !now.Before(s.At)) && has(&s.To): // A build that does not run hears no neighbour.
		r.try()
		r.Tries = 0 // What ends the old build too was no fault of the new one.
	}
	r.Starts++
	if r.Stage.OnNew() && s.Moves() && !has(&s.To) {
		r.Stage = Due
	}
	switch {
	case has(r.Wanted()):
		return r.Wanted()
	case s.CanGoBack() && has(&s.To): // A machine that was set up with the new release alone.
		return &s.To
	}
	return nil
}
