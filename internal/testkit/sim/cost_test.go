package sim_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/mailbox"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/intruder"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/scenario"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// These tests bound what the whole mesh spends, its idle work included, so that no change makes it much dearer unseen. Each bound is
// about a quarter above what was counted: -v prints the counts. Raise one only for a reason that the journal gives.

const (
	costHosts = 24
	settling  = 30 * time.Second
	// costSpell is long enough for audits and other slow work to count.
	costSpell = 2 * time.Minute
)

type costs map[string]float64

// meter is a mesh that counts what its hosts do.
type meter struct {
	*sim.Mesh
	spent costs
}

type countedSuite struct {
	keys.Suite
	spent costs
}

func (s countedSuite) NewSigner(seed keys.Seed) keys.Signer {
	return countedSigner{s.Suite.NewSigner(seed), s.spent}
}

func (s countedSuite) Verify(key keys.Public, digest keys.Hash, sig keys.Signature) bool {
	s.spent["signatures checked"]++
	return s.Suite.Verify(key, digest, sig)
}

func (s countedSuite) VerifyBatch(batch []keys.Signed) []bool {
	s.spent["signatures checked"] += float64(len(batch))
	return s.Suite.VerifyBatch(batch)
}

func (s countedSuite) Check(claims ...keys.Claim) bool {
	s.spent["sums checked"] += float64(len(claims))
	return s.Suite.Check(claims...)
}

type countedSigner struct {
	keys.Signer
	spent costs
}

func (s countedSigner) Sign(digest keys.Hash) keys.Signature {
	s.spent["signatures"]++
	return s.Signer.Sign(digest)
}

func (s countedSigner) SignShare(seats []int, digest keys.Hash) keys.Share {
	s.spent["shares"]++
	return s.Signer.SignShare(seats, digest)
}

type countedLinks struct {
	core.Links
	spent costs
}

func (l countedLinks) Write(to core.HostID, frame []byte, bulk bool) {
	l.spent["frames"]++
	l.spent["bytes sent"] += float64(len(frame))
	l.Links.Write(to, frame, bulk)
}

type countedDisk struct {
	core.Disk
	env    *core.Env
	spent  costs
	synced time.Duration
}

func (d *countedDisk) Put(table core.Table, key, value []byte) {
	d.spent["bytes stored"] += float64(len(key) + len(value))
	d.Disk.Put(table, key, value)
}

func (d *countedDisk) Sync(done func(error)) {
	if d.env.Now() != d.synced { // The calls of one batch share a sync.
		d.synced = d.env.Now()
		d.spent["syncs"]++
	}
	d.Disk.Sync(done)
}

// newMeter returns a ring with chords that has settled. Every agent votes at once.
func newMeter() meter { return newAttackedMeter(0) }

// newAttackedMeter has some hosts drop all that they should relay.
func newAttackedMeter(seed uint64, droppers ...core.HostID) meter {
	var edges strings.Builder
	for _, step := range []int{1, 5} {
		for host := range costHosts {
			fmt.Fprintf(&edges, "h%d-h%d ", host, (host+step)%costHosts)
		}
	}
	spent := costs{}
	mesh := sim.New(sim.Options{Body: sim.Layout(edges.String()), Seed: seed, Suite: countedSuite{sim.Cheap, spent}, Build: func(env *core.Env) *node.Node {
		env.Links, env.Disk = countedLinks{env.Links, spent}, &countedDisk{Disk: env.Disk, env: env, spent: spent}
		build := node.New
		if slices.Contains(droppers, env.Self) {
			build = newDropper
		}
		n := build(env)
		n.Rounds.Motions.Watch(func(open round.Open) {
			env.After(0, func() { n.Rounds.Vote(open.Agents[0], 0, open.Motion.Slot.Number, 0) })
		})
		return n
	}})
	mesh.Run(settling)
	clear(spent)
	return meter{mesh, spent}
}

func newDropper(env *core.Env) *node.Node {
	foothold := intruder.Enter(env, func(intruder.Act) {})
	env.After(settling, func() { tooltest.Must(0, foothold.Start(intruder.Attack{Do: string(scenario.DropRelay), Share: 1})) })
	return foothold.Node
}

// wantAtMost compares the costs of each of so many units with their bounds. A cost that has no bound must be nil.
func (m meter) wantAtMost(t *testing.T, units int, bounds costs) {
	t.Helper()
	for _, what := range slices.Sorted(maps.Keys(m.spent)) {
		each := m.spent[what] / float64(units)
		if t.Logf("%.4g %s", each, what); each > bounds[what] {
			t.Errorf("that is more than %g", bounds[what])
		}
	}
	if m.spent["frames"] == 0 || m.spent["signatures checked"] == 0 {
		t.Error("the meter has counted nothing")
	}
}

