package relay

import (
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

const (
	// maxQueued bounds a link's queue. Past it, the flow that holds most loses its oldest packets.
	maxQueued = 2 << 20
	// maxOwnQueued bounds each flow of the host's own, and maxOwnLane all of one class. Past them, Send refuses.
	maxOwnQueued = 256 << 10
	maxOwnLane   = maxQueued / 2
	// maxFlows bounds the flows of one lane. On larger meshes, some origins share one.
	maxFlows = 1024
	// quantum is the bytes that a lane or a flow may send in its turn.
	quantum = 512
	// A lane of messages has a turn for each of its flows, or a far one's share would halve wherever two lanes meet.
	// maxLaneWeight bounds what a neighbour gains by making origins up, until that convicts it.
	maxLaneWeight = 16
	// maxOverdraft is how far a flow may go past its turn to finish a group.
	maxOverdraft = 4 << 10
	// A receipt has up to smallPayload bytes. It passes up to maxPassed packets of its origin.
	smallPayload, maxPassed = 96, 128
	// itemOverhead is about what a queued packet takes in memory, beside its bytes.
	itemOverhead = 128
	maxSpares    = 4096
)

// excess is the class, in queues only, of urgent packets whose origin has sent too many. In their own
// class they would take half of the share of every honest link that they meet.
const excess = core.NumClasses

// bundles is the class, in queues only, of flooded replies. Were the tree's replies to wait behind them, they would never end.
const bundles = excess + 1

// classTurn is the bytes that each class may send in its turn, and so its sure share of a full link, in 43rds.
var classTurn = [...]int{
	core.ClassProof: 7 * quantum, core.ClassRound: 20 * quantum,
	core.ClassMessage: 3 * quantum, core.ClassAudit: quantum / 2, excess: quantum / 2, bundles: 12 * quantum,
}

// classOrder is that in which the classes are served, while they have some of their turn left.
var (
	classOrder      = []core.Class{core.ClassProof, core.ClassRound, bundles, core.ClassMessage, core.ClassAudit, excess}
	pressingClasses = classOrder[:3]
)

// item is a queued packet.
type item struct {
	block.Packet
	serial   uint64
	haste    haste
	cost     int
	queuedAt time.Duration
	next     *item
	// from and origin name its lane and its flow.
	from, origin core.HostID
	// charged holds the shares that have paid for its turn.
	charged [3]*share
}

// line is a list of items, first come first served.
type line struct{ head, tail *item }

func (l *line) add(it *item) {
	if it.next = nil; l.head == nil {
		l.head = it
	} else {
		l.tail.next = it
	}
	l.tail = it
}

// addMessage lets a small packet pass the larger ones that are for other hosts. Or a host's receipts would wait behind all that it sends elsewhere.
func (l *line) addMessage(it *item) {
	if !it.small() {
		l.add(it)
		return
	}
	at, each := &l.head, l.head
	for seen := 0; each != nil && seen < maxPassed; seen, each = seen+1, each.next {
		if each == *at && each.small() || each.Entry.Destination() == it.Entry.Destination() {
			at = &each.next
		}
	}
	if each != nil || *at == nil {
		l.add(it)
	} else {
		it.next, *at = *at, it
	}
}

func (it *item) small() bool {
	return !it.Flooded && it.Seal == nil && len(it.Payload()) <= smallPayload
}

// take returns nil if the line is empty.
func (l *line) take() *item {
	it := l.head
	if it != nil {
		l.head = it.next
	}
	return it
}

// share is a node of a link's tree of shares: classes, then lanes (the link
// that packets came by), then flows (their origin). The children of a
// node take turns. One may overdraw its credit by some packets, and pays that off
// before it sends again or is forgotten, so large packets gain nothing.
type share struct {
	key, turn     int
	credit, bytes int

	children    map[int]*share
	first, last *share // The children that are taking turns.
	inTurn      bool
	sibling     *share

	line // For a flow.
}

func (s *share) join(child *share) {
	child.inTurn, child.sibling = true, nil
	if s.first == nil {
		s.first = child
	} else {
		s.last.sibling = child
	}
	s.last = child
}

// spares keeps items and flows for use again, so that the packet path does not allocate.
type spares struct {
	items []*item
	flows []*share
}

func take[T any](spare *[]*T) *T {
	last := len(*spare) - 1
	if last < 0 {
		return new(T)
	}
	value := (*spare)[last]
	*spare = (*spare)[:last]
	return value
}

func give[T any](spare *[]*T, value *T) {
	*value = *new(T)
	if len(*spare) < maxSpares {
		*spare = append(*spare, value)
	}
}

func (s *spares) item() *item { return take(&s.items) }

// queue holds what waits for one link.
type queue struct {
	bytes int
	count [numHastes]int
	spare *spares
	// longTurn is that of a flow of messages, if it is more than quantum.
	longTurn int
	// Mostly all that waits fits in one frame. So packets are only given their places among the shares, of sharedBytes in all, once it does not.
	newPressing, newOthers line
	sharedBytes            int
	classes                [len(classTurn)]share
}

// pressing reports whether a packet waits that a round or a proof may be waiting for.
func (q *queue) pressing() bool { return q.count[atOnce]+q.count[withBundles] > 0 }

func (q *queue) child(parent *share, key, turn int) *share {
	child := parent.children[key]
	if child == nil {
		if parent.children == nil {
			parent.children = map[int]*share{}
		}
		child = take(&q.spare.flows)
		child.key, child.turn = key, turn
		parent.children[key] = child
	}
	if !child.inTurn {
		child.credit = turn
		parent.join(child)
	}
	return child
}

// hasRoom reports whether a flow of the host's own may take another packet.
func (q *queue) hasRoom(class core.Class, self, flow core.HostID) bool {
	if q.bytes < maxOwnQueued {
		return true
	}
	q.shareOut()
	lane := q.classes[class].children[int(self)]
	if lane == nil {
		return true
	}
	own := lane.children[int(flow)%maxFlows]
	return own == nil || own.bytes == 0 || (own.bytes < maxOwnQueued && lane.bytes < maxOwnLane)
}

// ownBundles returns the bytes of the host's own bundles.
func (q *queue) ownBundles(self core.HostID) (bytes int) {
	if q.count[withBundles] == 0 {
		return 0
	}
	if own := q.classes[bundles].children[int(self)]; own != nil {
		bytes = own.bytes
	}
	for it := q.newPressing.head; it != nil; it = it.next {
		if it.haste == withBundles && it.from == self {
			bytes += it.cost
		}
	}
	return bytes
}

// push adds a packet, and returns how many it dropped to make room.
func (q *queue) push(it *item, from, origin core.HostID) (dropped uint64) {
	it.cost = len(it.Raw) + len(it.Trail) + itemOverhead
	if it.Group != nil {
		it.cost += it.Group.Size() / it.Group.Entries.Len()
	}
	it.from, it.origin = from, origin
	q.bytes += it.cost
	q.count[it.haste]++
	if it.haste <= withBundles {
		q.newPressing.add(it)
	} else {
		q.newOthers.add(it)
	}
	if q.bytes > maxBudget {
		q.shareOut()
	}
	for ; q.bytes > maxQueued; dropped++ {
		class := &q.classes[0]
		for i := range q.classes {
			if q.classes[i].bytes > class.bytes {
				class = &q.classes[i]
			}
		}
		lane := class.fullest()
		give(&q.spare.items, q.remove(class, lane, lane.fullest()))
	}
	return dropped
}

// shareOut gives the new packets their places among the shares.
func (q *queue) shareOut() {
	for _, l := range [...]*line{&q.newPressing, &q.newOthers} {
		for it := l.take(); it != nil; it = l.take() {
			q.place(it)
		}
	}
}

func (q *queue) place(it *item) {
	queuedAs := it.Entry.Class()
	if it.haste == withBundles {
		queuedAs = bundles
	} else if it.haste != hasteOf(queuedAs) {
		queuedAs = excess
	}
	class := &q.classes[queuedAs]
	lane := q.child(class, int(it.from), quantum)
	turn := quantum
	if queuedAs == core.ClassMessage {
		turn = max(turn, q.longTurn)
	}
	flow := q.child(lane, int(it.origin)%maxFlows, turn)
	if queuedAs == core.ClassMessage {
		lane.turn = turn * min(len(lane.children), maxLaneWeight)
		flow.addMessage(it)
	} else {
		flow.add(it)
	}
	for _, s := range [...]*share{class, lane, flow} {
		s.bytes += it.cost
	}
	q.sharedBytes += it.cost
}

func (s *share) fullest() *share {
	most := s.first
	for child := s.first; child != nil; child = child.sibling {
		if child.bytes > most.bytes {
			most = child
		}
	}
	return most
}

// popFitting is pop for a frame that will take the whole queue, so that shares do not matter.
func (q *queue) popFitting(picked []*item, among []core.Class) []*item {
	if q.sharedBytes > 0 {
		return q.pop(picked, among)
	}
	it := q.newPressing.take()
	if it == nil {
		it = q.newOthers.take()
	}
	q.bytes -= it.cost
	q.count[it.haste]--
	return append(picked, it)
}

// pop appends the packet whose turn it is, and those behind it in its flow that share its group: each frame that a group is
// split over must carry its inclusion proof and its entries again. So messages of the group that are next in other flows come too,
// out of those flows' later turns. One of the given classes must hold a packet.
func (q *queue) pop(picked []*item, among []core.Class) []*item {
	q.shareOut()
	class := q.dueClass(among)
	lane := q.due(class)
	flow := q.due(lane)
	group, size := flow.head.Group, 0
	takeRun := func(flow *share) {
		for more := true; more; more = group != nil && flow.beginsWith(group) && size < maxOverdraft {
			it := q.remove(class, lane, flow)
			picked, size = append(picked, it), size+len(it.Raw)
			it.charged = [...]*share{class, lane, flow}
			for _, s := range it.charged {
				s.credit -= it.cost
			}
		}
	}
	if takeRun(flow); group == nil || class != &q.classes[core.ClassMessage] {
		return picked
	}
	for i := 0; i < group.Entries.Len() && size < maxOverdraft; i++ {
		if other := lane.children[int(group.Entries.At(i).Origin())%maxFlows]; other != nil && other.beginsWith(group) && other.credit > -maxOverdraft {
			takeRun(other)
		}
	}
	return picked
}

func (s *share) beginsWith(group *block.Group) bool { return s.head != nil && s.head.Group == group }

func (q *queue) remove(class, lane, flow *share) *item {
	it := flow.take()
	q.sharedBytes -= it.cost
	for _, s := range [...]*share{class, lane, flow} {
		s.bytes -= it.cost
	}
	q.bytes -= it.cost
	q.count[it.haste]--
	return it
}

// refund gives back what the last pop has charged for a message that is dropped. Or a flow that once fell behind would spend all its turns on stale ones.
func (it *item) refund() {
	for _, s := range it.charged {
		if s != nil && it.Entry.Class() == core.ClassMessage {
			s.credit += it.cost
		}
	}
}

// dueClass returns the first class that has packets and credit. All get their next turn only when there is none.
// So a vote goes before the bulk that waits, and yet no class gets less than its share.
func (q *queue) dueClass(among []core.Class) *share {
	for {
		for _, key := range among {
			if class := &q.classes[key]; class.bytes > 0 && class.credit > 0 {
				return class
			}
		}
		for key, turn := range classTurn {
			q.classes[key].credit = min(q.classes[key].credit, 0) + turn
		}
	}
}

// due returns the child whose turn it is. The parent must hold a packet.
func (q *queue) due(parent *share) *share {
	for {
		child := parent.first
		if child.credit > 0 && child.bytes > 0 {
			return child
		}
		parent.first, child.inTurn = child.sibling, false
		if child.credit <= 0 {
			child.credit += child.turn
			parent.join(child)
		} else if child.children == nil {
			delete(parent.children, child.key)
			give(&q.spare.flows, child)
		}
	}
}
