package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/client/actuator"
	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
	"github.com/quarantine-mesh/qmesh/proto/qmesh/v1/qmeshv1connect"
)

const (
	healthEvery = time.Second
	// healthLife is how long a health value may be on its way.
	healthLife = 10 * time.Second
	// longHandover is how long a handover may wait before that is shown.
	longHandover = time.Minute
	// heartbeats is where the heartbeat starts again, so that it fits any register.
	heartbeats = 1 << 15
)

// The names of the health points. The second kind comes from the host's status, which needs the viewer's credential.
var (
	ownHealth    = []string{"heartbeat", "host_up", "blind", "bad_points", "bad_outputs", "bad_links", "bad_disk", "bad_clock", "needs_settings", "holds", "differs", "watch_only", "handover_waits", "stands_down", "unsure", missed, mismatched, conflicting, heldBack, unconfirmed}
	viewerHealth = []string{"ready", "quorum", "links_up", "spare_hosts", "quarantined", "suspect"}
)

func (g *Gateway) addHealth(name string, p place) (err error) {
	switch {
	case !slices.Contains(ownHealth, name) && !slices.Contains(viewerHealth, name):
		return fmt.Errorf("at: the health points are %q", slices.Concat(ownHealth, viewerHealth))
	case slices.Contains(viewerHealth, name) && g.viewer == nil:
		return errors.New("at: this point needs mesh.viewer_credential_file")
	}
	g.health[name], err = g.claim("health."+name, p)
	return err
}

// showHealth gives each point a writer of its own, so that a dead device holds up no other.
func (g *Gateway) showHealth(ctx context.Context) {
	var writers sync.WaitGroup
	defer writers.Wait()
	updates := map[string]chan float64{}
	for name, out := range g.health {
		values := make(chan float64)
		defer close(values)
		updates[name] = values
		writers.Go(func() {
			var last error
			for value := range values {
				err := out.Write(ctx, field.Command{Value: value, Expires: time.Now().Add(healthLife), Sending: func(peer string) error { return g.mayShow(out, peer) }})
				if last == nil {
					g.complain(ctx, "health point "+name+" cannot be written", err)
				}
				last = err
			}
		})
	}
	var blind bool
	for beat := 1; field.Sleep(ctx, healthEvery); beat++ {
		values := g.hostHealth(ctx)
		maps.Copy(values, g.countAlarms())
		values["heartbeat"], values["bad_points"] = float64(beat%heartbeats), 0
		for _, p := range g.points {
			values["bad_points"] += flag(p.review(g.log))
		}
		values["bad_disk"] = flag(g.diskFails(ctx))
		values["blind"] = flag(g.isBlind(ctx, &blind))
		values["handover_waits"] = flag(slices.ContainsFunc(g.obeyedSources(), func(s source) bool { return s.HandoverWaits() > longHandover }))
		g.shown.Store(&values)
		for name, value := range values {
			select {
			case updates[name] <- value:
			default:
			}
		}
	}
}

func (g *Gateway) hostHealth(ctx context.Context) map[string]float64 {
	brief, cancel := context.WithTimeout(ctx, healthEvery)
	defer cancel()
	// A host that refuses the agent's credential takes no vote and gives no order, however well it is.
	// Nor does one whose manifests cannot be trusted.
	who, err := g.agent.Glance(brief)
	g.noteAgent(who.GetAgent())
	err = cmp.Or(g.noteTrouble(), err)
	var answer *connect.Response[qmeshv1.StatusResponse]
	if err == nil && g.viewer != nil {
		answer, err = g.viewer.Status(brief, connect.NewRequest(&qmeshv1.StatusRequest{Rounds: 1, Near: true}))
	}
	if !g.reached(ctx, err) {
		return map[string]float64{"host_up": 0, "ready": 0, "quorum": 0, "links_up": 0}
	}
	if answer == nil {
		return map[string]float64{"host_up": 1}
	}
	status := answer.Msg
	values := map[string]float64{"host_up": 1, "ready": flag(status.GetReadiness().GetReady()), "quorum": 0, "links_up": float64(status.GetLinksUp())}
	for _, a := range status.GetAuthorities() {
		if a.GetName() == g.mesh.Authority {
			values["quorum"], values["spare_hosts"] = flag(a.GetSpare() >= 0), float64(max(a.GetSpare(), 0))
			values["quarantined"], values["suspect"] = float64(a.GetQuarantined()), float64(a.GetSuspect())
		}
	}
	return values
}

// reached reports whether a call to the host succeeded, and logs a change.
func (g *Gateway) reached(ctx context.Context, err error) bool {
	if !g.hostLost {
		g.complain(ctx, "the host gives no status", err)
	} else if err == nil {
		g.log.Info("the host is back")
	}
	g.hostLost = err != nil
	return err == nil
}

// lookout is a source that can tell when orders may pass it by, when one only seemed to have expired, and how far away the voters are.
type lookout interface {
	Blind() error
	BorneOut(opened, expires time.Time) bool
	Lag() time.Duration
}

var _ lookout = (*actuator.Actuator)(nil)

// lag returns what slow lines add to a question to the farthest authority.
func (g *Gateway) lag() (longest time.Duration) {
	for _, s := range g.obeyedSources() {
		if l, tells := s.(lookout); tells {
			longest = max(longest, l.Lag())
		}
	}
	return min(longest, hungAfter/8)
}

// borneOut reports whether the voters' clocks show an order to be in force.
func (g *Gateway) borneOut(o *order) bool {
	if len(g.sources) == 0 || !slices.Contains(g.authorities, o.Authority) {
		return false
	}
	l, tells := g.sourceOf(o.Authority).(lookout)
	return tells && l.BorneOut(o.Opened, o.Expires)
}

// isBlind reports whether the orders of some authority cannot be read, and logs a change from what it was.
func (g *Gateway) isBlind(ctx context.Context, was *bool) bool {
	var err error
	for _, s := range g.obeyedSources() {
		if l, tells := s.(lookout); tells {
			err = cmp.Or(err, l.Blind())
		}
	}
	if !*was {
		g.complain(ctx, "orders may be passing by", err)
	} else if err == nil {
		g.log.Info("orders can be read again")
	}
	*was = err != nil
	return *was
}

// diskFails logs a change too.
func (g *Gateway) diskFails(ctx context.Context) bool {
	err := g.disk.trouble()
	if !g.diskLost {
		g.complain(ctx, "the state needs attention. The gateway still trips, and closes only what it can record", err)
	}
	g.diskLost = err != nil
	return g.diskLost
}

func newViewer(conn *client.Conn, credential string) qmeshv1connect.OperatorServiceClient {
	return client.Service(conn, credential, qmeshv1connect.NewOperatorServiceClient)
}

func flag(set bool) float64 {
	if set {
		return 1
	}
	return 0
}
