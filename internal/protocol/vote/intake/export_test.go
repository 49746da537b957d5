package intake

const MaxPlaces, MaxTraces = maxPlaces, maxTraces

// Reserve gives a proposal's id its place, and queues nothing.
func (in *Intake) Reserve(p *Proposal) { in.queueOf(p.Authority).placeOf(p) }

// Places returns the ids that have one in the first authority's queue.
func (in *Intake) Places() (ids []string) {
	for _, e := range in.queueOf(0).places {
		ids = append(ids, e.id)
	}
	return ids
}
