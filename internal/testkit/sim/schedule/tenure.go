package schedule

import (
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

const (
	// One schedule in tenureOneIn ends with a tenure.
	tenureOneIn, tenureHosts, tenureSteps = 6, 8, 12
	// leastHosts stay in a tenure's mesh, so that the authority always has somewhere to go.
	leastHosts = 3
)

// tenure is a mesh of its own, with honest hosts and a hasty operator. That one takes every step which the tools allow, with
// hosts up or down, by publishing or by hand. No tally may leave the mesh, unless all who hold it are revoked.
type tenure struct {
	*sim.Mesh
	w *world
	// saved holds each slot's tally, as any host has reported it. givenUp holds the slots whose holders were all revoked.
	saved   map[uint64]keys.Hash
	givenUp map[uint64]bool
	motions int
}

func (w *world) playTenure() {
	if w.seed%tenureOneIn != 1 {
		return
	}
	var links []string
	for b := range tenureHosts {
		for a := range b {
			links = append(links, fmt.Sprintf("h%d-h%d", a, b))
		}
	}
	t, body := &tenure{w: w, saved: map[uint64]keys.Hash{}, givenUp: map[uint64]bool{}}, sim.Layout(strings.Join(links, " "))
	body.Issued = sim.Epoch
	seat(&body, []core.HostID{0, 1, 2, 3, 4}[:3+w.Rand.IntN(3)])
	options := sim.Options{Body: body, Seed: w.chance, Build: t.build}
	if w.Trace != nil {
		options.Log = slog.NewTextHandler(w.Trace, &slog.HandlerOptions{ReplaceAttr: withoutWallTime})
	}
	t.Mesh = sim.New(options)
	w.tell("a tenure begins, with a clock of its own")
	t.Run(settleTime)
	t.vote()
	for range tenureSteps {
		pick(t.Rand, t.vote, t.vote, t.move, t.move, t.nameArchivers, t.retire, t.retire, t.retire, t.stopSome, t.startAll, t.force)()
		t.Run(pick(t.Rand, 0, 100*time.Millisecond, 2*time.Second, shortKeep))
	}
	t.startAll()
}

func (t *tenure) broke(promise, format string, args ...any) {
	t.w.broke(promise, "%v into the tenure, "+format, append([]any{t.Now()}, args...)...)
}

func (t *tenure) build(env *core.Env) *node.Node {
	n := votingNode(env, t.saved, t.broke)
	n.Rounds.History.KeepFor = shortKeep
	return n
}

// seat gives the authority to some hosts, and retires the agents of all others.
func seat(b *manifest.Body, hosts []core.HostID) {
	a := &b.Authorities[0]
	a.Voters, a.Proposers, a.Openers, a.Retired = nil, nil, hosts[:1], false
	for id := range b.Agents {
		if b.Agents[id].Retired = !slices.Contains(hosts, core.HostID(id)); !b.Agents[id].Retired {
			a.Voters = append(a.Voters, manifest.AgentID(id))
		}
	}
}

// members returns the hosts of the mesh that pass a test, in a random order.
func (t *tenure) members(test func(*sim.Host) bool) (hosts []core.HostID) {
	for _, at := range t.Rand.Perm(len(t.Hosts)) {
		if h := t.Hosts[at]; t.Chain.Latest().Active(h.ID) && test(h) {
			hosts = append(hosts, h.ID)
		}
	}
	return hosts
}

func anyHost(*sim.Host) bool   { return true }
func running(h *sim.Host) bool { return h.Node != nil }

func (t *tenure) votes(h *sim.Host) bool { return t.Chain.Latest().VotesIn(h.ID, 0) }

// unheld returns the slots whose tallies none of some hosts holds, and that the operator has not given up.
func (t *tenure) unheld(hosts []core.HostID) []uint64 {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(t.saved)), func(slot uint64) bool {
		return t.givenUp[slot] || slices.ContainsFunc(hosts, func(host core.HostID) bool { return t.Hosts[host].Node.Rounds.History.Log(0).Decided(slot) })
	})
}

// vote has each host try to open a round, since an old term may be voting on.
func (t *tenure) vote() {
	a := &t.Chain.Latest().Authorities[0]
	t.Run(a.Period - t.Now()%a.Period + a.Period/8)
	for _, host := range t.members(running) {
		t.motions++
		id := tally.Dated(fmt.Sprint("motion ", t.motions), a.SlotAt(sim.Epoch.Add(t.Now())))
		_, _ = t.Hosts[host].Propose(0, tally.Question{ID: id, Options: []string{"yes", "no"}, ValidFor: time.Second}) // Most hosts may not.
	}
	t.Run(a.Deadline / 2)
}

func (t *tenure) stopSome() {
	hosts := t.members(running)
	for _, host := range hosts[:pick(t.Rand, min(1, len(hosts)), len(hosts)/2, len(hosts))] {
		t.w.tell("%v: host %d stops", t.Now(), host)
		t.Hosts[host].Crash()
	}
}

