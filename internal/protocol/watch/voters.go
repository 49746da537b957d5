package watch

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/pace"
)

// A host that starts among neighbours with fast clocks cannot tell that from a slow clock of its own. Orders are dated by
// the voters, so it asks them for the time. If most of them agree with its clock, its neighbours do not overrule that.

const (
	purposeTime keys.Purpose = "time"
	// The wait between two askings doubles up to slowestAsking.
	slowestAsking = time.Minute
	// A host signs one answer in answerGap for the questions that come by one link, after a first answerBurst.
	answerGap, answerBurst = 100 * time.Millisecond, 32
)

// timeCheck is what a host has asked the voters of the time, and been asked by others.
type timeCheck struct {
	// nonce is drawn for each asking, so that no relay can have an old answer ready.
	nonce         uint64
	askedAt, wait time.Duration
	// awaited holds the voters that have yet to answer it, and agreed those whose clocks have agreed with this host's.
	awaited, agreed wire.Bits
	answers         pace.Allowances[core.HostID]
}

// otherVoters returns the hosts that vote in any authority, but for this one.
func (w *Watch) otherVoters() (hosts wire.Bits) {
	m := w.env.Manifest()
	for i := range m.Authorities {
		for _, agent := range m.Authorities[i].Voters {
			if host := m.Agents[agent].Host; !m.Authorities[i].Retired && host != w.env.Self {
				hosts.Add(int(host))
			}
		}
	}
	return hosts
}

// getsMotions reports whether this host votes in rounds that only others open. The next of them settles whether its clock is right.
func (w *Watch) getsMotions() bool {
	m := w.env.Manifest()
	for id := range m.Authorities {
		if a := &m.Authorities[id]; !a.Retired && m.VotesIn(w.env.Self, manifest.AuthorityID(id)) && !slices.Contains(a.Openers, w.env.Self) {
			return true
		}
	}
	return false
}

func (w *Watch) askVotersTime() {
	c, now := &w.timeCheck, w.env.Now()
	if w.SlowFromStart() == 0 || now < c.askedAt+c.wait || w.getsMotions() {
		return
	}
	c.nonce, c.askedAt, c.wait, c.awaited = w.env.Rand.Uint64(), now, min(max(2*c.wait, tick), slowestAsking), nil
	packet := wire.Writer{kindAskTime}
	packet.Fixed64(c.nonce)
	for host := range w.otherVoters().All() {
		if !c.agreed.Has(host) {
			c.awaited.Add(host)
			w.env.Routes.Send(core.HostID(host), core.PortWatch, core.ClassAudit, packet)
		}
	}
}

func (w *Watch) tellTime(p core.Packet, r *wire.Reader) {
	nonce := r.Fixed64()
	if r.Finish() != nil || !w.timeCheck.answers.Take(p.Path[max(0, len(p.Path)-2)], w.env.Now(), answerGap, answerBurst) {
		return
	}
	var body wire.Writer
	body.Fixed64(nonce)
	body.Int(w.env.Wall().UnixMilli())
	answer := w.env.Sign(purposeTime, body)
	w.env.Routes.Reply(p, core.PortWatch, core.ClassAudit, append([]byte{kindTime}, answer.Encode()...))
}

// takeTime compares an answer with the time of the asking. So a delay can only make this host's clock seem slower than it is.
func (w *Watch) takeTime(data []byte) {
	c := &w.timeCheck
	s, err := core.DecodeStatement(data, purposeTime)
	r := wire.NewReader(s.Body)
	nonce, theirs := r.Fixed64(), time.UnixMilli(r.Int())
	if err != nil || r.Finish() != nil || nonce != c.nonce || !c.awaited.Has(int(s.Host)) {
		return
	}
	c.awaited.Remove(int(s.Host))
	asked := w.env.Wall().Add(c.askedAt - w.env.Now())
	if theirs.Sub(asked).Abs() > maxTolerance || s.VerifyCurrent(w.env.Chain) != nil {
		return
	}
	c.agreed.Add(int(s.Host))
	w.borneOut = w.borneOut || 2*c.agreed.Count() > w.otherVoters().Count()
}
