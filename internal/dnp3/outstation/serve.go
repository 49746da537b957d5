package outstation

import (
	"bufio"
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/dnp3"
	"github.com/quarantine-mesh/qmesh/internal/dnp3/link"
)

const (
	// maxConnections leaves each master room to call again while its old connection is still open.
	maxConnections = 4 * MaxMasters
	// A connection is asked for its link status after quietLimit, and closed after as long again. A caller has as long to name itself.
	quietLimit = time.Minute
	// complainEvery keeps a caller from filling the log.
	complainEvery = 10 * time.Second
)

// Serve answers callers until ctx ends or the listener fails, and closes the listener. For TLS, pass one from tls.NewListener.
func (o *Outstation) Serve(ctx context.Context, listener net.Listener) error {
	life, end := context.WithCancel(ctx)
	var callers sync.WaitGroup
	defer callers.Wait()
	defer end()
	defer closeWith(life, listener.Close)()
	places := make(chan struct{}, maxConnections)
	for {
		conn, err := listener.Accept()
		if err != nil {
			if ctx.Err() != nil {
				err = nil
			}
			return err
		}
		if len(o.mastersAt(conn)) == 0 || len(places) == cap(places) {
			o.complain("a DNP3 caller was turned away", "from", conn.RemoteAddr().String(), "listed", len(o.mastersAt(conn)) > 0, "connections", len(places))
			_ = conn.Close() // It is new.
			continue
		}
		places <- struct{}{}
		callers.Go(func() {
			o.ServeConn(life, conn)
			<-places
		})
	}
}

// closeWith closes something when ctx ends, or when the result is called.
func closeWith(ctx context.Context, closeIt func() error) (now func()) {
	stop := context.AfterFunc(ctx, func() { _ = closeIt() })
	return func() {
		stop()
		_ = closeIt() // It may be closed already.
	}
}

// ServeConn answers on one connection until that or ctx ends, and closes it.
func (o *Outstation) ServeConn(ctx context.Context, conn net.Conn) {
	defer closeWith(ctx, conn.Close)()
	c := &caller{session: session{Outstation: o}, conn: conn, opened: time.Now(), wire: bufio.NewReader(conn)}
	for err := c.extend(); err == nil; {
		err = c.serveFrame()
	}
}

// mastersAt returns those that may be at the other end of a connection.
func (o *Outstation) mastersAt(conn net.Conn) []*reader {
	from, _ := netip.ParseAddrPort(conn.RemoteAddr().String()) // No network contains the zero address.
	return slices.DeleteFunc(slices.Clone(o.masters), func(m *reader) bool { return !m.callsFrom(from.Addr().Unmap().WithZone("")) })
}

// caller is one connection. Its session has no master until a frame has named one.
type caller struct {
	session
	conn    net.Conn
	opened  time.Time
	wire    *bufio.Reader
	station link.Station
	// probed is set while a request for the link's status is unanswered.
	probed bool
}

func (c *caller) extend() error { return c.conn.SetDeadline(time.Now().Add(quietLimit)) }

func (c *caller) serveFrame() error {
	frame, err := link.ReadFrame(c.wire)
	var failure net.Error
	switch quiet := errors.As(err, &failure) && failure.Timeout(); {
	case errors.Is(err, link.ErrBadFrame):
		c.dropped(err)
		return nil
	case quiet && c.master != nil && !c.probed:
		c.probed = true
		return c.reply(c.station.AskStatus())
	case err != nil:
		return err
	case !c.takes(frame):
		c.complain("a DNP3 frame has link addresses that are not listed", "from", c.conn.RemoteAddr().String(), "master", frame.From, "outstation", frame.To)
		return nil
	}
	c.probed = false
	fragment, reply, err := c.station.Receive(frame)
	if fragment != nil {
		var request dnp3.Fragment
		if request, err = dnp3.ParseFragment(fragment); err == nil {
			reply = append(reply, c.station.Send(c.answer(request))...)
		}
	}
	if err != nil {
		c.dropped(err)
	}
	return c.reply(reply)
}

func (c *caller) reply(wire []byte) error {
	err := c.extend()
	if err == nil && len(wire) > 0 {
		_, err = c.conn.Write(wire)
	}
	return err
}

// takes reports whether a frame is from this connection's master.
func (c *caller) takes(frame link.Frame) bool {
	if c.master != nil {
		return c.station.Takes(frame)
	}
	for _, m := range c.mastersAt(c.conn) {
		if c.station = (link.Station{Local: c.config.Address, Remote: m.Address}); c.station.Takes(frame) {
			return c.become(m)
		}
	}
	return false
}

// become makes this a master's one connection, unless that has a newer one. The older of the two is closed.
func (c *caller) become(m *reader) bool {
	c.mu.Lock()
	older := m.caller
	if older != nil && older.opened.After(c.opened) {
		older = c
	} else {
		c.master, m.caller = m, c
	}
	c.mu.Unlock()
	if older != nil {
		_ = older.conn.Close() // It may be closed already.
	}
	return older != c
}

func (c *caller) dropped(err error) {
	c.complain("a DNP3 frame was dropped", "from", c.conn.RemoteAddr().String(), "error", err)
}

func (o *Outstation) complain(message string, details ...any) {
	o.mu.Lock()
	due := time.Since(o.complained[message]) >= complainEvery
	if due {
		o.complained[message] = time.Now()
	}
	o.mu.Unlock()
	if due {
		o.config.Log.Warn(message, details...)
	}
}
