// Package feeders reads the operator's sheets of feeders and of dispatchers into a manifest, and makes gateways' files from that.
package feeders

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/operator/sheet"
)

var feederSheet = layout{
	// A sheet that calls its exemptions something else must not pass for one that has none.
	required: []string{"feeder", "substation", "usual MW", "exempt"},
	decimals: []string{"usual MW", "stage MW", "load_scale"},
	guards: regexp.MustCompile(`exempt|exclu|critical|essential|protected|frequency|underfreq|ufls|lfdd|^uf|(no[nt]?|never|dont|can|may)(be)?(shed|trip)|shedd?able|^shed$|^(tcp|ip|rtu|dnp3?|modbus)?port(no|number)?$` +
		`|slave|outstation|^(modbus|mb|rtu|device)?unit(id|identifier|no|nr|number|addr|address)?$|^(modbus|mb|dnp3?|rtu|device|server|node|link|master)(id|addr|address)$`),
	marks: []string{"exempt", "under-frequency"},
	dashed: slices.Concat([]string{"usual MW", "group", "priority", "stage MW", "longest off", "device", "LAN", "reads_open", "reads_closed", "load_scale"},
		deviceKeys, slices.Collect(maps.Keys(usualKinds))),
	measured: []string{"usual MW", "stage MW", "longest off", "load"},
	named:    []string{"feeder", "substation", "authority", "gateway", "group", "device", "protocol", "address", "LAN"},
	headings: map[string][]string{
		"feeder":          {"feeder", "feedername", "breaker", "circuit"},
		"substation":      {"substation", "station"},
		"authority":       {"authority"},
		"gateway":         {"gateway", "gateways"},
		"usual MW":        {"usualmw", "usualkw", "usual", "mw", "kw", "usualload", "usualloadmw", "usualloadkw", "load", "loadmw", "loadkw"},
		"group":           {"group", "block"},
		"priority":        {"priority"},
		"exempt":          {"exempt", "critical"},
		"under-frequency": {"underfrequency", "underfrequencyshedding", "keptforunderfrequency", "ufls", "uf"},
		"stage MW":        {"stage", "stagemw", "stagekw"},
		"longest off":     {"longestoff", "maxoff"},
		"device":          {"device", "rtu"},
		"protocol":        {"protocol"},
		"address":         {"address"},
		"LAN":             {"lan"},
		"unit":            {"unit", "unitid"},
		"outstation":      {"outstation"},
		"master":          {"master"},
		"trip":            {"trip", "trippoint"},
		"close":           {"close", "closepoint"},
		"position":        {"position", "positionpoint", "statuspoint"},
		"reads_open":      {"readsopen"},
		"reads_closed":    {"readsclosed"},
		"lockout":         {"lockout", "lockoutpoint"},
		"load":            {"loadpoint", "meter", "metermw", "meterkw"},
		"load_scale":      {"loadscale", "meterscale"},
		"operations":      {"operations", "operationspoint"},
	},
}

const maxUsualKW = 2_000_000

// Sheets names the files. With an empty name, the manifest keeps what it has.
type Sheets struct{ Feeders, Dispatchers string }

// Lay makes a body, which has its agents and authorities, describe the sheets. It returns remarks on what had no effect.
// Feeders keep their positions, and are retired if the sheet no longer names them.
func (s Sheets) Lay(body *manifest.Body) (notes []string, err error) {
	t := &tables{
		body:        body,
		agents:      indexOf("agent", body.Agents, func(a *manifest.Agent) string { return a.Name }),
		authorities: indexOf("authority", body.Authorities, func(a *manifest.Authority) string { return a.Name }),
	}
	if s.Feeders != "" {
		if notes, err = t.layFeeders(s.Feeders); err != nil {
			return nil, err
		}
	}
	more, err := t.layGrants(s.Dispatchers)
	return append(notes, more...), err
}

type tables struct {
	body                *manifest.Body
	agents, authorities *index
}

// authority needs no cell if the agent serves only one.
func (t *tables) authority(r *row, agent manifest.AgentID) manifest.AuthorityID {
	if name := r.text("authority"); name != "" {
		return manifest.AuthorityID(t.authorities.find(r, name))
	}
	var all, served []manifest.AuthorityID
	for id := range t.body.Authorities {
		if a := &t.body.Authorities[id]; !a.Retired {
			all = append(all, manifest.AuthorityID(id))
			if slices.Contains(a.Voters, agent) || slices.Contains(a.Proposers, agent) {
				served = append(served, manifest.AuthorityID(id))
			}
		}
	}
	for _, candidates := range [][]manifest.AuthorityID{all, served} {
		if len(candidates) == 1 {
			return candidates[0]
		}
	}
	r.need("the network has several", "authority")
	return 0
}

