package actuator

import "time"

// lines is what a manifest's declared lines add to a listing on the host.
type lines struct {
	host     string
	manifest uint64
	// vouched is the part of lag that does not rest on the host's word.
	lag, vouched time.Duration
}

// Lag returns how much longer Current and Confirm may take on this host, by the declared lines between it and the voters.
func (a *Actuator) Lag() time.Duration {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.readingLag()
}

// NameAgent gives Config.Agent later, for a program that learns its name as it runs.
func (a *Actuator) NameAgent(name string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.agent, a.lines = name, lines{}
}

// readingLag is two round trips, and the turns of the other questions that the host may be asking. It needs a.mu.
// It goes by the name that the host gives, so no close rests on it.
func (a *Actuator) readingLag() time.Duration {
	if l := &a.lines; a.network != nil && a.hostName != "" && (l.host != a.hostName || l.manifest != a.network.Manifest()) {
		lag := a.lagAt(a.hostName)
		if l.manifest == a.network.Manifest() {
			lag = min(lag, l.lag)
		}
		*l = lines{a.hostName, a.network.Manifest(), lag, min(lag, a.lagAt(a.network.HostOf(a.agent)))}
	}
	return a.lines.lag
}

func (a *Actuator) lagAt(host string) time.Duration {
	const trips, turns = 2, 5
	trip, queue := a.network.Lag(host, a.config.Authority)
	return trips*trip + turns*queue
}

// farBy returns what slow lines add to a listing on a host that does not vote, or 0 if that is little.
func (a *Actuator) farBy() time.Duration {
	a.mu.Lock()
	defer a.mu.Unlock()
	if !a.isFar() {
		return 0
	}
	return a.readingLag()
}

// isFar needs a.mu.
func (a *Actuator) isFar() bool { return a.readingLag() >= justNow && !a.votes() }

// goesByStream reports whether the slots are read only as a safeguard. A far host reads them for its stream, and
// the same questions from here would keep a close waiting for its turn on the line. It needs a.mu.
func (a *Actuator) goesByStream() bool { return a.votes() || a.isFar() }
