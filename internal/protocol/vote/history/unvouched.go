package history

// maxUnvouched is how many ids a host doubts by name.
const maxUnvouched = 256

// unvouched narrows a doubt to the ids that it is about. The disk has only its last slot, so a restart widens it to all ids of that time.
type unvouched struct {
	ids map[string]bool
	// allBelow is the slot below which every id is doubted. It counts only while there are ids.
	allBelow uint64
}

// doubtID is for the id of a pruned round that too few hosts have named for this one to take it. That may be a lie, or the only honest referee's word.
func (l *Log) doubtID(used usedID) {
	u := &l.doubted
	if u.ids == nil {
		u.ids = map[string]bool{}
		u.allBelow, _ = l.state(rowUnvouched)
	}
	if !u.ids[used.id] && len(u.ids) == maxUnvouched {
		l.doubtAllIDs(used.slot)
		return
	}
	u.ids[used.id] = true
	l.storeDoubt(used.slot)
}

// doubtAllIDs is for a slot that may have saved any id.
func (l *Log) doubtAllIDs(slot uint64) {
	l.doubted.allBelow = max(l.doubted.allBelow, slot+1)
	l.storeDoubt(slot)
}

func (l *Log) storeDoubt(slot uint64) {
	below, _ := l.state(rowUnvouched)
	l.setState(rowUnvouched, max(below, slot+1))
}

// unvouchedBelow returns the slot below which an id may have been saved on nobody's sure word, or 0.
func (l *Log) unvouchedBelow(id string) uint64 {
	if u := &l.doubted; u.ids != nil && !u.ids[id] {
		return u.allBelow
	}
	below, _ := l.state(rowUnvouched)
	return below
}
