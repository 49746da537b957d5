package play

import (
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/history"
)

// countsOf returns what an incarnation has done, by the names of the figures.
func countsOf(n *node.Node) map[string]uint64 {
	s := n.Relay.Stats()
	return map[string]uint64{
		"signed": s.Blocks, "checked": s.Signatures, "bundles_checked": n.Gather.Stats().Junction.Checked,
		"frames": s.FramesSent + s.FramesReceived, "bytes": s.BytesSent + s.BytesReceived,
		"round_bytes": s.Sent[core.ClassRound].Bytes, "message_bytes": s.Sent[core.ClassMessage].Bytes,
		"audit_bytes": s.Sent[core.ClassAudit].Bytes, "proof_bytes": s.Sent[core.ClassProof].Bytes,
	}
}

// book adds what a machine's latest incarnation has done, times sign, to its host's counts. It does nothing outside the measured part.
func (m *member) book(p *machine, sign int64) {
	if !m.counting || p == nil || p.cpu == nil {
		return
	}
	for name, count := range countsOf(p.cpu.node) {
		m.counts[name] += sign * int64(count)
	}
}

func (p *play) bookAll(sign int64) {
	for _, m := range p.members {
		m.book(m.main, sign)
		m.book(m.twin, sign)
	}
}

func (p *play) scheduleCounts() {
	s := p.plan.Scenario
	p.at(0, func() {
		p.counting = true
		p.bookAll(-1)
	})
	for at := time.Duration(0); at < s.Duration; at += s.Voting.Period {
		p.at(at, p.sampleLinks)
	}
	p.at(s.Duration, func() {
		p.sampleLinks()
		p.bookAll(1)
		p.counting = false
	})
}

func (p *play) sampleLinks() {
	use := func(from, to int) history.LinkUse {
		return history.LinkUse{From: from, To: to, At: p.now(), Sent: p.mesh.Sent(core.HostID(from), core.HostID(to))}
	}
	p.recorder.Update(func(r *history.Record) {
		for _, l := range p.plan.Links {
			r.LinkUse = append(r.LinkUse, use(l.A, l.B), use(l.B, l.A))
		}
	})
}

// addCounts gives each count a second, for the mean host and for the one with the most.
func (p *play) addCounts(figures map[string]float64) {
	for _, m := range p.members {
		for name, count := range m.counts {
			key, rate := "work."+name, float64(count)/p.plan.Scenario.Duration.Seconds()
			figures[key+".mean"] += rate / float64(len(p.members))
			figures[key+".max"] = max(figures[key+".max"], rate)
		}
	}
}
