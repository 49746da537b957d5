package review

import (
	"cmp"
	"fmt"
	"maps"
	"net"
	"slices"
	"strings"

	"github.com/quarantine-mesh/qmesh/internal/daemon/survey"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/change"
)

// risks are in order of harm: who controls the network, what stops working, and who can sway a vote.
func (c comparison) risks() []string {
	return slices.Concat(c.control(), c.releaseRisks(), c.outages(), c.lineRisks(), c.losses(), c.dispatchRisks(), c.hostRisks(), c.endRisks(), c.authorityRisks(), c.settingRisks())
}

func (c comparison) control() (lines []string) {
	was, now := c.was, c.now
	for at, key := range now.Operators {
		if before := slices.Index(was.Operators, key); before < 0 {
			lines = append(lines, "NEW OPERATOR "+now.OperatorAt(at))
		} else if was.OperatorAt(before) != now.OperatorAt(at) {
			lines = append(lines, fmt.Sprintf("operator %s becomes %s", was.OperatorAt(before), now.OperatorAt(at)))
		}
	}
	for at, key := range was.Operators {
		if !slices.Contains(now.Operators, key) {
			lines = append(lines, "OPERATOR REMOVED: "+was.OperatorAt(at))
		}
	}
	if len(lines) > 0 || was.Threshold != now.Threshold {
		lines = append(lines, fmt.Sprintf("any %d of %d operators can change the network from now on", now.Threshold, len(now.Operators)))
	}
	var f findings
	for _, a := range now.Authorities {
		f.note(a.ForcedFrom != 0 && a.Term == now.Number, "HANDOVER FORCED without the old electorate, so one slot could get two tallies", "%q from slot %d", a.Name, a.ForcedFrom)
	}
	return append(lines, f.lines()...)
}

func (c comparison) outages() []string {
	var f findings
	before, after := survey.Standing(c.was), survey.Standing(c.now)
	for _, host := range after.Stranded {
		f.note(!slices.Contains(before.Stranded, host), "HOSTS STRANDED, with no path to the rest of the mesh", "%q", c.now.Hosts[host].Name)
	}
	for id, a := range c.now.Authorities {
		known := id < len(c.was.Authorities) && !c.was.Authorities[id].Retired
		f.note(!a.Retired && after.Down[id], "AUTHORITIES THAT CANNOT DECIDE, since none of their hosts reaches a quorum", "%q", a.Name)
		f.note(a.Retired && known, "AUTHORITIES RETIRED", "%q", a.Name)
		f.note(!a.Retired && id < len(c.was.Authorities) && c.cannotHandOver(manifest.AuthorityID(id), after.Stranded),
			"AUTHORITIES THAT WILL STOP, since no quorum of the old electorate is left to hand over; replace fewer hosts at a time, or force the handover", "%q", a.Name)
		f.note(!a.Retired && known && c.restartsQuorum(manifest.AuthorityID(id)),
			"authorities that may lose the slot in which hosts take up new keys; rotate fewer at a time to avoid that", "%q", a.Name)
		if points := after.SinglePoints[id]; !a.Retired && len(points) > 0 && (!known || len(before.SinglePoints[id]) == 0) {
			f.note(true, "authorities that the loss of one host would stop", "%q (%q)", a.Name, c.now.Hosts[points[0]].Name)
		}
	}
	return f.lines()
}

// restartsQuorum reports whether the voters that get no new key are no quorum.
func (c comparison) restartsQuorum(id manifest.AuthorityID) bool {
	e := c.was.Outline(id)
	return e.Spare(func(member int) bool {
		host := e.Members[member].Host
		return c.now.Hosts[host].Retired || c.now.Hosts[host].Key == c.was.Hosts[host].Key
	}) < 0
}

