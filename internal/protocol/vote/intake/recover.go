package intake

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// pageCopies is how many places a keeper sends in one answer.
const pageCopies = 6

// clockSlack is how far ahead of this host's clock a revoked host's may have been.
const clockSlack = time.Minute

// wholeTable has a row for each authority and agent whose places are all on this disk, with the number of the manifest under which that was so.
const wholeTable core.Table = "proposal-places-whole"

var errRecovering = errors.New("this host is asking others for the order of the agent's earlier proposals")

// recovery fetches an agent's places from the keepers, since its host may have lost them, or never have had them.
type recovery struct {
	// An id that is dated after this slot is new.
	slot uint64
	// after holds, for each keeper that has yet to send its last page, the arrival up to which it has.
	after map[core.HostID]uint64
	// checking holds the keepers whose page is being verified.
	checking wire.Bits
	// heard is when it first asked, or last got a full page. Silent keepers are awaited only for a while from then, or any one could stop the agent.
	heard time.Duration
	// resumes says that the last incarnation had all the places, and that a voucher speaks for its disk. Only its unsynced ones can be missing.
	resumes bool
}

// followManifest begins a recovery for each proposer that is new to this incarnation, and gives new keepers their copies.
func (in *Intake) followManifest() {
	env, last := in.env, in.followed
	m := env.Manifest()
	if in.followed = m; env.NoStore {
		return
	}
	founder := env.FirstStart && m.Number == 1
	for at, a := range m.Authorities {
		id := manifest.AuthorityID(at)
		for _, agent := range a.Proposers {
			isHere := func(m *manifest.Manifest) bool { return m.Agents[agent].Host == env.Self }
			switch {
			case a.Retired || !isHere(m):
			case last == nil && !founder, last != nil && int(agent) < len(last.Agents) && (!isHere(last) || env.Chain.AgentSince(agent) > last.Number):
				in.queueOf(id).recover(agent)
			default:
				in.noteWhole(id, agent)
			}
		}
		if q := in.queues[id]; q != nil {
			q.resendSoon()
		}
	}
}

func (q *queue) recover(agent manifest.AgentID) {
	env := q.env
	r := &recovery{slot: env.Manifest().Authorities[q.authority].SlotAt(env.Wall()), after: map[core.HostID]uint64{}}
	q.recoveries[agent] = r
	under, left := env.Bequest(wholeTable, core.RowKey(q.authority, uint64(agent)))
	r.resumes = left && under == env.Manifest().Number
	// A disk holds all that came before its last place.
	var known, front uint64
	for at, e := range q.places {
		if e.agent == agent {
			known = e.arrival
			if len(q.places)-at <= maxCopies {
				q.vouchFor(q.entryOf(e))
			}
			if e.passed {
				front = e.arrival + 1
			}
		}
	}
	if front != 0 {
		q.vouchFor(entry{q.authority, agent, front, "", false})
	}
	for _, c := range q.copies {
		if c.agent == agent && (c.id == "" || c.arrival > known) {
			q.adopt(c)
		}
	}
	keepers := keepersIn(env.Manifest(), q.authority)
	if !r.resumes {
		keepers = append(keepers, q.formerKeepers(agent)...)
	}
	for _, keeper := range keepers {
		if keeper != env.Self && env.Manifest().Active(keeper) {
			r.after[keeper] = known
		}
	}
	askAll := func() {
		r.heard = env.Now()
		for _, keeper := range slices.Sorted(maps.Keys(r.after)) {
			q.ask(agent, r, keeper, 0)
		}
		q.noteWhole(q.authority, agent)
	}
	if env.CatchUp.Complete() {
		askAll()
	} else { // Until then this host may be the one that is cut off.
		env.CatchUp.Done.Watch(askAll)
	}
}

// formerKeepers returns an agent's last other host, and the keepers from before that move and before the newest term. This host may have been away then.
func (q *queue) formerKeepers(agent manifest.AgentID) (hosts []core.HostID) {
	chain := q.env.Chain
	changes := []uint64{chain.AgentSince(agent)}
	if terms := chain.Terms(q.authority); len(terms) > 1 {
		changes = append(changes, terms[len(terms)-1])
	}
	for _, number := range changes {
		if number < 2 {
			continue
		}
		if m, err := chain.At(number - 1); err == nil && int(agent) < len(m.Agents) {
			hosts = append(append(hosts, m.Agents[agent].Host), keepersIn(m, q.authority)...)
		}
	}
	return hosts
}

func (q *queue) ask(agent manifest.AgentID, r *recovery, keeper core.HostID, tries int) {
	after := r.after[keeper]
	q.env.Routes.Send(keeper, core.PortPlaces, core.ClassRound, packet(kindAsk, entry{q.authority, agent, after, "", false}))
	q.env.After(firstRepeat<<tries, func() {
		if now, awaited := r.after[keeper]; awaited && now == after && q.recoveries[agent] == r && tries+1 < maxTries {
			q.ask(agent, r, keeper, tries+1)
		}
	})
}

