package api

import (
	"context"
	"slices"

	"connectrpc.com/connect"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/watch"
)

// displaced returns the running machines that the next manifest replaces with others. It refuses one that calls that a rotation, since no check would miss their disks.
func (s *Server) displaced(ctx context.Context, now, next *manifest.Manifest) ([]core.HostID, error) {
	var rekeyed []core.HostID
	for at, host := range now.Hosts {
		if id := core.HostID(at); now.Active(id) && next.Active(id) && next.Hosts[id].Key != host.Key {
			rekeyed = append(rekeyed, id)
		}
	}
	if len(rekeyed) == 0 {
		return nil, nil
	}
	hosts, err := await(ctx, s, func(n *node.Node, done func([]core.HostID, error)) {
		s.watch.Refresh()
		rekeyed = slices.DeleteFunc(rekeyed, func(host core.HostID) bool { return s.watch.PastStartup() && s.watch.Reach(host) != watch.Reached })
		n.Rounds.Displaced(rekeyed, next, func(hosts []core.HostID) { done(hosts, nil) })
	})
	for _, host := range hosts {
		if name := next.Hosts[host].Name; next.Keeps(now, host) {
			return nil, refuse(connect.CodeFailedPrecondition, "the manifest rotates %s to a key that its running machine does not have: "+
				"if that key is a new machine's, draft it with --readmit %s; otherwise run `qmesh enrol --rotate` there", name, name)
		}
	}
	return hosts, err
}
