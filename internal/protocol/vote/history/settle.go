package history

// settler finds the slots of which this host holds every outcome that there will ever be.
type settler struct {
	// surveyed also holds those in which a quorum has shown all that it knows, but may have restarted too lately to vouch for.
	settled, surveyed Spans
	// searched holds those that Survey has settled, so that a day's are read only once.
	searched Spans
	// tried holds the slots that have been asked about since page began. A page is MaxSpan slots.
	tried   Spans
	page    uint64
	running bool
}

// Settled reports whether no outcome is still to come to this host in a span, on the word of a quorum. If it cannot tell,
// it begins to find out, and fires Settling. That takes a request to every voter, so it waits until a whole page has passed.
func (l *Log) Settled(span Span) bool {
	s := &l.settler
	from := s.settled.Skip(max(span.From, l.floor()))
	if from >= span.Below {
		return true
	}
	if page := l.spec().SlotAt(l.env.Wall().Add(-2*l.spec().Deadline)) / MaxSpan; page != s.page {
		s.page, s.tried = page, s.settled
	}
	end := max(s.page*MaxSpan, l.Joined().Below) // A mark would leave those in doubt for good.
	if from = s.tried.Skip(from); !s.running && from < min(span.Below, end) {
		asked := Span{From: from, Below: min(from-from%MaxSpan+MaxSpan, end)}
		s.running = true
		l.settle(asked, false, func(settled Spans, heardQuorum bool) {
			s.running, s.tried, s.settled = false, s.tried.Overstated(asked), s.settled.With(settled...).Newest()
			if heardQuorum {
				s.surveyed = s.surveyed.With(asked).Newest()
			}
			l.Settled(span)
			l.Settling.Fire(l.id)
		})
	}
	return false
}

// Surveyed reports whether a quorum has shown this host all the rounds that it knows of in a span.
func (l *Log) Surveyed(span Span) bool {
	return l.settler.surveyed.Skip(max(span.From, l.floor())) >= span.Below
}

// Unsurveyed returns those of some slots in which Survey may still find an outcome.
func (l *Log) Unsurveyed(slots Spans) Spans {
	return slots.Within(Span{From: l.floor(), Below: endOfTime}).Minus(l.settler.surveyed).Minus(l.settler.searched)
}

// InheritedBelow returns where the terms end of which this host has compared all outcomes.
func (l *Log) InheritedBelow() uint64 { return l.debt.wholeBelow }

// Survey has a quorum show the rounds that it knows of in up to MaxSpan slots, and keeps their outcomes. It calls done later.
// Old slots that a quorum calls unused wait only briefly for more pledges, or a dead voter would hold up each page of a day.
func (l *Log) Survey(page Span, done func(heardQuorum bool)) {
	l.settle(page, page.Below+MaxSpan/2 <= l.present(), func(settled Spans, heardQuorum bool) {
		if heardQuorum { // The earlier voters may never answer again.
			settled = settled.With(Spans{page}.Within(Span{Below: l.InheritedBelow()})...)
		}
		l.settler.searched = l.settler.searched.With(settled...).Newest()
		done(heardQuorum)
	})
}

// settle keeps the outcomes of up to MaxSpan slots, or learns from a quorum that they have none. It calls done later, with those slots.
func (l *Log) settle(span Span, unusedWillDo bool, done func(settled Spans, heardQuorum bool)) {
	l.env.WhenWarm(l.rowsIn(span, MaxSpan), func() { l.settleWarm(span, unusedWillDo, done) })
}

func (l *Log) settleWarm(span Span, unusedWillDo bool, done func(settled Spans, heardQuorum bool)) {
	k := l.newLookup(span.From, int(span.Below-span.From))
	k.forArchive = true
	finish := func() {
		var settled []uint64
		for _, result := range k.results {
			if l.Decided(result.Slot) || result.State == Empty || (result.Motion != nil && l.Stranded(result.Slot) && !l.locked().Has(result.Slot)) {
				settled = append(settled, result.Slot)
			}
		}
		done(spansOf(settled), len(k.unknown) == 0 || (k.reports != nil && k.heardQuorum()))
	}
	if len(k.unknown) == 0 || k.run(finish) != nil {
		l.env.After(0, finish)
	} else if unusedWillDo {
		l.env.After(hedgeAfter/2, func() {
			k.unusedWillDo = true
			k.proceed()
		})
	}
}
