package history_test

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/history"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

const period = 2 * time.Second

// world is a simulated mesh with one authority, whose agents all vote yes. It fails
// the test if any host reports a failure of a slot that another has saved.
type world struct {
	*sim.Mesh
	t        *testing.T
	saved    map[uint64]bool
	proposed int
	// dated gives each new id the slot in which it is first proposed.
	dated bool
	suite keys.Suite
	// prepare, if set, sees each incarnation before it starts.
	prepare func(*node.Node)
	// tap, if set, sees each packet about history before its host does, and may swallow it.
	tap func(to core.HostID, p core.Packet) (deliver bool)
}

// layout returns hosts that are all neighbours, of which the first few vote.
func layout(hosts, voters int) manifest.Body {
	var edges []string
	for b := 1; b < hosts; b++ {
		for a := range b {
			edges = append(edges, fmt.Sprintf("h%d-h%d", a, b))
		}
	}
	body := sim.Layout(strings.Join(edges, " "))
	body.Issued, body.Authorities[0].Voters = sim.Epoch, body.Authorities[0].Voters[:voters]
	return body
}

func newWorld(t *testing.T, body manifest.Body) *world {
	return (&world{t: t}).start(body)
}

func (w *world) start(body manifest.Body) *world {
	w.saved = map[uint64]bool{}
	w.Mesh = sim.New(sim.Options{Body: body, Seed: 1, Suite: w.suite, Build: w.build})
	w.Run(2 * period)
	return w
}

func (w *world) build(env *core.Env) *node.Node {
	n := node.New(env)
	if w.prepare != nil {
		w.prepare(n)
	}
	n.Rounds.Motions.Watch(func(open round.Open) {
		for _, agent := range open.Agents {
			env.After(time.Millisecond, func() { n.Rounds.Vote(agent, open.Motion.Slot.Authority, open.Motion.Slot.Number, 0) })
		}
	})
	n.Rounds.Results.Watch(func(r history.Result) {
		if r.State == history.Failed && w.saved[r.Slot] {
			w.t.Errorf("host %d says that slot %d has failed, which was saved", env.Self, r.Slot)
		}
		w.saved[r.Slot] = w.saved[r.Slot] || r.State == history.Saved
	})
	deliver := env.Ports[core.PortHistory]
	env.Ports[core.PortHistory] = func(p core.Packet) {
		if w.tap == nil || w.tap(env.Self, p) {
			deliver(p)
		}
	}
	return n
}

func (w *world) spec() *manifest.Authority { return &w.Chain.Latest().Authorities[0] }

func (w *world) slot() uint64 {
	return w.spec().SlotAt(sim.Epoch.Add(w.Now() + w.Hosts[0].ClockError))
}

func (w *world) nextSlot() {
	w.Run(w.spec().SlotStart(w.slot()+1).Sub(sim.Epoch) - w.Now() - w.Hosts[0].ClockError + 5*time.Millisecond)
}

func question(id string) tally.Question {
	return tally.Question{ID: id, Options: []string{"yes", "no"}, Payload: []byte("shed feeder 7")}
}

// fresh returns a question for the next slot.
func (w *world) fresh(name string) tally.Question {
	if w.dated {
		return question(tally.Dated(name, w.slot()+1))
	}
	return question(name)
}

// try proposes in the next few slots, until the host is no longer busy.
func (w *world) try(host int, q tally.Question) (opened round.Opened, err error) {
	for range 8 {
		w.nextSlot()
		opened, err = w.Hosts[host].Propose(0, q)
		if _, busy := errors.AsType[*round.BusyError](err); !busy {
			break
		}
	}
	return opened, err
}

// open has host 0 open a round, and returns its slot.
func (w *world) open() uint64 {
	w.t.Helper()
	w.proposed++
	opened, err := w.try(0, w.fresh(fmt.Sprint("motion ", w.proposed)))
	if err != nil {
		w.t.Fatal(err)
	}
	return opened.Motion.Slot.Number
}

func (w *world) save() uint64 {
	w.t.Helper()
	slot := w.open()
	w.Run(period / 2)
	if !w.saved[slot] {
		w.t.Fatalf("slot %d was not saved: %s", slot, w.held(0, slot).Reason)
	}
	return slot
}

// held returns what a host's own store says of a slot. Its State is 0 if that is nothing.
func (w *world) held(host int, slot uint64) history.Result {
	result, _ := w.Hosts[host].Node.Rounds.History.Log(0).Held(slot)
	return result
}

func (w *world) holders(slot uint64) (hosts []int) {
	for host, h := range w.Hosts {
		if h.Node != nil && w.held(host, slot).Record != nil {
			hosts = append(hosts, host)
		}
	}
	return hosts
}

