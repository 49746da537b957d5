package api

import (
	"slices"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/protocol/watch"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

// authorityView is an AuthorityView as it is being written.
type authorityView struct {
	survey
	*qmeshv1.AuthorityView
	id     manifest.AuthorityID
	ledger *watch.Ledger
	judged watch.Judgement
	own    round.Status
}

// authority returns this host's view of any authority, with so many of its rounds.
func (s survey) authority(id manifest.AuthorityID, rounds int) authorityView {
	n, e := s.node, s.node.Env.Manifest().Electorate(id)
	v := authorityView{survey: s, id: id, ledger: s.watch.Ledger(id), judged: s.watch.Judge(id), AuthorityView: &qmeshv1.AuthorityView{
		Name: e.Name, Hosts: uint32(len(e.Members)), DeadlineMs: uint32(e.Deadline.Milliseconds()), PeriodNs: uint64(e.Period), OffsetNs: uint64(e.Offset),
	}}
	v.own, _ = n.Rounds.StatusOf(id)
	v.Followed, v.CatchingUp, v.Quiet = v.ledger.Followed(), v.own.CatchingUp, v.ledger.Quiet()
	v.addRounds(rounds)
	v.addVoters(e)
	for _, finding := range v.judged.Findings {
		words := v.words(finding)
		v.Concerns = append(v.Concerns, v.GetName()+": "+words)
		switch finding.Gravity {
		case watch.Stop:
			v.Stopped = words
		case watch.Doubt:
			v.MayHaveStopped = words
		case watch.Concern:
		}
	}
	return v
}

func (v authorityView) addRounds(rounds int) {
	n, m := v.node, v.node.Env.Manifest()
	for _, result := range slices.Backward(n.Rounds.Latest(v.id, rounds)) {
		message := resultMessage(n, &result, false)
		message.Motion.Body, message.Rival = nil, nil
		v.Rounds = append(v.Rounds, message)
	}
	if oldest := n.Rounds.Known(v.id, 0, 1); len(oldest) > 0 {
		v.OldestSlot = oldest[0].Slot
	}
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
}

func (v authorityView) addVoters(e *manifest.Electorate) {
	m, j := v.node.Env.Manifest(), &v.judged
	if !slices.ContainsFunc(j.Findings, func(f watch.Finding) bool { return f.Kind == watch.AllOpenersQuarantined }) {
		v.Acting = m.Hosts[j.Acting].Name
	}
	v.Spare, v.SpareUnknown, v.Missing = int32(j.Spare), j.SpareUnknown, hostNames(m, j.Missing)
	for _, agent := range j.SilentAgents {
		v.SilentAgents = append(v.SilentAgents, m.Agents[agent].Name)
	}
	for _, member := range e.Members {
		if v.node.Quarantine.Quarantined(member.Host) {
			v.Quarantined++
		} else if v.isSuspect(member.Host) {
			v.Suspect++
		}
	}
}
