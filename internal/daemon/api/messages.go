package api

import (
	"strings"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/proof"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/audit/presence"
	"github.com/quarantine-mesh/qmesh/internal/protocol/audit/quarantine"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

var states = map[round.State]qmeshv1.State{
	round.Saved:      qmeshv1.State_STATE_SAVED,
	round.Failed:     qmeshv1.State_STATE_FAILED,
	round.Overdue:    qmeshv1.State_STATE_OVERDUE,
	round.InProgress: qmeshv1.State_STATE_OPEN,
	round.Empty:      qmeshv1.State_STATE_EMPTY,
	round.CatchingUp: qmeshv1.State_STATE_CATCHING_UP,
	round.Archived:   qmeshv1.State_STATE_ARCHIVED,
}

var verdicts = map[round.Verdict]qmeshv1.VoteStatus{
	round.Counted: qmeshv1.VoteStatus_VOTE_STATUS_COUNTED,
	round.Late:    qmeshv1.VoteStatus_VOTE_STATUS_LATE,
	round.Refused: qmeshv1.VoteStatus_VOTE_STATUS_REFUSED,
}

func motionMessage(chain *manifest.Chain, motion *tally.Motion) *qmeshv1.Motion {
	if motion == nil {
		return nil
	}
	m := chain.Latest()
	return &qmeshv1.Motion{
		Authority: m.Authorities[motion.Slot.Authority].Name,
		Slot:      motion.Slot.Number,
		Id:        motion.ID,
		Body:      motion.Payload,
		Options:   motion.Options,
		Opener:    m.Hosts[motion.Opener()].Name,
		Opened:    timestamppb.New(motion.Opened),
		VoteBy:    timestamppb.New(motion.Opened.Add(motion.VoteWithin)),
		Deadline:  timestamppb.New(motion.Deadline(chain)),
		Expires:   timestamppb.New(motion.Expires(chain)),
		Digest:    motion.Hash[:],
		Ordered:   motion.Ordered,
		Proposer:  motion.Proposer,
	}
}

func resultMessage(n *node.Node, r *round.Result, evidence bool) *qmeshv1.Result {
	chain := n.Env.Chain
	message := &qmeshv1.Result{
		Authority: chain.Latest().Authorities[r.Authority].Name,
		Slot:      r.Slot,
		State:     states[r.State],
		Reason:    validText(r.Reason),
		Motion:    motionMessage(chain, r.Motion),
		Rival:     motionMessage(chain, r.Rival),
		Late:      r.Late,
		Unused:    r.Unused,
	}
	if r.State == round.Failed && r.Record == nil { // An opener speaks only for its own round.
		message.State, message.GivenUp = qmeshv1.State_STATE_OVERDUE, true
	}
	if r.Motion != nil {
		message.Electorate, message.Expires = uint32(len(r.Electorate.Voters)), timestamppb.New(r.Expires)
		message.InForceFrom = timestamppb.New(r.Motion.InForceFrom())
	}
	// A program that checks only the expiry must not act either.
	if r.State == round.Saved && n.Env.Wall().Before(r.Motion.InForceFrom()) {
		message.Expires, message.Reason = nil, "not in force yet by this host's clock, which is slow, or else the round was opened under clocks that ran ahead: "+message.GetReason()
	}
	if r.State == round.Saved && !n.Rounds.Terms.Confirmed(r.Record) {
		message.Unconfirmed, message.Expires = true, nil
		message.Reason = "not in force, since a manifest has replaced its voters, and nothing shows yet that they still held the slot: " + message.GetReason()
	}
	// A vote without a digest is taken for the motion shown, so no agent may learn of another while it can vote.
	if r.State == round.InProgress && r.Motion != nil && !n.Rounds.MayShow(r.Motion) {
		message.Motion = nil
	}
	if !r.Learned.IsZero() {
		message.Learned = timestamppb.New(r.Learned)
	}
	if r.State == round.Saved {
		addCount(message, &r.Count, r.Motion)
	}
	if evidence && r.Record != nil {
		message.Evidence = n.Rounds.Terms.Evidence(r.Record)
	}
	return message
}

// eventMessage is resultMessage for a follower, who is told of rounds, and not only of slots.
func eventMessage(n *node.Node, r *round.Result, evidence bool) *qmeshv1.Result {
	message := resultMessage(n, r, evidence)
	message.State = states[r.State]
	return message
}

func addCount(message *qmeshv1.Result, c *tally.Count, m *tally.Motion) {
	message.Winner, message.Abstained, message.Silent = m.Name(c.Winner), uint32(c.Abstained), uint32(c.Silent)
	for _, votes := range c.Votes {
		message.Votes = append(message.Votes, uint32(votes))
	}
	switch {
	case c.Winner != tally.Undecided:
		message.Verdict = qmeshv1.Verdict_VERDICT_WON
	case c.Inconclusive:
		message.Verdict = qmeshv1.Verdict_VERDICT_INCONCLUSIVE
	default:
		message.Verdict = qmeshv1.Verdict_VERDICT_UNDECIDED
	}
	if c.Median != nil {
		message.Amount = &qmeshv1.Amount{Median: m.Name(c.Median.Cast), Low: m.Name(c.Median.Low), High: m.Name(c.Median.High)}
	} else if m.Ordered && !m.Legacy {
		least, most := m.Name(c.AtLeast), m.Name(c.AtMost)
		message.Amount = &qmeshv1.Amount{AtLeast: least, AtMost: most, Low: least, High: most}
	}
}

// validText is for words that another host chose. One bad byte would make the whole reply unsendable.
func validText(text string) string { return strings.ToValidUTF8(text, "\ufffd") }

func proofMessage(n *node.Node, record *quarantine.Record) *qmeshv1.Alarm {
	chain, host := n.Env.Chain, record.Finding.Host
	return about(chain, host, record.Finding.Key, chain.RotatedIn(host, record.Finding.Key) != 0, &qmeshv1.Alarm{
		Kind:        qmeshv1.Alarm_KIND_PROOF,
		Offence:     proof.Name(record.Proof.Kind),
		Explanation: validText(proof.Explain(chain, record.Finding)),
		Evidence:    proof.Encode(record.Proof),
	})
}

// about says whom an alarm concerns, and whether it still does. An unsettled key was replaced without a readmission.
func about(chain *manifest.Chain, host manifest.HostID, key keys.Public, unsettled bool, alarm *qmeshv1.Alarm) *qmeshv1.Alarm {
	m := chain.Latest()
	alarm.Host, alarm.Key, alarm.Past = m.Hosts[host].Name, key.String(), !m.Trusts(host, key) && (!unsettled || !m.Active(host))
	if alarm.GetPast() {
		alarm.Explanation += " That key is no longer in use."
	} else if unsettled {
		alarm.Explanation += " The host has another key now, under which it votes, but it has not been readmitted."
	}
	return alarm
}

func twinMessage(chain *manifest.Chain, twin *presence.Twin) *qmeshv1.Alarm {
	return about(chain, twin.Host, twin.Key, false, &qmeshv1.Alarm{
		Kind:        qmeshv1.Alarm_KIND_TWIN,
		Offence:     "twin",
		Explanation: twin.Explain(chain),
		Evidence:    twin.Evidence,
	})
}
