package api

import (
	"context"
	"encoding/base64"
	"net"
	"net/http"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// role is a set of kinds of caller.
type role uint8

const (
	agentRole role = 1 << iota
	operatorRole
	onlyViewer

	viewerRole = operatorRole | onlyViewer
	anyRole    = agentRole | viewerRole
)

// caller is whom a credential stands for.
type caller struct {
	role role
	// agent and name are set for an agent only.
	agent manifest.AgentID
	name  string
}

// callers is keyed by the hash of a credential, so that the time of a lookup gives nothing away.
type callers map[keys.Hash]caller

// ViewerCredential derives from the operator's credential one that can only watch, for the
// console, for Prometheus and for auditors.
func ViewerCredential(operator string) string {
	derived := keys.Sum([]byte("qmesh viewer " + operator))
	return base64.RawURLEncoding.EncodeToString(derived[:24])
}

// admit lists the credentials that the newest manifest allows.
func (s *Server) admit(env *core.Env) {
	operator := s.secret.OperatorCredential()
	known := callers{
		keys.Sum([]byte(operator)):                   {role: operatorRole},
		keys.Sum([]byte(ViewerCredential(operator))): {role: onlyViewer},
	}
	for id, agent := range env.Manifest().Agents {
		if agent.Host == env.Self && !agent.Retired {
			known[keys.Sum([]byte(s.secret.Credential(agent.Name)))] = caller{agentRole, manifest.AgentID(id), agent.Name}
		}
	}
	s.callers.Store(&known)
}

// identify returns the holder of a credential, if it has one of the allowed roles.
func (s *Server) identify(credential string, allowed role) (caller, error) {
	who, known := (*s.callers.Load())[keys.Sum([]byte(credential))]
	switch {
	case credential == "":
		return caller{}, refuse(connect.CodeUnauthenticated, "no credential: send \"Authorization: Bearer\" and what `qmesh credential` prints")
	case !known:
		return caller{}, refuse(connect.CodeUnauthenticated, "the credential belongs to no agent or operator of this host")
	}
	return who, who.may(allowed)
}

func (c caller) may(allowed role) error {
	switch {
	case c.role&allowed != 0:
		return nil
	case allowed == agentRole:
		return refuse(connect.CodePermissionDenied, "this call needs an agent's credential")
	}
	return refuse(connect.CodePermissionDenied, "this call needs the operator's credential")
}

func bearer(header http.Header) string {
	scheme, credential, _ := strings.Cut(header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return ""
	}
	return strings.TrimSpace(credential)
}

type (
	callerKey    struct{}
	probationKey struct{}
)

// probation is how long a connection may stay without showing a credential. Strangers could otherwise hold all of maxConnections.
const probation = 10 * time.Second

func onProbation(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(ctx, probationKey{}, time.AfterFunc(probation, func() { _ = conn.Close() }))
}

// guard wraps a route, as in mux.Handle(s.guard(agentRole)(NewSomeServiceHandler(...))). It turns
// strangers away before their request's body is read. Handlers get the caller from callerOf.
func (s *Server) guard(allowed role) func(string, http.Handler) (string, http.Handler) {
	refusals := connect.NewErrorWriter()
	return func(pattern string, next http.Handler) (string, http.Handler) {
		return pattern, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			who, err := s.identify(bearer(r.Header), allowed)
			if err != nil {
				_ = refusals.Write(w, r, err)
				return
			}
			if timer, ok := r.Context().Value(probationKey{}).(*time.Timer); ok {
				timer.Stop()
			}
			next.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), callerKey{}, who)))
		})
	}
}

// callerOf returns who made a guarded call. Without a guard it returns a caller that may do nothing.
func callerOf(ctx context.Context) caller {
	who, _ := ctx.Value(callerKey{}).(caller)
	return who
}

func (c caller) votesFor(a *manifest.Authority) bool {
	_, found := slices.BinarySearch(a.Voters, c.agent)
	return c.role == agentRole && found
}

func (c caller) proposesTo(a *manifest.Authority) bool {
	return c.role == agentRole && slices.Contains(a.Proposers, c.agent)
}
