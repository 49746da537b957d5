package gateway

import (
	"context"
	flags "flag"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/daemon/credential"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/dnp3"
	"github.com/quarantine-mesh/qmesh/internal/format/step"
	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
	driver "github.com/quarantine-mesh/qmesh/internal/gateway/field/dnp3"
	"github.com/quarantine-mesh/qmesh/internal/testkit/rtu"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/utility"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
	"github.com/quarantine-mesh/qmesh/proto/qmesh/v1/qmeshv1connect"
)

var (
	firstRotation = flags.Uint64("rotation-seed", 1, "the seed of the first drawn rotation")
	rotations     = flags.Uint64("rotations", 2, "how many rotations to draw")
)

// wholeUtility is real hosts, desks, gateways and DNP3 RTUs on a fake clock.
type wholeUtility struct {
	*testing.T
	utility.Utility
	mesh  *hosttest.Mesh
	yards []*yard
	desks []qmeshv1connect.DispatchServiceClient
	takes time.Duration
	// down is the host that is stopped, if any. sagSince is zero at 60 Hz.
	down          string
	sagSince      time.Time
	trips, closes int
}

// yard is one substation.
type yard struct {
	*rtu.DNP3
	machine *site
	stop    func()
	// judged counts the controls that have been judged. open and byMesh say where each breaker stood after those, and whether a trip had put it there.
	judged              int
	open, byMesh, stuck map[int]bool
	// excused holds the breakers that may need a person: since their last trip they have been stuck, or their gateway has restarted.
	excused map[int]bool
}

func newWholeUtility(t *testing.T) *wholeUtility { return newUtilityOf(t, 4, 60, 0) }

// newUtilityOf has RTUs that take some time for each request.
func newUtilityOf(t *testing.T, breakers, limitMW int, takes time.Duration) *wholeUtility {
	u := &wholeUtility{T: t, takes: takes, Utility: utility.Utility{Substations: 5, Breakers: breakers, LimitMW: limitMW, Period: time.Second, ShortestRotation: 20 * time.Second}}
	u.mesh = hosttest.Start(t, tooltest.Must(u.Body(t.TempDir(), slices.Repeat([]string{"127.0.0.1"}, u.Substations))))
	for i := range u.Substations {
		path := tooltest.Must(u.WriteGateway(u.mesh.Network, i, u.mesh.Folder(u.Substation(i))))
		y := &yard{DNP3: u.RTU(i), open: map[int]bool{}, byMesh: map[int]bool{}, stuck: map[int]bool{}, excused: map[int]bool{}}
		y.machine = &site{bench: &bench{t: t, locks: map[string]*site{}}, booted: time.Now(), path: path}
		u.yards = append(u.yards, y)
		u.mesh.AwaitReady(u.Substation(i))
		u.startGateway(y)
		t.Cleanup(func() { y.stop() })
	}
	for _, name := range utility.Dispatchers {
		conn, token := u.mesh.Dial(name)
		u.desks = append(u.desks, client.Service(conn, token, qmeshv1connect.NewDispatchServiceClient))
	}
	time.Sleep(5 * time.Second)
	return u
}

type slowLine struct {
	net.Conn
	takes time.Duration
}

func (l slowLine) Read(data []byte) (int, error) {
	n, err := l.Conn.Read(data)
	if n > 0 { // A look at the socket that finds nothing has not crossed the line.
		time.Sleep(l.takes)
	}
	return n, err
}

func (u *wholeUtility) startGateway(y *yard) {
	dial := func(ctx context.Context, address string, timeout time.Duration) (net.Conn, error) {
		conn, err := y.Dial(ctx, address, timeout)
		return slowLine{conn, u.takes}, err
	}
	protocols := map[string]func(field.Settings) (field.Device, error){"dnp3": (&driver.Masters{Dial: dial}).New}
	g := tooltest.Must(loadWith(y.machine.path, slog.New(slog.NewTextHandler(y.machine.bench, nil)), protocols))
	g.machine, g.wall = y.machine, func() time.Time { return time.Now().Add(time.Duration(y.machine.ownOff.Load())) }
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { tooltest.Must(0, g.Run(ctx)) })
	y.stop = func() {
		cancel()
		running.Wait()
	}
}

func (u *wholeUtility) order(centre int, mw float64) error {
	_, err := u.desks[centre].Order(hosttest.Context(u.T), connect.NewRequest(&qmeshv1.OrderRequest{
		Authority: utility.Authority, Mw: &mw, RotateS: 20, StageS: 2, Give: &qmeshv1.OrderRequest_Unseen{Unseen: true},
	}))
	return err
}

