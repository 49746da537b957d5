package gateway

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// sag has the gateway propose, and get its order.
func (b *bench) sag(hertz float64, amount string) {
	b.t.Helper()
	b.set("frequency", hertz)
	b.wantAsked(second, "shed")
	b.automatic("shed", amount)
}

func TestSagIsAskedAboutAgainOnlyIfItDeepensOrItsShedHasExpired(t *testing.T) {
	onBench(t, declared, func(b *bench) {
		b.sag(49.3, "30")
		b.wantAsked(10*second, "")
		b.restart(second)
		b.wantAsked(validFor-11*second, "")
		b.sag(48.5, "60")
		b.set("frequency", 49.3)
		b.wantAsked(validFor-second, "")
		b.want(0, "trip=1", "")
		b.wantAsked(2*second, "shed")
	})
}

func TestLastingSagIsOneEventUntilRepeatAfter(t *testing.T) {
	tooltest.Slow(t)
	onBench(t, strings.Replace(oldPulse, "propose = { below = 49.5 }", "propose = { below = 49.5, repeat_after = '12m' }", 1), func(b *bench) {
		b.set("frequency", 49.3)
		b.grantSheds(12*time.Minute - second)
		b.want(0, "trip=1", unconfirmed)
		b.grantSheds(time.Minute)
		b.want(0, "trip=1", unconfirmed)
	})
}

func TestValueThatHoversAtAThresholdFloodsNothing(t *testing.T) {
	onBench(t, declared, func(b *bench) {
		for range 8 {
			b.set("frequency", 49.4)
			time.Sleep(600 * time.Millisecond)
			b.set("frequency", 49.6)
		}
		b.wantAsked(0, "shed shed")
	})
}

func TestOnlyAnUnbrokenRunOfGoodReadingsEndsAnEvent(t *testing.T) {
	for calm, want := range map[time.Duration]string{8 * second: "", 12 * second: "shed"} {
		onBench(t, declared, func(b *bench) {
			b.sag(49.3, "30")
			b.set("frequency", 49.7)
			time.Sleep(calm)
			b.set("frequency", 49.3)
			b.wantAsked(second, want)
		})
	}
}

func TestGatewayThatCouldNotSeeTheCalmAsksAgainThoughItsOwnBreakerShowsTheShed(t *testing.T) {
	for _, tables := range []string{declared, oldCoil, latched, oldPulse} {
		onBench(t, tables, func(b *bench) {
			b.sag(49.3, "30")
			time.Sleep(second)
			b.restart(time.Minute)
			b.wantAsked(2*second, "shed")
		})
	}
}

func TestShortRestartInASagRepeatsNoPulse(t *testing.T) {
	onBench(t, oldPulse, func(b *bench) {
		b.sag(49.3, "30")
		b.grantSheds(70 * second)
		b.restart(2 * second)
		b.wantAsked(10*second, "")
		b.grantSheds(time.Minute)
		b.sag(48.5, "60")
		b.want(5*second, "trip=1", unconfirmed)
	})
}

func TestShedThatWasMissedOrUndoneInASagIsAskedForAgain(t *testing.T) {
	onBench(t, declared, func(b *bench) {
		b.with(func() { b.answer = field.ErrRefused })
		b.sag(49.3, "30")
		b.wantAsked(validFor-second, "")
		b.with(func() { b.answer = nil; b.lost = true })
		b.wantAsked(2*second, "shed")
		b.with(func() { b.lost = false })
		b.automatic("shed", "30")
		b.want(validFor-2*second, "trip=1", "")
		b.set("position", 0)
		b.wantAsked(second, "shed")
	})
}

func TestWhatGatewaysShedMayBeUndoneByHandOnceTheEventIsOver(t *testing.T) {
	onBench(t, declared, func(b *bench) {
		b.sag(49.3, "30")
		b.set("frequency", 49.7)
		time.Sleep(time.Minute)
		b.set("position", 0)
		b.want(second, "trip=1", "")
	})
}

func TestGatewaysProposeToRestoreOnceAndOnlyTheirOwnShed(t *testing.T) {
	onBench(t, declared, func(b *bench) {
		b.wantAsked(time.Minute, "")
		b.sag(49.3, "30")
		b.set("frequency", 50)
		b.wantAsked(5*second, "restore")
		b.automatic("restore", "restore")
		b.wantAsked(time.Minute, "")
		b.want(0, "trip=1 shut=1", "")
		b.sag(49.3, "30") // It is asked about at once.
		b.order("shed", "30")
		b.set("frequency", 50)
		b.wantAsked(time.Minute, "")
	})
}

func TestRestoreIsNotProposedSoEarlyThatItWouldExpireBeforeTheShed(t *testing.T) {
	onBench(t, strings.Replace(declared, `restores = "shed"`, "restores = 'shed'\nvalid_for = '8s'", 1), func(b *bench) {
		b.sag(49.3, "30")
		b.set("frequency", 50)
		b.wantAsked(24*second, "")
		b.wantAsked(3*second, "restore")
	})
}

