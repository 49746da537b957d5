package api

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/protocol/watch"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

const (
	// undecidedAfter is how many undecided tallies in a row need attention. One or two may be a split vote.
	undecidedAfter = 3
	// stoppedAfter is how many rounds in a row must go unsaved before voting counts as stopped, with no other sign of that.
	stoppedAfter = 3
	// Rounds that have begun to fail more than once in the last relapseRounds need attention, even if the newest was saved.
	relapseRounds = 10
)

// authorityView is an AuthorityView as it is being written.
type authorityView struct {
	survey
	*qmeshv1.AuthorityView
	id     manifest.AuthorityID
	ledger *watch.Ledger
}

// authority returns this host's view of any authority, with so many of its rounds.
func (s survey) authority(id manifest.AuthorityID, rounds int) *qmeshv1.AuthorityView {
	n, e := s.node, s.node.Env.Manifest().Electorate(id)
	v := authorityView{s, &qmeshv1.AuthorityView{
		Name: e.Name, Hosts: uint32(len(e.Members)), DeadlineMs: uint32(e.Deadline.Milliseconds()), PeriodNs: uint64(e.Period), OffsetNs: uint64(e.Offset),
	}, id, s.watch.Ledger(id)}
	for _, result := range slices.Backward(n.Rounds.Latest(id, rounds)) {
		message := resultMessage(n, &result, false)
		message.Motion.Body, message.Rival = nil, nil
		v.Rounds = append(v.Rounds, message)
	}
	if oldest := n.Rounds.Known(id, 0, 1); len(oldest) > 0 {
		v.OldestSlot = oldest[0].Slot
	}
	v.addOpeners(e)
	v.addLedger(e, rounds)
	own, takesPart := n.Rounds.StatusOf(id)
	v.Followed = v.ledger.Followed()
	v.addOwnPart(own)
	v.addVoters(e)
	v.judgeMargin(own, takesPart)
	return v.AuthorityView
}

func (v authorityView) concern(format string, args ...any) {
	v.Concerns = append(v.Concerns, fmt.Sprintf("%s: %s", v.GetName(), fmt.Sprintf(format, args...)))
}

// stop is concern for what keeps the authority from deciding anything.
func (v authorityView) stop(format string, args ...any) {
	v.concern(format, args...)
	v.Stopped = fmt.Sprintf(format, args...)
}

func (v authorityView) addOpeners(e *manifest.Electorate) {
	m := v.node.Env.Manifest()
	standing := slices.DeleteFunc(slices.Clone(e.Openers), v.node.Quarantine.Quarantined)
	if len(standing) == 0 {
		v.stop("all of its hosts are quarantined, so no round can open")
		return
	}
	acting := standing[0]
	if last, used := v.ledger.Last(); used && slices.Contains(standing, last.Opener) {
		acting = last.Opener
	}
	v.Acting = m.Hosts[acting].Name
	switch {
	case !slices.ContainsFunc(standing, v.running):
		v.stop("none of its hosts can be reached, so no round can open")
	case !slices.ContainsFunc(standing, v.canOpen):
		reached := standing[slices.IndexFunc(standing, v.running)]
		v.stop("none of its hosts can open a round: %s says that %s", m.Hosts[reached].Name, v.handicap(reached))
	case v.running(acting) && !v.canOpen(acting):
		v.concern("its acting host, %s, says that %s, and no standby has opened a round since", v.GetActing(), v.handicap(acting))
	case !v.running(acting):
		v.concern("its acting host, %s, cannot be reached, and no standby has opened a round since", v.GetActing())
	}
}

func (v authorityView) addLedger(e *manifest.Electorate, rounds int) {
	m := v.node.Env.Manifest()
	for _, mark := range v.ledger.Newest(rounds) {
		v.Marks = append(v.Marks, &qmeshv1.RoundMark{
			Slot: mark.Slot, State: states[mark.State], Late: mark.Late, Undecided: mark.Undecided,
			Opener: m.Hosts[mark.Opener].Name, Opened: timestamppb.New(mark.Opened), TookMs: uint32(mark.Took.Milliseconds()),
		})
	}
	for _, incident := range v.ledger.Incidents {
		v.Incidents = append(v.Incidents, &qmeshv1.Incident{
			Kind: qmeshv1.Incident_Kind(incident.Kind), FromSlot: incident.From, ToSlot: incident.To, Rounds: uint32(incident.Rounds), Partial: incident.Partial,
		})
	}
	last, used := v.ledger.Last()
	v.Quiet = v.ledger.Quiet()
	source := ""
	if used && !v.ledger.Followed() {
		source = fmt.Sprintf(", by the word of host %s", m.Hosts[last.Reporter].Name)
	}
	if v.GetQuiet() {
		v.stop("it has gone quiet: no round for %v, where one came every %v%s", v.node.Env.Wall().Sub(last.Opened).Round(time.Second), v.ledger.UsualGap(), source)
	}
	if run := v.ledger.UndecidedRun(); run >= undecidedAfter {
		v.concern("its last %d tallies had no winner", run)
	}
	if marks := v.ledger.Newest(stoppedAfter); len(marks) == stoppedAfter && !slices.ContainsFunc(marks, func(m watch.Mark) bool { return m.State == round.Saved }) {
		if v.mendedSince(e, last.Opened) {
			v.concern("none of its last %d rounds was saved%s, and none has been tried since hosts came back", stoppedAfter, source)
		} else {
			v.stop("none of its last %d rounds was saved%s", stoppedAfter, source)
		}
	}
	if times := v.ledger.Relapses(relapseRounds); times > 1 {
		v.concern("its rounds have begun to fail %d times in the last %d", times, relapseRounds)
	}
	if used && last.State != round.Saved && !v.ledger.Followed() {
		v.concern("host %s says that its last round, in slot %d, was not saved", m.Hosts[last.Reporter].Name, last.Slot)
	}
}

