package mailbox_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/mailbox"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// No disk is harmed, so each message must come that has time left for its host's start when the receiver reads.
func TestAcknowledgedMessagesOutlastDrawnRestartsAndPauses(t *testing.T) {
	tooltest.Slow(t)
	for seed := range uint64(tooltest.Sweep(20, 200)) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			drawRestartsAndPauses(t, rand.New(rand.NewPCG(seed, 0)))
		})
	}
}

func drawRestartsAndPauses(t *testing.T, random *rand.Rand) {
	mesh := newCrowd()
	from, k := mesh.Host("b"), &keeper{host: mesh.Host("c")}
	either := func() *sim.Host { return []*sim.Host{from, from, k.host}[random.IntN(3)] }
	var deadlines []time.Duration
	text := func(n int) string { return fmt.Sprintf("%04d", n) }
	send := func(expiry time.Duration) {
		deadlines = append(deadlines, mesh.Now()+expiry)
		postUntil(t, mesh, from, fromThere(uint64(len(deadlines))), text(len(deadlines)-1), expiry, mailbox.Acknowledged)
	}
	sendLasting := func() { send(time.Duration(30+random.IntN(60)) * time.Second) }
	readAll := func() {
		if random.IntN(2) == 0 {
			from.Crash()
			defer from.Start()
		}
		k.pollFor(mesh, mailbox.StartGrace+time.Second)
		for n, deadline := range deadlines {
			if deadline > mesh.Now()+time.Second && !slices.Contains(k.texts, text(n)) {
				t.Fatalf("message %d has not come, with %v to live", n, deadline-mesh.Now())
			}
		}
	}
	steps := []func(){sendLasting, readAll, func() { restart(either(), nil) }, func() {
		send(long)
		for range random.IntN(40) {
			restart(from, nil)
			send(8 * time.Second)
		}
		sendLasting()
		mesh.Run(10 * time.Second)
	}, func() {
		paused := either()
		if random.IntN(2) == 0 { // The two then know nothing of each other's clocks.
			restart(either(), nil)
			mesh.Run(time.Second)
		}
		paused.Pause()
		mustPost(t, k.host, mailbox.Stream{From: here, To: there}, 0, "load?")
		mesh.Run(3 * time.Second)
		mesh.Partition(paused.ID)
		mesh.Run(time.Duration(random.IntN(90)) * time.Second)
		paused.Resume()
		mesh.Heal()
		sendLasting()
	}}
	for range 10 {
		steps[random.IntN(len(steps))]()
		if random.IntN(3) == 0 {
			restart(k.host, nil)
		}
		mesh.Run(time.Millisecond << random.IntN(16))
	}
	if readAll(); !slices.IsSorted(k.texts) || len(slices.Compact(slices.Clone(k.texts))) < len(k.texts) {
		t.Errorf("the agent got %q", k.texts)
	}
}
