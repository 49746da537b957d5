package api

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"connectrpc.com/connect"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/step"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/audit/quarantine"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/protocol/watch"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

func (s operatorService) Why(ctx context.Context, r *connect.Request[qmeshv1.WhyRequest]) (*connect.Response[qmeshv1.WhyResponse], error) {
	if err := s.lookIfFar(ctx, r.Msg.GetAuthority()); err != nil {
		return nil, err
	}
	return respond(readRound(ctx, s.Server, r.Msg.GetAuthority(), r.Msg.GetSlot(), func(n *node.Node, result *round.Result) (*qmeshv1.WhyResponse, error) {
		e := explanation{node: n, watch: s.watch, round: result, WhyResponse: &qmeshv1.WhyResponse{Result: resultMessage(n, result, false)}}
		if !n.Rounds.Serves(result.Authority) { // It learned the outcome only by asking, so its own times say nothing of the round.
			e.Result.Late, e.Result.Learned = false, nil
		}
		e.Certified = result.Record != nil
		e.write()
		return e.WhyResponse, nil
	}))
}

// explanation is the answer to Why, as it is being written.
type explanation struct {
	node  *node.Node
	watch *watch.Watch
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
		failed := func(m watch.Mark) bool { return m.Slot == r.Slot && m.State == round.Failed }
		if slices.ContainsFunc(e.watch.Ledger(r.Authority).Marks, failed) {
			e.claimed("A round was opened in it and failed, and this host holds nothing of it, as when an opener's disk is too slow. Do not act on it.")
		}
		return
	}
	e.verified("Host %s opened motion %s at %s UTC, with %v to its deadline.",
		e.Result.GetMotion().GetOpener(), strconv.QuoteToGraphic(r.Motion.ID), r.Motion.Opened.UTC().Format("2006-01-02 15:04:05.000"), r.Electorate.Deadline)
	e.writeStep()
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
		e.claimed("Host %s opened motion %s in the same slot. That round has failed.", e.Result.GetRival().GetOpener(), strconv.QuoteToGraphic(r.Rival.ID))
	}
	e.writeAbsent()
}

// writeStep puts a dispatcher's step into words, since its text has only the feeders' numbers.
func (e *explanation) writeStep() {
	motion, feeders := e.Result.GetMotion(), e.node.Env.Manifest().Feeders
	s, err := step.Read(step.Round{}, motion.GetBody(), motion.GetOptions(), motion.GetOrdered())
	if err != nil {
		return
	}
	list := func(numbers []int) string {
		var names []string
		for _, at := range numbers {
			if at < len(feeders) {
				names = append(names, feeders[at].Name)
			} else {
				names = append(names, fmt.Sprint("unknown feeder ", at))
			}
		}
		return cmp.Or(some(names), "none")
	}
	e.verified("Its text is a step of an order for %s MW off. To open: %s. To keep off: %s.", step.MW(s.Order.KW), list(s.Open), list(s.Keep))
}

func (e *explanation) writeSaved() {
	r := e.round
	var votes []string
	for option, count := range r.Count.Votes {
		if count > 0 || !r.Motion.Ordered {
			votes = append(votes, fmt.Sprintf("%d voted %s", count, strconv.QuoteToGraphic(r.Motion.Options[option])))
		}
	}
	e.verified("The tally is saved: %s.", r.Reason)
	votes = append(votes, fmt.Sprintf("%d abstained", r.Count.Abstained))
	if r.Count.Silent > 0 {
		votes = append(votes, fmt.Sprintf("%d said nothing in time", r.Count.Silent))
	}
	e.verified("It holds the ballots of %d of %d hosts. Of their agents, %s.", r.Count.Members.Count(), len(r.Electorate.Members), strings.Join(votes, ", "))
	if r.Count.Winner == tally.Undecided {
		e.writeAgents(tally.Abstain)
		e.writeAgents(tally.Silent)
	}
	if r.Record.View > 0 {
		e.verified("The opener did not finish the round. The voters closed it, in view %d.", r.Record.View)
	}
	took := r.Learned.Sub(r.Motion.Opened).Round(time.Millisecond)
	switch {
	case !e.node.Rounds.Serves(r.Authority):
		e.writeReportedTime()
	case r.Late:
		e.claimed("This host learned of it late, %v after the opening. Other hosts may have known in time.", took)
	default:
		e.claimed("This host learned of it %v after the opening.", took)
	}
}

func (e *explanation) writeReportedTime() {
	for _, mark := range e.watch.Ledger(e.round.Authority).Marks {
		if mark.Slot == e.round.Slot && mark.State == round.Saved {
			e.claimed("The authority's hosts say that they knew of it %v after the opening.", mark.Took.Round(time.Millisecond))
			return
		}
	}
	e.claimed("This host takes no part in the authority, and does not know how soon the voters knew of it.")
}