func (w *world) wantHolders(slot uint64, hosts ...int) {
	w.t.Helper()
	if got := w.holders(slot); fmt.Sprint(got) != fmt.Sprint(hosts) {
		w.t.Fatalf("slot %d is held by hosts %v, want %v", slot, got, hosts)
	}
}

func (w *world) read(host int, slot uint64) (result history.Result) {
	w.t.Helper()
	w.Hosts[host].Do(func(n *node.Node) {
		if err := n.Rounds.Read(0, slot, func(r history.Result) { result = r }); err != nil {
			w.t.Fatal(err)
		}
	})
	if !w.RunUntil(time.Minute, func() bool { return result.State != 0 }) {
		w.t.Fatal("the read never ended")
	}
	return result
}

// want reads a slot on the given hosts, or else on all that run.
func (w *world) want(state history.State, slot uint64, hosts ...int) {
	w.t.Helper()
	for host, h := range w.Hosts {
		if h.Node == nil || (len(hosts) > 0 && !slices.Contains(hosts, host)) {
			continue
		}
		if got := w.read(host, slot); got.State != state {
			w.t.Fatalf("host %d says that slot %d is %v (%s), want %v", host, slot, got.State, got.Reason, state)
		}
	}
}

// prune shows hosts an archive in turn, and then once more those that had to wait for the others.
func (w *world) prune(below uint64, hosts ...int) (deleted int) {
	w.t.Helper()
	deleted = w.pruneOnce(below, hosts...)
	return deleted + w.pruneAgain(hosts[len(hosts)-1])
}

// pruneAgain shows the same again to the hosts that wait, but for some.
func (w *world) pruneAgain(but ...int) (deleted int) {
	w.t.Helper()
	for host, h := range w.Hosts {
		if h.Node != nil && h.Node.Rounds.History.Waiting(0) && !slices.Contains(but, host) {
			deleted += w.pruneOnce(h.Node.Rounds.History.Log(0).Shown(), host)
		}
	}
	return deleted
}

func (w *world) pruneOnce(below uint64, hosts ...int) (deleted int) {
	w.t.Helper()
	for _, host := range hosts {
		done := false
		w.Hosts[host].Do(func(n *node.Node) {
			n.Rounds.History.Prune(0, below, func(n int) { deleted, done = deleted+n, true })
		})
		if !w.RunUntil(time.Minute, func() bool { return done }) {
			w.t.Fatal("pruning never ended")
		}
	}
	return deleted
}

// restart starts a host again, on another disk unless that is nil.
func (w *world) restart(host int, disk *sim.Disk) {
	h := w.Hosts[host]
	h.Crash()
	if disk != nil {
		h.Disk = disk
	}
	h.Start()
}

// replaceDisk gives a host another disk, and waits until it no longer says that it is catching up.
func (w *world) replaceDisk(host int, disk *sim.Disk) {
	w.t.Helper()
	w.restart(host, disk)
	w.Run(period)
	if !w.RunUntil(time.Minute, func() bool { return !w.Hosts[host].Node.Rounds.History.Log(0).CatchingUp() }) {
		w.t.Fatalf("host %d never caught up", host)
	}
}

func (w *world) setClocks(off time.Duration) {
	for _, h := range w.Hosts {
		h.ClockError = off
	}
}

func (w *world) amend(change func(*manifest.Body)) {
	w.t.Helper()
	w.install(change)
	w.Run(5 * period)
}

func (w *world) install(change func(*manifest.Body)) {
	w.t.Helper()
	w.installAt(0, change)
}

func (w *world) installAt(host int, change func(*manifest.Body)) {
	w.t.Helper()
	chain := w.Hosts[host].Chain
	draft := chain.Latest().Next(sim.Epoch.Add(w.Now()), "")
	change(&draft.Body)
	draft.SetTerms(chain.Latest())
	draft.Sign(sim.Cheap.NewSigner(w.Operator.Signing))
	longer, err := chain.Extend(draft.Encode())
	if err != nil {
		w.t.Fatal(err)
	}
	w.Hosts[host].Install(longer)
	w.Run(0)
}

// rowKey returns the key of one of authority 0's rows.
func rowKey(number uint64) []byte { return binary.BigEndian.AppendUint64(make([]byte, 4), number) }

// stored returns the rows of a host's tables, and the bytes of their keys and values.
func (w *world) stored(host int, tables ...core.Table) (rows, bytes int) {
	for _, table := range tables {
		w.Hosts[host].Disk.Scan(table, nil, func(key, value []byte) bool {
			rows, bytes = rows+1, bytes+len(key)+len(value)
			return true
		})
	}
	return rows, bytes
}

// count returns how many outcomes a host holds.
func (w *world) count(host int) (count int) {
	for page := w.Hosts[host].Node.Rounds.Known(0, 0, 512); len(page) > 0; page = w.Hosts[host].Node.Rounds.Known(0, page[len(page)-1].Slot+1, 512) {
		count += len(page)
	}
	return count
}
