package archive

import (
	"context"
	"slices"

	"connectrpc.com/connect"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

// override is a forced term. It began without the voters before it, so its hosts may never have heard of their rounds.
type override struct {
	// from is the operator's slot, and start the one at which the term began, or endOfTime if the host knows of none.
	term, from, start uint64
	// orphaned is set if a quorum of a term that it ended has left the mesh, or been rebuilt.
	orphaned bool
}

type overrides []override

// overrides returns an authority's, oldest first.
func (h Host) overrides(ctx context.Context, chain *manifest.Chain, authority string) (all overrides, err error) {
	id, _ := chain.Latest().AuthorityByName(authority)
	orphaned := false
	for _, term := range chain.Terms(id) {
		a, err := tally.Of(chain, tally.Slot{Authority: id, Term: term})
		if err != nil { // The authority is retired in it.
			continue
		}
		if a.ForcedFrom != 0 {
			all, orphaned = append(all, override{term, a.ForcedFrom, endOfTime, orphaned}), false
		}
		var gone wire.Bits
		for at, member := range a.Members {
			if !chain.Continues(member.Host, a.Manifest.Hosts[member.Host].Key) {
				gone.Add(at)
			}
		}
		orphaned = orphaned || a.IsQuorum(gone)
	}
	if len(all) == 0 {
		return nil, nil
	}
	exported, err := h.Agent.Export(ctx, connect.NewRequest(&qmeshv1.ExportRequest{}))
	if err != nil {
		return nil, err
	}
	for _, data := range exported.Msg.GetBoundaries() {
		if b, err := tally.Decode(data, tally.ReadBoundaries); err == nil && b.Authority == id {
			for i := range all {
				if at := slices.IndexFunc(b.Starts, func(s tally.Boundary) bool { return s.Term >= all[i].term }); at >= 0 {
					all[i].start = b.Starts[at].Start
				}
			}
		}
	}
	return all, nil
}

// noRoundSince reports whether an outcome's motion shows that there was no round from an earlier slot up to its own.
// It shows nothing of the stranded slots before an override.
func (all overrides) noRoundSince(earlier, outcome *qmeshv1.Result) bool {
	decoded, err := tally.DecodeEvidence(outcome.GetEvidence())
	if err != nil || decoded.Record.Motion.Previous >= earlier.GetSlot() {
		return false
	}
	return !earlier.GetStranded() || !slices.ContainsFunc(all, func(o override) bool {
		return earlier.GetSlot() < o.start && o.term <= decoded.Record.Slot.Term
	})
}

// precede reports whether there was an override by a slot.
func (all overrides) precede(slot uint64) bool {
	return slices.ContainsFunc(all, func(o override) bool { return o.from <= slot })
}

// lostBelow returns the slot below which rounds may have left the mesh with their voters, given the oldest that it holds, or 0.
func (all overrides) lostBelow(oldest uint64) (below uint64) {
	for _, o := range all {
		if o.orphaned && o.from <= oldest {
			below = min(o.start, oldest)
		}
	}
	return below
}
