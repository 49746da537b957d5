package relay_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func isVote(d delivery) bool { return d.Class == core.ClassRound }

// A link's frames are one chain, so a vote does follow the frames that its own link has brought before it.
func TestSignedVoteIsReadBeforeTheMessagesOfItsFrameAndOfOtherLinks(t *testing.T) {
	for name, c := range map[string]struct {
		route    string
		messages int
		lead     time.Duration
	}{
		"another link": {"b d", 60, 100 * time.Millisecond},
		"its frame":    {"a d", 10, 0},
	} {
		t.Run(name, func(t *testing.T) {
			m := newAcquaintedMesh(t, "a-d b-d")
			m.atOnce(func() {
				for range c.messages {
					m.send(c.route, core.ClassMessage, strings.Repeat("x", 1000))
				}
				if c.lead > 0 {
					m.Run(c.lead)
				}
				m.send("a d", core.ClassRound, "vote")
			})
			if got := m.at("d"); len(got) != c.messages+1 || !isVote(got[0]) {
				t.Errorf("%d of %d packets came, and %d before the vote", len(got), c.messages+1, slices.IndexFunc(got, isVote))
			}
		})
	}
}

func TestSignedVoteWaitsForNoJunkButAFrameOnItsOwnLink(t *testing.T) {
	tooltest.Slow(t)
	const votes, gap, junkSize, fullFrame = 50, 10 * time.Millisecond, 1400, 32 << 10
	// play returns the longest time that a vote took, and the most junk that b signed for together with one.
	play := func(junk func(*mesh)) (slowest time.Duration, mostJunk int) {
		m := newAcquaintedMesh(t, "x-b a-b b-c b-d")
		m.Link(m.id("b"), m.id("c")).BytesPerSecond = 10_000_000
		m.every(100*time.Microsecond, 200*time.Millisecond, func() { junk(m) })
		r, began := m.relay("b"), m.Now()
		r.Build = func(draft *block.Draft) block.Built {
			var packets [core.NumClasses]int
			for _, slice := range draft.Slices {
				for _, p := range slice.Packets {
					packets[p.Entry.Class()]++
				}
			}
			if packets[core.ClassRound] > 0 {
				mostJunk = max(mostJunk, packets[core.ClassProof])
			}
			return r.Builder.Build(draft)
		}
		for range votes {
			m.send("a b c", core.ClassRound, "vote")
			m.every(100*time.Microsecond, gap, func() { junk(m) })
		}
		m.Run(time.Second)
		came := slices.DeleteFunc(m.at("c"), func(d delivery) bool { return !isVote(d) })
		if len(came) != votes {
			t.Errorf("%d of %d votes came", len(came), votes)
		}
		for n, vote := range came {
			slowest = max(slowest, vote.at-began-time.Duration(n)*gap)
		}
		return slowest, mostJunk
	}
	calm, _ := play(func(*mesh) {})
	for route, limit := range map[string]struct {
		wait time.Duration
		junk int
	}{
		"x b d": {500 * time.Microsecond, 0},
		"x b c": {7 * time.Millisecond, fullFrame / junkSize}, // The frame on the wire and the vote's own take 3.3 ms each.
	} {
		slowest, junk := play(func(m *mesh) { m.send(route, core.ClassProof, strings.Repeat("x", junkSize)) })
		if slowest-calm > limit.wait || junk > limit.junk {
			t.Errorf("beside junk on %q a vote waited %v, and one shared its signature with %d packets", route, slowest-calm, junk)
		}
	}
}
