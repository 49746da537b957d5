package mailbox

import (
	"cmp"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// A host that leaves the mesh tells of no more gaps. So before it is retired, it is asked what only it knows of.

const (
	// An inquiry repeats its question each inquiryStep. inquiryWait lets messages that are on their way arrive.
	inquiryStep, inquiryWait = 250 * time.Millisecond, 4 * time.Second
	// maxLeftovers keeps an answer within channel.MaxAnswers.
	maxLeftovers = 512
)

// Leftovers is what a host holds for receivers that would get neither the messages nor their gaps, if it left now.
type Leftovers struct {
	Host      core.HostID
	Receivers []AgentID
	// More says that it has too many receivers to list.
	More bool
}

// leftover is a receiver that has yet to confirm something. If that has arrived, its present host knows of it.
type leftover struct {
	to      AgentID
	arrived bool
}

// inquiry is the question to one host.
type inquiry struct {
	id   uint64
	next *manifest.Manifest
	// upTo is that host's last run at its first answer. Later ones do not count, or a busy host could never leave.
	upTo    uint64
	found   Leftovers
	cleared bool
}

// Leftovers asks the hosts that the next manifest retires, and calls done once, later, with those that must stay.
// A host that is revoked, or gives no answer, counts as lost with its disk.
func (m *Mailbox) Leftovers(next *manifest.Manifest, done func([]Leftovers)) {
	var open []*inquiry
	for i := range m.env.Manifest().Hosts {
		if host := core.HostID(i); m.env.Manifest().Active(host) && !next.Active(host) && !next.Hosts[host].Revoked && !m.env.Standing.Quarantined(host) {
			q := &inquiry{id: m.env.Rand.Uint64(), next: next, found: Leftovers{Host: host}}
			open, m.inquiries[q.id] = append(open, q), q
		}
	}
	ends := m.env.Now() + inquiryWait
	var step func()
	step = func() {
		over := m.env.Now() >= ends
		var found []Leftovers
		open = slices.DeleteFunc(open, func(q *inquiry) bool {
			if !q.cleared && !over {
				p, _ := m.channels.To(q.found.Host).(*peer)
				p.say(kindInquiry, Stream{Session: q.id}, func(w *wire.Writer) { w.Uint(q.upTo) })
				return false
			}
			if !q.cleared && q.upTo > 0 {
				found = append(found, q.found)
			}
			delete(m.inquiries, q.id)
			return true
		})
		if len(open) > 0 {
			m.env.After(inquiryStep, step)
		} else {
			done(found)
		}
	}
	m.env.After(0, step)
}

// answerInquiry visits all streams, so it passes over questions that come too fast.
func (p *peer) answerInquiry(id, upTo uint64) {
	m := p.m
	if m.env.Now() < p.inquiryAt {
		return
	}
	p.inquiryAt, upTo = m.env.Now()+inquiryStep/2, cmp.Or(upTo, max(m.lastID, 1))
	var all []leftover
	for _, lane := range m.out.list {
		unconfirmed, arrived := lane.stateUpTo(upTo)
		if !unconfirmed {
			continue
		}
		if at := slices.IndexFunc(all, func(l leftover) bool { return l.to == lane.To }); at >= 0 {
			all[at].arrived = all[at].arrived && arrived
		} else if len(all) <= maxLeftovers {
			all = append(all, leftover{lane.To, arrived})
		}
	}
	p.say(kindLeftovers, Stream{Session: id}, func(w *wire.Writer) {
		w.Uint(upTo)
		wire.PutList(w, all, func(w *wire.Writer, l leftover) {
			wire.PutID(w, l.to)
			w.Bool(l.arrived)
		})
	})
}

// stateUpTo tells of a lane's runs and gaps up to some id.
func (l *outLane) stateUpTo(id uint64) (unconfirmed, arrived bool) {
	if l.peer == nil {
		return false, false
	}
	l.peer.collect(l.peer.m.env.Now())
	// The receiver's host acknowledges only payloads. For the rest, the channel's word must do.
	carried := len(l.unsent) == 0 && l.rest == nil && l.credit.flying == 0 && !l.paused
	arrived = true
	for _, s := range l.streams {
		if s.consumed.Sequence >= s.accepted {
			continue
		}
		unconfirmed = unconfirmed || len(s.runs) > 0 && s.runs[0].id <= id
		for _, r := range s.unheld(0) {
			if r.id <= id {
				unconfirmed, arrived = true, arrived && (r.last() <= s.held || carried && (r.blank > 0 || l.left))
			}
		}
	}
	return unconfirmed, arrived
}

func (p *peer) receiveLeftovers(r *wire.Reader) {
	id, upTo := readStream(r).Session, r.Uint()
	all := wire.List(r, maxLeftovers+1, func(r *wire.Reader) leftover { return leftover{wire.ID[AgentID](r), r.Bool()} })
	q := p.m.inquiries[id]
	if r.Finish() != nil || q == nil || q.found.Host != p.channel.Host || q.cleared {
		return
	}
	q.upTo, q.found.Receivers, q.found.More = cmp.Or(q.upTo, upTo), nil, len(all) > maxLeftovers
	for _, l := range all {
		was, placed := p.m.hostOf(l.to)
		if !placed || int(l.to) >= len(q.next.Agents) {
			continue
		}
		// A receiver that moves leaves its inbox behind.
		if a := &q.next.Agents[l.to]; !a.Retired && q.next.Active(a.Host) && (!l.arrived || a.Host != was) {
			q.found.Receivers = append(q.found.Receivers, l.to)
		}
	}
	q.cleared = len(q.found.Receivers) == 0 && !q.found.More
}
