package mailbox

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/rows"
)

// When a receiver moves, its old host's copies stop counting, since no other host could tell them from forged ones. Until the
// new host has them, the sender's disk would be the only one. So the sender's host deposits a signed backup of the pair's outbox
// with the old host, which gives it back on each new channel. It is restored as any backup is, and so overtakes nothing.

const purposeDeposit, purposePart = keys.Purpose("mail deposit"), keys.Purpose("mail deposit part")

const (
	// A deposit's first part lists all runs, with the payloads that fit in firstPayloads, so a thin line soon has it.
	// The others follow in parts that each end with the run which fills partPayloads.
	firstPayloads, partPayloads = 64 << 10, 256 << 10
	maxPart                     = 2 << 20
	// A host keeps so many bytes of first parts, and of further ones. Those are copies of what its inbox held.
	maxFirstParts, maxFurtherParts = 16 << 20, 48 << 20
)

// deposit is a part of one.
type deposit struct {
	pair
	part   byte
	signed []byte
	// until is the last of its expiries.
	until time.Duration
}

// depositAgain is for a channel that has begun. The last may have taken a deposit with it, so one is made for what the new host still lacks.
func (p *peer) depositAgain() {
	lacked := func(s *outStream) bool {
		return len(s.runs) > 0 && s.runs[0].first <= s.formerHad && (s.held < s.formerHad || p.m.local(s.To))
	}
	for _, lane := range p.m.out.list {
		if lane.former == p && lane.formerUntil == p.m.env.Chain.AgentSince(lane.To) && !lane.left && slices.ContainsFunc(lane.streams, lacked) {
			p.m.sendDeposit(lane)
		}
	}
}

// sendDeposit is for a lane whose receiver has left its former host.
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
	hasHad := func(r *outRun) bool { return r.blank == 0 && r.first <= r.stream.formerHad }
	if !slices.ContainsFunc(runs, hasHad) || !m.env.Manifest().Active(lane.former.channel.Host) {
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
	left := firstPayloads
	var further []*outRun
	wire.PutList(&w, runs, func(w *wire.Writer, r *outRun) {
		var payloads []byte
		if hasHad(r) && len(r.payloads.data) <= left {
			payloads, left = r.payloads.data, left-len(r.payloads.data)
		} else if hasHad(r) {
			further = append(further, r)
		}
		m.putDeposited(w, r, payloads)
	})
	m.env.SyncVouched(func(error) {}) // No copy of the disk that lacks these passes for the latest.
	d := deposit{pair: lane.pair, until: latest}
	if !m.sendPart(lane.former, d, w) {
		return
	}
	for d.part++; len(further) > 0 && d.part != 0; d.part++ {
		for w = nil; len(further) > 0 && len(w) < partPayloads; further = further[1:] {
			m.putDeposited(&w, further[0], further[0].payloads.data)
		}
		m.sendPart(lane.former, d, w)
	}
}

func (m *Mailbox) putDeposited(w *wire.Writer, r *outRun, payloads []byte) {
	e := m.entry(r.stream.Stream, &r.run)
	e.Start, e.Payloads = 0, payloads
	w.Bytes(e.Encode())
}

// sendPart reports false if it is too large.
func (m *Mailbox) sendPart(to *peer, d deposit, body []byte) bool {
	signature := m.env.Signer.Sign(m.depositDigest(d, body))
	if d.signed = slices.Concat(signature[:], body); len(d.signed) > maxPart {
		return false
	}
	to.sayDeposit(kindDeposit, d)
	return true
}

func (m *Mailbox) depositDigest(d deposit, body []byte) keys.Hash {
	purpose := purposeDeposit
	if d.part > 0 {
		purpose = purposePart
	}
	return keys.Digest(m.env.Manifest().NetworkID(), 0, purpose, append(d.pair.row(), body...))
}

func (d deposit) row() []byte {
	if d.part == 0 {
		return d.pair.row()
	}
	return append(d.pair.row(), d.part)
}

