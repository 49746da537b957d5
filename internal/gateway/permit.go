package gateway

const (
	noPermit   = "no shed of the mesh was seen to open this breaker, so a restore leaves it as it is"
	noOperator = "it is an order by hand, and its proposer is no operator. See mesh.operators"
)

// noteTrip notes, just before a command that sheds, that the breaker's status contact does not show it open yet.
func (w *wanted) noteTrip() {
	if p := w.row.contact; p != nil && !w.row.question.restoring() {
		if value, err := p.readUndisputed(); err == nil && value != w.row.shown(w.Value) {
			p.expect(w.row.shown(w.Value))
		}
	}
}

// barToRestore says why a row that restores must not close its breaker, if it must not.
func (w *wanted) barToRestore() string {
	switch p := w.row.contact; {
	case !w.row.question.restoring():
	case !automatic(w.ID) && w.Stranger:
		return noOperator
	case p != nil && w.row.scale == 0 && !p.movedAsExpected():
		return noPermit
	}
	return ""
}

// expect notes the reading that a command which is about to leave should bring.
func (p *point) expect(value float64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.expected, p.moved = &value, false
}

// noteMove needs p.mu.
func (p *point) noteMove(value float64) {
	if p.expected != nil && *p.expected == value {
		p.moved = true
	} else if p.moved {
		p.expected, p.moved = nil, false
	}
}

// movedAsExpected reports whether the point has come to that reading, and has shown no other since.
func (p *point) movedAsExpected() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.moved
}
