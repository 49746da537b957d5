package presence

import (
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/incarnation"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// After a start of all hosts, a slow link may need a minute for all announcements. A host that needs a far one sooner asks its author, and
// shows its own. Nothing rests on the answer: the neighbours bring it in the end.

const (
	// It asks after firstAskWait, and then after waits that double, up to lastAskWait.
	firstAskWait, lastAskWait = time.Second, 16 * time.Second
	// One question or answer in askGap is taken from each neighbour's side of the mesh, after a burst.
	askGap, askBurst = 50 * time.Millisecond, 64
)

// ask is for a host whose announcement is needed. It acts once for each key.
func (x *exchange) ask(host core.HostID, e *entry) {
	if !e.asked && len(x.env.Manifest().Lines) > 0 {
		e.asked = true
		x.askAfter(host, firstAskWait)
	}
}

func (x *exchange) askAfter(host core.HostID, wait time.Duration) {
	x.env.After(wait, func() {
		if x.presence.entry(host).announcement != nil {
			return
		}
		x.env.Routes.Send(host, core.PortPresence, core.ClassMessage, x.own(packetQuestion))
		if wait < lastAskWait {
			x.askAfter(host, 2*wait)
		}
	})
}

func (x *exchange) own(kind byte) []byte {
	return append([]byte{kind}, x.presence.entry(x.env.Self).announcement...)
}

// takeAsked takes a question or its answer, and reports whether the packet was either.
func (x *exchange) takeAsked(p core.Packet) bool {
	if len(p.Payload) == 0 || p.Payload[0] != packetQuestion && p.Payload[0] != packetAnswer {
		return false
	}
	encoded := p.Payload[1:]
	a, err := incarnation.DecodeAnnouncement(encoded)
	if err != nil || len(encoded) > maxAnnouncement || a.Host != p.Origin || !x.presence.current(&a.Statement) || x.env.Standing.Quarantined(a.Host) ||
		!core.Entry(x.peers, p.Inlet().Neighbour).asks.Take(x.env.Now(), askGap, askBurst) {
		return true
	}
	x.presence.checkAnnouncement(a.Host, x.presence.entry(a.Host)) // So this one is checked too.
	x.presence.learn(&a, encoded, func() bool { return true })
	if p.Payload[0] == packetQuestion {
		x.env.Routes.Reply(p, core.PortPresence, core.ClassMessage, x.own(packetAnswer))
	}
	return true
}