func (p pair) row() []byte { return Stream{From: p.From, To: p.To}.row() }

// sayDeposit queues one, which the channel takes in pieces. A first part goes ahead of the further ones that have not begun.
func (p *peer) sayDeposit(kind recordKind, d deposit) {
	at := len(p.deposits)
	for d.part == 0 && at > 1 && p.deposits[at-1].part > 0 {
		at--
	}
	p.deposits = slices.Insert(p.deposits, at, outDeposit{kind, d})
	p.channel.Wake()
}

// outDeposit is what is left to send of one.
type outDeposit struct {
	kind recordKind
	deposit
}

// fillDeposits leaves half of a segment to the messages that wait, unless a first part is due.
func (p *peer) fillDeposits(w *wire.Writer, size int) {
	if len(p.deposits) > 0 && p.deposits[0].part > 0 && slices.ContainsFunc(p.turns, (*outLane).hasMore) {
		size /= 2
	}
	for len(p.deposits) > 0 && len(*w) < size {
		d := &p.deposits[0]
		piece := d.signed[:min(len(d.signed), max(size-len(*w), leastPiece))]
		d.signed = d.signed[len(piece):]
		putRecord(w, d.kind, func(w *wire.Writer) {
			d.put(w)
			w.Byte(d.part)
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
	agents, part, left, last := readPair(r), r.Byte(), min(rows.ReadMillis(r), MaxExpiry), r.Bool()
	if p.deposited = append(p.deposited, r.Rest()...); len(p.deposited) > maxPart {
		r.Fail("a deposit is too large")
	}
	if r.Err() == nil && last {
		d := deposit{agents, part, p.deposited, p.m.env.Now() + left}
		if p.deposited = nil; len(d.signed) > len(keys.Signature{}) {
			take(d)
		}
	}
}

// keepDeposit may come before the manifest that moves the receiver.
func (p *peer) keepDeposit(d deposit) {
	m := p.m
	if m.in.lanes[d.pair] == nil || m.peerOf(d.From) != p || m.env.Disk.Err() != nil {
		return
	}
	m.dropDeposits(func(other deposit) bool { return other.pair == d.pair && (d.part == 0 || other.part == d.part) })
	if !m.hasRoomForDeposit(d) {
		return
	}
	var w wire.Writer
	m.putUntil(&w, d.until)
	m.env.Disk.Put(rows.In.Runs, d.row(), append(w, d.signed...))
	m.Sync(func(error) {})
	m.in.deposits = append(m.in.deposits, d)
	for _, s := range m.in.lanes[d.pair].streams {
		s.storedElsewhere = bit(d.part > 0, s.storedElsewhere)
	}
	m.sweepDeposits()
}

// hasRoomForDeposit lets no pair's further parts crowd out another's first.
func (m *Mailbox) hasRoomForDeposit(d deposit) bool {
	first, further := maxFirstParts, maxFurtherParts
	for _, held := range append(slices.Clip(m.in.deposits), d) {
		if held.part == 0 {
			first -= len(held.signed)
		} else {
			further -= max(len(held.signed), firstPayloads)
		}
	}
	return first >= 0 && further >= 0
}

func (m *Mailbox) restoreDeposit(key, r *wire.Reader) bool {
	d := deposit{pair: readStream(key).pair(), until: m.readUntil(r)}
	if key.Left() > 0 {
		d.part = key.Byte()
	}
	if d.signed = r.Rest(); key.Finish() != nil || r.Finish() != nil {
		return false
	}
	m.in.deposits = append(m.in.deposits, d)
	return true
}

// sweepDeposits erases those that have expired, or whose receiver has all that this host had for it, at its new one.
func (m *Mailbox) sweepDeposits() {
	now := m.env.Now()
	m.dropDeposits(func(d deposit) bool {
		lane := m.in.lanes[d.pair]
		if lane == nil || d.until <= now || !slices.ContainsFunc(lane.streams, func(s *inStream) bool { return s.awaitsConfirm() && s.have > s.storedElsewhere }) {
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
