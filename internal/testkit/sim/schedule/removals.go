package schedule

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/mailbox"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

const (
	// One schedule in removalsOneIn ends with them.
	removalsOneIn = 4
	// The agents of removals.
	writer, reader mailbox.AgentID = 0, 1
	// mostMoves is how many former hosts of a sender are listened to.
	mostMoves = 4
	// forgetTime is how long hosts take to forget a session.
	forgetTime = 65 * time.Second
)

// removals is a mesh of its own, with no rounds, on which a writer and a reader are moved from host to host, the reader
// stalls, and sessions grow old. No disk is lost and every clock is right, so each receipt and each gap must be exact.
type removals struct {
	*sim.Mesh
	w     *world
	notes []*note
	// session is the writer's present one, and sessions all that it has had. moves counts each agent's.
	session  *session
	sessions []*session
	moves    [2]int
	// refused has the moves that were not published.
	refused []func(*manifest.Draft)

	// cursors has the reader's for each machine, unless it carries one along. It joins gaps as old programs do, if coarse.
	cursors         map[core.HostID][]mailbox.Position
	carries, coarse bool
	away, stalled   bool
	port            *mailbox.Port
	node            *node.Node
}

type session struct {
	id    uint64
	notes []*note
	// consumed is the highest number with that receipt.
	consumed uint64
}

// note is one message of removals.
type note struct {
	id       int
	deadline time.Duration
	lasting  bool
	// moves is the writer's count when it sent this.
	moves                   int
	queued, arrived, missed bool
	state                   mailbox.State
}

func (w *world) playRemovals() {
	body := sim.Layout("a-b b-c c-d d-a")
	body.Authorities, body.Issued = nil, sim.Epoch
	r := &removals{w: w, cursors: map[core.HostID][]mailbox.Position{}}
	r.Mesh = sim.New(sim.Options{Body: body, Seed: w.chance, Build: func(env *core.Env) *node.Node {
		n := node.New(env)
		n.Mailbox.Limits.Kept = 2
		return n
	}})
	r.carries, r.coarse = r.Rand.IntN(2) == 0, r.Rand.IntN(2) == 0
	w.tell("removals begin, with a clock of their own")
	r.Run(time.Second)
	steps := []func(){r.write, r.write, r.writeMixed, r.writeInManySessions, r.crashOrStart, r.crashOrStart,
		func() { r.move(writer) }, func() { r.move(reader) }, r.readElsewhere, r.readALaterOneElsewhere,
		func() { r.away = !r.away }, func() { r.stalled = !r.stalled }}
	for range 14 {
		pick(r.Rand, steps...)()
		r.attach()
		r.Run(pick(r.Rand, time.Millisecond, 100*time.Millisecond, time.Second, 4*time.Second))
		r.ask()
	}
	r.settle()
	w.retryAll(r.Mesh, r.refused)
}

func (r *removals) broke(promise, format string, args ...any) {
	r.w.broke(promise, "%v into the removals, "+format, append([]any{r.Now()}, args...)...)
}

func (r *removals) hostOf(agent mailbox.AgentID) *sim.Host {
	return r.Hosts[r.Chain.Latest().Agents[agent].Host]
}

// readElsewhere has a message wait for the reader, which takes it at another host and comes back.
func (r *removals) readElsewhere() {
	home := r.hostOf(reader).ID
	r.detach()
	r.send(longExpiry)
	r.Run(time.Second)
	r.move(reader)
	r.attach()
	r.Run(time.Second)
	r.moveTo(reader, home)
}

// readALaterOneElsewhere is readElsewhere with the writer's host down, and the writer going on at another.
func (r *removals) readALaterOneElsewhere() {
	home, former := r.hostOf(reader).ID, r.hostOf(writer)
	r.detach()
	r.send(longExpiry)
	r.Run(time.Second)
	r.w.tell("%v: host %d crashes", r.Now(), former.ID)
	former.Crash()
	r.move(writer)
	r.move(reader)
	r.attach()
	r.send(longExpiry)
	r.Run(5 * time.Second)
	r.moveTo(reader, home)
	r.attach()
	r.Run(5 * time.Second)
	r.w.tell("%v: host %d starts", r.Now(), former.ID)
	former.Start()
}

