package actuator_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/operator/setup"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// crowded is a host whose listings wait in one line with those of other hosts. The voters answer ten a second.
type crowded struct {
	*script
	voters chan struct{}
}

func (c crowded) SlotsWithEvidence(ctx context.Context, authority string, from uint64, limit uint32) ([]*client.Result, error) {
	c.voters <- struct{}{}
	time.Sleep(100 * time.Millisecond)
	<-c.voters
	return c.script.SlotsWithEvidence(ctx, authority, from, limit)
}

func TestManyActuatorsThatAskAtOnceAllGetTheVotersWord(t *testing.T) {
	tooltest.Slow(t)
	body := sim.Layout("a-b")
	main := &body.Authorities[0]
	main.Deadline, main.MaxValidity = 2*time.Second, time.Minute
	for i := range 300 {
		main.Voters = append(main.Voters, manifest.AgentID(len(body.Agents)))
		body.Agents = append(body.Agents, manifest.Agent{Name: fmt.Sprint("meter", i), Host: manifest.HostID(i % 2)})
	}
	chain := tooltest.Must(setup.Build(keys.Standard, keys.NewSecret().Signing, body)).Chain
	synctest.Test(t, func(t *testing.T) {
		var all sync.WaitGroup
		var unanswered atomic.Int32
		voters, now := make(chan struct{}, 1), chain.Latest().Issued.Add(time.Hour)
		for range 40 {
			s := newScript(t, chain, now)
			config := s.config()
			config.Host = crowded{s, voters}
			r := run(t, config)
			all.Go(func() {
				time.Sleep(20 * time.Second)
				ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
				defer cancel()
				for r.Current(ctx, now.Add(-10*time.Second)) != nil && ctx.Err() == nil {
					time.Sleep(250 * time.Millisecond)
				}
				if ctx.Err() != nil {
					unanswered.Add(1)
				}
			})
		}
		if all.Wait(); unanswered.Load() > 0 {
			t.Errorf("%d never got an answer that was fresh enough", unanswered.Load())
		}
	})
}
