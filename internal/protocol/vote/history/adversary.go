package history

// GiveReceipt tells the voters that this host holds all below a slot, whether or not it does. Simulated attackers do.
func (l *Log) GiveReceipt(below uint64) { l.certify(below, true) }

// HearMark is given a mark as a neighbour would show it. Simulated thieves make them with the keys of ended terms.
func (l *Log) HearMark(mark *Mark) {
	l.takeMarks(l.env.Manifest().Neighbours(l.env.Self)[0], []*Mark{mark}, func() {})
}
