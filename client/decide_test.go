package client_test

import (
	"context"
	"errors"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/quarantine-mesh/qmesh/client"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
	"github.com/quarantine-mesh/qmesh/proto/qmesh/v1/qmeshv1connect"
)

// answer is what a scripted host does with one proposal.
type answer struct {
	// slot is where it opens. With 0 the host crashes instead of answering.
	slot    uint64
	results []*client.Result
}

// scriptedHost answers the n-th proposal by the n-th line of its script, and crashes on any vote.
type scriptedHost struct {
	qmeshv1connect.UnimplementedAgentServiceHandler
	script           []answer
	proposals, votes atomic.Int32
	results          chan *client.Result
}

func (h *scriptedHost) Session(_ context.Context, stream *connect.BidiStream[qmeshv1.Calls, qmeshv1.Replies]) error {
	var follow uint64
	for replies := []*qmeshv1.Reply{}; stream.Send(&qmeshv1.Replies{Replies: replies}) == nil; {
		batch, err := stream.Receive()
		if err != nil {
			return err
		}
		replies = nil
		for _, call := range batch.GetCalls() {
			switch {
			case call.GetVote() != nil:
				h.votes.Add(1)
				return errors.New("crash")
			case call.GetFollow() != nil:
				follow = call.GetId()
			case call.GetPropose() != nil:
				line := h.script[min(int(h.proposals.Add(1)), len(h.script))-1]
				for _, result := range line.results {
					if result.GetMotion().GetOpened() == nil {
						result.Motion.Opened = timestamppb.Now()
					}
					h.results <- result
				}
				if line.slot == 0 {
					return errors.New("crash")
				}
				replies = append(replies, &qmeshv1.Reply{Id: call.GetId(), Response: &qmeshv1.Reply_Propose{Propose: &client.Opening{Slot: line.slot}}})
			}
		}
		if events := (&client.Events{}); follow != 0 {
			for len(h.results) > 0 {
				events.Results = append(events.Results, <-h.results)
			}
			replies = append(replies, &qmeshv1.Reply{Id: follow, Response: &qmeshv1.Reply_Events{Events: events}})
		}
	}
	return nil
}

func startScripted(t *testing.T, script ...answer) (*scriptedHost, *client.Agent) {
	dir, err := os.MkdirTemp("", "qmesh") // t.TempDir is too long for a socket's path.
	if err != nil {
		t.Fatal(err)
	}
	listener, err := net.Listen("unix", filepath.Join(dir, "api.sock"))
	if err != nil {
		t.Fatal(err)
	}
	host := &scriptedHost{script: script, results: make(chan *client.Result, 16)}
	_, handler := qmeshv1connect.NewAgentServiceHandler(host)
	server := &http.Server{Handler: handler, Protocols: new(http.Protocols)}
	server.Protocols.SetUnencryptedHTTP2(true)
	go func() { _ = server.Serve(listener) }()
	conn, err := client.Dial(listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		conn.Close()
		_ = errors.Join(server.Close(), os.RemoveAll(dir))
	})
	return host, conn.Agent("credential")
}

func TestDecideProposesAgainOnlyAfterItsRoundHasFailed(t *testing.T) {
	in := func(slot uint64, state qmeshv1.State, id string) *client.Result {
		return &client.Result{Slot: slot, State: state, Motion: &client.Motion{Id: id}}
	}
	opens := func(slot uint64, results ...*client.Result) answer { return answer{slot, results} }
	crashes := func(results ...*client.Result) answer { return answer{0, results} }
	longAgo := in(3, client.Failed, "m")
	longAgo.Motion.Opened = timestamppb.New(time.Now().Add(-time.Minute))
	for name, c := range map[string]struct {
		script []answer
		saved  uint64 // 0 if Decide can never know.
	}{
		"failed, then saved":             {[]answer{opens(5, in(5, client.Failed, "m")), opens(6, in(5, client.Failed, "m"), in(6, client.Saved, "m"))}, 6},
		"overdue, then saved":            {[]answer{opens(5, in(5, client.Overdue, "m"), in(5, client.Saved, "m"))}, 5},
		"a rival takes the slot":         {[]answer{opens(5, in(5, client.Saved, "other")), opens(7, in(7, client.Saved, "m"))}, 7},
		"another round fails":            {[]answer{opens(5, in(4, client.Failed, "other"), in(5, client.Saved, "m"))}, 5},
		"no answer, and it was saved":    {[]answer{crashes(in(5, client.Saved, "m"))}, 5},
		"no answer, and it failed":       {[]answer{crashes(in(5, client.Failed, "m")), opens(8, in(8, client.Saved, "m"))}, 8},
		"overdue for good":               {[]answer{opens(5, in(5, client.Overdue, "m"))}, 0},
		"no answer, and never any news":  {[]answer{crashes()}, 0},
		"no answer, and an old failure":  {[]answer{crashes(longAgo)}, 0},
		"no answer, and another failure": {[]answer{crashes(in(5, client.Failed, "other"))}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			host, agent := startScripted(t, c.script...)
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			if c.saved == 0 {
				go func() {
					for host.proposals.Load() == 0 && ctx.Err() == nil {
						time.Sleep(time.Millisecond)
					}
					time.AfterFunc(300*time.Millisecond, cancel) // Time enough to do the wrong thing.
				}()
			}
			result, err := agent.Decide(ctx, &client.Proposal{Authority: "main", Id: "m"})
			if result.GetSlot() != c.saved || (c.saved == 0) != errors.Is(err, client.ErrUncertain) {
				t.Errorf("got %v, %v; want slot %d", result, err, c.saved)
			}
			if got := int(host.proposals.Load()); got != len(c.script) {
				t.Errorf("proposed %d times, want %d", got, len(c.script))
			}
		})
	}
}

func TestVoteWhoseAnswerIsLostIsUncertainAndNotRepeated(t *testing.T) {
	host, agent := startScripted(t)
	if _, err := agent.Vote(t.Context(), &client.Motion{}, "shed"); !errors.Is(err, client.ErrUncertain) || host.votes.Load() != 1 {
		t.Errorf("got %v after %d votes", err, host.votes.Load())
	}
}

func TestCallsWaitForAHostThatIsDownUntilTheyAreEnded(t *testing.T) {
	conn, err := client.Dial("unix:" + filepath.Join(t.TempDir(), "none"))
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if _, err := conn.Agent("x").Vote(ctx, &client.Motion{}, "shed"); !errors.Is(err, context.DeadlineExceeded) || errors.Is(err, client.ErrUncertain) {
		t.Errorf("a vote that never left got %v", err)
	}
	time.AfterFunc(50*time.Millisecond, conn.Close)
	for _, err := range conn.Agent("x").Motions(t.Context()) {
		if !errors.Is(err, client.ErrClosed) {
			t.Errorf("after Close got %v", err)
		}
	}
}

func TestDialKeepsCredentialsOffTheNetwork(t *testing.T) {
	// Dial itself opens no connection.
	if _, err := client.Dial("host.invalid:7380"); err == nil {
		t.Error("a plain connection beyond loopback was allowed")
	}
}
