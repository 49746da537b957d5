package mailbox

import "github.com/quarantine-mesh/qmesh/internal/format/mark"

// moveHead is for a message that is handed over. It returns the cursor's life after that, and whether the message's is another than the last.
func (l *inLane) moveHead(life uint64, resumed bool) (head uint64, afterStart bool) {
	was := l.head
	if l.head = mark.LifeAfter(was, life); resumed && l.head != was && (l.leapt == 0 || was < l.leapt) {
		l.head = mark.LifeLeapt(was, life)
		l.leapt = l.head
	}
	l.highest = max(l.highest, l.head)
	_, tagged := mark.LifeTag(life)
	return l.head, l.head != was || !tagged && life != was
}

// pass notes that the agent has confirmed a message with some life, and from which place this host handed it over, if it did.
func (s *inStream) pass(life, place uint64) {
	l := s.lane
	s.era = max(s.era, mark.LifeEra(life))
	if life >= s.passed {
		s.passed, s.passedAt = life, place
	}
	if life > l.passed {
		l.passed, l.passedIn, l.passedAt = life, s, place
	} else if life == l.passed {
		l.passedAt = max(l.passedAt, place)
	}
	l.raise(life)
}

// passUnseen is pass for a cursor's word.
func (m *Mailbox) passUnseen(s *inStream, life uint64) {
	m.raiseHead(s.lane, life)
	s.pass(life, 0)
}

// Hold takes the places after what a reader has from an earlier connection, and has yet to confirm. Nothing older may follow that.
func (p *Port) Hold(held []Position) {
	if p.resumed, p.namesHeld = false, true; p.box == nil {
		return
	}
	for _, at := range held {
		if s := p.m.adopt(at.Stream); s != nil {
			at.Life = s.named(at)
			s.heldThrough, s.handedLife = at.Sequence, at.Life
			p.m.raiseHead(s.lane, at.Life)
		}
	}
}

// raiseHead takes a life from the agent. One that this host has never given is from before its start, or from
// another host. So it is earlier than each that has been heard running, and may be later than any other.
func (m *Mailbox) raiseHead(l *inLane, life uint64) {
	unseen := life > l.highest
	if l.raise(life); !unseen {
		return
	}
	for _, s := range l.streams {
		for _, r := range s.runs {
			r.cleared = false
			for o := range r.origins {
				if o.present && !m.lacksManifest(l) {
					o.follow(mark.LifeTags(life)...)
				}
			}
		}
	}
	l.raisedAt = m.env.Now()
}

func (l *inLane) raise(life uint64) {
	l.era, l.head, l.highest = max(l.era, mark.LifeEra(life)), max(l.head, life), max(l.highest, life)
}

// lacksManifest reports whether the receiver has had a message under one that this host has not got. That may have moved the sender,
// so a life that is running may be its former host's. Only a message that was taken since the head became known is then surely later.
func (m *Mailbox) lacksManifest(l *inLane) bool { return l.era >= m.env.Manifest().Number }
