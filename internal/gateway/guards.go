package gateway

import (
	"maps"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/gateway/switchgear"
)

// A breaker is closed automatically only if the file names all that guards the close. A file that does not still runs, sheds and pages.

// What the table mesh may lack.
const (
	needsCloser = "mesh.closer: name the one agent that may close these breakers, in every copy of this file"
	needsMeter  = "mesh.relies_on_voters: no question with local = false reads a meter that would show a sag. Give one that, or set this key to true if most voters have such a meter"
	oldStandby  = "mesh.standby: remove it, and name the first gateway's agent in mesh.closer"
)

// findGuards notes what the file lacks. It comes after the rows.
func (g *Gateway) findGuards() {
	unmetered := !g.mesh.ReliesOnVoters && !g.seesSags()
	needs := map[string]bool{oldStandby: g.mesh.Standby}
	for _, o := range g.outputs {
		if o.Level || o.lower == nil {
			continue
		}
		if o.Toggles {
			o.needToShed("close: its trip is the same command, and so could close it. The gateway sends it nothing: wire two commands, or take it out of the file")
			continue
		}
		restorable := o.raise != nil && o.Sense == switchgear.Contact
		o.Missing = switchgear.Missing{
			Closer: g.mesh.Closer == "", Lockout: o.lockout == nil,
			Counter: restorable && g.config.Breakers[o.name].Operations == "", SagMeter: restorable && unmetered,
		}
		needs[needsCloser], needs[needsMeter] = g.mesh.Closer == "", needs[needsMeter] || o.Missing.SagMeter
		if o.Missing.Lockout {
			o.needs = append(o.needs, "lockout: a breaker that can be closed needs a point that bars it, and reads 0 while it may be closed")
		}
		if o.Missing.Counter {
			o.needs = append(o.needs, `operations: name a point that counts them. Or say "none", and accept that a restore may close it after a close and a trip between two polls`)
		}
	}
	for _, q := range g.sagQuestions("") {
		needs["question."+q.name+".local: say false if its reading concerns the whole grid, as the frequency does, or true if only its own equipment, as hot oil does"] = !q.gridWide
	}
	maps.DeleteFunc(needs, func(_ string, lacks bool) bool { return !lacks })
	g.needs = slices.Sorted(maps.Keys(needs))
}

// doubtCloser looks for the file's closer in the manifest. With a misspelt one, every gateway would stand by. It needs the gateway's lock.
func (g *Gateway) doubtCloser() {
	table := g.feeders[g.mesh.Authority].table
	if g.closerUnknown = g.mesh.Closer != "" && table != nil && !table.HasAgent(g.mesh.Closer); g.closerUnknown {
		g.log.Error("the file needs a setting", "key", "mesh.closer: the manifest has no such agent, so nobody closes these breakers", "closer", g.mesh.Closer)
	}
}

// seesSags reports whether the file has a meter of the whole grid, and a threshold for it. One that may be for oil does not count.
func (g *Gateway) seesSags() bool {
	return slices.ContainsFunc(g.sagQuestions(""), func(q *question) bool { return q.gridWide && (len(q.rows) > 0 || q.propose != nil) })
}
