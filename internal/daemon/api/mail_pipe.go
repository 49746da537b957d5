package api

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"net/http"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/quarantine-mesh/qmesh/internal/daemon/pipe"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

// pipeLinger is how long an agent has to read a pipe's last frame. Closing on its unread writes would reset the
// connection, and it would never learn why it was ended.
const pipeLinger = 10 * time.Second

// mailPipe is an exchangeStream on a pipe under TLS, whose writes must be able to block.
type mailPipe struct {
	*pipe.Pipe
	// reading is held by whoever reads the connection, and guards over.
	reading sync.Mutex
	over    bool
}

func (p *mailPipe) Send(response *qmeshv1.ExchangeResponse) error { return p.Pipe.Send(response) }

func (p *mailPipe) Receive() (*qmeshv1.ExchangeRequest, error) {
	p.reading.Lock()
	defer p.reading.Unlock()
	if p.over {
		return nil, errGone
	}
	request := new(qmeshv1.ExchangeRequest)
	return request, p.Pipe.Receive(request)
}

// servePipe is Exchange on a connection that has left HTTP.
func (s mailService) servePipe(w http.ResponseWriter, r *http.Request) {
	if r.ProtoMajor != 1 || !strings.EqualFold(r.Header.Get("Upgrade"), pipe.Protocol) {
		_ = connect.NewErrorWriter().Write(w, r, refuse(connect.CodeInvalidArgument, "this needs HTTP/1.1 and \"Upgrade: %s\"", pipe.Protocol))
		return
	}
	open := s.exchanges.add(callOf(r.Context()))
	defer s.exchanges.remove(open)
	// Only a Unix socket tells a caller that has gone from one that has just shut its side: there the first write fails.
	if open.conn.LocalAddr().Network() == "tcp" && open.abandoned() {
		_ = connect.NewErrorWriter().Write(w, r, errGone)
		return
	}
	conn, buffered, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return
	}
	hangUp := func() { _ = conn.Close() }
	defer hangUp()
	defer context.AfterFunc(r.Context(), hangUp)()
	if _, err := io.WriteString(conn, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: "+pipe.Protocol+"\r\n\r\n"); err != nil {
		return
	}
	early, _ := buffered.Peek(buffered.Reader.Buffered()) // Those bytes are there.
	if !open.conn.remote {
		s.serveOnLoop(r.Context(), open, early)
		return
	}
	frames := &meteredBody{
		ReadCloser: io.NopCloser(bufio.NewReader(io.MultiReader(bytes.NewReader(early), conn))),
		ctx:        r.Context(), share: callerOf(r.Context()).share, method: methodAt(pipe.MailPath), limit: maxCursorRequest, enveloped: true,
	}
	defer frames.finish()
	stream := &mailPipe{Pipe: pipe.New(frames, conn, maxCursorRequest)}
	reason := s.exchange(r.Context(), open, stream)
	if conn.SetDeadline(time.Now().Add(pipeLinger)) != nil || stream.End(reason) != nil {
		return
	}
	stream.reading.Lock()
	defer stream.reading.Unlock()
	stream.over = true
	_, _ = io.Copy(io.Discard, conn)
}
