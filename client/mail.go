package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/quarantine-mesh/qmesh/internal/daemon/pipe"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

const (
	// longestLinger is how long sends and confirms wait to share one write, after one that held busyItems. A host's work goes by batches.
	longestLinger, busyItems = 40 * time.Millisecond, 4
	// closeWait is how long Close gives the host to take the last confirms.
	closeWait = 2 * time.Second
)

// MailOptions says what an agent wants from its mail. The zero value only sends, and hears nothing back.
type MailOptions struct {
	// Receive makes this Mail the agent's receiver. An agent has one: an earlier one is ended.
	Receive bool
	// Cursor is what Mail.Cursor returned before the agent last stopped. With it, no message
	// comes twice even if the host has lost its disk meanwhile.
	Cursor []byte
	// OnReceipt is called, one call at a time, as messages change state. Each message gets exactly
	// one final receipt, unless the Mail ends first. It may call Send, and must not block for long.
	OnReceipt func(Receipt)
	// Prompt is for a sender that waits for MessageQueued or MessageAcknowledged. Without it, a busy host
	// lets up to 1.5 s pass before it writes a message, since most are consumed by then.
	Prompt bool
}

// Mail is an agent's messaging session. It numbers messages, keeps each until it is consumed or
// undeliverable, and sends them again when the host restarts, with or without its disk. Its
// methods may be called from any goroutine.
type Mail struct {
	conn       *Conn
	credential string
	options    MailOptions
	life       context.Context
	end        context.CancelCauseFunc
	closing    chan struct{}
	close      func()
	stopped    chan struct{}
	arrived    chan struct{}

	// reporting keeps calls of OnReceipt in order. It is taken before mu.
	reporting sync.Mutex
	// muted says that Close has returned, so that no further call may begin.
	muted atomic.Bool

	mu       sync.Mutex
	out      outbox
	in       inbox
	clock    hostClock
	greeting hostClock // a reading of the host's, as of when it was asked for
	write    *time.Timer
	writeDue time.Time // zero while write is not running
	rested   time.Time // before this, new work waits for company
	// The host has asked for out.pause between writes, and so for none before slowedUntil.
	slowedUntil time.Time
	expire      *time.Timer
	// expireDue is zero while expire is not running.
	expireDue time.Time
}

// Mail starts a messaging session, which lasts until Close. The host need not be running yet.
func (a *Agent) Mail(options MailOptions) (*Mail, error) {
	in, err := newInbox(options.Cursor)
	if err != nil {
		return nil, err
	}
	var session [8]byte
	_, _ = rand.Read(session[:]) // never fails
	m := &Mail{
		conn:       a.conn,
		credential: a.credential,
		options:    options,
		closing:    make(chan struct{}),
		stopped:    make(chan struct{}),
		arrived:    make(chan struct{}, 1),
		out:        outbox{session: binary.BigEndian.Uint64(session[:]) | 1, prompt: options.Prompt, streams: map[string]*outStream{}},
		in:         in,
		rested:     steadyNow(),
		write:      time.NewTimer(time.Hour),
		expire:     time.NewTimer(time.Hour),
	}
	m.close = sync.OnceFunc(func() { close(m.closing) })
	m.life, m.end = context.WithCancelCause(a.conn.life)
	go func() {
		var watcher sync.WaitGroup
		watcher.Go(m.watchExpiry)
		m.stayConnected()
		watcher.Wait()
		close(m.stopped)
	}()
	return m, nil
}

// Session returns the number under which receivers see this Mail's messages.
func (m *Mail) Session() uint64 { return m.out.session }

// Done is closed when the Mail has ended: by Close, by a refused credential or cursor, or by a newer receiver.
func (m *Mail) Done() <-chan struct{} { return m.life.Done() }

// Err returns why the Mail has ended, or nil.
func (m *Mail) Err() error {
	err := context.Cause(m.life)
	if errors.Is(err, context.Canceled) {
		return ErrClosed
	}
	return err
}

// Flush writes waiting sends and confirms now. It is never needed: they wait for 40 ms at most,
// and only when the agent is busy. A host that is short of processor time can make them wait 500 ms, even so.
func (m *Mail) Flush() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.writeBy(steadyNow())
}

// Close hands the last sends and confirms to the host, if it can be reached, and ends the Mail.
// Messages that are queued stay on their way, though nobody gets their receipts. From within OnReceipt it takes about 2 s.
func (m *Mail) Close() {
	m.close()
	giveUp := time.AfterFunc(closeWait, func() { m.end(ErrClosed) })
	defer giveUp.Stop()
	select {
	case <-m.stopped:
	case <-time.After(closeWait + retryPause): // OnReceipt has not returned, and may be the caller.
		m.muted.Store(true)
	}
}

// writeBy makes sure that the next write starts no later than due, unless the host has asked for a pause. The caller holds mu.
func (m *Mail) writeBy(due time.Time) {
	if due.Before(m.slowedUntil) {
		due = m.slowedUntil
	}
	if m.writeDue.IsZero() || due.Before(m.writeDue) {
		m.writeDue = due
		m.write.Reset(due.Sub(steadyNow()))
	}
}

