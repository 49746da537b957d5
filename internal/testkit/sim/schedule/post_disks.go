package schedule

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/operator/setup"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/mailbox"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/rows"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

// A plot says what may happen to a writer and a reader, and so which of the messages must come.
type plot string

const (
	// With crashes and wrong clocks alone, each that was queued must.
	crashesOnly plot = "crashes only"
	// With one harm besides, each that was acknowledged before it must.
	oneHarm plot = "one harm"
	// All must if the writer repeats what is unfinished, in order, whenever it meets another start of a host.
	faithfulWriter plot = "a faithful writer"
	// Otherwise only the last must. In every plot none may come twice or out of order, get a false receipt, or be lost with no sign.
	anything plot = "anything"
)

// mishaps is a mesh of its own, with no rounds. A harm is a disk that is lost, restored or damaged, a new key, or a move.
type mishaps struct {
	*sim.Mesh
	correspondence
	w       *world
	plot    plot
	harms   int
	backups map[*sim.Host][]*sim.Disk
	// damaged lists the tables of which the next host to start has lost rows.
	damaged []core.Table
	// refused has the changes that were not published.
	refused []func(*manifest.Draft)
}

// inboxTap sees which payloads a host writes to its inbox.
type inboxTap struct {
	core.Disk
	m *mishaps
}

func (t inboxTap) Put(table core.Table, key, value []byte) {
	if t.Disk.Put(table, key, value); table == rows.In.Runs {
		for _, c := range t.m.cards {
			c.written = c.written || bytes.Contains(value, c.text)
		}
	}
}

func (w *world) playMishaps() {
	body := sim.Layout("a-b b-c c-a")
	body.Authorities, body.Issued = nil, sim.Epoch
	m := &mishaps{w: w, backups: map[*sim.Host][]*sim.Disk{}}
	m.Mesh = sim.New(sim.Options{Body: body, Seed: w.chance, Build: func(env *core.Env) *node.Node {
		env.Disk = inboxTap{env.Disk, m}
		n := node.New(env)
		for _, table := range m.damaged {
			env.Started.Watch(func() { env.RowsLost.Fire(table) })
		}
		m.damaged = nil
		return n
	}})
	m.plot = pick(m.Rand, crashesOnly, oneHarm, faithfulWriter, anything, anything)
	w.tell("mishaps begin, with a clock of their own, and with %s", m.plot)
	m.Run(time.Second)
	harms := []func(){m.swapDisk, m.swapDisk}
	for _, harm := range []func(){m.damage, m.damage, m.move, m.rotate} {
		if m.Rand.IntN(2) == 0 {
			harms = append(harms, harm)
		}
	}
	harm := func() {
		if m.plot == crashesOnly || m.plot == oneHarm && (m.harms > 0 || len(m.cards) < 3) {
			return
		}
		m.harms++
		pick(m.Rand, harms...)()
	}
	quick := []func(){m.write, m.write, m.write, harm, harm, m.setClocks, func() { m.restart(m.either(), nil) }}
	steps := append(slices.Clip(quick), m.toggleReader, func() { m.cutOff(quick) })
	if m.plot == anything {
		steps = append(steps, m.repeatAny, func() { m.Partition(m.hostOf(writer).ID) }, m.Heal)
	}
	for range 40 {
		m.step(steps, time.Millisecond<<m.Rand.IntN(13))
	}
	m.settle()
	w.retryAll(m.Mesh, m.refused)
}

func (m *mishaps) step(steps []func(), pause time.Duration) {
	pick(m.Rand, steps...)()
	m.attach()
	m.Run(pause)
	m.ask()
}

func (m *mishaps) tell(format string, args ...any) {
	m.w.tell("%v: "+format, append([]any{m.Now()}, args...)...)
}

func (m *mishaps) broke(promise, format string, args ...any) {
	m.w.broke(promise, "%v into the mishaps, with %s, %s", m.Now(), m.plot, fmt.Sprintf(format, args...))
}

func (m *mishaps) hostOf(agent mailbox.AgentID) *sim.Host {
	return m.Hosts[m.Chain.Latest().Agents[agent].Host]
}

func (m *mishaps) either() *sim.Host { return m.hostOf(pick(m.Rand, writer, writer, reader)) }

// cutOff is too brief for any wait for a repeat to run out.
func (m *mishaps) cutOff(steps []func()) {
	m.tell("the writer's host is cut off")
	m.Partition(m.hostOf(writer).ID)
	m.After(time.Second, m.Heal) // The steps take less, but for one that publishes a manifest.
	for range 5 {
		m.step(steps, upTo(m.Rand, 200*time.Millisecond))
	}
	m.tell("the cut heals")
	m.Heal()
	m.Run(6 * time.Second)
}

func (m *mishaps) restart(h *sim.Host, disk *sim.Disk) {
	m.tell("host %d restarts", h.ID)
	if h.Crash(); disk != nil {
		h.Disk = disk
	}
	h.Start()
}

