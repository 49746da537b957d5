package gateway

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/dnp3"
	"github.com/quarantine-mesh/qmesh/internal/testkit/rtu"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/utility"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

func (u *wholeUtility) direct(centre int, action qmeshv1.DirectRequest_Action, feeder ...string) *qmeshv1.DirectResponse {
	request := &qmeshv1.DirectRequest{Authority: utility.Authority, Action: action, Feeder: strings.Join(feeder, "")}
	return tooltest.Must(u.desks[centre].Direct(hosttest.Context(u.T), connect.NewRequest(request))).Msg
}

// wipe has all gateways and desks lose their state at once.
func (u *wholeUtility) wipe() {
	for _, y := range u.yards {
		y.stop()
		tooltest.Must(0, os.RemoveAll(filepath.Join(filepath.Dir(y.machine.path), "gateway")))
	}
	for _, centre := range utility.Centres {
		u.replace(centre, true)
	}
	u.replace("", false)
	for _, y := range u.yards {
		u.startGateway(y)
	}
	time.Sleep(time.Minute)
}

// wantStill lets time pass, in which no RTU may get a control.
func (u *wholeUtility) wantStill(lasts time.Duration) {
	u.Helper()
	u.judge()
	time.Sleep(lasts)
	for i, y := range u.yards {
		if controls := y.Controls()[y.judged:]; len(controls) > 0 {
			u.Fatalf("%s has got %+v", u.Substation(i), controls)
		}
	}
}

func TestStandDownStopsARealRotationAndOutlastsTheLossOfEveryState(t *testing.T) {
	tooltest.Slow(t)
	hosttest.Test(t, func(t *testing.T) {
		u := newWholeUtility(t)
		tooltest.Must(0, u.order(0, 20))
		time.Sleep(10 * time.Second)
		u.yards[4].stop()
		if r := u.direct(0, qmeshv1.DirectRequest_ACTION_STAND_DOWN); r.GetDone() || r.GetConfirmed() != 4 || strings.Join(r.GetUnconfirmed(), "") != u.Substation(4) {
			t.Fatalf("with one gateway stopped, the answer is %v", r)
		}
		u.startGateway(u.yards[4])
		u.wantStill(time.Minute)
		u.wipe()
		if v := u.view(1); len(v.GetStandDowns()) != 1 || strings.Contains(strings.Join(v.GetConcerns(), ""), "these gateways") {
			t.Fatalf("with every state lost, a desk shows %v", v)
		}
		if r := u.direct(1, qmeshv1.DirectRequest_ACTION_RESUME); r.GetDone() || u.order(1, 0) == nil {
			t.Fatalf("another dispatcher alone gets %v, or can restore", r)
		}
		if r := u.direct(0, qmeshv1.DirectRequest_ACTION_RESUME); !r.GetDone() {
			t.Fatalf("its giver gets %v", r)
		}
		u.wantStill(time.Minute)
		tooltest.Must(0, u.order(1, 30))
		time.Sleep(time.Minute)
		if u.judge(); u.closes == 0 {
			t.Errorf("a new order does not rotate: %v", u.view(1))
		}
	})
}

func TestRealFeedersStaySparedAndOpenByNameThroughTheLossOfEveryState(t *testing.T) {
	tooltest.Slow(t)
	hosttest.Test(t, func(t *testing.T) {
		u := newUtilityOf(t, 3, 20, 0)
		const openIt, closeIt = qmeshv1.DirectRequest_ACTION_OPEN, qmeshv1.DirectRequest_ACTION_CLOSE
		for _, c := range []struct {
			action qmeshv1.DirectRequest_Action
			yard   int
		}{{openIt, 0}, {openIt, 1}, {openIt, 2}, {closeIt, 1}, {openIt, 3}, {closeIt, 2}, {closeIt, 3}} { // Three fill the limit.
			if r := u.direct(0, c.action, u.Feeder(c.yard, 1)); !r.GetDone() || u.yards[c.yard].Closed(1) != (c.action == closeIt) {
				t.Fatalf("%v gets %v", c, r)
			}
		}
		request := &qmeshv1.OrderRequest{Authority: utility.Authority, Mw: new(0.0), Except: []string{u.Feeder(1, 1)}, Give: &qmeshv1.OrderRequest_Unseen{Unseen: true}}
		tooltest.Must(u.desks[0].Order(hosttest.Context(t), connect.NewRequest(request)))
		time.Sleep(10 * time.Second)
		u.wipe()
		controls := len(u.yards[1].Controls())
		tooltest.Must(0, u.order(1, 10))
		for range 120 {
			time.Sleep(time.Second)
			off := 0.0
			for i, y := range u.yards {
				for b := range u.Breakers {
					off += u.MW(i, b) * flag(!y.Closed(b))
				}
			}
			spared := slices.ContainsFunc(u.yards[1].Controls()[controls:], func(c rtu.Operated) bool { return c.Index == 1 })
			if off > 20 || u.yards[0].Closed(1) || spared {
				t.Fatalf("%v MW are off, and a desk shows %v", off, u.view(1))
			}
		}
		if u.yards[0].Move(1, true); u.closesSoFar() == 3 {
			t.Errorf("nothing has rotated: %v", u.view(1))
		}
		time.Sleep(10 * time.Second)
		if strings.Contains(fmt.Sprint(u.view(0)), "OPENED") || strings.Contains(fmt.Sprint(u.view(0)), "by name") {
			t.Errorf("SCADA has closed it, and a desk shows %v", u.view(0))
		}
	})
}

func (u *wholeUtility) closesSoFar() (n int) {
	for _, y := range u.yards {
		n += len(slices.DeleteFunc(y.Controls(), func(c rtu.Operated) bool { return c.Code != dnp3.Close }))
	}
	return n
}
