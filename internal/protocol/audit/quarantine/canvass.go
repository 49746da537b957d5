package quarantine

import (
	"bytes"
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// A culprit brings no proof against itself, so a host behind one cannot go by its neighbours. At each start it asks other
// hosts too, nearest first. Each sends a proof that it lacks, or signs that there is none. With a blank store it waits for that.

const (
	purposeNoOtherProof keys.Purpose = "no other proof"
	// A host wants the word of over a third of the hosts: of fewestWitnesses at least, and of mostWitnesses at most.
	fewestWitnesses, mostWitnesses = 2, 8
	// The wait between two askings doubles from soonestAsking up to slowestAsking, or blankAsking while the host waits.
	soonestAsking, blankAsking, slowestAsking = time.Second / 2, time.Second, time.Minute
	// For one asker's questions, a host signs one answer in signGap and sends one proof in offerGap, after a burst.
	signGap, signBurst   = 100 * time.Millisecond, 32
	offerGap, offerBurst = time.Second, 4
	// After lostAfter without an answer, the router is told, or it would keep a path through a dead relay.
	lostAfter = time.Second
)

type canvass struct {
	keeper *Keeper
	env    *core.Env
	blank  *core.Blank
	met    func()
	// saving says that the end of the blank store's wait is not on the disk yet.
	saving bool

	nonce uint64
	// sent holds the hash of the last question to each host, and the path that it took. asked is cleared at each asking.
	sent  map[core.HostID]question
	asked wire.Bits
	// witnesses holds the path to each host that has signed.
	witnesses map[core.HostID]core.Path
	// afresh holds those that have signed under the present nonce.
	afresh wire.Bits
	done   bool
	wait   time.Duration
	retry  core.Timer

	signed, offered core.Shares
}

type question struct {
	hash keys.Hash
	path core.Path
}

// init must follow the exchange's, whose port it shares.
func (c *canvass) init(k *Keeper) {
	env := k.env
	// A machine that joins later may take the place of one that held proofs.
	founder := env.FirstStart && env.Manifest().Number == 1
	*c = canvass{
		keeper: k, env: env, blank: core.NewBlank(env, "proofs", founder), met: func() {}, nonce: env.Incarnation.Nonce,
		sent: map[core.HostID]question{}, witnesses: map[core.HostID]core.Path{},
	}
	if c.blank.Pending() {
		c.met = env.CatchUp.Need("the proofs that more hosts hold, since its data folder is new")
	}
	gossip := env.Ports[core.PortProof]
	env.Ports[core.PortProof] = func(p core.Packet) {
		if !c.receive(p) {
			gossip(p)
		}
	}
	env.Started.Watch(c.askAgain)
	env.LinkUp.Watch(func(host core.HostID) {
		c.asked.Remove(int(host))
		c.advance()
	})
	k.Added.Watch(func(*Record) {
		c.asked = nil
		env.After(0, c.advance)
	})
	env.ManifestChanged.Watch(c.advance)
}

func (c *canvass) askAgain() {
	c.asked = nil
	if c.advance(); c.done {
		return
	}
	if c.wait > 0 { // The way on may lead through a host that gives no answer.
		c.askAtRandom()
	}
	longest := slowestAsking
	if c.blank.Pending() {
		longest = blankAsking
	}
	c.wait = min(max(2*c.wait, soonestAsking), longest)
	c.retry = c.env.After(c.wait, c.askAgain)
}

// advance ends the canvass, or asks the neighbours of this host and of its witnesses.
func (c *canvass) advance() {
	if c.done {
		return
	}
	if c.enough() {
		c.finish()
		return
	}
	m := c.env.Manifest()
	ways := []core.Path{{c.env.Self}}
	for _, host := range slices.Sorted(maps.Keys(c.witnesses)) {
		if way := c.witnesses[host]; !slices.ContainsFunc(way[1:], c.cutOut) {
			ways = append(ways, way)
		}
	}
	var paths []core.Path
	var crossed wire.Bits
	for i := 0; i < len(ways); i++ {
		way := slices.Clip(ways[i])
		for _, next := range m.Neighbours(way[len(way)-1]) {
			switch {
			case slices.Contains(way, next):
			case c.wanted(next):
				paths = append(paths, append(way, next))
			case c.blank.Pending() && c.keeper.Quarantined(next) && !c.cutOut(next) && !crossed.Has(int(next)): // It is no witness, but still relays.
				crossed.Add(int(next))
				ways = append(ways, append(way, next))
			}
		}
	}
	if c.wait > soonestAsking { // The nearest may be dead.
		c.env.Rand.Shuffle(len(paths), func(i, j int) { paths[i], paths[j] = paths[j], paths[i] })
	}
	for _, path := range paths {
		if c.asked.Count() < 2*mostWitnesses && c.wanted(path[len(path)-1]) {
			c.ask(path)
		}
	}
}

func (c *canvass) askAtRandom() {
	others := slices.DeleteFunc(c.others(), func(host core.HostID) bool { return !c.wanted(host) })
	for range min(len(others), fewestWitnesses) {
		if path := c.env.Routes.Path(others[c.env.Rand.IntN(len(others))]); path != nil {
			c.ask(path)
		}
	}
}

func (c *canvass) wanted(host core.HostID) bool {
	return c.witnesses[host] == nil && !c.asked.Has(int(host)) && c.counts(host)
}

func (c *canvass) cutOut(host core.HostID) bool { return c.env.Standing.Carriage(host) == core.Removed }

func (c *canvass) counts(host core.HostID) bool {
	return host != c.env.Self && c.env.Manifest().Active(host) && !c.keeper.Quarantined(host)
}

// others returns the hosts whose word would count, and which the manifest joins to this one.
func (c *canvass) others() (hosts []core.HostID) {
	for _, host := range c.env.Manifest().Graph().BFS(int(c.env.Self)).Order {
		if c.counts(core.HostID(host)) {
			hosts = append(hosts, core.HostID(host))
		}
	}
	return hosts
}

// enough reports whether no more witnesses are needed. A quorum that this host completes is enough, so that no round waits for more hosts than it needs.
func (c *canvass) enough() bool {
	heard := func(host core.HostID) bool { return c.witnesses[host] != nil && c.counts(host) }
	others, witnesses := c.others(), 0
	for _, host := range others {
		if heard(host) {
			witnesses++
		}
	}
	if witnesses >= min(len(others), max(fewestWitnesses, min(len(others)/3+1, mostWitnesses))) {
		return true
	}
	m := c.env.Manifest()
	for id := range m.Authorities {
		if id := manifest.AuthorityID(id); witnesses >= fewestWitnesses && !m.Authorities[id].Retired && m.VotesIn(c.env.Self, id) {
			e := m.Electorate(id)
			if e.Spare(func(at int) bool { return e.Members[at].Host == c.env.Self || heard(e.Members[at].Host) }) >= 0 {
				return true
			}
		}
	}
	return false
}

func (c *canvass) finish() {
	c.done = true
	clear(c.sent)
	if c.retry != nil {
		c.retry.Stop()
	}
	if c.blank.Pending() {
		c.blank.Filled()
		c.saving = true
		c.env.Disk.Sync(func(error) { // After a power cut the witnesses may be gone. A disk that fails only risks that wait.
			c.saving = false
			c.met()
			c.env.ProofsHeard.Fire()
		})
	}
}

func (c *canvass) ask(path core.Path) {
	packet := wire.Writer{packetQuestion}
	packet.Fixed64(c.nonce)
	for _, record := range c.keeper.records[:min(len(c.keeper.records), maxCulpritsNamed)] {
		packet.Fixed64(shortKey(record.Finding.Key))
	}
	if host := path[len(path)-1]; c.env.Net.Send(path, core.PortProof, core.ClassProof, packet) {
		c.sent[host] = question{keys.Sum(packet), slices.Clone(path)}
		c.asked.Add(int(host))
	}
}

// AskAfresh forgets who has said that it holds no other proof. The function that it returns asks those of some
// hosts that have not said so since, and returns them. One that holds such a proof sends it instead.
func (k *Keeper) AskAfresh() func(hosts []core.HostID) (silent []core.HostID) {
	c := &k.canvass
	c.nonce, c.afresh = c.env.Rand.Uint64(), nil
	clear(c.sent)
	lostAt := c.env.Now() + lostAfter
	return func(hosts []core.HostID) []core.HostID {
		hosts = slices.DeleteFunc(hosts, func(host core.HostID) bool { return !c.counts(host) || c.afresh.Has(int(host)) })
		overdue := c.env.Now() >= lostAt
		if overdue {
			lostAt = c.env.Now() + lostAfter
		}
		for _, host := range hosts {
			if q, awaited := c.sent[host]; awaited && overdue {
				c.env.Routes.Lost(q.path)
			}
			if path := c.env.Routes.Path(host); path != nil {
				c.ask(path)
			}
		}
		return hosts
	}
}

func shortKey(key keys.Public) uint64 { return binary.BigEndian.Uint64(key[:]) }

// receive returns false for a packet that is not the canvass's.
func (c *canvass) receive(p core.Packet) bool {
	if p.Flooded || len(p.Path) < 2 || len(p.Payload) == 0 {
		return false
	}
	switch p.Payload[0] {
	case packetQuestion:
		c.answer(p)
	case packetNoOtherProof:
		c.takeWord(p.Payload[1:])
	case packetLackedProof:
		if o, err := DecodeOffer(p.Payload[1:]); err == nil && c.sent[p.Origin].path != nil && c.keeper.byKey[o.culprit] == nil {
			c.keeper.ReportFrom(p.Origin, o.Proof)
		}
	default:
		return false
	}
	return true
}

func (c *canvass) answer(p core.Packet) {
	r, held := wire.NewReader(p.Payload[1:]), map[uint64]bool{}
	for r.Fixed64(); r.Left() > 0 && r.Err() == nil; {
		held[r.Fixed64()] = true
	}
	inlet, now := p.Inlet(), c.env.Now()
	if r.Err() != nil || !c.signed.Take(inlet, now, signGap, signBurst) {
		return
	}
	switch at := slices.IndexFunc(c.keeper.records, func(record *Record) bool { return !held[shortKey(record.Finding.Key)] }); {
	case at < 0 && c.env.NoStore:
	case at < 0:
		hash := keys.Sum(p.Payload)
		word := c.env.Sign(purposeNoOtherProof, hash[:])
		c.env.Routes.Reply(p, core.PortProof, core.ClassProof, append([]byte{packetNoOtherProof}, word.Encode()...))
	case len(p.Path) > 2 && c.offered.Take(inlet, now, offerGap, offerBurst): // A neighbour gets it by gossip.
		c.env.Routes.Reply(p, core.PortProof, core.ClassProof, append([]byte{packetLackedProof}, c.keeper.exchange.offer(c.keeper.records[at].Finding.Key)...))
	}
}

func (c *canvass) takeWord(data []byte) {
	word, err := core.DecodeStatement(data, purposeNoOtherProof)
	q, awaited := c.sent[word.Host]
	if err != nil || !awaited || !bytes.Equal(word.Body, q.hash[:]) {
		return
	}
	delete(c.sent, word.Host) // So each question costs one check at most.
	if word.VerifyCurrent(c.env.Chain) == nil {
		c.witnesses[word.Host] = q.path
		c.afresh.Add(int(word.Host))
		c.advance()
	}
}