func TestRestoreThatWaitedAllItsLifeForNewsIsProposedAgain(t *testing.T) {
	onBench(t, declared, func(b *bench) {
		b.sag(49.3, "30")
		b.set("frequency", 49.7)
		time.Sleep(time.Minute)
		b.with(func() { b.cutOff = true })
		b.automatic("restore", "restore")
		b.set("frequency", 50)
		b.wantAsked(time.Minute, "")
		b.want(0, "trip=1", heldBack)
		b.with(func() { b.cutOff = false })
		time.Sleep(6 * second)
		b.with(func() {
			if len(b.asked) == 0 {
				t.Error("it is not proposed again")
			}
		})
		b.automatic("restore", "restore")
		b.want(second, "shut=1", "")
	})
}

func (b *bench) motion(id, proposer, question string) *client.Motion {
	q, now := b.g.questionFor(question), time.Now()
	return &client.Motion{
		Authority: "main", Id: id, Proposer: proposer, Body: []byte(question), Options: q.options, Ordered: q.ordered,
		Deadline: timestamppb.New(now), Expires: timestamppb.New(now.Add(validFor)),
	}
}

func TestOneSubstationGetsNoVoteToCloseThatTheVotersTablesDoNotAskFor(t *testing.T) {
	for tables, proposed := range map[string]string{declared: "restore", strings.Replace(declared, "propose = { above", "#", 1): "hold"} {
		onBench(t, tables, func(b *bench) {
			wantVote(t, b.g, b.motion("x", "dispatcher", "restore"), "restore")
			wantVote(t, b.g, b.motion("x", "gateway", "restore"), "only an operator")
			wantVote(t, b.g, b.motion("auto/x", "gateway", "restore"), proposed)
			wantVote(t, b.g, b.motion("x", "dispatcher", "close g7/feeder"), "close")
			wantVote(t, b.g, b.motion("x", "gateway", "close g7/feeder"), "only an operator")
			wantVote(t, b.g, b.motion("auto/x", "dispatcher", "close g7/feeder"), "only an operator")
			b.set("frequency", 49.3)
			wantVote(t, b.g, b.motion("x", "dispatcher", "close g7/feeder"), "hold")
			b.set("frequency", 50)
			wantVote(t, b.g, b.motion("auto/x", "gateway", "restore"), "hold")
		})
	}
}

func TestProposalOrdersOnlyWhatItWasMadeFor(t *testing.T) {
	onBench(t, oldFeeder, func(b *bench) {
		o := b.outcome("", "feeder", "close")
		wantVote(t, b.g, b.motion(o.ID, "gateway", "feeder"), "hold")
		b.give(o)
		b.want(time.Minute, "", "")
	})
}

func TestFallingAmountNeedsMostAgentsBehindIt(t *testing.T) {
	onBench(t, strings.Replace(level, "amounts =", "otherwise = 50\namounts =", 1), func(b *bench) {
		for backers, want := range map[int]bool{1: false, 3: true} {
			o := b.outcome("dispatcher", "shed", "20")
			o.Agents, o.Votes = 5, make([]int, len(o.Options))
			o.Votes[2], o.Votes[5] = backers, 5-backers
			if _, is := b.g.orderIn(o); is != want {
				t.Errorf("with %d of 5 behind it, it is an order: %v", backers, is)
			}
		}
	})
}

// overdue is a host whose slots are seconds, and whose first round stays overdue. It lets the second id wait for ever.
type overdue struct{ ids []string }

func (*overdue) Describe(context.Context) (*client.Identity, error) {
	return &client.Identity{ProposesTo: []string{"main"}, PresentSlots: map[string]uint64{"main": uint64(time.Now().Unix())}}, nil
}

func (h *overdue) Propose(ctx context.Context, p *client.Proposal) (*client.Opening, error) {
	if h.ids = append(h.ids, p.GetId()); tally.DateOf(p.GetId()) != uint64(time.Now().Unix()) {
		return nil, errors.New("the id is not dated with the present slot: " + p.GetId())
	}
	if len(h.ids) == 2 {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return &client.Opening{Slot: uint64(len(h.ids)), Deadline: timestamppb.Now()}, nil
}

func (h *overdue) Result(_ context.Context, _ string, slot uint64) (*client.Result, error) {
	if slot == 1 {
		return &client.Result{State: client.Overdue}, nil
	}
	return &client.Result{State: client.Saved, Motion: &client.Motion{Id: h.ids[slot-1]}}, nil
}

func TestProposalThatStaysOverdueOrWaitsIsPutAgainUnderANewDate(t *testing.T) {
	onBench(t, declared, func(b *bench) {
		host := new(overdue)
		if tooltest.Must(0, b.g.ask(b.t.Context(), host, b.g.questions["shed"])); len(host.ids) != 3 {
			t.Errorf("it proposed %q", host.ids)
		}
	})
}
