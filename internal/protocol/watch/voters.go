package watch

import (
	"math"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// A host that starts among neighbours with fast clocks cannot tell that from a slow clock of its own. Orders are dated by
// the voters, so it asks them for the time. If most of them agree with its clock, its neighbours do not overrule that.
//
// Nor can a host that has booted tell whether its clock stood still meanwhile, as all may after a blackout. Only voters that
// have not booted since an order was opened know its age. So each answer also says for how long that machine has run, and its clock without being set.

const (
	purposeTime keys.Purpose = "time"
	// The wait between two askings doubles up to slowestAsking.
	slowestAsking = time.Minute
	// A host signs one answer in answerGap for one asker's questions, after a first answerBurst.
	answerGap, answerBurst = 100 * time.Millisecond, 32
)

// timeCheck is what a host has asked the voters of the time, and been asked by others.
type timeCheck struct {
	// nonce is drawn for each asking, so that no relay can have an old answer ready.
	nonce         uint64
	askedAt, wait time.Duration
	// awaited holds the voters that have yet to answer it, and agreed those whose clocks have agreed with this host's.
	awaited, agreed wire.Bits
	// ranThrough holds those of the second kind that have run since before the outage that this host's neighbours accuse it of.
	ranThrough wire.Bits
	told       map[core.HostID]toldTime
	// wantedAt is when an agent last wanted the voters' word, or nil.
	wantedAt *time.Duration
	answers  core.Shares
	// zero is what the wall clock last made of this host's start, and setAt when it was last seen to have been set.
	zero  time.Time
	setAt time.Duration
}

// unsetFor returns for how long this host's clock is known not to have been set.
func (w *Watch) unsetFor() time.Duration {
	c, now := &w.timeCheck, w.env.Now()
	zero := w.env.Wall().Round(0).Add(-now)
	if zero.Sub(c.zero).Abs() > minTolerance {
		c.setAt = now
	}
	c.zero = zero
	return now - c.setAt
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

func (w *Watch) uptime() time.Duration { return w.env.Boot.Uptime + w.env.Now() }

func (w *Watch) askVotersTime() {
	c, now := &w.timeCheck, w.env.Now()
	w.unsetFor() // A step must be seen when it comes.
	wanted := c.wantedAt != nil && now-*c.wantedAt <= 2*tick
	if (w.SlowFromStart() == 0 && !wanted) || now < c.askedAt+c.wait {
		return
	}
	c.nonce, c.askedAt, c.wait, c.awaited = w.env.Rand.Uint64(), now, min(max(2*c.wait, tick), slowestAsking), nil
	packet := wire.Writer{kindAskTime}
	packet.Fixed64(c.nonce)
	ahead := w.ClockError() < 0
	for host := range w.otherVoters().All() {
		if ahead || !c.agreed.Has(host) {
			c.awaited.Add(host)
			w.env.Routes.Send(core.HostID(host), core.PortWatch, core.ClassAudit, packet)
		}
	}
}

func (w *Watch) tellTime(p core.Packet, r *wire.Reader) {
	nonce := r.Fixed64()
	if r.Finish() != nil || !w.timeCheck.answers.Take(p.Inlet(), w.env.Now(), answerGap, answerBurst) {
		return
	}
	var body wire.Writer
	body.Fixed64(nonce)
	body.Int(w.env.Wall().UnixMilli())
	body.Uint(uint64(w.uptime().Milliseconds()))
	body.Uint(uint64(w.unsetFor().Milliseconds()))
	answer := w.env.Sign(purposeTime, body)
	w.env.Routes.Reply(p, core.PortWatch, core.ClassAudit, append([]byte{kindTime}, answer.Encode()...))
}

// takeTime compares an answer with the time of the asking. So a delay can only make this host's clock seem slower than it is.
func (w *Watch) takeTime(data []byte) {
	c := &w.timeCheck
	s, err := core.DecodeStatement(data, purposeTime)
	r := wire.NewReader(s.Body)
	nonce, theirs, run := r.Fixed64(), time.UnixMilli(r.Int()), time.Duration(min(r.Uint(), math.MaxUint32))*time.Millisecond
	var unset time.Duration
	if r.Left() > 0 {
		unset = time.Duration(min(r.Uint(), math.MaxUint32)) * time.Millisecond
	}
	if err != nil || r.Finish() != nil || nonce != c.nonce || !c.awaited.Has(int(s.Host)) {
		return
	}
	c.awaited.Remove(int(s.Host))
	asked := w.env.Wall().Add(c.askedAt - w.env.Now())
	// Its neighbours may have put this host's clock right already.
	slow := w.SlowFromStart()
	agrees, agreesNow := theirs.Sub(asked).Abs() <= maxTolerance, theirs.Sub(asked.Add(slow)).Abs() <= maxTolerance
	if s.VerifyCurrent(w.env.Chain) != nil {
		return
	}
	if c.told == nil {
		c.told = map[core.HostID]toldTime{}
	}
	c.told[s.Host] = toldTime{askedAt: c.askedAt, date: theirs, booted: w.env.Now() - run, set: w.env.Now() - unset, agrees: agrees, agreesWithNeighbours: agreesNow}
	if !agrees {
		return
	}
	if c.agreed.Add(int(s.Host)); slow > 0 && run > w.uptime()+slow {
		c.ranThrough.Add(int(s.Host))
	}
	w.borneOut = w.borneOut || 2*c.agreed.Count() > w.otherVoters().Count() || w.mostOfAnAuthority(c.ranThrough)
}

// mostOfAnAuthority reports whether some hosts hold over half of the voters of any authority.
func (w *Watch) mostOfAnAuthority(hosts wire.Bits) bool {
	m := w.env.Manifest()
	for i := range m.Authorities {
		a, held := &m.Authorities[i], 0
		for _, agent := range a.Voters {
			if hosts.Has(int(m.Agents[agent].Host)) {
				held++
			}
		}
		if !a.Retired && 2*held > len(a.Voters) {
			return true
		}
	}
	return false
}
