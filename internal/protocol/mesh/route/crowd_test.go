package route_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/route"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func spurs(n int) string {
	edges := "d-x x-y y-d"
	for i := range n {
		edges += fmt.Sprintf(" x-s%d", i)
	}
	return edges
}

// crowdOf returns a mesh in which no routed packet reaches host d from so many dead ends, which see none of each other's traffic.
func crowdOf(n int) *echoes {
	e := layout(spurs(n))
	e.Conduct[e.Host("x").ID] = conducts["pass floods and probes"]
	return e
}

// searchesIn has all the dead ends keep asking d.
func (e *echoes) searchesIn(span time.Duration) (searches uint64) {
	d := e.Host("d").ID
	for range span / waitLimit {
		for _, h := range e.Hosts[3:] {
			h.Do(func(n *node.Node) {
				n.Routes.Lost(n.Routes.Path(d))
				n.Routes.Send(d, core.PortMail, core.ClassMessage, []byte{question})
			})
		}
		e.Run(waitLimit)
	}
	for _, h := range e.Hosts[3:] {
		searches += h.Node.Routes.Floods()
	}
	return searches
}

func TestHostsOnDeadEndsShareTheBudgetForSearches(t *testing.T) {
	const seconds = 20
	e := crowdOf(40)
	if searches := e.searchesIn(seconds * time.Second); searches > 20*seconds {
		t.Errorf("%d searches in %d s", searches, seconds)
	}
	for _, h := range e.Hosts[3:] {
		if h.Node.Routes.Floods() < 2 {
			t.Errorf("host %s got %d turns", h.Name, h.Node.Routes.Floods())
		}
	}
}

func TestBusyHostsInACrowdFloodFewSearchesAndFewerAnswers(t *testing.T) {
	tooltest.Slow(t)
	const seconds = 60
	e := crowdOf(60)
	for _, h := range e.Hosts {
		h.Overload = 100 * time.Millisecond
	}
	searches, answers := e.searchesIn(seconds*time.Second), e.Host("d").Node.Routes.Floods()
	if searches > 6*seconds || answers == 0 || answers > searches-30 {
		t.Errorf("%d searches and %d flooded answers in %d s", searches, answers, seconds)
	}
	for _, h := range e.Hosts[3:] {
		if h.Node.Routes.Floods() < 2 {
			t.Errorf("host %s got %d turns", h.Name, h.Node.Routes.Floods())
		}
	}
	t.Logf("%d searches and %d flooded answers", searches, answers)
}

func TestFiftyColludersDoNotSilenceABusyHostsSearches(t *testing.T) {
	tooltest.Slow(t)
	e := crowdOf(51)
	honest, d := e.Hosts[3], e.Host("d").ID
	honest.Overload = 100 * time.Millisecond
	for range 4 {
		before := honest.Node.Routes.Floods()
		for range 30 {
			for _, h := range e.Hosts[4:] {
				h.Do(func(n *node.Node) {
					n.Env.Net.Flood(nil, core.PortRoute, core.ClassMessage, route.Search{To: h.ID, Serial: n.Env.Rand.Uint64()}.Encode())
				})
			}
			e.Run(time.Second)
			honest.Do(func(n *node.Node) {
				n.Routes.Lost(n.Routes.Path(d))
				n.Routes.Send(d, core.PortMail, core.ClassMessage, []byte{question})
			})
		}
		if honest.Node.Routes.Floods() == before {
			t.Fatalf("no search in the 30 s before %v", e.Now())
		}
	}
}

func TestCrowdSeeksAHostThatIsReportedCutOffSparingly(t *testing.T) {
	tooltest.Slow(t)
	const seconds = 60
	e := crowdOf(60)
	e.Host("d").Crash()
	for _, h := range e.Hosts[3:] {
		h.Overload = 100 * time.Millisecond
		h.Node.Env.Outages.Hosts.Add(int(e.Host("d").ID))
	}
	searches := e.searchesIn(seconds * time.Second)
	if t.Logf("%d searches in %d s", searches, seconds); searches > 9*seconds/2 {
		t.Fail()
	}
}

func TestHostThatIsWronglyReportedCutOffIsStillSought(t *testing.T) {
	e := crowdOf(1)
	from, d := e.Hosts[3], e.Host("d").ID
	from.Node.Env.Outages.Hosts.Add(int(d))
	if e.tries(from.ID, d, 4) == 0 {
		t.Error("no search was answered")
	}
}
