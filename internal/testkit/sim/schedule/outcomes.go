package schedule

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/audit/presence"
	"github.com/quarantine-mesh/qmesh/internal/protocol/audit/quarantine"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/history"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
)

// outcomes checks what honest hosts tell their agents against T1, T2 and T3.
type outcomes struct {
	w *world
	// cast holds the votes that hosts said were counted.
	cast map[vote]int
	// timeToVote holds until when each host must wait for the agents that it has shown a motion.
	timeToVote map[told]time.Duration
	// clockJumps counts each host's. Its wall clock tells the time left only if it has had none since it started.
	clockJumps map[core.HostID]int
	// decided holds each slot's outcome, from when an attacker could first make a record of it.
	decided map[place]*tally.Value
	// ceded holds the slots that a term has left to the next.
	ceded map[tally.Slot]bool
	// toldSaved holds the rounds that each host has called saved.
	toldSaved map[told]bool
	// failed and empty hold the rounds and slots that some host has called so.
	failed map[keys.Hash]core.HostID
	empty  map[place]core.HostID
}

type told struct {
	host   core.HostID
	motion keys.Hash
}

type vote struct {
	motion keys.Hash
	agent  manifest.AgentID
}

func newOutcomes(w *world) *outcomes {
	return &outcomes{
		w: w, cast: map[vote]int{}, timeToVote: map[told]time.Duration{}, clockJumps: map[core.HostID]int{},
		decided: map[place]*tally.Value{}, ceded: map[tally.Slot]bool{},
		toldSaved: map[told]bool{}, failed: map[keys.Hash]core.HostID{}, empty: map[place]core.HostID{},
	}
}

// watch puts the checkers on an honest host.
func (w *world) watch(n *node.Node) {
	n.Rounds.History.Reporting.Watch(func(report *history.Report) {
		w.ledger.notePledges(n.Env.Self, report)
		w.ledger.noteIfFar(n.Env, place{report.Authority, report.From + history.MaxSpan})
	})
	n.Rounds.Results.Watch(func(r round.Result) { w.outcomes.judge(n.Env, r) })
	n.Quarantine.Added.Watch(func(r *quarantine.Record) {
		w.count("proofs held")
		if !w.colludes(r.Finding.Host) && !w.cabal.stolen[r.Finding.Key] {
			w.broke("Q1", "host %d quarantined honest host %d, which it says %s", n.Env.Self, r.Finding.Host, r.Finding.Offence)
		}
	})
	n.Presence.Alarmed.Watch(func(twin *presence.Twin) {
		w.count("twin alarms")
		if !w.faulty(twin.Host) && !w.OutcomesOnly {
			w.broke("pledge", "host %d raised a twin alarm of kind %d about host %d, which was never cloned", n.Env.Self, twin.Kind, twin.Host)
		}
	})
	if own, ok := n.Presence.Announcement(n.Env.Self); ok {
		w.cabal.announcements = append(w.cabal.announcements, own.Statement)
	}
}

// choices reads each agent's vote from a tally.
func choices(b *book, v *tally.Value, visit func(agent manifest.AgentID, choice int)) {
	for seat, agent := range b.SeatAgents() {
		choice, counted := 0, false
		for _, sum := range v.Tally.Sums {
			switch {
			case !sum.Seats.Has(seat):
			case sum.Choice >= tally.MaxOptions:
				choice += (sum.Choice - tally.MaxOptions) * tally.MaxOptions
			default:
				choice, counted = choice+sum.Choice, true
			}
		}
		if counted {
			visit(agent, choice)
		}
	}
}

// counted returns the hosts whose agents a tally counts.
func counted(b *book, v *tally.Value) (hosts []core.HostID) {
	choices(b, v, func(agent manifest.AgentID, _ int) { hosts = append(hosts, b.Manifest.Agents[agent].Host) })
	slices.Sort(hosts)
	return slices.Compact(hosts)
}

// signed checks a tally as its honest opener signs it.
func (o *outcomes) signed(opener *core.Env, b *book, v *tally.Value) {
	for _, host := range counted(b, v) {
		if _, _, convicted := opener.Standing.Convicted(b.Manifest.Hosts[host].Key); convicted {
			o.w.broke("T1", "host %d signed a tally that counts host %d, whose proof it holds", opener.Self, host)
		}
	}
}

// signedFor takes a value as decided once the faulty hosts could complete its
// record, since they may keep that record to themselves until it does most harm.
func (o *outcomes) signedFor(b *book, q *question) {
	if q.kind == quorum.CallCommit && b.share(func(h core.HostID) bool { return o.w.faulty(h) || q.signedBy(h) }).quorum() &&
		!o.w.overrun && q.call.Lock().Verify(o.w.chain) == nil {
		q.decisive = true
		o.decide(b, q.call.Value, q.view)
	}
}

