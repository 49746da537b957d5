package mailbox

import (
	"cmp"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// A host that leaves the mesh tells of no more gaps, and a receiver that moves leaves its inbox behind.
// So before a manifest does either, the host is asked what only it knows of.

const (
	// An inquiry repeats its question each inquiryStep. inquiryWait lets messages that are on their way arrive.
	inquiryStep, inquiryWait = 250 * time.Millisecond, 4 * time.Second
	// An answer visits all streams, so one host gets inquiryBurst at once, and then two a step.
	inquiryBurst = 16
	// maxLeftovers keeps an answer within channel.MaxAnswers.
	maxLeftovers = 512
)

// Leftovers is what a host holds for receivers that would get neither the messages nor their gaps under the next manifest.
type Leftovers struct {
	Host      core.HostID
	Receivers []AgentID
	// More says that it could not list them all, and Silent that it gave no answer.
	More, Silent bool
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

// voucher is the host that has sent a stream up to some number, in some epoch of their channel. It holds all that it has
// sent until that is confirmed, and sends it again in the next epoch, unless it has lost it.
type voucher struct {
	peer    *peer
	epoch   int
	through uint64
}

func (v voucher) covers(p *peer, last uint64) bool {
	return v.peer == p && v.epoch == p.epoch && v.through >= last
}

func (s *inStream) vouch(p *peer, through uint64) {
	if v := s.voucher; v.peer == nil || v.epoch != v.peer.epoch || through >= v.through {
		s.voucher = voucher{p, p.epoch, through}
	}
}

// orphaned reports whether only this inbox would know of a stream's unconfirmed messages, once some hosts have left.
// A voucher that has not been heard since the inquiry began, at upTo, may be dead with its disk.
func (m *Mailbox) orphaned(s *inStream, upTo uint64, leaving wire.Bits) bool {
	v, last := s.voucher, s.have
	if unconfirmed := last > s.consumed.Sequence; !unconfirmed || v.peer == nil {
		return unconfirmed
	}
	host := v.peer.channel.Host
	return !v.covers(v.peer, last) || leaving.Has(int(host)) || !m.env.Manifest().Active(host) ||
		m.env.Standing.Quarantined(host) || !v.peer.livedAt(upTo)
}

// pulse is what a channel shows of the other host's life. Its times are values of Mailbox.lastID.
type pulse struct {
	// That host was alive after heardAt. It was after askedAt too, if it acknowledges the segment with some number.
	heardAt, askedAt uint64
	segment          int
}

// livedAt reports whether the other host has answered since the last id was some value. If not, it is asked to.
func (p *peer) livedAt(id uint64) bool {
	k := &p.pulse
	done, cut := p.channel.Progress()
	if done > k.segment {
		k.heardAt = k.askedAt
	}
	if k.heardAt >= id || p.channel.Host == p.m.env.Self {
		return true
	}
	if k.heardAt == k.askedAt {
		k.askedAt, k.segment = p.m.lastID, cut
		p.channel.Prod()
	}
	return false
}

// Leftovers asks the hosts that the next manifest retires, readmits, or takes an agent from. It calls done once, later, with those that have not cleared it.
// A host that is revoked or quarantined is not asked, nor are those that count as lost.
func (m *Mailbox) Leftovers(next *manifest.Manifest, done func([]Leftovers), lost ...core.HostID) {
	var leaving wire.Bits
	now := m.env.Manifest()
	for i := range now.Hosts {
		if host := core.HostID(i); now.Active(host) && !next.Keeps(now, host) {
			leaving.Add(i)
		}
	}
	asked := slices.Clone(leaving)
	for i, agent := range now.Agents {
		if !agent.Retired && now.Active(agent.Host) && next.Agents[i].Host != agent.Host {
			asked.Add(int(agent.Host))
		}
	}
	var open []*inquiry
	for i := range asked.All() {
		if host := core.HostID(i); !next.Hosts[host].Revoked && !m.env.Standing.Quarantined(host) && !slices.Contains(lost, host) {
			q := &inquiry{id: m.env.Rand.Uint64(), next: next, found: Leftovers{Host: host, Silent: true}}
			open, m.inquiries[q.id] = append(open, q), q
		}
	}
	stepsLeft := int(inquiryWait / inquiryStep) // By the clock, a stall of this host would pass for the others' silence.
	var step func()
	step = func() {
		over := stepsLeft == 0
		stepsLeft--
		var found []Leftovers
		open = slices.DeleteFunc(open, func(q *inquiry) bool {
			q.cleared = q.cleared || m.env.Manifest().Number >= next.Number // A neighbour has brought it meanwhile.
			if !q.cleared && !over {
				p, _ := m.channels.To(q.found.Host).(*peer)
				p.say(kindInquiry, Stream{Session: q.id}, func(w *wire.Writer) {
					w.Uint(q.upTo)
					w.Bytes(leaving)
				})
				return false
			}
			if !q.cleared {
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

// answerInquiry answers even one that comes too soon, since silence would mean that this host is lost. With no store it may be.
func (p *peer) answerInquiry(id, upTo uint64, leaving wire.Bits) {
	if p.m.env.NoStore {
		return
	}
	var all []leftover
	whole := p.inquiries.Take(p.m.env.Now(), inquiryStep/2, inquiryBurst)
	if upTo == 0 {
		p.m.lastID++ // So that all that was heard before is older.
		upTo = p.m.lastID
	}
	if whole {
		all = p.m.leftovers(upTo, leaving)
	}
	p.say(kindLeftovers, Stream{Session: id}, func(w *wire.Writer) {
		w.Uint(upTo)
		w.Bool(whole && len(all) <= maxLeftovers)
		wire.PutList(w, all[:min(len(all), maxLeftovers)], func(w *wire.Writer, l leftover) {
			wire.PutID(w, l.to)
			w.Bool(l.arrived)
		})
	})
}

// leftovers stops just past maxLeftovers.
func (m *Mailbox) leftovers(upTo uint64, leaving wire.Bits) (all []leftover) {
	note := func(to AgentID, arrived bool) {
		if at := slices.IndexFunc(all, func(l leftover) bool { return l.to == to }); at >= 0 {
			all[at].arrived = all[at].arrived && arrived
		} else if len(all) <= maxLeftovers {
			all = append(all, leftover{to, arrived})
		}
	}
	for _, lane := range m.in.list {
		if m.local(lane.To) && slices.ContainsFunc(lane.streams, func(s *inStream) bool { return m.orphaned(s, upTo, leaving) }) {
			note(lane.To, true)
		}
	}
	if leaving.Has(int(m.env.Self)) {
		for _, lane := range m.out.list {
			if unconfirmed, arrived := lane.stateUpTo(upTo); unconfirmed {
				note(lane.To, arrived)
			}
		}
	}
	return all
}

// stateUpTo tells of a lane's runs and gaps up to some id.
func (l *outLane) stateUpTo(id uint64) (unconfirmed, arrived bool) {
	if l.peer == nil {
		return false, false
	}
	l.peer.collect(l.peer.m.env.Now())
	// The receiver's host acknowledges only payloads. For the rest, the channel's word must do.
	carried := len(l.unsent) == 0 && l.rest == nil && l.credit.Flying == 0 && !l.paused
	arrived = true
	for _, s := range l.streams {
		if s.consumed.Sequence >= s.accepted {
			continue
		}
		unconfirmed = unconfirmed || len(s.runs) > 0 && s.runs[0].place <= id
		for _, r := range s.unheld(0) {
			if r.place <= id {
				unconfirmed, arrived = true, arrived && (r.last() <= s.held || carried && (r.blank > 0 || l.left))
			}
		}
	}
	return unconfirmed, arrived
}

func (p *peer) receiveLeftovers(r *wire.Reader) {
	id, upTo, whole := readStream(r).Session, r.Uint(), r.Bool()
	all := wire.List(r, maxLeftovers, func(r *wire.Reader) leftover { return leftover{wire.ID[AgentID](r), r.Bool()} })
	q := p.m.inquiries[id]
	if r.Finish() != nil || q == nil || q.found.Host != p.channel.Host || q.cleared {
		return
	}
	q.upTo, q.found = cmp.Or(q.upTo, upTo), Leftovers{Host: q.found.Host, More: !whole}
	for _, l := range all {
		was, placed := p.m.hostOf(l.to)
		if !placed || int(l.to) >= len(q.next.Agents) {
			continue
		}
		if a := &q.next.Agents[l.to]; !a.Retired && q.next.Active(a.Host) && (!l.arrived || a.Host != was || !q.next.Keeps(p.m.env.Manifest(), was)) {
			q.found.Receivers = append(q.found.Receivers, l.to)
		}
	}
	q.cleared = len(q.found.Receivers) == 0 && !q.found.More
}
