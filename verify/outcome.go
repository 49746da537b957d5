package verify

import (
	"errors"
	"fmt"
	"slices"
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
	// Unconfirmed is set if the electorate has been replaced, and nothing shows that it still held this slot. Only Provisional
	// returns such an outcome, and Bundle for a file of the first release. It is also set, by any check, if keys that
	// a manifest had replaced saved the tally before a forced handover was due. It is never a ground to act.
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
	// Proposer is the agent that asked, by the opener's word alone: see Network.Proposers. Motions of earlier releases may name none.
	Proposer string `json:"proposer,omitempty"`

	// Previous is the last slot before this one that the opener knew to be in use, or 0.
	Previous uint64 `json:"previous"`

	Opened   time.Time `json:"opened"`
	Deadline time.Time `json:"deadline"`
	Expires  time.Time `json:"expires"`

	// Verdict is empty if the slot failed.
	Verdict Verdict `json:"verdict,omitempty"`
	// Winner is empty unless the verdict is Won. In an ordered motion it is the amount.
	Winner string `json:"winner"`
	// Amount is set in an ordered motion.
	Amount *Amount `json:"amount,omitempty"`
	// Votes counts the agents for each of Options.
	Votes     []int `json:"votes"`
	Abstained int   `json:"abstained"`
	// Silent names the agents that had said nothing when their hosts signed. Format versions 1 and 2 count them as abstaining.
	Silent []string `json:"silent,omitempty"`
	// Ballots holds each counted agent's option, which is empty if it abstained or was silent.
	Ballots map[string]string `json:"ballots"`
	// Agents and Hosts give the size of the electorate.
	Agents       int `json:"agents"`
	Hosts        int `json:"hosts"`
	HostsCounted int `json:"hostsCounted"`

	// replaced is the date of the manifest that replaced the electorate, if only that date shows that it held the slot.
	replaced time.Time
	// capsLacking lists the later manifests that were not given, and may have ended it before Expires.
	capsLacking []uint64
	// grounds says why the votes give the verdict.
	grounds   string
	record    *tally.Record
	agreement tally.Agreement
}

// Verdict is what a saved tally shows.
type Verdict string

const (
	// Won means that the tally has a winner.
	Won Verdict = "won"
	// Undecided means that no option could win, whatever the absent and the silent agents would say.
	// A tally of format version 1 or 2 says this whenever it has no winner.
	Undecided Verdict = "undecided"
	// Inconclusive means that there is no winner, and that the absent and the silent could have made one.
	Inconclusive Verdict = "inconclusive"
)

// Amount is what the votes on an ordered motion show. Act only on what AllowsAmount or AllowsAtLeast returns.
type Amount struct {
	// AtLeast is the highest step that the winning share of all agents asked for or exceeded. AtMost is the
	// same, had all the absent and the silent chosen the top. Each is empty if there is no such step.
	AtLeast string `json:"atLeast"`
	AtMost  string `json:"atMost"`
	// Tolerance is how many steps apart the manifest lets them be in a tally that has a winner.
	Tolerance int `json:"tolerance"`
	// A tally of format version 2 has neither. It has the Median of the votes cast, and that of all
	// agents lies from Low to High. In a newer tally, Low and High repeat AtLeast and AtMost.
	Median string `json:"median,omitempty"`
	Low    string `json:"low"`
	High   string `json:"high"`
}

// Outcome checks the evidence of a result. That takes a few milliseconds.
func (n *Network) Outcome(evidence []byte) (*Outcome, error) {
	return n.outcome(n.checkSignatures([][]byte{evidence})[0], nil)
}

// signed is an outcome's evidence, or why it cannot be read or its signatures are not true.
type signed struct {
	tally.Evidence
	agreement tally.Agreement
	err       error
}

// checkSignatures costs less for several outcomes together than for each alone.
func (n *Network) checkSignatures(list [][]byte) []signed {
	all := make([]signed, len(list))
	var records []*tally.Record
	var readable []*signed
	for i, encoded := range list {
		s := &all[i]
		if s.Evidence, s.err = tally.DecodeEvidence(encoded); s.err == nil {
			s.agreement, s.err = tally.Of(n.chain, s.Record.Slot)
		}
		if s.err == nil {
			n.decodeKeys(s.agreement)
			records, readable = append(records, s.Record), append(readable, s)
		}
	}
	for i, err := range tally.VerifyRecords(n.chain, records) {
		readable[i].err = err
	}
	return all
}