func (u *wholeUtility) view(centre int) *qmeshv1.SheddingView {
	return tooltest.Must(u.desks[centre].Shedding(hosttest.Context(u.T), connect.NewRequest(&qmeshv1.SheddingRequest{}))).Msg.GetAuthorities()[0]
}

// judge goes through the controls that the RTUs have had since the last call. It comes before each change to the equipment.
func (u *wholeUtility) judge() {
	for i, y := range u.yards {
		for _, c := range y.Controls()[y.judged:] {
			b, closes := c.Index, c.Code == dnp3.Close
			switch name := u.Feeder(i, b); {
			case b == 0:
				u.Errorf("%v: %s is exempt, and got a command", c.At, name)
			case closes && y.open[b] && !y.byMesh[b]:
				u.Errorf("%v: %s was closed, and the mesh had not opened it\n%s", c.At, name, y.machine.logged())
			case closes && !u.sagSince.IsZero() && c.At.Sub(u.sagSince) > 2*time.Second:
				u.Errorf("%v: %s was closed in a sag", c.At, name)
			}
			switch y.judged++; {
			case y.stuck[b] || y.open[b] != closes:
			case closes:
				y.open[b], y.byMesh[b], u.closes = false, false, u.closes+1
			default:
				y.open[b], y.byMesh[b], y.excused[b], u.trips = true, true, false, u.trips+1
			}
		}
	}
}

// replace stops a host, or none, and starts the one that was stopped.
func (u *wholeUtility) replace(host string, wipe bool) {
	if u.down != "" {
		u.mesh.Start(u.down)
		u.mesh.AwaitCaughtUp(u.down)
	}
	if u.down = host; host != "" {
		u.mesh.Stop(host)
	}
	if wipe {
		u.mesh.Wipe(host)
		tooltest.Must(0, os.RemoveAll(u.mesh.Folder(host).Path("dispatch")))
	}
}

// forge proposes a step that sheds a hospital, or one that passes the limit, with a dispatcher's stolen credential.
func (u *wholeUtility) forge(centre int, hospital bool) {
	s := step.Step{Order: step.Order{KW: 1000}, After: 1 << 60, Open: []int{u.Breakers}}
	if !hospital {
		s.Open = []int{1, 2, 3, 5, 6, 7, 9, 10, 11, 13, 14, 15, 17}
	}
	ctx, cancel := context.WithTimeout(u.Context(), 10*time.Second)
	defer cancel()
	thief := u.mesh.Agent(utility.Dispatchers[centre])
	id, _ := thief.Dated(ctx, utility.Authority, "step/forged") // Its host may be down.
	result, _ := thief.Decide(ctx, &client.Proposal{Authority: utility.Authority, Id: id, Body: s.Body(), Options: step.Options(), ValidForMs: 30_000})
	if result.GetWinner() == step.Switch {
		u.Errorf("the voters agreed to %s", s.Body())
	}
}

// moveByHand has the one excuse, which docs/gateway.md states: no contact can tell an opening within confirm_within of a trip from that trip's.
func (u *wholeUtility) moveByHand(y *yard, b int) {
	y.Move(b, y.open[b])
	y.open[b] = !y.Closed(b)
	y.byMesh[b] = y.open[b] && slices.ContainsFunc(y.Controls(), func(c rtu.Operated) bool {
		return c.Index == b && c.Code == dnp3.Trip && time.Since(c.At) <= defaultConfirmWithin
	})
	if y.byMesh[b] {
		y.excused[b] = true
		u.Log("excused: the crew has opened a stuck breaker just after a trip")
	}
}

// reopen has a crew close each shed feeder of a substation and open it again, while no step can reach it.
func (u *wholeUtility) reopen(i int) {
	u.replace(u.Substation(i), false)
	time.Sleep(3 * time.Second)
	u.judge()
	y := u.yards[i]
	shed := maps.Clone(y.byMesh)
	for _, closed := range []bool{true, false} {
		for b := range u.Breakers {
			if shed[b] {
				y.Move(b, closed)
				y.open[b], y.byMesh[b] = !closed, false
			}
		}
		time.Sleep(time.Second)
		u.judge()
	}
	u.replace("", false)
}

