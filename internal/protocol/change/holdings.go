package change

import (
	"slices"
	"strings"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/mailbox"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/history"
)

// tallies refuses to let machines go that hold the last copies of saved tallies.
func (h *hearing) tallies(done func(error)) {
	if !h.retiresUncleared() && len(h.displaced) == 0 {
		done(nil)
		return
	}
	var risks []history.Risk
	find := func(done func(error)) {
		h.besideLoop(done, func() (err error) {
			risks, err = history.Risks(h.chain, h.next, h.displaced...)
			return err
		})
	}
	ask := func(done func(error)) {
		var each []question
		for _, risk := range risks {
			each = append(each, func(done func(error)) {
				h.rounds.History.Outlives(risk, h.next, func(outlives bool) { done(h.judgeRisk(risk, outlives)) })
			})
		}
		inTurn(done, each...)
	}
	inTurn(done, find, ask)
}

func (h *hearing) judgeRisk(risk history.Risk, outlives bool) error {
	const otherwise = "; if they are stolen or lost, draft it with --revoke for them"
	switch name := h.next.Authorities[risk.Authority].Name; {
	case outlives:
		return nil
	case risk.Handover:
		return refuse("the manifest retires or replaces hosts without which the voters that %q had under manifest %d cannot hand over, "+
			"and no host has said that they have: keep them until `qmesh status` shows no handover waiting. If they are lost, draft it with --force-handover", name, risk.Term)
	case risk.Shares:
		return refuse("the manifest retires hosts that keep needed copies of the pruned rounds of %q: keep them until an archiver is up and no longer refilling. "+
			"If too few voters stay to take those over, run `qmesh prune` on them, or name more archivers"+otherwise, name)
	case risk.Term == 0:
		return refuse("the manifest retires or replaces hosts that may hold the last copies of the pruned rounds of %q: "+
			"keep them until an archiver that stays is up and no longer refilling"+otherwise, name)
	default:
		return refuse("the manifest retires or replaces hosts that may hold the last copies of tallies that %q saved under manifest %d: "+
			"keep them until its new voters or an archiver have copied those, or until they are archived and pruned"+otherwise, name, risk.Term)
	}
}

// messages refuses a manifest under which messages would vanish with no gap.
func (h *hearing) messages(done func(error)) {
	var unasked []core.HostID
	if h.cleared() {
		unasked = slices.Clone(h.retired)
	}
	h.watch.Refresh()
	// Nobody waits for a machine that is known to be dead.
	var dead []mailbox.Leftovers
	for _, host := range h.readmitted {
		if h.outOfReach(host) && !slices.Contains(h.vacated, host) && !h.env.Standing.Quarantined(host) {
			unasked, dead = append(unasked, host), append(dead, mailbox.Leftovers{Host: host, Silent: true})
		}
	}
	h.mailbox.Leftovers(h.next, func(found []mailbox.Leftovers) {
		found = append(found, dead...)
		for _, held := range found {
			err := h.judgeHeld(held)
			if held.Silent {
				err = h.judgeSilence(held.Host, found)
			}
			if err != nil {
				done(err)
				return
			}
		}
		done(nil)
	}, unasked...)
}

const ifLost = "; if it is stolen or lost, draft it with --revoke"

// judgeSilence takes a silent host for lost, unless this one may be the one that is cut off.
func (h *hearing) judgeSilence(host core.HostID, found []mailbox.Leftovers) error {
	// Agents are moved off dead hosts, and dead hosts get new machines, however many those are. So those count for neither side.
	others := func(other core.HostID) bool {
		return h.next.Active(other) && !slices.ContainsFunc(found, func(held mailbox.Leftovers) bool { return held.Host == other && held.Silent })
	}
	const elsewhere = "publish at a host that does, or start them" + ifLost
	switch name, retired := h.name(host), slices.Contains(h.retired, host); {
	case retired && h.clearing:
		return refuse("the manifest retires %s, which gives no answer, and may hold messages: start it, or clear the draft at a host that reaches it"+ifLost, name)
	case retired && !h.reachesMost(h.next.Active):
		return refuse("the manifest retires %s, and this host reaches neither that nor most of those that stay: "+elsewhere, name)
	case retired || h.reachesMost(others):
		return nil
	case slices.Contains(h.vacated, host):
		return refuse("the manifest moves agents from %s, and this host reaches neither that nor most of the others: "+elsewhere, name)
	default:
		return refuse("the manifest gives %s a new machine, and this host reaches neither the old one nor most of the others: "+
			"publish at a host that does, or start the new machine with this manifest", name)
	}
}

// judgeHeld refuses for a host that has answered, and has not cleared the manifest.
func (h *hearing) judgeHeld(held mailbox.Leftovers) error {
	host, receivers := h.name(held.Host), agentNames(h.next, held.Receivers)
	switch {
	case receivers == "":
		return refuse("%s has not said in time whose messages the manifest would lose: try again"+ifLost, host)
	case slices.Contains(h.readmitted, held.Host):
		return refuse("the manifest readmits %s, whose present machine holds messages for %s that would be lost with no gap: "+
			"start the receivers and their hosts, let them read those, and try again"+ifLost, host, receivers)
	case slices.Contains(h.retired, held.Host):
		return refuse("the manifest retires %s, which holds messages for %s that would be lost with no gap: "+
			"start the receivers and their hosts, and try again"+ifLost, host, receivers)
	default:
		return refuse("the manifest moves %s from %s, and no other host is known to have their waiting messages and gaps: "+
			"let them read those, or start their senders' hosts, and try again", receivers, host)
	}
}

func agentNames(m *manifest.Manifest, agents []manifest.AgentID) string {
	var names []string
	for _, agent := range agents {
		names = append(names, m.Agents[agent].Name)
	}
	return strings.Join(names, ", ")
}
