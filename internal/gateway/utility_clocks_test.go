package gateway

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/utility"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

func TestDeskHasAllThatWasSavedWhileItsClockWasWrong(t *testing.T) {
	tooltest.Slow(t)
	for _, wrong := range []time.Duration{-time.Hour, -70 * time.Second} {
		t.Run(fmt.Sprint(wrong), func(t *testing.T) {
			hosttest.Test(t, func(t *testing.T) {
				u := newUtilityOf(t, 3, 20, 0)
				var off atomic.Int64
				u.replace(utility.Centres[1], false)
				u.mesh.Wall = func() time.Time { return time.Now().Add(time.Duration(off.Load())) }
				u.replace("", false)
				give := func(r *qmeshv1.OrderRequest) {
					r.Authority, r.Give = utility.Authority, &qmeshv1.OrderRequest_Unseen{Unseen: true}
					tooltest.Must(u.desks[0].Order(hosttest.Context(t), connect.NewRequest(r)))
				}
				give(&qmeshv1.OrderRequest{Mw: new(5.0), Except: []string{u.Feeder(1, 1)}})
				u.direct(0, qmeshv1.DirectRequest_ACTION_OPEN, u.Feeder(0, 1))
				u.direct(0, qmeshv1.DirectRequest_ACTION_STAND_DOWN)
				time.Sleep(5 * time.Second)
				off.Store(int64(wrong))
				u.direct(0, qmeshv1.DirectRequest_ACTION_RESUME)
				u.direct(0, qmeshv1.DirectRequest_ACTION_CLOSE, u.Feeder(0, 1))
				give(&qmeshv1.OrderRequest{Mw: new(0.0), Include: []string{u.Feeder(1, 1)}})
				time.Sleep(20 * time.Second)
				off.Store(0)
				time.Sleep(70 * time.Second)
				if v := u.view(1); len(v.GetStandDowns())+len(v.GetFeeders())+len(v.GetConcerns()) > 0 {
					t.Errorf("it shows %v", v)
				}
				if err := u.order(1, 5); err != nil {
					t.Errorf("its own shed gets %v", err)
				}
			})
		})
	}
}

func TestRealGatewaysWithWrongClocksShedByTheVotersTime(t *testing.T) {
	tooltest.Slow(t)
	for _, wrong := range []time.Duration{2 * time.Hour, -time.Minute} {
		hosttest.Test(t, func(t *testing.T) {
			u := newUtilityOf(t, 3, 20, 0)
			for _, y := range u.yards {
				y.machine.ownOff.Store(int64(wrong))
			}
			time.Sleep(3 * time.Second)
			tooltest.Must(0, u.order(0, 5))
			time.Sleep(3 * time.Second)
			if u.judge(); u.trips != 1 {
				t.Errorf("with clocks %v ahead there are %d trips\n%s", wrong, u.trips, u.yards[0].machine.logged())
			}
			if logged := u.yards[0].machine.logged(); strings.Contains(logged, "is dated ahead of this machine") {
				t.Errorf("with clocks %v ahead its actuator goes by the wrong one\n%s", wrong, logged)
			}
		})
	}
}
