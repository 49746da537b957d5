// Package room shares out a mailbox's tables among pairs, agents and hosts, so that none can take the last of one.
package room

import "github.com/quarantine-mesh/qmesh/internal/format/mark"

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

// ReadyBytes is the room that a full box must have again before senders are told.
func (l Limits) ReadyBytes() int { return l.BoxBytes / 128 }

// smallBytes is what a pair holds while its receiver keeps up.
func (l Limits) smallBytes() int { return l.BoxBytes / 512 }

// MaxOutcomes is how many changes between consumed and undeliverable a session may have to remember.
func (l Limits) MaxOutcomes() int { return 16 * l.Kept }

// PairSessions is how many sessions of one pair a sender's host remembers at most.
func (l Limits) PairSessions() int { return 16*l.Kept + l.MoreSessions }

// CursorEntries is the budget of one agent's cursor, in which a session is listed for as long as it is remembered.
func (l Limits) CursorEntries() int { return 64*l.Kept + l.MoreSessions }

// ListRoom is how many sessions a pair may have listed: as many as the budget has left, or else a few.
// Those get fewer as the cursor nears the longest that a host takes back, so that the last places go to pairs with none.
func (l Limits) ListRoom(inCursor int) int {
	few := min(4+l.Kept/8, (mark.MaxCursor-inCursor+lastPairs-1)/lastPairs)
	return max(few, l.CursorEntries()-inCursor)
}

// Crowded leaves half of that, or mostUnheard, for the sessions that the sender's host has taken before it hears.
func (l Limits) Crowded(ofPair, inCursor int) bool {
	return ofPair+min(ofPair, mostUnheard) >= l.ListRoom(inCursor)
}

const (
	// An owner may hold ownerShare times the space that is left, and smallShare times for its small pairs.
	ownerShare, smallShare = 3, 7

	mostUnheard = 1 << 10
	lastPairs   = 1 << 8
)

// What a run, a session, a range of final receipts and a gap count for, besides payloads.
const (
	RunOverhead  = 192
	SessionBytes = 320
	OutcomeBytes = 32
	GapBytes     = 16
)

// Account is what a pair, an agent, a host or a whole box holds, in bytes.
type Account struct{ Runs, Sessions int }

// Accounts is all those that one stream is charged to.
type Accounts struct{ pair, owner, all *Account }

// Charged returns the accounts of a stream.
func Charged(pair, owner, all *Account) Accounts { return Accounts{pair, owner, all} }

// AddRuns charges them for messages.
func (a Accounts) AddRuns(bytes int) {
	a.pair.Runs += bytes
	a.owner.Runs += bytes
	a.all.Runs += bytes
}

// AddSessions charges them for what is remembered of sessions.
func (a Accounts) AddSessions(bytes int) {
	a.pair.Sessions += bytes
	a.owner.Sessions += bytes
	a.all.Sessions += bytes
}

// FitsRun is the outbox's rule.
func (l Limits) FitsRun(a Accounts, size, owners int) bool {
	return l.fits(size, a.pair.Runs, a.owner.Runs, a.all.Runs, owners)
}

// FitsSession is that of either table of sessions.
func (l Limits) FitsSession(a Accounts, size, owners int) bool {
	return l.fits(size, a.pair.Sessions, a.owner.Sessions, a.all.Sessions, owners)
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

// Held is the bytes that an inbox has for a pair, for its receiver, from its sender's host, and in all.
type Held struct{ Pair, Receiver, Host, All int }

// Admits is the inbox's rule. A run that it turns away waits at its sender's host, so only readers need the reserve.
// Each of them is sure of an equal part of half of it, whatever stalled readers and flooding hosts hold.
func (l Limits) Admits(h Held, reading bool, size, agents int) bool {
	free := l.BoxBytes - h.All
	if reading && h.Receiver+size <= l.reserveBytes()/2/max(agents, 1) {
		return size <= free
	}
	if !reading || h.Pair >= l.readerBytes() {
		return size <= free-l.reserveBytes() && h.Receiver+size <= free && h.Host+size <= ownerShare*free
	}
	share := ownerShare
	if h.Pair+size <= l.smallBytes() {
		share = ownerShare + 1
	}
	return size <= free-l.reserveBytes()/2 && h.Receiver+size <= share*free && h.Host+size <= smallShare*free
}

// Spare returns how many of a pair's sessions are worth forgetting.
func (l Limits) Spare(sessions int, all Account) int {
	if all.Sessions > l.BoxBytes/4 {
		return sessions
	}
	return sessions - l.Kept
}
