package round

// SitsOut reports whether this host must stay out of some authority's present slot, because an
// earlier incarnation may have voted in it.
func (s *Service) SitsOut() (out bool) {
	s.each(func(a *authority) {
		start := a.spec().SlotStart(a.currentSlot())
		out = out || (!a.spec().Retired && (a.lease.bars(start) || !s.env.Presence.MayVote(start) || a.currentSlot() < a.forgottenStarts(a.spec().Term)))
	})
	return out
}