// startAll then looks into the stores.
func (t *tenure) startAll() {
	t.w.tell("%v: all hosts start", t.Now())
	for _, host := range t.members(anyHost) {
		t.Hosts[host].Start()
	}
	t.Run(settleTime)
	if lost := t.unheld(t.members(running)); len(lost) > 0 {
		t.broke("T2", "the tally of slot %d has left the mesh with its last holders", lost[0])
	}
}

// fewOf returns three to five of some hosts, if there are so many.
func (t *tenure) fewOf(hosts []core.HostID) []core.HostID {
	return hosts[:min(len(hosts), leastHosts+t.Rand.IntN(3))]
}

func (t *tenure) move() {
	hosts := t.members(func(h *sim.Host) bool { return !t.votes(h) })
	if len(hosts) < leastHosts || t.Rand.IntN(3) == 0 {
		hosts = t.members(anyHost)
	}
	hosts = t.fewOf(hosts)
	t.amend(fmt.Sprint("moves to ", hosts), func(b *manifest.Body) { seat(b, hosts) })
}

func (t *tenure) nameArchivers() {
	hosts := t.members(anyHost)[:pick(t.Rand, 0, 2, 2)]
	t.amend(fmt.Sprint("names the archivers ", hosts), func(b *manifest.Body) { b.Archivers = slices.Sorted(slices.Values(hosts)) })
}

// retire takes out hosts that no longer vote, and mostly those that once did.
func (t *tenure) retire() {
	m := t.Chain.Latest()
	hosts := t.members(func(h *sim.Host) bool {
		return !t.votes(h) && (!slices.Contains(m.Archivers, h.ID) || t.Rand.IntN(4) == 0) && (h.ID < 5 || t.Rand.IntN(2) == 0)
	})
	if len(hosts) > 0 && t.amend(fmt.Sprint("retires ", hosts), func(b *manifest.Body) { b.Drop(hosts...) }) {
		t.w.count("retirements of hosts")
	}
}

// force hands the authority to others by force, and revokes those of its voters that have died for good: none, or too many for a quorum.
func (t *tenure) force() {
	t.startAll()
	voters := t.members(t.votes)
	dead := voters[:pick(t.Rand, 0, len(voters)/2+1, len(voters))]
	heirs := t.fewOf(t.members(func(h *sim.Host) bool { return !slices.Contains(dead, h.ID) }))
	if len(heirs) < leastHosts {
		return
	}
	notTheirs := t.unheld(dead)
	for _, host := range dead {
		t.Hosts[host].Crash()
	}
	survivors := t.members(running)
	for _, h := range t.Hosts { // With a quorum dead, no promise covers a survivor's copy that is not on its disk yet.
		h.Do(func(n *node.Node) { n.Env.Disk.Sync(func(error) {}) })
	}
	t.Run(100 * time.Millisecond)
	// Survivors may just have pruned what dead archivers hold.
	onlyTheirs := slices.DeleteFunc(t.unheld(survivors), func(slot uint64) bool { return slices.Contains(notTheirs, slot) })
	forced := t.amend(fmt.Sprint("revokes ", dead, " and forces a handover to ", heirs), func(b *manifest.Body) {
		b.Drop(dead...)
		for _, host := range dead {
			b.Hosts[host].Revoked = true
		}
		seat(b, heirs)
		b.Authorities[0].ForcedFrom = b.Authorities[0].SlotAt(b.Issued) + pick[uint64](t.Rand, 0, 1, 3)
	})
	if !forced {
		return
	}
	for _, slot := range onlyTheirs {
		t.givenUp[slot] = true
		t.w.count("tallies given up with their revoked holders")
	}
	t.w.count("forced handovers")
	t.startAll()
	before := len(t.saved)
	for end := t.Now() + backlogTime; len(t.saved) == before; t.vote() {
		if t.Now() > end {
			t.broke("L1", "hosts %v save nothing after their forced handover", heirs)
		}
	}
}

// amend drafts a change, and has it signed. It then publishes it, or stops all hosts and installs it on each. It reports whether any host has taken it.
func (t *tenure) amend(what string, change func(*manifest.Body)) bool {
	draft := t.Chain.Latest().Next(sim.Epoch.Add(t.Now()), "")
	change(&draft.Body)
	var at *sim.Host
	if hosts := t.members(running); len(hosts) > 0 {
		at = t.Hosts[hosts[0]]
		at.Install(t.Chain)
	}
	longer, err := t.Sign(t.Chain, draft, at)
	byHand := at == nil || t.Rand.IntN(4) == 0
	switch {
	case err != nil:
	case byHand:
		err = t.installOnAll(longer)
	default:
		err = at.Publish(longer)
	}
	t.w.tell("%v: manifest %d %s; by hand: %t; refusal: %v", t.Now(), draft.Number, what, byHand, err)
	if err != nil {
		t.w.count("steps refused in a tenure")
		return false
	}
	t.Chain = longer
	return true
}

func (t *tenure) installOnAll(longer *manifest.Chain) error {
	for _, h := range t.Hosts {
		h.Crash()
	}
	taken := sim.ErrNotRunning
	for _, h := range t.Hosts {
		if longer.Latest().Active(h.ID) && h.InstallByHand(longer) {
			taken = nil
		}
	}
	t.w.count("manifests installed by hand")
	return taken
}
