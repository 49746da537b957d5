package relay

import (
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
)

// sealedMark stands for a packet and its seal together.
func sealedMark(p *block.Packet) (mark keys.Hash) {
	for i := range mark {
		mark[i] = p.Entry.Hash()[i] ^ p.Listed().Hash()[i]
	}
	return mark
}

// screenSealed adds a seal to the batch, unless the packet has lately come as it is. Any other is checked, so that no change escapes its proof.
func (r *Relay) screenSealed(in *incoming, p *block.Packet) {
	if mark := sealedMark(p); in.from.sealed.has(&mark) {
		r.stats.Replayed++
		in.from.conduct.Replayed++
		return
	}
	a := arrival{Flood: block.Flood{Envelope: p.Seal.Envelope}, packet: *p}
	if r.awaitVerdict(in, &a) {
		in.sealed = append(in.sealed, a)
	}
}

// takeSealed passes on or delivers a packet whose seal is good. That covers the route, so a replay must come from the same neighbour.
func (r *Relay) takeSealed(l *link, a *arrival, now time.Duration) {
	p := &a.packet
	route, mark := p.Route(), sealedMark(p)
	at := route.Index(r.env.Self)
	switch {
	case at < 1 || route.At(at-1) != l.peer || ownHaste(p) != withBundles:
		r.stats.Rejected++
	case !r.env.Manifest().Trusts(a.Origin, a.key) || r.contains(p):
		r.stats.Contained++
	case !l.sealed.fresh(a.Origin, p.Seal.Position(), &mark):
		r.stats.Replayed++
	default:
		r.carry(l, p, at, now)
	}
}
