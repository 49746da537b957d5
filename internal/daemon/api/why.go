package api

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

func (s operatorService) Why(ctx context.Context, r *connect.Request[qmeshv1.WhyRequest]) (*connect.Response[qmeshv1.WhyResponse], error) {
	return respond(readRound(ctx, s.Server, r.Msg.GetAuthority(), r.Msg.GetSlot(), func(n *node.Node, result *round.Result) (*qmeshv1.WhyResponse, error) {
		e := explanation{survey: newSurvey(n), round: result, WhyResponse: &qmeshv1.WhyResponse{Result: resultMessage(n, result, false)}}
		e.write()
		return e.WhyResponse, nil
	}))
}

// explanation is the answer to Why, as it is being written.
type explanation struct {
	survey
	*qmeshv1.WhyResponse
	round *round.Result
}

func (e *explanation) verified(format string, args ...any) {
	e.Findings = append(e.Findings, &qmeshv1.Finding{Basis: qmeshv1.Basis_BASIS_VERIFIED, Text: validText(fmt.Sprintf(format, args...))})
}

func (e *explanation) claimed(format string, args ...any) {
	e.Findings = append(e.Findings, &qmeshv1.Finding{Basis: qmeshv1.Basis_BASIS_CLAIMED, Text: validText(fmt.Sprintf(format, args...))})
}

func (e *explanation) write() {
	r := e.round
	if r.Motion == nil {
		e.claimed("The slot is %v: %s.", r.State, r.Reason)
		return
	}
	e.verified("Host %s opened motion %q at %s UTC, with %v to its deadline.",
		e.Result.GetMotion().GetOpener(), r.Motion.ID, r.Motion.Opened.UTC().Format("2006-01-02 15:04:05.000"), r.Electorate.Deadline)
	switch {
	case r.State == round.Saved:
		e.writeSaved()
	case r.Record != nil:
		e.verified("A quorum agreed that no tally will ever be saved in this slot. The motion may be proposed again.")
		e.claimed("Why: %s.", r.Reason)
	default:
		e.claimed("The round is %v: %s. Do not act on it.", r.State, r.Reason)
	}
	if r.Rival != nil {
		e.claimed("Host %s opened motion %q in the same slot. That round has failed.", e.Result.GetRival().GetOpener(), r.Rival.ID)
	}
	e.writeAbsent()
}

func (e *explanation) writeSaved() {
	r := e.round
	var votes []int
	var options []string
	for option, count := range r.Count.Votes {
		if count > 0 || !r.Motion.Ordered {
			votes, options = append(votes, count), append(options, r.Motion.Options[option])
		}
	}
	e.verified("The tally is saved: %s.", r.Reason)
	e.verified("It holds the ballots of %d of %d hosts, with votes %v for %q; %d abstained.",
		r.Count.Members.Count(), len(r.Electorate.Members), votes, options, r.Count.Abstained)
	if r.Record.View > 0 {
		e.verified("The opener did not finish the round. The voters closed it, in view %d.", r.Record.View)
	}
	took := r.Learned.Sub(r.Motion.Opened).Round(time.Millisecond)
	if r.Late {
		e.claimed("This host learned of it late, %v after the opening.", took)
	} else {
		e.claimed("This host learned of it %v after the opening.", took)
	}
}

// writeAbsent goes through the voters that have no ballot in a saved tally. Without a tally, it
// lists those that something is known against.
func (e *explanation) writeAbsent() {
	r, m, notes := e.round, e.node.Env.Manifest(), e.openersNotes()
	absent := map[string][]string{} // Hosts, by the note on them.
	for at, member := range r.Electorate.Members {
		counted, note := r.State == round.Saved && r.Count.Members.Has(at), ""
		if !counted {
			note = e.noteOn(member.Host, notes)
		}
		if note != "" {
			absent[note] = append(absent[note], m.Hosts[member.Host].Name)
		}
		for seat := 0; r.State == round.Saved && seat < len(member.Agents); seat++ {
			view := &qmeshv1.SeatView{Agent: m.Agents[member.Agents[seat]].Name, Host: m.Hosts[member.Host].Name, Counted: counted, Note: note}
			if choice := r.Count.Choices[member.FirstSeat+seat]; choice != tally.Absent && choice != tally.Abstain {
				view.Option = r.Motion.Options[choice]
			}
			e.Seats = append(e.Seats, view)
		}
	}
	for _, note := range slices.Sorted(maps.Keys(absent)) {
		e.claimed("%d of the voting hosts (%s): %s.", len(absent[note]), some(absent[note]), note)
	}
}

// openersNotes says why ballots were missing, if this host opened the round and has opened none since.
func (e *explanation) openersNotes() map[core.HostID]string {
	notes := map[core.HostID]string{}
	for _, status := range e.node.Rounds.Status() {
		if status.Authority == e.round.Authority && status.MeasuredIn == e.round.Slot {
			for _, missing := range status.Missing {
				notes[missing.Host] = validText(missing.Why)
			}
		}
	}
	return notes
}

func (e *explanation) noteOn(host core.HostID, openers map[core.HostID]string) string {
	switch {
	case e.node.Quarantine.Quarantined(host):
		return "quarantined by now"
	case openers[host] != "":
		return openers[host]
	case e.suspects[host] != "":
		return "suspect now, so it may be down or cut off"
	case e.round.State != round.Saved:
		return ""
	case e.round.Count.Winner != tally.Undecided:
		return "not in the tally; a round closes as soon as missing ballots cannot change its result"
	}
	return "not in the tally; the ballot was not needed, did not arrive in time, or was left out"
}
