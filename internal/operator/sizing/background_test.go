package sizing

import (
	"context"
	"fmt"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/daemon/host"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/operator/topology"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func given(body *manifest.Body, rate int64) Given {
	g := Given{Rate: rate}
	for _, link := range body.Links {
		g.Links = append(g.Links, topology.Link{A: int(link.A), B: int(link.B)})
	}
	return g
}

func links(count int, ends func(i int) (a, b int)) string {
	var edges []string
	for i := range count {
		a, b := ends(i)
		edges = append(edges, fmt.Sprintf("h%d-h%d", a, b))
	}
	return strings.Join(edges, " ")
}

// metered counts what a line carries each way. Each piece has the headers of TCP and IP, and is acknowledged.
type metered struct {
	net.Conn
	bytes *[2]atomic.Int64
}

func (m metered) count(direction, n int) {
	const headers = 52
	m.bytes[direction].Add(int64(n) + headers)
	m.bytes[1-direction].Add(headers)
}

func (m metered) Read(p []byte) (n int, err error) {
	defer func() { m.count(0, n) }()
	return m.Conn.Read(p)
}

func (m metered) Write(p []byte) (int, error) {
	m.count(1, len(p))
	return m.Conn.Write(p)
}

func TestIdleHostsSendNoMoreThanThePlanSaysAndNotFarLess(t *testing.T) {
	tooltest.Slow(t)
	for name, edges := range map[string]string{
		"star":  links(6, func(i int) (int, int) { return 0, i + 1 }),
		"ring":  links(10, func(i int) (int, int) { return i, (i + 1) % 10 }),
		"dense": "a-b a-c a-d a-e b-c b-d b-e c-d c-e d-e",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			hosttest.Test(t, func(t *testing.T) {
				body := sim.Layout(edges)
				body.Authorities[0].Period, body.Authorities[0].Deadline = 20*time.Second, 20*time.Second
				mesh, lines := hosttest.New(t, body), map[string]*[2]atomic.Int64{}
				for _, link := range body.Links {
					a, b := body.Hosts[link.A].Name, body.Hosts[link.B].Name
					lines[a+" "+b] = new([2]atomic.Int64)
					lines[b+" "+a] = lines[a+" "+b]
				}
				var running sync.WaitGroup
				t.Cleanup(running.Wait)
				for _, entry := range body.Hosts {
					options := mesh.Options(entry.Name)
					options.Dial = func(ctx context.Context, peer core.HostID, address string) (net.Conn, error) {
						conn, err := mesh.DialHost(ctx, peer, address)
						return metered{conn, lines[entry.Name+" "+body.Hosts[peer].Name]}, err
					}
					running.Go(func() { tooltest.Must(0, host.Run(t.Context(), options)) })
				}
				time.Sleep(30 * time.Second)
				for _, line := range lines {
					line[0].Store(0)
					line[1].Store(0)
				}
				const seconds = 128
				time.Sleep(seconds * time.Second)
				for _, link := range New(&body, given(&body, 0)).Links {
					line := lines[link.A+" "+link.B]
					if used := 8 * max(line[0].Load(), line[1].Load()) / seconds; used > link.Idle || 3*used < link.Idle || link.Needs < link.Idle {
						t.Errorf("%+v carries %d bit/s", link, used)
					}
				}
			})
		})
	}
}

func TestLinkThatCarriesSeldomRoundsMustStillCarryAnIdleMesh(t *testing.T) {
	body := sim.Layout(links(6, func(i int) (int, int) { return 0, i + 1 }))
	body.Authorities[0].Period, body.Authorities[0].Deadline = time.Minute, time.Minute
	if r := New(&body, given(&body, 9600)); len(r.Problems) != 6 || !strings.Contains(r.Problems[0], "an idle mesh needs") {
		t.Errorf("%q", r.Problems)
	}
}

