package e2e

import (
	"context"
	"fmt"
	"maps"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// agentLoad is a fleet's agents, which know nothing of switches.
type agentLoad struct {
	*fleet
	ctx     context.Context
	stop    context.CancelFunc
	running sync.WaitGroup

	mu sync.Mutex
	// saved holds the id of each round that its proposer was told is saved.
	saved                  map[savedSlot]string
	motions, sent, arrived atomic.Int64
	stopSending            atomic.Bool
}

type savedSlot struct {
	authority string
	number    uint64
}

// load has each host's agent vote for everything.
func (f *fleet) load() *agentLoad {
	l := &agentLoad{fleet: f, saved: map[savedSlot]string{}}
	l.ctx, l.stop = context.WithCancel(f.t.Context())
	for _, name := range f.names {
		agent := f.Host(name).Agent(1)
		l.running.Go(func() {
			for motion, err := range agent.Motions(l.ctx) {
				if err == nil {
					_, _ = agent.Vote(l.ctx, motion, "yes") // The tallies show.
				}
			}
		})
	}
	f.t.Cleanup(l.running.Wait)
	return l
}

func (l *agentLoad) decide(agent *client.Agent, authority string) (saved bool) {
	id, err := agent.Dated(l.ctx, authority, fmt.Sprint("motion-", l.motions.Add(1)))
	if err != nil {
		return false
	}
	result, _ := agent.Decide(l.ctx, &client.Proposal{Authority: authority, Id: id, Options: []string{"yes", "no"}}) // Only a tally counts.
	l.mu.Lock()
	defer l.mu.Unlock()
	if saved = result.GetState() == client.Saved; saved {
		l.saved[savedSlot{authority, result.GetSlot()}] = id
	}
	return saved
}

// keepProposing has a new motion for every slot.
func (l *agentLoad) keepProposing(e electorate) {
	agent := l.Host(e.hosts[0]).Agent(1)
	l.running.Go(func() {
		for slots := time.Tick(e.period); l.ctx.Err() == nil; <-slots {
			l.running.Go(func() { l.decide(agent, e.name) })
		}
	})
}

func (l *agentLoad) saveRounds(authorities []electorate, each int) {
	var all sync.WaitGroup
	for _, e := range authorities {
		agent := l.Host(e.hosts[0]).Agent(1)
		all.Go(func() {
			for saved := 0; saved < each; {
				if l.decide(agent, e.name) {
					saved++
				}
			}
		})
	}
	all.Wait()
}

func (l *agentLoad) tallies() map[savedSlot]string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return maps.Clone(l.saved)
}

func (l *agentLoad) keepSending(from, to string) {
	sender := tooltest.Must(l.Host(from).Agent(1).Mail(client.MailOptions{}))
	receiver := tooltest.Must(l.Host(to).Agent(1).Mail(client.MailOptions{Receive: true}))
	l.running.Go(func() {
		for ; l.ctx.Err() == nil && !l.stopSending.Load(); time.Sleep(20 * time.Millisecond) {
			if _, err := sender.Send(to+".1", strconv.AppendInt(nil, l.sent.Add(1), 10), time.Hour); err != nil {
				l.t.Errorf("sending: %v", err)
			}
		}
	})
	l.running.Go(func() {
		for {
			messages, err := receiver.Receive(l.ctx)
			if err != nil {
				return
			}
			for _, m := range messages {
				if want := fmt.Sprint(l.arrived.Add(1)); string(m.Payload) != want {
					l.t.Errorf("in the place of message %s came %+v", want, m)
				}
			}
			receiver.Confirm(messages...)
		}
	})
}

// awaitProgress waits for rounds and messages that begin from now on.
func (l *agentLoad) awaitProgress() {
	l.t.Helper()
	rounds, sent := len(l.tallies()), l.sent.Load()
	hosttest.Eventually(l.t, "more tallies", func() bool { return len(l.tallies()) >= rounds+2 })
	hosttest.Eventually(l.t, "more messages", func() bool { return l.arrived.Load() > sent })
}

// wantNothingLost ends the load. Each host must hold every tally, and blame nobody.
func (l *agentLoad) wantNothingLost() {
	l.t.Helper()
	l.stopSending.Store(true)
	hosttest.Eventually(l.t, "every message", func() bool { return l.arrived.Load() == l.sent.Load() })
	saved := l.tallies()
	for _, name := range l.names {
		agent := l.Host(name).Agent(1)
		for slot, id := range saved {
			hosttest.Eventually(l.t, fmt.Sprintf("%s to give the tally of slot %d", name, slot.number), func() bool {
				result, _ := agent.Result(l.ctx, slot.authority, slot.number) // It asks again.
				return result.GetState() == client.Saved && result.GetMotion().GetId() == id
			})
		}
		var view struct {
			Hosts []struct {
				Name, Reason string
				Evidence     bool
			}
		}
		l.Host(name).Call(l.Host(name).Credential("--viewer"), "OperatorService/Hosts", "{}", &view)
		for _, host := range view.Hosts {
			if host.Evidence && host.Name != l.convicted {
				l.t.Errorf("%s blames %s: %s", name, host.Name, host.Reason)
			}
		}
	}
	l.stop()
	l.t.Logf("%d tallies and %d messages", len(saved), l.sent.Load())
}
