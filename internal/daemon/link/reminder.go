package link

// maxReminder bounds the one that a hello carries.
const maxReminder = 256

// noteReminder leaves a neighbour's reminder where greetings, which run beside the loop, find it.
func (l *Links) noteReminder(c *connection) {
	if l.env.Reminders != nil {
		l.reminders.Store(c.peerKey, l.env.Reminders.ReminderFor(c.peer))
	}
}

func (l *Links) reminderFor(c *connection) []byte {
	noted, _ := l.reminders.Load(c.peerKey)
	reminder, _ := noted.([]byte)
	return reminder
}

// heedReminder reports whether this incarnation may use a new connection.
func (l *Links) heedReminder(c *connection) bool {
	if l.env.Reminders == nil {
		return true
	}
	shown, forgotten := l.env.Reminders.Recollect(c.reminder)
	if forgotten && !l.forgetful {
		l.forgetful = true
		l.env.DoubtDisk()
		l.env.Restart("a neighbour holds a block that this host does not remember signing, so it was resumed from a snapshot")
	}
	return !l.forgetful && l.heedClocks(c, shown)
}
