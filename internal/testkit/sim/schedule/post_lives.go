package schedule

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/rows"
)

// hostLife is one start of a host, and the earlier ones that it can know of: those on its disk, and those that a neighbour has named to it.
type hostLife struct {
	tag     uint32
	earlier []uint32
	// disks is how many disks had been lost in all when it began.
	disks int
}

func (p *post) watchLife(env *core.Env) {
	life := &hostLife{tag: uint32(env.Incarnation.Nonce), disks: len(p.w.past.lostDisks)}
	if last := p.lives[env.Self]; last != nil && !slices.Contains(p.w.past.lostDisks[last.disks:], env.Self) {
		life.earlier = append(slices.Clone(last.earlier), last.tag)
	}
	p.lives[env.Self] = life
	receive := env.Ports[core.PortLives]
	env.Ports[core.PortLives] = func(packet core.Packet) {
		if r := wire.NewReader(packet.Payload); r.Bool() {
			h, named := p.w.Hosts[env.Self], rows.ReadTags(r)
			env.After(2*(h.SyncTime+h.SyncDelay)+time.Millisecond, func() { // A crash may take back what has not been synced.
				if !h.Disk.Full {
					life.earlier = append(life.earlier, named...)
				}
			})
		}
		receive(packet)
	}
}

// passesForABackup reports whether a letter was last taken by a life that has ended, and that knew nothing of one in
// which the receiver's last message was taken. A backup from before that message would look the same.
func (p *post) passesForABackup(l *letter) bool {
	head, taker := p.heads[[2]core.HostID{l.from, l.to}], l.takers[len(l.takers)-1]
	return head != nil && taker.tag != p.lives[l.from].tag && slices.ContainsFunc(head.takers, func(other *hostLife) bool {
		return other.tag != taker.tag && other.disks < taker.disks && !slices.Contains(taker.earlier, other.tag)
	})
}