// cannotHandOver reports whether an authority begins a term, and no quorum is left that could end the last, which may have been retired since.
// A rotated host keeps its old key for that. A rebuilt one does not.
func (c comparison) cannotHandOver(id manifest.AuthorityID, stranded []int) bool {
	if a := c.now.Authorities[id]; a.Term != c.now.Number || a.ForcedFrom != 0 {
		return false
	}
	last, err := c.chain.At(slices.Max(append(c.chain.Terms(id), 0)))
	if err != nil { // It has never voted.
		return false
	}
	var held []int
	members := last.AgentsByHost(id)
	for at, agents := range members {
		host, key := manifest.HostID(at), last.Hosts[at].Key
		since := c.now.RotatedSince(host)
		rotatedFrom, _, _ := c.chain.KeyAt(max(since, last.Number), host)
		rebuilt := c.now.Hosts[at].Key != key && (since == 0 || rotatedFrom != key)
		if c.now.Active(host) && !rebuilt && !slices.Contains(stranded, at) {
			held = append(held, agents)
		}
	}
	return manifest.Spare(held, len(members), len(last.Authorities[id].Voters)) < 0
}

// losses tells what revocations may cost, since nothing refuses those, and of the clearance that a draft lacks.
func (c comparison) losses() []string {
	if c.chain == nil {
		return nil
	}
	var f findings
	lost, unended, err := change.CostOfRevocations(c.chain, c.now)
	for _, name := range lost {
		f.note(true, "AUTHORITIES WHOSE TALLIES MAY BE LOST with the revoked hosts, unless others or an archive hold them", "%q", name)
	}
	for _, name := range unended {
		f.note(true, "retired authorities whose last tallies may not verify until this or a later draft has been through `qmesh manifest clear`", "%q", name)
	}
	why, errClearance := change.NeedsClearance(c.chain, c.now)
	f.note(why != "", "NOT CLEARED, so run `qmesh manifest clear` on it before it is signed", "%s", why)
	err = cmp.Or(err, errClearance)
	f.note(err != nil, "what it may lose cannot be told", "%v", err)
	return f.lines()
}

func (c comparison) hostRisks() []string {
	var f findings
	for id, was := range c.was.Hosts {
		now := c.now.Hosts[id]
		f.note(now.Retired && !was.Retired, "hosts revoked or retired", "%q", now.Name)
		f.note(!now.Retired && (now.Key != was.Key || now.Seal != was.Seal || !slices.Equal(now.Seats[:min(len(now.Seats), len(was.Seats))], was.Seats)),
			"hosts with a NEW KEY, to confirm with their owners", "%q %.16s", now.Name, now.Key)
		host := manifest.HostID(id)
		before, after := c.was.RotatedSince(host), c.now.RotatedSince(host)
		if before == 0 && now.Key != was.Key {
			before = c.was.Number
		}
		readmitted := before != 0 && (after == 0 || after > before)
		f.note(readmitted, "HOSTS READMITTED, which lose any quarantine and must have been cleaned", "%q", now.Name)
		f.note(!readmitted && !now.Retired && now.Key != was.Key, "hosts whose key is rotated; sign only if `qmesh status` shows none of them quarantined", "%q", now.Name)
		f.note(now.Address != was.Address, "hosts with a new address", "%q at %q", now.Name, now.Address)
	}
	remote := slices.ContainsFunc(c.now.Hosts, func(h manifest.Host) bool { return !h.Retired && !isLoopback(h.Address) })
	for id, host := range c.now.Hosts {
		isNew := id >= len(c.was.Hosts) || c.was.Hosts[id].Address != host.Address
		f.note(remote && isNew && isLoopback(host.Address), "hosts at a loopback address, which other machines cannot dial", "%q", host.Name)
	}
	return f.lines()
}

func isLoopback(address string) bool {
	name, _, _ := net.SplitHostPort(address) // Several addresses give no name.
	return strings.EqualFold(name, "localhost") || net.ParseIP(name).IsLoopback()
}

