package watch

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
)

const (
	// undecidedAfter is how many undecided tallies in a row need attention. One or two may be a split vote.
	undecidedAfter = 3
	// StoppedAfter is how many rounds in a row must go unsaved before voting counts as stopped, with no other sign of that.
	StoppedAfter = 3
	// RelapseRounds is within how many rounds they must have begun to fail twice to need attention, even if the newest was saved.
	RelapseRounds = 10
	// A host that doubts whether a handover has ended gives the voters askingTime to answer. An answer is stale after askedLately.
	askingTime, askedLately = 2 * time.Second, 5 * time.Second
)

// Judgement says whether an authority can decide, as far as this host knows, and why not.
type Judgement struct {
	Findings []Finding
	// Acting opened its last round, or else is its first host in good standing. It means nothing with AllOpenersQuarantined.
	Acting core.HostID
	// Spare is how many more voting hosts it can lose, unless SpareUnknown. Missing lists those that do not count.
	Spare        int
	SpareUnknown bool
	Missing      []core.HostID
	SilentAgents []manifest.AgentID
	// Asking says that this host has just asked the voters, and that a judgement in a moment may know more.
	Asking bool
}

// Finding is one thing that needs attention. Its kind says which of the other fields it uses.
type Finding struct {
	Kind    Kind
	Gravity Gravity
	Hosts   []core.HostID
	Count   int
}

// Gravity says what a finding means for the voting.
type Gravity int

// A finding that rests on the word of a host that may lie, or on what this host has yet to learn, is at most a Doubt.
const (
	Concern Gravity = iota
	Doubt
	Stop
)

// Kind is what has been found. "Its host" is the first of the finding's.
type Kind int

// The kinds of finding.
const (
	AllOpenersQuarantined Kind = iota
	NoOpenerReached
	NoOpenerAble  // Its host is one that is within reach.
	ActingUnable  // No standby has opened a round since.
	ActingLost    // The same.
	GoneQuiet     // Regular rounds have ceased.
	NoWinners     // So many tallies in a row.
	NoneSaved     // Of the last StoppedAfter rounds.
	NoneSavedYet  // The same, but hosts have come back since.
	Relapses      // So many in RelapseRounds.
	SaidUnsaved   // Its host says so of the last round.
	RoundsOverdue // So many.
	LastFailed
	BallotLeftOut // By its host, from so many tallies.
	Unconfirmed
	HandoverWaits
	AwaitsReferees // Its hosts are the absent.
	TooFewAgents   // So many are left.
	WentWithout    // The last rounds did, without its hosts.
	AgentsSilent
	AgentsUnchecked // So many, at its hosts, and no option could win without them.
	OldVotersLost   // Of so many.
	OldVotersUnseen // The same, but they may have handed over.
	OldTermVotesOn
	NoQuorum
	NoSpare
	NothingHeard // From its hosts, though they seem to be within reach.
)

// judge is a Judgement in the making.
type judge struct {
	*Ledger
	Judgement
	electorate *manifest.Electorate
	own        round.Status
	takesPart  bool
	// hangsOnUnchecked says that no option could win without agents that may be frozen.
	hangsOnUnchecked bool
}

// doubt is when a host began to doubt whether a handover has ended, and when it last did.
type doubt struct{ since, last time.Duration }

// Judge judges an authority of the newest manifest. Refresh first, for the hosts as they are at this instant.
func (w *Watch) Judge(id manifest.AuthorityID) Judgement {
	j := &judge{Ledger: w.Ledger(id), electorate: w.env.Manifest().Electorate(id)}
	j.own, j.takesPart = w.rounds.StatusOf(id)
	j.openers()
	j.lastRounds()
	j.ownPart()
	if w.rounds.Terms.HandoverWaits(id) {
		if absent := w.AwaitedReferees(id); len(absent) > 0 {
			j.note(Concern, AwaitsReferees, 0, absent...)
		}
	}
	j.voters()
	j.margin()
	j.ownSight()
	return j.Judgement
}

func (j *judge) note(gravity Gravity, kind Kind, count int, hosts ...core.HostID) {
	j.Findings = append(j.Findings, Finding{kind, gravity, hosts, count})
}

// Running reports whether a host is in the mesh, in good standing and within reach.
func (w *Watch) Running(host core.HostID) bool {
	return w.env.Manifest().Active(host) && !w.env.Standing.Quarantined(host) && w.Reach(host) == Reached
}

// CanOpen is Running, for a host whose disk and clock let it open a round.
func (w *Watch) CanOpen(host core.HostID) bool {
	return w.Running(host) && !(w.Report(host).Faults &^ NotCounted).StopVoting()
}

func (w *Watch) canVote(host core.HostID) bool {
	return w.Running(host) && !w.Report(host).Faults.StopVoting()
}

