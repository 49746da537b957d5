package mailbox

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/mark"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/rows"
)

// When a receiver moves, its old host's copies stop counting, since no other host could tell them from forged ones. Until the
// new host has them, the sender's disk would be the only one. So the sender's host deposits a signed backup of the pair's outbox
// with the old host, which gives it back on each new channel. It is restored as any backup is, and so overtakes nothing.

const purposeDeposit = keys.Purpose("mail deposit")

// A deposit has the payloads that fit in depositPayloads, and lists the other runs. A host keeps maxDeposits bytes in all.
const depositPayloads, maxDeposit, maxDeposits = 64 << 10, 128 << 10, 8 << 20

// deposit is one that this host keeps.
type deposit struct {
	pair
	signed []byte
	// until is the last of its expiries.
	until time.Duration
}

// sendDeposit is for a lane whose receiver is about to leave its peer.
func (m *Mailbox) sendDeposit(lane *outLane) {
	var runs []*outRun
	streams, latest := slices.DeleteFunc(slices.Clone(lane.streams), func(s *outStream) bool { return !m.owesGaps(s) }), time.Duration(0)
	for _, s := range streams {
		for _, r := range s.runs {
			if r.ahead && !r.stored { // Its stream's row ends before it too.
				break
			}
			if r.blank == 0 || r.lost {
				runs, latest = append(runs, r), max(latest, r.Deadline)
			}
		}
	}
	// Only those can have been acknowledged, and that host must read no others.
	hasHad := func(r *outRun) bool {
		return r.blank == 0 && (r.held >= r.first || r.sentTo != 0 && r.sentTo == lane.peer.channel.Life())
	}
	if !slices.ContainsFunc(runs, hasHad) || !m.env.Manifest().Active(lane.peer.channel.Host) {
		return
	}
	sortByPlace(runs)
	var w wire.Writer
	w.Uint(m.env.Chain.AgentSince(lane.To))
	rows.PutDate(&w, m.env.DateIn(latest-m.env.Now()))
	rows.PutTags(&w, m.lives.All())
	wire.PutList(&w, streams, func(w *wire.Writer, s *outStream) {
		s.put(w)
		w.Bytes(s.encode())
	})
	left := depositPayloads
	wire.PutList(&w, runs, func(w *wire.Writer, r *outRun) {
		e := m.entry(r.stream.Stream, &r.run)
		if e.Start = 0; hasHad(r) && len(r.payloads.data) <= left {
			e.Payloads, left = r.payloads.data, left-len(r.payloads.data)
		}
		w.Bytes(e.Encode())
	})
	signature := m.env.Signer.Sign(m.depositDigest(lane.pair, w))
	lane.peer.sayDeposit(kindDeposit, deposit{lane.pair, append(signature[:], w...), latest})
}

func (m *Mailbox) depositDigest(agents pair, body []byte) keys.Hash {
	return keys.Digest(m.env.Manifest().NetworkID(), 0, purposeDeposit, append(agents.row(), body...))
}

func (p pair) row() []byte { return Stream{From: p.From, To: p.To}.row() }

// sayDeposit queues one, which the channel takes in pieces.
func (p *peer) sayDeposit(kind recordKind, d deposit) {
	if len(d.signed) <= maxDeposit {
		p.deposits = append(p.deposits, outDeposit{kind, d})
		p.channel.Wake()
	}
}

// outDeposit is what is left to send of one.
type outDeposit struct {
	kind recordKind
	deposit
}

func (p *peer) fillDeposits(w *wire.Writer, size int) {
	for len(p.deposits) > 0 && len(*w) < size {
		d := &p.deposits[0]
		piece := d.signed[:min(len(d.signed), max(size-len(*w), leastPiece))]
		d.signed = d.signed[len(piece):]
		putRecord(w, d.kind, func(w *wire.Writer) {
			d.put(w)
			rows.PutMillis(w, d.until-p.m.env.Now())
			w.Bool(len(d.signed) == 0)
			w.Raw(piece)
		})
		if len(d.signed) == 0 {
			p.deposits = slices.Delete(p.deposits, 0, 1)
		}
	}
}

// receiveDeposit takes a piece, and gives the whole to take.
func (p *peer) receiveDeposit(r *wire.Reader, take func(deposit)) {
	agents, left, last := readPair(r), min(rows.ReadMillis(r), MaxExpiry), r.Bool()
	if p.deposited = append(p.deposited, r.Rest()...); len(p.deposited) > maxDeposit {
		r.Fail("a deposit is too large")
	}
	if r.Err() == nil && last {
		d := deposit{agents, p.deposited, p.m.env.Now() + left}
		if p.deposited = nil; len(d.signed) > len(keys.Signature{}) && p.mayCheck() {
			take(d)
		}
	}
}