func (m *Mail) stayConnected() {
	m.end(m.conn.retry(m.life, func() error {
		err := m.exchange()
		select {
		case <-m.closing:
			return ErrClosed
		default:
			return err
		}
	}))
}

// exchange runs one stream to the host until it breaks.
func (m *Mail) exchange() error {
	ctx, cancel := context.WithCancel(m.life)
	var writer sync.WaitGroup
	defer func() {
		cancel()
		writer.Wait()
	}()
	stream, err := m.conn.openMailPipe(ctx, m.credential)
	if err != nil {
		return err
	}
	m.mu.Lock()
	hello := &qmeshv1.ExchangeRequest{Receive: m.options.Receive, Confirm: m.in.cursor(), Ticket: m.in.ticket, Held: m.in.held()}
	m.mu.Unlock()
	asked := steadyNow()
	_ = stream.Send(hello) // Receive reports the cause of a failure.

	for listening := false; ; listening = true {
		update := new(qmeshv1.ExchangeResponse)
		if err := stream.Receive(update); err != nil {
			if connect.IsWireError(err) && !errors.As(err, new(pipe.Passing)) {
				return err
			}
			return connect.NewError(connect.CodeUnavailable, err)
		}
		if !listening {
			// Waiting for the host's answer keeps "never arrived" true of what is sent while it is down.
			m.mu.Lock()
			m.out.rewind()
			m.in.ticket, m.in.agent = update.GetTicket(), cmp.Or(update.GetAgent(), m.in.agent)
			m.clock, m.greeting = hostClock{update.GetClockMs(), steadyNow()}, hostClock{update.GetClockMs(), asked}
			m.writeBy(steadyNow())
			m.mu.Unlock()
			m.mendClock(ctx, steadyNow().Sub(asked))
			writer.Go(func() { m.writeAll(ctx, stream) })
			if m.options.Receive {
				writer.Go(func() { m.followClock(ctx) })
			}
		}
		m.update(func() {
			m.clock.hear(update.GetClockMs(), steadyNow())
			m.out.pause = time.Duration(update.GetPauseMs()) * time.Millisecond
			m.out.apply(update.GetReceipts(), steadyNow())
			if !m.out.retryAt.IsZero() {
				m.writeBy(m.out.retryAt)
			}
			if m.in.accept(update, m.expiryOf) {
				signal(m.arrived)
			}
		})
	}
}

func (m *Mail) writeAll(ctx context.Context, stream *pipe.Pipe) {
	defer func() { _ = stream.End(nil) }()
	for closing := false; !closing; {
		select {
		case <-m.write.C:
		case <-m.closing:
			closing = true
		case <-ctx.Done():
			return
		}
		for more := true; more; {
			var request *qmeshv1.ExchangeRequest
			request, more = m.nextRequest()
			if request != nil && stream.Send(request) != nil {
				return
			}
		}
	}
}

// nextRequest returns what is due, or nil, and whether more is due than one request can hold.
func (m *Mail) nextRequest() (*qmeshv1.ExchangeRequest, bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	now := steadyNow()
	confirm, items := m.in.takeConfirms()
	batches, more := m.out.takeBatches(now)
	for _, batch := range batches {
		items += len(batch.GetPayloads())
		batch.WrittenMs = m.clock.date(m.greeting, now)
	}
	m.writeDue = time.Time{}
	if !m.out.retryAt.IsZero() {
		m.writeBy(m.out.retryAt)
	}
	if len(confirm) == 0 && len(batches) == 0 {
		return nil, false
	}
	m.rested, m.slowedUntil = now.Add(longestLinger*time.Duration(min(max(items, 1), busyItems))/busyItems), now.Add(m.out.pause)
	return &qmeshv1.ExchangeRequest{Confirm: confirm, Batches: batches}, more
}

// writeSoon schedules a write for new work. The caller holds mu.
func (m *Mail) writeSoon() {
	m.writeBy(m.rested)
}

// watchExpiry gives up on messages for a host that cannot: one that is down, or has forgotten them.
func (m *Mail) watchExpiry() {
	for {
		select {
		case <-m.expire.C:
		case <-m.life.Done():
			return
		}
		m.update(func() {
			m.expireDue = time.Time{}
			if next := m.out.expire(steadyNow()); !next.IsZero() {
				m.expireBy(next)
			}
		})
	}
}

func (m *Mail) expireBy(due time.Time) {
	if m.expireDue.IsZero() || due.Before(m.expireDue) {
		m.expireDue = due
		m.expire.Reset(due.Sub(steadyNow()))
	}
}

// update makes a change under the lock, and then reports the receipts that it led to.
func (m *Mail) update(change func()) {
	m.reporting.Lock()
	defer m.reporting.Unlock()
	m.mu.Lock()
	change()
	receipts := m.out.receipts
	m.out.receipts = receipts[:0] // Only update adds to them, so the space is free again by then.
	m.mu.Unlock()
	for _, r := range receipts {
		if m.options.OnReceipt != nil && !m.muted.Load() {
			m.options.OnReceipt(r)
		}
	}
}

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
