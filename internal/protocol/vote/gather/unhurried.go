package gather

// TryRoutesFirst is for a series that no deadline presses. It orders no floods for what other series have met, and so leaves the links to those.
func (s *Series) TryRoutesFirst() {
	if s.last == nil {
		s.flooding = false
	}
}
