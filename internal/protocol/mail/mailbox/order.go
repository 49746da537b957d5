package mailbox

import (
	"cmp"
	"slices"
	"sort"

	"github.com/quarantine-mesh/qmesh/internal/format/mark"
)

// Within a life a host sends a pair's runs in order, with a gap in place of each that it passes over. Only an old disk can then
// send a run after one of a later life. So a run is handed over only if its life is known to be that of the last message which the
// receiver has had, or a later one. That is the head, and the cursor holds it. No clock has a say.

// A run notes which of the last recentLives to reach its lane are earlier than its own, and the nearLives just before its own.
const recentLives, nearLives = 16, 8

// maxAgain bounds the further lives of a run. The newest replaces the last.
const maxAgain = 4

// origin is the life in which a sender's host took a run, and what is known of its place among the others.
type origin struct {
	life uint64
	// follows has the tags of some earlier lives.
	follows []uint32
	// leap is for a life that a clock numbered: those between its two may be later, though they are lower.
	leap [2]uint64
	// present says that the life has been heard running since this start, and since the receiver came here. repeat says that it had the run from an earlier one.
	present, repeat bool
	// heardAt orders the copies that have come, as the life sent them.
	heardAt uint64
}

// eraOf returns how many manifests came before the one that gave an agent its present host and key.
func (m *Mailbox) eraOf(agent AgentID) uint64 {
	era, known := m.eras[agent]
	if host, ok := m.hostOf(agent); ok && !known {
		latest := m.env.Manifest()
		era = uint64(sort.Search(int(latest.Number), func(before int) bool {
			key, _, _ := m.env.Chain.KeyAt(uint64(before)+1, host) // The chain knows every number up to its latest.
			return key == latest.Hosts[host].Key
		}))
		era = max(min(era, mark.MaxEra), m.movedIn(agent))
		m.eras[agent] = era
	}
	return era
}

// lifeOf returns that in which this start takes an agent's runs.
func (m *Mailbox) lifeOf(agent AgentID) uint64 {
	return mark.NewLife(m.eraOf(agent), m.lives.Present())
}

// originOf completes what the sender's host says of a run, or with present of its own running life. It can claim no later era than it has.
func (p *peer) originOf(s *inStream, said origin, present bool) origin {
	lane, era, o := s.lane, p.m.eraOf(s.From), origin{life: said.life, leap: said.leap, present: present}
	tag, tagged := mark.LifeTag(o.life)
	if present && len(p.lives) > 0 {
		tag = p.lives[len(p.lives)-1]
	}
	if present || mark.LifeEra(o.life) > era {
		o.life, tagged = mark.NewLife(era, tag), true
	}
	// Once the agent has confirmed a message of this life, no head can be an earlier one.
	if passed, passedTagged := mark.LifeTag(lane.passed); !tagged || passedTagged && passed == tag {
		return o
	}
	known, earlier := slices.Concat(lane.recent, tagsOf(lane.passed, lane.head)), p.lives[:max(slices.Index(p.lives, tag), 0)]
	if !present {
		known = slices.DeleteFunc(append(known, tagsOf(s.headElsewhere())...), func(other uint32) bool { return !slices.Contains(earlier, other) })
	}
	known = append(known, earlier[max(len(earlier)-nearLives, 0):]...)
	slices.Sort(known)
	o.follows = slices.Compact(known)
	return o
}

func tagsOf(lives ...uint64) (tags []uint32) {
	for _, life := range lives {
		if tag, tagged := mark.LifeTag(life); tagged {
			tags = append(tags, tag)
		}
	}
	return tags
}

// noteLife takes that of a run which has joined the queue, and reports whether the last had another.
func (s *inStream) noteLife(life uint64) (changed bool) {
	l := s.lane
	s.era, l.era = max(s.era, mark.LifeEra(life)), max(l.era, mark.LifeEra(life))
	tag, _ := mark.LifeTag(life)
	if n := len(l.recent); n > 0 && l.recent[n-1] == tag {
		return false
	}
	l.recent = append(l.recent[max(len(l.recent)-recentLives+1, 0):], tag)
	return true
}

// follows reports whether a life is known to be a cursor's, or later. An era that the sender has not reached here says nothing.
func (m *Mailbox) follows(o *origin, sender AgentID, head uint64) bool {
	era, headEra := mark.LifeEra(o.life), mark.LifeEra(head)
	tag, tagged := mark.LifeTag(o.life)
	headTag, headTagged := mark.LifeTag(head)
	switch {
	case head == 0:
		return true
	case era != headEra && headEra <= m.eraOf(sender):
		return era > headEra
	case tagged != headTagged:
		return tagged
	case tagged:
		return tag == headTag || slices.Contains(o.follows, headTag)
	}
	return head <= o.life && (head <= o.leap[0] || o.leap[1] <= head)
}

// headElsewhere returns the head among the pair's other sessions. Within its own, the numbers keep the order.
func (s *inStream) headElsewhere() (head uint64) {
	if max(s.passed, s.handedLife) < s.lane.head {
		return s.lane.head
	}
	for _, other := range s.lane.streams {
		if other != s {
			head = max(head, other.passed, other.handedLife)
		}
		if head == s.lane.head {
			break
		}
	}
	return head
}

