package history_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/history"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// outpost is the host at the far end of two lines from the five voters.
const outpost = 6

type lines struct {
	kbit       int
	delay      time.Duration
	undeclared bool
}

func newOutpost(t *testing.T, l lines, change func(*manifest.Body)) *world {
	body := sim.Layout("a-b a-c a-d a-e b-c b-d b-e c-d c-e d-e e-f f-g")
	body.Issued, body.Authorities[0].Voters = sim.Epoch, body.Authorities[0].Voters[:5]
	for host := core.HostID(5); host <= outpost && !l.undeclared; host++ {
		body.Declare(manifest.Between(host-1, host), manifest.Line{Rate: int64(l.kbit) * 1000, Delay: l.delay, HasDelay: true})
	}
	if change != nil {
		change(&body)
	}
	w := newWorld(t, body)
	for host := core.HostID(5); host <= outpost; host++ {
		w.Link(host-1, host).BytesPerSecond, w.Link(host-1, host).Delay = l.kbit*125, l.delay
	}
	w.dated = true
	w.Run(time.Minute)
	return w
}

// saveMany returns the first of so many slots in a row.
func (w *world) saveMany(count int) (first uint64) {
	first = w.save()
	for range count - 1 {
		w.save()
	}
	return first
}

// list returns how many of some slots read as saved on the outpost.
func (w *world) list(from uint64, count int) (saved int) {
	done := false
	w.Hosts[outpost].Do(func(n *node.Node) {
		tooltest.Must(0, n.Rounds.Slots(0, from, count, func(results []history.Result) {
			for _, r := range results {
				if r.State == history.Saved {
					saved++
				}
			}
			done = true
		}))
	})
	w.RunUntil(5*time.Minute, func() bool { return done })
	return saved
}

func TestOneListingGivesEveryTallyOnAnyLine(t *testing.T) {
	tooltest.Slow(t)
	for _, l := range []lines{
		{kbit: 128, delay: 20 * time.Millisecond}, {kbit: 32, delay: 150 * time.Millisecond}, {kbit: 19, delay: 150 * time.Millisecond},
		{kbit: 1000, delay: 550 * time.Millisecond}, {kbit: 64, delay: 2500 * time.Millisecond},
		{kbit: 1000, delay: 550 * time.Millisecond, undeclared: true},
	} {
		t.Run(fmt.Sprint(l), func(t *testing.T) {
			const tallies = 70
			w := newOutpost(t, l, nil)
			first, began, before := w.saveMany(tallies), w.Now(), w.Link(5, outpost).Bytes
			saved, size := w.list(first, tallies), tallies*len(w.held(0, first).Record.Encode())
			if crossed := w.Link(5, outpost).Bytes - before; saved != tallies || !l.undeclared && crossed > 3*size {
				t.Errorf("%d of %d tallies came in %v, and %d bytes crossed for their %d", saved, tallies, w.Now()-began, crossed, size)
			}
		})
	}
}

func TestReadersThatNeverPauseAllGetTheirAnswersOnAThinLine(t *testing.T) {
	tooltest.Slow(t)
	w := newOutpost(t, lines{kbit: 32, delay: 150 * time.Millisecond}, nil)
	slot, reads := w.saveMany(150), map[history.State]int{}
	w.Hosts[outpost].Do(func(n *node.Node) {
		var read func()
		read = func() {
			slot++ // The host keeps what it has just read.
			tooltest.Must(0, n.Rounds.Read(0, slot, func(r history.Result) {
				reads[r.State]++
				read()
			}))
		}
		for range 6 {
			read()
		}
	})
	if w.Run(2 * time.Minute); reads[history.Saved] < 40 || len(reads) > 1 {
		t.Errorf("the reads ended as %v", reads)
	}
}

func TestArchiverBehindThinLinesKeepsUp(t *testing.T) {
	tooltest.Slow(t)
	w := newOutpost(t, lines{kbit: 64, delay: 20 * time.Millisecond}, func(b *manifest.Body) { b.Archivers = []manifest.HostID{0, outpost} })
	w.saveMany(200)
	if held := w.count(outpost); held < 150 {
		t.Errorf("it holds %d of 200 tallies", held)
	}
}

func TestVoterOnAThinSpurGetsWhatItMissedOnceItsLinkIsBack(t *testing.T) {
	body := sim.Layout("a-b b-c c-d a-d d-e")
	body.Issued = sim.Epoch
	body.Declare(manifest.Between(3, 4), manifest.Line{Rate: 1_000_000})
	w := newWorld(t, body)
	w.Run(20 * time.Second)
	w.Partition(4)
	slot := w.save()
	w.Run(6 * time.Second)
	w.Heal()
	w.Run(10 * time.Second)
	w.wantHolders(slot, 0, 1, 2, 3, 4)
}