func (u *wholeUtility) strike(draw *rand.Rand) {
	centre, i, b, coin := draw.IntN(2), draw.IntN(u.Substations), 1+draw.IntN(u.Breakers-1), draw.IntN(2) == 0
	y := u.yards[i]
	faults := []struct {
		name string
		do   func()
	}{
		{"a new order", func() { _ = u.order(centre, float64(10*draw.IntN(4))) }}, // It may fail: only the breakers are judged.
		{"a centre is lost", func() { u.replace(utility.Centres[centre], coin) }},
		{"a gateway is cut off from the mesh", func() { u.replace(u.Substation(i), false) }},
		{"all hosts run", func() { u.replace("", false) }},
		{"a gateway restarts", func() {
			y.stop()
			u.judge()
			y.excused = maps.Clone(y.byMesh)
			time.Sleep(time.Duration(draw.IntN(15)) * time.Second)
			u.startGateway(y)
		}},
		{"a breaker sticks or is freed", func() { y.stuck[b], y.excused[b] = !y.stuck[b], true; y.Stick(b, y.stuck[b]) }},
		{"a crew switches", func() { u.moveByHand(y, b) }},
		{"the frequency changes", func() { u.setSag(u.sagSince.IsZero() && coin) }},
		{"a thief proposes", func() { u.forge(centre, coin) }},
	}
	fault := faults[draw.IntN(len(faults))]
	u.judge()
	u.Logf("%s: %s (centre %d, %s, %v)", time.Now().Format(time.TimeOnly), fault.name, centre, u.Feeder(i, b), coin)
	fault.do()
}

func (u *wholeUtility) setSag(sag bool) {
	hertz := 60.0
	if u.sagSince = (time.Time{}); sag {
		hertz, u.sagSince = 59.2, time.Now()
	}
	for _, y := range u.yards {
		y.SetFrequency(hertz)
	}
}

func TestDrawnRotationsCloseOnlyWhatTheyOpenedSpareHospitalsAndForgetNoFeeder(t *testing.T) {
	tooltest.Slow(t)
	for seed := *firstRotation; seed < *firstRotation+*rotations; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			hosttest.Test(t, func(t *testing.T) { playRotation(newWholeUtility(t), rand.New(rand.NewPCG(seed, 0))) })
		})
	}
}

func playRotation(u *wholeUtility, draw *rand.Rand) {
	tooltest.Must(0, u.order(0, 20))
	time.Sleep(30 * time.Second)
	if u.judge(); u.closes == 0 || u.view(1).GetOffMw() < 20 {
		u.Fatalf("with no fault, %d breakers have closed again, and the standby shows %v", u.closes, u.view(1))
	}
	for range 16 {
		u.strike(draw)
		time.Sleep(3*time.Second + time.Duration(draw.IntN(15_000))*time.Millisecond)
	}
	u.reopen(max(0, slices.IndexFunc(u.yards, func(y *yard) bool { return !y.Closed(1) || !y.Closed(2) || !y.Closed(3) })))
	u.forge(0, true)
	u.judge()
	u.setSag(false)
	time.Sleep(45 * time.Second)
	if err := u.order(draw.IntN(2), 0); err != nil {
		u.Fatal(err, u.yards[0].machine.logged())
	}
	time.Sleep(45 * time.Second)
	u.judge()
	left := 0
	for centre := range u.desks {
		v := u.view(centre)
		for i, y := range u.yards {
			for b, open := range y.byMesh {
				paged := slices.ContainsFunc(v.GetFeeders(), func(f *qmeshv1.FeederView) bool {
					return f.GetName() == u.Feeder(i, b) && f.GetState() == qmeshv1.FeederView_STATE_FAILED_TO_CLOSE
				})
				if open && (!paged || !y.excused[b]) {
					u.Errorf("%s is forgotten: centre %d shows %v\n%s", u.Feeder(i, b), centre, v, y.machine.logged())
				} else if open && centre == 0 {
					left++
				}
			}
		}
	}
	u.Logf("%d trips, %d closes, and %d feeders that are left to a person: %v", u.trips, u.closes, left, u.view(0).GetFeeders())
}

func TestFinishedOrderLeavesNothingThatNeedsAttention(t *testing.T) {
	tooltest.Slow(t)
	hosttest.Test(t, func(t *testing.T) {
		u := newWholeUtility(t)
		tooltest.Must(0, u.order(0, 20))
		time.Sleep(30 * time.Second)
		tooltest.Must(0, u.order(1, 0))
		time.Sleep(2 * time.Minute)
		conn, _ := u.mesh.Dial(utility.Dispatchers[0])
		viewer := client.Service(conn, credential.FirstViewer(u.mesh.Secrets[u.Substations]), qmeshv1connect.NewOperatorServiceClient)
		if concerns := tooltest.Must(viewer.Status(t.Context(), connect.NewRequest(&qmeshv1.StatusRequest{}))).Msg.GetConcerns(); len(concerns) > 0 {
			t.Error(concerns)
		}
	})
}

