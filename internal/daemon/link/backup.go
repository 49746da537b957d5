package link

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

const (
	// A link on a backup address tries the earlier ones about every returnFirst. That wait
	// doubles, up to returnMost, each time that a line fails within steadyAfter of a return to it.
	returnFirst, returnMost = 10 * time.Second, 160 * time.Second
	steadyAfter             = 5 * time.Minute
	// crossingWindow is how long two dials that crossed are settled in favour of the lower host's.
	crossingWindow = 2 * time.Second
)

// outlives reports whether a connection stays in use though the same process has made another. Both ends reach the same verdict.
func (c *connection) outlives(next *connection) bool {
	switch {
	case c.peerNonce != next.peerNonce || next.rank < c.rank:
		return false
	case next.rank > c.rank: // If its line has failed, it soon ends, and the neighbour dials again.
		return true
	}
	return c.dialledByLower && !next.dialledByLower && next.began-c.adopted < crossingWindow
}

// settleOn ends the dials that could only disturb a new connection.
func (d *dialer) settleOn(c *connection) {
	if c.rank > d.rank {
		d.falls++
	}
	d.rank = c.rank
	switch {
	case c.rank > 0 && d.falls > 1:
		d.cancel(0)
	case c.dialledByLower:
		d.cancel(c.rank)
	default: // The other end may have taken the lower host's dial of the same rank.
		d.cancel(c.rank + 1)
	}
	d.returnLater(c)
}

// returnLater has the earlier addresses tried for as long as a connection to a later one is in use.
func (d *dialer) returnLater(c *connection) {
	if c.rank == 0 {
		return
	}
	wait := min(returnFirst<<min(max(d.falls-1, 0), 8), returnMost)
	d.env.After(wait/2+time.Duration(d.env.Rand.Int64N(int64(wait))), func() {
		if d.connections[d.peer] == c {
			d.after(0)
			d.returnLater(c)
		}
	})
}

// reportBackups fires OnBackup if that has changed.
func (l *Links) reportBackups() {
	var each []string
	for _, peer := range slices.Sorted(maps.Keys(l.connections)) {
		if c := l.connections[peer]; c.rank > 0 {
			owner := l.self
			if c.dialledByLower == (l.self < peer) {
				owner = peer
			}
			each = append(each, fmt.Sprintf("the link to %s uses address %d of %s", l.name(peer), c.rank+1, l.name(owner)))
		}
	}
	words := ""
	if len(each) > 0 {
		words = strings.Join(each, "; ") + ". Check the line to the first address; a link returns to it by itself"
	}
	if words != l.backups {
		l.backups = words
		l.OnBackup.Fire(words)
	}
}
