package api_test

import (
	"sync"
	"testing"

	"connectrpc.com/connect"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
	"github.com/quarantine-mesh/qmesh/proto/qmesh/v1/qmeshv1connect"
)

// BenchmarkFifteenVotes times what a host's agents do when a slot begins, by each way that the API
// offers. With -cpu 1, host and agents share one thread, so the time is the CPU of both. The votes
// name no round, which leaves only the cost of the call.
func BenchmarkFifteenVotes(b *testing.B) {
	body := squareBody()
	body.Authorities[0].Deadline = hosttest.LongDeadline
	mesh := hosttest.New(b, body)
	mesh.Start("a")
	shared, credential := mesh.Dial("a")
	checked(shared.Agent(credential).Describe(b.Context()))(b)
	inSession := func(agent *client.Agent) func() error {
		return func() error {
			_, err := agent.Vote(b.Context(), &client.Motion{Authority: "main", Slot: 1}, "shed")
			return err
		}
	}
	for _, way := range []struct {
		name  string
		voter func() func() error
	}{
		{"shared session", func() func() error { return inSession(shared.Agent(credential)) }},
		{"a session each", func() func() error { return inSession(mesh.Agent("a")) }},
		{"unary on a shared connection", func() func() error {
			rpc := client.Service(shared, credential, qmeshv1connect.NewAgentServiceClient)
			return func() error {
				_, err := rpc.Vote(b.Context(), connect.NewRequest(&qmeshv1.VoteRequest{Authority: "main", Slot: 1, Option: "shed"}))
				return err
			}
		}},
	} {
		b.Run(way.name, func(b *testing.B) {
			var voters [15]func() error
			for i := range voters {
				voters[i] = way.voter()
			}
			for b.Loop() {
				var voting sync.WaitGroup
				for _, vote := range voters {
					voting.Go(func() {
						if err := vote(); err != nil {
							b.Error(err)
						}
					})
				}
				voting.Wait()
			}
		})
	}
}
