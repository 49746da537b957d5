package gather

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

const (
	// After vainRounds in which floods have brought it nothing, an opener lists only a sample of scouts, until one of them gets through.
	vainRounds, scouts = 2, 24
	// A round says nothing of one that opens vainFor later, when a mended path must carry its replies.
	vainFor = 5 * time.Second
)

// futility counts the rounds in a row whose ballots were flooded in vain. The last of them began at lastBegan.
type futility struct {
	rounds    int
	lastBegan time.Duration
}

// noteFutility counts only a round that lacked so many that a way to a quorum would be a way to some of any sample.
func (c *Call) noteFutility() {
	v, heard := &c.series.electorate.futility, c.heard.Count()
	farFromQuorum := 3*c.lacks(c.heard) >= len(c.voters)-heard
	if c.listedAt > 0 && len(c.rescued) == 0 && farFromQuorum {
		*v = futility{v.rounds + 1, c.began}
	} else {
		*v = futility{}
	}
}

// worthListing returns those of the missing who are to flood their replies.
func (c *Call) worthListing(missing wire.Bits) (listed wire.Bits) {
	v := c.series.electorate.futility
	hopeless := v.rounds >= vainRounds && c.began-v.lastBegan < vainFor && c.step == 0 && c.tree != nil
	if !hopeless || len(c.rescued) > 0 || c.isQuorum(c.heard) || missing.Count() <= scouts {
		return missing
	}
	if c.message.Attempt > 0 {
		return c.message.Audience
	}
	all := slices.Collect(missing.All())
	for _, i := range c.g.env.Rand.Perm(len(all))[:scouts] {
		listed.Add(all[i])
	}
	return listed
}
