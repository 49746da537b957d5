package feeders

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/step"
)

const madeFile = "# Made by `qmesh gateways` from the signed feeder table. Edit the office's files, and not this one.\n\n"

// Gateways returns the running agents that the table names, in rising order.
func Gateways(b *manifest.Body) (agents []manifest.AgentID) {
	for i := range b.Feeders {
		agents = append(agents, b.Feeders[i].Gateways...)
	}
	slices.Sort(agents)
	return slices.DeleteFunc(slices.Compact(agents), func(id manifest.AgentID) bool { return b.Agents[id].Retired || !b.Active(b.Agents[id].Host) })
}

// GatewayFile returns one gateway's file. The operator's own settings overrule the defaults and each other in turn, and the table overrules them.
func GatewayFile(b *manifest.Body, network string, agent manifest.AgentID, own ...step.Keys) ([]byte, error) {
	file := overlay(step.Keys{"mesh": step.Keys{
		"api": "unix:/var/lib/qmesh/api.sock", "credential_file": "agent.credential", "viewer_credential_file": "viewer.credential", "state": "state",
	}}, own)
	var feeders []int
	var authorities []string
	roles := map[bool]string{} // A feeder for which it stands by, and one for which it does not.
	for at := range b.Feeders {
		f := &b.Feeders[at]
		if !slices.Contains(f.Gateways, agent) {
			continue
		}
		if a := &b.Authorities[f.Authority]; !slices.Contains(authorities, a.Name) && !a.Retired {
			authorities = append(authorities, a.Name)
		}
		if !f.Retired {
			feeders, roles[f.Gateways[0] != agent] = append(feeders, at), f.Name
			if err := addStage(file, f); err != nil {
				return nil, err
			}
		}
	}
	if len(roles) > 1 {
		return nil, fmt.Errorf("it is the first gateway of %q and a standby for %q: give the standby an agent of its own", roles[false], roles[true])
	}
	mesh := table(file, "mesh")
	if mesh["network"] = network; len(feeders) > 0 {
		merge(mesh, step.Keys{"closer": b.Agents[b.Feeders[feeders[0]].Gateways[0]].Name})
	}
	addAuthorities(mesh, "other_authorities", authorities)
	addAuthorities(mesh, "votes_only", votesIn(b, agent))
	equipment := step.NewTable(b, "").Equipment(b.Agents[agent].Name, feeders)
	for kind, tables := range map[string]map[string]step.Keys{"device": equipment.Devices, "point": equipment.Points, "breaker": equipment.Breakers} {
		for name, keys := range tables {
			merge(table(table(file, kind), name), keys)
		}
	}
	text, err := toml.Marshal(file)
	return append([]byte(madeFile), text...), err
}

// votesIn names the authorities with feeders that count on an agent's vote. A gateway abstains in any that its file leaves out.
func votesIn(b *manifest.Body, agent manifest.AgentID) (names []string) {
	for i := range b.Authorities {
		if a := &b.Authorities[i]; !a.Retired && slices.Contains(a.Voters, agent) && len(step.NewTable(b, a.Name).Feeders) > 0 {
			names = append(names, a.Name)
		}
	}
	return names
}

// addAuthorities keeps those that the operator has named.
func addAuthorities(mesh step.Keys, key string, names []string) {
	for _, name := range names {
		others, _ := mesh["other_authorities"].([]any)
		listed, _ := mesh[key].([]any)
		if mesh["authority"] = cmp.Or[any](mesh["authority"], name); mesh["authority"] != name && !slices.Contains(slices.Concat(others, listed), any(name)) {
			appendRow(mesh, key, name)
		}
	}
}

// addStage gives a feeder its rows in the automatic shed and restore.
func addStage(file step.Keys, f *manifest.Feeder) error {
	mw := step.StageMW(f)
	if mw == 0 {
		return nil
	}
	questions := table(file, "question")
	if table(questions, "shed")["amounts"] == nil {
		return fmt.Errorf("feeder %q has a stage of the automatic shed, so the office's gateway.toml needs [question.shed], with amounts in MW", f.Name)
	}
	appendRow(table(questions, "shed"), "open", step.Keys{"breaker": f.Name, "at_least": mw})
	switch {
	case f.Point("close") == "":
	case questions["restore"] == nil:
		return checkRestored(questions, f)
	default:
		appendRow(table(questions, "restore"), "close", step.Keys{"breaker": f.Name, "when": "restore"})
	}
	return nil
}

// checkRestored refuses restores with other names, if none of them closes a feeder. Only their author knows which one should.
func checkRestored(questions step.Keys, f *manifest.Feeder) (err error) {
	closesIt := func(row any) bool { return valueOf(row, "breaker") == f.Name }
	for _, name := range slices.Sorted(maps.Keys(questions)) {
		if rows, _ := valueOf(questions[name], "close").([]any); slices.ContainsFunc(rows, closesIt) {
			return nil
		}
		if valueOf(questions[name], "restores") == "shed" || strings.EqualFold(name, "restore") {
			err = fmt.Errorf("[question.%s] would not close feeder %q: call it [question.restore], which gets its rows from the table, or give it rows of its own", name, f.Name)
		}
	}
	return err
}

// valueOf returns what a table has under a key in any case, or nil.
func valueOf(table any, key string) any {
	keys, _ := table.(step.Keys)
	for other, value := range keys {
		if strings.EqualFold(other, key) {
			return value
		}
	}
	return nil
}

func appendRow(in step.Keys, key string, row any) {
	rows, _ := in[key].([]any)
	in[key] = append(slices.Clip(rows), row)
}

// table returns the table under a key, which it makes if need be.
func table(in step.Keys, key string) step.Keys {
	inner, is := in[key].(step.Keys)
	if !is {
		inner = step.Keys{}
		in[key] = inner
	}
	return inner
}

// overlay merges some settings into a file in turn, and returns that.
func overlay(file step.Keys, own []step.Keys) step.Keys {
	for _, settings := range own {
		for _, key := range slices.Sorted(maps.Keys(settings)) {
			merge(file, step.Keys{strings.ToLower(key): settings[key]})
		}
	}
	return file
}

func merge(into, from step.Keys) {
	for key, value := range from {
		if inner, is := value.(step.Keys); is {
			merge(table(into, key), inner)
		} else {
			// A gateway reads keys in any case, so one that is spelt otherwise is overruled too.
			maps.DeleteFunc(into, func(other string, _ any) bool { return strings.EqualFold(other, key) })
			into[key] = value
		}
	}
}
