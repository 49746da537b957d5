package dispatch

import (
	"bytes"
	"context"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/format/report"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

const (
	// retakeAfter is how long another receiver may keep a dispatcher's messages from its desks.
	retakeAfter = 500 * time.Millisecond
	// Reports are kept for keptFor, up to mostKept bytes, since a command may begin to watch just after the answers to its order.
	keptFor, mostKept = 5 * time.Second, 8 << 20
)

// reader is the receiver of one dispatcher's messages. An agent has only one, so it shares the reports with any program that wants them.
type reader struct {
	dispatcher *client.Agent
	posts      []*post

	mu sync.Mutex
	// recent has size bytes, and follows as many reports as dropped says. grown is closed when the next comes.
	recent        []arrival
	size, dropped int
	grown         chan struct{}
}

type arrival struct {
	at time.Time
	*qmeshv1.ReportsResponse
}

func (r *reader) run(ctx context.Context) error {
	for {
		if err := r.collect(ctx); connect.CodeOf(err) != connect.CodeAborted {
			return err
		}
		pause(ctx, retakeAfter)
	}
}

// collect confirms only reports, so the sender of any other message is told that nobody has consumed it.
func (r *reader) collect(ctx context.Context) error {
	mail, err := r.dispatcher.Mail(client.MailOptions{Receive: true})
	if err != nil {
		return err
	}
	defer mail.Close()
	r.setDeaf(false)
	defer r.setDeaf(true)
	for {
		messages, err := mail.Receive(ctx)
		if err != nil {
			return err
		}
		for _, m := range messages {
			state, err := report.Decode(m.Payload)
			if err == nil {
				r.share(m, state)
			}
			if err == nil || m.Gap > 0 {
				mail.Confirm(m)
			}
		}
	}
}

func (r *reader) setDeaf(deaf bool) {
	for _, p := range r.posts {
		p.deaf.Store(deaf)
	}
}

func (r *reader) share(m client.Message, state *report.Report) {
	for _, p := range r.posts {
		p.reported(m.From, state)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.recent = append(r.recent, arrival{time.Now(), &qmeshv1.ReportsResponse{From: m.From, Report: bytes.Clone(m.Payload)}})
	for r.size += len(m.Payload); len(r.recent) > 1 && (r.size > mostKept || time.Since(r.recent[0].at) > keptFor); r.dropped++ {
		r.size, r.recent = r.size-len(r.recent[0].GetReport()), r.recent[1:]
	}
	close(r.grown)
	r.grown = make(chan struct{})
}

// watch hands on the recent reports and each later one, until ctx ends or the room closes. A slow watcher misses some.
func (r *reader) watch(ctx context.Context, closed <-chan struct{}, send func(*qmeshv1.ReportsResponse) error) error {
	for next := 0; ; {
		r.mu.Lock()
		due, grown := r.recent[max(0, next-r.dropped):], r.grown
		next = r.dropped + len(r.recent)
		r.mu.Unlock()
		for _, a := range due {
			if err := send(a.ReportsResponse); err != nil {
				return err
			}
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-closed:
			return nil
		case <-grown:
		}
	}
}
