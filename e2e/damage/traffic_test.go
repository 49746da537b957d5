package damage

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// outlasting is an expiry that no case reaches.
const outlasting = 10 * time.Minute

// traffic keeps rounds and messages in flight, and records what the agents are told.
type traffic struct {
	*world
	// ctx ends the sending. The receivers and voters stay until the test ends.
	ctx     context.Context
	end     context.CancelFunc
	sending sync.WaitGroup
	reader  *client.Agent

	mu    sync.Mutex
	saved []*client.Result
	// sent and heard hold the messages of each pair, such as "a>v". A gap is heard as an empty text.
	sent, heard map[string][]string
}

func (w *world) startTraffic() *traffic {
	f := &traffic{world: w, reader: w.agent("v"), sent: map[string][]string{}, heard: map[string][]string{}}
	f.ctx, f.end = context.WithCancel(w.t.Context())
	w.t.Cleanup(f.sending.Wait)
	hosttest.KeepVoting(w.t, w.agent("a"), w.agent("b"), w.agent("v")) // With c silent, a motion wins only by the victim's vote.
	proposer := w.agent("a")
	f.repeat(func(n int) {
		result, err := proposer.Decide(f.ctx, &client.Proposal{Authority: "main", Id: fmt.Sprint(n), Options: []string{"shed", "hold"}})
		if err == nil {
			f.locked(func() { f.saved = append(f.saved, result) })
		}
	})
	for from, to := range map[string]string{"a": "v", "v": "a"} {
		mail := f.listen(from)
		f.repeat(func(n int) { f.send(mail, from, to, fmt.Sprint("flow ", n)) })
	}
	return f
}

func (f *traffic) locked(do func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	do()
}

func (f *traffic) repeat(step func(n int)) {
	f.sending.Go(func() {
		for n := 0; f.ctx.Err() == nil; n++ {
			step(n)
			time.Sleep(100 * time.Millisecond)
		}
	})
}

func (f *traffic) send(mail *client.Mail, from, to, text string) {
	if _, err := mail.Send(to, []byte(text), outlasting); err == nil {
		f.locked(func() { f.sent[from+">"+to] = append(f.sent[from+">"+to], text) })
	} else if f.ctx.Err() == nil {
		f.t.Errorf("%s cannot send: %v", from, err)
		f.end()
	}
}

// listen records all that an agent receives. A message that its host refuses openly is taken off the record.
func (f *traffic) listen(name string) *client.Mail {
	mail := tooltest.Must(f.agent(name).Mail(client.MailOptions{Receive: true, OnReceipt: func(r client.Receipt) {
		for n := r.First; r.State == client.MessageRefused && n <= r.Last; n++ {
			f.t.Logf("message %d of %s is refused: %s", n, name, r.Reason)
			f.locked(func() {
				f.sent[name+">"+r.To] = slices.DeleteFunc(f.sent[name+">"+r.To], func(s string) bool { return s == fmt.Sprint("flow ", n-1) })
			})
		}
	}}))
	f.t.Cleanup(mail.Close)
	go func() {
		for {
			messages, err := mail.Receive(f.t.Context())
			if err != nil {
				return
			}
			f.locked(func() {
				for _, m := range messages {
					f.heard[m.From+">"+name] = append(f.heard[m.From+">"+name], string(m.Payload))
				}
			})
			mail.Confirm(messages...)
		}
	}()
	return mail
}

// entrust leaves a message for r with the victim alone: its sender goes once it is queued. Until r starts, no other disk has it.
func (f *traffic) entrust(text string) {
	queued := make(chan client.Receipt, 3) // One for each state.
	mail := tooltest.Must(f.agent("v").Mail(client.MailOptions{Prompt: true, OnReceipt: func(r client.Receipt) { queued <- r }}))
	defer mail.Close()
	f.send(mail, "v", "r", text)
	select {
	case r := <-queued:
		if r.State > client.MessageConsumed {
			f.t.Fatalf("the victim answers %+v", r)
		}
	case <-time.After(hosttest.WaitLimit):
		f.t.Fatal("the victim queues no message")
	}
}

func (f *traffic) results() (saved []*client.Result) {
	f.locked(func() { saved = slices.Clone(f.saved) })
	return saved
}

// knowsEveryResult asks the victim for each round that was saved. It may not know yet, but must never say anything else.
func (f *traffic) knowsEveryResult() bool {
	all := true
	for _, want := range f.results() {
		got, err := f.reader.Result(f.briefly(), "main", want.GetSlot())
		switch state := got.GetState(); {
		case err != nil:
			return false
		case state == client.Saved && got.GetWinner() == want.GetWinner() && got.GetMotion().GetId() == want.GetMotion().GetId():
		case state == client.Saved || state == client.Failed || state == client.Empty || state == client.Archived:
			f.t.Fatalf("slot %d saved %q for %q, and the victim answers %v", want.GetSlot(), want.GetWinner(), want.GetMotion().GetId(), got)
		default:
			all = false
		}
	}
	return all
}

// delivered returns what a pair's receiver has had, and whether that is all. It fails on a repeat, or a message out of order.
func (f *traffic) delivered(pair string) (texts []string, all bool) {
	var sent []string
	f.locked(func() { sent, texts = slices.Clone(f.sent[pair]), slices.Clone(f.heard[pair]) })
	texts = slices.DeleteFunc(texts, func(text string) bool { return text == "" })
	rest := sent
	for _, text := range texts {
		at := slices.Index(rest, text)
		if at < 0 {
			f.t.Fatalf("%s: %q were sent, and %q arrived", pair, sent, texts)
		}
		rest = rest[at+1:]
	}
	return texts, len(texts) == len(sent)
}
