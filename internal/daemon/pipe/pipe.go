// Package pipe carries a stream of protobuf messages each way on a connection of its own. A message
// costs one write and one read. HTTP/2 hands each through three goroutines, and adds frames of its own.
package pipe

import (
	"bufio"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
)

// A GET of MailPath that asks for an upgrade to Protocol opens a pipe for MailService.Exchange.
const (
	MailPath = "/mail/exchange"
	Protocol = "qmesh-pipe/1"
)

// A frame is its kind, the size of the rest in four bytes, and the rest.
const (
	kindMessage = 0
	// kindEnd is the last frame. It is empty, or holds an error as JSON.
	kindEnd = 2
	// HeaderSize counts the kind and the size.
	HeaderSize = 5
)

const (
	readAhead = 16 << 10
	// KeptBytes is the largest buffer that outlives its frame.
	KeptBytes = 64 << 10
)

// Pipe is one end. One goroutine may send while another receives.
type Pipe struct {
	reader  *bufio.Reader
	writer  io.Writer
	limit   int
	in, out []byte
}

// New returns a pipe that takes messages of up to limit bytes.
func New(r io.Reader, w io.Writer, limit int) *Pipe {
	return &Pipe{reader: bufio.NewReaderSize(r, readAhead), writer: w, limit: limit}
}

// Send writes a message.
func (p *Pipe) Send(message proto.Message) error {
	frame, err := proto.MarshalOptions{}.MarshalAppend(Begin(p.out[:0]), message)
	if err != nil {
		return err
	}
	Finish(frame)
	return p.write(frame)
}

// End says that nothing more follows, and why unless the reason is nil.
func (p *Pipe) End(reason error) error { return p.write(AppendEnd(p.out[:0], reason)) }

func (p *Pipe) write(frame []byte) error {
	if cap(frame) <= KeptBytes {
		p.out = frame
	}
	_, err := p.writer.Write(frame)
	return err
}

// Begin appends the header of a message. Finish completes it.
func Begin(out []byte) []byte { return append(out, kindMessage, 0, 0, 0, 0) }

// Finish writes a frame's size into its header.
func Finish(frame []byte) { binary.BigEndian.PutUint32(frame[1:], uint32(len(frame)-HeaderSize)) }

// AppendEnd appends the frame that End sends.
func AppendEnd(out []byte, reason error) []byte {
	var text []byte
	if reason != nil {
		f := failure{Code: connect.CodeOf(reason), Message: reason.Error()}
		if coded := new(connect.Error); errors.As(reason, &coded) {
			f.Message = coded.Message()
		}
		f.Passing = errors.As(reason, new(Passing))
		text, _ = json.Marshal(f) // Any code and any string can be written.
	}
	return append(binary.BigEndian.AppendUint32(append(out, kindEnd), uint32(len(text))), text...)
}

// Size returns how many bytes follow a frame's header, or why the frame is refused.
func Size(header []byte, limit int) (int, error) {
	kind, size := header[0], binary.BigEndian.Uint32(header[1:])
	if kind != kindMessage && kind != kindEnd {
		return 0, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("a frame has the unknown kind %d", kind))
	}
	if int64(size) > int64(limit) {
		return 0, connect.NewError(connect.CodeResourceExhausted, fmt.Errorf("a frame has %d bytes, and the limit is %d", size, limit))
	}
	return int(size), nil
}

// Ending returns nil for a message. For the other end's last frame it returns the reason as a wire error, or io.EOF if there was none.
func Ending(kind byte, body []byte) error {
	switch {
	case kind != kindEnd:
		return nil
	case len(body) == 0:
		return io.EOF
	}
	return Refusal(body)
}

// Receive reads the next message, or returns as Ending does. A connection that ends otherwise never gives io.EOF.
func (p *Pipe) Receive(message proto.Message) error {
	header, err := p.read(HeaderSize)
	if err != nil {
		return err
	}
	kind := header[0]
	size, err := Size(header, p.limit)
	if err != nil {
		return err
	}
	body, err := p.read(size)
	if err != nil {
		return err
	}
	if err := Ending(kind, body); err != nil {
		return err
	}
	if err := proto.Unmarshal(body, message); err != nil {
		return connect.NewError(connect.CodeInvalidArgument, err)
	}
	return nil
}

// read returns bytes that last until the next call.
func (p *Pipe) read(size int) ([]byte, error) {
	data := p.in
	if cap(data) < size {
		data = make([]byte, size, max(size, min(2*size, KeptBytes)))
		if size <= KeptBytes {
			p.in = data
		}
	}
	_, err := io.ReadFull(p.reader, data[:size])
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	return data[:size], err
}

// failure is an error in the form that the API's plain calls give it.
type failure struct {
	Code    connect.Code `json:"code"`
	Message string       `json:"message"`
	Passing bool         `json:"passing,omitempty"`
}

// Passing is a refusal for room that other calls hold. The same request may succeed on another pipe.
type Passing struct{ Err error }

func (p Passing) Error() string { return p.Err.Error() }

// Refusal reads the other end's error from JSON.
func Refusal(text []byte) error {
	var f failure
	if err := json.Unmarshal(text, &f); err != nil || f.Code == 0 {
		return connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("the other end gave an error that cannot be read: %.100q", text))
	}
	if f.Passing {
		return connect.NewWireError(f.Code, Passing{errors.New(f.Message)})
	}
	return connect.NewWireError(f.Code, errors.New(f.Message))
}
