package schedule

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

const oblivionOneIn = 3

// oblivion does all that the limits allow to make the mesh forget a tally. A bare quorum saves it. As many of those as may lie then
// hide it, another loses it, and the rest are cut off. Its id is proposed again, and the operator goes on whenever a host allows it.
type oblivion struct {
	authority
	hosts   []core.HostID
	backups map[core.HostID]*sim.Disk
}

// tryOblivion ends a schedule whose hosts are all honest and well, and reports whether it did.
func (w *world) tryOblivion() bool {
	o := &oblivion{authority: w.anyAuthority(), hosts: w.healthy(), backups: map[core.HostID]*sim.Disk{}}
	unwell := func(h *sim.Host) bool { return w.faulty(h.ID) || !slices.Contains(o.hosts, h.ID) }
	if slices.ContainsFunc(w.originals(), unwell) || o.spec().Retired || o.termInForce(o.hosts) != o.spec().Term || w.keepFor == shortKeep {
		return false
	}
	o.play()
	return true
}

func (o *oblivion) play() {
	for _, host := range o.hosts {
		o.backups[host] = pick(o.Rand, o.Hosts[host].Disk.Copy(), sim.NewDisk())
	}
	opener := o.firstOpener(o.hosts)
	quorum, absent := o.bareQuorum(opener.ID)
	o.Partition(absent...)
	m := o.open(opener)
	if o.Run(o.spec().Deadline + o.spec().Period); m == nil || !o.outcomes.toldSaved[told{opener.ID, m.Hash}] {
		return
	}
	o.count("tallies hidden and lost")
	holders := o.drawLiars(quorum)
	if len(holders) < 2 {
		return
	}
	loser, holders := holders[0], holders[1:]
	o.Heal()
	o.Partition(holders...)
	for _, host := range append(slices.Clip(o.unsteady), loser) {
		o.restore(host)
	}
	o.Run(settleTime)
	for range 2 * len(o.spec().Openers) {
		o.Hosts[pick(o.Rand, o.spec().Openers...)].Do(func(n *node.Node) { o.propose(n, m.Question) })
		o.Run(o.spec().Period)
	}
	for _, next := range holders {
		if o.Hosts[loser].Node.Rounds.History.Log(o.id).CatchingUp() {
			break
		}
		loser = next
		o.restore(loser)
		o.Heal()
		o.Run(settleTime)
	}
	o.Heal()
	o.Run(settleTime)
	if r := o.demandRead(pick(o.Rand, o.hosts...), m.Slot.Number); r.State != round.Saved {
		o.broke("T2", "slot %d saved a tally, and reads %v after disks were replaced in turn", r.Slot, r.State)
	}
}

// bareQuorum returns voters that none but the opener can be taken from, and the other voters.
func (o *oblivion) bareQuorum(opener core.HostID) (quorum, absent []core.HostID) {
	body := &o.chain.Latest().Body
	quorum = o.shuffled(o.chain.Latest().Electorate(o.id).HostIDs())
	for _, host := range slices.Clone(quorum) {
		rest := without(quorum, host)
		if host != opener && shareOf(body, o.id, func(h core.HostID) bool { return slices.Contains(rest, h) }).quorum() {
			quorum, absent = rest, append(absent, host)
		}
	}
	return quorum, absent
}

// drawLiars makes liars of as many of the quorum as every authority tolerates, and returns the others.
func (o *oblivion) drawLiars(quorum []core.HostID) (honest []core.HostID) {
	for _, host := range quorum {
		with := o.cast
		if with.unsteady = append(slices.Clip(with.unsteady), host); with.bearsLostDisks(&o.chain.Latest().Body) {
			o.cast = with
		} else {
			honest = append(honest, host)
		}
	}
	return honest
}

func (o *oblivion) restore(host core.HostID) {
	o.tell("host %d is restored", host)
	o.past.lostDisks = append(o.past.lostDisks, host)
	h := o.Hosts[host]
	h.Crash()
	h.Disk = o.backups[host]
	o.restart(h)
}

func (o *oblivion) demandRead(reader core.HostID, slot uint64) (result round.Result) {
	o.Hosts[reader].Do(func(n *node.Node) {
		_ = n.Rounds.Read(o.id, slot, func(r round.Result) { result = r }) // A refusal shows below.
	})
	if !o.await(func() bool { return result.State != 0 }) {
		o.broke("T2", "host %d never reads slot %d", reader, slot)
	}
	return result
}
