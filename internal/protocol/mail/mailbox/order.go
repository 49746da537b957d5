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

// maxDetours bounds the search for the run that goes ahead of the first.
const maxDetours = 8

// origin is the life in which a sender's host took a run, and what is known of its place among the others.
type origin struct {
	life uint64
	// follows has the tags of some earlier lives.
	follows []uint32
	// leap is for a life that a clock numbered: those between its two may be later, though they are lower.
	leap [2]uint64
	// present says that the life has been heard running since this start, and since the receiver came here. repeat says that it had the run from an earlier one.
	present, repeat bool
	// heardAt orders the copies that one channel has brought, as the life took them.
	heardAt uint64
	heardBy spell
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
// With latest, no other host can have taken a later message of the sender.
func (p *peer) originOf(s *inStream, said origin, present, latest bool) origin {
	lane, era, o := s.lane, p.m.eraOf(s.From), origin{life: said.life, leap: said.leap, present: present && latest, heardBy: p.spell()}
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
	known, earlier := slices.Concat(lane.recent, lane.line.Last(), mark.LifeTags(lane.passed, lane.head)), p.lives[:max(slices.Index(p.lives, tag), 0)]
	if !o.present {
		known = slices.DeleteFunc(append(known, mark.LifeTags(s.headElsewhere())...), func(other uint32) bool { return !slices.Contains(earlier, other) })
	}
	known = append(known, earlier[max(len(earlier)-nearLives, 0):]...)
	slices.Sort(known)
	o.follows = slices.Compact(known)
	return o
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
func (m *Mailbox) follows(o *origin, l *inLane, head uint64) bool {
	era, headEra := mark.LifeEra(o.life), mark.LifeEra(head)
	tag, tagged := mark.LifeTag(o.life)
	headTag, headTagged := mark.LifeTag(head)
	switch {
	case head == 0:
		return true
	case era != headEra && headEra <= m.eraOf(l.From):
		return era > headEra
	case tagged != headTagged:
		return tagged
	case tagged:
		return tag == headTag || slices.Contains(o.follows, headTag) || l.line.Follows(tag, headTag)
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
	return m.follows(o, s.lane, s.lane.head) || m.follows(o, s.lane, s.headElsewhere())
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
	r.heardOn = copied.heardOn
	for told := range copied.origins {
		known := r.hasOrigin(func(o *origin) bool {
			if o.life == told.life {
				if o.present = o.present || told.present; o.heardBy != told.heardBy {
					news, o.heardAt, o.heardBy = true, told.heardAt, told.heardBy
				}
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
	if life, good, _ := m.judge(first); good {
		return life
	}
	head := lane.head // As it will be by each run's turn.
	for _, r := range lane.waiting {
		isGood := func(o *origin) bool { return m.inOrder(r.stream, o) || m.follows(o, lane, head) }
		if r == first || r.blank == 0 && !r.done && !r.wasInOrder() && !r.hasOrigin(isGood) {
			m.putOff(r)
		} else if r.blank == 0 && isGood(&r.origin) {
			head = r.life
		}
	}
	return 0
}

func (r *inRun) wasInOrder() bool { return r.cleared || r.last() <= r.stream.heldThrough }

// judge reports whether a run can be handed over next, and under which life. If not, it may name one that has to go first.
func (m *Mailbox) judge(r *inRun) (life uint64, good bool, before *inRun) {
	s, lane := r.stream, r.stream.lane
	// A later run of its life may have come with more word of that.
	vouches := func(later *inRun) bool { return later.life == r.life && m.follows(&later.origin, s.lane, lane.head) }
	switch {
	case !r.unplaced && m.inOrder(s, &r.origin):
		return r.life, true, nil
	case r.wasInOrder():
		return 0, true, nil
	case !r.unplaced && !m.lacksManifest(lane) && slices.ContainsFunc(lane.waiting, vouches):
		return r.life, true, nil
	}
	for o := range r.origins {
		if o.heardAt > 0 && m.inOrder(s, o) {
			switch other, sentBefore := m.stranded(r, o); {
			case other == nil:
				r.afterLoss = true // Another life gave it its place, which may be ahead of this one's gaps.
				return o.life, true, nil
			case sentBefore:
				before = other
			case r.hasOrigin(func(o *origin) bool { return o.life != 0 && m.follows(&other.origin, s.lane, o.life) }):
				other.afterLoss = true // The run was taken before the other too, so the head need go no further than that.
				return other.life, true, nil
			}
		}
	}
	return 0, false, before
}

// stranded returns a run of another session that must not follow one which is handed over under a further life, or nil. It prefers one that this life may have taken before.
func (m *Mailbox) stranded(first *inRun, head *origin) (found *inRun, sentBefore bool) {
	for _, r := range first.stream.lane.waiting {
		switch {
		case r.isGap() || r.done || r.stream == first.stream:
		case r.hasOrigin(head.mayBeAfter):
			return r, true
		case found == nil && !r.missing && m.inOrder(r.stream, &r.origin) && !r.hasOrigin(func(o *origin) bool { return m.follows(o, r.stream.lane, head.life) }):
			found = r
		}
	}
	return found, false
}

func (o *origin) mayBeAfter(other *origin) bool {
	return !o.repeat && o.life == other.life && (other.heardBy != o.heardBy || other.heardAt < o.heardAt)
}

// giveWay lets the run go first that its sender's host has ahead of the first. Their places may be from a former host, or from another disk.
func (m *Mailbox) giveWay(lane *inLane) {
	at := 0
	for range maxDetours {
		var before *inRun
		if r := lane.waiting[at]; !r.done && r.blank == 0 && (len(r.again) > 0 || r.unplaced) {
			_, _, before = m.judge(r)
		}
		if before == nil {
			break
		}
		at = slices.IndexFunc(lane.waiting, func(r *inRun) bool { return r.stream == before.stream })
	}
	passed := map[*inStream]bool{}
	for i := 0; i < at; i++ { // A gap that can go ahead of it does.
		if r := lane.waiting[i]; r.isGap() && !passed[r.stream] {
			at = i
		}
		passed[lane.waiting[i].stream] = true
	}
	next := lane.waiting[at]
	mayBeEarlier := func(r *inRun) bool { return !r.isGap() && !r.done && !m.takenAfter(r, next) }
	if at > 0 && (next.isGap() || next.done || !slices.ContainsFunc(lane.waiting[:at], mayBeEarlier)) {
		copy(lane.waiting[1:], lane.waiting[:at])
		lane.waiting[0], next.afterLoss = next, true // It may have passed a gap.
	}
}

// takenAfter reports whether some taking of a run is known to be later than one of another.
// Only the first counts for a run that may have been acknowledged in its place.
func (m *Mailbox) takenAfter(r, other *inRun) bool {
	keepsPlace := r.synced && !r.doubtful && m.inOrder(r.stream, &r.origin)
	return r.hasOrigin(func(late *origin) bool {
		return (!keepsPlace || late == &r.origin) && other.hasOrigin(func(early *origin) bool {
			return late.heardBy == early.heardBy && late.mayBeAfter(early) || late.life != early.life && m.follows(late, r.stream.lane, early.life)
		})
	})
}

// doubtsOrder reports whether a run that joins the queue may turn out to be too late. Such a one is not acknowledged.
func (m *Mailbox) doubtsOrder(r *inRun) bool {
	l := r.stream.lane
	if !r.hasOrigin(func(o *origin) bool { return m.follows(o, l, l.head) && m.follows(o, l, l.newest) }) {
		return true
	}
	l.newest = r.life
	return false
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