func TestArchiverInADeadEndNeedsRoomToCatchUp(t *testing.T) {
	body := sim.Layout("a-b b-c c-a c-spur")
	body.Authorities[0].Voters = body.Authorities[0].Voters[:3]
	body.Authorities[0].Period, body.Authorities[0].Deadline = 100*time.Millisecond, time.Second
	spur := func() (link Link, host Host) {
		r := New(&body, given(&body, 100_000))
		for i := range 4 {
			if r.Links[i].B == "spur" {
				link = r.Links[i]
			}
			if r.Hosts[i].Name == "spur" {
				host = r.Hosts[i]
			}
		}
		return link, host
	}
	if link, host := spur(); link.Needs > link.Rate || host.HistoryADay != 0 {
		t.Errorf("with no history: %+v, %+v", link, host)
	}
	body.Archivers = []manifest.HostID{3}
	// Ten rounds a second of 350 bytes are 300 MB a day, which 100 kbit/s cannot carry in under 6 hours.
	if link, host := spur(); link.Needs < link.Rate || host.HistoryADay < 300e6 || host.CopySeconds < 6*3600 {
		t.Errorf("as an archiver: %+v, %+v", link, host)
	}
}

// The figures are the sectors that real hosts wrote to ext4 with blocks of 4 KiB, in bytes a second. The journal has the method.
func TestWritesCoverWhatDisksWereSeenToTake(t *testing.T) {
	for _, c := range []struct {
		period   time.Duration
		messages int
		seen     map[string]float64
	}{
		{24 * time.Hour, 0, map[string]float64{"a": 6_690, "relay": 5_643}},
		{10 * time.Second, 0, map[string]float64{"a": 12_372, "relay": 6_408}},
		{2 * time.Second, 0, map[string]float64{"a": 30_234, "d": 24_583, "relay": 8_759}},
		{500 * time.Millisecond, 0, map[string]float64{"a": 107_077, "d": 84_280, "relay": 12_158}},
		{24 * time.Hour, 1, map[string]float64{"a": 29_176}},
		{24 * time.Hour, 10, map[string]float64{"a": 156_767}},
		{24 * time.Hour, 50, map[string]float64{"a": 346_685}},
		{24 * time.Hour, 4500, map[string]float64{"a": 1_279_569}},
	} {
		body := sim.Layout("a-b b-c c-d d-a a-relay relay-c")
		body.Authorities[0].Voters, body.Authorities[0].Period, body.Authorities[0].Deadline = body.Authorities[0].Voters[:4], c.period, c.period
		g := given(&body, 0)
		g.Messages, g.PayloadBytes = c.messages, 100
		for _, host := range New(&body, g).Hosts {
			if seen, planned := c.seen[host.Name], host.WritesAYear/secondsAYear; seen > 0 && (planned < seen || planned > 3*seen) {
				t.Errorf("%+v: %s is planned to write %.0f", c, host.Name, planned)
			}
		}
	}
}

func TestPlanCountsTheFourthTripOfFourVoters(t *testing.T) {
	paths, syncs, refused := map[int]int64{}, map[int]int64{}, map[int]bool{}
	for _, voters := range []int{4, 5} {
		body := sim.Layout("a-b a-c a-d a-e")
		body.Authorities[0].Voters = body.Authorities[0].Voters[:voters]
		g := given(&body, 10_000_000)
		flash := server
		flash.SlowSync, body.Authorities[0].Deadline = 50_000, 2600*time.Millisecond
		g.Delay, g.Machines = 50*time.Millisecond, map[string]*Machine{"": &flash}
		r := New(&body, g)
		paths[voters], syncs[voters] = r.Authorities[0].Paths, r.Authorities[0].Syncs
		refused[voters] = strings.Contains(strings.Join(r.Problems, " "), "needs at least")
	}
	if syncs[4] != syncs[5]+50 {
		t.Errorf("four voters' syncs take %d ms, and five voters' %d", syncs[4], syncs[5])
	}
	if !refused[4] || refused[5] { // The whole round fits, but not the end of a close vote.
		t.Errorf("by the number of voters, the deadline is too short: %v", refused)
	}
	if paths[4] < paths[5]+100 {
		t.Errorf("four voters' trips take %d ms, and five voters' %d", paths[4], paths[5])
	}
}
