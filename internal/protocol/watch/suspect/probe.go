package suspect

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// A probe is a packet that the host at the end of its path sends back. A relay cannot make up the echo without leaving a proof.

const (
	// A host echoes one probe in echoGap for each asker.
	echoGap, echoBurst = 50 * time.Millisecond, 32
	// Echoes in the rounds' class spend the allowance that a host's ballots need, so past this they go as messages.
	urgentEchoGap, urgentEchoBurst = 25 * time.Millisecond, 64
	// One more hop may add so much to a round trip, beyond its link's declared or measured time. Messages wait for ticks.
	lateForRounds, lateForMessages = 200 * time.Millisecond, time.Second
	// probeBytes is about the size of a frame with probes in it.
	probeBytes = 1 << 10
	// A heartbeat may wait heartbeatsWait for frames, both ways together. That is no part of its link's time.
	heartbeatsWait = 200 * time.Millisecond
	maxHopMillis   = 60_000
)

// The kinds of packet. Their numbers are part of the wire format.
const (
	kindProbe byte = iota
	kindEcho
	kindSlowEcho
)

type probe struct {
	path   core.Path
	class  core.Class
	sentAt time.Duration
	// trip is its round trip, and slow says that the echo came in a slower class.
	// lastHop is the round trip of the path's last link, as the far end's heartbeats show it.
	trip, lastHop time.Duration
	echoed, slow  bool
}

// margin is by how much one more hop may delay it.
func (p *probe) margin() time.Duration {
	if p.class != core.ClassRound || p.slow {
		return lateForMessages
	}
	return lateForRounds
}

// overdue reports whether a probe has taken longer than one relay may add to its path's declared time.
func (l *Lookout) overdue(p *probe) bool {
	took := p.trip
	if !p.echoed {
		took = l.env.Now() - p.sentAt
	}
	for at := 1; at < len(p.path); at++ {
		took -= 2 * l.env.Manifest().Line(p.path[at-1], p.path[at]).Time(0)
	}
	return took > p.margin()
}

// pair is a probe to a relay, and one that left with it for the host beyond.
type pair struct{ to, through *probe }

// launch adds a probe to the test, or returns nil if it could not leave.
func (l *Lookout) launch(path core.Path, class core.Class) *probe {
	t, packet := l.test, append(wire.Writer(slices.Clone(l.prefix)), kindProbe)
	packet.Fixed64(t.id + uint64(len(t.probes)))
	packet.Count(0)
	if !l.env.Net.Send(path, core.PortWatch, class, packet) {
		return nil
	}
	p := &probe{path: path, class: class, sentAt: l.env.Now()}
	t.probes = append(t.probes, p)
	return p
}

// Receive takes a probe or an echo.
func (l *Lookout) Receive(p core.Packet, r *wire.Reader) {
	kind, number, lastHop, now := r.Byte(), r.Fixed64(), time.Duration(r.Below(maxHopMillis+1))*time.Millisecond, l.env.Now()
	var excuses []told
	if kind != kindProbe {
		excuses = readExcuses(r)
	}
	switch {
	case r.Finish() != nil || p.Flooded:
	case kind == kindProbe && l.askers.Take(p.Inlet(), now, echoGap, echoBurst):
		class, echo := core.ClassMessage, kindEcho
		if p.Class == core.ClassRound && l.urgentEchoes.Take(now, urgentEchoGap, urgentEchoBurst) {
			class = core.ClassRound
		} else if p.Class != class {
			echo = kindSlowEcho
		}
		packet := append(wire.Writer(slices.Clone(l.prefix)), echo)
		packet.Fixed64(number)
		packet.Count(int(min(l.links.Trip(p.Inlet().Neighbour).Milliseconds(), maxHopMillis)))
		l.putExcuses(&packet)
		l.env.Net.Send(p.Path.Reversed(), core.PortWatch, class, packet)
	case kind != kindProbe:
		// An echo that comes after its test still says why: a busy host's all do.
		for _, t := range l.past {
			if number-t.id >= uint64(len(t.probes)) {
				continue
			}
			if sent := t.probes[number-t.id]; !sent.echoed && slices.Equal(sent.path, p.Path.Reversed()) {
				sent.echoed, sent.slow, sent.trip, sent.lastHop = true, kind == kindSlowEcho, now-sent.sentAt, lastHop
				if l.takeExcuses(p.Origin, excuses); t == l.test {
					l.toldAt[p.Origin] = now
				}
			}
		}
	}
}

// outcome counts what became of some pairs. One is unreached if not even the relay echoed.
type outcome struct{ pairs, unreached, lost, late int }

func (l *Lookout) outcomeOf(pairs []pair, among func(through *probe) bool) (o outcome) {
	for _, p := range pairs {
		if !among(p.through) {
			continue
		}
		path, margin := p.through.path, p.through.margin()
		margin += max(2*l.env.Manifest().Line(path[len(path)-2], path[len(path)-1]).Time(probeBytes), p.through.lastHop-heartbeatsWait)
		switch o.pairs++; {
		case !p.to.echoed:
			o.unreached++
		case !p.through.echoed:
			if l.env.Now() > p.through.sentAt+p.to.trip+margin+LagsAfter { // Until then it may be on its way.
				o.lost++
			}
		case p.through.trip > p.to.trip+margin:
			o.late++
		}
	}
	return o
}