func (e *explanation) writeAgents(choice int) {
	var names []string
	for seat, agent := range (tally.Agreement{Electorate: e.round.Electorate}).SeatAgents() {
		if e.round.Count.Choices[seat] == choice {
			names = append(names, e.node.Env.Manifest().Agents[agent].Name)
		}
	}
	if len(names) > 0 {
		e.verified("These agents %s: %s.", e.noVote(choice), some(names))
	}
}

// noVote says what an agent did whose host gave a ballot with no option for it.
func (e *explanation) noVote(choice int) string {
	switch {
	case choice == tally.Silent:
		return "said nothing in time"
	case e.round.Motion.Legacy:
		return "abstained, or said nothing in time"
	}
	return "abstained"
}

// writeAbsent says who was missing. It reads only proofs and what was kept of the round, and not how
// the hosts are now, so the answer is the same on every host and at any time.
func (e *explanation) writeAbsent() {
	r, m := e.round, e.node.Env.Manifest()
	roll, refusal := r.Roll, ""
	if run := e.watch.RunOf(r.Motion); roll == nil && run != nil {
		roll, refusal = run.Roll, run.Refusal
	}
	e.MissingKnown = roll != nil
	absent := map[string][]string{} // Hosts, by the note on them.
	for at, member := range r.Electorate.Members {
		name, counted, note := m.Hosts[member.Host].Name, r.State == round.Saved && r.Count.Members.Has(at), ""
		if !counted {
			note = e.withQuarantine(e.noteOn(at, roll, refusal), member.Host)
		}
		if !counted && roll != nil && roll.Lacks(at) {
			e.Missing, absent[note] = append(e.Missing, name), append(absent[note], name)
		}
		for seat := 0; r.State == round.Saved && seat < len(member.Agents); seat++ {
			view := &qmeshv1.SeatView{Agent: m.Agents[member.Agents[seat]].Name, Host: name, Counted: counted, Note: note}
			choice := r.Count.Choices[member.FirstSeat+seat]
			view.Option = r.Motion.Name(choice)
			if counted && choice < 0 {
				view.Note = e.noVote(choice)
			}
			e.Seats = append(e.Seats, view)
		}
	}
	for _, note := range slices.Sorted(maps.Keys(absent)) {
		e.claimed("%d of the voting hosts (%s): %s.", len(absent[note]), strings.Join(absent[note], ", "), note)
	}
	e.writeRest(roll)
}

// writeRest accounts for the hosts that are neither in the tally nor known to have been missing.
func (e *explanation) writeRest(roll *tally.Roll) {
	r := e.round
	rest := len(r.Electorate.Members) - r.Count.Members.Count() - len(e.Missing)
	switch {
	case rest == 0 || r.State == round.InProgress:
	case roll == nil:
		e.claimed("This host does not know who was missing: it holds no word on that from the opener, which follows the deadline by a few seconds.")
	case r.State == round.Saved:
		var agents []string
		for _, seat := range e.Seats {
			if !seat.GetCounted() && !slices.Contains(e.Missing, seat.GetHost()) {
				agents = append(agents, seat.GetAgent())
			}
		}
		e.claimed("%d more hosts answered the opener, and the tally was signed without their ballots. It does not show whether their agents voted: %s.", rest, some(agents))
	case len(e.Missing) == 0:
		e.claimed("Every voting host answered the opener at some step.")
	}
}

// withQuarantine adds to the note on a missing host any proof against the key that it had in the round's term.
func (e *explanation) withQuarantine(note string, host manifest.HostID) string {
	key, _, err := e.node.Env.Chain.KeyAt(e.round.Motion.Slot.Term, host)
	records := e.node.Quarantine.Records()
	at := slices.IndexFunc(records, func(r *quarantine.Record) bool { return r.Finding.Key == key })
	if err != nil || at < 0 {
		return note
	}
	if held := records[at].Received; held.After(e.round.Deadline) {
		return fmt.Sprintf("%s; it is quarantined too, by a proof that this host got only later, at %s UTC", note, held.UTC().Format(time.DateTime))
	}
	e.verified("Host %s is quarantined under the key that it had then, and has no vote with it.", e.node.Env.Manifest().Hosts[host].Name)
	return "the host was quarantined, so its ballot does not count"
}

// noteOn says why a member has no ballot in the round.
func (e *explanation) noteOn(member int, roll *tally.Roll, refusal string) string {
	switch {
	case roll != nil && roll.Silent.Has(member):
		return "no answer reached the opener"
	case roll != nil && roll.Refused.Has(member) && refusal != "":
		return fmt.Sprintf("gave no ballot that could be counted; the commonest reason was %q", refusal)
	case roll != nil && roll.Refused.Has(member):
		return "gave no ballot that could be counted"
	case e.round.Count.Winner != tally.Undecided:
		return "not in the tally; a round closes as soon as missing ballots cannot change its result"
	}
	return "not in the tally; the ballot was not needed, did not arrive in time, or was left out"
}