func (j *judge) openers() {
	w := j.w
	standing := slices.DeleteFunc(slices.Clone(j.electorate.Openers), w.env.Standing.Quarantined)
	if len(standing) == 0 {
		j.note(Stop, AllOpenersQuarantined, 0)
		return
	}
	j.Acting = standing[0]
	if last, used := j.Last(); used && slices.Contains(standing, last.Opener) {
		j.Acting = last.Opener
	}
	switch reached := slices.IndexFunc(standing, w.Running); {
	case reached < 0:
		j.note(Stop, NoOpenerReached, 0)
	case !slices.ContainsFunc(standing, w.CanOpen):
		j.note(Stop, NoOpenerAble, 0, standing[reached])
	case !w.Running(j.Acting):
		j.note(Concern, ActingLost, 0)
	case !w.CanOpen(j.Acting):
		j.note(Concern, ActingUnable, 0)
	}
}

func (j *judge) lastRounds() {
	last, used := j.Last()
	if j.Quiet() {
		j.note(Stop, GoneQuiet, 0)
	}
	if run := j.UndecidedRun(); run >= undecidedAfter {
		j.note(Concern, NoWinners, run)
	}
	switch marks := j.Newest(StoppedAfter); {
	case len(marks) < StoppedAfter || slices.ContainsFunc(marks, func(m Mark) bool { return m.State == round.Saved }):
	case j.mendedSince(last.Opened):
		j.note(Concern, NoneSavedYet, 0)
	case j.Followed():
		j.note(Stop, NoneSaved, 0)
	default: // A round that no quorum saw leaves nothing but its opener's word.
		j.note(Doubt, NoneSaved, 0)
	}
	if times := j.Relapses(RelapseRounds); times > 1 {
		j.note(Concern, Relapses, times)
	}
	if used && last.State != round.Saved && !j.Followed() {
		j.note(Concern, SaidUnsaved, 0, last.Reporter)
	}
}

// mendedSince reports whether a quorum is well now, and one of its hosts was in trouble after a round opened. That round then says little of the next.
func (j *judge) mendedSince(opened time.Time) bool {
	quorate := j.electorate.Spare(func(at int) bool { return j.w.CanOpen(j.electorate.Members[at].Host) }) >= 0
	return quorate && slices.ContainsFunc(j.electorate.Members, func(member manifest.Member) bool {
		return j.w.CanOpen(member.Host) && j.w.TroubledSince(member.Host, opened)
	})
}

// ownPart adds what a host knows from taking part in an authority's rounds.
func (j *judge) ownPart() {
	if j.own.Overdue > 0 {
		j.note(Concern, RoundsOverdue, j.own.Overdue)
	}
	if j.own.Last != nil && j.own.Last.State == round.Failed {
		j.note(Concern, LastFailed, 0)
	}
	for _, left := range j.own.LeftOut {
		j.note(Concern, BallotLeftOut, left.Rounds, left.Opener)
	}
	if j.own.Unconfirmed {
		j.note(Stop, Unconfirmed, 0)
	}
	if j.own.HandingOver {
		j.note(Concern, HandoverWaits, 0)
	}
}

// voters counts the hosts to spare. A host counts only while its neighbours hear it, it reports no fault, and rounds do not go without it.
func (j *judge) voters() {
	var unexplained, unsure []core.HostID
	present, voting, unchecked := 0, 0, 0
	// One that keeps starting may well vote in between, so it is left out only where the others are a quorum.
	enoughSteady := j.electorate.Spare(func(at int) bool {
		host := j.electorate.Members[at].Host
		return j.w.canVote(host) && !j.w.keepsStarting(host) && j.Absent(at, host) == nil
	}) >= 0
	j.Spare = j.electorate.Spare(func(at int) bool {
		member, silent := j.electorate.Members[at], 0
		for _, voter := range j.w.Report(member.Host).Silent {
			if voter.Authority == j.id {
				j.SilentAgents, silent = append(j.SilentAgents, voter.Agent), silent+1
			}
		}
		able := j.w.canVote(member.Host) && (!enoughSteady || !j.w.keepsStarting(member.Host))
		if able && j.Absent(at, member.Host) != nil {
			able, unexplained = false, append(unexplained, member.Host)
		}
		if able {
			present, voting = present+len(member.Agents), voting+len(member.Agents)-silent
			for _, voter := range j.w.Report(member.Host).Unchecked {
				if voter.Authority == j.id {
					unsure, unchecked = append(unsure, member.Host), unchecked+1
				}
			}
		} else {
			j.Missing = append(j.Missing, member.Host)
		}
		return able
	})
	// Agents that are only slow have several motions unanswered too, and their rounds are won.
	last, used := j.Last()
	lastWon := last.State == round.Saved && !last.Undecided
	switch {
	case j.Spare < 0 || j.electorate.Wins(voting-unchecked):
	case j.electorate.Wins(voting):
		j.hangsOnUnchecked = true
		j.note(Concern, AgentsUnchecked, unchecked, slices.Compact(unsure)...)
	case !j.electorate.Wins(present) || used && !lastWon:
		j.Spare = 0
		j.note(Stop, TooFewAgents, voting)
	case !used || j.w.env.Wall().Sub(last.Opened) > j.spec().Deadline+goneAfter*tick: // They may connect only to vote.
		j.Spare = 0
		j.note(Doubt, TooFewAgents, voting)
	}
	if len(unexplained) > 0 {
		j.note(Concern, WentWithout, 0, unexplained...)
	}
	if len(j.SilentAgents) > 0 {
		j.note(Concern, AgentsSilent, 0)
	}
}

