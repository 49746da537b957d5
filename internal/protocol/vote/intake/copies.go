package intake

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
)

// A few of an authority's hosts keep copies of each unsaved place, so that the order outlasts a disk, and moves with its agent.
// The agent's host signs them, or a keeper could have any id refused. No round waits for a copy to be made.

const (
	purposePlace keys.Purpose = "place of a proposal"
	// copiesTable has a row for each copy, by authority and in the order of their coming.
	copiesTable core.Table = "proposal-copies"
	// The keepers are an authority's first openers and its first voters.
	keepingOpeners, keepingVoters = 2, 3
	// maxCopies is how many a keeper holds for one agent.
	maxCopies = 4 * maxWaiting
	// A host signs copiesAtOnce in each copyGap. A round on fast links is saved before its turn comes.
	copyGap, copiesAtOnce = 50 * time.Millisecond, 4
	// A question that gets no answer is sent again after firstRepeat, and then after twice as long each time, maxTries in all.
	firstRepeat, maxTries = 500 * time.Millisecond, 7
	// Each origin may send packetBurst at once, and then one in each packetGap.
	packetGap, packetBurst = 10 * time.Millisecond, 100
)

// The first byte of a packet. An authority, an agent and an arrival follow.
const (
	kindCopy byte = iota
	kindKept
	kindAsk
	kindPage
)

// entry is what a copy says: that an id came at some arrival. With no id, it says that all the agent's earlier ones are passed.
type entry struct {
	authority manifest.AuthorityID
	agent     manifest.AgentID
	arrival   uint64
	id        string
	// moved says that its agent has put it back there, by naming an earlier slot for another.
	moved bool
}

// replaces says which of two entries for one id holds. A retry must not move an id back, so its first arrival holds until its agent moves it.
func (e entry) replaces(old entry) bool {
	switch {
	case e.moved != old.moved:
		return e.moved
	case e.moved || e.id == "":
		return e.arrival > old.arrival
	}
	return e.arrival < old.arrival
}

func (e entry) put(w *wire.Writer) {
	wire.PutID(w, e.authority)
	wire.PutID(w, e.agent)
	w.Uint(e.arrival)
	w.Text(e.id)
	w.Bool(e.moved)
}

func readEntry(r *wire.Reader) entry {
	return entry{wire.ID[manifest.AuthorityID](r), wire.ID[manifest.AgentID](r), r.Uint(), r.Text(maxID), r.Bool()}
}

func packet(kind byte, about entry) wire.Writer {
	w := wire.Writer{kind}
	about.put(&w)
	return w
}

// copied is a signed entry.
type copied struct {
	entry
	statement core.Statement
	// row is its key on disk, and keptBy holds the keepers that have confirmed one of this host's.
	row    uint64
	keptBy wire.Bits
}

func decodeCopy(data []byte) (c *copied, ok bool) {
	statement, err := core.DecodeStatement(data, purposePlace)
	r := wire.NewReader(statement.Body)
	c = &copied{entry: readEntry(r), statement: statement}
	return c, err == nil && r.Finish() == nil && c.arrival < math.MaxInt64
}

// signedAtHome reports whether the agent's host of that time has signed a copy. It may run beside the loop.
func (c *copied) signedAtHome(chain *manifest.Chain) bool {
	_, forged := c.statement.Verify(chain)
	if forged != nil {
		return false
	}
	then, err := chain.At(c.statement.Manifest)
	return err == nil && int(c.agent) < len(then.Agents) && then.Agents[c.agent].Host == c.statement.Host
}

// keepersIn returns an authority's keepers.
func keepersIn(m *manifest.Manifest, id manifest.AuthorityID) (hosts []core.HostID) {
	if int(id) >= len(m.Authorities) {
		return nil
	}
	a := &m.Authorities[id]
	for _, agent := range a.Voters {
		if host := m.Agents[agent].Host; !slices.Contains(hosts, host) {
			if hosts = append(hosts, host); len(hosts) == keepingVoters {
				break
			}
		}
	}
	hosts = append(hosts, a.Openers[:min(len(a.Openers), keepingOpeners)]...)
	slices.Sort(hosts)
	return slices.Compact(hosts)
}

func (q *queue) loadCopies() {
	q.env.ScanRows(copiesTable, q.authority, 0, func(row uint64, value []byte) bool {
		if c, ok := decodeCopy(value); ok {
			c.row, q.copies = row, append(q.copies, c)
		}
		q.lastRow = row
		return true
	})
}

func (q *queue) dropCopies(which func(*copied) bool) {
	q.copies = slices.DeleteFunc(q.copies, func(c *copied) bool {
		gone := which(c)
		if gone {
			q.env.Disk.Delete(copiesTable, core.RowKey(q.authority, c.row))
		}
		return gone
	})
}

