package relay

import (
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// A queue of 2 MiB takes a minute to cross 256 kbit/s. So that no backlog outlasts its cause, a packet waits only as long as it can be of use.
const (
	// staleAfter is how long a message's packet may wait for one link. By then its sender has sent it again, or given up. Bundles get a third of that.
	staleAfter = 3 * time.Second
	// routedStaleAfter is the longest that anyone waits for an answer.
	routedStaleAfter = 8 * time.Second
)

// patience returns how long a packet may wait for the link.
func (l *link) patience(it *item) time.Duration {
	switch class := it.Entry.Class(); {
	case it.haste == withBundles:
		return staleAfter / 3
	case class == core.ClassMessage:
		return staleAfter
	case class == core.ClassRound:
		return max(staleAfter, l.declared.deadline)
	case class == core.ClassAudit:
		return routedStaleAfter
	}
	return never
}

// needless reports whether a queued packet is too old to be of use, or is a flood that the neighbour has meanwhile sent too.
func (l *link) needless(it *item, now time.Duration) bool {
	return it.Flooded && l.crossed.has(it.Entry.Hash()) || now-it.queuedAt > l.patience(it)
}
