package api

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

const (
	// manifestWait is how long after its first link a host has surely had that neighbour's manifests.
	manifestWait = 5 * time.Second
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
	share *share
}

// callers is keyed by the hash of a credential, so that the time of a lookup gives nothing away.
type callers map[keys.Hash]caller

// admit lists the credentials that the newest manifest allows, and ends all others. It runs on the loop.
func (s *Server) admit(env *core.Env) {
	known := callers{
		keys.Sum([]byte(s.book.Operator())): {role: operatorRole},
		keys.Sum([]byte(s.book.Viewer())):   {role: onlyViewer},
	}
	agents := 0
	for id, agent := range env.Manifest().Agents {
		if id := manifest.AgentID(id); agent.Host == env.Self && !agent.Retired {
			known[keys.Sum([]byte(s.book.Agent(env.Chain, id)))] = caller{role: agentRole, agent: id, name: agent.Name}
			agents++
		}
	}
	before := *s.callers.Load()
	for hash, who := range known {
		who.share = before[hash].share
		if who.share == nil {
			who.share = s.shares.add()
		}
		if who.role == agentRole {
			who.share.divideConnections(agents)
		}
		known[hash] = who
	}
	s.callers.Store(&known)
	for hash, who := range before {
		if known[hash].share == nil {
			who.share.remove()
		}
	}
	s.feed.dropEnded()
	s.staffDesks(env)
}

// identify returns the holder of a credential, if it has one of the allowed roles.
func (s *Server) identify(from *connection, token string, allowed role) (caller, error) {
	who, known := s.holderOf(token)
	switch {
	case token == "":
		return caller{}, refuse(connect.CodeUnauthenticated, "no credential: send \"Authorization: Bearer\" and what `qmesh credential` prints")
	case !known && allowed&agentRole != 0 && !s.informed.Load():
		return caller{}, refuse(connect.CodeUnavailable, "the credential belongs to no agent that this host knows of, but it has yet to hear the newest manifest from a neighbour")
	case !known:
		s.bad.count.Add(1)
		s.logRefusal(from, "", token, "unknown")
		return caller{}, refuse(connect.CodeUnauthenticated, "the credential belongs to no agent or operator of this host")
	}
	err := who.may(allowed)
	s.logDenial(from, who, token, err)
	return who, err
}

// awaitManifests notes when the host has had its neighbours' word. Until then its folder may be an old one, which lacks an agent.
func (s *Server) awaitManifests(env *core.Env) {
	heard := len(env.Manifest().Neighbours(env.Self)) == 0
	s.informed.Store(heard)
	check := func() {
		if heard && env.CatchUp.Complete() {
			s.informed.Store(true)
		}
	}
	env.CatchUp.Done.Watch(check)
	env.LinkUp.Watch(func(core.HostID) {
		if !heard {
			heard = true
			env.After(manifestWait, func() { s.informed.Store(true) })
		}
	})
}

func (s *Server) holderOf(token string) (caller, bool) {
	who, known := (*s.callers.Load())[keys.Sum([]byte(token))]
	return who, known
}

// identifyAfresh is identify for a goroutine that may wait. An unknown credential may be a replacement, so the
// host then reads the folder's record of those again.
func (s *Server) identifyAfresh(ctx context.Context, token string, allowed role) (caller, error) {
	payer := connectionOf(ctx).payer.Load()
	if _, known := s.holderOf(token); known || token == "" {
		return s.identify(connectionOf(ctx), token, allowed)
	}
	if err := payer.take(requests, 1); err != nil {
		return s.identify(connectionOf(ctx), token, allowed)
	}
	defer payer.adjust(requests, -1)
	s.reloadBook(ctx)
	return s.identify(connectionOf(ctx), token, allowed)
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
	scheme, token, _ := strings.Cut(header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return ""
	}
	return strings.TrimSpace(token)
}

func (c caller) votesFor(a *manifest.Authority) bool {
	_, found := slices.BinarySearch(a.Voters, c.agent)
	return c.role == agentRole && found
}

func (c caller) proposesTo(a *manifest.Authority) bool {
	return c.role == agentRole && slices.Contains(a.Proposers, c.agent)
}
