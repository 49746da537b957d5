package quorum

import (
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// PurposeNotice marks a call that goes to one host alone. It is signed, so that its sender pays for it.
const PurposeNotice keys.Purpose = "round notice"

// An honest host sends a closer only a few notices of each authority in a turn.
const noticeGap, noticeBurst = 10 * time.Millisecond, 400

// Notice returns the packet that takes a call to one host.
func Notice(env *core.Env, c *Call) []byte {
	notice := env.Sign(PurposeNotice, c.Encode())
	return notice.Encode()
}

// Notify sends a call to one other host, and returns the path that it took, or nil.
func (d *Desk) Notify(to core.HostID, c *Call) (path core.Path) {
	if to != d.env.Self {
		path, _ = d.env.Routes.Send(to, core.PortRound, core.ClassRound, Notice(d.env, c))
	}
	return path
}

// OpenNotice returns the call in a packet that its origin has signed, or nil.
func (d *Desk) OpenNotice(p core.Packet) *Call {
	if !d.inlets.Take(p.Inlet(), d.env.Now(), noticeGap, noticeBurst) {
		return nil
	}
	notice, err := core.DecodeStatement(p.Payload, PurposeNotice)
	if err != nil || notice.Host != p.Origin || d.env.Standing.Quarantined(p.Origin) {
		return nil
	}
	c, err := DecodeCall(notice.Body)
	if err != nil || notice.VerifyCurrent(d.env.Chain) != nil {
		return nil
	}
	return c
}

// AnswerNotice sends a call back along the path of a notice.
func (d *Desk) AnswerNotice(p core.Packet, c *Call) {
	d.env.Routes.Reply(p, core.PortRound, core.ClassRound, Notice(d.env, c))
}