// outcome is Outcome. If lenient is set and says so, it marks an outcome as unconfirmed where it would not judge its term.
func (n *Network) outcome(s signed, lenient func(tally.Evidence) bool) (*Outcome, error) {
	evidence, record, a, err := s.Evidence, s.Record, s.agreement, s.err
	doubted := false
	if err == nil {
		doubted, err = n.judgeTerm(evidence)
	}
	unconfirmed := doubted || (lenient != nil && errors.Is(err, tally.ErrNoBoundary) && lenient(evidence))
	if err != nil && !unconfirmed {
		return nil, verdict("the outcome", err)
	}
	m := record.Motion
	o := &Outcome{
		Authority: a.Name, Slot: record.Slot.Number, Manifest: record.Slot.Term, Saved: record.Saved(),
		ID: m.ID, Body: m.Payload, Options: m.Options, Ordered: m.Ordered, Opener: n.chain.Latest().Hosts[m.Opener()].Name, Previous: m.Previous,
		Opened: m.Opened.UTC(), Deadline: m.Deadline(n.chain).UTC(), Expires: m.Expires(n.chain).UTC(),
		Agents: len(a.Voters), Hosts: len(a.Members), Unconfirmed: unconfirmed, record: record, agreement: a,
	}
	o.Proposer, o.replaced = m.Proposer, n.dateRelied(record)
	if o.Saved {
		o.capsLacking = m.CapsLacking(n.chain)
		o.count(a, record.Tally, m)
	} else if record.Tally != nil {
		o.Reason, _ = record.Tally.Failure()
	}
	if n.OnOutcome != nil {
		n.OnOutcome(o)
	}
	return o, nil
}

