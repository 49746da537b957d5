package channel

import "time"

const (
	// minTimeout keeps a scheduling hiccup from being taken for a dead path.
	minTimeout = 250 * time.Millisecond
	maxTimeout = 10 * time.Second
	// The timeout before any round trip is known.
	firstTimeout, timeoutPerHop = 400 * time.Millisecond, 50 * time.Millisecond
	// maxUnproven is how many paths in a row are left for being slower than this host's others. After
	// that it seems that all paths to the other host are slow, and the next gets the time that they took.
	maxUnproven = 6
	// holdsPerRoundTrip covers what overloaded relays add to most round trips, until the estimate has learned it.
	holdsPerRoundTrip = 6
)

// estimate knows how long one channel should wait for an answer.
type estimate struct {
	smooth, spread time.Duration // of the round trip; 0 until one is known
	// unproven counts the paths taken since the last that answered while it was in use.
	unproven int
}

// limit returns the wait for an answer that is sent at once, over a path of some hosts.
func (p *estimate) limit(hosts int, usual hopTime) time.Duration {
	wait := p.smooth + max(4*p.spread, p.smooth/2)
	expected := 2 * time.Duration(usual) * time.Duration(hosts)
	switch {
	case p.smooth == 0:
		wait = max(firstTimeout+time.Duration(hosts)*timeoutPerHop, expected)
	case p.unproven > 0 && p.unproven <= maxUnproven && usual > 0:
		// One relay that delays must not buy time for the next, which drops.
		wait = min(wait, expected)
	}
	return min(max(wait, minTimeout), maxTimeout)
}

// note takes a round trip, and whether it was over the path in use.
func (p *estimate) note(roundTrip time.Duration, present bool) {
	switch {
	case p.smooth == 0, present && p.unproven > 0:
		p.smooth, p.spread = roundTrip, roundTrip/4
	case present, p.unproven > 0:
		p.spread += ((p.smooth - roundTrip).Abs() - p.spread) / 4
		p.smooth += (roundTrip - p.smooth) / 8
	}
	if present {
		p.unproven = 0
	}
}

// hopTime follows the median round trip for each host of a path, over all of this host's channels.
// A few slow paths do not move it, and an overload does.
type hopTime time.Duration

func (h *hopTime) note(roundTrip time.Duration, hosts int) {
	switch sample := hopTime(roundTrip / time.Duration(hosts)); {
	case *h == 0:
		*h = sample
	case sample > *h:
		*h += *h/16 + 1
	default:
		*h -= *h / 16
	}
}