// setClocks puts one, most or all of them wrong, or right again.
func (m *mishaps) setClocks() {
	wrong := pick(m.Rand, 0, 0, time.Hour, time.Hour, -time.Hour, -30*time.Second)
	for _, h := range m.Hosts {
		if h.ClockError = 0; m.Rand.IntN(3) > 0 {
			h.ClockError = wrong
		}
		m.tell("host %d's clock is off by %v", h.ID, h.ClockError)
	}
}

func (m *mishaps) swapDisk() {
	h := m.either()
	m.backups[h] = append(m.backups[h], h.Disk.Copy())
	disk, at := sim.NewDisk(), m.Rand.IntN(len(m.backups[h])+1)
	if at < len(m.backups[h]) {
		disk = m.backups[h][at].Copy()
		m.w.count("mailboxes restored")
	}
	m.tell("host %d makes backup %d, and gets disk %d", h.ID, len(m.backups[h])-1, at)
	m.restart(h, disk)
}

// damage takes one row of a table, or all of them, as the loss of store.keys does. Where anything may happen, it can hit several.
func (m *mishaps) damage() {
	h := m.either()
	h.Crash()
	disk := h.Disk.Copy()
	for more := true; more; more = m.plot == anything && m.Rand.IntN(2) == 0 {
		box := map[bool]rows.Box{true: rows.Out, false: rows.In}[h == m.hostOf(writer)]
		table := pick(m.Rand, box.Runs, box.Runs, box.Runs, box.List, box.Streams)
		var all [][]byte
		disk.Scan(table, nil, func(key, _ []byte) bool {
			all = append(all, key)
			return true
		})
		if len(all) > 0 && (table != box.Runs || m.Rand.IntN(3) > 0) {
			all = [][]byte{pick(m.Rand, all...)}
		}
		for _, key := range all {
			m.tell("host %d loses row %x of %s", h.ID, key, table)
			m.w.count("rows of mailboxes damaged")
			disk.Delete(table, key)
			m.damaged = append(m.damaged, table)
		}
	}
	m.restart(h, disk.Copy())
}

func (m *mishaps) move() {
	agent, to := pick(m.Rand, writer, reader), pick(m.Rand, m.Hosts...)
	if to == m.hostOf(agent) {
		return
	}
	if longer := m.judged(func(draft *manifest.Draft) { draft.Agents[agent].Host = to.ID }); longer != nil {
		m.tell("agent %d moves to host %d", agent, to.ID)
		m.detach()
		m.adopt(longer)
	}
}

func (m *mishaps) rotate() {
	var next keys.Signer
	h := m.either()
	longer := m.judged(func(draft *manifest.Draft) {
		next = sim.Cheap.NewSigner(keys.Seed{9, byte(m.Chain.Latest().Number)})
		h.NextKey = next.Public()
		draft.Hosts[h.ID] = setup.Enrol(h.Name, draft.Hosts[h.ID].Address, next, len(draft.Hosts[h.ID].Seats))
		draft.SetRotations(m.Chain.Latest())
	})
	if longer != nil {
		m.tell("host %d gets a new key", h.ID)
		h.Crash()
		h.Signer = next
		m.adopt(longer)
		h.Start()
	}
}

// judged returns a chain with one more manifest, or nil if the host that is asked to publish it refuses.
func (m *mishaps) judged(change func(*manifest.Draft)) *manifest.Chain {
	draft, at := m.Chain.Latest().Next(sim.Epoch, ""), pick(m.Rand, m.Hosts...)
	change(draft)
	longer, err := m.Sign(m.Chain, draft, at)
	if err != nil {
		m.broke("no panic", "a manifest cannot be signed: %v", err)
	}
	if err := at.Judge(longer); err != nil {
		m.tell("host %d does not publish manifest %d: %v", at.ID, draft.Number, err)
		m.w.count("manifests withdrawn among mishaps")
		m.refused = append(m.refused, change)
		return nil
	}
	m.w.count("manifests published among mishaps")
	return longer
}

func (m *mishaps) adopt(longer *manifest.Chain) {
	m.Chain = longer
	for _, h := range m.Hosts {
		h.Install(longer)
	}
}

// settle ends the mishaps, and demands what the plot owes.
func (m *mishaps) settle() {
	m.Heal()
	m.away = false
	idle := []func(){func() {}}
	m.step(idle, 3*time.Second)
	m.step(idle, time.Second)
	last := m.send(longExpiry)
	owed := func(c *card) bool {
		due := c == last || m.plot == faithfulWriter || m.plot == crashesOnly && c.state > 0 || m.plot == oneHarm && c.safe
		return due && c.batch.Expiry == longExpiry && (!c.arrived || c == last && c.state != mailbox.Consumed)
	}
	for end := m.Now() + backlogTime + settleTime; slices.ContainsFunc(m.cards, owed); m.step(idle, time.Second) {
		if m.Now() > end {
			m.broke("M2", "message %d has not arrived, or is not called consumed", slices.IndexFunc(m.cards, owed))
		}
	}
}
