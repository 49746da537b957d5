package schedule

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/mailbox"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/room"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
)

// longExpiry outlasts every fault and clock jump.
const longExpiry = 12 * time.Hour

// lateAllowance is how long after its expiry the manual lets a message be delivered.
const lateAllowance = time.Second

// nobody is no host of any schedule.
const nobody core.HostID = 1 << 10

// smallTables overflow within a schedule.
var smallTables = room.Limits{BoxBytes: 64 << 10, Kept: 2}

// post is the agents that send and receive messages by the plain calls, and the check of M1 and M2.
// A sender has no session, or a new one for each message, which it sends again if its host has no receipt for it.
type post struct {
	w       *world
	letters []*letter
	// cursors outlive their hosts, as the receiving agents do. reached is the same, but forgets no stream.
	cursors map[core.HostID][]mailbox.Position
	reached map[mailbox.Stream]uint64
	// had is the furthest that reached has ever been.
	had map[mailbox.Stream]uint64
	// careless is a host whose agent keeps no cursor from one start to the next, or none.
	careless core.HostID
	// furthest is the most that each host's clock has been ahead, and setBack how far it has gone back over restarts of its machine in all.
	furthest, setBack map[core.HostID]time.Duration
	// hostage is the host whose mail a relay keeps back, and until when.
	hostage   core.HostID
	heldUntil time.Duration
	// outboxesLost has the places in past.lostDisks where a host lost nothing else.
	outboxesLost []int
	// disksAtDelivery gives the length of past.lostDisks when each host last handed over another host's message.
	disksAtDelivery map[core.HostID]int
	// lives has each host's last, and heads the last message to arrive between two hosts.
	lives map[core.HostID]*hostLife
	heads map[[2]core.HostID]*letter
	// sends counts the times that a host has taken a message.
	sends int
	// away holds, while the storm lasts, the receivers that are yet to attach.
	away      map[*node.Node]func()
	awayOneIn int
	small     bool
}

type letter struct {
	from, to core.HostID
	batch    mailbox.Batch
	numbered bool
	// state is the furthest that its sender has been told of, and never whether that was "it never arrives".
	state mailbox.State
	never bool
	// arrived and missed say that the receiver was given the message, or a gap in its place.
	arrived, missed bool
	// displaced says that when the gap came, the hosts could no longer give the message its place.
	displaced bool
	// strands says that it could have had its place only by ending a later message.
	strands bool
	// takers are the lives that have taken it. unordered says that the last passed for a backup's when the gap came.
	takers    []*hostLife
	unordered bool
	// place is when its host first took it, and lastPlace when it last did: one that no host has kept is taken anew.
	place, lastPlace int
	// deadline is that of the last time, less the setBack of its hosts as of the first.
	deadline, setBack time.Duration
	// acknowledged says that its receiver's host has had it on disk in its first place, and refused that a full table turned its last repeat away.
	acknowledged, refused bool
	// key is the one that its host had. If that is revoked, the message is withheld.
	key keys.Signer
	// disks is how many disks had been lost in all when it was sent.
	disks int
	// lastDisks is the same for when its host last took it.
	lastDisks int
}

func newPost(w *world, random *rand.Rand) *post {
	return &post{
		w: w, cursors: map[core.HostID][]mailbox.Position{}, reached: map[mailbox.Stream]uint64{}, had: map[mailbox.Stream]uint64{},
		furthest: map[core.HostID]time.Duration{}, setBack: map[core.HostID]time.Duration{},
		lives: map[core.HostID]*hostLife{}, disksAtDelivery: map[core.HostID]int{}, heads: map[[2]core.HostID]*letter{},
		careless:  pick(random, nobody, nobody, core.HostID(random.IntN(4))),
		away:      map[*node.Node]func(){},
		awayOneIn: pick(random, 1, 3, 1000, 1000), small: random.IntN(2) == 0,
	}
}

