package api

import (
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/quarantine-mesh/qmesh/internal/daemon/pipe"
	"github.com/quarantine-mesh/qmesh/internal/daemon/socket"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/mailbox"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

const (
	// turnFields is how many frames, batches and positions of one pipe are handled before the loop does other work.
	turnFields = 48
	// readCost is what reading a pipe takes, and fieldCost one of those.
	readCost, fieldCost = 20 * time.Microsecond, 3 * time.Microsecond
	// maxPositions is well above the longest cursor that a host gives. One of two bytes takes a hundred in memory.
	maxPositions = 1 << 16
)

var errLongCursor = refuse(connect.CodeInvalidArgument, "a request may have %d positions", maxPositions)

// loopPipes has the tick read the pipes of busy agents.
type loopPipes struct {
	// busy lists those whose bytes wake nobody. So many of them have had their turn in this tick.
	busy   []*loopPipe
	turned int
	// hurried says that the mailbox has had a lone message or confirm, whose agent awaits each answer.
	hurried bool
}

func (all *loopPipes) watch(n *node.Node) {
	env := n.Env
	n.Mailbox.OnHurry(func() { all.hurried = true })
	env.Tick.Watch(func() { all.tick(env) })
	env.Ticked.Watch(func() {
		if len(all.busy) > 0 {
			env.WantTick()
		}
	})
}

func (all *loopPipes) tick(env *core.Env) {
	for all.turned < len(all.busy) {
		if !env.Affords(readCost) {
			return
		}
		switch p := all.busy[all.turned]; {
		case !p.turn():
			p.listed, all.busy = false, slices.Delete(all.busy, all.turned, all.turned+1)
			p.goOnLater()
		case !p.interrupted:
			all.turned++
		}
	}
	all.turned = 0
}

// loopPipe is Exchange on a socket that the loop reads and writes itself.
type loopPipe struct {
	mailReader
	encoder
	all        *loopPipes
	open       *openExchange
	senders    *senders
	successors successors
	socket     socket.Polled
	share      *share
	again      *core.Alarm
	listed     bool // in loopPipes.busy
	// interrupted says that its last turn has left some of what it had read, and goesOn that the loop is to give it another.
	interrupted, goesOn bool
	// Until busyUntil its requests wait for the tick.
	busyUntil time.Duration
	// pause is what it has last been asked to leave between them.
	pause time.Duration

	// unread lies in buffer, unless it is a larger frame, for which the share holds so many bytes.
	unread, buffer []byte
	held           int
	// weight is what the share holds for the request in hand.
	weight int
	// What is left of the request in hand, and what it has said so far.
	request fields
	inHand  bool
	receive bool
	cursor  []mailbox.Position
	batch   givenBatch
	agents  map[string]mailbox.AgentID

	// written is how much of out the socket has taken, and refusals how much of out are those of bad batches.
	written, refusals int
	// greeted follows the first request, finished the agent's last frame, and over the host's.
	greeted, finished, over, closed bool
	// drained says that the agent has shut its side. It may still be reading.
	drained bool
	linger  core.Timer
}

// serveOnLoop returns when the pipe is closed. Meanwhile its goroutine only wakes the loop for it.
func (s mailService) serveOnLoop(ctx context.Context, open *openExchange, early []byte) {
	conn := open.conn
	polled, err := conn.poll()
	if err != nil {
		_, _ = conn.Write(pipe.AppendEnd(nil, connect.NewError(connect.CodeUnavailable, err)))
		return
	}
	defer polled.Close()
	defer context.AfterFunc(conn.life, polled.Close)()
	who := callerOf(ctx)
	p := &loopPipe{all: &s.pipes, open: open, senders: &s.senders, successors: s.successors, socket: polled, share: who.share, agents: map[string]mailbox.AgentID{}}
	p.unread, p.buffer = slices.Clone(early), make([]byte, pipe.KeptBytes)
	s.loop.Do(func(n *node.Node) {
		p.mailReader = mailReader{node: n, agent: who.agent, fail: func(err error) { p.sayLast(mailError(err)) }}
		p.port, p.again = n.Mailbox.Attach(p.agent, p.offer, p.fail), core.NewAlarm(n.Env, p.wakeLater)
		p.wake()
	})
	for wake := func(*node.Node) { p.wakeLater() }; polled.Wait() == nil; {
		s.loop.Do(wake)
	}
	s.loop.Do(func(*node.Node) { p.close() })
}

func (p *loopPipe) wake() {
	if p.turn() && !p.listed {
		p.listed, p.all.busy = true, append(p.all.busy, p)
		p.node.Env.WantTick()
	}
	p.goOnLater()
}

func (p *loopPipe) goOnLater() {
	if p.interrupted {
		p.wakeLater()
	}
}

func (p *loopPipe) wakeLater() {
	if !p.goesOn {
		p.goesOn = true
		p.node.Env.Later(func() {
			p.goesOn = false
			p.wake()
		})
	}
}

// turn does what can be done at once, and reports whether the tick is to give it the next turn.
func (p *loopPipe) turn() (busy bool) {
	if len(p.out) > 0 && p.flush() {
		p.port.Tell()
	}
	p.interrupted = false
	now, excess := p.node.Env.Now(), p.share.excess()
	if p.listens() && excess > 0 {
		p.again.By(now + excess)
	} else if p.listens() {
		p.take(now)
		p.share.charge(min(p.node.Env.Now()-now, maxCharge))
	}
	listens, blocked := p.listens() && excess <= 0, len(p.out) > 0
	busy = listens && !blocked && now < p.busyUntil
	if busy && p.pause > 0 { // Its messages may be too urgent for a tick that overload has stretched.
		p.again.By(now + p.pause + core.TickGap)
	}
	if !busy && !p.interrupted && (listens || blocked) {
		p.socket.Arm(listens, blocked)
	}
	return busy
}

// listens is false for an agent that has finished, or that sends bad batches and does not read their refusals.
func (p *loopPipe) listens() bool {
	return !p.closed && (p.over && (!p.drained || len(p.out) == 0) || !p.finished && !p.over && p.refusals < pipe.KeptBytes)
}

// take handles what has come. Only an agent that has much on its way, in small requests, has its next ones wait for the tick.
func (p *loopPipe) take(now time.Duration) {
	if p.over {
		_, err := p.socket.Read(p.buffer)
		if p.drained = err != nil; p.drained && len(p.out) == 0 {
			p.close()
		}
		return
	}
	greeted, came, err := p.greeted, 0, error(nil)
	p.all.hurried = false
	if !p.inHand && !p.hasFrame() {
		came, err = p.read()
	}
	for left := turnFields; err == nil && p.listens() && !p.over && (p.inHand || p.hasFrame()); left-- {
		if p.interrupted = left == 0 || !p.node.Env.Affords(fieldCost); p.interrupted {
			break
		}
		err = p.step()
	}
	if p.all.hurried || !greeted || came >= len(p.buffer)/2 {
		p.busyUntil = 0
	} else if came > 0 {
		p.busyUntil = now + core.TickGap
	}
	if err != nil {
		p.sayLast(err)
	} else if len(p.out) > 0 && p.flush() && (p.inHand || p.hasFrame()) {
		p.again.By(now)
	}
}

// frameSize includes the header. It is only the header's while that is incomplete or bad.
func (p *loopPipe) frameSize() (int, error) {
	if len(p.unread) < pipe.HeaderSize {
		return pipe.HeaderSize, nil
	}
	size, err := pipe.Size(p.unread, maxCursorRequest)
	return pipe.HeaderSize + size, err
}

func (p *loopPipe) hasFrame() bool {
	size, _ := p.frameSize()
	return len(p.unread) >= size
}

// read adds to a frame that is incomplete.
func (p *loopPipe) read() (int, error) {
	switch size, _ := p.frameSize(); {
	case size <= len(p.buffer):
		p.unread = append(p.buffer[:0], p.unread...)
	case p.held == 0:
		if err := p.share.take(heldBytes, size); err != nil {
			return 0, err
		}
		p.unread, p.held = append(make([]byte, 0, size), p.unread...), size
	}
	n, err := p.socket.Read(p.unread[len(p.unread):cap(p.unread)])
	p.unread = p.unread[:len(p.unread)+n]
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	return n, err
}

// step begins a frame, handles one field of its request, or ends that.
func (p *loopPipe) step() error {
	if !p.inHand {
		return p.beginFrame()
	}
	if p.request.next() {
		switch p.request.tag {
		case 1<<3 | number:
			p.receive = p.request.value != 0
		case 2<<3 | nested:
			p.request.err = p.takePosition(p.request.bytes)
		case 3<<3 | nested:
			p.request.err = p.takeBatch(p.request.bytes)
		case 4<<3 | number:
			p.ticket = p.request.value
		case 5<<3 | nested:
			p.request.err = p.takeHeld(p.request.bytes)
		}
		return nil
	}
	if p.request.err != nil {
		return connect.NewError(connect.CodeInvalidArgument, p.request.err)
	}
	p.endRequest()
	return nil
}

func (p *loopPipe) beginFrame() error {
	size, err := p.frameSize()
	if err != nil {
		return err
	}
	kind, body := p.unread[0], p.unread[pipe.HeaderSize:size]
	p.unread, err = p.unread[size:], pipe.Ending(kind, body)
	if !errors.Is(err, io.EOF) {
		p.request, p.inHand = fields{rest: body}, true
		if err != nil {
			return err
		}
		return p.weigh(body)
	}
	p.finished = true
	p.node.Mailbox.Sync(func(err error) {
		if err != nil {
			err = connect.NewError(connect.CodeUnavailable, err)
		}
		p.port.Tell()
		p.sayLast(err)
	})
	return nil
}

func (p *loopPipe) weigh(request []byte) error {
	if p.greeted && len(request) <= smallWeight { // Its batches are read in place, and it has room for only a short cursor.
		return nil
	}
	weight, err := weighBinary(request, exchangeRequest)
	if err != nil || weight <= smallWeight {
		return err
	}
	if err := p.share.take(decodedBytes, weight); err != nil {
		return err
	}
	p.weight = weight
	return nil
}

func (p *loopPipe) takePosition(data []byte) error {
	position, from, to, err := decodePosition(data)
	if err == nil {
		err = checkOwner(p.node.Env.Manifest(), p.agent, string(to))
	}
	if err != nil {
		return err
	}
	position.From, err = p.findAgent(from)
	if err == nil {
		position.To = p.agent
		p.cursor = append(p.cursor, position)
	} else if !p.greeted {
		p.pending = append(p.pending, position.Position(string(from), position.Session, position.Life))
	}
	return nil
}

func (p *loopPipe) takeHeld(data []byte) error {
	if p.greeted {
		return nil
	}
	p.holds = new(qmeshv1.Held)
	return proto.Unmarshal(data, p.holds)
}

func (p *loopPipe) takeBatch(data []byte) error {
	if p.open.passed.Load() {
		return errOvertaken
	}
	b := &p.batch
	err := b.decode(data)
	if err != nil {
		return err
	}
	b.Payloads, err = b.Payloads.Repack(b.payloads)
	if err == nil {
		b.To, err = p.findAgent(b.to)
	}
	if err == nil {
		p.open.noteSending(p.senders)
		p.successors.admit(p.open.conn, &b.Batch, 0) // A local caller's batch is only noted.
		p.port.Send(b.Batch)
		return nil
	}
	start := len(p.out)
	p.out = pipe.Begin(p.out)
	p.receipt(string(b.to), &mailbox.Receipt{Stream: b.Stream, First: b.First, Last: b.First + b.count - 1, State: mailbox.Refused, Refusal: err})
	pipe.Finish(p.out[start:])
	p.refusals += len(p.out) - start
	return nil
}

// findAgent remembers the names that it has found, since a name means one agent for ever.
func (p *loopPipe) findAgent(name []byte) (id mailbox.AgentID, err error) {
	id, known := p.agents[string(name)]
	if known {
		return id, nil
	}
	id, err = findAgent(p.node.Env.Manifest(), string(name))
	if err == nil {
		p.agents[string(name)] = id
	}
	return id, err
}

// endRequest confirms its positions together, since one of them may show that another's messages were overtaken.
func (p *loopPipe) endRequest() {
	first := !p.greeted
	p.inHand, p.greeted = false, true
	if first && !p.receive { // An agent has one receiver, so it has one such list.
		p.pending, p.holds = nil, nil
	}
	if err := p.node.Mailbox.Confirm(p.cursor); err != nil {
		p.fail(err)
	} else if first && (p.open.passed.Load() || p.receive && p.open.succeeded()) {
		p.sayLast(errOvertaken)
	} else if first && p.receive {
		p.mailReader.begin()
	}
	if first && !p.over {
		start := len(p.out)
		p.out, _ = proto.MarshalOptions{}.MarshalAppend(pipe.Begin(p.out), p.greeting()) // A manifest's names are text.
		pipe.Finish(p.out[start:])
	}
	p.cursor = p.cursor[:0]
	if p.held > 0 {
		p.unread = nil
	}
	if p.held+p.weight > 0 {
		p.letGo()
	}
}

// letGo drops the memory of a large request, and gives its share back.
func (p *loopPipe) letGo() {
	p.share.adjust(heldBytes, -p.held)
	p.share.adjust(decodedBytes, -p.weight)
	p.held, p.weight, p.request, p.cursor, p.batch = 0, 0, fields{}, nil, givenBatch{}
}

// offer takes an update once the last has been written. An agent that has finished gets its last one in any case.
func (p *loopPipe) offer(update mailbox.Update) bool {
	if len(p.out) > 0 && !p.finished {
		return false
	}
	p.pause = update.Pause
	p.frame(&update)
	if !p.flush() {
		p.again.By(0)
	}
	return true
}

func (p *loopPipe) frame(update *mailbox.Update) {
	start := len(p.out)
	p.out = pipe.Begin(p.out)
	p.update(p.node.Env.Manifest(), update, mailbox.Clock(p.node.Env.Now()))
	pipe.Finish(p.out[start:])
}

// flush reports whether the socket has taken all of out.
func (p *loopPipe) flush() bool {
	n, err := p.socket.Offer(p.out[p.written:])
	p.written += n
	if p.written < len(p.out) && err == nil {
		return false
	}
	// What the agent wrote before it hung up is still to be read, so an error ends nothing here.
	p.out, p.written, p.refusals = p.out[:0], 0, 0
	if cap(p.out) > 2*pipe.KeptBytes {
		p.out = nil
	}
	return true
}

// sayLast ends the exchange. What the agent still writes is then read and dropped.
func (p *loopPipe) sayLast(reason error) {
	if p.over {
		return
	}
	p.port.Close()
	p.letGo()
	p.over, p.busyUntil, p.pending, p.unread, p.out = true, 0, nil, nil, pipe.AppendEnd(p.out, reason)
	p.again.By(0)
	p.linger = p.node.Env.After(pipeLinger, p.close)
}

func (p *loopPipe) close() {
	if p.linger != nil {
		p.linger.Stop()
	}
	p.port.Close()
	p.socket.Close()
	p.letGo()
	p.over, p.closed, p.unread, p.out, p.linger = true, true, nil, nil, nil
}
