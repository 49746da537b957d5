package mailbox_test

import (
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/mailbox"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestRunningStreamLeavesAnAvoidedHostAndUsesItOnlyWhileNothingElseWorks(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, "a-b b-c c-d d-e a-x x-e", 1)
	from, to, shortCut := w.agent("a"), w.agent("e"), w.Host("x").ID
	var crossed int
	w.drops = func(_ core.HostID, p core.Packet) bool {
		if slices.Contains(p.Path, shortCut) {
			crossed++
		}
		return false
	}
	// crosses streams for a while, and reports whether its last packets took the short cut.
	crosses := func() bool {
		for i := range 80 {
			if i == 60 {
				crossed = 0
			}
			w.await(10*time.Second, mailbox.Consumed, from.send(to, 100, time.Minute))
			w.Run(500 * time.Millisecond)
		}
		return crossed > 0
	}
	if !crosses() {
		t.Fatal("it has not taken the short cut")
	}
	amend(t, w.Mesh, func(d *manifest.Draft) { d.Avoided = []core.HostID{shortCut} })
	if crosses() {
		t.Error("it stays on the avoided host")
	}
	if w.Host("c").Crash(); !crosses() {
		t.Error("it does not fall back")
	}
	if w.Host("c").Start(); crosses() {
		t.Error("it stays on the avoided host once the other way is back")
	}
}
