package schedule

import (
	"errors"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

// succession is an operator who moves an authority about, and takes each step as soon as the hosts say that it is safe.
// It judges by what is in the hosts' stores, since a read would fetch what they lack.
type succession struct {
	authority
	hosts []core.HostID
	// saved holds the rounds that were saved since it began.
	saved []*tally.Motion
	// former holds the hosts that the authority last moved from.
	former []core.HostID
}

// succeed ends a schedule whose hosts are all honest and well.
func (w *world) succeed() {
	s := &succession{authority: w.anyAuthority(), hosts: w.healthy()}
	unwell := func(h *sim.Host) bool { return w.faulty(h.ID) || !slices.Contains(s.hosts, h.ID) }
	if slices.ContainsFunc(w.originals(), unwell) || len(s.ledger.spentFar[s.id]) > 0 || len(w.authorities()) > 1 || !s.live(s.hosts) || w.keepFor == shortKeep {
		return
	}
	s.installAt(s.hosts)
	s.Run(settleTime)
	for range 3 {
		if m := s.demandRound(s.hosts); m != nil {
			s.saved = append(s.saved, m)
		}
		pick(w.Rand, s.moveAway, s.moveAway, s.moveBack, s.moveTwice, s.rotateOne, s.nameNewArchivers)()
		s.Run(settleTime)
		s.demandHistory(s.voters()...)
		s.repeatIDs()
		if w.oneIn(2) {
			s.replaceDisks(s.voters())
		}
	}
	if w.oneIn(2) {
		s.retire()
	}
}

func (s *succession) voters() []core.HostID { return s.chain.Latest().Electorate(s.id).HostIDs() }

// move gives the authority to other hosts where there are enough, and else to a few drawn from all.
func (s *succession) move() {
	former := s.voters()
	hosts := slices.DeleteFunc(s.shuffled(s.hosts), func(h core.HostID) bool { return slices.Contains(former, h) })
	if len(hosts) < 2 {
		hosts = s.shuffled(s.hosts)[:2+s.Rand.IntN(len(s.hosts)/2-1)]
	}
	s.moveTo(hosts)
}

func (s *succession) moveTo(hosts []core.HostID) {
	s.former = s.voters()
	draft := s.draft()
	spec := &draft.Authorities[s.id]
	spec.Voters, spec.Proposers, spec.Openers = nil, nil, []core.HostID{hosts[0], s.spec().Openers[0]}
	spec.Openers = slices.Compact(spec.Openers)
	for _, host := range slices.Sorted(slices.Values(hosts)) {
		spec.Voters = append(spec.Voters, firstAgent(host))
	}
	s.publish(draft, "whole electorate")
}

// moveAway has the old term open one more round after the manifest has come.
func (s *succession) moveAway() {
	opener := s.firstOpener(s.hosts)
	s.Run(s.spec().Period - s.Now()%s.spec().Period + s.spec().Period/8)
	s.move()
	s.installAt(s.hosts)
	s.Run(s.spec().Period / 4)
	opened, err := opener.Propose(s.id, s.question())
	s.Run(s.spec().Deadline)
	if err == nil && s.outcomes.toldSaved[told{opener.ID, opened.Motion.Hash}] {
		s.count("last rounds of a term")
		s.saved = append(s.saved, opened.Motion)
	}
}

// moveBack returns the authority to hosts that have missed a round of it.
func (s *succession) moveBack() {
	s.moveAway()
	s.Run(settleTime)
	if m := s.demandRound(s.hosts); m != nil {
		s.saved = append(s.saved, m)
	}
	s.count("returns of former voters")
	s.moveTo(s.former)
	s.installAt(s.hosts)
}

func (s *succession) moveTwice() {
	s.move()
	s.move()
	s.installAt(s.hosts)
	s.Run(settleTime)
}

func (s *succession) rotateOne() {
	last, draft, h := s.chain.Latest(), s.draft(), s.Hosts[pick(s.Rand, s.voters()...)]
	s.enrolAgain(draft, h)
	draft.SetRotations(last)
	s.publish(draft, "plain rotation")
	s.installAt(s.hosts)
	s.restart(h)
	s.Run(settleTime)
	for _, m := range s.saved {
		if m.Slot.Term == last.Authorities[s.id].Term && h.Node.Rounds.History.Log(s.id).Stranded(m.Slot.Number) {
			s.broke("T2", "host %d takes slot %d for stranded, although all of its voters are there", h.ID, m.Slot.Number)
		}
	}
}

// nameNewArchivers also gives one a new disk while the other is paused.
func (s *succession) nameNewArchivers() {
	named := s.shuffled(s.hosts)[:2]
	s.nameArchivers(s.hosts, named...)
	if slices.Contains(s.voters(), named[0]) {
		return
	}
	h, other := s.Hosts[named[0]], s.Hosts[named[1]]
	other.Pause()
	s.newDisk(h)
	s.Run(settleTime)
	if archiving, _ := h.Node.Rounds.History.Archiving(); !archiving.Refilling {
		s.broke("T2", "archiver %d has a new disk and has not heard the other, but does not say that it is refilling", h.ID)
	}
	other.Resume()
	s.Run(settleTime)
}

func (s *succession) newDisk(h *sim.Host) {
	s.tell("host %d gets a new disk", h.ID)
	s.count("disks replaced after a move")
	s.past.lostDisks = append(s.past.lostDisks, h.ID)
	h.Crash()
	h.Disk = sim.NewDisk()
	s.restart(h)
}

func (s *succession) replaceDisks(hosts []core.HostID) {
	for _, host := range hosts[:min(len(hosts), 4)] {
		if len(hosts) > 1 {
			s.newDisk(s.Hosts[host])
			s.Run(s.spec().Period)
			s.demandHistory(host)
		}
	}
	s.Run(settleTime)
}

func (s *succession) retire() {
	hosts, draft := s.voters(), s.draft()
	draft.Authorities[s.id].Retired = true
	s.publish(draft, retirement)
	s.installAt(s.hosts)
	s.Run(settleTime)
	s.replaceDisks(hosts)
}

// lockStaysOpen reports whether an ended term has locked a tally in a slot that nobody can close. Its locks may be all that is left of that tally,
// so no later voter may say that it has all history.
func (s *succession) lockStaysOpen() bool {
	for _, b := range s.ledger.books {
		ended := b.Slot.Authority == s.id && (b.Slot.Term < s.spec().Term || s.spec().Retired)
		if ended && b.tallyLockedBy(s.hosts) && !s.decidedAnywhere(b.Slot.Number) && !s.closable(s.hosts, b.Slot.Number) {
			return true
		}
	}
	return false
}

// tallyLockedBy reports whether one of the hosts has signed for the lock of a tally: in a commitment, or in a report of its rank.
// A lock whose call reached nobody is on its caller's disk all the same, and the voters that take it from there only report it.
func (b *book) tallyLockedBy(hosts []core.HostID) bool {
	return slices.ContainsFunc(b.questions, func(lock *question) bool {
		return lock.kind == quorum.CallCommit && lock.call.Value.Saved() && slices.ContainsFunc(b.questions, func(q *question) bool {
			showsLock := q == lock || (q.kind == quorum.CallPoll && q.rank == lock.view+1)
			return showsLock && slices.ContainsFunc(hosts, q.signedBy)
		})
	})
}

// holdsEveryTally reports whether a host's store has the outcome of each slot that any host has saved, unless it is pruned.
func (s *succession) holdsEveryTally(host core.HostID) bool {
	own := s.Hosts[host].Node.Rounds.History.Log(s.id)
	saves := func(q *question) bool { return q.decisive && q.call.Value.Saved() }
	for _, b := range s.ledger.books {
		lacks := b.Slot.Authority == s.id && !own.Decided(b.Slot.Number) && !own.Archived(b.Slot.Number)
		if lacks && slices.ContainsFunc(b.questions, saves) && s.decidedAnywhere(b.Slot.Number) {
			return false
		}
	}
	return true
}

func (s *succession) decidedAnywhere(slot uint64) bool {
	return slices.ContainsFunc(s.hosts, func(h core.HostID) bool { return s.Hosts[h].Node.Rounds.History.Log(s.id).Decided(slot) })
}

// demandHistory waits for each host to say that it has caught up, and then looks into its store.
func (s *succession) demandHistory(hosts ...core.HostID) {
	for _, host := range hosts {
		log := s.Hosts[host].Node.Rounds.History.Log(s.id)
		if !s.await(func() bool { return !log.CatchingUp() || !s.Hosts[host].Node.Rounds.Serves(s.id) }) && !s.excuses(lockLeftOpen, s.lockStaysOpen() && s.holdsEveryTally(host)) {
			s.broke("T2", "host %d never catches up, although all hosts are well", host)
		}
		for _, m := range s.saved {
			if s.count("tallies found in a store"); !log.Decided(m.Slot.Number) {
				s.broke("T2", "host %d says that it has caught up, and lacks the tally of slot %d", host, m.Slot.Number)
			}
		}
	}
}

func (s *succession) repeatIDs() {
	opener := s.firstOpener(s.hosts)
	for _, m := range s.saved {
		s.count("motion ids repeated after a move")
		if _, err := opener.Propose(s.id, tally.Question{ID: m.ID, Options: []string{"other", "options"}}); !errors.Is(err, round.ErrIDInUse) {
			s.broke("T3", "host %d does not refuse the id of the round that slot %d saved: %v", opener.ID, m.Slot.Number, err)
		}
	}
}
