package api_test

import (
	"context"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
	"github.com/quarantine-mesh/qmesh/proto/qmesh/v1/qmeshv1connect"
)

// freezable is the socket of a process that can be paused.
type freezable struct {
	net.Conn
	frozen *atomic.Bool
}

func (c freezable) Write(p []byte) (int, error) {
	for c.frozen.Load() {
		time.Sleep(time.Second)
	}
	return c.Conn.Write(p)
}

func followMotionsUnless(t *testing.T, mesh *hosttest.Mesh, agent string, frozen *atomic.Bool) {
	transport := &http.Transport{Protocols: new(http.Protocols), DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
		conn, err := hosttest.Dial(ctx, mesh.Socket(agent))
		return freezable{conn, frozen}, err
	}}
	transport.Protocols.SetUnencryptedHTTP2(true)
	_, credential := mesh.Dial(agent)
	request := connect.NewRequest(&qmeshv1.FollowRequest{Motions: true})
	request.Header().Set("Authorization", "Bearer "+credential)
	checked(qmeshv1connect.NewAgentServiceClient(&http.Client{Transport: transport}, "http://localhost").Follow(t.Context(), request))(t)
}

func TestStatusNamesFrozenAndEndedAgentsWhileNoRoundIsHeld(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		mesh := startSquare(t)
		var frozen atomic.Bool
		defer frozen.Store(false)
		ctx, end := context.WithCancel(t.Context())
		hosttest.KeepVoting(t, mesh.Agent("a"))
		followMotionsUnless(t, mesh, "b", &frozen)
		followMotionsUnless(t, mesh, "c", &frozen)
		hosttest.VoteUntil(ctx, mesh.Agent("d"))
		want := func(after time.Duration, stopped bool, silent ...string) {
			t.Helper()
			time.Sleep(after)
			view := checked(operatorOn(t, mesh, "a").Status(t.Context(), connect.NewRequest(&qmeshv1.StatusRequest{})))(t).Msg.GetAuthorities()[0]
			if !slices.Equal(view.GetSilentAgents(), silent) || (view.GetMayHaveStopped() != "") != stopped {
				t.Errorf("with the agents %v gone, it says %q", silent, view.GetConcerns())
			}
		}
		want(2*time.Minute, false)
		end()
		want(35*time.Second, false, "d")
		frozen.Store(true)
		want(40*time.Second, true, "b", "c", "d")
		frozen.Store(false)
		want(10*time.Second, false, "d")
	})
}

func TestSpareIsUnknownWhileItHangsOnAgentsThatNoPingReaches(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	for _, proxy := range []bool{false, true} {
		hosttest.Test(t, func(t *testing.T) {
			mesh := startSquare(t)
			for _, agent := range fourHosts {
				transport := &http.Transport{Protocols: new(http.Protocols), DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
					return hosttest.Dial(ctx, mesh.Socket(agent))
				}}
				transport.Protocols.SetUnencryptedHTTP2(proxy)
				transport.Protocols.SetHTTP1(!proxy)
				_, credential := mesh.Dial(agent)
				request := connect.NewRequest(&qmeshv1.FollowRequest{Motions: true})
				request.Header().Set("Authorization", "Bearer "+credential)
				if proxy {
					request.Header().Set("X-Forwarded-For", "192.0.2.1")
				}
				checked(qmeshv1connect.NewAgentServiceClient(&http.Client{Transport: transport}, "http://localhost").Follow(t.Context(), request))(t)
			}
			want := func(unknown bool) {
				t.Helper()
				time.Sleep(time.Minute)
				view := checked(operatorOn(t, mesh, "a").Status(t.Context(), connect.NewRequest(&qmeshv1.StatusRequest{})))(t).Msg.GetAuthorities()[0]
				if view.GetSpareUnknown() != unknown || (len(view.GetConcerns()) > 0) != unknown || len(view.GetSilentAgents()) > 0 {
					t.Errorf("with a proxy %t, the spare is unknown %t, and it says %q", proxy, view.GetSpareUnknown(), view.GetConcerns())
				}
			}
			want(true)
			for _, agent := range fourHosts[1:] {
				hosttest.KeepVoting(t, mesh.Agent(agent))
			}
			want(false)
		})
	}
}