func (c comparison) authorityRisks() []string {
	var f findings
	rules := map[string][]string{}
	for id, a := range c.now.Authorities {
		if a.Retired {
			continue
		}
		host, most := heaviest(c.now, id)
		f.note(a.Term == c.now.Number && 3*most >= len(a.Voters), "authorities in which one host holds a third of the votes or more", "%q (%q)", a.Name, c.now.Hosts[host].Name)
		if id >= len(c.was.Authorities) {
			rule := fmt.Sprintf("period %v, which can never change; %s", a.Period, a.Rules())
			rules[rule] = append(rules[rule], a.Name)
			continue
		}
		was := c.was.Authorities[id]
		joined, left := len(c.newcomers(a.Voters, was.Voters)), len(c.newcomers(was.Voters, a.Voters))
		f.note(3*joined >= len(a.Voters) || 3*left >= len(was.Voters), "electorates that change by a third or more", "%q (+%d, -%d of %d)", a.Name, joined, left, len(was.Voters))
		f.note(a.Rules() != was.Rules(), "authorities with new rules", "%q (%s)", a.Name, changedRules(was.Rules(), a.Rules()))
		for _, agent := range c.newcomers(a.Proposers, was.Proposers) {
			f.note(true, "new proposers", "%q of %q", c.now.Agents[agent].Name, a.Name)
		}
		for _, agent := range c.newcomers(was.Proposers, a.Proposers) {
			f.note(!slices.Contains(a.Proposers, agent), "proposers removed", "%q of %q", c.now.Agents[agent].Name, a.Name)
		}
		f.note(!was.Retired && !slices.Equal(a.Openers, was.Openers), "authorities whose rounds other hosts open", "%q (%s)", a.Name, c.now.HostNames(a.Openers))
	}
	for _, id := range change.NewElectorates(c.was, c.now) {
		advice := survey.VoterToAdd(c.now, id)
		f.note(advice != "", survey.OneVoterShort, "%q (%s)", c.now.Authorities[id].Name, advice)
	}
	lines := f.lines()
	for i, rule := range slices.Sorted(maps.Keys(rules)) {
		if i == namesShown {
			return append(lines, fmt.Sprintf("%d more sets of rules for new authorities", len(rules)-i))
		}
		var with findings
		for _, name := range rules[rule] {
			with.note(true, rule, "%q", name)
		}
		lines = append(lines, with.lines()...)
	}
	return lines
}

func changedRules(was, now string) string {
	before := strings.Split(was, ", ")
	var changes []string
	for i, rule := range strings.Split(now, ", ") {
		if rule != before[i] {
			changes = append(changes, rule+", was "+before[i])
		}
	}
	return strings.Join(changes, "; ")
}

// newcomers returns the agents that only the first list has, and those that have moved to another host.
func (c comparison) newcomers(in, notIn []manifest.AgentID) []manifest.AgentID {
	notIn = slices.Sorted(slices.Values(notIn))
	return slices.DeleteFunc(slices.Clone(in), func(agent manifest.AgentID) bool {
		_, both := slices.BinarySearch(notIn, agent)
		return both && c.was.Agents[agent].Host == c.now.Agents[agent].Host
	})
}

func heaviest(b *manifest.Body, id int) (host, most int) {
	for at, agents := range b.AgentsByHost(manifest.AuthorityID(id)) {
		if agents > most || (agents == most && at < host) {
			host, most = at, agents
		}
	}
	return host, most
}

func (c comparison) bringsHostBack() bool {
	for id, host := range c.was.Hosts {
		if host.Retired && c.now.Active(manifest.HostID(id)) {
			return true
		}
	}
	return false
}

func (c comparison) settingRisks() (lines []string) {
	was, now := c.was, c.now
	if !slices.Equal(was.Archivers, now.Archivers) {
		lines = append(lines, "archivers, on whose word hosts delete tallies: "+now.HostNames(now.Archivers))
	}
	const tooFew = "fewer than two archivers, so hosts delete no tallies by themselves and their disks fill"
	switch {
	case len(now.Archivers) >= 2:
	case now.Number == 1 || len(was.Archivers) != len(now.Archivers):
		lines = append(lines, tooFew)
	case c.bringsHostBack():
		lines = append(lines, tooFew+": a host that returns archives only if --archiver or the inventory names it again")
	}
	if now.Number > 1 && was.Settings.Version != now.Settings.Version {
		lines = append(lines, fmt.Sprintf("the format becomes version %d; first upgrade any host, gateway, actuator or verifier that does not speak it", now.Settings.Version))
	}
	if now.Number > 1 && (was.Settings.Witnesses != now.Settings.Witnesses || was.Settings.AuditOneIn != now.Settings.AuditOneIn) {
		lines = append(lines, fmt.Sprintf("settings become %v; they were %v", now.Settings, was.Settings))
	}
	if now.Issued.Before(was.Issued) {
		lines = append(lines, fmt.Sprintf("its date is before that of the last manifest, %v: one of the two clocks was wrong", was.Issued))
	}
	return lines
}
