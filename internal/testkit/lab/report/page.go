package report

import (
	"bytes"
	"cmp"
	_ "embed"
	"fmt"
	"html/template"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/daemon/meshmap"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/check"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/history"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/plan"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/scenario"
)

var (
	//go:embed page.html
	pageSource string
	//go:embed page.js
	pageScript string
	//go:embed page.css
	pageStyle string

	pageTemplate = template.Must(template.New(pageFile).Funcs(template.FuncMap{"outcomeOf": outcomeOf, "byPromise": byPromise}).Parse(pageSource))
)

// resetShown is how long the map shows a single reset, which takes no time.
const resetShown = 300 * time.Millisecond

// meshData is what page.js draws the map from.
type meshData struct {
	Hosts       []string    `json:"hosts"`
	Links       [][2]int    `json:"links"`
	Authorities []int       `json:"authorities"`
	Takeovers   []takeover  `json:"takeovers"`
	States      []hostState `json:"states"`
	LinkStates  []linkState `json:"linkStates"`
}

// takeover says that an authority had another acting host from some time on.
type takeover struct {
	Authority int     `json:"authority"`
	Host      int     `json:"host"`
	From      float64 `json:"from"`
}

// hostState is a time in which a host was not plainly well. A later entry covers an earlier one.
type hostState struct {
	Host  int     `json:"host"`
	State string  `json:"state"`
	From  float64 `json:"from"`
	Until float64 `json:"until"`
	Why   string  `json:"why"`
}

// linkState is a time in which some links were cut, reset or slowed.
type linkState struct {
	Links [][2]int `json:"links"`
	State string   `json:"state"`
	From  float64  `json:"from"`
	Until float64  `json:"until"`
}

// promises says what each name in a violation stands for.
var promises = map[string]string{
	"T1":    "A saved tally holds a quorum of true votes, from hosts that are not quarantined.",
	"T2":    "A saved tally never changes, and survives crashes.",
	"T3":    "A round is saved or openly fails, and never has two outcomes.",
	"Q1":    "Only a proof quarantines a host. A provable attack is proved, and no honest host is quarantined.",
	"Q2":    "A proof reaches every connected honest host within 5 s.",
	"M1":    "Messages arrive unaltered, once each and in order.",
	"M2":    "A message is delivered if a path has room, and is never lost in silence.",
	"L1":    "Honest hosts that are joined by honest paths keep voting.",
	"twins": "An alarm goes off when a host runs twice, and only then.",
}

// hostStates says how the map shows the hosts that a fault befalls. A fault that is not here leaves them running, but impaired.
var hostStates = map[scenario.Action]string{
	scenario.Kill: "down", scenario.Pause: "down", scenario.Revoke: "down", scenario.Clone: "twin", scenario.Readmit: "ok", scenario.Rotate: "ok",
}

// linkStates says the same of links.
var linkStates = map[scenario.Action]string{
	scenario.Partition: "cut", scenario.CutLinks: "cut", scenario.ResetLinks: "cut", scenario.SlowLinks: "slow",
}

func renderPage(p *plan.Plan, r *check.Result) ([]byte, error) {
	var page bytes.Buffer
	err := pageTemplate.Execute(&page, map[string]any{
		"Heading": heading(p), "Verdict": verdict(r), "Result": r, "Figures": figures(r),
		"Moment":   firstTrouble(p, r).Seconds(),
		"Seconds":  p.Scenario.Duration.Seconds(),
		"Timeline": timeline(p, r), "Rounds": roundPlot(p, r), "Tails": tailPlot(p, r),
		"Messages": messagePlot(p, r), "CPU": cpuPlot(p, r), "Promises": promises, "Deadline": p.Scenario.Voting.Deadline,
		"Mesh":  mesh(p, r),
		"Style": template.CSS(meshmap.Style + pageStyle), "Script": template.JS(meshmap.Script + pageScript),
	})
	return page.Bytes(), err
}

// firstTrouble is the time that the map opens at: the deadline of the first owed round that was missed, or else the end.
func firstTrouble(p *plan.Plan, r *check.Result) time.Duration {
	at := p.Scenario.Duration
	for _, round := range r.Rounds {
		if round.Owed && round.Ending != check.Saved {
			at = min(at, round.Opens+p.Scenario.Voting.Deadline)
		}
	}
	return at
}

func byPromise(violations []check.Violation) map[string][]string {
	details := map[string][]string{}
	for _, v := range violations {
		details[v.Promise] = append(details[v.Promise], v.Detail)
	}
	return details
}

func mesh(p *plan.Plan, r *check.Result) meshData {
	data := meshData{Hosts: p.Hosts, Links: append([][2]int{}, p.Graph.Edges()...), Authorities: []int{}, Takeovers: []takeover{}, States: []hostState{}, LinkStates: []linkState{}}
	for _, authority := range p.Authorities {
		data.Authorities = append(data.Authorities, authority.Hosts[0])
	}
	for i, round := range r.Rounds {
		if round.Number > 0 && round.Acting != r.Rounds[i-1].Acting {
			data.Takeovers = append(data.Takeovers, takeover{round.Authority, round.Acting, round.Opens.Seconds()})
		}
	}
	for _, e := range r.Effects {
		event := p.Scenario.Events[e.Event]
		state := hostState{State: cmp.Or(hostStates[event.Do], "impaired"), From: e.From.Seconds(), Until: e.Until.Seconds(), Why: describe(event, e)}
		if event.Do.IsAttack() {
			state.State, state.Until = "compromised", history.Never.Seconds()
		}
		if len(e.Links) > 0 {
			links := linkState{State: linkStates[event.Do], From: state.From, Until: state.Until}
			if event.Do == scenario.ResetLinks && event.Flap == 0 {
				links.Until = links.From + resetShown.Seconds()
			}
			for _, link := range e.Links {
				links.Links = append(links.Links, [2]int{p.Links[link].A, p.Links[link].B})
			}
			data.LinkStates = append(data.LinkStates, links)
		}
		for _, state.Host = range e.Hosts {
			data.States = append(data.States, state)
		}
	}
	for _, q := range r.Quarantines {
		state := hostState{Host: q.Host, State: "confined", From: q.At.Seconds(), Until: history.Never.Seconds(), Why: describeQuarantine(p, q)}
		if q.Removed {
			state.State = "removed"
		}
		at := slices.IndexFunc(data.States, func(s hostState) bool { return s.State == "ok" && s.From > state.From })
		if at < 0 { // Only a readmission covers a quarantine.
			at = len(data.States)
		}
		data.States = slices.Insert(data.States, at, state)
	}
	return data
}

func describe(event scenario.Event, e history.Effect) string {
	text := fmt.Sprintf("%s from %.1f s", event.Do, e.From.Seconds())
	if e.Until != history.Never {
		text += fmt.Sprintf(" to %.1f s", e.Until.Seconds())
	}
	return text
}

func describeQuarantine(p *plan.Plan, q check.Quarantine) string {
	return fmt.Sprintf("host %s proved guilty of %s at %.2f s; the proof spread in %d ms",
		p.Hosts[q.Host], q.Offence, q.At.Seconds(), q.Spread.Milliseconds())
}
