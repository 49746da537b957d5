package round

import "slices"

// SitsOut reports whether this host must stay out of some authority's present slot, because an
// earlier incarnation may have voted in it.
func (s *Service) SitsOut() (out bool) {
	s.each(func(a *authority) {
		start := a.spec().SlotStart(a.currentSlot())
		out = out || (!a.spec().Retired && (a.lease.bars(start) || !s.env.Presence.MayVote(start) || a.currentSlot() < a.part.ForgottenStarts(a.spec().Term)))
	})
	return out
}

// AwaitsIDs names the authorities in whose present term this host has a part, and is being given the saved ids.
// Catching up does not wait for those, or one authority without a quorum would keep the host out of all the others.
func (s *Service) AwaitsIDs() (names []string) {
	s.each(func(a *authority) {
		present, err := a.terms.Agreement(a.currentSlot())
		if err != nil || a.spec().Retired {
			return
		}
		if _, votes := present.Member(s.env.Self); (votes || slices.Contains(present.Openers, s.env.Self)) && a.history.AwaitsIDs() {
			names = append(names, a.spec().Name)
		}
	})
	return names
}