// attach gives an honest host its receiving agent. An agent cannot be on both twins, so hosts that may be cloned have none.
func (p *post) attach(n *node.Node) {
	self := n.Env.Self
	if p.w.faulty(self) {
		return
	}
	if p.small {
		n.Mailbox.Limits = smallTables
	}
	p.watchHost(n.Env)
	p.watchLife(n.Env)
	confirm := func() {
		if err := n.Mailbox.Confirm(p.cursors[self]); err != nil {
			p.w.broke("M2", "host %d refused its agent's cursor: %v", self, err)
		}
	}
	connect := func() {
		port := n.Mailbox.Attach(firstAgent(self), func(u mailbox.Update) bool {
			p.cursors[self] = slices.DeleteFunc(p.cursors[self], func(at mailbox.Position) bool { return slices.Contains(u.Forget, at.Stream) })
			for _, d := range u.Deliveries {
				p.take(self, d)
			}
			n.Env.After(0, confirm)
			return true
		}, func(err error) { p.w.broke("M2", "host %d ended its agent's connection: %v", self, err) })
		confirm()
		port.Receive()
	}
	if p.away != nil && p.w.oneIn(p.awayOneIn) {
		p.away[n] = connect
	} else {
		n.Env.Started.Watch(connect)
	}
}

// watchHost follows a starting host's clock, and puts the relay that takes hostages before its mail.
func (p *post) watchHost(env *core.Env) {
	self, h := env.Self, p.w.Hosts[env.Self]
	// A restart lasts until a neighbour bears out the host's clock. If both step back before that, it looks like its own clock's correction.
	back, restarting := max(p.furthest[self]-h.ClockError, 0), h.Boot == 0
	if restarting {
		p.setBack[self] += back
	}
	env.Idle.Watch(func() {
		alike := func(neighbour core.HostID) bool { return p.w.Hosts[neighbour].ClockError == h.ClockError }
		if further := p.furthest[self] - h.ClockError - back; restarting && further > 0 && slices.ContainsFunc(env.Manifest().Neighbours(self), alike) {
			back, p.setBack[self] = back+further, p.setBack[self]+further
		}
		restarting = restarting && env.Now() < lateAllowance && !env.ClockIsBacked()
		p.furthest[self] = max(p.furthest[self], h.ClockError)
	})
	if self == p.careless {
		p.cursors[self] = nil
	}
	receive := env.Ports[core.PortMail]
	env.Ports[core.PortMail] = func(packet core.Packet) {
		if wait := p.heldUntil - p.w.Now(); self == p.hostage && wait > 0 {
			p.w.count("mail packets held")
			env.After(wait, func() { receive(packet) })
		} else {
			receive(packet)
		}
	}
}

// comeBack attaches the receivers that were away.
func (p *post) comeBack() {
	away := p.away
	p.away = nil
	for _, h := range p.w.originals() {
		if connect := away[h.Node]; connect != nil {
			h.Do(func(*node.Node) { connect() })
		}
	}
}

// keepSending sends in bursts while the storm lasts, often between the same two agents and from the host that loses its disk.
func (p *post) keepSending() {
	w := p.w
	usual := [2]core.HostID{pick(w.Rand, w.forgetful, w.anyHost().ID), pick(w.Rand, w.forgetful, w.anyHost().ID, w.anyHost().ID)}
	if w.oneIn(2) {
		// A backup is restored over a newer disk, or the receiver's host is down when a message expires.
		w.during(w.period()/3, w.rollBack)
		w.during(w.period(), func() { w.knockOut(w.Hosts[usual[1]]) })
	}
	w.After(w.upTo(2*w.period()), func() {
		pick(w.Rand, p.holdMail, p.restoreUnderANewKey, p.restoreUnderANewKey, p.leaveAStaleCopy, p.fillTables)(usual[0], usual[1])
	})
	w.during(w.period()/3, func() {
		pair := pick(w.Rand, usual, usual, [2]core.HostID{w.anyHost().ID, w.anyHost().ID})
		for range pick(w.Rand, 1, 1, 4) {
			p.send(pair[0], pair[1], pick(w.Rand, longExpiry, longExpiry, time.Millisecond+w.upTo(3*time.Second)))
		}
		if len(p.letters) > 0 {
			l := pick(w.Rand, p.letters...)
			w.After(w.upTo(w.period()/4), func() { p.askAbout(l) })
		}
	})
}

