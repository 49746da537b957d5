package change

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// handoverTakes is how long Timely waits for a handover that is under way, or for a voter that is starting.
const handoverTakes = 8 * time.Second

// Timely refuses a manifest whose handover would have to wait, which costs rounds and orders but never a right answer.
// So an operator may do without it, and a host that is cut off, and cannot tell, refuses nothing.
// Nor is a revocation, a readmission or a forced handover held up. It calls done once.
func (j *Judge) Timely(chain *manifest.Chain, next *manifest.Manifest, done func(error)) {
	h := &hearing{Judge: j, step: newStep(chain.Latest(), &next.Body), chain: chain}
	if endsAKey := len(h.revoked())+len(h.readmitted) > 0; endsAKey || h.forces() {
		done(nil)
		return
	}
	until := j.env.Now() + handoverTakes
	var look func()
	look = func() {
		switch refusal := h.handoversCanBegin(); {
		case refusal == nil, j.env.Manifest().Number >= next.Number, !j.reachesMost(h.last.Active):
			done(nil)
		case j.env.Now() < until:
			j.env.After(askGap, look)
		default:
			done(refusal)
		}
	}
	look()
}

func (h *hearing) handoversCanBegin() error {
	h.watch.Refresh()
	for at, was := range h.last.Authorities {
		id, now := manifest.AuthorityID(at), &h.next.Authorities[at]
		if was.Retired || now.Retired || now.Term == was.Term {
			continue
		}
		if h.rounds.Terms.HandoverWaits(id) {
			return refuse("the manifest changes the voters or rules of %q, whose last handover still waits: try again once `qmesh status` shows none", was.Name)
		}
		if old := h.last.Outline(id); old.Spare(func(member int) bool { return !h.cannotVote(old.Members[member].Host) }) < 0 {
			return refuse("too few voters of %q are running to hand over, and one that starts afterwards may have to wait for all the others: start them first", was.Name)
		}
		if absent := h.watch.AwaitedReferees(id); len(absent) > 0 {
			return refuse("voters of %q have restarted, and cannot hand over without %s: start those first, or revoke them", was.Name, h.last.HostNames(absent))
		}
		if absent := h.awaitedVoters(id); len(absent) > 0 {
			return refuse("the handover of %q would wait for %s: start those first, or give them no vote. "+
				"If they are new hosts, let one manifest add them, and the next give them votes", was.Name, h.next.HostNames(absent))
		}
	}
	return nil
}

func (h *hearing) cannotVote(host core.HostID) bool {
	return h.outOfReach(host) || h.env.Standing.Quarantined(host)
}

// awaitedVoters returns an authority's next voters that are quarantined or not running, if the next term has no quorum without them.
// A host that the manifest adds starts only afterwards. The tallies of that wait are no orders, unless the new voters are under four, and one of them stays.
func (h *hearing) awaitedVoters(id manifest.AuthorityID) (absent []core.HostID) {
	next := h.next.Outline(id)
	joins := func(member int) bool { return !h.last.VotesIn(next.Members[member].Host, id) }
	movesAway := next.Spare(joins) >= 0
	for _, host := range next.HostIDs() {
		awaited := movesAway || len(next.Members) >= 4
		if inMesh := int(host) < len(h.last.Hosts) && h.last.Active(host); inMesh {
			awaited = h.cannotVote(host)
		}
		if awaited {
			absent = append(absent, host)
		}
	}
	if next.Spare(func(member int) bool { return !slices.Contains(absent, next.Members[member].Host) }) >= 0 {
		return nil
	}
	return absent
}
