package change

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// A rotated host's neighbours are asked every askGap. By askFor, one that has died shows as down.
const askGap, askFor = 250 * time.Millisecond, 10 * time.Second

// inTouch refuses a rotation at a host that may have missed a proof against the old key. A culprit can keep
// that from all hosts behind it, but each side of it has one of its neighbours. So those are asked now.
func (h *hearing) inTouch(done func(error)) {
	if len(h.rotated) == 0 {
		done(nil)
		return
	}
	const doubt = "the manifest rotates %s, and this host has heard too few others to know whether an old key has been convicted: "
	ask, until, names := h.proofs.AskAfresh(), h.env.Now()+askFor, h.next.HostNames(h.rotated)
	var look func()
	look = func() {
		silent := ask(h.besideRotated())
		switch err := CheckCulprits(h.chain, &h.next.Body, h.guilty()); {
		case err != nil:
			done(err)
		case !h.reachesMost(h.mayBringProof):
			done(refuse(doubt+"publish at a host that reaches most, or start them", names))
		case len(silent) == 0 && h.proofs.Informed():
			done(nil)
		case h.env.Now() < until:
			h.env.After(askGap, look)
		case len(silent) == 0:
			done(refuse(doubt+"its data folder is new, so publish at another", names))
		default:
			done(refuse(doubt+"it has no answer from %s, so publish there", names, h.next.HostNames(silent)))
		}
	}
	look()
}

// besideRotated returns the running neighbours of the rotated hosts, but for those whose machines are to go.
func (h *hearing) besideRotated() (hosts []core.HostID) {
	for _, host := range h.rotated {
		hosts = append(hosts, h.last.Neighbours(host)...)
	}
	slices.Sort(hosts)
	return slices.DeleteFunc(slices.Compact(hosts), func(host core.HostID) bool {
		return h.outOfReach(host) || !h.next.Active(host) || slices.Contains(h.readmitted, host)
	})
}

// mayBringProof leaves out a silent host that gets a new key. It may be down, and would bring no proof against itself.
func (h *hearing) mayBringProof(host core.HostID) bool {
	rekeyed := slices.Contains(h.rotated, host) || slices.Contains(h.readmitted, host)
	return h.next.Active(host) && (!rekeyed || !h.outOfReach(host))
}