func (o *outcomes) decide(b *book, v *tally.Value, view uint64) {
	w, at := o.w, placeOf(b.Slot)
	first := o.decided[at]
	switch {
	case v.Ceded && (first == nil || first.Slot != v.Slot):
		o.ceded[v.Slot] = true
		w.count("slots ceded")
		return
	case o.ceded[v.Slot] || first != nil && first.Hash() != v.Hash():
		w.broke("T3", "slot %v has two outcomes: %s in term %d is the second", at, describe(v), v.Slot.Term)
	case first != nil:
		return
	}
	w.tell("slot %v is decided: %s", b.Slot, describe(v))
	o.decided[at] = v
	switch {
	case !v.Saved():
		w.count("slots failed")
		return
	case view > 0:
		w.count("tallies saved by closers")
	case w.colludes(v.Motion.Opener()):
		w.count("tallies saved by colluders")
	}
	w.count("tallies saved")
	if b.Slot.Term > 1 {
		w.count("tallies saved after a handover")
	}
	o.checkTally(b, v)
	w.checkSavedOnce(v.Motion)
	o.checkNotDenied(at)
}

func (o *outcomes) checkTally(b *book, v *tally.Value) {
	w, hosts := o.w, counted(b, v)
	if !b.share(func(h core.HostID) bool { return slices.Contains(hosts, h) }).quorum() {
		w.broke("T1", "slot %d saved a tally of hosts %v, which are no quorum", b.Slot.Number, hosts)
	}
	// A waiting term's openers may open for the term in force, from the date of their manifest on.
	if !slices.ContainsFunc(w.chain.Terms(b.Slot.Authority), func(term uint64) bool {
		m, err := w.chain.Term(b.Slot.Authority, term)
		return err == nil && slices.Contains(m.Authorities[b.Slot.Authority].Openers, v.Tally.Statement.Host) &&
			(term == b.Slot.Term || term > b.Slot.Term && b.End().After(m.Issued))
	}) {
		w.broke("T1", "slot %d saved a tally by host %d, which may not open", b.Slot.Number, v.Tally.Statement.Host)
	}
	choices(b, v, func(agent manifest.AgentID, choice int) {
		cast, ok := o.cast[vote{v.Motion.Hash, agent}]
		if !ok {
			cast = tally.Silent
		}
		if choice != cast && !w.faulty(b.Manifest.Agents[agent].Host) && !w.OutcomesOnly {
			w.broke("T1", "slot %d counts choice %d for agent %d, who cast %d", b.Slot.Number, choice, agent, cast)
		}
		if ok && cast >= 0 && v.Motion.Ordered != asksAmount(v.Motion) && !w.faulty(b.Manifest.Agents[agent].Host) {
			w.broke("T1", "slot %d counts the vote of agent %d as another kind than it cast", b.Slot.Number, agent)
		}
	})
}

// checkNotDenied compares a saved tally with what hosts have said without a certificate.
func (o *outcomes) checkNotDenied(at place) {
	v := o.decided[at]
	if v == nil || !v.Saved() {
		return
	}
	if host, ok := o.failed[v.Motion.Hash]; ok {
		o.w.broke("T3", "host %d said that the round failed which slot %v saved", host, at)
	}
	if host, ok := o.empty[at]; ok {
		o.w.broke("T2", "host %d said that slot %v is empty, which saved a tally", host, at)
	}
}

// judge checks one result that an honest host gives.
func (o *outcomes) judge(env *core.Env, r round.Result) {
	w, at := o.w, place{r.Authority, r.Slot}
	if w.overrun {
		return
	}
	if r.Motion != nil && w.cabal.belated[r.Motion.Hash] {
		w.broke("T2", "host %d took up a motion for past slot %d that its opener signed after its quarantine", env.Self, r.Slot)
	}
	switch r.State {
	case round.Failed:
		o.failed[r.Motion.Hash] = env.Self
	case round.Empty:
		w.tell("host %d lists slot %d as empty", env.Self, r.Slot)
		w.count("slots listed as empty")
		o.empty[at] = env.Self
	case round.Archived:
		w.count("slots listed as archived")
		if !(authority{world: w, id: r.Authority}).mayBeArchived(r.Slot) {
			w.broke("T2", "host %d says that slot %v is archived, and no archive has it", env.Self, at)
		}
	case round.Saved:
		o.toldSaved[told{env.Self, r.Motion.Hash}] = true
		o.checkWinner(env, r)
	}
	if r.Rival != nil {
		o.failed[r.Rival.Hash] = env.Self
	}
	if r.Record != nil {
		o.checkRecord(env, r)
	}
	o.checkNotDenied(at)
}

func (o *outcomes) checkRecord(env *core.Env, r round.Result) {
	w, record := o.w, r.Record
	if err := record.Verify(w.chain); err != nil || record.Slot.Number != r.Slot || record.Saved() != (r.State == round.Saved) {
		w.broke("T1", "host %d says that slot %d is %v, on a record that does not show it (%v)", env.Self, r.Slot, r.State, err)
	}
	if w.cabal.forged[record.Hash()] {
		w.broke("T3", "host %d took a record of slot %d that was made with the stolen keys of ended term %d", env.Self, r.Slot, record.Slot.Term)
	}
	b := w.ledger.book(record.Slot)
	for _, c := range []tally.Certificate{record.Endorsed, record.Committed} {
		if !b.isQuorum(c.Members) {
			w.broke("T1", "host %d took a certificate of %d hosts for slot %d, which are no quorum", env.Self, c.Members.Count(), r.Slot)
		}
	}
	o.decide(b, &record.Value, record.View)
}

func (o *outcomes) checkWinner(env *core.Env, r round.Result) {
	if r.Record == nil {
		o.w.broke("T1", "host %d says that slot %d is saved, and has no record", env.Self, r.Slot)
	}
	o.checkVerdict(env, r)
}
