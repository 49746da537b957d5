package link

import (
	"cmp"
	"errors"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

// A host follows two clocks of each neighbour. The steady one counts from the machine's boot, and nobody can set it.
// The wall clock is all that outlasts a boot. Both are read in the greeting, and again and again on the live link.

// askBeats lie between two readings on a live link, times its quietBeats.
const askBeats = 10

// reading is one look at a neighbour's clocks.
type reading struct {
	// run names the start of the steady clock, and zero is what the wall clock, as it is now set, would have read then.
	run  uint64
	zero time.Time
	// The steady clock leads this loop's by between least and most. The time that the answer took lies between them.
	least, most time.Duration
}

// clocks is what a neighbour's readings have shown so far.
type clocks struct {
	run, nonce uint64
	zero       time.Time
	lead       time.Duration
}

// with moves the lead only as far as a reading demands, so that a slow one spoils no quick one.
func (k clocks) with(r reading, nonce uint64) clocks {
	if k.run != r.run {
		k.lead = r.most
	}
	return clocks{r.run, nonce, r.zero, max(r.least, min(k.lead, r.most))}
}

// showing is what a neighbour's clocks say of the time since they were last read.
type showing int

const (
	showsNothing showing = iota
	showsLapse
	showsNoLapse
)

// compare goes by the steady clock where that has run on, and otherwise by the wall clock. Only a credible neighbour's steady clock may clear this host.
func (k clocks) compare(r reading, credible bool) showing {
	least, most := r.least-k.lead, r.most-k.lead
	switch ranOn := r.run == k.run && most >= -leastLapse; {
	case ranOn && least > leastLapse:
		return showsLapse
	case ranOn && credible && most <= leastLapse:
		return showsNoLapse
	case ranOn && credible:
		return showsNothing
	case r.zero.Add(least).Sub(k.zero) > leastLapse:
		return showsLapse
	}
	return showsNothing
}

// putClocks may be called by any goroutine, and so may readClocks.
func (l *Links) putClocks(w *wire.Writer) {
	w.Int(l.env.Wall().UnixMilli())
	w.Fixed64(cmp.Or(l.env.Boot.ID, l.nonce))
	w.Int((l.env.Boot.Uptime + l.env.Now()).Milliseconds())
}

// readClocks takes what the peer has put at some time since asked.
func (l *Links) readClocks(r *wire.Reader, asked time.Duration) reading {
	wall, run, steady := time.UnixMilli(r.Int()), r.Fixed64(), time.Duration(r.Int())*time.Millisecond
	return reading{run, wall.Add(-steady), steady - l.env.Now(), steady - asked}
}

// inquiry is a live link's question for the peer's clocks. One is open at a time.
type inquiry struct {
	open  bool
	asked time.Duration
	// next counts beats.
	next int
}

// askClocks reports whether it has sent a question, which serves as a heartbeat.
func (l *Links) askClocks(c *connection) bool {
	if c.inquiry.open || l.lapse.beats < c.inquiry.next {
		return false
	}
	c.inquiry = inquiry{true, l.env.Now(), l.lapse.beats + askBeats*l.quietBeats(c)}
	c.enqueue(kindClocks, nil)
	return true
}

func (l *Links) handleClocks(c *connection, body []byte) error {
	if len(body) == 0 {
		var answer wire.Writer
		l.putClocks(&answer)
		c.enqueue(kindClocks, answer)
		return nil
	}
	r := wire.NewReader(body)
	answer := l.readClocks(r, c.inquiry.asked)
	if r.Finish() != nil || !c.inquiry.open {
		return errors.New("the peer's clocks are malformed, or were not asked for")
	}
	c.inquiry.open = false
	l.lapse.note(c.peer, answer, c.peerNonce)
	return nil
}