func (p *post) send(from, to core.HostID, expiry time.Duration) {
	p.sendAs(from, to, expiry, p.w.stormy && p.w.oneIn(2))
}

func (p *post) sendAs(from, to core.HostID, expiry time.Duration, numbered bool) {
	w := p.w
	if w.faulty(from) || w.faulty(to) {
		return
	}
	// A paused host gets the storm's requests as it resumes, before it has the newest manifest.
	calm := !w.stormy
	w.Hosts[from].Do(func(n *node.Node) {
		payloads, _ := mailbox.Pack([][]byte{strconv.AppendInt(nil, int64(len(p.letters)), 10)}) // One short payload is valid.
		l := &letter{from: from, to: to, numbered: numbered, setBack: p.setBack[from] + p.setBack[to], disks: len(w.past.lostDisks), key: n.Env.Signer, batch: mailbox.Batch{
			Stream: mailbox.Stream{From: firstAgent(from), To: firstAgent(to)}, Payloads: payloads, Expiry: expiry, FirstTry: true,
		}}
		if l.numbered {
			l.batch.Session, l.batch.First = w.Rand.Uint64()|1, 1
		}
		var err error
		l.batch.Stream, l.batch.First, err = n.Mailbox.Send(l.batch)
		switch {
		case err == nil:
			w.tell("host %d sends message %d to host %d: %v number %d, for %v", from, len(p.letters), to, l.batch.Stream, l.batch.First, expiry)
			p.letters = append(p.letters, l)
			p.taken(l)
			l.place, l.batch.FirstTry, l.batch.Again = l.lastPlace, false, true
			if w.oneIn(2) {
				w.After(w.upTo(300*time.Millisecond), func() { p.askAbout(l) })
			}
			n.Mailbox.Sync(func(err error) {
				if err == nil {
					l.state = max(l.state, mailbox.Queued)
				}
			})
		case p.small && errors.Is(err, mailbox.ErrFull):
			w.count("messages refused by a full table")
		case calm && w.past.lastStart[from]+settleTime <= w.Now() && w.chain.Latest().Active(to):
			w.broke("L1", "healthy host %d refused a message: %v", from, err)
		}
	})
}

func (p *post) taken(l *letter) {
	p.sends++
	l.takers = append(l.takers, p.lives[l.from])
	l.lastDisks = len(p.w.past.lostDisks)
	l.lastPlace, l.deadline = p.sends, p.w.Now()+l.batch.Expiry-l.setBack
}

// askAbout has a sender ask for a receipt, and send again if it gets none and may.
func (p *post) askAbout(l *letter) {
	w := p.w
	w.Hosts[l.from].Do(func(n *node.Node) {
		n.Mailbox.Receipts(l.batch.Stream, func(receipts []mailbox.Receipt, err error) {
			at := slices.IndexFunc(receipts, func(r mailbox.Receipt) bool { return r.First <= l.batch.First && l.batch.First <= r.Last })
			switch {
			case err != nil:
			case at >= 0:
				p.told(l, receipts[at])
			case l.numbered && l.state < mailbox.Consumed:
				w.tell("host %d sends message %d again", l.from, slices.Index(p.letters, l))
				w.count("messages sent again")
				_, _, err := n.Mailbox.Send(l.batch) // If it is refused, the sender asks again later.
				if l.refused = p.small && errors.Is(err, mailbox.ErrFull); err == nil {
					p.taken(l)
				}
			}
		})
	})
}

