package upgrade

import (
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/pace"
)

const (
	purposeStock keys.Purpose = "staged releases"

	// A poll asks so many times, and waits askWait for each beyond the spread of the answers, which is spreadPerHost for each host of the mesh.
	asks, askWait, spreadPerHost = 3, time.Second, time.Millisecond
	// A host answers each other one once in answerGap, after a burst.
	answerGap, answerBurst = 2 * time.Second, 12
	// Watchers get so many polls of their own in a row. The rest of the answers' burst is for a switch.
	afreshBurst = 4
	maxTrouble  = 1 << 10
)

// Answer is a host's own word on its releases.
type Answer struct {
	Stock
	Trouble string
}

// Census holds the answers of the hosts that gave one. Nobody changes it.
type Census map[core.HostID]*Answer

// polls are made only when someone wants to know, so a mesh that nobody asks pays nothing.
type polls struct {
	poll *poll
	// next waits for the poll after the one under way.
	next   []func(Census)
	last   Census
	lastAt time.Duration
	// patient waits for a poll that afresh allows.
	patient []func(Census)
	afresh  pace.Allowance
	asked   pace.Allowances[core.HostID]
}

type poll struct {
	nonce    uint64
	answers  Census
	answered wire.Bits
	// checks bounds the signatures that forged answers can cost.
	checks  int
	timer   core.Timer
	waiting []func(Census)
}

// Own returns this host's answer as of its last look, or nil.
func (p *Pilot) Own() *Answer {
	if p.stock == nil {
		return nil
	}
	return &Answer{*p.stock, p.Trouble()}
}

func (p *Pilot) spread() time.Duration {
	return spreadPerHost * time.Duration(len(p.env.Manifest().Hosts))
}

// ReusedFor returns for how long a census serves watchers again, in a mesh of so many hosts.
func ReusedFor(hosts int) time.Duration {
	return asks*answerGap + 30*spreadPerHost*time.Duration(hosts)
}

// Afresh is Poll for a watcher who needs answers that were given after it asked. It may wait its turn, so that it cannot load the mesh either.
func (p *Pilot) Afresh(done func(Census)) {
	if p.patient = append(p.patient, done); len(p.patient) > 1 {
		return
	}
	const gap = asks * answerGap
	p.env.After(p.afresh.Wait(p.env.Now(), gap, afreshBurst), func() {
		p.afresh.Spend(p.env.Now(), gap)
		p.next, p.patient = append(p.next, p.patient...), nil
		if p.poll == nil {
			p.beginPoll()
		}
	})
}

// Glance is Poll for whoever only watches. It gives the last census while that is recent, so watchers cannot load the mesh.
func (p *Pilot) Glance(done func(Census)) {
	switch {
	case p.last != nil && p.env.Now() < p.lastAt+ReusedFor(len(p.env.Manifest().Hosts)):
		done(p.last)
	case p.poll != nil:
		p.poll.waiting = append(p.poll.waiting, done)
	default:
		p.Poll(done)
	}
}

// Poll asks every host what it runs and has staged now. It calls done once all within reach have answered, or after a few seconds.
func (p *Pilot) Poll(done func(Census)) {
	if p.next = append(p.next, done); p.poll == nil {
		p.beginPoll()
	}
}

func (p *Pilot) beginPoll() {
	q := &poll{nonce: p.env.Rand.Uint64(), answers: Census{}, waiting: p.next}
	p.poll, p.next = q, nil
	p.ask(asks)
	if p.machine == nil {
		p.count(q, p.env.Self, &Answer{})
		return
	}
	p.takeStock(func() { p.count(q, p.env.Self, p.Own()) })
}

func (p *Pilot) ask(times int) {
	if times == 0 {
		p.endPoll()
		return
	}
	packet := wire.Writer{kindAsk}
	packet.Fixed64(p.poll.nonce)
	packet.Bytes(p.poll.answered)
	p.env.Net.Flood(nil, core.PortUpgrade, core.ClassAudit, packet)
	p.poll.checks = 2 * len(p.env.Manifest().Hosts)
	p.poll.timer = p.env.After(askWait+p.spread(), func() { p.ask(times - 1) })
}

func (p *Pilot) count(q *poll, host core.HostID, answer *Answer) {
	if q != p.poll {
		return
	}
	q.answers[host] = answer
	q.answered.Add(int(host))
	for other := range p.env.Manifest().Hosts {
		if !q.answered.Has(other) && p.watch.Running(core.HostID(other)) {
			return
		}
	}
	q.timer.Stop()
	p.endPoll()
}

func (p *Pilot) endPoll() {
	q := p.poll
	p.poll, p.last, p.lastAt = nil, q.answers, p.env.Now()
	for _, done := range q.waiting {
		done(q.answers)
	}
	if p.poll == nil && len(p.next) > 0 {
		p.beginPoll()
	}
}

func (p *Pilot) answer(ask core.Packet, r *wire.Reader) {
	nonce, answered := r.Fixed64(), r.Bits(manifest.MaxHosts)
	if r.Finish() != nil || answered.Has(int(p.env.Self)) || len(p.takers) > manifest.MaxDegree || !p.asked.Take(ask.Origin, p.env.Now(), answerGap, answerBurst) {
		return
	}
	send := func(own *Answer) {
		var body wire.Writer
		body.Fixed64(nonce)
		own.put(&body)
		body.Bytes([]byte(own.Trouble[:min(len(own.Trouble), maxTrouble)]))
		statement, packet := p.env.Sign(purposeStock, body), wire.Writer{kindAnswer}
		statement.Put(&packet)
		p.env.Net.Send(ask.Path.Reversed(), core.PortUpgrade, core.ClassAudit, packet)
	}
	p.env.After(time.Duration(p.env.Rand.Int64N(int64(p.spread()))), func() {
		if p.machine == nil {
			send(&Answer{})
			return
		}
		p.takeStock(func() { send(p.Own()) })
	})
}

func (p *Pilot) takeAnswer(r *wire.Reader) {
	q, statement := p.poll, core.ReadStatement(r, purposeStock)
	body := wire.NewReader(statement.Body)
	nonce, answer := body.Fixed64(), &Answer{readStock(body), string(body.Bytes(maxTrouble))}
	if r.Finish() != nil || body.Finish() != nil {
		return
	}
	if awaited := q != nil && nonce == q.nonce && q.answers[statement.Host] == nil && q.checks > 0; awaited {
		if q.checks--; statement.VerifyCurrent(p.env.Chain) == nil {
			p.count(q, statement.Host, answer)
		}
	}
}
