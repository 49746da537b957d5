package verify

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
)

// ErrDoNotAct is wrapped by the reasons for which a true outcome is no ground for an action.
var ErrDoNotAct = errors.New("do not act")

// Outcome is the one outcome of an authority's slot.
type Outcome struct {
	Authority string `json:"authority"`
	Slot      uint64 `json:"slot"`
	// Manifest is the number of the manifest whose electorate decided.
	Manifest uint64 `json:"manifest"`
	// Unconfirmed is set if the electorate has been replaced, and nothing shows that it still held this slot. Only Bundle
	// returns such an outcome, for a file of the first release. It is never a ground to act.
	Unconfirmed bool `json:"unconfirmed,omitempty"`
	// Saved is false if the slot failed. A quorum then vouches only for the failure: the motion and
	// Reason are the word of the opener alone.
	Saved  bool   `json:"saved"`
	Reason string `json:"reason,omitempty"`

	ID      string   `json:"id"`
	Body    []byte   `json:"body"`
	Options []string `json:"options"`
	// Ordered says that Options are the rising steps of an amount.
	Ordered bool   `json:"ordered,omitempty"`
	Opener  string `json:"opener"`

	// Previous is the last slot before this one that the opener knew to be in use, or 0.
	Previous uint64 `json:"previous"`

	Opened   time.Time `json:"opened"`
	Deadline time.Time `json:"deadline"`
	Expires  time.Time `json:"expires"`

	// Winner is empty if no option has the winning share of the whole electorate. In an ordered
	// motion it is the amount, and is empty if too few voted or the range is wider than the tolerance.
	Winner string `json:"winner"`
	// Amount is set in an ordered motion, if over two thirds of all agents cast a vote.
	Amount *Amount `json:"amount,omitempty"`
	// Votes counts the agents for each of Options.
	Votes     []int `json:"votes"`
	Abstained int   `json:"abstained"`
	// Ballots holds each counted agent's option, which is empty if it abstained.
	Ballots map[string]string `json:"ballots"`
	// Agents and Hosts give the size of the electorate.
	Agents       int `json:"agents"`
	Hosts        int `json:"hosts"`
	HostsCounted int `json:"hostsCounted"`

	// replaced is the date of the manifest that replaced the electorate, if only that date shows that it held the slot.
	replaced time.Time
}

// Amount is what the votes on an ordered motion show. Act only on Outcome.Winner.
type Amount struct {
	// Median is that of the votes cast. Of two middle votes it is the lower.
	Median string `json:"median"`
	// The median of all agents lies from Low to High, whatever the missing and the abstaining would say.
	Low  string `json:"low"`
	High string `json:"high"`
	// Tolerance is how many steps apart the manifest lets Low and High be.
	Tolerance int `json:"tolerance"`
}

// Outcome checks the evidence of a result. That takes a few milliseconds.
func (n *Network) Outcome(evidence []byte) (*Outcome, error) { return n.outcome(evidence, false) }

// outcome is Outcome. If lenient, it marks an outcome as unconfirmed where it would not judge its term.
func (n *Network) outcome(encoded []byte, lenient bool) (*Outcome, error) {
	evidence, err := tally.DecodeEvidence(encoded)
	if err != nil {
		return nil, verdict("the outcome", err)
	}
	record := evidence.Record
	a, err := tally.Of(n.chain, record.Slot)
	if err == nil {
		n.decodeKeys(a)
		err = record.Verify(n.chain)
	}
	if err == nil {
		err = n.judgeTerm(evidence)
	}
	unconfirmed := lenient && n.mayPredateBoundaries(evidence) && errors.Is(err, tally.ErrNoBoundary)
	if err != nil && !unconfirmed {
		return nil, verdict("the outcome", err)
	}
	m := record.Motion
	o := &Outcome{
		Authority: a.Name, Slot: record.Slot.Number, Manifest: record.Slot.Term, Saved: record.Saved(),
		ID: m.ID, Body: m.Payload, Options: m.Options, Ordered: m.Ordered, Opener: a.Manifest.Hosts[m.Opener()].Name, Previous: m.Previous,
		Opened: m.Opened.UTC(), Deadline: m.Deadline(n.chain).UTC(), Expires: m.Expires(n.chain).UTC(),
		Agents: len(a.Voters), Hosts: len(a.Members), Unconfirmed: unconfirmed,
	}
	o.replaced = n.dateRelied(record.Slot)
	// Whoever steals an ended term's keys could date a tally within that term, and give it a validity of years.
	latest := o.Deadline.Add(n.chain.Latest().Authorities[a.ID].MaxValidity)
	if !tally.InOffice(n.chain, a.ID, record.Slot.Term) && o.Expires.After(latest) {
		o.Expires = latest
	}
	if o.Saved {
		o.count(a, a.Count(record.Tally, m))
	} else if record.Tally != nil {
		o.Reason, _ = record.Tally.Failure()
	}
	return o, nil
}

// decodeKeys has the suite decode an electorate's keys on all cores, and remember them. The electorate's first
// check would do it on one core, as suits a host, and that takes far longer than the check itself.
func (n *Network) decodeKeys(a tally.Agreement) {
	once, _ := n.decoded.LoadOrStore(a.Electorate, new(sync.Once))
	once.(*sync.Once).Do(func() {
		var members sync.WaitGroup
		for _, member := range a.Members {
			seats := make([]keys.SeatKey, len(member.Agents))
			for i := range seats {
				seats[i] = a.Manifest.Hosts[member.Host].Seats[i].Key
			}
			members.Go(a.Manifest.Suite.NewRoster(seats).Warm)
		}
		members.Wait()
	})
}

