package check

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/history"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/plan"
)

// refuse records that hosts refused the messages that refuses picks, and delivered the rest. It returns how many they refused.
func (s *story) refuse(refuses func(flow int, due time.Duration) bool, reasons ...history.Fate) (count float64) {
	for i, flow := range s.plan.Flows {
		for n := range s.plan.DueBefore(i, history.Never) {
			due := s.plan.Due(i, n)
			s.recorder.Told(i, history.Offered, n, 1, due)
			if !refuses(i, due) {
				s.recorder.Told(i, history.Queued, n, 1, due)
				s.recorder.Received(flow.From, flow.To, s.plan.AppendPayload(nil, i, n), due+20*milli)
				continue
			}
			count++
			for _, fate := range append(reasons, history.Refused) {
				s.recorder.Told(i, fate, n, 1, due)
			}
		}
	}
	return count
}

func TestHostThatRefusesEverythingFailsWhateverReasonItGives(t *testing.T) {
	for _, reasons := range [][]history.Fate{nil, {history.BoxFull}} {
		s := newStory(t, smallMesh+lightTraffic)
		refused := s.refuse(func(flow int, due time.Duration) bool { return s.plan.Flows[flow].From == s.host("1") && due >= 0 }, reasons...)
		s.want(s.judge(), []string{"M2"}, figures{"messages.owed_missed": refused, "messages.expired_with_room": 0})
	}
}

func TestHostMayRefuseForFiveSecondsAfterAHealAndNoLonger(t *testing.T) {
	for until, broken := range map[time.Duration][]string{14900 * milli: nil, 16 * second: {"M2"}} {
		s := newStory(t, smallMesh+lightTraffic+event("4s", "partition", "hosts = [\"1\"]\nfor = \"6s\""), "traffic.logged_per_host=100")
		s.refuse(func(flow int, due time.Duration) bool {
			return s.plan.Flows[flow].From == s.host("1") && due > 4*second && due < until
		})
		s.want(s.judge(), broken, nil)
	}
}

// A link has room for 235 messages a second. The large flow is owed none, and the small one all.
func TestSmallFlowIsOwedItsShareBesideOneThatIsTooLarge(t *testing.T) {
	for starved, broken := range map[int][]string{0: nil, 1: {"M2"}} {
		s := thinMesh(t, "a,b\n", "")
		s.plan.Flows = []plan.Flow{{From: s.host("a"), To: s.host("b"), Rate: 400}, {From: s.host("a"), To: s.host("b"), Rate: 5}}
		s.recorder = history.NewRecorder(s.plan, history.Machine{Count: 1, Cores: 2, Hosts: s.plan.Graph.BFS(0).Order})
		s.refuse(func(flow int, due time.Duration) bool { return flow == starved && due > 6*second })
		s.want(s.judge(), broken, nil)
	}
}

// 100,000 bytes a second hold 235 messages of 425 bytes, or 190 beside the receipts of as many that go the other way.
func TestRoomIsPricedWithHeadersAndReceipts(t *testing.T) {
	for _, c := range []struct {
		there, back float64
		room        bool
	}{{230, 1, true}, {240, 1, false}, {185, 185, true}, {200, 200, false}} {
		s := thinMesh(t, "a,b\n", "")
		s.plan.Flows = []plan.Flow{{From: s.host("a"), To: s.host("b"), Rate: c.there}, {From: s.host("b"), To: s.host("a"), Rate: c.back}}
		j := &judge{plan: s.plan, truth: newTruth(s.plan, s.recorder.Finish(0)), rooms: map[roomKey]*room{}}
		if j.hadRoom(Owed, 0, 12*second) != c.room {
			t.Errorf("%+v is judged wrongly", c)
		}
	}
}

// With a round trip of 100 ms, TCP gets 926 kbit/s through a loss of 1%, and 414 through 5%.
func TestLossyLinkHasTheRoomThatTCPGetsOutOfIt(t *testing.T) {
	for loss, fits := range map[float64]bool{0: true, 0.01: true, 0.05: false} {
		s := thinMesh(t, "a,b\n", "")
		s.plan.Links[0].Delay, s.plan.Links[0].Loss = 50*milli, loss
		s.plan.Flows = []plan.Flow{{From: s.host("a"), To: s.host("b"), Rate: 200}}
		j := &judge{plan: s.plan, truth: newTruth(s.plan, s.recorder.Finish(0)), rooms: map[roomKey]*room{}}
		if j.hadRoom(Owed, 0, 12*second) != fits {
			t.Errorf("a loss of %v is judged wrongly", loss)
		}
	}
}

func TestOnlyAFullMailboxOrExhaustedCPUExcusesARefusal(t *testing.T) {
	const heavy = "traffic = {logged_per_host = 20, size = [200000, 200000], expiry = \"60s\"}\nmesh.link_rate = \"1000Mbit\"\n"
	for name, c := range map[string]struct {
		reasons []history.Fate
		cores   float64
		broken  []string
	}{
		"no excuse":   {nil, 0.5, []string{"M2"}},
		"a full box":  {[]history.Fate{history.BoxFull}, 0.5, nil},
		"a full core": {nil, 0.95, nil},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t, smallMesh+heavy)
			s.plan.Flows = []plan.Flow{{From: 1, To: 2, Rate: 5}}
			s.recorder = history.NewRecorder(s.plan, history.Machine{Count: 1, Cores: 2, Hosts: s.plan.Graph.BFS(0).Order})
			s.refuse(func(_ int, due time.Duration) bool { return due > 15*second }, c.reasons...)
			s.want(s.judge(func(r *history.Record) {
				for at := time.Duration(0); at <= 20*second; at += second {
					r.Usage = append(r.Usage, history.Usage{Host: 1, At: at, CPU: time.Duration(c.cores * float64(at))})
				}
			}), c.broken, nil)
		})
	}
}

func TestMessagesThatWereConsumedLongAgoFillNoMailbox(t *testing.T) {
	s := newStory(t, smallMesh+"traffic = {logged_per_host = 20, size = [100000, 100000], expiry = \"60s\"}\nmesh.link_rate = \"1000Mbit\"\n")
	s.plan.Flows = []plan.Flow{{From: 1, To: 2, Rate: 5}}
	s.recorder = history.NewRecorder(s.plan, history.Machine{Count: 1, Cores: 2, Hosts: s.plan.Graph.BFS(0).Order})
	refused := s.refuse(func(_ int, due time.Duration) bool { return due > 15*second }, history.BoxFull)
	s.recorder.Told(0, history.Consumed, 0, s.plan.DueBefore(0, 15*second), 15*second)
	s.want(s.judge(), []string{"M2"}, figures{"messages.owed_missed": refused})
}

func TestSmallFlowThatExpiresBesideALargeOneIsMissed(t *testing.T) {
	s := thinMesh(t, "a,b\n", "")
	s.plan.Flows = []plan.Flow{{From: s.host("a"), To: s.host("b"), Rate: 400}, {From: s.host("a"), To: s.host("b"), Rate: 5}}
	s.recorder = history.NewRecorder(s.plan, history.Machine{Count: 1, Cores: 2, Hosts: s.plan.Graph.BFS(0).Order})
	first, count := s.plan.DueBefore(1, 6*second), 10
	for _, fate := range []history.Fate{history.Offered, history.Queued, history.Undeliverable} {
		s.recorder.Told(1, fate, first, count, 12*second)
	}
	s.want(s.judge(), []string{"M2"}, figures{"messages.owed_missed": float64(count)})
}