func (p *post) told(l *letter, r mailbox.Receipt) {
	p.w.tell("host %d says that message %d is in state %d", l.from, slices.Index(p.letters, l), r.State)
	l.state, l.never = max(l.state, r.State), l.never || r.State == mailbox.Undeliverable && !r.MayHaveArrived
	l.acknowledged = l.acknowledged || r.State == mailbox.Acknowledged && l.place == l.lastPlace && !p.follows(l, l.place)
	if w := p.w; r.State == mailbox.Acknowledged && l.from == w.forgetful && w.oneIn(4) {
		w.After(0, func() { // The receiver's host is left with the only copy, and goes down.
			if w.stormy {
				w.forget(w.Hosts[l.from])
				w.knockOut(w.Hosts[l.to])
			}
		})
	}
	if r.State == mailbox.Consumed && !l.arrived || l.never && l.arrived {
		p.w.broke("M2", "host %d gives message %d the receipt %+v; arrived: %t", l.from, slices.Index(p.letters, l), r, l.arrived)
	}
}

func (p *post) listed(at core.HostID, stream mailbox.Stream) bool {
	return slices.ContainsFunc(p.cursors[at], func(position mailbox.Position) bool { return position.Stream == stream })
}

func (p *post) take(at core.HostID, d mailbox.Delivery) {
	w := p.w
	w.tell("host %d delivers %v from number %d: %d messages, gap %d", at, d.Stream, d.First, d.Payloads.Count(), d.Gap)
	// An agent with no cursor may begin again anywhere in what it has had, and later be spared the rest of that.
	if at == p.careless && d.First-1 <= p.had[d.Stream] && (!p.listed(at, d.Stream) || d.First-1 > p.reached[d.Stream]) {
		p.reached[d.Stream] = d.First - 1
	}
	if d.First != p.reached[d.Stream]+1 {
		w.broke("M1", "host %d delivered number %d of a stream after number %d", at, d.First, p.reached[d.Stream])
	}
	p.reached[d.Stream] += d.Gap + uint64(d.Payloads.Count())
	p.had[d.Stream] = max(p.had[d.Stream], p.reached[d.Stream])
	i := slices.IndexFunc(p.cursors[at], func(position mailbox.Position) bool { return position.Stream == d.Stream })
	if i < 0 {
		i, p.cursors[at] = len(p.cursors[at]), append(p.cursors[at], mailbox.Position{Stream: d.Stream, Mark: mailbox.Mark{Sequence: d.First - 1}})
	}
	position := &p.cursors[at][i]
	position.Sequence, position.Life = d.First-1, max(position.Life, d.Life)
	if d.Gap > 0 {
		w.count("gaps delivered")
		position.Mark = position.Miss(position.Sequence + d.Gap)
		for _, l := range p.letters {
			if l.batch.Stream == d.Stream && d.First <= l.batch.First && l.batch.First <= position.Sequence {
				p.miss(l)
			}
		}
	}
	for _, payload := range d.Payloads.Unpack() {
		position.Sequence++
		id, err := strconv.Atoi(string(payload))
		if err != nil || id < 0 || id >= len(p.letters) || p.letters[id].batch.Stream != d.Stream || p.letters[id].batch.First != position.Sequence || p.letters[id].to != at {
			w.broke("M1", "host %d delivered %q, which agent %d did not send there under that number", at, payload, d.From)
		}
		p.arrive(id, d.MayRepeat)
	}
}

// follows reports whether the receiver has had a message that was sent after some place.
func (p *post) follows(l *letter, place int) bool {
	return slices.ContainsFunc(p.letters, func(o *letter) bool { return o.arrived && o.place > place && o.from == l.from && o.to == l.to })
}

