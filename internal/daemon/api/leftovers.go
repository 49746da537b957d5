package api

import (
	"context"
	"strings"

	"connectrpc.com/connect"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/mailbox"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
)

// keepsMessages refuses a manifest that retires a host whose messages would vanish with no gap.
func (s *Server) keepsMessages(ctx context.Context, next *manifest.Manifest) error {
	found, err := await(ctx, s, func(n *node.Node, done func([]mailbox.Leftovers, error)) {
		n.Mailbox.Leftovers(next, func(found []mailbox.Leftovers) { done(found, nil) })
	})
	if err != nil || len(found) == 0 {
		return err
	}
	var names []string
	for _, agent := range found[0].Receivers {
		names = append(names, agentName(next, agent))
	}
	if found[0].More {
		names = append(names, "many others")
	}
	return refuse(connect.CodeFailedPrecondition, "the manifest retires %s, which holds messages for %s that would be lost with no gap: "+
		"start the receivers' hosts and publish again, or move the agents first and retire it in a later manifest; "+
		"if it is stolen or lost, draft it with --revoke", next.Hosts[found[0].Host].Name, strings.Join(names, ", "))
}
