package judge

import (
	"github.com/quarantine-mesh/qmesh/blackbox/record"
)

// forbidden: whatever state it is in, a host takes no call that a credential or a limit forbids.
func (r *run) forbidden(v *Verdict) {
	for _, m := range r.Misuses {
		v.want(!m.Accepted, "%s took %s at %v", r.name(m.Host), m.What, m.At)
	}
}

// chosenSlot: a proposal that names a slot opens there or not at all.
func (r *run) chosenSlot(v *Verdict) {
	for _, p := range r.Proposals {
		if p.Chosen != 0 && p.Number != 0 && !p.Repeated {
			v.want(p.Number == p.Chosen, "%v was asked for in slot %d", p.Round, p.Chosen)
		}
	}
}

// cursorRoams: a follower that moves from voter to voter gets no outcome twice, and each tally, however late it was saved.
func (r *run) cursorRoams(v *Verdict) {
	had := map[record.Slot]int{}
	for _, result := range r.Results {
		if result.Source == record.Roamed && result.Evidence != 0 {
			had[result.Slot]++
			v.want(had[result.Slot] == 1, "%v came again, from %s: %v", result.Slot, r.name(result.Host), what(result))
		}
	}
	for slot, saved := range r.firstSave {
		if r.site.Authority(slot.Authority).Ordinary() && saved < r.LoadEnded-tallySpread {
			v.want(had[slot] > 0, "%v was saved at %v, and never reached the follower that roams", slot, saved)
		}
	}
}
