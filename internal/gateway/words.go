package gateway

import (
	"context"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/report"
	"github.com/quarantine-mesh/qmesh/internal/format/step"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

// signWithin is the longest that a report waits for its signatures.
const signWithin = time.Second

// signer has a word's claim signed.
type signer func(context.Context, keys.Hash) ([]byte, error)

// standingStep returns an authority's, or nil. It needs the gateway's lock.
func (g *Gateway) standingStep(f *feeders) *order {
	for _, given := range slices.Backward(g.state.Orders) {
		if given.Step && g.feeders[given.Authority] == f && !given.Void && !given.Crossed {
			return given
		}
	}
	return nil
}

// wordIn returns the gateway's unsigned word on its feeders of an authority, or nil. It needs the gateway's lock.
// It leaves out those that the standing step names, since an earlier step's trip of them may be yet to come.
func (g *Gateway) wordIn(authority string) *step.Word {
	standing := g.standingStep(g.feeders[authority])
	if standing == nil {
		return nil
	}
	var free []int
	for _, o := range g.outputs {
		f := o.feeder.of
		if f == g.feeders[authority] && f.table.Gateways(o.feeder.at)[0] == g.state.Agent && !standing.names(o) && o.FreeOfSteps(o.reading(), time.Now()) {
			free = append(free, o.feeder.at)
		}
	}
	if slices.Sort(free); len(free) == 0 {
		return nil
	}
	return &step.Word{Rank: step.Rank{Began: standing.Began.UnixMilli(), Slot: standing.Slot}, Feeders: free}
}

// dropped returns the table's feeders that count against a limit, though the newest step does not name them.
func (f *feeders) dropped() []int {
	return slices.DeleteFunc(f.ledger.Feeders(), func(at int) bool {
		return f.table == nil || !f.table.Lists(at) || f.ledger.Newest().Action(at) != step.Release
	})
}

func (g *Gateway) signAtHost(ctx context.Context, claim keys.Hash) ([]byte, error) {
	answer, err := g.notary.SignWord(ctx, connect.NewRequest(&qmeshv1.SignWordRequest{Claim: claim[:]}))
	if err != nil {
		return nil, err
	}
	return answer.Msg.GetSignature(), nil
}

// withSignatures returns a report with those of its words that could be signed, and whether another try might sign more.
func withSignatures(ctx context.Context, r report.Report, sign signer) (_ *report.Report, again bool) {
	ctx, cancel := context.WithTimeout(ctx, signWithin)
	defer cancel()
	signed := func(authority string, w *step.Word) *step.Word {
		signature, err := sign(ctx, w.Claim(authority))
		if again = again || (err != nil && connect.CodeOf(err) != connect.CodeUnimplemented); err != nil {
			return nil
		}
		return &step.Word{Rank: w.Rank, Feeders: w.Feeders, Signature: signature}
	}
	words, boards := map[string]*step.Word{}, map[string]report.Board{}
	for authority, w := range r.Words {
		if w = signed(authority, w); w != nil {
			words[authority] = w
		}
	}
	for authority, b := range r.Boards {
		unsigned := b.Closed
		b.Closed = nil
		for _, w := range unsigned {
			if w = signed(authority, w); w != nil {
				b.Closed = append(b.Closed, w)
			}
		}
		boards[authority] = b
	}
	r.Words, r.Boards = words, boards
	return &r, again
}
