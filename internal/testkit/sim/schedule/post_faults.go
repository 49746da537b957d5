package schedule

import (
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

func (p *post) backUp(h *sim.Host) {
	p.w.past.backups[h.ID] = append(p.w.past.backups[h.ID], backup{h.Disk.Copy(), h.Chain, h.Signer.Public()})
}

// holdMail has a relay keep all of a host's mail until well after some of it has expired.
func (p *post) holdMail(from, to core.HostID) {
	w := p.w
	p.hostage, p.heldUntil = to, w.Now()+time.Second+w.upTo(3*time.Second)
	w.tell("host %d's mail is held until %v", to, p.heldUntil)
	p.send(from, to, time.Millisecond+w.upTo(time.Second))
}

// restoreUnderANewKey rebuilds the sender's host between two messages, and later gives it another disk again.
func (p *post) restoreUnderANewKey(_, to core.HostID) {
	w := p.w
	h := w.Hosts[w.forgetful]
	send := func() { p.sendAs(h.ID, to, longExpiry, true) }
	rekey := func() {
		if draft := w.draft(); w.chain.Latest().Active(h.ID) {
			w.enrolAgain(draft, h)
			if w.publish(draft, "key") {
				w.count("restores under a new key")
				w.Hosts[to].Install(w.chain)
			}
		}
		p.replaceDisk(h.ID)
	}
	ask := func() { p.askAboutAll(h.ID) }
	p.inTurn(send, ask, func() { p.backUp(h) }, rekey, send, ask, func() { p.replaceDisk(h.ID) })
}

// leaveAStaleCopy has a message reach a backup of the receiver's host, though the sender's never wrote it.
func (p *post) leaveAStaleCopy(from, _ core.HostID) {
	w := p.w
	sender, receiver := w.Hosts[from], w.Hosts[w.forgetful]
	send := func() { p.sendAs(from, receiver.ID, longExpiry, true) }
	replace := func() { p.replaceDisk(receiver.ID) }
	p.inTurn(func() {
		sender.SyncTime = time.Second
		send()
	}, func() {
		p.backUp(receiver)
		w.knockOut(sender)
		sender.SyncTime = time.Millisecond
		w.restart(sender)
		replace()
	}, send, replace, func() { p.askAboutAll(from) }, replace)
}

// fillTables sends in more sessions than small tables hold, between two losses of a disk.
func (p *post) fillTables(from, to core.HostID) {
	replace := func() { p.replaceDisk(p.w.forgetful) }
	p.inTurn(func() { p.sendAs(from, to, longExpiry, true) }, replace, func() {
		for range 34 {
			p.sendAs(from, to, longExpiry, true)
		}
	}, func() { p.backUp(p.w.Hosts[p.w.forgetful]) }, func() { p.send(from, to, longExpiry) }, replace)
}
