package api

import (
	"context"
	"time"

	"connectrpc.com/connect"

	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

func (s agentService) ChallengeVoters(ctx context.Context, r *connect.Request[qmeshv1.Challenge]) (*connect.Response[qmeshv1.Testimonies], error) {
	c := tally.Challenge{From: r.Msg.GetFromSlot(), Count: int(min(r.Msg.GetCount(), tally.MaxChallenged+1))}
	if nonce := r.Msg.GetNonce(); len(nonce) != len(c.Nonce) {
		return nil, refuse(connect.CodeInvalidArgument, "a nonce has %d bytes, not %d", len(c.Nonce), len(nonce))
	}
	copy(c.Nonce[:], r.Msg.GetNonce())
	return respond(awaitRead(ctx, s.Server, r.Msg.GetAuthority(), readKind{challenge: true}, func(n *node.Node, done func(*qmeshv1.Testimonies, error)) {
		var err error
		if c.Authority, err = findAuthority(n.Env.Manifest(), r.Msg.GetAuthority()); err != nil {
			done(nil, err)
			return
		}
		err = n.Rounds.History.Challenge(c, time.Duration(r.Msg.GetPatienceMs())*time.Millisecond, func(signed [][]byte) {
			done(&qmeshv1.Testimonies{Signed: signed}, nil)
		})
		if err != nil {
			done(nil, coded(err))
		}
	}))
}
