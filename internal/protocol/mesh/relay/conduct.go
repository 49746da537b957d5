package relay

import "github.com/quarantine-mesh/qmesh/internal/protocol/core"

// Conduct counts what one neighbour has sent, since this host started.
type Conduct struct {
	Bytes, Packets uint64
	// The rest is the neighbour's own doing, so no other host can make it seem to misbehave.
	// Refused counts bad frames, Replayed the packets that it passed on twice, and Stray its packets for a port that no core has.
	Refused, Replayed, Stray uint64
	// Proofs counts its packets about proofs. RoundFloods and OtherFloods count the floods that it signed.
	Proofs, RoundFloods, OtherFloods uint64
	// Throttled says that it is not being read now, so the counts stand still whatever it does.
	Throttled bool
}

// Conduct returns a neighbour's counts.
func (r *Relay) Conduct(neighbour core.HostID) Conduct {
	if n := r.neighbours[neighbour]; n != nil {
		c := n.conduct
		c.Throttled = n.checks.Debt(r.env.Now()) > checkBurst
		return c
	}
	return Conduct{}
}

func (r *Relay) noteConduct(in *incoming) {
	l := in.from
	c := &l.conduct
	c.Bytes += uint64(len(in.data))
	if l.refused {
		c.Refused++
		return
	}
	for i := range in.Runs {
		run := &in.Runs[i]
		c.Packets += uint64(len(run.Packets))
		for j := 0; j < len(run.Packets) && !run.Forwarded(); j++ {
			p := &run.Packets[j]
			switch port := p.Entry.Port(); {
			case p.Entry.Origin() != l.peer:
			case p.Flooded && p.Entry.Class() == core.ClassRound:
				c.RoundFloods++
			case p.Flooded:
				c.OtherFloods++
			case port == core.PortProof:
				c.Proofs++
			case port == core.PortRelay || port >= core.NumPorts:
				c.Stray++
			}
		}
	}
}
