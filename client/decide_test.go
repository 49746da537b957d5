package client_test

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
	"github.com/quarantine-mesh/qmesh/proto/qmesh/v1/qmeshv1connect"
)

// answer is what a scripted host does with one proposal.
type answer struct {
	// slot is where it opens. With 0 the host crashes instead of answering.
	slot    uint64
	results []*client.Result
	// present is the host's slot from then on. Slots before it that have no result read as empty, unless unknown is set.
	present           uint64
	unknown, repeated bool
	// then, unless 0, is the present slot after the next Describe.
	then uint64
}

// scriptedHost answers the n-th proposal by the n-th line of its script, and crashes on any vote.
type scriptedHost struct {
	qmeshv1connect.UnimplementedAgentServiceHandler
	script           []answer
	proposals, votes atomic.Int32
	rereads          atomic.Int32
	// aged counts the proposals that say when they were first tried.
	aged atomic.Int32
	// blanks is how many follows first get a reply that holds nothing.
	blanks  atomic.Int32
	results chan *client.Result

	mu    sync.Mutex
	last  answer
	slots map[uint64]*client.Result
}

func (h *scriptedHost) Describe(context.Context, *connect.Request[qmeshv1.DescribeRequest]) (*connect.Response[client.Identity], error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	present := max(h.last.present, 4)
	h.last.present = max(h.last.present, h.last.then)
	return connect.NewResponse(&client.Identity{PresentSlots: map[string]uint64{"main": present}}), nil
}

func (h *scriptedHost) GetResult(_ context.Context, r *connect.Request[qmeshv1.GetResultRequest]) (*connect.Response[client.Result], error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.rereads.Add(1)
	return connect.NewResponse(h.slots[r.Msg.GetSlot()]), nil
}