// miss checks the place of a gap. One for a message from a restored disk can only come late.
func (p *post) miss(l *letter) {
	if !l.missed && !l.arrived && !slices.Contains(p.w.past.lostDisks[l.disks:], l.from) && l.state > 0 && p.follows(l, l.lastPlace) {
		p.w.broke("M1", "host %d delivered the gap for message %d behind a later message", l.to, slices.Index(p.letters, l))
	}
	lost := p.w.past.lostDisks[l.disks:]
	later := slices.ContainsFunc(p.letters, func(o *letter) bool { return o.lastPlace > l.place && o != l && o.from == l.from && o.to == l.to })
	// The sender's host has lost it. Then a backup's copy comes behind a later message, or the receiver's copy goes with a key or a disk.
	kept := l.place != l.lastPlace && !slices.Contains(p.w.past.lostDisks[l.lastDisks:], l.from) && p.w.Hosts[l.from].Signer == l.key
	l.displaced = l.displaced || !kept && slices.Contains(lost, l.from) && (later || p.w.Hosts[l.from].Signer != l.key || slices.Contains(lost, l.to))
	// Its agent broke the rule to repeat before anything new, and only one of the two can come.
	l.strands = l.strands || kept && slices.Contains(lost, l.from) && slices.ContainsFunc(p.letters, func(o *letter) bool {
		return o.from == l.from && o.to == l.to && l.place < o.lastPlace && o.lastPlace < l.lastPlace && !o.arrived && !o.missed
	})
	l.missed, l.unordered = true, l.unordered || p.passesForABackup(l) && (!l.acknowledged || slices.Contains(p.w.past.lostDisks, l.to))
}

func (p *post) arrive(id int, marked bool) {
	l, w := p.letters[id], p.w
	place := l.lastPlace
	if l.acknowledged && !slices.Contains(w.past.lostDisks[l.disks:], l.to) {
		place = l.place
	}
	switch late := w.Now() - l.deadline - l.setBack; {
	case late > lateAllowance && !w.excuses(clockSetBack, late <= lateAllowance+p.setBack[l.from]+p.setBack[l.to]-l.setBack):
		w.broke("M1", "host %d delivered message %d %v after its expiry", l.to, id, late)
	case l.never:
		w.broke("M2", "host %d delivered message %d, whose sender was told that it never arrives", l.to, id)
	case marked && l.to == p.careless:
		w.count("possible repeats marked")
	case l.arrived:
		w.broke("M1", "host %d delivered message %d again, with no mark", l.to, id)
	case p.follows(l, place):
		w.broke("M1", "host %d delivered message %d after a later one from its sender", l.to, id)
	}
	l.arrived, p.heads[[2]core.HostID{l.from, l.to}] = true, l
	if l.from != l.to {
		p.disksAtDelivery[l.to] = len(w.past.lostDisks)
	}
	w.count("messages delivered")
}

// debt says what is still owed for a message between two healthy hosts, or returns "".
func (p *post) debt(l *letter) string {
	lost := p.w.past.lostDisks[l.disks:]
	// Without a session, the sender keeps no copy.
	kept := l.numbered || !slices.Contains(lost, l.from)
	withheld := slices.Contains(p.w.past.revokedKeys, l.key)
	switch {
	case l.state == 0:
	case l.refused && !p.listed(l.to, l.batch.Stream) && (!l.acknowledged || slices.Contains(lost, l.to)):
		// Only its sender knows of it, and has been told that there is no room for a new session.
	case kept && !withheld && l.batch.Expiry == longExpiry && !l.arrived && !l.displaced && !p.w.excuses(repeatedLate, l.strands) && !p.w.excuses(likeABackup, l.unordered):
		return "has not arrived"
	case kept && l.state < mailbox.Consumed:
		return "has no final receipt"
	case l.state == mailbox.Acknowledged && !l.arrived && !l.missed && !slices.Contains(lost, l.to):
		return "was acknowledged, and is lost with nobody told"
	}
	return ""
}

// demand is M2: with a healthy path, every message that was queued comes to an end, and somebody is told which.
func (p *post) demand(healthy []core.HostID) {
	var owed *letter
	if !p.w.await(func() bool {
		owed = nil
		for _, l := range p.letters {
			if slices.Contains(healthy, l.from) && slices.Contains(healthy, l.to) && p.debt(l) != "" && !p.w.excuses(proofsUnheard, p.awaitsProofs(l, healthy)) {
				p.askAbout(l)
				owed = l
			}
		}
		return owed == nil
	}) {
		p.w.broke("M2", "message %d %s, although a healthy path joins its hosts", slices.Index(p.letters, owed), p.debt(owed))
	}
}
