package mqtt

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"sync"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
)

const (
	keepAliveSeconds = 5
	// firstRefusal is the least of the reason codes that mean no.
	firstRefusal = 0x80
	// maxUnanswered is how many messages may await the broker's answer, unless it allows fewer.
	maxUnanswered = 1000
	// maxPings is how many may be unanswered, beside one for each command. A new connection then leaves the backlog behind.
	maxPings = 60
)

var errSilent = errors.New("the broker does not answer")

// session is one connection to a broker. It uses the library's packets and not its client,
// which reads a packet of any size, and panics in goroutines of its own on an answer that it does not expect.
type session struct {
	life    context.Context
	stop    context.CancelCauseFunc
	closing sync.Once
	// conn is socket, or TLS over it.
	socket, conn net.Conn
	incoming     *bufio.Reader
	id           string
	timeout      time.Duration

	// These are the broker's limits. unanswered has room for the messages that it takes at once.
	qos        byte
	maxBytes   uint32
	pingEvery  time.Duration
	unanswered chan struct{}

	// numbering is held from a request's number until it has left, so that the answers come in the order of the numbers.
	numbering chan struct{}

	mu      sync.Mutex
	lastID  uint16
	waiting map[uint16]request
	// asked counts the requests, and last is the newest answer to one.
	asked uint64
	last  answered
	// pings holds when each of those left that the broker has yet to answer.
	pings chan time.Time
}

// request is the nth packet that asks for an answer.
type request struct {
	nth     uint64
	sent    time.Time
	answers chan packets.Packet
}

// answered is a request, and when its answer came.
type answered struct {
	request
	at time.Time
}

// open connects and logs in. The session ends with ctx.
func (a access) open(ctx context.Context, dial field.Dialer, id string) (*session, error) {
	socket, err := dial(ctx, a.address, a.timeout)
	if err != nil {
		return nil, err
	}
	s := &session{socket: socket, conn: socket, id: id, timeout: a.timeout, waiting: map[uint16]request{}, numbering: make(chan struct{}, 1)}
	s.pings = make(chan time.Time, maxPings+maxUnanswered)
	s.life, s.stop = context.WithCancelCause(ctx)
	context.AfterFunc(s.life, func() { s.end(nil) })
	if a.tls != nil {
		secure := tls.Client(socket, a.tls)
		s.conn, err = secure, cmp.Or(socket.SetDeadline(time.Now().Add(s.timeout)), secure.Handshake())
	}
	s.incoming = bufio.NewReader(s.conn)
	if err == nil {
		err = s.logIn(a)
	}
	if err != nil {
		s.end(err)
		return nil, err
	}
	return s, nil
}

func (s *session) logIn(a access) error {
	var packet *packets.ControlPacket
	err := s.send(&packets.Connect{
		ProtocolName: "MQTT", ProtocolVersion: 5, ClientID: s.id, CleanStart: true, KeepAlive: keepAliveSeconds,
		Username: a.username, UsernameFlag: a.username != "", Password: a.password, PasswordFlag: a.password != nil,
		Properties: &packets.Properties{MaximumPacketSize: new(uint32(maxPacketBytes))},
	})
	if err == nil {
		packet, err = s.next(s.timeout)
	}
	if err != nil {
		return fmt.Errorf("it does not answer, and may lack MQTT 5 or want a certificate: %w", err)
	}
	answer, ok := packet.Content.(*packets.Connack)
	switch {
	case !ok:
		return fmt.Errorf("it answers a login with %s", packet.PacketType())
	case answer.ReasonCode >= firstRefusal:
		return fmt.Errorf("it refuses the login with code %#x: %s", answer.ReasonCode, answer.Reason())
	}
	limits := answer.Properties
	s.qos = within(limits.MaximumQOS, atMostOnce, atLeastOnce)
	s.maxBytes = within(limits.MaximumPacketSize, 1, math.MaxUint32)
	s.unanswered = make(chan struct{}, within(limits.ReceiveMaximum, 1, maxUnanswered))
	s.pingEvery = time.Duration(cmp.Or(within(limits.ServerKeepAlive, 0, keepAliveSeconds), keepAliveSeconds)) * time.Second / 2
	return nil
}

// within returns a limit that the broker has set, held to a range. With none it is the top of the range.
func within[T cmp.Ordered](limit *T, least, most T) T {
	if limit == nil {
		return most
	}
	return min(max(*limit, least), most)
}

// end drops the connection, with all that it has not delivered. The first cause stands.
func (s *session) end(cause error) {
	s.stop(cause)
	// A second Close would return while the first has yet to reset the connection.
	s.closing.Do(func() { _ = s.socket.Close() })
}

func (s *session) next(limit time.Duration) (*packets.ControlPacket, error) {
	if err := s.conn.SetReadDeadline(time.Now().Add(limit)); err != nil {
		return nil, err
	}
	return readPacket(s.incoming)
}