func (t *tables) layFeeders(path string) ([]string, error) {
	known := indexOf("feeder", t.body.Feeders, func(f *manifest.Feeder) string { return f.Name })
	for at := range t.body.Feeders {
		t.body.Feeders[at].Retired = true
	}
	names, substations, groups, listed, wired := sheet.Spellings{}, sheet.Spellings{}, sheet.Spellings{}, map[string]bool{}, newWiring()
	numbered := map[string]string{}
	notes, err := feederSheet.read(path, func(r *row) {
		if isTotal(r) {
			return
		}
		f := t.feeder(r)
		r.check(cmp.Or(names.Add(f.Name), substations.Add(f.Substation), groups.Add(f.Group)))
		bare := leadingZeros.ReplaceAllString(f.Group, "$1$2")
		if numbered[bare] = cmp.Or(numbered[bare], f.Group); numbered[bare] != f.Group {
			r.fail("the groups %q and %q look like one: make them the same, or clearly different", numbered[bare], f.Group)
		}
		if listed[f.Name] {
			r.fail("feeder %q is listed twice: each needs a name of its own in the whole network, such as %q", f.Name, f.Substation+" "+f.Name)
		}
		listed[f.Name] = true
		r.check(wired.add(&f, r.text("LAN")))
		if at, was := known.lookUp(f.Name); was {
			f.Name = known.names[at]
			t.body.Feeders[at] = f
		} else {
			t.body.Feeders = append(t.body.Feeders, f)
		}
	})
	if err == nil && len(listed) == 0 {
		notes = append(notes, path+" lists no feeders, so none can be shed by order")
	}
	return notes, err
}

var leadingZeros = regexp.MustCompile(`(^|[^\d.])0+(\d)`)

var totalLabel = regexp.MustCompile(`(?i)\b((sub)?totals?|sum)\b`)

// isTotal reports whether a row only adds up others. No feeder passes for one, since each has both a name and a substation.
func isTotal(r *row) bool {
	name, substation := r.text("feeder"), r.text("substation")
	return (name == "" || substation == "") && r.text("protocol") == "" && totalLabel.MatchString(name+substation)
}

func (t *tables) feeder(r *row) manifest.Feeder {
	r.need("every row needs it", "feeder", "substation")
	f := manifest.Feeder{
		Name: typed(r.text("feeder")), Substation: typed(r.text("substation")), Device: cmp.Or(r.text("device"), "rtu"), Gateways: t.gateways(r),
		UsualKW: r.kilowatts("usual MW"), Group: typed(r.text("group")), Priority: r.whole("priority"), LongestOff: r.time("longest off"),
	}
	if r.err != nil {
		return f
	}
	f.Authority = t.authority(r, f.Gateways[0])
	exempt, both := r.yes("exempt"), strings.EqualFold(r.text("under-frequency"), "both")
	kept, err := sheet.ReadYes(r.text("under-frequency"))
	if err != nil && !both {
		r.refuse("under-frequency", errors.New(`is not "yes", "no", "both" or empty`))
	}
	f.Ordered, f.UnderFrequency = !exempt && !kept, kept || both
	switch priority := r.cells.Cell(r.columns["priority"]); {
	case exempt && f.UnderFrequency:
		r.fail("feeder %q is exempt, which means from every shed, and is also marked for under-frequency: keep one mark", f.Name)
	case !f.UnderFrequency && r.kilowatts("stage MW") > 0:
		r.fail("feeder %q has a stage, and is not marked for under-frequency", f.Name)
	case f.UnderFrequency && r.text("stage MW") != "" && r.kilowatts("stage MW") == 0:
		r.refuse("stage MW", errors.New("would leave the feeder out of every stage: give the amount at which it opens, or leave the cell empty"))
	case f.UsualKW > maxUsualKW:
		r.refuse("usual MW", fmt.Errorf("is over %d MW, which no feeder carries: if it is in kW, say so in the cell or the heading", maxUsualKW/1000))
	case f.Ordered && f.UsualKW == 0:
		r.fail("feeder %q needs its usual load, which counts against a dispatcher's limit", f.Name)
	case f.Ordered && r.text("priority") != priority:
		r.fail("%s %q would count as 0: give feeder %q a number, or make it exempt", r.columns["priority"].Text, priority, f.Name)
	case f.Ordered:
		r.need(fmt.Sprintf("an order could not open and close feeder %q safely without it", f.Name), "trip", "close", "position", "lockout")
	}
	f.Points = points(r)
	return f
}

// gateways defaults to the agent that has the substation's name, or else the only one on the host of that name, in capitals or not.
func (t *tables) gateways(r *row) (agents []manifest.AgentID) {
	for _, name := range r.list("gateway") {
		agents = append(agents, manifest.AgentID(t.agents.find(r, name)))
	}
	if agents != nil {
		return agents
	}
	substation := r.text("substation")
	if at, known := t.agents.lookUp(substation); known {
		return []manifest.AgentID{manifest.AgentID(at)}
	}
	for id, agent := range t.body.Agents {
		if strings.EqualFold(agent.Name, substation) {
			return []manifest.AgentID{manifest.AgentID(id)}
		}
		if strings.EqualFold(t.body.Hosts[agent.Host].Name, substation) {
			agents = append(agents, manifest.AgentID(id))
		}
	}
	if len(agents) != 1 {
		r.fail(`name the feeder's agent in the column "gateway": no agent is called %q, and no host of that name has just one`, substation)
	}
	return agents
}
