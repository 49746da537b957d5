package manifest

import "slices"

// UpTo returns the chain as it was when one of its manifests was the newest.
func (c *Chain) UpTo(number uint64) (*Chain, error) {
	if err := c.knows(number); err != nil {
		return nil, err
	}
	return c.shelf.Open(c.latest.Suite, number)
}

// lastCommon returns the number of the newest manifest that another chain of the network has too.
func (c *Chain) lastCommon(other *Chain) uint64 {
	common := min(c.latest.Number, other.latest.Number)
	for common > 0 && c.hashOf(common) != other.hashOf(common) {
		common--
	}
	return common
}

// KeepsTermsOf reports whether the rounds that a host has stored under another chain of the network mean the same under this one.
// They do not if the other has begun a term since the two have parted.
func (c *Chain) KeepsTermsOf(other *Chain) bool {
	h := other.latest.history.upTo(other.latest.Number)
	return len(h.terms.upTo(c.lastCommon(other))) == len(h.terms)
}

// KeepsNamesOf is the same for messages. They do not if the other has changed a host's key, or used an identifier for something else.
func (c *Chain) KeepsNamesOf(other *Chain) bool {
	kept, left := c.latest, other.latest
	h := left.history.upTo(left.Number)
	rekeyed := slices.ContainsFunc(h.hostKeys[len(h.hostKeys.upTo(c.lastCommon(other))):], func(given change) bool {
		return int(given.subject) >= len(kept.Hosts) || kept.Hosts[given.subject].Key != [32]byte(given.value)
	})
	return !rekeyed && len(left.Agents) <= len(kept.Agents) &&
		slices.EqualFunc(left.Agents, kept.Agents[:len(left.Agents)], func(a, b Agent) bool { return a.Name == b.Name })
}