// listen passes on each message, or why it was not read, before it looks at the next packet. It returns why it has stopped.
func (s *session) listen(receive func(message *packets.Publish, unread error), ponged func(pinged time.Time)) error {
	for {
		packet, err := s.next(2*s.pingEvery + s.timeout)
		if packet == nil {
			return fmt.Errorf("the connection has ended: %w", err)
		}
		switch content := packet.Content.(type) {
		case *packets.Publish:
			receive(content, err)
			if content.QoS == atLeastOnce { // That is more than was asked for. Such a broker sends few more until it is answered.
				_ = s.send(&packets.Puback{PacketID: content.PacketID}) // A failure ends the session.
			}
		case *packets.Puback, *packets.Suback, *packets.Unsuback:
			s.mu.Lock()
			r := s.waiting[packet.PacketID()]
			select {
			case r.answers <- content:
				s.last = answered{r, time.Now()}
			default: // Nobody waits for it.
			}
			s.mu.Unlock()
		case *packets.Pingresp:
			if len(s.pings) > 0 {
				ponged(<-s.pings)
			}
		case *packets.Disconnect:
			return fmt.Errorf("it has hung up with code %#x: %s", content.ReasonCode, content.Reason())
		default:
			return fmt.Errorf("it sends %s, which was not asked for", packet.PacketType())
		}
	}
}

// keepAlive has the broker say something often enough for listen to tell when it is gone.
func (s *session) keepAlive(atLeastEvery time.Duration) (err error) {
	for err == nil && field.Sleep(s.life, min(s.pingEvery, atLeastEvery)) {
		if len(s.pings) >= maxPings+len(s.unanswered) {
			return errSilent
		}
		err = s.ping()
	}
	return err
}

func (s *session) ping() error {
	select {
	case s.pings <- time.Now():
		return s.send(&packets.Pingreq{})
	default:
		return errSilent
	}
}

// fits returns an error if the broker would hang up for the size of a message.
func (s *session) fits(message packets.Packet) error {
	size, err := message.WriteTo(io.Discard)
	if err == nil && size > int64(s.maxBytes) {
		return fmt.Errorf("the message has %d bytes, and the broker takes %d", size, s.maxBytes)
	}
	return err
}

// send writes a packet in one piece, so it is for any goroutine. A failure ends the session.
func (s *session) send(packet packets.Packet) error {
	var whole bytes.Buffer
	_, err := packet.WriteTo(&whole)
	if err = cmp.Or(err, s.conn.SetWriteDeadline(time.Now().Add(s.timeout))); err == nil {
		_, err = whole.WriteTo(s.conn)
	}
	if err != nil {
		s.end(err)
		return context.Cause(s.life)
	}
	return nil
}

type question interface {
	packets.Packet
	SetIdentifier(uint16)
}

// ask sends a packet, and returns the broker's answer. After an error, either ctx or the session has ended.
func ask[Answer packets.Packet](ctx context.Context, s *session, q question) (none Answer, err error) {
	s.numbering <- struct{}{}
	s.mu.Lock()
	for s.lastID++; s.lastID == 0 || s.waiting[s.lastID].answers != nil; {
		s.lastID++
	}
	s.asked++
	id, r := s.lastID, request{s.asked, time.Now(), make(chan packets.Packet, 1)}
	s.waiting[id] = r
	s.mu.Unlock()
	defer func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.waiting, id)
	}()
	q.SetIdentifier(id)
	err = s.send(q)
	if <-s.numbering; err != nil {
		return none, err
	}
	packet, err := s.await(ctx, r)
	if err != nil {
		return none, err
	}
	answer, ok := packet.(Answer)
	if !ok {
		s.end(errors.New("the broker's answer is of the wrong kind"))
		return none, context.Cause(s.life)
	}
	return answer, nil
}

// await ends the session if no answer comes in time. It counts that in ticks, since a pause of this process is no silence of the broker.
// Nor is the time that a thin line takes for the answers to earlier requests.
func (s *session) await(ctx context.Context, r request) (packets.Packet, error) {
	const ticks = 10
	answers, reached := r.answers, s.lastAnswer().nth
	for left := ticks; left > 0; left-- {
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case packet := <-answers:
			return packet, nil
		case <-s.life.Done():
			if len(answers) > 0 { // It came just before the end.
				return <-answers, nil
			}
			return nil, context.Cause(s.life)
		case <-time.After(s.timeout / ticks):
			if nth := s.lastAnswer().nth; reached < nth && nth < r.nth {
				reached, left = nth, ticks+1
			}
		}
	}
	s.end(errSilent)
	return nil, context.Cause(s.life)
}

func (s *session) lastAnswer() answered {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.last
}

// probe has the broker answer something. One that has stalled would find a command in its socket
// when it wakes, even after a reset, and count its life from then.
func (s *session) probe(ctx context.Context) error {
	_, err := ask[*packets.Unsuback](ctx, s, &packets.Unsubscribe{Topics: []string{s.id}})
	return err
}
