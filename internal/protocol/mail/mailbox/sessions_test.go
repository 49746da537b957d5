package mailbox_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/mailbox"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/room"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

var tiny = room.Limits{BoxBytes: 64 << 10, Kept: 2}

func newTinyPair(seed uint64) (mesh *sim.Mesh, a, b *sim.Host) {
	mesh = sim.New(sim.Options{Body: sim.Layout("a-b"), Seed: seed, Build: func(env *core.Env) *node.Node {
		n := node.New(env)
		n.Mailbox.Limits = tiny
		return n
	}})
	mesh.Run(time.Second)
	return mesh, mesh.Host("a"), mesh.Host("b")
}

// letter is one message of an agent that uses the plain calls, from agent 0 to agent 1.
type letter struct {
	session, number uint64
	expiry          time.Duration
	final           mailbox.State
	arrivals        int
	resent          bool
}

// plainPair is two agents that do as the manual says, and no more.
type plainPair struct {
	*sim.Mesh
	t        *testing.T
	a, b     *sim.Host
	letters  []*letter
	cursor   []mailbox.Position
	newest   int // of the letters that have arrived, and were sent once
	refusals int
}

// send returns once the host has answered, and reports whether it took the letter.
func (p *plainPair) send(id int) (taken bool) {
	l := p.letters[id]
	err := post(p.a, mailbox.Stream{To: 1, Session: l.session}, l.number, strconv.Itoa(id), l.expiry)
	if errors.Is(err, mailbox.ErrFull) {
		p.refusals++
	}
	if err == nil {
		p.receipt(l) // A new disk may give none yet.
	}
	return err == nil
}

func (p *plainPair) receipt(l *letter) (state mailbox.State) {
	answered := false
	p.a.Do(func(n *node.Node) {
		n.Mailbox.Receipts(mailbox.Stream{To: 1, Session: l.session}, func(receipts []mailbox.Receipt, _ error) {
			answered = true
			for _, r := range receipts {
				if r.First <= l.number && l.number <= r.Last {
					state = r.State
				}
			}
		})
	})
	if !p.RunUntil(time.Second, func() bool { return answered }) {
		p.t.Fatal("no answer")
	}
	return state
}

// poll is one Receive call, which presents the cursor of the last.
func (p *plainPair) poll() {
	p.b.Do(func(n *node.Node) {
		if n.Mailbox.Confirm(p.cursor) != nil {
			return
		}
		port := n.Mailbox.Attach(1, func(u mailbox.Update) bool {
			for _, d := range u.Deliveries {
				for _, payload := range d.Payloads.Unpack() {
					id, _ := strconv.Atoi(string(payload))
					p.arrived(id)
				}
			}
			return true
		}, func(error) {})
		port.Receive()
		port.Tell()
		p.cursor = port.Cursor()
		port.Close()
	})
}

func (p *plainPair) arrived(id int) {
	l := p.letters[id]
	l.arrivals++
	if l.arrivals > 1 {
		p.t.Fatalf("at %v, letter %d arrived again", p.Now(), id)
	}
	if !l.resent && id < p.newest {
		p.t.Fatalf("at %v, letter %d arrived after letter %d", p.Now(), id, p.newest)
	}
	if !l.resent {
		p.newest = id
	}
}

// One host, by the seed, loses its disk and gets old ones. The other is only restarted.
func TestPlainCallsLoseAndRepeatNothingWhenTablesOverflow(t *testing.T) {
	tooltest.Heavy(t)
	refusals := 0
	for seed := range uint64(*seeds) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			p, random := &plainPair{t: t}, rand.New(rand.NewPCG(seed, 1))
			p.Mesh, p.a, p.b = newTinyPair(seed)
			p.play(random, []*sim.Host{nil, p.a, p.b}[seed%3])
			refusals += p.refusals
		})
	}
	if refusals == 0 {
		t.Error("no table overflowed")
	}
}