// move takes an agent to its first host in half of the cases.
func (r *removals) move(agent mailbox.AgentID) {
	to := pick(r.Rand, core.HostID(agent), pick(r.Rand, r.Hosts...).ID)
	if to == r.hostOf(agent).ID {
		to = (to + 1) % core.HostID(len(r.Hosts))
	}
	r.moveTo(agent, to)
}

func (r *removals) moveTo(agent mailbox.AgentID, to core.HostID) {
	if agent == writer && r.moves[agent] == mostMoves {
		return
	}
	draft := r.Chain.Latest().Next(sim.Epoch, "")
	draft.Agents[agent].Host = to
	at := r.Hosts[slices.IndexFunc(r.Hosts, running)]
	at.Install(r.Chain)
	longer, err := r.Sign(r.Chain, draft, at)
	if err == nil {
		err = at.Judge(longer)
	}
	if err != nil {
		r.w.tell("%v: host %d refuses to move agent %d: %v", r.Now(), at.ID, agent, err)
		r.w.count("moves refused")
		r.refused = append(r.refused, func(draft *manifest.Draft) { draft.Agents[agent].Host = to })
		return
	}
	r.w.tell("%v: agent %d moves to host %d", r.Now(), agent, draft.Agents[agent].Host)
	r.w.count("agents moved")
	r.Chain, r.moves[agent] = longer, r.moves[agent]+1
	if agent == writer {
		r.session = nil
	} else {
		r.detach()
	}
	for _, h := range r.Hosts {
		h.Install(longer)
		r.Run(upTo(r.Rand, 50*time.Millisecond))
	}
}

func (r *removals) crashOrStart() {
	h := pick(r.Rand, r.hostOf(writer), r.hostOf(reader), pick(r.Rand, r.Hosts...))
	if down := slices.IndexFunc(r.Hosts, func(h *sim.Host) bool { return h.Node == nil }); down >= 0 {
		r.w.tell("%v: host %d starts", r.Now(), down)
		r.Hosts[down].Start()
	} else {
		r.w.tell("%v: host %d crashes", r.Now(), h.ID)
		h.Crash()
	}
}

func (r *removals) write() { r.send(pick(r.Rand, longExpiry, longExpiry, time.Second)) }

// writeMixed has lasting messages wait between more gaps than a short mark tells apart.
func (r *removals) writeMixed() {
	for range 12 {
		r.send(time.Second)
		r.send(longExpiry)
	}
}

// writeInManySessions then lets the hosts forget those, and goes on in an old one.
func (r *removals) writeInManySessions() {
	old := r.session
	for range 5 {
		r.session = nil
		r.send(2 * time.Second)
	}
	for range 2 {
		r.Run(time.Second)
		r.ask()
		r.Run(forgetTime)
		r.session = nil
		r.send(longExpiry)
	}
	r.w.count("sessions left to age")
	r.session = old
}

// settle ends the mishaps, and demands an end to every message.
func (r *removals) settle() {
	for _, h := range r.Hosts {
		h.Start()
	}
	r.away, r.stalled = false, false
	r.Run(time.Second)
	r.attach()
	r.session = nil
	r.send(longExpiry)
	for end := r.Now() + backlogTime + settleTime; ; r.Run(time.Second) {
		r.ask()
		at := slices.IndexFunc(r.notes, func(n *note) bool { return r.debt(n) != "" })
		if at < 0 {
			return
		}
		if r.Now() > end {
			r.broke("M2", "message %d %s", at, r.debt(r.notes[at]))
		}
	}
}

func (r *removals) debt(n *note) string {
	switch {
	case !n.queued:
	case !n.arrived && !n.missed:
		return "was queued, and has vanished with no gap"
	case n.lasting && n.moves == r.moves[writer] && n.state != mailbox.Consumed:
		return "has not ended consumed"
	}
	return ""
}

func upTo(random *rand.Rand, d time.Duration) time.Duration {
	return time.Duration(random.Int64N(int64(d) + 1))
}
