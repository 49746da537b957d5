package gateway

import (
	"context"
	"errors"
	"math"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/client/actuator"
	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
	"github.com/quarantine-mesh/qmesh/verify"
)

func shedMotion(g *Gateway, id string) *client.Motion {
	now := time.Now()
	return &client.Motion{
		Authority: "main", Id: id, Body: []byte("shed"), Options: g.questions["shed"].options, Ordered: true,
		Deadline: timestamppb.New(now), Expires: timestamppb.New(now.Add(time.Minute)),
	}
}

func wantVote(t *testing.T, g *Gateway, m *client.Motion, want string) {
	t.Helper()
	option, why := g.choose(m)
	if (why == nil && option != want) || (why != nil && !strings.Contains("abstains: "+why.Error(), want)) || (why != nil && len(want) < 4) {
		t.Errorf("voted %q, %v; want %s", option, why, want)
	}
}

func TestVoteFollowsAFreshReadingAndNothingElse(t *testing.T) {
	g := example(t)
	wantVote(t, g, shedMotion(g, "x"), "nothing has been read yet")
	for _, c := range []struct {
		raw  float64
		age  time.Duration
		want string
	}{
		{49_500, 0, "0"}, {49_499, 0, "30"}, {49_000, 0, "30"}, {48_999, 0, "60"},
		{0, 0, "not valid"}, {65_535, 0, "not valid"}, {math.NaN(), 0, "not valid"}, {math.Inf(-1), 0, "not valid"},
		{49_000, 3 * time.Second, "stale"}, {49_000, -time.Minute, "ahead"},
	} {
		g.points["frequency"].report(field.Sample{Value: c.raw, Taken: time.Now().Add(-c.age)})
		wantVote(t, g, shedMotion(g, "x"), c.want)
	}
	for want, change := range map[string]func(*client.Motion){
		"no point answers":      func(m *client.Motion) { m.Body = []byte("shed more") },
		`of "south"`:            func(m *client.Motion) { m.Authority = "south" },
		"not the question's":    func(m *client.Motion) { m.Options = []string{"0", "100"} },
		"options are not":       func(m *client.Motion) { m.Ordered = false },
		"and valid_for is 1m0s": func(m *client.Motion) { m.Expires.Seconds++ },
	} {
		g.points["frequency"].report(field.Sample{Value: 49_000, Taken: time.Now()})
		m := shedMotion(g, "x")
		change(m)
		wantVote(t, g, m, want)
	}
}

func shedOrder(g *Gateway, slot uint64, id, winner string, age time.Duration) actuator.Order {
	opened := time.Now().Add(-age)
	return actuator.Order{Subject: "shed", Outcome: &verify.Outcome{
		Slot: slot, ID: id, Body: []byte("shed"), Options: g.questions["shed"].options, Ordered: true, Winner: winner, Opened: opened, Expires: opened.Add(time.Minute),
	}}
}

func TestVotersRefuseASecondOrderUntilTheEventIsOver(t *testing.T) {
	for name, c := range map[string]struct {
		age           time.Duration
		cleared, open bool
	}{
		"in force":                        {time.Second, false, true},
		"in force, and recovered":         {time.Second, true, true},
		"expired, and still low":          {10 * time.Minute, false, true},
		"expired, and recovered":          {10 * time.Minute, true, false},
		"still low after repeat_after":    {2 * time.Hour, false, false},
		"dated by a clock that was ahead": {-time.Hour, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			g := example(t)
			q := g.questions["shed"]
			err := g.events.ordered(q, shedOrder(g, 1, "auto/1", "30", c.age).Outcome)
			if c.cleared {
				g.endEvent(t.Context(), q)
			}
			if err := errors.Join(err, g.events.load()); err != nil {
				t.Fatal(err)
			}
			g.points["frequency"].report(field.Sample{Value: 49_000, Taken: time.Now()})
			wantVote(t, g, shedMotion(g, "by an operator"), "30")
			wantVote(t, g, shedMotion(g, "auto/2"), map[bool]string{true: "has had its order", false: "30"}[c.open])
		})
	}
}

func TestOnlyAnUnbrokenRunOfGoodReadingsEndsAnEvent(t *testing.T) {
	g := example(t)
	q := g.questions["shed"]
	synctest.Test(t, func(t *testing.T) {
		if err := g.events.ordered(q, shedOrder(g, 1, "auto/1", "30", 2*time.Minute).Outcome); err != nil {
			t.Fatal(err)
		}
		go g.watch(t.Context(), q)
		const good, low, unreadable = 50_000, 49_000, 0
		for i, step := range []struct {
			raw     float64
			seconds int
			open    bool
		}{{good, 9, true}, {low, 1, true}, {good, 9, true}, {unreadable, 20, true}, {good, 9, true}, {good, 2, false}} {
			for range step.seconds {
				q.point.report(field.Sample{Value: step.raw, Taken: time.Now()})
				time.Sleep(time.Second)
			}
			if g.events.open(q) != step.open {
				t.Fatalf("after step %d the event is open: %v", i, !step.open)
			}
		}
	})
}

func TestOutputsAreWrittenOnceAndOnlyByOrdersThatStand(t *testing.T) {
	g := example(t)
	var writes [2]atomic.Int32
	var brokerErr error
	for i, o := range g.questions["shed"].outputs {
		o.Write = func(context.Context, float64) error {
			writes[i].Add(1)
			return []error{nil, brokerErr}[i]
		}
	}
	obey := func(what string, order actuator.Order, coil, topic int32) {
		t.Helper()
		var err error
		if _, ours := g.subject(order.Outcome); ours {
			err = g.obey(t.Context(), order)
		}
		if got := [2]int32{writes[0].Swap(0), writes[1].Swap(0)}; got != [2]int32{coil, topic} || !errors.Is(err, brokerErr) {
			t.Errorf("%s: %v writes and %v, want %d and %d", what, got, err, coil, topic)
		}
	}
	obey("too little for the breaker", shedOrder(g, 1, "x", "25", 0), 0, 1)
	obey("a gateway's proposal that asks for nothing", shedOrder(g, 2, "auto/1", "0", 0), 0, 0)
	obey("an operator's order of 0", shedOrder(g, 3, "x", "0", 0), 0, 1)

	order := shedOrder(g, 4, "auto/2", "30", 0)
	brokerErr = errors.New("no broker")
	obey("one device is down", order, 1, 1)
	brokerErr = nil
	obey("it is back", order, 0, 1)

	twin := shedOrder(g, 5, "auto/3", "35", 0)
	twin.Last = actuator.Finished{Slot: 4, ID: order.ID, Expires: order.Expires}
	obey("another gateway asked at the same moment", twin, 0, 0)
	twin.Last.Expires = twin.Opened.Add(-time.Second)
	obey("the next event", twin, 1, 1)

	late := shedOrder(g, 6, "x", "30", 0)
	late.Superseded = true
	obey("superseded", late, 0, 0)
	late.Superseded, late.Options = false, []string{"30", "100"}
	obey("other options", late, 0, 0)
}
