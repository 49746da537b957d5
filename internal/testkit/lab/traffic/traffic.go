// Package traffic is the lab's message load: one agent on each host that sends the plan's flows
// and receives those that end there. It uses the public client, open loop, and records what it
// sends and gets.
package traffic

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/history"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/plan"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/timeline"
)

// drainStep is how often Drain looks at the count of unfinished messages.
const drainStep = 20 * time.Millisecond

// Config is what the load needs. Its functions may be called concurrently.
type Config struct {
	Plan     *plan.Plan
	Time     *timeline.Timeline
	Recorder *history.Recorder
	// Agent returns a client for one of the plan's agents, or nil if its host is on another machine.
	Agent func(agent int) *client.Agent
	// Fail is told when a host refuses an agent for good, which leaves a hole in the record.
	Fail func(error)
}

// Load is the messaging agents of one machine.
type Load struct {
	Config
	agents sync.WaitGroup
	hostOf map[string]int // by messenger's name
	// unfinished counts the messages that await a final receipt, and the agents with more to send.
	unfinished atomic.Int64
}

// Start attaches the agents, which send from the start of the warm-up once the timeline is fixed.
// They stop when ctx ends. A plan without flows starts none.
func Start(ctx context.Context, config Config) *Load {
	l := &Load{Config: config, hostOf: map[string]int{}}
	if len(l.Plan.Flows) == 0 {
		return l
	}
	flows := make([][]int, len(l.Plan.Hosts))
	for i, flow := range l.Plan.Flows {
		flows[flow.From] = append(flows[flow.From], i)
	}
	for host, agent := range l.Plan.Messengers {
		l.hostOf[l.Plan.Agents[agent].Name] = host
	}
	for host, id := range l.Plan.Messengers {
		if agent := l.Agent(id); agent != nil {
			l.unfinished.Add(1)
			l.agents.Go(func() {
				if err := newMessenger(l, host, flows[host]).run(ctx, agent); err != nil && ctx.Err() == nil {
					l.Fail(fmt.Errorf("messenger on host %s: %w", l.Plan.Hosts[host], err))
				}
			})
		}
	}
	return l
}

// Drain returns when all of this machine's messages have been sent and have had a final receipt, or
// when ctx ends. That takes up to the scenario's expiry. The agents go on receiving.
func (l *Load) Drain(ctx context.Context) {
	for l.unfinished.Load() > 0 && ctx.Err() == nil {
		l.Time.Reach(ctx, l.Time.Now()+drainStep)
	}
}

// Wait returns once the agents have stopped, after the context of Start has ended.
func (l *Load) Wait() { l.agents.Wait() }