func TestAnIdleHostCostsLittleInAMinute(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	m := newMeter()
	m.Run(costSpell)
	m.wantAtMost(t, costHosts*int(costSpell/time.Minute), costs{
		"frames": 53, "bytes sent": 50_000, "signatures": 46, "signatures checked": 106, "bytes stored": 105,
	})
}

func TestARoundCostsLittleForEachVoter(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	m := newMeter()
	m.wantAtMost(t, m.saveRounds(t)*costHosts, costs{
		"frames": 24, "bytes sent": 23_400, "signatures": 21, "signatures checked": 52, "shares": 3.75, "sums checked": 4, "syncs": 2.6, "bytes stored": 2500,
	})
}

// One run's cost depends on which trees meet a dropper, so this adds up two. Its bounds are only a tenth above the counts.
func TestARoundBehindDroppersCostsLittleForEachVoter(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	total, rounds := meter{spent: costs{}}, 0
	for seed := range uint64(2) {
		m := newAttackedMeter(seed, 1, 5, 19, 8, 11, 14, 17) // The first three leave the opener one honest neighbour.
		rounds += m.saveRounds(t)
		for what, count := range m.spent {
			total.spent[what] += count
		}
	}
	total.wantAtMost(t, rounds*costHosts, costs{
		"frames": 28, "bytes sent": 26_200, "signatures": 21.7, "signatures checked": 57, "shares": 3.3, "sums checked": 3.5, "syncs": 2.53, "bytes stored": 3570,
	})
}

// saveRounds fills a spell with rounds, each of which must be saved in its period, and returns their number.
func (m meter) saveRounds(t *testing.T) int {
	t.Helper()
	opener, main := m.Hosts[0], m.Chain.Latest().Authorities[0]
	rounds := int(costSpell / main.Period)
	for n := range rounds {
		tooltest.Must(opener.Propose(0, tally.Question{ID: fmt.Sprint(n), Options: []string{"yes", "no"}}))
		m.Run(main.Period)
		if latest := opener.Node.Rounds.Latest(0, 1)[0]; latest.State != round.Saved {
			t.Fatalf("round %d is %v", n, latest.State)
		}
	}
	return rounds
}

func TestAMessageCostsLittle(t *testing.T) {
	tooltest.Slow(t)
	for name, c := range map[string]struct {
		every time.Duration
		spell time.Duration
		// heard says that the sender listens for receipts. It hears that a written message is consumed only after a second sync.
		heard  bool
		bounds costs
	}{
		"by itself": {time.Second, costSpell, false, costs{
			"frames": 47, "bytes sent": 45_000, "signatures": 39, "signatures checked": 89, "syncs": 1.25, "bytes stored": 450,
		}},
		"by itself, with receipts": {time.Second, costSpell, true, costs{
			"frames": 47, "bytes sent": 45_000, "signatures": 39, "signatures checked": 89, "syncs": 2.25, "bytes stored": 450,
		}},
		"among others": {time.Millisecond, 5 * time.Second, true, costs{
			"frames": 0.23, "bytes sent": 770, "signatures": 0.18, "signatures checked": 0.27, "syncs": 0.085, "bytes stored": 235,
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newMeter()
			messages := int(c.spell / c.every)
			m.exchange(t, messages, c.every, c.heard)
			m.wantAtMost(t, messages, c.bounds)
		})
	}
}

// exchange sends messages of 100 bytes over four links, to an agent that confirms each.
func (m meter) exchange(t *testing.T, messages int, every time.Duration, heard bool) {
	const from, to manifest.AgentID = 0, costHosts / 2
	received := 0
	m.Hosts[to].Do(func(n *node.Node) {
		n.Mailbox.Attach(to, func(u mailbox.Update) bool {
			var cursor []mailbox.Position
			for _, d := range u.Deliveries {
				received += d.Payloads.Count()
				cursor = append(cursor, mailbox.Position{Stream: d.Stream, Life: d.Life, Mark: mailbox.Mark{Sequence: d.First + uint64(d.Payloads.Count()) - 1}})
			}
			n.Env.After(0, func() { tooltest.Must(0, n.Mailbox.Confirm(cursor)) })
			return true
		}, func(err error) { t.Error(err) }).Receive()
	})
	var sender *mailbox.Port
	m.Hosts[from].Do(func(n *node.Node) {
		sender = n.Mailbox.Attach(from, func(mailbox.Update) bool { return true }, func(err error) { t.Error(err) })
	})
	for range messages {
		m.Hosts[from].Do(func(n *node.Node) {
			payloads := tooltest.Must(mailbox.Pack([][]byte{make([]byte, 100)}))
			batch := mailbox.Batch{Stream: mailbox.Stream{From: from, To: to}, Payloads: payloads, Expiry: time.Minute, FirstTry: true}
			if heard {
				sender.Send(batch)
			} else if _, _, err := n.Mailbox.Send(batch); err != nil {
				t.Fatal(err)
			}
		})
		m.Run(every)
	}
	if m.Run(time.Second); received != messages {
		t.Errorf("%d of %d messages arrived", received, messages)
	}
}
