package mailbox

import "time"

// One message with little time to live keeps each hold to one of holdsPerLifetime, for shortestFor.
const holdsPerLifetime, shortestFor = 24, 10 * time.Second

// shortest is the least time to live among a host's recent messages.
type shortest struct{ lifetime, until time.Duration }

func (s *shortest) note(lifetime, now time.Duration) {
	if lifetime <= s.lifetime || now >= s.until {
		*s = shortest{lifetime, now + shortestFor}
	}
}

// hold is how much longer a host that is short of time gathers messages. The most urgent sets the pace for all.
// None is refused for this: if the host cannot carry them even so, their credit runs out.
func (m *Mailbox) hold() time.Duration {
	hold := m.env.MailHold()
	if hold > 0 && m.env.Now() < m.shortest.until {
		return min(hold, m.shortest.lifetime/holdsPerLifetime)
	}
	return hold
}