// keep holds an id's place, and an agent's last word of what is passed. A later host's copy takes the place of its like.
func (q *queue) keep(c *copied) {
	if r, taken := q.rounds.History.Log(q.authority).RoundOf(c.id); c.id != "" && taken && r.State == round.Saved {
		return
	}
	var oldest *copied
	held := 0
	for _, old := range q.copies {
		switch {
		case old.agent != c.agent:
		case old.id == c.id && !c.replaces(old.entry) && (c.entry != old.entry || c.statement.Host == old.statement.Host || c.statement.Manifest < old.statement.Manifest):
			return
		case old.id != "":
			oldest, held = cmp.Or(oldest, old), held+1
		}
	}
	q.dropCopies(func(old *copied) bool {
		return old.agent == c.agent && old.id == c.id || old == oldest && held >= maxCopies && c.id != ""
	})
	q.lastRow++
	c.row, q.copies = q.lastRow, append(q.copies, c)
	q.env.Disk.Put(copiesTable, core.RowKey(q.authority, c.row), c.statement.Encode())
}

// vouchFor has this host sign an entry that it holds, unless it has. Only the signer of a copy offers it to keepers that lack it.
func (q *queue) vouchFor(e entry) {
	covers := func(own entry) bool { return own.agent == e.agent && own.id == e.id && !e.replaces(own) }
	if !slices.ContainsFunc(q.uncopied, covers) &&
		!slices.ContainsFunc(q.copies, func(c *copied) bool { return c.statement.Host == q.env.Self && covers(c.entry) }) {
		q.copySoon(e)
	}
}

func (in *Intake) isHere(agent manifest.AgentID) bool {
	return in.env.Manifest().Agents[agent].Host == in.env.Self
}

// copySoon has an entry signed and sent, unless its id is saved first. An agent's word of what is passed goes ahead.
func (q *queue) copySoon(e entry) {
	if _, known := q.authors[e.agent]; !known || q.isHere(e.agent) {
		q.authors[e.agent] = q.env.Author()
	}
	q.uncopied = slices.DeleteFunc(q.uncopied, func(old entry) bool { return old.agent == e.agent && old.id == e.id })
	if e.id == "" {
		q.uncopied = slices.Insert(q.uncopied, 0, e)
	} else {
		q.uncopied = append(q.uncopied, e)
	}
	if !q.copying {
		q.copying = true
		q.env.After(copyGap, q.copySome)
	}
}

func (q *queue) copySome() {
	if q.copying = len(q.uncopied) > 0; !q.copying {
		return
	}
	// The next host of an agent that has left waits for all of its copies.
	var batch []*copied
	q.uncopied = slices.DeleteFunc(q.uncopied, func(e entry) bool {
		now := len(batch) < copiesAtOnce || !q.isHere(e.agent)
		if now {
			batch = append(batch, &copied{entry: e})
		}
		return now
	})
	q.signing = batch
	authors := maps.Clone(q.authors)
	q.env.Work(core.Background, func() {
		for _, c := range batch {
			var w wire.Writer
			c.put(&w)
			c.statement = authors[c.agent].Sign(purposePlace, w)
		}
	}, func() {
		q.signing = nil
		for _, c := range batch {
			q.keep(c)
			q.send(c)
		}
		q.env.After(copyGap, q.copySome)
	})
}

func (in *Intake) receive(p core.Packet) {
	env := in.env
	if len(p.Payload) == 0 || env.NoStore || env.Standing.Quarantined(p.Origin) || !in.inlets.Take(p.Inlet(), env.Now(), packetGap, packetBurst) {
		return
	}
	if p.Payload[0] == kindCopy {
		in.takeCopy(p)
		return
	}
	r := wire.NewReader(p.Payload[1:])
	about := readEntry(r)
	if r.Err() != nil || !in.concerns(about) {
		return
	}
	switch q := in.queues[about.authority]; {
	case p.Payload[0] == kindAsk && env.Manifest().Agents[about.agent].Host == p.Origin:
		in.queueOf(about.authority).answer(p, about)
	case p.Payload[0] == kindPage && q != nil:
		q.takePage(p.Origin, about, r)
	case p.Payload[0] == kindKept && q != nil:
		if at := slices.IndexFunc(q.copies, func(c *copied) bool { return c.entry == about }); at >= 0 {
			q.copies[at].keptBy.Add(int(p.Origin))
			q.confirmed(p.Origin)
		}
	}
}

// concerns reports whether an entry is about one of an authority's proposers.
func (in *Intake) concerns(e entry) bool {
	m := in.env.Manifest()
	return int(e.authority) < len(m.Authorities) && slices.Contains(m.Authorities[e.authority].Proposers, e.agent)
}

func (in *Intake) takeCopy(p core.Packet) {
	c, ok := decodeCopy(slices.Clone(p.Payload[1:]))
	chain := in.env.Chain
	if !ok || !in.concerns(c.entry) || c.statement.Host != p.Origin || !slices.Contains(keepersIn(chain.Latest(), c.authority), in.env.Self) ||
		!slices.Contains(in.rounds.Terms.Of(c.authority).Openers(), p.Origin) || in.checking >= packetBurst {
		return
	}
	in.checking++
	in.env.Work(core.Background, func() { ok = c.signedAtHome(chain) }, func() {
		if in.checking--; ok {
			in.queueOf(c.authority).keep(c)
			in.env.Routes.Reply(p, core.PortPlaces, p.Class, packet(kindKept, c.entry))
		}
	})
}
