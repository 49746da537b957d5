package history

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/scope"
)

// asking is one request on its way.
type asking struct {
	query
	to core.HostID
	// wanted says whether the answer is still of use. blame says whether its absence counts against
	// the path: that leads to flooded searches, so it is for requests that something waits on.
	wanted func() bool
	blame  bool
	// forReader keeps the wait as short as other answers allow, so that a lost request is repeated before the read gives up.
	forReader bool
	// flood sends the request by every way, past relays that drop all else.
	flood bool
	// bulk marks a page that is one of many, and that nobody waits for alone.
	bulk bool
	// brief marks a request that the peer answers at once and in few bytes, so that its round trip is the mesh's.
	brief bool
	// more is how many requests it holds beside the first.
	more int
	// ended, if set, is called when the answer to a request for a page has come or been given up, before it is checked.
	ended func()
	// done is given the answer's body once its marks have been taken, or nil if none came.
	done func(*wire.Reader)
	// late, if set, is given an answer that comes after that, and is still wanted.
	late func(*wire.Reader)
}

// ask sends a request as soon as this host's share on the peer allows.
func (h *History) ask(a asking) {
	if a.to == h.env.Self && !h.answers(a.kind) {
		h.env.After(0, func() { a.done(nil) })
		return
	}
	if a.to == h.env.Self {
		h.env.After(0, func() { h.serve(a.to, a.query, func(_ []*Mark, body []byte) { a.done(wire.NewReader(body)) }) })
		return
	}
	p, now := h.peer(a.to), h.env.Now()
	wait := p.asked.Wait(now, requestGap, requestBurst/2)
	p.asked.Spend(now, time.Duration(1+a.more)*requestGap)
	h.env.After(wait, func() {
		sent := a.wanted() && h.heeds(a.to) && h.send(a)
		if !sent {
			a.done(nil)
		}
	})
}

// overdueAfter returns how long a request's answer may take beyond what its way adds, by what this host knows now.
func (h *History) overdueAfter(a *asking) time.Duration {
	wait := max(answerWait, h.turns.patience())
	if !a.forReader {
		wait = max(wait, min(h.peer(a.to).trip*3/2, slowWait))
	}
	return wait
}

func (h *History) send(a asking) bool {
	var path core.Path
	var id uint64
	var overdue core.Timer
	x, p, w, givenUp := &h.exchange, h.peer(a.to), h.beginWait(h.wayTo(a.to)), false
	w.Queue = w.Short(min(x.awaited, surveyBurst))
	listen := slowWait + w.stretch(maxAnswer)
	if a.forReader && !x.matcher.Roomy() { // Many reads may wait for the same dead hosts, and fill the matcher.
		listen = h.overdueAfter(&a) + w.stretch(0)
	}
	giveUp := func() {
		givenUp, p.trip, p.silent = true, 0, p.silent || a.brief
		if x.awaited--; a.blame && a.wanted() {
			h.env.Routes.Lost(path)
		}
		a.done(nil)
	}
	var look func() // It looks again and again, since answers may become quicker as well as slower.
	look = func() {
		if left := h.left(w, h.overdueAfter(&a)); left > 0 {
			overdue = h.env.After(min(left, answerWait), look)
		} else {
			giveUp()
		}
	}
	sent := x.matcher.Ask(a.to, listen, func(drawn uint64) (sent bool) {
		id = drawn
		path, sent = h.transmit(&a, id)
		return sent
	}, func(data []byte, _ bool) {
		overdue.Stop()
		s, err := core.DecodeStatement(data, PurposeAnswer)
		r := wire.NewReader(s.Body)
		answered, marks := r.Fixed64(), readMarks(r)
		genuine := err == nil && r.Err() == nil && answered == id && s.Host == a.to && s.VerifyCurrent(h.env.Chain) == nil
		trip := h.env.Now() - w.began
		beyond := max(trip-w.Lag()-w.Carry(len(data)), min(trip, time.Millisecond))
		if genuine {
			p.trip = beyond
		}
		if genuine && a.brief { // A late one says most about the mesh.
			h.turns.note(beyond)
		}
		if genuine && (a.blame || a.brief) && !x.flooded { // However late, it ends the searches for that host.
			h.env.Routes.Delivered(path, trip)
		}
		done := a.done
		switch {
		case givenUp && (!genuine || a.late == nil || !a.wanted()):
			return
		case givenUp:
			done = a.late
		case !genuine:
			giveUp()
			return
		default:
			x.awaited--
		}
		p.answered = true
		if a.kind == kindGreeting && slices.ContainsFunc(marks, h.early) { // This host must not count as informed without the mark.
			r = nil
		}
		h.takeMarks(a.to, marks, func() { done(r) })
	})
	if sent {
		x.awaited++
		overdue = h.env.After(answerWait, look)
	}
	return sent
}

// transmit signs a request, and sends it. A flooded one has no path.
func (h *History) transmit(a *asking, id uint64) (core.Path, bool) {
	p := h.peer(a.to)
	p.sent++
	var w wire.Writer
	wire.PutID(&w, a.to)
	w.Fixed64(id)
	w.Uint(p.sent)
	w.Uint(uint64(a.kind))
	wire.PutID(&w, a.authority)
	w.Raw(a.body)
	s := h.env.Sign(PurposeRequest, w)
	packet := slices.Concat([]byte{packetRequest}, s.Encode())
	if a.flood {
		var course block.Course
		if p.triedHome = !p.triedHome; p.triedHome {
			course = scope.Of(h.env.Manifest()).Toward(h.env.Self, a.to)
		}
		return nil, h.env.Net.Cast(course, core.PortHistory, core.ClassMessage, packet)
	}
	return h.env.Routes.Send(a.to, core.PortHistory, core.ClassMessage, packet)
}
