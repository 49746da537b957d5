package api

import (
	"cmp"
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/quarantine-mesh/qmesh/internal/daemon/credential"
	"github.com/quarantine-mesh/qmesh/internal/format/siem"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/pace"
)

// One refused credential in refusalGap is logged, after a burst.
const refusalGap, refusalBurst = time.Second, 100

// badCredentials counts the calls whose credential belongs to nobody, and paces the log of all that are refused.
type badCredentials struct {
	count atomic.Uint64

	mu        sync.Mutex
	first     time.Time
	allowance pace.Allowance
	unlogged  int
}

// logRefusal names a credential that is no agent's by a short hash, since it may be good on another host.
func (s *Server) logRefusal(from *connection, agent, token, why string) {
	b := &s.bad
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.first = cmp.Or(b.first, time.Now()); !b.allowance.Take(time.Since(b.first), refusalGap, refusalBurst) {
		b.unlogged++
		return
	}
	fields := []any{siem.CredentialRefused.By(cmp.Or(agent, credential.Fingerprint(token))), "from", from.RemoteAddr().String(), "why", why, "unlogged", b.unlogged}
	b.unlogged = 0
	s.loop.Do(func(n *node.Node) { n.Env.Log.Warn("refused a credential", fields...) })
}

// logDenials is for a service that admits every role, and refuses some of its calls later.
func (s *Server) logDenials() connect.Option {
	return connect.WithInterceptors(afterEachCall(func(ctx context.Context, _ connect.Spec, header http.Header, err error) error {
		s.logDenial(connectionOf(ctx), callerOf(ctx), bearer(header), err)
		return err
	}))
}

func (s *Server) logDenial(from *connection, who caller, token string, err error) {
	if connect.CodeOf(err) == connect.CodePermissionDenied {
		s.logRefusal(from, who.name, token, "not allowed")
	}
}
