package desk

import "slices"

// relieve returns the next moves of a rotation. It opens feeders only if that lets one of those that are due come back.
func (p *planner) relieve(due []*feeder) moves {
	if slices.ContainsFunc(p.feeders, func(f *feeder) bool { return f.mayClose && f.sheds && f.closesFirst() }) {
		return moves{} // No other could close until that try has ended.
	}
	line := where(p.rested(max(p.order.Rotation(), p.rights.Rotation)/2), func(f *feeder) bool { return f.bar == "" })
	// A close that is awaited may fail, and leave a surplus. One that is no longer awaited, and that nobody reports on, relieves nobody.
	awaitedKW := p.offKW(func(f *feeder) bool { return f.mayClose && f.sheds })
	if awaitedKW > 0 && p.surplusKW() < 0 {
		return moves{} // None could be released for its relief until it is known whether those stay off.
	}
	needKW := -p.surplusKW() - awaitedKW - p.offKW(func(f *feeder) bool { return f.mayOpen && !f.spared })
	roomKW := min(p.roomKW(), p.tripsLeftKW())
	var open []*feeder
	for _, f := range where(due, func(f *feeder) bool { return !f.closesFirst() }) {
		if relief := pick(line, needKW+loadKW(f), roomKW); loadKW(relief...) >= needKW+loadKW(f) {
			open, needKW = relief, needKW+loadKW(f)
		}
	}
	if len(open) > 0 || p.moving() || awaitedKW > 0 {
		return moves{open: open}
	}
	release, relief := p.makeRoom(where(due, p.named), line)
	// What fits goes first, so that less is missing meanwhile.
	if open = pick(relief, loadKW(relief...), roomKW); len(open) > 0 && !slices.ContainsFunc(release, (*feeder).closesFirst) {
		return moves{open: open}
	}
	return moves{release: release}
}

// makeRoom returns the fewest feeders that must close before others can relieve them, when there can be no overlap.
func (p *planner) makeRoom(due, line []*feeder) (release, relief []*feeder) {
	needKW, roomKW, tripsKW := -p.surplusKW(), p.roomKW(), p.tripsLeftKW()
	short := needKW > 0
	for n, f := range due {
		needKW, roomKW = needKW+loadKW(f), roomKW+usualKW(f)
		release, relief = due[:n+1], pick(line, needKW, min(roomKW, tripsKW))
		enough := min(needKW, loadKW(release...))
		// An order that the limit keeps short must rotate too, though the next feeders be smaller.
		fitting := where(line, func(f *feeder) bool { return usualKW(f) <= roomKW })
		if loadKW(relief...) >= enough || short && roomKW <= tripsKW && loadKW(fitting...) >= enough {
			return release, relief
		}
	}
	return nil, nil
}
