package core

import "time"

const (
	// A host that carries manyVotes packets of rounds a second, and uses more than easyLoad of a core, holds messages for holdPerCore of the excess.
	// Votes pass messages on the loop, but share its caches, the collector and the other core with them. See journal/mail-slices.md.
	manyVotes, easyLoad, holdPerCore = 40, 0.3, 800 * time.Millisecond
	longestHold                      = 300 * time.Millisecond
	// A hub has several times the load of the hosts whose messages it carries. From calmLoad on, they allow it lagPerCore, up to longestLag.
	calmLoad, lagPerCore, longestLag = 0.15, 16 * time.Second, 5 * time.Second
	// Both are read every loadStep, and averaged over loadMemory, which spans the lull between two rounds.
	loadStep, loadMemory = 500 * time.Millisecond, 4 * time.Second
)

// load is what a host has lately done in a second.
type load struct {
	cores, votes float64
	// These are the last readings.
	at, used time.Duration
	packets  uint64
}

func (l *load) note(now, used time.Duration, packets uint64) {
	span := (now - l.at).Seconds()
	weight := min(span/loadMemory.Seconds(), 1)
	l.cores += weight * ((used-l.used).Seconds()/span - l.cores)
	l.votes += weight * (float64(packets-l.packets)/span - l.votes)
	l.at, l.used, l.packets = now, used, packets
}

func (e *Env) followLoad() {
	if now := e.Now(); now >= e.load.at+loadStep && e.RoundPackets != nil {
		e.load.note(now, e.Used(), e.RoundPackets())
	}
}

// MailHold returns how much longer this host gathers messages, to leave its time to the rounds. A batch costs about as much as a hundred messages in it.
func (e *Env) MailHold() time.Duration {
	if e.load.votes < manyVotes {
		return e.Overload()
	}
	return max(e.Overload(), min(time.Duration((e.load.cores-easyLoad)*float64(holdPerCore)), longestHold))
}

// MailLag returns how long the rounds of a period may keep messages at a hub, to judge by this host's own load.
func (e *Env) MailLag() time.Duration {
	if e.load.votes < manyVotes {
		return 0
	}
	return min(max(time.Duration((e.load.cores-calmLoad)*float64(lagPerCore)), 0), longestLag)
}

// Cores returns how many cores this host has lately used.
func (e *Env) Cores() float64 {
	e.followLoad()
	return e.load.cores
}
