package mailbox_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/mailbox"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// The mesh of newCrowd has two more agents than hosts: here on host c, and there on b.
const here, there mailbox.AgentID = 3, 4

func newCrowd() *sim.Mesh {
	body := sim.Layout("a-b b-c")
	body.Agents = append(body.Agents, manifest.Agent{Name: "here", Host: 2}, manifest.Agent{Name: "there", Host: 1})
	mesh := sim.New(sim.Options{Body: body})
	mesh.Run(time.Second)
	return mesh
}

func post(h *sim.Host, stream mailbox.Stream, first uint64, text string, expiry time.Duration) error {
	payloads, err := mailbox.Pack([][]byte{[]byte(text)})
	if err == nil {
		h.Do(func(n *node.Node) {
			_, _, err = n.Mailbox.Send(mailbox.Batch{Stream: stream, First: first, Payloads: payloads, Expiry: expiry})
		})
	}
	return err
}

// reader confirms all that it gets.
type reader struct {
	texts     []string
	forgotten int
	// story is the texts with the gaps between them, and a question mark behind each that may be a repeat.
	story []string
	// marks is the story in the other marks: ^ before one that is AfterStart, ~ before one that MayBeLate, and ? behind a gap that MayRepeat.
	marks []string
}

func (r *reader) note(d mailbox.Delivery) {
	r.story = append(r.story, tell(d)...)
	mark := func(set bool, sign string) string { return map[bool]string{true: sign}[set] }
	if d.Gap > 0 {
		r.marks = append(r.marks, "gap"+mark(d.MayRepeat, "?"))
	}
	for _, payload := range d.Payloads.Unpack() {
		r.texts, r.marks = append(r.texts, string(payload)), append(r.marks, mark(d.AfterStart, "^")+mark(d.MayBeLate, "~")+string(payload))
	}
}

func (r *reader) wantMarks(t *testing.T, marks ...string) {
	t.Helper()
	if !slices.Equal(r.marks, marks) {
		t.Errorf("the agent got %q, want %q", r.marks, marks)
	}
}

func (r *reader) want(t *testing.T, story ...string) {
	t.Helper()
	if !slices.Equal(r.story, story) {
		t.Errorf("the agent got %q, want %q", r.story, story)
	}
}

func tell(d mailbox.Delivery) (story []string) {
	if d.Gap > 0 {
		return []string{"gap"}
	}
	for _, payload := range d.Payloads.Unpack() {
		if d.MayRepeat {
			story = append(story, string(payload)+"?")
		} else {
			story = append(story, string(payload))
		}
	}
	return story
}

func read(mesh *sim.Mesh, h *sim.Host, agent mailbox.AgentID) *reader {
	r := &reader{}
	h.Do(func(n *node.Node) {
		var port *mailbox.Port
		port = n.Mailbox.Attach(agent, func(u mailbox.Update) bool {
			for _, d := range u.Deliveries {
				r.note(d)
			}
			r.forgotten += len(u.Forget)
			cursor := port.Cursor()
			mesh.After(0, func() { h.Do(func(n *node.Node) { _ = n.Mailbox.Confirm(cursor) }) })
			return true
		}, func(error) {})
		port.Receive()
	})
	return r
}

func TestSessionsKeepTheirOrderAndOldOnesAreForgotten(t *testing.T) {
	tooltest.Slow(t)
	mesh := newCrowd()
	a, c := mesh.Host("a"), mesh.Host("c")
	var want []string
	send := func(session uint64) {
		want = append(want, fmt.Sprint(session))
		if err := post(a, mailbox.Stream{To: here, Session: session}, 1, fmt.Sprint(session), time.Minute); err != nil {
			t.Fatal(err)
		}
	}
	mesh.Partition(a.ID)
	for session := range uint64(300) {
		send(1000 - session)
	}
	mesh.Run(time.Second)
	backup := a.Disk.Copy()
	restart(a, nil)
	mesh.Heal()
	r := read(mesh, c, here)
	mesh.Run(15 * time.Second)
	restart(a, backup) // It sends all 300 again.
	mesh.Run(5 * time.Second)
	send(1)
	mesh.Run(time.Second)
	if r.forgotten > 0 {
		t.Errorf("%d sessions were forgotten while their messages could still come again", r.forgotten)
	}
	mesh.Run(3 * time.Minute)
	send(2)
	mesh.Run(time.Second)
	if r.forgotten > 0 {
		t.Errorf("%d sessions were forgotten while the cursor had room, and their sender could still repeat them", r.forgotten)
	}
	for session := range uint64(1000) {
		send(2000 + session)
	}
	mesh.Run(15 * time.Second)
	send(3)
	mesh.Run(time.Second)
	if r.forgotten > 0 {
		t.Errorf("%d sessions were forgotten while their sender could still repeat them", r.forgotten)
	}
	mesh.Run(mailbox.RepeatWithin + time.Minute)
	send(4)
	mesh.Run(time.Second)
	if r.forgotten < 1000 {
		t.Errorf("only %d of 1,303 finished sessions were forgotten", r.forgotten)
	}
	if !slices.Equal(r.texts, want) {
		t.Errorf("got %v, want %v", r.texts, want)
	}
}

