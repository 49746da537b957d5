package history_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
)

// stalling is a loop whose process is paused for 3 s before each reading of its clock.
type stalling struct {
	core.Loop
	lost time.Duration
}

func (s *stalling) Now() time.Duration {
	s.lost += 3 * time.Second
	return s.Loop.Now() + s.lost
}

func TestHostThatIsPausedWhileItSendsARequestTakesTheAnswer(t *testing.T) {
	w, answered := newWorld(t, layout(4, 4)), false
	w.Hosts[0].Do(func(n *node.Node) {
		running := n.Env.Loop
		n.Env.Loop = &stalling{Loop: running}
		n.Rounds.History.Log(0).Pester(1, func() { answered = true })
		n.Env.Loop = running
	})
	if w.Run(period); !answered {
		t.Error("the answer was not taken")
	}
}
