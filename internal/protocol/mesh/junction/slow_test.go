package junction_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// slowHost always uses a whole core, and takes jobTime over each job.
type slowHost struct {
	core.Loop
	jobTime time.Duration
}

func (s slowHost) Used() time.Duration { return s.Now() }

func (s slowHost) Work(_ core.Urgency, compute, done func()) {
	s.After(s.jobTime, func() {
		compute()
		done()
	})
}

func TestSlowJunctionLeavesNoGapBetweenBatches(t *testing.T) {
	second := func(slow bool) time.Duration {
		m := newMesh("a-j j-v j-w v-w")
		if env := m.Host("a").Node.Env; slow {
			env.Loop, env.RoundPackets = slowHost{Loop: env.Loop}, func() uint64 { return 0 }
		}
		m.Run(10 * time.Second)
		var took time.Duration
		for i := range 3 {
			m.send("j a", m.docket("j", m.bundle("v", "v", uint64(i+1))))
			for took = 0; len(m.got[m.id("a")]) == i && took < time.Second; took += time.Millisecond {
				m.Run(time.Millisecond)
			}
		}
		return took
	}
	if slow, quick := second(true), second(false); slow > quick/2 {
		t.Errorf("a bundle that follows another took %v to a slow host, and %v to a quick one", slow, quick)
	}
}

func TestJunctionWithLongBatchesKeepsItsLinksFull(t *testing.T) {
	const voters, jobTime, size = 40, 60 * time.Millisecond, 1900
	edges := "a-j j-k k-x k-y x-y j-p j-q p-q"
	for v := range voters {
		edges += fmt.Sprintf(" k-v%d", v)
	}
	m := newMesh(edges)
	env := m.Host("j").Node.Env
	env.Loop = slowHost{env.Loop, jobTime}
	// This is far more than a link's room would carry, if it were filled once a batch.
	const waves = 8
	for range waves {
		for v := range voters {
			m.flood(m.id(fmt.Sprint("v", v)), m.id("a"), size)
		}
		m.Run(jobTime * 2 / 3)
	}
	if got := len(m.got[m.id("a")]); got < voters*(waves-4) {
		t.Errorf("only %d of %d bundles have passed", got, voters*waves)
	}
}
