package request_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/request"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

func TestFullMatcherRefusesAndTakesOnlyThePeersWholeAnswer(t *testing.T) {
	mesh := sim.New(sim.Options{Body: sim.Layout("a-b b-c")})
	want := bytes.Repeat([]byte("page"), request.MaxPart/2)
	m := request.NewMatcher(mesh.Hosts[0].Node.Env, len(want))
	var id uint64
	var answers [][]byte
	timeouts := 0
	ask := func() bool {
		return m.Ask(1, time.Second, func(drawn uint64) bool { id = drawn; return true }, func(answer []byte, ok bool) {
			if ok {
				answers = append(answers, answer)
			} else {
				timeouts++
			}
		})
	}
	for range request.MaxPending {
		ask()
	}
	if ask() {
		t.Error("a full matcher took another request")
	}
	answer := func(from core.HostID, id uint64, data []byte) {
		for _, packet := range request.Answer(0, id, data) {
			m.Receive(core.Packet{Origin: from, Payload: packet})
		}
	}
	answer(2, id, []byte("from another host"))
	answer(1, id+1, []byte("to another request"))
	answer(1, id, append(bytes.Clone(want), "too long"...))
	answer(1, id, want)
	answer(1, id, []byte("a second answer"))
	mesh.Run(2 * time.Second)
	if len(answers) != 1 || !bytes.Equal(answers[0], want) || timeouts != request.MaxPending-1 || !ask() {
		t.Errorf("%d answers and %d timeouts", len(answers), timeouts)
	}
}