func (p *plainPair) play(random *rand.Rand, forgetful *sim.Host) {
	var backup *sim.Disk
	next := &letter{session: 1, number: 1}
	for range 300 {
		switch step := random.IntN(20); {
		case step < 10:
			next.expiry = time.Duration(100+random.IntN(20_000)) * time.Millisecond
			p.letters = append(p.letters, next)
			l := *next
			next = &letter{session: l.session + 1, number: 1}
			if !p.send(len(p.letters) - 1) {
				p.letters = p.letters[:len(p.letters)-1]
			} else if random.IntN(3) == 0 {
				next = &letter{session: l.session, number: l.number + 1}
			}
		case step < 13:
			p.poll()
		case step == 13 && len(p.letters) > 0:
			p.follow(random.IntN(len(p.letters)), forgetful)
		case step == 14:
			restart(p.Hosts[random.IntN(2)], nil)
		case step == 15 && forgetful != nil:
			disk := []*sim.Disk{backup, sim.NewDisk(), forgetful.Disk}[random.IntN(3)]
			if disk == forgetful.Disk || disk == nil {
				backup = forgetful.Disk.Copy()
			} else {
				restart(forgetful, disk.Copy())
			}
		case step == 16:
			p.Partition(p.a.ID)
		case step == 17:
			p.Run(70 * time.Second)
		default:
			p.Heal()
		}
		p.Run(time.Duration(random.IntN(300)) * time.Millisecond)
	}
	p.Heal()
	for range 2 {
		for id := range p.letters {
			p.follow(id, forgetful)
		}
		for range 100 {
			p.poll()
			p.Run(300 * time.Millisecond)
		}
	}
	for id, l := range p.letters {
		p.follow(id, forgetful)
		if l.final == 0 && forgetful != p.a {
			p.t.Errorf("letter %d has no final receipt", id)
		}
	}
}

// follow asks for a letter's receipt, and sends it again if there is none.
func (p *plainPair) follow(id int, forgetful *sim.Host) {
	l := p.letters[id]
	state := p.receipt(l)
	switch {
	case forgetful != p.a && (state == 0 || l.final != 0 && state != l.final):
		p.t.Fatalf("at %v, letter %d is in state %d after %d", p.Now(), id, state, l.final)
	case state == mailbox.Consumed && l.arrivals == 0:
		p.t.Fatalf("letter %d is consumed, and never arrived", id)
	case state >= mailbox.Consumed:
		l.final = state
	case state == 0:
		l.resent = true
		p.send(id)
	}
}

func TestFullTableOfSessionsRefusesUntilRepeatsAreOver(t *testing.T) {
	tooltest.Slow(t)
	mesh, a, b := newTinyPair(1)
	r, session, err := read(mesh, b, 1), uint64(0), error(nil)
	send := func(from mailbox.AgentID) error {
		session++
		defer mesh.Run(time.Second)
		return post(mesh.Hosts[from], mailbox.Stream{From: from, To: 1, Session: session}, 1, "x", time.Minute)
	}
	for err == nil {
		err = send(0)
	}
	if !errors.Is(err, mailbox.ErrFull) || len(r.texts) != int(session)-1 {
		t.Fatalf("%d sessions were delivered, and number %d got %v", len(r.texts), session, err)
	}
	if err := send(1); err != nil || len(r.texts) != int(session)-1 {
		t.Errorf("another host's session got %v, and %d have been delivered", err, len(r.texts))
	}
	a.Do(func(n *node.Node) { n.Mailbox.Sync(func(error) {}) })
	mesh.Run(time.Second)
	a.ClockError = 48 * time.Hour
	restart(a, nil)
	if err := send(0); !errors.Is(err, mailbox.ErrFull) {
		t.Errorf("after the clock jumped, a new session got %v", err)
	}
	mesh.Run(mailbox.RepeatWithin + time.Minute)
	before := len(r.texts)
	if err := send(0); err != nil || len(r.texts) != before+1 {
		t.Errorf("a day later, a new session got %v, and %d were delivered", err, len(r.texts)-before)
	}
}

func TestSessionWithTooManyDifferentReceiptsRefusesAndForgetsNone(t *testing.T) {
	mesh, a, b := newTinyPair(1)
	p := &plainPair{Mesh: mesh, t: t, a: a, b: b}
	for n := uint64(1); p.refusals == 0; n++ {
		p.letters = append(p.letters, &letter{session: 1, number: n, expiry: time.Second})
		p.send(len(p.letters) - 1)
		for range 4 {
			mesh.Run(300 * time.Millisecond)
			if n%2 == 0 {
				p.poll()
			}
		}
	}
	for i, l := range p.letters[:len(p.letters)-1] {
		if want := []mailbox.State{mailbox.Undeliverable, mailbox.Consumed}[i%2]; p.receipt(l) != want {
			t.Errorf("message %d is in state %d, want %d", l.number, p.receipt(l), want)
		}
	}
}

func TestCursorThatTheHostCannotHoldIsRefused(t *testing.T) {
	_, _, b := newTinyPair(1)
	var cursor []mailbox.Position
	for session := range uint64(200) {
		cursor = append(cursor, mailbox.Position{Stream: mailbox.Stream{To: 1, Session: session}, Mark: mailbox.Mark{Sequence: 1}})
	}
	if err := b.Node.Mailbox.Confirm(cursor); !errors.Is(err, mailbox.ErrSessions) {
		t.Errorf("got %v", err)
	}
}

