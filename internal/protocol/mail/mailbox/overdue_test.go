package mailbox_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/mark"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/mailbox"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/room"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/rows"
)

func TestExpiredMessagesOfAStalledReaderAreErasedAndStillCountAgainstIt(t *testing.T) {
	mesh := newCrowd()
	a, h := mesh.Host("c"), &holder{host: mesh.Host("c")}
	stream := mailbox.Stream{From: 2, To: here, Session: 1}
	h.connect()
	for n := range uint64(4) {
		postBrief(t, a, stream, n+1, strings.Repeat("x", mailbox.MaxBytes))
	}
	mesh.Run(6 * time.Second)
	h.host.Node.Env.Disk.Scan(rows.In.Runs, nil, func(_, _ []byte) bool {
		t.Error("an expired payload is still stored")
		return false
	})
	mustPost(t, a, stream, 5, "open")
	if mesh.Run(time.Second); len(h.texts) != 4 {
		t.Fatalf("the reader holds %d messages", len(h.texts))
	}
	h.confirm()
	if mesh.Run(time.Second); len(h.texts) != 5 {
		t.Error("its confirm let no further message through")
	}
}

// The gap that the client makes joins the one that its host gave it.
func TestMessageThatItsClientFoundExpiredIsNotCalledConsumed(t *testing.T) {
	mesh := newCrowd()
	a, h := mesh.Host("a"), &holder{host: mesh.Host("c")}
	postBrief(t, a, toHere(1), 1, "open")
	mesh.Run(3 * time.Second)
	h.connect()
	postBrief(t, a, toHere(1), 2, "close")
	mesh.Run(2050 * time.Millisecond)
	h.want(t, "gap", "close")
	h.latest[0].Mark = mailbox.Mark{}.Miss(2)
	h.confirm()
	mesh.Run(time.Second)
	if got := statesOf(mesh, a, toHere(1), 2); slices.Contains(got, mailbox.Consumed) {
		t.Errorf("the states are %v", got)
	}
}

func TestPairsThatEachTakeAllTheyMayLeaveACursorThatAHostTakes(t *testing.T) {
	inCursor, pairs := 0, 0
	for ; room.DefaultLimits.ListRoom(inCursor) > 0 && inCursor <= mark.MaxCursor; pairs++ {
		for ofPair := 0; ofPair < room.DefaultLimits.ListRoom(inCursor); ofPair++ {
			inCursor++
		}
	}
	if inCursor > mark.MaxCursor || pairs < 1500 {
		t.Errorf("%d pairs have listed %d sessions", pairs, inCursor)
	}
}