// keepDeposit may come before the manifest that moves the receiver.
func (p *peer) keepDeposit(d deposit) {
	m, held := p.m, len(d.signed)
	if m.in.lanes[d.pair] == nil || m.peerOf(d.From) != p || m.env.Disk.Err() != nil {
		return
	}
	m.dropDeposits(func(other deposit) bool { return other.pair == d.pair })
	for _, other := range m.in.deposits {
		held += len(other.signed)
	}
	if held > maxDeposits {
		return
	}
	var w wire.Writer
	m.putUntil(&w, d.until)
	m.env.Disk.Put(rows.In.Runs, d.row(), append(w, d.signed...))
	m.Sync(func(error) {})
	m.in.deposits = append(m.in.deposits, d)
	m.sweepDeposits()
}

func (m *Mailbox) restoreDeposit(key, r *wire.Reader) bool {
	d := deposit{pair: readStream(key).pair(), until: m.readUntil(r)}
	if d.signed = r.Rest(); key.Finish() != nil || r.Finish() != nil {
		return false
	}
	m.in.deposits = append(m.in.deposits, d)
	return true
}

// sweepDeposits erases those that have expired, or whose receiver has confirmed all that this host had for it.
func (m *Mailbox) sweepDeposits() {
	now := m.env.Now()
	m.dropDeposits(func(d deposit) bool {
		lane := m.in.lanes[d.pair]
		if lane == nil || d.until <= now || !slices.ContainsFunc(lane.streams, (*inStream).awaitsConfirm) {
			return true
		}
		m.retell.By(min(d.until, now+resendGrace))
		return false
	})
}

func (m *Mailbox) dropDeposits(over func(deposit) bool) {
	for _, d := range extract(&m.in.deposits, over) {
		m.env.Disk.Delete(rows.In.Runs, d.row())
	}
}

// returnDeposits is for a channel that begins.
func (p *peer) returnDeposits() {
	for _, d := range p.m.in.deposits {
		if host, placed := p.m.hostOf(d.From); placed && host == p.channel.Host {
			p.sayDeposit(kindReturned, d)
		}
	}
}

// redeem takes a deposit under this host's present key. A replaced one may be a thief's.
func (m *Mailbox) redeem(d deposit) {
	var signature keys.Signature
	body := d.signed[copy(signature[:], d.signed):]
	if m.env.Manifest().Suite.Verify(m.env.Signer.Public(), m.depositDigest(d.pair, body), signature) {
		m.restoreLane(d.pair, wire.NewReader(body))
	}
}

// restoreLane does so only for an outbox that knows none of the streams, and has nothing else of the pair on its way.
// Nothing would give the two their order.
func (m *Mailbox) restoreLane(agents pair, r *wire.Reader) {
	type streamRow struct {
		Stream
		sent []byte
	}
	if r.Uint() < m.env.Chain.AgentSince(agents.To) { // The receiver has moved again, away from the host that knows what it has confirmed.
		return
	}
	expires, earlier := rows.ReadDate(r), rows.ReadTags(r)
	streams := wire.List(r, r.Left(), func(r *wire.Reader) streamRow { return streamRow{readStream(r), r.Bytes(maxDeposit)} })
	entries := wire.List(r, r.Left(), func(r *wire.Reader) rows.Entry { return rows.ReadEntry(wire.NewReader(r.Bytes(maxDeposit))) })
	known := slices.ContainsFunc(streams, func(s streamRow) bool { return m.out.streams[s.Stream] != nil })
	if lane := m.out.lanes[agents]; r.Finish() != nil || known || lane != nil && lane.held.Runs > 0 || m.env.Until(expires) == 0 || m.env.Disk.Err() != nil {
		return
	}
	var tags []uint32
	for _, e := range entries {
		tags = append(tags, mark.LifeTags(e.Life)...)
	}
	if !m.lives.Adopt(earlier, tags) {
		return
	}
	m.lives.Use()
	for _, s := range streams {
		m.restoreOutStream(wire.NewReader(s.row()), wire.NewReader(s.sent))
	}
	for _, e := range entries {
		stored := m.runOf(&e)
		stored.lost = stored.blank > 0
		m.own(&stored)
		m.restoreOutRun(&e, stored)
	}
	for _, row := range streams {
		s := m.outStream(row.Stream)
		m.saveOut(s)
		for _, r := range s.runs {
			r.synced, r.held = false, 0
			m.saveRun(r, true)
		}
	}
	m.outLane(agents).rewind()
	m.awaitTime()
}