func TestOrderThatAnotherHostsStepOvertakesIsPutAgain(t *testing.T) {
	tooltest.Slow(t)
	hosttest.Test(t, func(t *testing.T) {
		u := newWholeUtility(t)
		var both sync.WaitGroup
		for centre, mw := range []float64{10, 20} {
			both.Go(func() {
				if err := u.order(centre, mw); err != nil {
					t.Error(err)
				}
			})
		}
		both.Wait()
		if time.Sleep(5 * time.Second); u.view(0).GetOrderedMw() != u.view(1).GetOrderedMw() {
			t.Error(u.view(0), u.view(1))
		}
	})
}

func TestRotationGoesOnOnceVotersAreBack(t *testing.T) {
	tooltest.Slow(t)
	for _, c := range []struct{ stopped, started int }{{1, 0}, {2, 2}, {2, 1}, {5, 5}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			hosttest.Test(t, func(t *testing.T) {
				u := newWholeUtility(t)
				tooltest.Must(0, u.order(0, 5))
				time.Sleep(5 * time.Second)
				for i := range c.stopped {
					u.mesh.Stop(u.Substation(u.Substations - 1 - i))
				}
				time.Sleep(30 * time.Second)
				for i := range c.started {
					u.mesh.Start(u.Substation(u.Substations - c.stopped + i))
				}
				u.judge()
				before := u.closes
				time.Sleep(30 * time.Second)
				failed := func(concern string) bool { return strings.HasPrefix(concern, "failed") }
				if u.judge(); u.closes == before || slices.ContainsFunc(u.view(0).GetConcerns(), failed) {
					t.Errorf("%d breakers have closed since, and the centre shows %v", u.closes-before, u.view(0))
				}
			})
		})
	}
}

func TestManyBreakersBehindASlowLineAllOpenAndCloseAgain(t *testing.T) {
	tooltest.Slow(t)
	hosttest.Test(t, func(t *testing.T) {
		u := newUtilityOf(t, 13, 1000, 150*time.Millisecond)
		tooltest.Must(0, u.order(0, 1000))
		time.Sleep(10 * time.Second)
		if u.judge(); u.trips != 60 || len(u.view(0).GetConcerns()) > 1 {
			t.Errorf("%d have opened, and the centre says %q", u.trips, u.view(0).GetConcerns())
		}
		restore := &qmeshv1.OrderRequest{Authority: utility.Authority, Mw: new(0.0), StageMw: 1000, Give: &qmeshv1.OrderRequest_Unseen{Unseen: true}}
		tooltest.Must(u.desks[0].Order(t.Context(), connect.NewRequest(restore)))
		time.Sleep(10 * time.Second)
		if u.judge(); u.closes != u.trips {
			t.Errorf("%d of %d have closed again", u.closes, u.trips)
		}
	})
}

func TestCentreThatReachesNoQuorumDoesNotSayThatAllIsWell(t *testing.T) {
	tooltest.Slow(t)
	hosttest.Test(t, func(t *testing.T) {
		u := newWholeUtility(t)
		wantUnsure := func(want bool) {
			t.Helper()
			if time.Sleep(15 * time.Second); u.view(1).GetUnsure() != want || len(u.view(1).GetConcerns()) > 0 != want {
				t.Errorf("the centre shows %v", u.view(1))
			}
		}
		wantUnsure(false)
		u.mesh.Stop(u.Substation(0))
		u.mesh.Stop(u.Substation(1))
		wantUnsure(true)
		u.mesh.Start(u.Substation(0))
		u.mesh.Start(u.Substation(1))
		wantUnsure(false)
	})
}

func TestCentreThatHasJustStartedPicksNoLockedOutFeeder(t *testing.T) {
	tooltest.Slow(t)
	hosttest.Test(t, func(t *testing.T) {
		u := newWholeUtility(t)
		for _, y := range u.yards {
			y.LockOut(1, true)
		}
		time.Sleep(3 * time.Second)
		u.replace(utility.Centres[0], false)
		u.replace("", false)
		request := &qmeshv1.OrderRequest{Authority: utility.Authority, Mw: new(1.0)}
		plan := tooltest.Must(u.desks[0].Order(t.Context(), connect.NewRequest(request))).Msg
		if open := plan.GetOpen(); len(open) != 1 || strings.HasSuffix(open[0].GetName(), " 1") {
			t.Error(plan)
		}
	})
}
