package api

import (
	"context"
	"slices"
	"strings"

	"connectrpc.com/connect"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/mailbox"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/watch"
)

// keepsMessages refuses a manifest under which messages would vanish with no gap.
func (s *Server) keepsMessages(ctx context.Context, next *manifest.Manifest) error {
	_, err := await(ctx, s, func(n *node.Node, done func(struct{}, error)) {
		n.Mailbox.Leftovers(next, func(found []mailbox.Leftovers) { done(struct{}{}, s.judgeLeftovers(n, next, found)) }, s.deadAndReplaced(n, next)...)
	})
	return err
}

// deadAndReplaced returns the hosts that are only readmitted, and out of reach. Their silence would refuse nothing, so nobody waits for it.
func (s *Server) deadAndReplaced(n *node.Node, next *manifest.Manifest) (hosts []core.HostID) {
	s.watch.Refresh()
	now := n.Env.Manifest()
	for i := range min(len(now.Hosts), len(next.Hosts)) {
		host := core.HostID(i)
		if readmits(now, next, host) && !movesAgentsFrom(now, next, host) && s.watch.PastStartup() && s.watch.Reach(host) != watch.Reached {
			hosts = append(hosts, host)
		}
	}
	return hosts
}

func readmits(now, next *manifest.Manifest, host core.HostID) bool {
	return next.Active(host) && next.Hosts[host].Key != now.Hosts[host].Key && next.RotatedSince(host) == 0
}

// judgeLeftovers takes a silent host for lost, unless this one may be the one that is cut off.
func (s *Server) judgeLeftovers(n *node.Node, next *manifest.Manifest, found []mailbox.Leftovers) error {
	const otherwise = "; if it is stolen or lost, draft it with --revoke"
	// Agents are moved off dead hosts, however many those are. So for a move, the silent ones count for neither side.
	others := func(host core.HostID) bool {
		return next.Active(host) && !slices.ContainsFunc(found, func(held mailbox.Leftovers) bool { return held.Host == host && held.Silent })
	}
	for _, held := range found {
		host, retired := next.Hosts[held.Host].Name, !next.Active(held.Host)
		readmitted := readmits(n.Env.Manifest(), next, held.Host)
		var names []string
		for _, agent := range held.Receivers {
			names = append(names, agentName(next, agent))
		}
		switch {
		case held.Silent && readmitted && !movesAgentsFrom(n.Env.Manifest(), next, held.Host): // A dead relay is replaced so, and may have cut all others off.
		case held.Silent && (retired && s.reachesMost(n, next.Active) || !retired && s.reachesMost(n, others)):
		case held.Silent && !retired:
			return refuse(connect.CodeFailedPrecondition, "the manifest moves agents from %s, and this host reaches neither that nor most of the others: "+
				"publish at a host that does, or start them"+otherwise, host)
		case held.Silent:
			return refuse(connect.CodeFailedPrecondition, "the manifest retires %s, and this host reaches neither that nor most of those that stay: "+
				"publish at a host that does, or start them"+otherwise, host)
		case len(names) == 0:
			return refuse(connect.CodeFailedPrecondition, "%s has not said in time whose messages the manifest would lose: publish again"+otherwise, host)
		case readmitted:
			return refuse(connect.CodeFailedPrecondition, "the manifest readmits %s, whose present machine holds messages for %s that would be lost with no gap: "+
				"start the receivers and their hosts, let them read those, and publish again"+otherwise, host, strings.Join(names, ", "))
		case retired:
			return refuse(connect.CodeFailedPrecondition, "the manifest retires %s, which holds messages for %s that would be lost with no gap: "+
				"start the receivers and their hosts and publish again, or move the agents first and retire it in a later manifest"+otherwise, host, strings.Join(names, ", "))
		default:
			return refuse(connect.CodeFailedPrecondition, "the manifest moves %s from %s, and no other host is known to have their waiting messages and gaps: "+
				"let them read those, or start their senders' hosts, and publish again", strings.Join(names, ", "), host)
		}
	}
	return nil
}

func movesAgentsFrom(now, next *manifest.Manifest, host core.HostID) bool {
	for i, agent := range now.Agents[:min(len(now.Agents), len(next.Agents))] {
		if !agent.Retired && agent.Host == host && next.Agents[i].Host != host {
			return true
		}
	}
	return false
}

func (s *Server) reachesMost(n *node.Node, among func(core.HostID) bool) bool {
	s.watch.Refresh()
	lead := 0
	for i := range n.Env.Manifest().Hosts {
		switch host := core.HostID(i); {
		case !n.Env.Manifest().Active(host) || !among(host):
		case s.watch.Reach(host) == watch.Reached:
			lead++
		default:
			lead--
		}
	}
	return lead > 0
}