// mendedSince reports whether a voting host that is well now was in trouble after a round opened. That round then says little of the next.
func (v authorityView) mendedSince(e *manifest.Electorate, opened time.Time) bool {
	return slices.ContainsFunc(e.Members, func(member manifest.Member) bool {
		return v.canOpen(member.Host) && v.watch.TroubledSince(member.Host, opened)
	})
}

// addOwnPart adds what a host knows from taking part in an authority's rounds.
func (v authorityView) addOwnPart(own round.Status) {
	v.CatchingUp = own.CatchingUp
	if own.Overdue > 0 {
		v.concern("overdue rounds that wait for a quorum: %d", own.Overdue)
	}
	if own.Last != nil && own.Last.State == round.Failed {
		v.concern("its last round, in slot %d, failed: %s", own.Last.Slot, validText(own.Last.Reason))
	}
	for _, left := range own.LeftOut {
		v.concern("host %s has left this host's ballot out of %d tallies that it could have changed", v.node.Env.Manifest().Hosts[left.Opener].Name, left.Rounds)
	}
	if own.Unconfirmed {
		v.stop("no actuator may act on its tallies until the handover ends, since too few of the old voters keep their keys and stay in the new electorate")
	}
	if own.HandingOver {
		v.concern("a new electorate waits for the old one to hand over")
	}
}

// addVoters counts the hosts to spare. A host counts only while its neighbours hear it, it reports no fault, and rounds do not go without it.
func (v authorityView) addVoters(e *manifest.Electorate) {
	m := v.node.Env.Manifest()
	var unexplained []string
	agents := 0
	v.Spare = int32(e.Spare(func(at int) bool {
		host := e.Members[at].Host
		report, name := v.watch.Report(host), m.Hosts[host].Name
		for _, voter := range report.Silent {
			if voter.Authority == v.id {
				v.SilentAgents = append(v.SilentAgents, m.Agents[voter.Agent].Name)
			}
		}
		if v.node.Quarantine.Quarantined(host) {
			v.Quarantined++
		} else if v.suspects[host] != "" {
			v.Suspect++
		}
		able := v.running(host) && !report.Faults.StopVoting()
		if able && v.ledger.Absent(at, host) != nil {
			able, unexplained = false, append(unexplained, name)
		}
		if !able {
			v.Missing = append(v.Missing, name)
		} else {
			agents += len(e.Members[at].Agents)
		}
		return able
	}))
	if v.GetSpare() >= 0 && !e.Wins(agents) {
		v.stop("only %d of its %d agents are left, too few for any option to have the winning share", agents, len(e.Voters))
	}
	if len(unexplained) > 0 {
		v.concern("its last rounds went without %s", some(unexplained))
	}
	if silent := v.GetSilentAgents(); len(silent) > 0 {
		v.concern("%d of its %d agents have stopped voting: %s", len(silent), len(e.Voters), some(silent))
	}
}

// judgeMargin withdraws a spare that the rounds do not bear out. A failure that has been certified shows a quorum.
func (v authorityView) judgeMargin(own round.Status, takesPart bool) {
	last, used := v.ledger.Last()
	v.SpareUnknown = !v.watch.Informed()
	old := v.node.Rounds.OldVoters(v.id)
	oldLost := old != nil && old.Spare(func(at int) bool {
		host := old.Members[at].Host // A new machine under its name has no key of that term.
		return v.node.Env.Chain.Continues(host, old.Manifest.Hosts[host].Key) && v.running(host) && !v.watch.Report(host).Faults.StopVoting()
	}) < 0
	switch {
	case oldLost && takesPart:
		v.Spare = min(v.GetSpare(), -1)
		v.stop("too few of its %d old voting hosts are left for a quorum, and they have not handed over", len(old.Members))
	case oldLost && v.GetSpare() >= 0: // This host hears of a handover only once it has asked.
		v.Spare, v.SpareUnknown = 0, true
		v.concern("too few of its %d old voting hosts are left for a quorum, so voting has stopped unless they have handed over: ask again, or at a voting host", len(old.Members))
	case !oldLost && v.GetSpare() < 0 && last.State == round.Saved && last.Opened.After(v.node.Env.Manifest().Issued) && v.node.Rounds.HandoverWaits(v.id):
		v.concern("too few of its %d voting hosts are left for a quorum, so the old electorate votes on", v.GetHosts())
	case v.GetSpare() < 0:
		v.stop("too few of its %d voting hosts are left for a quorum", v.GetHosts())
	case v.GetSpare() == 0:
		v.concern("the loss of one more voting host can stop its rounds")
	case used && last.State != round.Saved && (own.Overdue > 0 || !v.GetFollowed()):
		v.Spare, v.SpareUnknown = 0, true
	}
}
