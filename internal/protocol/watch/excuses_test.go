package watch_test

import (
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/watch/suspect"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// onlyWay has x as the only way to y.
func onlyWay(t *testing.T) *world {
	w := newWorld(t, sim.Layout("a-b a-c b-c a-d b-d a-e c-e a-x x-y"))
	w.Run(20 * time.Second)
	return w
}

// loses has the first host report, each second, that a message through x to y was lost.
func (w *world) loses(seconds int) {
	path := core.Path{0, w.Host("x").ID, w.Host("y").ID}
	for range seconds {
		w.Hosts[0].Do(func(n *node.Node) {
			n.Env.Mishaps.Fire(core.Mishap{Kind: core.LostPacket, Count: 1, Path: path, Chances: []float64{0, 0.9, 0}})
		})
		w.Run(time.Second)
	}
}

func TestOnlyVotersRelayThatDropsJustItsRepliesIsNamedWithIt(t *testing.T) {
	tooltest.Slow(t)
	w := onlyWay(t)
	w.drops(w.Host("x").ID, func(p *block.Packet) bool {
		return p.Entry.Origin() == w.Host("y").ID && p.Entry.Port() != core.PortWatch
	})
	w.rounds(25)
	if found := w.look(1).Suspects; len(found) != 1 || found[0].Host != w.Host("x").ID || len(found[0].Alike) != 1 {
		t.Errorf("the suspects are %+v", found)
	}
}

func TestRelayThatKeepsExcusingItsLossesIsNamedAndNeverConfirmed(t *testing.T) {
	tooltest.Slow(t)
	w := onlyWay(t)
	x := w.Host("x")
	x.Node.Env.LoadUntil[core.Short] = time.Hour
	w.loses(20)
	w.wantSuspects(1, "")
	w.loses(60)
	w.wantSuspects(1, "x once")
	w.loses(int(2 * suspect.Lasts / time.Second))
	w.wantSuspects(1, "x repeated")
}

func TestRelayThatDropsEverythingIsConfirmedThoughItPleadsOverload(t *testing.T) {
	tooltest.Slow(t)
	w := onlyWay(t)
	x := w.Host("x")
	x.Node.Env.LoadUntil[core.Short] = time.Hour
	w.drops(x.ID, routed)
	w.rounds(25)
	w.wantSuspects(1, "x confirmed or another")
}

func TestUnansweredQuestionsAndTimeoutsOnAPathThatWorksNameNobody(t *testing.T) {
	tooltest.Slow(t)
	w := onlyWay(t)
	path := core.Path{0, w.Host("x").ID, w.Host("y").ID}
	for second := range 90 {
		w.Hosts[0].Do(func(n *node.Node) {
			if n.Routes.Lost(path); second%30 == 5 {
				n.Routes.Missed(path)
				n.Routes.Delivered(path, time.Millisecond)
			}
		})
		w.Run(time.Second)
	}
	w.wantSuspects(1, "")
	w.loses(1)
	w.Run(20 * time.Second)
	w.wantSuspects(1, "x once")
}

func TestHostThatRepeatsItsOwnPacketsDoesNotFrameItsRelay(t *testing.T) {
	tooltest.Slow(t)
	w := onlyWay(t)
	y := w.Host("y")
	path := core.Path{y.ID, w.Host("x").ID, 0}
	packet := block.NewPacket(path, core.PortWatch, core.ClassMessage, 1, []byte{0})
	for range 3000 {
		y.Do(func(n *node.Node) { n.Env.Net.SendPacket(path, packet) })
		w.Run(10 * time.Millisecond)
	}
	if replayed := w.Hosts[0].Node.Relay.Stats().Replayed; replayed < 2000 {
		t.Fatalf("only %d replays came", replayed)
	}
	w.wantSuspects(1, "")
}

func TestRelayIsNotNamedForAHostBehindItThatHasTimeOnlyForVotes(t *testing.T) {
	tooltest.Slow(t)
	w := onlyWay(t)
	env := w.Host("y").Node.Env
	env.LoadUntil[core.Short] = time.Hour
	receive := env.Ports[core.PortWatch]
	env.Ports[core.PortWatch] = func(p core.Packet) {
		if p.Class != core.ClassMessage {
			receive(p)
		}
	}
	w.loses(90)
	w.wantSuspects(1, "")
}

// lags has a host answer later than any test waits.
func (w *world) lags(name string) {
	env := w.Host(name).Node.Env
	receive := env.Ports[core.PortWatch]
	env.Ports[core.PortWatch] = func(p core.Packet) { env.After(15*time.Second, func() { receive(p) }) }
}

func TestOverloadedRelayFailsNoTestForAHostWhoseAnswersAllWaitForIt(t *testing.T) {
	tooltest.Slow(t)
	w := onlyWay(t)
	w.Host("x").Node.Env.LoadUntil[core.Short] = time.Hour
	w.lags("y")
	w.loses(120)
	w.wantSuspects(1, "")
}

func TestRelayFailsNoTestOfMessagesWhileItsTesterIsShortOfTime(t *testing.T) {
	tooltest.Slow(t)
	w := onlyWay(t)
	w.lags("y")
	for range 40 {
		w.Hosts[0].Node.Env.LoadUntil[core.Short] = w.Hosts[0].Node.Env.Now() + 2*time.Second // It tests in between.
		w.loses(4)
	}
	w.wantSuspects(1, "")
}

func TestRelayIsNotConfirmedForAHostBehindItThatAloneIsOverloaded(t *testing.T) {
	tooltest.Slow(t)
	w := onlyWay(t)
	w.Host("y").Node.Env.LoadUntil[core.Short] = time.Hour
	w.lags("y")
	w.loses(120)
	w.wantSuspects(1, "")
}

// wantNoFailedTest demands that whoever is listed is so only for its excuses.
func (w *world) wantNoFailedTest() {
	w.t.Helper()
	for _, s := range w.look(1).Suspects {
		for _, saw := range s.Reports {
			if saw.Level > suspect.Once || saw.Counts[suspect.LostProbes] > 0 {
				w.t.Errorf("%s is suspect, %v: %s", w.Hosts[s.Host].Name, saw.Level, saw.Words())
			}
		}
	}
}

// losesReplies is loses, for votes.
func (w *world) losesReplies(seconds int, each func(second int)) {
	path := core.Path{0, w.Host("x").ID, w.Host("y").ID}
	for second := range seconds {
		each(second)
		w.Hosts[0].Do(func(n *node.Node) {
			n.Env.Mishaps.Fire(core.Mishap{Kind: core.LostReplies, Count: 1, Path: path, Chances: []float64{0, 0.9, 0}})
		})
		w.Run(time.Second)
	}
}

func TestRelayFailsNoTestForALinkWhoseModemHoldsSeconds(t *testing.T) {
	tooltest.Slow(t)
	w := onlyWay(t)
	link := w.Link(w.Host("x").ID, w.Host("y").ID)
	w.losesReplies(190, func(second int) { link.Delay = min(time.Duration(second)*125*time.Millisecond, 6*time.Second) })
	w.wantNoFailedTest()
}

func TestRelayFailsNoTestForABusyHostThatSendsNoHeartbeatsAndNoEchoes(t *testing.T) {
	tooltest.Slow(t)
	w := onlyWay(t)
	y := w.Host("y")
	build := y.Node.Relay.Build
	y.Node.Relay.Build = func(draft *block.Draft) block.Built {
		for i := range draft.Slices {
			draft.Slices[i].Packets = slices.DeleteFunc(draft.Slices[i].Packets, func(p block.Packet) bool { return p.Entry.Port() == core.PortWatch })
		}
		return build(draft)
	}
	w.losesReplies(120, func(int) {
		y.Do(func(n *node.Node) {
			n.Env.Net.Send(core.Path{y.ID, w.Host("x").ID}, core.PortRelay, core.ClassRound, []byte{0})
		})
	})
	w.wantNoFailedTest()
}

func TestDropperIsConfirmedWithinAMinuteThoughOneOfItsLinksLags(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t, sim.Layout("a-b a-c b-c a-x x-y x-z x-v"))
	w.Link(w.Host("x").ID, w.Host("v").ID).Delay = 2 * time.Second
	w.Run(20 * time.Second)
	w.drops(w.Host("x").ID, routed)
	w.losesReplies(55, func(int) {})
	w.wantSuspects(1, "x confirmed")
}