func (o *Outcome) count(a tally.Agreement, count tally.Count) {
	o.Votes, o.Abstained, o.HostsCounted = count.Votes, count.Abstained, count.Members.Count()
	if count.Winner != tally.Undecided {
		o.Winner = o.Options[count.Winner]
	}
	if amount := count.Amount; amount != nil {
		o.Amount = &Amount{o.Options[amount.Median], o.Options[amount.Low], o.Options[amount.High], a.Tolerance}
	}
	o.Ballots = make(map[string]string, count.Counted())
	for seat, agent := range a.SeatAgents() {
		switch name := a.Manifest.Agents[agent].Name; count.Choices[seat] {
		case tally.Absent:
		case tally.Abstain:
			o.Ballots[name] = ""
		default:
			o.Ballots[name] = o.Options[count.Choices[seat]]
		}
	}
}

// InForceFrom returns when the outcome may first be acted on: its opening, less five seconds for clocks that differ.
func (o *Outcome) InForceFrom() time.Time { return o.Opened.Add(-tally.ClockAllowance) }

// Allows returns nil only if the named authority saved this tally, option won it, and it is in
// force at now. The caller must still see that Body is about the thing that it controls.
func (o *Outcome) Allows(authority, option string, now time.Time) error {
	switch {
	case o.Authority != authority:
		return fmt.Errorf("%w: the round is of authority %q, not %q", ErrDoNotAct, o.Authority, authority)
	case o.Unconfirmed || now.Before(o.replaced): // A date that is still to come is wrong, and the term may have ended long before it.
		return fmt.Errorf("%w: %w", ErrDoNotAct, tally.ErrNoBoundary)
	case !o.Saved:
		return fmt.Errorf("%w: the round failed", ErrDoNotAct)
	case o.Winner == "":
		return fmt.Errorf("%w: the round is undecided", ErrDoNotAct)
	case o.Winner != option:
		return fmt.Errorf("%w: %q won, not %q", ErrDoNotAct, o.Winner, option)
	case now.Before(o.InForceFrom()):
		return fmt.Errorf("%w: the round is dated %s, which is still to come", ErrDoNotAct, formatTime(o.Opened))
	case now.After(o.Expires):
		return fmt.Errorf("%w: the result expired at %s", ErrDoNotAct, formatTime(o.Expires))
	}
	return nil
}

// Explain says in plain words what the outcome shows at the time now.
func (o *Outcome) Explain(now time.Time) string {
	var text strings.Builder
	line := func(format string, args ...any) { fmt.Fprintf(&text, format+"\n", args...) }
	if o.Unconfirmed {
		line("UNCONFIRMED: a later manifest replaced the keys that signed this, and the file does not show that they were still in office.")
	}
	if !o.Saved {
		line("The round of authority %q in slot %d FAILED. A quorum of its %d hosts agreed that no tally will ever be saved there.", o.Authority, o.Slot, o.Hosts)
		line("Host %q had opened motion %q at %s.", o.Opener, o.ID, formatTime(o.Opened))
		if o.Reason != "" {
			line("The reason that it gave, which is only its word: %q.", o.Reason)
		}
		line("Do not act on it. The motion may be proposed again.")
		return text.String()
	}
	line("Authority %q SAVED a tally in slot %d, on motion %q.", o.Authority, o.Slot, o.ID)
	line("Host %q opened it at %s, with the body %.200q.", o.Opener, formatTime(o.Opened), o.Body)
	line("%s", o.verdict())
	for i, option := range o.Options {
		if o.Votes[i] > 0 || !o.Ordered {
			line("%6d voted %q", o.Votes[i], option)
		}
	}
	line("%6d abstained\n%6d of the %d agents were not counted", o.Abstained, o.Agents-len(o.Ballots), o.Agents)
	line("It holds the ballots of %d of %d hosts. A quorum endorsed it and had it on disk, so the slot has no other outcome.", o.HostsCounted, o.Hosts)
	switch {
	case now.Before(o.InForceFrom()):
		line("It is NOT IN FORCE: its date is still to come, so the voters' clocks were wrong, or this machine's is.")
	case now.After(o.Expires):
		line("It EXPIRED at %s: it is a true record, and no longer a ground to act.", formatTime(o.Expires))
	default:
		line("It is in force until %s.", formatTime(o.Expires))
	}
	return text.String()
}

func (o *Outcome) verdict() string {
	switch {
	case !o.Ordered && o.Winner == "":
		return fmt.Sprintf("It is UNDECIDED: no option has the winning share of all %d agents.", o.Agents)
	case !o.Ordered:
		return fmt.Sprintf("The winner is %q.", o.Winner)
	case o.Amount == nil:
		return fmt.Sprintf("It is UNDECIDED: an amount needs votes from over two thirds of all %d agents.", o.Agents)
	}
	span := fmt.Sprintf("the median of all %d agents lies from %q to %q", o.Agents, o.Amount.Low, o.Amount.High)
	if o.Winner == "" {
		return fmt.Sprintf("It is UNDECIDED: %s, which is wider than the tolerance of %d steps.", span, o.Amount.Tolerance)
	}
	return fmt.Sprintf("The amount is %q, the median of the votes cast. Whatever the others would say, %s.", o.Winner, span)
}

func formatTime(t time.Time) string { return t.UTC().Format("2006-01-02 15:04:05.000 UTC") }
