package core

import "time"

// Alarm is one timer for many deadlines. It rings once, at the earliest that it has been given;
// whoever it calls then gives it the deadlines that remain.
type Alarm struct {
	env   *Env
	ring  func()
	timer Timer
	due   time.Duration
}

// NewAlarm returns an alarm that is not set.
func NewAlarm(env *Env, ring func()) *Alarm {
	a := &Alarm{env: env}
	a.ring = func() {
		a.timer = nil
		ring()
	}
	return a
}

// By makes the alarm ring no later than due, on Loop.Now's clock.
func (a *Alarm) By(due time.Duration) {
	if a.timer != nil && a.due <= due {
		return
	}
	a.Stop()
	a.due, a.timer = due, a.env.After(max(due-a.env.Now(), 0), a.ring)
}

// Stop drops all deadlines.
func (a *Alarm) Stop() {
	if a.timer != nil {
		a.timer.Stop()
		a.timer = nil
	}
}
