package gateway

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/quarantine-mesh/qmesh/internal/format/step"
	"github.com/quarantine-mesh/qmesh/internal/gateway/switchgear"
)

// tuning lists the keys that a file may add to the tables that come from the feeder table. None changes what is switched.
var tuning = []string{
	"timeout", "poll", "pause", "connect_pause", "low_word_first", "direct_operate", "username", "password_file", "ca_file", "cert_file", "key_file",
	"max_age", "valid", "confirm_within",
}

// feeders is one authority's signed feeder table, and its dispatchers' steps and directives. The gateway's lock guards it.
type feeders struct {
	// table is nil until the manifests have been read, and the gateway knows its name.
	table  *step.Table
	ledger step.Ledger
	directives
	// refusal is why the table forbids the newest saved step that it does.
	refusedSlot uint64
	refusal     error
	// unread is set until the earlier steps have been read, if the gateway only votes in the authority.
	unread atomic.Bool
}

// dispatches reports whether the table gives an agent rights. It may be nil.
func (f *feeders) dispatches(agent string) bool {
	return f != nil && f.table != nil && slices.Contains(f.table.Dispatchers(), agent)
}

// feeder is a breaker's row in a table. It is zero if there is none.
type feeder struct {
	of *feeders
	at int
	// miswired is how the file's commands, contact or lockout differ from the row's, if they do.
	miswired string
	// unlisted is set if the gateway has rows and none of this name, or has lost this one. The breaker may have been renamed.
	unlisted bool
}

// followTables takes up a new manifest's tables, and compares the file with them. It needs the gateway's lock.
func (g *Gateway) followTables() {
	changed := false
	for i, s := range g.sources {
		if f, table := g.feeders[g.authorities[i]], s.Feeders(); table != f.table && g.state.Agent != "" {
			f.table, changed = table, true
		}
	}
	if !changed {
		return
	}
	g.doubtCloser()
	g.differs = nil
	for _, o := range g.outputs {
		o.feeder = feeder{}
	}
	listed := false
	for _, authority := range g.authorities {
		if f := g.feeders[authority]; f.table != nil {
			for _, at := range f.table.Of(g.state.Agent) {
				g.differs, listed = append(g.differs, g.matchFeeder(f, at)...), true
			}
		}
	}
	for _, o := range g.outputs {
		if !o.Level && o.feeder.of == nil && (listed || g.hasLostItsRow(o)) {
			o.feeder.unlisted, o.feeder.miswired = true, g.rewiredUnderANewName(o)
			g.differs = append(g.differs, o.table()+": the table has no such feeder for this gateway")
		}
	}
	g.differs = slices.Compact(slices.Sorted(slices.Values(g.differs)))
	for _, difference := range g.differs {
		g.log.Error("the file differs from the signed feeder table", "key", difference)
	}
}

// isRowOf reports whether a row of any authority is a breaker's.
func (g *Gateway) isRowOf(o *output, table *step.Table, at int) bool {
	row := table.Feeder(at)
	return row != nil && !row.Retired && row.Name == o.name && slices.Contains(table.Gateways(at), g.state.Agent)
}

// hasLostItsRow reports whether a breaker was written from a table, as its contact's name shows, and that no longer gives it to this gateway.
func (g *Gateway) hasLostItsRow(o *output) bool {
	table := g.feeders[g.mesh.Authority].table
	return table != nil && o.position != nil && o.position.name == o.name+"/position" && table.TakenFrom(g.state.Agent, o.name, g.authorities)
}

// rewiredUnderANewName says so if a row that the file lacks may be a breaker's, and has another contact. The file's may then be another breaker's.
// Its row is the one that has its trip, or else its contact, or else any.
func (g *Gateway) rewiredUnderANewName(o *output) (why string) {
	kept := false
	for _, f := range g.feeders {
		if f.table == nil {
			continue
		}
		for _, at := range f.table.Of(g.state.Agent) {
			name := f.table.Feeder(at).Name
			switch may, trip, contact := f.table.MayReplace(o.name, at); {
			case contact && g.readsContactOf(o, f.table, at):
				kept = true
			case trip:
				return fmt.Sprintf("the position of %q, which has its trip", name)
			case may && g.outputNamed(name) == nil:
				why = max(why, fmt.Sprintf("the position of %q, which may be the same breaker", name))
			}
		}
	}
	if kept {
		return ""
	}
	return why
}

// readsContactOf reports whether the file has a row's position for a breaker. It may be older than the row that this one has replaced.
func (g *Gateway) readsContactOf(o *output, table *step.Table, at int) bool {
	wanted := table.Equipment(g.state.Agent, []int{at}).Points[table.Feeder(at).Name+"/position"]
	return o.position != nil && differingKeys(g.tablesOf("point")[o.position.name], wanted) == ""
}