// margin withdraws a spare that the rounds do not bear out. A failure that has been certified shows a quorum.
func (j *judge) margin() {
	w := j.w
	last, used := j.Last()
	j.SpareUnknown = !w.Informed()
	oldLost, oldVoters := j.oldVotersLost()
	savedUnderManifest := last.State == round.Saved && last.Opened.After(w.env.Manifest().Issued)
	switch {
	case oldLost && j.takesPart:
		j.Spare = min(j.Spare, -1)
		j.note(Stop, OldVotersLost, oldVoters)
	case oldLost && j.Spare >= 0: // This host hears of a handover only once it has asked.
		j.Spare, j.SpareUnknown, j.Asking = 0, true, j.keepAsking()
		j.note(Doubt, OldVotersUnseen, oldVoters)
	case !oldLost && j.Spare < 0 && savedUnderManifest && w.rounds.Terms.HandoverWaits(j.id):
		j.note(Concern, OldTermVotesOn, 0)
	case j.Spare < 0 && j.lastQuorumStands():
		j.Spare = 0
		j.note(Concern, NoSpare, 0)
	case j.Spare < 0:
		j.note(Stop, NoQuorum, 0)
	case slices.ContainsFunc(j.Findings, func(f Finding) bool { return f.Kind == TooFewAgents }): // It is past having none to spare.
	case j.Spare == 0:
		j.note(Concern, NoSpare, 0)
	case used && last.State != round.Saved && (j.own.Overdue > 0 || !j.Followed()):
		j.Spare, j.SpareUnknown = 0, true
		j.doubtUnsaved(last)
	}
	if j.Spare >= 0 && (j.countsOnSilence() || j.hangsOnUnchecked) {
		j.Spare, j.SpareUnknown = 0, true
	}
}

// doubtUnsaved lets a last round that was not saved cast doubt on the voting, if nothing else explains it.
func (j *judge) doubtUnsaved(last Mark) {
	at := slices.IndexFunc(j.Findings, func(f Finding) bool { return f.Kind == RoundsOverdue || f.Kind == SaidUnsaved })
	if at >= 0 && !j.mendedSince(last.Opened) && !slices.ContainsFunc(j.Findings, func(f Finding) bool { return f.Gravity > Concern }) {
		j.Findings[at].Gravity = Doubt
	}
}

// lastQuorumStands reports whether the hosts in the last tally all still run, and gave their ballots in spite of any fault that they report.
// The tally itself refutes one that says that its ballots are not being counted.
func (j *judge) lastQuorumStands() bool {
	last, _ := j.Last()
	return last.term == j.spec().Term && j.electorate.Spare(func(at int) bool {
		host := j.electorate.Members[at].Host
		held := j.w.reports[host]
		return last.counted.Has(at) && j.w.Running(host) && (j.w.CanOpen(host) || held.faultedAt.Before(last.Opened))
	}) >= 0
}

// oldVotersLost reports whether a waiting handover lacks its old quorum. A new machine under an old name has no key of that term.
func (j *judge) oldVotersLost() (lost bool, voters int) {
	w := j.w
	old := w.rounds.Terms.OldVoters(j.id)
	if old == nil {
		return false, 0
	}
	return old.Spare(func(at int) bool {
		host := old.Members[at].Host
		return w.env.Chain.Continues(host, old.Manifest.Hosts[host].Key) && w.canVote(host) && w.Report(host).Faults&Keyless == 0
	}) < 0, len(old.Members)
}

func (j *judge) keepAsking() bool {
	now := j.w.env.Now()
	if j.doubt.last == 0 || now > j.doubt.last+askedLately {
		j.doubt.since = now
	}
	j.doubt.last = now
	return now < j.doubt.since+askingTime
}

// lacksOldKey reports whether a handover needs a key that this host has replaced, and does not have.
func (w *Watch) lacksOldKey() bool {
	for id := range manifest.AuthorityID(len(w.env.Manifest().Authorities)) {
		if !w.rounds.Serves(id) {
			continue
		}
		old := w.rounds.Terms.OldVoters(id)
		if old == nil || !old.Manifest.VotesIn(w.env.Self, id) {
			continue
		}
		key := old.Manifest.Hosts[w.env.Self].Key
		if key != w.env.Manifest().Hosts[w.env.Self].Key && !slices.ContainsFunc(w.env.OldSigners, func(s keys.Signer) bool { return s.Public() == key }) {
			return true
		}
	}
	return false
}