func TestAbsentAgentDoesNotHoldUpItsNeighbourOnTheHost(t *testing.T) {
	tooltest.Slow(t)
	mesh := newCrowd()
	a, b, c := mesh.Host("a"), mesh.Host("b"), mesh.Host("c")
	large := string(make([]byte, mailbox.MaxBytes))
	for n := range uint64(12) {
		if err := errors.Join(
			post(b, mailbox.Stream{From: 1, To: 2, Session: 1}, n+1, large, long),
			post(a, mailbox.Stream{To: 2, Session: 1}, n+1, large, long),
		); err != nil {
			t.Fatal(err)
		}
	}
	mesh.Run(20 * time.Second)
	if held := c.Node.Mailbox.Usage().Inbox; held > 17<<20 {
		t.Errorf("one absent agent holds %d bytes", held)
	}
	r := read(mesh, c, here)
	err := post(a, mailbox.Stream{To: here, Session: 1}, 1, large, long)
	mesh.Run(2 * time.Second)
	if err != nil || len(r.texts) != 1 {
		t.Errorf("the other agent got %d messages, and the send returned %v", len(r.texts), err)
	}
}

func TestMessagesFollowAnAgentToItsNewHost(t *testing.T) {
	mesh := newCrowd()
	a, c := mesh.Host("a"), mesh.Host("c")
	if err := post(a, mailbox.Stream{To: there, Session: 1}, 1, "hello", long); err != nil {
		t.Fatal(err)
	}
	mesh.Run(time.Second)
	draft := mesh.Chain.Latest().Next(sim.Epoch, "move an agent")
	draft.Agents[there].Host = c.ID
	draft.Sign(sim.Cheap.NewSigner(mesh.Operator.Signing))
	chain, err := mesh.Chain.Extend(draft.Encode())
	if err != nil {
		t.Fatal(err)
	}
	r := read(mesh, c, there)
	a.Install(chain)
	mesh.Run(2 * time.Second)
	if !slices.Equal(r.texts, []string{"hello"}) {
		t.Errorf("at its new host the agent got %q", r.texts)
	}
}

// standing convicts one host in the eyes of another.
type standing struct {
	core.Standing
	convicted core.HostID
}

func (s standing) Quarantined(host core.HostID) bool { return host == s.convicted }

func TestQuarantinedHostHasNoMessagesOfItsOwn(t *testing.T) {
	mesh := newCrowd()
	a, c := mesh.Host("a"), mesh.Host("c")
	c.Node.Env.Standing = standing{c.Node.Env.Standing, a.ID}
	r := read(mesh, c, here)
	err := post(a, mailbox.Stream{To: here, Session: 1}, 1, "trust me", long)
	mesh.Run(5 * time.Second)
	if err != nil || len(r.texts) > 0 {
		t.Errorf("the receiver got %q, and the send returned %v", r.texts, err)
	}
	if err := post(c, mailbox.Stream{From: here, Session: 1}, 1, "hello", long); !errors.Is(err, mailbox.ErrQuarantined) {
		t.Errorf("a send to a quarantined host returned %v", err)
	}
}

func TestHostCannotSendAsAnotherHostsAgent(t *testing.T) {
	mesh := newCrowd()
	a, c := mesh.Host("a"), mesh.Host("c")
	forged := mailbox.Stream{From: there, To: here, Session: 1}
	if err := post(a, forged, 1, "forged", long); !errors.Is(err, mailbox.ErrUnknownAgent) {
		t.Fatalf("an honest host answered %v", err)
	}
	// A host that believes otherwise seals the message with its own key, which does not help it.
	r, entry := read(mesh, c, here), &a.Chain.Latest().Agents[there]
	entry.Host = a.ID
	err := post(a, forged, 1, "forged", long)
	entry.Host = mesh.Host("b").ID
	if err != nil {
		t.Fatal(err)
	}
	mesh.Run(time.Second)
	err = post(mesh.Host("b"), forged, 1, "genuine", long)
	mesh.Run(5 * time.Second)
	if err != nil || !slices.Equal(r.texts, []string{"genuine"}) {
		t.Errorf("the receiver got %q, and the genuine send returned %v", r.texts, err)
	}
}

// Such a script promises nothing, so each of its sessions is remembered for a day.
func TestScriptThatBeginsASessionEveryTenSecondsIsNeverRefused(t *testing.T) {
	tooltest.Heavy(t)
	mesh := sim.New(sim.Options{Body: sim.Layout("a-b")})
	mesh.Run(time.Second)
	a, b := mesh.Host("a"), mesh.Host("b")
	var port *mailbox.Port
	var confirms []mailbox.Position
	b.Do(func(n *node.Node) {
		port = n.Mailbox.Attach(1, func(u mailbox.Update) bool {
			for _, d := range u.Deliveries {
				confirms = append(confirms, mailbox.Position{Stream: d.Stream, Mark: mailbox.Mark{Sequence: 1}, Life: d.Life})
			}
			return true
		}, func(error) {})
		port.Receive()
	})
	const runs = 26 * 360
	for run := range runs {
		if err := post(a, mailbox.Stream{To: 1, Session: uint64(run + 1)}, 1, "x", 30*time.Second); err != nil {
			t.Fatalf("run %d: %v", run, err)
		}
		mesh.Run(10 * time.Second)
		if len(confirms) != run+1 {
			t.Fatalf("after run %d, %d messages have come", run, len(confirms))
		}
		b.Do(func(n *node.Node) { _ = n.Mailbox.Confirm(confirms[run:]) })
	}
}
