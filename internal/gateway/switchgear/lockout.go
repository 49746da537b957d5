package switchgear

import (
	"cmp"
	"time"
)

// Lockout is what this process has seen of an output's lockout.
type Lockout struct {
	// Set is when it may last have been set, and Read when it last gave a valid reading. Either may be zero.
	Set, Read time.Time
}

// followLockout keeps in the permit what a later process must know of the lockout.
func (o *Output) followLockout(v View) {
	p := o.Permit
	if set := v.Up - v.Now.Sub(v.Lockout.Set); !v.Lockout.Set.IsZero() && set-p.LockedOut >= seenEvery {
		p.LockedOut, o.Forfeited = set, o.Forfeited || set-p.LockedOut > BlindFor
	}
	last := cmp.Or(p.lockoutWatched, p.LockoutRead, p.Seen)
	if last > v.Up { // A level's permit outlasts a boot.
		last = -BlindFor
	}
	read := max(last, v.Up-max(0, v.Now.Sub(v.Lockout.Read)))
	if p.lockoutWatched = read; read-last > BlindFor {
		p.Unread = read
	}
	if read-p.LockoutRead >= seenEvery {
		p.LockoutRead = read
	}
}

// LockedOutSince reports whether a process before this one may have seen the lockout set after a moment.
func (o *Output) LockedOutSince(moment time.Time, v View) bool {
	p := o.Permit
	if p == nil || p.LockedOut == 0 || moment.After(v.Since) {
		return false
	}
	return v.Now.Add(p.LockedOut + seenEvery + BlindFor - v.Up).After(moment)
}

// UnreadSince reports whether a long gap in the lockout's readings has reached past a moment. A restart may be a part of it.
func (o *Output) UnreadSince(moment time.Time, v View) bool {
	p := o.Permit
	if p == nil || v.Lockout == nil {
		return false
	}
	end := p.Unread
	if v.Up-p.lockoutWatched > BlindFor {
		end = v.Up
	}
	return end != 0 && v.Now.Add(end-v.Up).After(moment)
}

// ChosenAt returns the moment since which a close needs its lockout to have been seen clear. For a restore that is when a person
// gave its order, or else when the output was shed. A step may renew an order that is much older, and nobody gives that of gateways.
func (o *Output) ChosenAt(t *Task, c Clocks) time.Time {
	opened := c.OpenedAt(t.Order)
	if t.Kind != Restore || t.InPerson() || o.Permit == nil {
		return opened
	}
	shed := t.Opened.Sub(o.Permit.Shed)
	if tripped := o.Permit.Tripped; tripped > 0 && tripped <= c.Up { // The dates fall short if the clocks have been set back between them.
		shed = max(shed, c.Up-tripped-c.Now.Sub(opened))
	}
	return opened.Add(-max(0, min(t.Opened.Sub(t.Began), shed)))
}
