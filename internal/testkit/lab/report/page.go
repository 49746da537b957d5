package report

import (
	"bytes"
	_ "embed"
	"fmt"
	"html/template"
	"slices"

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

	pageTemplate = template.Must(template.New(pageFile).Funcs(template.FuncMap{"outcomeOf": outcomeOf}).Parse(pageSource))
)

type figure struct{ Key, Value string }

// meshData is what page.js draws the map from.
type meshData struct {
	Hosts       []string    `json:"hosts"`
	Links       [][2]int    `json:"links"`
	Authorities []int       `json:"authorities"`
	Takeovers   []takeover  `json:"takeovers"`
	States      []hostState `json:"states"`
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

func renderPage(p *plan.Plan, r *check.Result) ([]byte, error) {
	var figures []figure
	for _, key := range scenario.Figures {
		if value, ok := r.Figures[key]; ok {
			figures = append(figures, figure{key, number(value)})
		}
	}
	var page bytes.Buffer
	err := pageTemplate.Execute(&page, map[string]any{
		"Heading": heading(p), "Verdict": verdict(r), "Result": r, "Figures": figures,
		"Seconds":  p.Scenario.Duration.Seconds(),
		"Timeline": timeline(p, r), "Rounds": roundPlot(p, r), "Tails": tailPlot(r),
		"Mesh":  mesh(p, r),
		"Style": template.CSS(meshmap.Style + pageStyle), "Script": template.JS(meshmap.Script + pageScript),
	})
	return page.Bytes(), err
}

func mesh(p *plan.Plan, r *check.Result) meshData {
	data := meshData{Hosts: p.Hosts, Links: append([][2]int{}, p.Graph.Edges()...), Authorities: []int{}, Takeovers: []takeover{}, States: []hostState{}}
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
		state := hostState{State: "down", From: e.From.Seconds(), Until: e.Until.Seconds(), Why: describe(event, e)}
		switch {
		case event.Do.IsAttack():
			state.State, state.Until = "compromised", history.Never.Seconds()
		case event.Do == scenario.Clone:
			state.State = "twin"
		case event.Do == scenario.Readmit:
			state.State = "ok"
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
