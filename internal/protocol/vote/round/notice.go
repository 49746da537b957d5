package round

import (
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// PurposeNotice marks a call that goes to one host alone. It is signed, so that its sender pays for it.
const PurposeNotice keys.Purpose = "round notice"

// An honest host sends a closer at most maxClosing notices of each authority in a turn.
const noticeGap, noticeBurst = 10 * time.Millisecond, 400

// Notice returns the packet that takes a call to one host.
func Notice(env *core.Env, c *Call) []byte {
	notice := env.Sign(PurposeNotice, c.Encode())
	return notice.Encode()
}

// notify sends a call to one other host, and returns the path that it took, or nil.
func (s *Service) notify(to core.HostID, c *Call) (path core.Path) {
	if to != s.env.Self {
		path, _ = s.env.Routes.Send(to, core.PortRound, core.ClassRound, Notice(s.env, c))
	}
	return path
}

func (s *Service) onNotice(p core.Packet) {
	if !s.inlets.Take(p.Inlet(), s.env.Now(), noticeGap, noticeBurst) {
		return
	}
	notice, err := core.DecodeStatement(p.Payload, PurposeNotice)
	if err != nil || notice.Host != p.Origin || s.env.Standing.Quarantined(p.Origin) {
		return
	}
	c, err := DecodeCall(notice.Body)
	if err != nil || notice.VerifyCurrent(s.env.Chain) != nil {
		return
	}
	reply := func(c *Call) { s.env.Routes.Reply(p, core.PortRound, core.ClassRound, Notice(s.env, c)) }
	s.withTerms(p.Origin, c, func(a *authority) {
		if c.Kind == CallTerms {
			a.driver.answeredBy(p.Origin)
		}
		// A question is answered even with no news, so that silence means a lost packet.
		if c.Kind == CallAskTerms || (c.Kind == CallOverdue && a.terms.at(c.Slot.Number) > c.Slot.Term) {
			reply(a.terms.news(CallTerms, c.Slot.Number))
		}
		if c.Kind == CallOutcome {
			a.offerFrom(p.Origin, c.Record(), func() {})
		}
		if c.Kind == CallOverdue {
			a.onOverdue(p.Origin, c, reply)
		}
	})
}
