package history

import (
	"maps"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// Copying is how a host is getting on with the history that it owes of an authority.
type Copying struct {
	Authority manifest.AuthorityID
	// Silent lists the hosts that it has asked in vain. HasIDs is false while ids with no date may have to wait for it.
	Silent []core.HostID
	HasIDs bool
}

// Copying describes each authority, retired or not, whose history this host is still comparing with others.
func (h *History) Copying() (all []Copying) {
	h.each(func(l *Log) {
		if c := l.debt.comparison; c != nil {
			waits := !l.hasIDs() && c.patient && (c.stuck() || l.AwaitsIDs())
			all = append(all, Copying{Authority: l.id, Silent: c.silent(), HasIDs: !waits})
		}
	})
	return all
}

func (s *source) silent() bool { return s.word == nil && s.failures > 1 }

// silent returns the hosts that have been asked in vain.
func (c *comparison) silent() (hosts []core.HostID) {
	if !c.patient {
		return nil
	}
	hosts = slices.DeleteFunc(slices.Collect(maps.Keys(c.peers)), func(host core.HostID) bool { return !c.peers[host].silent() || !c.inMesh(host) })
	if c.alone() {
		hosts = append(hosts, c.unheard(c.tracedOn())...)
	}
	slices.Sort(hosts)
	return slices.Compact(hosts)
}

// stuck reports whether the recent ids now wait only for silent hosts.
func (c *comparison) stuck() bool {
	from := c.recentFrom()
	for host, s := range c.peers {
		if c.inMesh(host) && !s.silent() && (s.word == nil || s.word.reached > from) {
			return false
		}
	}
	return !c.hasIDs && !c.copyingIDs && len(c.silent()) > 0
}
