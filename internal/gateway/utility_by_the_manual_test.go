package gateway

import (
	"context"
	flags "flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/dnp3"
	"github.com/quarantine-mesh/qmesh/internal/format/step"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/utility"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

var (
	firstWatch = flags.Uint64("watch-seed", 1, "the seed of the first drawn watch in a control room")
	watches    = flags.Uint64("watches", 2, "how many to draw")
)

// controlRoom gives drawn commands to real hosts, and judges what the RTUs get by docs/dispatch.md alone.
type controlRoom struct {
	*wholeUtility
	draw     *rand.Rand
	breakers map[[2]int]*watched
	// down says which dispatchers have stood down. still is set from a stand-down until the next order after its end.
	down  [2]bool
	still bool
	// orderedAt is when an order was last being given.
	orderedAt time.Time
	stopped   map[int]bool
	copies    map[int]string
}

// watched is what the control room knows of one breaker.
type watched struct {
	// held says that it is open by name, and byCrew that a crew has opened it. doing is the command that is running on it.
	held, byCrew, spared, stuck, refuses bool
	doing                                qmeshv1.DirectRequest_Action
	lockedAt, trippedAt                  time.Time
}

func (r *controlRoom) breaker(i, b int) *watched {
	if r.breakers[[2]int{i, b}] == nil {
		r.breakers[[2]int{i, b}] = &watched{}
	}
	return r.breakers[[2]int{i, b}]
}

// check judges the controls since its last call, which comes before each change to what they are judged by.
func (r *controlRoom) check() {
	const seenWithin = 3 * time.Second
	for i, y := range r.yards {
		for _, c := range y.Controls()[y.judged:] {
			w, closes, wrong := r.breaker(i, c.Index), c.Code == dnp3.Close, ""
			byName := w.doing == map[bool]qmeshv1.DirectRequest_Action{true: qmeshv1.DirectRequest_ACTION_CLOSE, false: qmeshv1.DirectRequest_ACTION_OPEN}[closes]
			switch y.judged++; {
			case c.Index == 0:
				wrong = "it is exempt"
			case closes && !w.lockedAt.IsZero() && c.At.Sub(w.lockedAt) > seenWithin:
				wrong = "it is locked out"
			case closes && !r.sagSince.IsZero() && c.At.Sub(r.sagSince) > seenWithin:
				wrong = "there is a sag"
			case closes && r.down != [2]bool{}:
				wrong = "the authority stands down"
			case !closes && w.spared:
				wrong = "it is spared"
			case byName:
			case closes && (w.held || w.byCrew):
				wrong = "no order has opened it"
			case r.still && (closes || c.At.Sub(r.orderedAt) > step.ValidFor):
				wrong = "no order has been given since the stand-down"
			}
			if !closes {
				w.trippedAt = c.At
			}
			if r.Logf("%s:     %s gets %v", c.At.Format("15:04:05.0"), r.Feeder(i, c.Index), c.Code); wrong != "" {
				r.Fatalf("but %s\n%s", wrong, y.machine.logged())
			}
			if closes && !w.stuck {
				w.held, w.byCrew = false, false
			}
		}
	}
}

// command gives a directive. It returns nil unless that was seen to be saved.
func (r *controlRoom) command(centre int, action qmeshv1.DirectRequest_Action, feeder string) *qmeshv1.DirectResponse {
	ctx, cancel := context.WithTimeout(r.Context(), 2*time.Minute)
	defer cancel()
	answer, err := r.desks[centre].Direct(ctx, connect.NewRequest(&qmeshv1.DirectRequest{Authority: utility.Authority, Action: action, Feeder: feeder}))
	if err != nil {
		r.Logf("%s:   %v", time.Now().Format(time.TimeOnly), err)
		return nil
	}
	r.Logf("%s:   %v", time.Now().Format(time.TimeOnly), answer.Msg)
	return answer.Msg
}

func (r *controlRoom) switchByName(centre, i, b int, closes bool) (done bool) {
	w := r.breaker(i, b)
	w.doing = map[bool]qmeshv1.DirectRequest_Action{true: qmeshv1.DirectRequest_ACTION_CLOSE, false: qmeshv1.DirectRequest_ACTION_OPEN}[closes]
	done = r.command(centre, w.doing, r.Feeder(i, b)).GetDone()
	if r.check(); done && r.yards[i].Closed(b) != closes {
		r.Fatalf("it is done, and the contact says otherwise\n%s", r.yards[i].machine.logged())
	}
	w.doing, w.held = 0, w.held || done && !closes
	return done
}

func (r *controlRoom) standDown(centre int) {
	if saved := r.command(centre, qmeshv1.DirectRequest_ACTION_STAND_DOWN, "") != nil; saved {
		r.check()
		r.down[centre], r.still = true, true
	}
}

func (r *controlRoom) resume(centre int) {
	was := r.down
	r.down = [2]bool{}
	answer := r.command(centre, qmeshv1.DirectRequest_ACTION_RESUME, "")
	r.check()
	switch {
	case answer == nil:
		r.down = was
	case len(r.view(centre).GetStandDowns()) > 0: // It takes a second dispatcher, which the judge leaves to the desks' own tests.
		r.down[1-centre] = was[1-centre]
	}
}

func (r *controlRoom) give(centre int, mw float64, i, b int, sparing int) {
	request := &qmeshv1.OrderRequest{Authority: utility.Authority, Mw: &mw, RotateS: 20, StageS: 2, Give: &qmeshv1.OrderRequest_Unseen{Unseen: true}}
	w, wasStill := r.breaker(i, b), r.still
	switch sparing {
	case 0:
		request.Except = []string{r.Feeder(i, b)}
	case 1:
		request.Include, w.spared = []string{r.Feeder(i, b)}, false
	}
	r.still, r.orderedAt = r.down != [2]bool{}, time.Now().Add(time.Minute)
	_, err := r.desks[centre].Order(hosttest.Context(r.T), connect.NewRequest(request))
	r.Logf("%s:   %v MW, sparing %d: %v", time.Now().Format(time.TimeOnly), mw, sparing, err)
	r.check()
	if r.orderedAt = time.Now(); err == nil {
		w.spared = w.spared || sparing == 0
	} else if connect.CodeOf(err) == connect.CodeInvalidArgument {
		r.still = wasStill
	}
}

func (r *controlRoom) stateOf(i int) string {
	return filepath.Join(filepath.Dir(r.yards[i].machine.path), "gateway")
}

// toggleGateway stops one, or starts it with its own state, with none or with an old copy. Only one is stopped at a time.
func (r *controlRoom) toggleGateway(i, state int) {
	for other := range r.stopped {
		if state > 0 {
			tooltest.Must(0, os.RemoveAll(r.stateOf(other)))
		}
		if state > 1 {
			tooltest.Must(0, os.CopyFS(r.stateOf(other), os.DirFS(r.copies[other])))
		}
		r.Logf("  %s starts with state %d", r.Substation(other), state)
		r.startGateway(r.yards[other])
		clear(r.stopped)
		return
	}
	r.yards[i].stop()
	if r.stopped[i] = true; r.copies[i] == "" {
		r.copies[i] = filepath.Join(r.TempDir(), "copy")
		tooltest.Must(0, os.CopyFS(r.copies[i], os.DirFS(r.stateOf(i))))
	}
}

func (r *controlRoom) act() {
	centre, i, b, third := r.draw.IntN(2), r.draw.IntN(2), 1+r.draw.IntN(r.Breakers-1), r.draw.IntN(3)
	if r.wholeUtility.down == utility.Centres[centre] {
		centre = 1 - centre
	}
	y, w := r.yards[i], r.breaker(i, b)
	deeds := []struct {
		name  string
		times int
		do    func()
	}{
		{"open", 3, func() { r.switchByName(centre, i, b, false) }},
		{"close", 3, func() { r.switchByName(centre, i, b, true) }},
		{"stand down", 1, func() { r.standDown(centre) }},
		{"resume", 3, func() { r.resume(centre) }},
		{"an order", 4, func() { r.give(centre, float64(15*r.draw.IntN(4)), i, b, r.draw.IntN(4)) }},
		{"a gateway stops or starts", 5, func() { r.toggleGateway(i, third) }},
		{"a centre is lost", 1, func() { r.replace(utility.Centres[centre], third == 0) }},
		{"a gateway is cut off", 1, func() { r.replace(r.Substation(i), false) }},
		{"all hosts run", 3, func() { r.replace("", false) }},
		{"a breaker sticks or is freed", 1, func() { w.stuck = third == 0; y.Stick(b, w.stuck) }},
		{"a breaker refuses or obeys", 1, func() { w.refuses = third == 0; y.Refuse(b, w.refuses) }},
		{"a lockout is set or lifted", 2, func() {
			if w.lockedAt = (time.Time{}); third == 0 {
				w.lockedAt = time.Now()
			}
			y.LockOut(b, third == 0)
		}},
		{"a crew switches", 1, func() {
			if !w.stuck && time.Since(w.trippedAt) > 15*time.Second { // Sooner, no contact can tell whose opening it was.
				y.Move(b, !y.Closed(b))
				w.held, w.byCrew = false, !y.Closed(b)
			}
		}},
		{"the frequency changes", 1, func() { r.setSag(r.sagSince.IsZero() && third == 0) }},
	}
	for at := r.draw.IntN(30); ; deeds = deeds[1:] {
		if at -= deeds[0].times; at < 0 {
			break
		}
	}
	r.check()
	r.Logf("%s: %s (centre %d, %s, %d)", time.Now().Format(time.TimeOnly), deeds[0].name, centre, r.Feeder(i, b), third)
	deeds[0].do()
}

// mend ends all faults, after which each breaker must close by name.
func (r *controlRoom) mend() {
	r.check()
	r.setSag(false)
	if r.replace("", false); len(r.stopped) > 0 {
		r.toggleGateway(0, 0)
	}
	for at, w := range r.breakers {
		w.stuck, w.refuses, w.lockedAt = false, false, time.Time{}
		r.yards[at[0]].Stick(at[1], false)
		r.yards[at[0]].Refuse(at[1], false)
		r.yards[at[0]].LockOut(at[1], false)
	}
	time.Sleep(90 * time.Second)
	r.check()
	r.resume(0)
	r.resume(1)
	r.give(0, 0, 0, 1, 2)
	time.Sleep(45 * time.Second)
	for i, y := range r.yards {
		for b := 1; b < r.Breakers; b++ {
			if r.check(); !y.Closed(b) && !r.switchByName(0, i, b, true) {
				r.Fatalf("%s cannot be closed: %v\n%s", r.Feeder(i, b), r.view(0), y.machine.logged())
			}
		}
	}
}

func TestDrawnWatchesOfAControlRoomKeepToTheManual(t *testing.T) {
	tooltest.Slow(t)
	for seed := *firstWatch; seed < *firstWatch+*watches; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			hosttest.Test(t, func(t *testing.T) {
				draw := rand.New(rand.NewPCG(seed, 7))
				u := newUtilityOf(t, 3, 60, time.Duration(draw.IntN(3))*150*time.Millisecond)
				r := &controlRoom{wholeUtility: u, draw: draw, breakers: map[[2]int]*watched{}, stopped: map[int]bool{}, copies: map[int]string{}}
				for range 36 {
					r.act()
					time.Sleep(time.Duration(draw.IntN(1<<(8+draw.IntN(8)))) * time.Millisecond)
				}
				r.mend()
			})
		})
	}
}
