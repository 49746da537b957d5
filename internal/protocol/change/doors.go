package change

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// Installable returns the newest of a longer chain's manifests that a stopped member of the mesh may be given by hand.
// It stops before one that only the running mesh can judge, which the host would spread unjudged; its neighbours bring that
// once it is published. But a host gets what it needs to find its true neighbours, and a forced handover.
func Installable(longer *manifest.Chain, held uint64, self core.HostID) (uint64, error) {
	return unjudged(longer, held, func(s *step) bool { return s.neededBy(self) })
}

// Rescuable is Installable for a host whose release does not run, so that there may be no mesh to publish at. It is given switches too.
func Rescuable(longer *manifest.Chain, held uint64, self core.HostID) (uint64, error) {
	return unjudged(longer, held, func(s *step) bool { return s.neededBy(self) || s.switches() })
}

func (s *step) neededBy(self core.HostID) bool { return s.forces() || s.changesLinksOf(self) }

// Offer is the manifests that a host has brought in its greeting, whose key the held ones do not name.
type Offer struct {
	newest *manifest.Manifest
	// unjudged is the first that only the running mesh can judge, or 0.
	unjudged uint64
}

// NewOffer looks at a longer chain's manifests. It may rebuild some, so it is not for the loop.
func NewOffer(longer *manifest.Chain, held uint64) (Offer, error) {
	offer := Offer{newest: longer.Latest()}
	through, err := unjudged(longer, held, (*step).forces)
	if through < offer.newest.Number {
		offer.unjudged = through + 1
	}
	return offer, err
}

// FromNewcomer refuses an offer that has gone round Publish. Had the mesh taken it, members would bring it too.
// A host that is cut off from most cannot tell, and may have no other way back, so it refuses only what its own proofs forbid.
func (j *Judge) FromNewcomer(offer Offer) error {
	if offer.unjudged <= j.env.Manifest().Number {
		return nil
	}
	if err := CheckCulprits(j.env.Chain, &offer.newest.Body, j.guilty()); err != nil || !j.reachesMost(j.env.Manifest().Active) {
		return err
	}
	return refuse("its manifest %d retires a host, replaces a key, moves an agent or switches releases, and has not been published: run `qmesh manifest publish`", offer.unjudged)
}

// Revokes reports whether a draft that follows a chain revokes a host.
func Revokes(chain *manifest.Chain, draft *manifest.Body) bool {
	return len(newStep(chain.Latest(), draft).revoked()) > 0
}

// unjudged returns how far past held a chain can be taken without Publish: up to the last manifest that must be, and on until one needs it.
func unjudged(longer *manifest.Chain, held uint64, must func(*step) bool) (uint64, error) {
	through := held
	for number := held + 1; number <= longer.Latest().Number; number++ {
		last, err := longer.At(number - 1)
		if err != nil {
			return 0, err
		}
		next, err := longer.At(number)
		if err != nil {
			return 0, err
		}
		if s := newStep(last, &next.Body); must(s) || (through == number-1 && !s.needsPublish()) {
			through = number
		}
	}
	return through, nil
}

// changesLinksOf reports whether the manifest changes a host's entry, gives it a new neighbour, or replaces, moves or revokes one.
func (s *step) changesLinksOf(self core.HostID) bool {
	differs := func(host core.HostID) bool {
		was, now := &s.last.Hosts[host], &s.next.Hosts[host]
		return was.Key != now.Key || was.Address != now.Address || s.revokes(host)
	}
	isNew := func(l manifest.Link) bool { return (l.A == self || l.B == self) && !s.last.Linked(l.A, l.B) }
	return !s.next.Active(self) || differs(self) || slices.ContainsFunc(s.last.Neighbours(self), differs) || slices.ContainsFunc(s.next.Links, isNew)
}
