package round

import "github.com/quarantine-mesh/qmesh/internal/format/tally"

// RollCall says who was missing from a round that this host opened.
type RollCall struct {
	Slot tally.Slot
	Roll *tally.Roll
	// Refusal is the commonest reason of those that refused.
	Refusal string
}

// roll lists who is missing so far. A round that closed early did not wait for every ballot, so
// there any answer counts. In one that has no tally, a host that gave none is missing.
func (o *opening) roll() *tally.Roll {
	roll := &tally.Roll{}
	for at, member := range o.Members {
		switch {
		case o.valid.Has(at) && (o.counted.Has(at) || o.eligible(at)):
		case !o.calls.Heard.Has(int(member.Host)):
			roll.Silent.Add(at)
		case o.refusals[at] != "" || !o.eligible(at) || len(o.counted) == 0:
			roll.Refused.Add(at)
		}
	}
	return roll
}

func (o *opening) callRoll() {
	refusal, _ := o.commonestRefusal()
	o.auth.Rolls.Fire(RollCall{o.motion.Slot, o.roll(), refusal})
}