// Its first incarnation has a lower number than the one that the disk has forgotten.
func TestMessageIsNotOvertakenThoughItsHostStartedEmptyWithItsClockBehind(t *testing.T) {
	mesh, a, b := newTinyPair(1)
	r := read(mesh, b, 1)
	err := post(a, mailbox.Stream{To: 1}, 0, "open", long)
	mesh.Run(time.Second)
	mesh.Partition(a.ID)
	a.ClockError = -time.Hour
	restart(a, sim.NewDisk())
	mesh.Run(time.Second)
	err = errors.Join(err, post(a, mailbox.Stream{To: 1}, 0, "close", long))
	mesh.Run(time.Second)
	mesh.Heal()
	mesh.Run(10 * time.Second)
	if err != nil || !slices.Equal(r.texts, []string{"open", "close"}) {
		t.Errorf("the receiver got %q, and the sends returned %v", r.texts, err)
	}
}

func TestWaitingMessageOfARevokedHostIsWithheld(t *testing.T) {
	for _, down := range []bool{false, true} {
		body := sim.Layout("a-b b-c")
		body.Authorities = nil
		mesh := sim.New(sim.Options{Body: body})
		mesh.Run(time.Second)
		a, b := mesh.Host("a"), mesh.Host("b")
		if err := post(a, mailbox.Stream{To: 1}, 0, "open", long); err != nil {
			t.Fatal(err)
		}
		mesh.Run(time.Second)
		if down {
			b.Crash()
		}
		draft := mesh.Chain.Latest().Next(sim.Epoch, "revoke a")
		draft.Hosts[a.ID].Retired, draft.Hosts[a.ID].Revoked, draft.Agents[0].Retired = true, true, true
		draft.Links = slices.DeleteFunc(draft.Links, func(l manifest.Link) bool { return l.A == a.ID })
		draft.Sign(sim.Cheap.NewSigner(mesh.Operator.Signing))
		chain, err := mesh.Chain.Extend(draft.Encode())
		if err != nil {
			t.Fatal(err)
		}
		mesh.Host("c").Install(chain)
		mesh.Run(time.Second)
		b.Start()
		r := read(mesh, b, 1)
		mesh.Run(5 * time.Second)
		if len(r.texts) > 0 || b.Node.Mailbox.Usage().Inbox > 0 {
			t.Errorf("with its host down %v, the receiver got %q", down, r.texts)
		}
	}
}

func TestClockThatIsAheadAtARestartReordersNoSessions(t *testing.T) {
	mesh, a, b := newTinyPair(1)
	err := errors.Join(
		post(a, mailbox.Stream{To: 1, Session: 1}, 1, "open", time.Minute),
		post(a, mailbox.Stream{To: 1, Session: 2}, 1, "close", long),
	)
	mesh.Run(time.Second)
	b.ClockError = 10 * time.Minute
	restart(b, nil)
	r := read(mesh, b, 1)
	mesh.Run(5 * time.Second)
	if err != nil || len(r.texts) == 0 || r.texts[len(r.texts)-1] != "close" {
		t.Errorf("the receiver got %q, and the sends returned %v", r.texts, err)
	}
}

func TestCursorStopsALateRepeatBetweenAgentsOfOneHost(t *testing.T) {
	mesh, _, b := newTinyPair(1)
	p := &plainPair{Mesh: mesh, t: t, b: b}
	send := func(id int) {
		if err := post(b, mailbox.Stream{From: 1, To: 1, Session: uint64(id + 1)}, 1, strconv.Itoa(id), time.Second); err != nil {
			t.Fatal(err)
		}
		for range 3 {
			mesh.Run(300 * time.Millisecond)
			p.poll()
		}
		mesh.Run(2 * time.Minute)
	}
	for id := range 10 {
		p.letters = append(p.letters, &letter{})
		send(id)
	}
	restart(b, sim.NewDisk())
	send(0)
	if p.letters[0].arrivals != 1 {
		t.Errorf("the first message arrived %d times", p.letters[0].arrivals)
	}
}

// An overloaded host puts off writing the first message, and meanwhile saves the gap that the second leaves.
func TestUnwrittenMessageIsNotTakenForPartOfALaterGap(t *testing.T) {
	mesh, a, b := newTinyPair(1)
	b.Overload = 200 * time.Millisecond
	stream := mailbox.Stream{To: 1, Session: 1}
	err := errors.Join(post(a, stream, 1, "open", long), post(a, stream, 2, "stale", 200*time.Millisecond))
	mesh.Run(time.Second)
	b.Do(func(n *node.Node) { n.Mailbox.Sync(func(error) {}) })
	mesh.Run(200 * time.Millisecond)
	restart(b, nil)
	r := read(mesh, b, 1)
	mesh.Run(5 * time.Second)
	if err != nil || !slices.Equal(r.texts, []string{"open"}) {
		t.Errorf("the receiver got %q, and the sends returned %v", r.texts, err)
	}
}
