package agents

import (
	"context"
	"slices"
	"strings"

	"connectrpc.com/connect"

	"github.com/quarantine-mesh/qmesh/blackbox/record"
	"github.com/quarantine-mesh/qmesh/blackbox/site"
	"github.com/quarantine-mesh/qmesh/client"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
	"github.com/quarantine-mesh/qmesh/proto/qmesh/v1/qmeshv1connect"
)

// roam plays a follower that takes its cursor to another voter for each poll. It calls started once it has a cursor.
func (l *Load) roam(a *site.Authority, started func()) {
	defer started()
	voters := slices.DeleteFunc(l.honest(), func(h *host) bool { return !slices.Contains(a.Voters, h.index) })
	request := &qmeshv1.FollowRequest{Results: true, Evidence: true, Authorities: []string{a.Name}}
	dice := l.site.Dice("roam", a.Name)
	for sleep(l.listening, retryGap) {
		h := voters[dice.IntN(len(voters))]
		ctx, cancel := context.WithTimeout(l.listening, longPoll)
		reply, err := client.Service(h.reads, h.Viewer, qmeshv1connect.NewAgentServiceClient).Poll(ctx, connect.NewRequest(request))
		cancel()
		const call = "Poll with another host's cursor"
		if isRefusal(err) {
			l.refused(h, call, err)
		}
		if connect.CodeOf(err) == connect.CodeDataLoss { // The message ends with the cursor that goes on.
			l.addGap(h, call, err)
			request.Cursor = err.Error()[strings.LastIndex(err.Error(), " ")+1:]
		}
		if err == nil {
			request.Cursor = reply.Msg.Cursor
			l.addResults(h, record.Roamed, 0, reply.Msg.Results)
			started()
		}
	}
}
