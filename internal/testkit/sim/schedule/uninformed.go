package schedule

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// awaitsProofs reports whether a message's receiver may rightly hold it back: it has lost its whole disk, and
// the other healthy hosts are too few to rule out that its sender is a culprit. A host that takes such messages all the same is not excused.
func (p *post) awaitsProofs(l *letter, healthy []core.HostID) bool {
	others := -1
	for _, h := range p.w.originals() {
		if p.w.chain.Latest().Active(h.ID) {
			others++
		}
	}
	tooFew := len(healthy)-1 < min(others, max(2, others/3+1))
	return l.from != l.to && slices.Contains(healthy, l.to) && p.lostWholeDisk(l.to) && tooFew && !p.w.Hosts[l.to].Node.Quarantine.Informed()
}
