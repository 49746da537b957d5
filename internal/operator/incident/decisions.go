package incident

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/operator/archive"
	"github.com/quarantine-mesh/qmesh/verify"
)

// Figures counts the rounds that were read, and the host's part in them.
type Figures struct {
	Rounds int `json:"rounds"`
	Opened int `json:"opened"`
	Voted  int `json:"voted"`
	Tipped int `json:"tipped"`
}

// Authority has the figures of one in which the host has or had a part.
type Authority struct {
	Name string `json:"name"`
	Figures
	// first and last hold, for each deed, the rounds for the timeline.
	first, last [len(deeds)]*Decision
}

var deeds = [...]string{"opens", "votes in", "tips"}

// Decision is a round that the host opened or voted in.
type Decision struct {
	At        time.Time `json:"at"`
	Authority string    `json:"authority"`
	Slot      uint64    `json:"slot"`
	Motion    string    `json:"motion"`
	Body      []byte    `json:"body"`
	Options   []string  `json:"options"`
	// Verdict is "failed" or a verify.Verdict.
	Verdict     string `json:"verdict"`
	Unconfirmed bool   `json:"unconfirmed,omitempty"`
	verify.Result
	Votes  []int `json:"votes"`
	Agents int   `json:"agents"`

	Opened bool `json:"opened"`
	Voted  bool `json:"voted"`
	Tipped bool `json:"tipped"`
	// ItsVotes counts the host's own agents, and Otherwise has the results that other votes of theirs would have given.
	ItsVotes     []int           `json:"itsVotes"`
	ItsAbstained int             `json:"itsAbstained"`
	ItsSilent    int             `json:"itsSilent"`
	Otherwise    []verify.Result `json:"otherwise,omitempty"`
	// With names the other culprits, if it tipped the round only together with them.
	With []string `json:"with,omitempty"`
	// AccusedKey is false if the host took part under a key that no proof or twin alarm names.
	AccusedKey bool   `json:"accusedKey"`
	Evidence   string `json:"evidence"`
}

// count returns nil for a round in which the host had no part. Rounds come by authority, and then in order.
func (r *Report) count(o *verify.Outcome) *Decision {
	if n := len(r.Authorities); n == 0 || r.Authorities[n-1].Name != o.Authority {
		r.Authorities = append(r.Authorities, &Authority{Name: o.Authority})
	}
	a, d := r.Authorities[len(r.Authorities)-1], r.decision(o)
	for _, f := range []*Figures{&r.Figures, &a.Figures} {
		f.Rounds++
		for deed, sum := range [...]*int{&f.Opened, &f.Voted, &f.Tipped} {
			if [...]bool{d.Opened, d.Voted, d.Tipped}[deed] {
				if *sum, a.last[deed] = *sum+1, d; a.first[deed] == nil {
					a.first[deed] = d
				}
			}
		}
	}
	if !d.Opened && !d.Voted {
		return nil
	}
	return d
}

func (r *Report) decision(o *verify.Outcome) *Decision {
	d := &Decision{
		At: o.Opened, Authority: o.Authority, Slot: o.Slot, Motion: o.ID, Body: o.Body, Options: o.Options, Verdict: "failed", Unconfirmed: o.Unconfirmed,
		Result: verify.Result{Winner: o.Winner}, Votes: o.Votes, Agents: o.Agents, Opened: o.Opener == r.Host,
		AccusedKey: slices.ContainsFunc(r.Alarms, func(alarm *verify.Alarm) bool { return alarm.Key == o.KeyOf(r.Host) }),
	}
	if o.Saved {
		d.Verdict = string(o.Verdict)
	}
	if o.Amount != nil {
		d.AtLeast = o.Amount.AtLeast
	}
	if part := o.PartWith(r.Host, r.accomplices); part != nil {
		d.Voted, d.Tipped, d.ItsVotes, d.Otherwise = true, len(part.Otherwise) > 0, part.Votes, part.Otherwise
		d.ItsAbstained, d.ItsSilent, d.With = part.Abstained, part.Silent, part.With
	}
	return d
}

func (a *Authority) tell(r *Report) {
	for deed, verb := range deeds {
		say := func(d *Decision, which string) {
			r.note(d.At, "It %s a round of %q for the %s time in these dates: slot %d, motion %q.", verb, a.Name, which, d.Slot, d.Motion)
		}
		switch first, last := a.first[deed], a.last[deed]; first {
		case nil:
		case last:
			say(first, "only")
		default:
			say(first, "first")
			say(last, "last")
		}
	}
}

var decisionColumns = []string{
	"opened_utc", "authority", "slot", "motion", "result", "winner", "votes", "agents", "it_opened", "it_voted", "it_tipped", "its_votes", "otherwise", "accused_key", "evidence", "body", "body_base64",
}

// cells passes whatever a user or another host has written through text.
func (d *Decision) cells(text func(string) string) []string {
	yes := map[bool]string{true: "yes", false: "no"}
	var otherwise []string
	for _, result := range d.Otherwise {
		otherwise = append(otherwise, resultText(result))
	}
	if len(d.With) > 0 {
		otherwise[0] = "with " + strings.Join(d.With, " and ") + ": " + otherwise[0]
	}
	verdict := d.Verdict
	if d.Unconfirmed {
		verdict += " (unconfirmed)"
	}
	body, binary := archive.BodyText(d.Body)
	return []string{
		date(d.At), text(d.Authority), strconv.FormatUint(d.Slot, 10), text(d.Motion), verdict, text(resultText(d.Result)), text(d.votesText(d.Votes, 0, 0)), strconv.Itoa(d.Agents),
		yes[d.Opened], yes[d.Voted], yes[d.Tipped], text(d.votesText(d.ItsVotes, d.ItsAbstained, d.ItsSilent)), text(strings.Join(otherwise, " | ")), yes[d.AccusedKey], d.Evidence, text(body), text(binary),
	}
}

func resultText(r verify.Result) string {
	switch {
	case r.Winner != "":
		return r.Winner
	case r.AtLeast != "":
		return "(none, but at least " + r.AtLeast + ")"
	}
	return "(none)"
}

func (d *Decision) votesText(votes []int, abstained, silent int) string {
	var each []string
	for option, count := range votes {
		if count > 0 {
			each = append(each, fmt.Sprintf("%d for %s", count, d.Options[option]))
		}
	}
	if abstained > 0 {
		each = append(each, fmt.Sprint(abstained, " abstained"))
	}
	if silent > 0 {
		each = append(each, fmt.Sprint(silent, " silent"))
	}
	return strings.Join(each, " | ")
}

func date(t time.Time) string { return t.UTC().Format(time.DateTime) }
