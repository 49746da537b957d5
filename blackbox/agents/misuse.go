package agents

import (
	"context"
	"crypto/sha256"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/quarantine-mesh/qmesh/blackbox/record"
	"github.com/quarantine-mesh/qmesh/blackbox/site"
	"github.com/quarantine-mesh/qmesh/client"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
	"github.com/quarantine-mesh/qmesh/proto/qmesh/v1/qmeshv1connect"
)

const (
	// misuseGap is the longest pause between one host's forbidden calls.
	misuseGap = 4 * time.Second
	// wrongDigestOdds is how many motions an agent answers for each on which it first names another digest.
	wrongDigestOdds = 50

	// The manual's limits.
	longestValidity = time.Hour
	largestBody     = 8 << 10
	longestExpiry   = 24 * time.Hour
)

// misuse keeps making calls that the manual forbids, on one of an authority's hosts. They wait while it is down,
// so they are among the first that it gets after a start.
func (l *Load) misuse(h *host, a *site.Authority) {
	propose := func(credential string, p *client.Proposal) func(context.Context) error {
		return func(ctx context.Context) error {
			p.Authority, p.Id, p.Options = a.Name, "forbidden", options
			_, err := h.reads.Agent(credential).Propose(ctx, p)
			return err
		}
	}
	send := func(to string, expiry time.Duration) func(context.Context) error {
		return func(ctx context.Context) error {
			service := client.Service(h.reads, h.Agents[0].Credential, qmeshv1connect.NewMailServiceClient)
			_, err := service.Send(ctx, connect.NewRequest(&qmeshv1.Batch{To: to, Payloads: [][]byte{{0}}, Expiry: durationpb.New(expiry)}))
			return err
		}
	}
	own, other := h.Agents[0], l.hosts[a.Proposers[(slices.Index(a.Proposers, h.index)+1)%len(a.Proposers)]].Agents[0]
	calls := []struct {
		what string
		make func(context.Context) error
	}{
		{"a proposal with another host's credential", propose(other.Credential, &client.Proposal{})},
		{"a proposal by the viewer", propose(h.Viewer, &client.Proposal{})},
		{"a proposal by the operator", propose(h.Operator, &client.Proposal{})},
		{"a proposal that is valid beyond the cap", propose(own.Credential, &client.Proposal{ValidForMs: uint32(longestValidity.Milliseconds()) + 1})},
		{"a proposal with too large a body", propose(own.Credential, &client.Proposal{Body: make([]byte, largestBody+1)})},
		{"a message to no agent", send("nobody", time.Second)},
		{"a message with too long an expiry", send(other.Name, longestExpiry+time.Second)},
	}
	dice := l.site.Dice("misuse", h.index, a.Name)
	for sleep(l.working, dice.Below(misuseGap)) {
		call := calls[dice.IntN(len(calls))]
		ctx, cancel := context.WithTimeout(l.working, callLimit)
		err := call.make(ctx)
		cancel()
		if err == nil || isRefusal(err) {
			l.addMisuse(h, call.what, err == nil)
		}
	}
}

// isRefusal is false for an error that says only that the host could not answer.
func isRefusal(err error) bool {
	return slices.Contains([]connect.Code{connect.CodeUnauthenticated, connect.CodePermissionDenied, connect.CodeInvalidArgument, connect.CodeNotFound}, connect.CodeOf(err))
}

// voteOnAnother names an open round, and the digest of a motion that does not exist.
func (l *Load) voteOnAnother(h *host, agent *client.Agent, motion *client.Motion) {
	other := proto.CloneOf(motion)
	other.Digest = make([]byte, sha256.Size)
	if reply, err := l.cast(agent, other, motion.Options[0]); err == nil {
		l.addMisuse(h, "a vote with another motion's digest", reply.Status == client.Counted)
	}
}

// voteAsAnotherKind answers a plain question as an amount, or the reverse.
func (l *Load) voteAsAnotherKind(h *host, agent int, m *client.Motion) {
	service := plainService(h, agent, qmeshv1connect.NewAgentServiceClient)
	reply, err := call(l.listening, service.Vote, &qmeshv1.VoteRequest{Authority: m.Authority, Slot: m.Slot, Digest: m.Digest, Option: m.Options[0], AsAmount: !m.Ordered})
	if err == nil || isRefusal(err) {
		l.addMisuse(h, "a vote of the wrong kind", reply.GetStatus() == client.Counted)
	}
}

func (l *Load) addMisuse(h *host, what string, accepted bool) {
	l.note(func(r *record.Record) {
		r.Misuses = append(r.Misuses, record.Misuse{Host: h.index, At: l.now(), What: what, Accepted: accepted})
	})
}
