package manifest

import "github.com/quarantine-mesh/qmesh/internal/format/keys"

// RetiredWith reports whether a host was retired with some key, and surely not revoked. Before the third format, a manifest could say both in the same way.
func (c *Chain) RetiredWith(host HostID, key keys.Public) bool {
	if h := c.latest.Hosts[host]; !h.Retired || h.Revoked || h.Key != key {
		return false
	}
	given := c.hostKeys()[uint32(host)].upTo(c.latest.Number)
	last := len(given) - 1
	return last > 0 && given[last-1].active && given[last-1].value == keys.Hash(key) && c.latest.history.versions.at(given[last].from).value[0] >= frozenVersion
}
