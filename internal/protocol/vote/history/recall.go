package history

// A new disk does not show what its host endorsed before. The host votes again once its electorate's quorum can, since it stays out of all
// slots that have begun. But it may also have endorsed ahead, under wrong clocks, and only a quorum besides itself is sure to show that.

// forget notes that this host may have endorsed, in any term that has begun, tallies of which its disk knows nothing.
func (l *Log) forget() { l.setState(rowForgot, l.startedIn()) }

// Recalls reports whether this host knows of every saved tally that it has endorsed in the newest term that has begun.
func (l *Log) Recalls() bool {
	since, forgot := l.state(rowForgot)
	return !forgot || l.debt.start > since
}

func (l *Log) recall() { l.env.Disk.Delete(stateTable, l.key(rowForgot)) }

// tryToRecall goes by the others' words alone. This host's own comes of the same disk, however often it has restarted since.
func (c *comparison) tryToRecall() {
	if c.Recalls() {
		return
	}
	others, _ := c.hearing(max(c.bottom(), c.present()))
	others.words[c.env.Self] = standing{sealed: c.seal()}
	if others.accountFor(toAnswer, c.held[0]) {
		c.recall()
	}
}
