package schedule

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

// Each of these is a chain of mishaps between two agents that chance alone would seldom put together.
// The rest of the storm goes on around it.

// inTurn takes steps a little apart, for as long as the storm lasts.
func (p *post) inTurn(steps ...func()) {
	if w := p.w; w.stormy && len(steps) > 0 {
		steps[0]()
		w.After(50*time.Millisecond+w.upTo(300*time.Millisecond), func() { p.inTurn(steps[1:]...) })
	}
}

func (p *post) askAboutAll(from core.HostID) {
	for _, l := range p.letters {
		if l.from == from {
			p.askAbout(l)
		}
	}
}

// replaceDisk restarts a host at once, on an old disk or an empty one.
func (p *post) replaceDisk(host core.HostID) {
	p.w.forget(p.w.Hosts[host])
	p.w.restart(p.w.Hosts[host])
}

// swapDisk restarts a host at once on some disk. Its agent may stay away until the next start.
func (p *post) swapDisk(h *sim.Host, disk *sim.Disk, away bool) {
	w, usual := p.w, p.awayOneIn
	w.knockOut(h)
	if disk != h.Disk {
		w.tell("host %d gets another disk", h.ID)
		w.past.lostDisks, h.Disk = append(w.past.lostDisks, h.ID), disk
	}
	if p.awayOneIn = 1 << 30; away {
		p.awayOneIn = 1
	}
	w.restart(h)
	p.awayOneIn = usual
}

// holdMail has a relay keep all of a host's mail until well after some of it has expired.
func (p *post) holdMail(from, to core.HostID) {
	w := p.w
	p.hostage, p.heldUntil = to, w.Now()+time.Second+w.upTo(4*time.Second)
	w.tell("host %d's mail is held until %v", to, p.heldUntil)
	p.send(from, to, time.Millisecond+w.upTo(time.Second/2))
}

// restoreUnderANewKey rebuilds the sender's host between two messages. The first is then sent again, by its agent or from a backup.
func (p *post) restoreUnderANewKey(_, to core.HostID) {
	w := p.w
	sender, receiver, backup := w.Hosts[w.forgetful], w.Hosts[to], sim.NewDisk()
	send := func() { p.sendAs(sender.ID, to, longExpiry, true) }
	ask := func() { p.askAboutAll(sender.ID) }
	rekey := func() {
		if draft := w.draft(); w.chain.Latest().Active(sender.ID) {
			w.enrolAgain(draft, sender)
			if w.publish(draft, "key") {
				w.count("restores under a new key")
				receiver.Install(w.chain)
			}
		}
	}
	if w.oneIn(2) {
		p.inTurn(func() { p.swapDisk(receiver, receiver.Disk, true) }, send, ask, func() {
			rekey()
			p.swapDisk(sender, sim.NewDisk(), false)
		}, send, ask)
		return
	}
	p.inTurn(func() {
		receiver.Pause()
		send()
	}, func() {
		backup = sender.Disk.Copy()
		receiver.Crash()
		p.swapDisk(sender, sim.NewDisk(), false)
		p.swapDisk(receiver, receiver.Disk, false)
	}, send, func() {}, func() {
		if w.oneIn(2) {
			rekey()
		}
		p.swapDisk(sender, backup, false)
	})
}

// leaveAStaleCopy has a message reach a backup of the receiver's host, and the sender's lose its outbox.
func (p *post) leaveAStaleCopy(from, _ core.HostID) {
	w := p.w
	sender, receiver, backup := w.Hosts[from], w.Hosts[w.forgetful], sim.NewDisk()
	send := func() { p.sendAs(from, receiver.ID, longExpiry, true) }
	ask := func() { p.askAboutAll(from) }
	p.inTurn(func() { p.swapDisk(receiver, receiver.Disk, true) }, send, func() {
		backup = receiver.Disk.Copy()
		w.knockOut(sender)
		p.outboxesLost = append(p.outboxesLost, len(w.past.lostDisks))
		p.swapDisk(sender, withoutOutbox(sender.Disk), false)
		p.swapDisk(receiver, sim.NewDisk(), false)
	}, send, func() { p.swapDisk(receiver, receiver.Disk, true) }, ask, ask, func() { p.swapDisk(receiver, backup, false) })
}

func (p *post) lostWholeDisk(host core.HostID) bool { return p.lostWholeDiskSince(host, 0) }

// lostWholeDiskSince leaves out so many of past.lostDisks.
func (p *post) lostWholeDiskSince(host core.HostID, disks int) bool {
	for at, loser := range p.w.past.lostDisks {
		if loser == host && at >= disks && !slices.Contains(p.outboxesLost, at) {
			return true
		}
	}
	return false
}

// withoutOutbox leaves all else, since only some hosts may forget what they have signed.
func withoutOutbox(disk *sim.Disk) *sim.Disk {
	left := disk.Copy()
	for _, table := range []core.Table{"mail-outbox", "mail-outbox-list", "mail-outbox-streams"} {
		disk.Scan(table, nil, func(key, _ []byte) bool {
			left.Delete(table, key)
			return true
		})
	}
	return left.Copy() // So that no crash takes the deletions back.
}

// fillTables sends in more sessions than small tables hold, between two losses of a disk.
func (p *post) fillTables(from, to core.HostID) {
	replace := func() { p.replaceDisk(p.w.forgetful) }
	p.inTurn(func() { p.sendAs(from, to, longExpiry, true) }, replace, func() {
		for range 34 {
			p.sendAs(from, to, longExpiry, true)
		}
	}, p.w.rollBack, func() { p.send(from, to, longExpiry) }, replace)
}