// Prepare does the slow part of an authority's first check ahead of time.
func (n *Network) Prepare(authority string) {
	id, known := n.chain.Latest().AuthorityByName(authority)
	if m, err := n.chain.Term(id, n.TermIn(authority, n.Manifest())); known && err == nil {
		n.decodeKeys(tally.Agreement{Electorate: m.Electorate(id), Manifest: m})
	}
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

func (o *Outcome) count(a tally.Agreement, t *tally.Tally, m *tally.Motion) {
	c := a.Count(t, m)
	o.Votes, o.Abstained, o.HostsCounted = c.Votes, c.Abstained, c.Members.Count()
	o.Verdict, o.Winner, o.grounds = Undecided, m.Name(c.Winner), a.Explain(&c, m)
	if c.Inconclusive {
		o.Verdict = Inconclusive
	} else if o.Winner != "" {
		o.Verdict = Won
	}
	if c.Median != nil {
		o.Amount = &Amount{Median: m.Name(c.Median.Cast), Low: m.Name(c.Median.Low), High: m.Name(c.Median.High), Tolerance: a.Tolerance}
	} else if m.Ordered && !m.Legacy {
		least, most := m.Name(c.AtLeast), m.Name(c.AtMost)
		o.Amount = &Amount{AtLeast: least, AtMost: most, Low: least, High: most, Tolerance: a.Tolerance}
	}
	o.Ballots = make(map[string]string, c.Counted())
	for seat, agent := range a.SeatAgents() {
		name, choice := a.Manifest.Agents[agent].Name, c.Choices[seat]
		if choice != tally.Absent {
			o.Ballots[name] = m.Name(choice)
		}
		if choice == tally.Silent {
			o.Silent = append(o.Silent, name)
		}
	}
}

// InForceFrom returns when the outcome may first be acted on: its opening, less five seconds for clocks that differ.
func (o *Outcome) InForceFrom() time.Time { return o.Opened.Add(-tally.ClockAllowance) }

// Allows returns nil only if the named authority saved this tally, option won it, and it is in force at
// now. It never takes an amount. The caller must still see that Body is about the thing that it controls.
func (o *Outcome) Allows(authority, option string, now time.Time) error {
	switch err := o.inForce(authority, now); {
	case err != nil:
		return err
	case o.Ordered:
		return fmt.Errorf("%w: the round is about an amount, and none was asked for", ErrDoNotAct)
	case o.Winner == "":
		return fmt.Errorf("%w: the round is %s", ErrDoNotAct, o.Verdict)
	case o.Winner != option:
		return fmt.Errorf("%w: %q won, not %q", ErrDoNotAct, o.Winner, option)
	}
	return nil
}

// AllowsAmount is Allows for an amount, and returns the step that won. The motion must have exactly
// these steps, since an opener that chose them or their order would choose what the votes mean.
func (o *Outcome) AllowsAmount(authority string, steps []string, now time.Time) (step string, err error) {
	return o.allowsStep(authority, steps, o.Winner, now)
}

// AllowsAtLeast is AllowsAmount for a caller that can act on a lower bound, such as load to shed. If the
// round is inconclusive, it still returns the highest step that the winning share asked for or exceeded.
func (o *Outcome) AllowsAtLeast(authority string, steps []string, now time.Time) (step string, err error) {
	if o.Verdict == Inconclusive && o.Amount != nil {
		return o.allowsStep(authority, steps, o.Amount.AtLeast, now)
	}
	return o.AllowsAmount(authority, steps, now)
}

func (o *Outcome) allowsStep(authority string, steps []string, step string, now time.Time) (string, error) {
	switch err := o.inForce(authority, now); {
	case err != nil:
		return "", err
	case !o.Ordered:
		return "", fmt.Errorf("%w: the round is not about an amount", ErrDoNotAct)
	case !slices.Equal(o.Options, steps):
		return "", fmt.Errorf("%w: the round has other steps than those asked for", ErrDoNotAct)
	case step == "":
		return "", fmt.Errorf("%w: the round is %s", ErrDoNotAct, o.Verdict)
	}
	return step, nil
}

func (o *Outcome) inForce(authority string, now time.Time) error {
	switch {
	case o.Authority != authority:
		return fmt.Errorf("%w: the round is of authority %q, not %q", ErrDoNotAct, o.Authority, authority)
	case o.Unconfirmed || now.Before(o.replaced): // A date that is still to come is wrong, and the term may have ended long before it.
		return fmt.Errorf("%w: %w", ErrDoNotAct, tally.ErrNoBoundary)
	case len(o.capsLacking) > 0:
		return fmt.Errorf("%w: %w: manifests %v may have ended it early, so give those too, or export it again", ErrDoNotAct, ErrCannotJudge, o.capsLacking)
	case !o.Saved:
		return fmt.Errorf("%w: the round failed", ErrDoNotAct)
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
	line("%6d abstained\n%6d were silent\n%6d of the %d agents were not counted", o.Abstained, len(o.Silent), o.Agents-len(o.Ballots), o.Agents)
	line("It holds the ballots of %d of %d hosts. A quorum endorsed it and had it on disk, so the slot has no other outcome.", o.HostsCounted, o.Hosts)
	switch {
	case now.Before(o.InForceFrom()):
		line("It is NOT IN FORCE: its date is still to come, so the voters' clocks were wrong, or this machine's is.")
	case now.After(o.Expires):
		line("It EXPIRED at %s: it is a true record, and no longer a ground to act.", formatTime(o.Expires))
	case o.Unconfirmed:
		line("It is NOT IN FORCE, since it is unconfirmed.")
	case len(o.capsLacking) > 0:
		line("It MAY HAVE EXPIRED: manifests %v could have shortened its validity, and were not given.", o.capsLacking)
	default:
		line("It is in force until %s.", formatTime(o.Expires))
	}
	return text.String()
}

func (o *Outcome) verdict() string {
	_, why, _ := strings.Cut(o.grounds, ": ")
	switch {
	case o.Winner == "":
		return fmt.Sprintf("It is %s: %s.", strings.ToUpper(string(o.Verdict)), why)
	case o.Ordered:
		return fmt.Sprintf("The %s.", strings.TrimPrefix(o.grounds, "the "))
	}
	return fmt.Sprintf("The winner is %q.", o.Winner)
}

func formatTime(t time.Time) string { return t.UTC().Format("2006-01-02 15:04:05.000 UTC") }