// matchFeeder joins a row to its breaker, and returns how they differ.
func (g *Gateway) matchFeeder(f *feeders, at int) (differs []string) {
	row, wanted := f.table.Feeder(at), f.table.Equipment(g.state.Agent, []int{at})
	for kind, tables := range map[string]map[string]step.Keys{"device": wanted.Devices, "point": wanted.Points, "breaker": wanted.Breakers} {
		for name, keys := range tables {
			if differing := differingKeys(g.tablesOf(kind)[name], keys); differing != "" {
				differs = append(differs, fmt.Sprintf("%s.%s: %s", kind, name, differing))
			}
		}
	}
	if g.mesh.onlyVotesIn(f.table.Authority) {
		return append(differs, fmt.Sprintf("mesh.votes_only: the gateway has feeders of %q", f.table.Authority))
	}
	o := g.outputNamed(row.Name)
	if o == nil || o.Level {
		return differs
	}
	o.feeder = feeder{of: f, at: at}
	slices.Sort(differs)
	for _, difference := range differs {
		if !strings.HasPrefix(difference, "point."+row.Name+"/load:") {
			o.feeder.miswired = cmp.Or(o.feeder.miswired, difference)
		}
	}
	if o.subject != "" && !row.UnderFrequency {
		differs = append(differs, fmt.Sprintf("question.%s: it switches %q, which is %s", o.subject, o.name, row.Use()))
	}
	if mw := step.StageMW(row); mw > 0 && !g.questions["shed"].opensFrom(o, mw) {
		differs = append(differs, fmt.Sprintf("question.shed: it must open %q from %v MW", o.name, mw))
	}
	if first := f.table.Gateways(at)[0]; (first != g.state.Agent) != g.standsBy() {
		differs = append(differs, fmt.Sprintf("mesh.closer: it must be %q", first))
	}
	return differs
}

// tablesOf returns the file's tables of one kind, however that is spelled.
func (g *Gateway) tablesOf(kind string) table {
	for key, value := range g.file {
		if found, is := value.(table); is && strings.EqualFold(key, kind) {
			return found
		}
	}
	return nil
}

// opensFrom reports whether a question opens a breaker for just the amounts that reach a stage. It may be nil.
func (q *question) opensFrom(o *output, stage float64) bool {
	return q != nil && q.ordered && !slices.ContainsFunc(q.options, func(option string) bool {
		amount, _ := strconv.ParseFloat(option, 64) // Steps are numbers.
		row := q.rowFor(o, option)
		return (amount >= stage) != (row != nil && row.levels[option] == switchgear.Open)
	})
}

// differingKeys says how a table of the file differs from what it should be, if it does.
func differingKeys(given any, wanted step.Keys) string {
	its, found := given.(table)
	if !found {
		return "it is missing"
	}
	has := table{}
	for key, value := range its {
		has[strings.ToLower(key)] = value
	}
	for _, key := range slices.Sorted(maps.Keys(wanted)) {
		if fmt.Sprint(has[key]) != fmt.Sprint(wanted[key]) {
			return fmt.Sprintf("%s must be %s", key, strings.TrimPrefix(fmt.Sprint(wanted[key]), "map"))
		}
	}
	for _, key := range slices.Sorted(maps.Keys(has)) {
		waived := key == "operations" && strings.EqualFold(fmt.Sprint(has[key]), NothingShows)
		if wanted[key] == nil && !waived && !slices.Contains(tuning, key) {
			return key + " must be left out"
		}
	}
	return ""
}

// unsigned says why the newest feeder table bars a task, if it does. It needs the gateway's lock.
func (g *Gateway) unsigned(o *output, t *switchgear.Task) string {
	trips := t.To > o.Rest
	switch {
	case t.Dispatched() && (o.raise == nil || (!trips && o.lower == nil)):
		return "the file has no such command for it"
	case o.feeder.of == nil && t.Dispatched() && trips && g.hasTable(t.Authority), o.feeder.unlisted && (!trips || t.EndsEvent):
		return "the feeder table has no such feeder for this gateway"
	case o.feeder.of == nil:
		return ""
	}
	table := o.feeder.of.table
	switch row := table.Feeder(o.feeder.at); {
	case trips && t.Dispatched() && !row.Ordered, trips && !t.Dispatched() && !row.UnderFrequency:
		return "by the feeder table it is " + row.Use()
	case o.feeder.miswired != "" && (t.Dispatched() || !trips || t.EndsEvent): // Only a shed trips by the old file.
		return "the file differs from the feeder table in " + o.feeder.miswired
	case !trips && !o.standby && table.Gateways(o.feeder.at)[0] != g.state.Agent:
		return "by the feeder table another gateway closes it"
	}
	return ""
}

func (g *Gateway) hasTable(authority string) bool {
	return g.feeders[authority] != nil && g.feeders[authority].table != nil
}