// recovering reports whether a proposal may have a place that the keepers have yet to tell of.
func (q *queue) recovering(p *Proposal) bool {
	r := q.recoveries[p.Agent]
	return r != nil && tally.DateOf(p.Question.ID) <= r.slot && q.awaits(r)
}

// awaits reports whether some keeper's answer is still worth waiting for.
func (q *queue) awaits(r *recovery) bool {
	patience := firstRepeat
	if !r.resumes || q.env.Continues == 0 {
		patience += q.env.Manifest().Authorities[q.authority].Deadline / 2
	}
	return len(r.after) > 0 && (!q.env.CatchUp.Complete() || q.env.Now() < r.heard+patience)
}

// noteWhole tells the next incarnation that it need not wait long for an agent's places, as soon as this one no longer does.
func (in *Intake) noteWhole(id manifest.AuthorityID, agent manifest.AgentID) {
	env, q := in.env, in.queues[id]
	switch {
	case env.Memory == nil || env.Manifest().Agents[agent].Host != env.Self:
	case q != nil && q.recoveries[agent] != nil && !q.recoveries[agent].resumes && q.awaits(q.recoveries[agent]):
		env.After(firstRepeat, func() { in.noteWhole(id, agent) })
	default:
		env.Bequeath(wholeTable, core.RowKey(id, uint64(agent)), env.Manifest().Number)
	}
}

// answer sends a page once all that this host has taken from the agent is signed.
func (q *queue) answer(p core.Packet, asked entry) {
	if slices.ContainsFunc(q.uncopied, func(e entry) bool { return e.agent == asked.agent }) ||
		slices.ContainsFunc(q.signing, func(c *copied) bool { return c.agent == asked.agent }) {
		q.env.After(copyGap, func() { q.answer(p, asked) })
		return
	}
	q.env.Routes.Reply(p, core.PortPlaces, core.ClassRound, q.page(asked))
}

// page answers a question with the agent's word of what is passed, and its next places.
func (q *queue) page(asked entry) []byte {
	var own []*copied
	for _, c := range q.copies {
		if c.agent == asked.agent && (c.id == "" || c.arrival > asked.arrival) {
			own = append(own, c)
		}
	}
	slices.SortFunc(own, func(a, b *copied) int {
		return cmp.Or(cmp.Compare(min(len(a.id), 1), min(len(b.id), 1)), cmp.Compare(a.arrival, b.arrival))
	})
	w := packet(kindPage, asked)
	wire.PutList(&w, own[:min(len(own), pageCopies)], func(w *wire.Writer, c *copied) { w.Bytes(c.statement.Encode()) })
	return w
}

// takePage ends a keeper's part with the first page that is not full, or not true.
func (q *queue) takePage(keeper core.HostID, asked entry, body *wire.Reader) {
	r := q.recoveries[asked.agent]
	if r == nil || r.checking.Has(int(keeper)) {
		return
	}
	sound := true
	copies := wire.List(body, pageCopies, func(r *wire.Reader) *copied {
		c, ok := decodeCopy(slices.Clone(r.Bytes(core.MaxPayload)))
		sound = sound && ok && c.authority == q.authority && c.agent == asked.agent
		return c
	})
	if after, awaited := r.after[keeper]; !awaited || after != asked.arrival || body.Finish() != nil || !sound {
		return
	}
	r.checking.Add(int(keeper))
	chain := q.env.Chain
	q.env.Work(core.Background, func() {
		copies = slices.DeleteFunc(copies, func(c *copied) bool { return !c.signedAtHome(chain) })
	}, func() {
		r.checking.Remove(int(keeper))
		for _, c := range copies {
			q.adopt(c)
		}
		if delete(r.after, keeper); len(copies) == pageCopies && copies[pageCopies-1].arrival > asked.arrival {
			r.after[keeper], r.heard = copies[pageCopies-1].arrival, q.env.Now()
			q.ask(asked.agent, r, keeper, 0)
		}
	})
}

// adopt takes in a verified copy, unless its signer is known to have been an intruder's.
// A revoked host may merely be dead, so its word on the past holds. Whoever has its key now must have no say in what is yet to come.
func (q *queue) adopt(c *copied) {
	signer := c.statement.Host
	key, _, _ := q.env.Chain.KeyAt(c.statement.Manifest, signer)
	m, soon := q.env.Manifest(), q.env.Wall().Add(clockSlack)
	ahead := int64(c.arrival) > soon.UnixNano() || tally.DateOf(c.id) > m.Authorities[q.authority].SlotAt(soon)
	if _, _, convicted := q.env.Standing.Convicted(key); convicted || ahead && m.Hosts[signer].Revoked {
		return
	}
	q.arrivals = max(q.arrivals, c.arrival)
	if c.id == "" {
		q.passAllBefore(c.agent, c.arrival)
	} else if q.placeAt(c.entry).passed && c.arrival < q.fronts[c.agent] { // What has passed it may have opened before it was told of.
		q.vouchFor(entry{q.authority, c.agent, q.fronts[c.agent], "", false})
	}
	q.vouchFor(c.entry)
	q.sync()
}