func (m *Mailbox) inOrder(s *inStream, o *origin) bool {
	return m.follows(o, s.From, s.lane.head) || m.follows(o, s.From, s.headElsewhere())
}

// origins yields the life in which the run got its place, and then the others in which it has been taken.
func (r *inRun) origins(yield func(*origin) bool) {
	for i, more := 0, yield(&r.origin); more && i < len(r.again); i++ {
		more = yield(&r.again[i])
	}
}

func (r *inRun) hasOrigin(test func(*origin) bool) bool {
	for o := range r.origins {
		if test(o) {
			return true
		}
	}
	return false
}

// noteOrigins takes those of a copy that has come, and reports whether any was new.
func (r *inRun) noteOrigins(copied *inRun) (news bool) {
	r.heard = true
	for told := range copied.origins {
		known := r.hasOrigin(func(o *origin) bool {
			if o.life == told.life {
				news, o.present, o.heardAt = news || o.heardAt == 0, o.present || told.present, cmp.Or(o.heardAt, told.heardAt)
				o.follow(told.follows...)
			}
			return o.life == told.life
		})
		if !known {
			r.again, news = append(r.again[:min(len(r.again), maxAgain-1)], *told), true
		}
	}
	return news
}

// follow notes more lives as earlier. It keeps at most twice as many as a run comes with.
func (o *origin) follow(tags ...uint32) {
	older := slices.DeleteFunc(slices.Clone(o.follows), func(tag uint32) bool { return slices.Contains(tags, tag) })
	o.follows = slices.Concat(older[max(len(older)-recentLives-nearLives, 0):], tags)
}

// lifeToHand returns the life under which the first run of a queue is handed over, or 0 if that leaves the head as it is.
// If it comes too late, it and all others that do give up their payloads, and wait for their agent to send them again.
func (m *Mailbox) lifeToHand(lane *inLane) uint64 {
	first := lane.waiting[0]
	for o := range first.origins {
		if m.inOrder(first.stream, o) && (o == &first.origin || !m.strands(lane, o)) {
			return o.life
		}
		if first.cleared {
			return 0
		}
	}
	// A later run of its life may have come with more word of that.
	if slices.ContainsFunc(lane.waiting, func(r *inRun) bool { return r.life == first.life && m.follows(&r.origin, lane.From, lane.head) }) {
		return first.life
	}
	for _, r := range lane.waiting {
		if r == first || r.blank == 0 && !r.done && !r.cleared && !r.hasOrigin(func(o *origin) bool { return m.inOrder(r.stream, o) }) {
			m.putOff(r)
		}
	}
	return 0
}

// strands reports whether the first run, under a further life, would go ahead of one in another session that must not come after that.
func (m *Mailbox) strands(lane *inLane, head *origin) bool {
	return slices.ContainsFunc(lane.waiting, func(r *inRun) bool {
		if r.isGap() || r.done || r.stream == lane.waiting[0].stream {
			return false
		}
		sentBefore := !head.repeat && r.hasOrigin(func(o *origin) bool { return o.life == head.life && o.heardAt < head.heardAt })
		return sentBefore || !r.missing && m.inOrder(r.stream, &r.origin) && !r.hasOrigin(func(o *origin) bool { return m.follows(o, lane.From, head.life) })
	})
}

// doubtsOrder reports whether a run that joins the queue may turn out to be too late. Such a one is not acknowledged.
func (m *Mailbox) doubtsOrder(r *inRun) bool {
	l := r.stream.lane
	if !r.hasOrigin(func(o *origin) bool { return m.follows(o, l.From, l.head) && m.follows(o, l.From, l.newest) }) {
		return true
	}
	l.newest = r.life
	return false
}

// moveHead is for a message that is handed over. It returns the cursor's life after that, and whether the message's is another than the last.
func (l *inLane) moveHead(life uint64) (head uint64, afterStart bool) {
	was := l.head
	l.head = mark.LifeAfter(was, life)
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
	l.era, l.head, l.highest = max(l.era, s.era), max(l.head, life), max(l.highest, life)
}

// passUnseen is pass for a cursor's word. A life that this host has never given is from before its start, or from
// another host. So it is earlier than each that has been heard running, and may be later than any other.
func (s *inStream) passUnseen(life uint64) {
	unseen := life > s.lane.highest
	if s.pass(life, 0); !unseen {
		return
	}
	for _, other := range s.lane.streams {
		for _, r := range other.runs {
			r.cleared = false
			for o := range r.origins {
				if o.present {
					o.follow(tagsOf(life)...)
				}
			}
		}
	}
}

// queue returns what the lane's reader has yet to be given, in order.
func (l *inLane) queue() (runs []*inRun) {
	for _, s := range l.streams {
		for _, r := range s.runs {
			if r.last() > s.handed.Sequence {
				runs = append(runs, r)
			}
		}
	}
	slices.SortStableFunc(runs, func(a, b *inRun) int { return cmp.Compare(a.place, b.place) })
	return runs
}
