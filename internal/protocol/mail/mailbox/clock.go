package mailbox

import (
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/pace"
)

// clock runs a job for all the work that has come up, and then rests for longer the more there was.
// In the last third of a rest the job runs with any other event, so on a busy host it seldom costs
// a wake-up of its own.
type clock struct {
	env     *core.Env
	longest time.Duration
	hold    func() time.Duration
	job     func()
	alarm   *core.Alarm

	wanted     bool
	items      int
	ready, due time.Duration
}

func newClock(m *Mailbox, longest time.Duration, job func()) *clock {
	env := m.env
	c := &clock{env: env, longest: longest, hold: m.hold, job: job}
	c.alarm = core.NewAlarm(env, c.run)
	env.Idle.Watch(func() {
		if c.wanted && env.Now() >= c.ready {
			c.run()
		}
	})
	return c
}

func (c *clock) run() {
	now, rest := c.env.Now(), pace.Pause(c.items, c.longest+c.hold())
	c.alarm.Stop()
	c.wanted, c.items, c.ready, c.due = false, 0, now+rest*2/3, now+rest
	c.job()
}

// soon asks for a run, on account of some items of work.
func (c *clock) soon(items int) {
	c.wanted = true
	c.items += items
	c.alarm.By(c.due)
}

// notBefore asks for a run once the clock has rested and a time has come.
func (c *clock) notBefore(at time.Duration) {
	c.ready, c.due = max(c.ready, at), max(c.due, at)
	c.soon(0)
}

// now has a run that is wanted happen after this batch of events, rested or not.
func (c *clock) now() { c.ready = 0 }

// after asks for a run within d, rested or not.
func (c *clock) after(d time.Duration) { c.alarm.By(c.env.Now() + d) }
