package mailbox

// Limits sizes a mailbox's tables. Simulations make them small, so that they overflow.
type Limits struct {
	// BoxBytes is the budget of the outbox, of the inbox, and of what each remembers about sessions.
	BoxBytes int
	// Kept is how many sessions of a pair, and ranges of receipts of a session, stay beyond their time while there is room.
	Kept int
	// MoreSessions raises the limits on sessions, so that a pair can begin one every 10 s and each can be remembered for a day.
	MoreSessions int
}

// DefaultLimits are those of a real host.
var DefaultLimits = Limits{BoxBytes: 32 << 20, Kept: 256, MoreSessions: 5 << 10}

// reserveBytes of each budget are kept for those who hold little.
func (l Limits) reserveBytes() int { return l.BoxBytes / 8 }

// readerBytes is what a pair may hold while its receiver is reading, whatever others have taken.
func (l Limits) readerBytes() int { return l.BoxBytes / 32 }

// readyBytes is the room that a full box must have again before senders are told.
func (l Limits) readyBytes() int { return l.BoxBytes / 128 }

// smallBytes is what a pair holds while its receiver keeps up.
func (l Limits) smallBytes() int { return l.BoxBytes / 512 }

// maxOutcomes is how many changes between consumed and undeliverable a session may have to remember.
func (l Limits) maxOutcomes() int { return 16 * l.Kept }

// pairSessions is how many sessions of one pair a sender's host remembers at most.
func (l Limits) pairSessions() int { return 16*l.Kept + l.MoreSessions }

// cursorEntries is the budget of one agent's cursor, in which a session is listed for as long as it is remembered.
func (l Limits) cursorEntries() int { return 64*l.Kept + l.MoreSessions }

// listRoom is how many sessions a pair may have listed: as many as the budget has left, and a few in any case.
func (l Limits) listRoom(lane *inLane) int { return max(4+l.Kept/8, l.cursorEntries()-lane.box.listed) }

// crowded leaves half of that, or mostUnheard, for the sessions that the sender's host has taken before it hears.
func (l Limits) crowded(lane *inLane) bool {
	return lane.listed+min(lane.listed, mostUnheard) >= l.listRoom(lane)
}

const (
	// An owner may hold ownerShare times the space that is left, and smallShare times for its small pairs.
	ownerShare, smallShare = 3, 7

	mostUnheard = 1 << 10

	// What a run, a session, a range of final receipts and a gap count for, besides payloads.
	runOverhead, sessionBytes, outcomeBytes, gapBytes = 192, 320, 32, 16
)

// account is what a pair, an agent, a host or a whole box holds, in bytes.
type account struct{ runs, sessions int }

// accounts is all those that one stream is charged to.
type accounts struct{ pair, owner, all *account }

func (a accounts) addRuns(bytes int) {
	a.pair.runs += bytes
	a.owner.runs += bytes
	a.all.runs += bytes
}

func (a accounts) addSessions(bytes int) {
	a.pair.sessions += bytes
	a.owner.sessions += bytes
	a.all.sessions += bytes
}

func (l Limits) fitsRun(a accounts, size, owners int) bool {
	return l.fits(size, a.pair.runs, a.owner.runs, a.all.runs, owners)
}

func (l Limits) fitsSession(a accounts, size, owners int) bool {
	return l.fits(size, a.pair.sessions, a.owner.sessions, a.all.sessions, owners)
}

// fits reports whether a pair may take size more of a budget. Each of the owners is sure of an equal part of
// the reserve. Beyond that a share shrinks with the space that is left, so nobody can take the last of it.
func (l Limits) fits(size, pair, owner, used, owners int) bool {
	free := l.BoxBytes - used
	if owner+size <= l.reserveBytes()/max(owners, 1) {
		return size <= free
	}
	share := ownerShare
	if pair+size <= l.smallBytes() {
		share = smallShare
	}
	return size <= free-l.reserveBytes() && pair+size <= free && owner+size <= share*(free-l.reserveBytes())
}

// hasRoom is the inbox's rule. A run that it turns away waits at its sender's host, so only readers need the reserve.
// Each of them is sure of an equal part of half of it, whatever stalled readers and flooding hosts hold.
func (s *inStream) hasRoom(from *peer, size int) bool {
	l := from.m.Limits
	box, free := s.lane.box, l.BoxBytes-from.m.in.held.runs
	if box.reader != nil && box.held.runs+size <= l.reserveBytes()/2/max(from.m.agents, 1) {
		return size <= free
	}
	if box.reader == nil || s.lane.held.runs >= l.readerBytes() {
		return size <= free-l.reserveBytes() && box.held.runs+size <= free && from.held.runs+size <= ownerShare*free
	}
	share := ownerShare
	if s.lane.held.runs+size <= l.smallBytes() {
		share = ownerShare + 1
	}
	return size <= free-l.reserveBytes()/2 && box.held.runs+size <= share*free && from.held.runs+size <= smallShare*free
}
