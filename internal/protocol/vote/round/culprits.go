package round

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
)

// NeedsCulprit begins a voter's refusal, and the reason that the authority's hosts give while that round is open. The host's name follows.
const NeedsCulprit = "the tally needs the ballot of quarantined host "

// needsCulprit returns the refusal of a tally that does not stand without the hosts whose proofs this one holds now, or nil.
func (s *Service) needsCulprit(a tally.Agreement, v *tally.Value) (refusal *quorum.Report) {
	count := a.Count(v.Tally, v.Motion)
	var culprits wire.Bits
	for member := range count.Members.All() {
		host := a.Members[member].Host
		if proof, held := s.env.Culprit(a.Manifest, host); held {
			culprits.Add(member)
			refusal = &quorum.Report{Refusal: NeedsCulprit + a.Manifest.Hosts[host].Name, Proof: new(proof)}
		}
	}
	if refusal == nil || a.StandsWithout(&count, v.Motion, culprits) {
		return nil
	}
	return refusal
}

// isSpoiled reports whether a conviction has left the slot's tally no way to a lock. Its motion cannot be repeated until the slot is closed.
func (sl *slot) isSpoiled() bool {
	return sl.cause.Saved() && sl.Lock == nil && sl.auth.needsCulprit(sl.Agreement, &sl.cause) != nil
}

// whyUnendorsed is needsCulprit for an open slot's tally that has no lock. Only hosts that may have a proposer take the trouble.
func (s *Service) whyUnendorsed(p *pending) *quorum.Report {
	if !p.cause.Saved() || p.Lock != nil {
		return nil
	}
	a, err := tally.Of(s.env.Chain, p.cause.Slot)
	if err != nil || !slices.Contains(a.Openers, s.env.Self) {
		return nil
	}
	return s.needsCulprit(a, &p.cause)
}
