package manifest

import "slices"

// UpTo returns the chain as it was when one of its manifests was the newest.
func (c *Chain) UpTo(number uint64) (*Chain, error) {
	if err := c.knows(number); err != nil {
		return nil, err
	}
	return c.shelf.Open(c.latest.Suite, number)
}

// KeepsMeaningOf reports whether all that a host has stored under another chain of the network means the same under this one.
// It does not if, since the two have parted, the other has begun a term, changed a host's key, or used an identifier for something else.
func (c *Chain) KeepsMeaningOf(other *Chain) bool {
	kept, left := c.latest, other.latest
	common := min(kept.Number, left.Number)
	for common > 0 && c.hashOf(common) != other.hashOf(common) {
		common--
	}
	h := left.history.upTo(left.Number)
	rekeyed := slices.ContainsFunc(h.hostKeys[len(h.hostKeys.upTo(common)):], func(given change) bool {
		return int(given.subject) >= len(kept.Hosts) || kept.Hosts[given.subject].Key != [32]byte(given.value)
	})
	return !rekeyed && len(h.terms.upTo(common)) == len(h.terms) && len(left.Agents) <= len(kept.Agents) &&
		slices.EqualFunc(left.Agents, kept.Agents[:len(left.Agents)], func(a, b Agent) bool { return a.Name == b.Name })
}