func (h *scriptedHost) ListSlots(_ context.Context, r *connect.Request[qmeshv1.ListSlotsRequest]) (*connect.Response[qmeshv1.ListSlotsResponse], error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	list := &qmeshv1.ListSlotsResponse{}
	for slot := r.Msg.GetFromSlot(); slot < r.Msg.GetFromSlot()+uint64(r.Msg.GetLimit()); slot++ {
		state := client.Empty
		if h.last.unknown {
			state = client.CatchingUp
		}
		list.Slots = append(list.Slots, cmp.Or(h.slots[slot], &client.Result{Slot: slot, State: state}))
	}
	return connect.NewResponse(list), nil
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
				if h.blanks.Add(-1) >= 0 {
					replies = append(replies, &qmeshv1.Reply{Id: follow})
				}
			case call.GetPropose() != nil:
				if call.GetFirstTriedAgoMs() != 0 {
					h.aged.Add(1)
				}
				line := h.script[min(int(h.proposals.Add(1)), len(h.script))-1]
				h.mu.Lock()
				h.last = line
				for _, result := range line.results {
					h.slots[result.GetSlot()] = result
					h.results <- result
				}
				h.mu.Unlock()
				if line.slot == 0 {
					return errors.New("crash")
				}
				replies = append(replies, &qmeshv1.Reply{Id: call.GetId(), Response: &qmeshv1.Reply_Propose{Propose: &client.Opening{Slot: line.slot, Deadline: timestamppb.Now(), Repeated: line.repeated}}})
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
	host := &scriptedHost{script: script, results: make(chan *client.Result, 16), slots: map[uint64]*client.Result{}}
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

func in(slot uint64, state qmeshv1.State, id string) *client.Result {
	return &client.Result{Slot: slot, State: state, Motion: &client.Motion{Id: id}, Evidence: []byte{1}, Expires: timestamppb.New(time.Now().Add(time.Hour))}
}

func opens(slot uint64, results ...*client.Result) answer {
	return answer{slot: slot, results: results, present: slot}
}

func TestDecideProposesAgainOnlyWhenItsRoundCanNeverBeSaved(t *testing.T) {
	tooltest.Slow(t)
	crashes := func(results ...*client.Result) answer { return answer{results: results, present: 6} }
	cutOff := func(results ...*client.Result) answer { return answer{results: results, present: 6, unknown: true} }
	longAgo, uncertified := in(3, client.Failed, "m"), in(5, client.Failed, "other")
	uncertified.Evidence = nil
	givenUp, otherGivenUp := in(5, client.Overdue, "m"), in(5, client.Overdue, "other")
	givenUp.GivenUp, otherGivenUp.GivenUp = true, true
	otherBody, otherOptions, otherKind := in(5, client.Saved, "m"), in(5, client.Saved, "m"), in(5, client.Saved, "m")
	otherBody.Motion.Body, otherOptions.Motion.Options, otherKind.Motion.Ordered = []byte("open every breaker"), []string{"no", "yes"}, true
	for name, c := range map[string]struct {
		script []answer
		saved  uint64 // 0 if Decide can never know.
	}{
		"failed, then saved":             {[]answer{opens(5, in(5, client.Failed, "m")), opens(6, in(5, client.Failed, "m"), in(6, client.Saved, "m"))}, 6},
		"overdue, then saved":            {[]answer{opens(5, in(5, client.Overdue, "m"), in(5, client.Saved, "m"))}, 5},
		"a rival takes the slot":         {[]answer{opens(5, in(5, client.Saved, "other")), opens(7, in(7, client.Saved, "m"))}, 7},
		"a rival's body under the id":    {[]answer{opens(5, otherBody), opens(7, in(7, client.Saved, "m"))}, 7},
		"a rival's options under the id": {[]answer{crashes(otherOptions), opens(7, in(7, client.Saved, "m"))}, 7},
		"a rival's amount under the id":  {[]answer{opens(5, otherKind), opens(7, in(7, client.Saved, "m"))}, 7},
		"another round fails":            {[]answer{opens(5, in(4, client.Failed, "other"), in(5, client.Saved, "m"))}, 5},
		"no answer, and it was saved":    {[]answer{crashes(in(5, client.Saved, "m"))}, 5},
		"no answer, and it failed":       {[]answer{crashes(in(5, client.Failed, "m")), opens(8, in(8, client.Saved, "m"))}, 8},
		"no answer, and given up":        {[]answer{crashes(givenUp), opens(8, in(8, client.Saved, "m"))}, 8},
		"no answer, another given up":    {[]answer{crashes(otherGivenUp)}, 0},
		"overdue for good":               {[]answer{opens(5, in(5, client.Overdue, "m"))}, 0},
		"no answer, and nothing opened":  {[]answer{crashes(), opens(8, in(8, client.Saved, "m"))}, 8},
		"no answer, and another's round": {[]answer{crashes(in(5, client.Saved, "other")), opens(8, in(8, client.Saved, "m"))}, 8},
		"the motion never left the host": {[]answer{opens(5), opens(8, in(8, client.Saved, "m"))}, 8},
		"no answer, and a slot overdue":  {[]answer{crashes(in(6, client.Overdue, "other"))}, 0},
		"no answer, and half a failure":  {[]answer{crashes(uncertified)}, 0},
		"no answer, and never any news":  {[]answer{cutOff()}, 0},
		"no answer, and an old failure":  {[]answer{cutOff(longAgo)}, 0},
		"no answer, and another failure": {[]answer{cutOff(in(5, client.Failed, "other"))}, 0},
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
					time.AfterFunc(time.Second, cancel) // Time enough to do the wrong thing.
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

func TestDecideLetsNoRetryFollowALaterMotionThatItsHostHasForgotten(t *testing.T) {
	own, others := in(6, client.Saved, "shed"), in(6, client.Saved, "shed")
	others.Motion.Proposer = "another agent"
	for later, overtaken := range map[*client.Result]bool{own: true, others: false} {
		crash := answer{results: []*client.Result{in(5, client.Failed, "m"), later}, present: 7}
		_, agent := startScripted(t, crash, opens(8, in(8, client.Saved, "m")))
		result, err := agent.Decide(t.Context(), &client.Proposal{Authority: "main", Id: "m"})
		if errors.Is(err, client.ErrOvertaken) != overtaken || (result == nil) != overtaken {
			t.Errorf("after a motion of %q, Decide returned %v, %v", later.GetMotion().GetProposer(), result, err)
		}
	}
}

func TestDecideDoesNotCallAnIDOvertakenThatAnotherTryHasSaved(t *testing.T) {
	saved := in(6, client.Saved, "m")
	crash := answer{results: []*client.Result{in(5, client.Failed, "m"), saved, in(7, client.Saved, "later")}, present: 5, then: 8}
	_, agent := startScripted(t, crash, answer{slot: 6, results: []*client.Result{saved}, repeated: true})
	if result, err := agent.Decide(t.Context(), &client.Proposal{Authority: "main", Id: "m"}); result.GetSlot() != 6 {
		t.Errorf("Decide returned %v, %v", result, err)
	}
}

func TestOnlyARetrySaysWhenItWasFirstTried(t *testing.T) {
	for _, first := range []answer{opens(5, in(5, client.Failed, "m")), {present: 5}} {
		host, agent := startScripted(t, first, opens(8, in(8, client.Saved, "m")))
		if _, err := agent.Decide(t.Context(), &client.Proposal{Authority: "main", Id: "m"}); err != nil || host.aged.Load() != 1 {
			t.Errorf("%d of two tries said so: %v", host.aged.Load(), err)
		}
	}
}

func TestDecideSaysSoWhenItsTallyIsNotInForce(t *testing.T) {
	expired, early, skewed := in(5, client.Saved, "m"), in(5, client.Saved, "m"), in(5, client.Saved, "m")
	expired.Expires = timestamppb.New(time.Now().Add(-time.Second))
	early.InForceFrom, skewed.InForceFrom = timestamppb.New(time.Now().Add(time.Minute)), timestamppb.Now()
	late := in(5, client.Saved, "m")
	late.Learned = timestamppb.New(time.Now().Add(2 * time.Hour))
	stalled := in(5, client.Saved, "m") // Its host had it in time, and the connection held it up.
	stalled.Learned, stalled.Expires = timestamppb.New(time.Now().Add(-time.Minute)), expired.GetExpires()
	for result, want := range map[*client.Result]error{late: client.ErrNotInForce, stalled: client.ErrNotInForce, expired: client.ErrNotInForce, early: client.ErrNotInForce, skewed: nil} {
		_, agent := startScripted(t, answer{slot: 5, results: []*client.Result{result}, repeated: result != late && result != stalled})
		got, err := agent.Decide(t.Context(), &client.Proposal{Authority: "main", Id: "m"})
		if got.GetSlot() != 5 || !errors.Is(err, want) {
			t.Errorf("%v gave %v, %v", result, got, err)
		}
	}
}

func TestDecideWaitsForAnUnconfirmedTallyUntilItExpires(t *testing.T) {
	tooltest.Slow(t)
	unconfirmed := func(left time.Duration) answer {
		r := in(5, client.Saved, "m")
		r.Unconfirmed, r.Expires, r.Motion.Expires = true, nil, timestamppb.New(time.Now().Add(left))
		return opens(5, r)
	}
	proposal := &client.Proposal{Authority: "main", Id: "m"}
	_, agent := startScripted(t, unconfirmed(-time.Second))
	if _, err := agent.Decide(t.Context(), proposal); !errors.Is(err, client.ErrNotInForce) {
		t.Errorf("an expired one gave %v", err)
	}
	host, agent := startScripted(t, unconfirmed(time.Hour))
	decided := make(chan error)
	go func() {
		_, err := agent.Decide(t.Context(), proposal)
		decided <- err
	}()
	for host.rereads.Load() == 0 {
		select {
		case err := <-decided:
			t.Fatalf("it did not wait, and gave %v", err)
		case <-time.After(10 * time.Millisecond):
		}
	}
	host.mu.Lock()
	host.slots[5] = in(5, client.Saved, "m")
	host.mu.Unlock()
	if err := <-decided; err != nil {
		t.Errorf("once it was confirmed it gave %v", err)
	}
}

func TestReplyThatHoldsNothingOnlyMakesAFollowerAskAgain(t *testing.T) {
	host, agent := startScripted(t, opens(5, in(5, client.Saved, "m")))
	host.blanks.Store(1)
	if got, err := agent.Decide(t.Context(), &client.Proposal{Authority: "main", Id: "m"}); got.GetSlot() != 5 || err != nil {
		t.Errorf("got %v, %v", got, err)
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
