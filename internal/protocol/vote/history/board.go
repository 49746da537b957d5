package history

import (
	"bytes"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/scope"
	"github.com/quarantine-mesh/qmesh/internal/protocol/pace"
)

const (
	// A bulletin costs every host of its author's home a signature, and a request its two ends four, and each relay. So it pays for a host
	// that shares electorates with one in peerShare of those, and with leastPeers at least.
	peerShare, leastPeers = 4, 64
	// A host gets one bulletin in bulletinGap, on average.
	bulletinGap = 75 * time.Millisecond
	// A host stops waiting for bulletins after a lull with no good one and no new start, and longestLull after the last was due.
	lull, longestLull = 2 * pace.QuietPeriod, 30 * time.Second
	// keptDigests is how many states of its own group a host remembers.
	keptDigests = 32
	maxUnread   = 256
)

// board is a host's part in the bulletins that follow its start. Nothing rests on their coming: it asks those from whom it has none.
type board struct {
	// own is the one that it will flood at dueAt, or nil until it has begun on one. whole is set once that lists all its authorities.
	own                        *bulletin
	whole, posted              bool
	dueAt, writtenAt, tendedAt time.Duration
	// It waits for those of others until waitsUntil, which never passes endsAt.
	waitsUntil, endsAt time.Duration
	// starts is what own was written with. digests holds what this host's own group has hashed to, in each authority.
	starts  [][]startsDigest
	digests map[manifest.AuthorityID][]startsDigest
	unread  int
}

// awaitsBulletins reports whether a comparison that all hosts make at once should hold its requests back.
func (c *comparison) awaitsBulletins() bool {
	b := &c.board
	if b.endsAt == 0 && c.goesByBulletins() {
		c.openBoard()
	}
	return c.goesByBulletins() && c.env.Now() < b.waitsUntil
}

func (h *History) openBoard() {
	var peers wire.Bits
	h.eachComparison(func(c *comparison) {
		for host := range c.peers {
			peers.Add(int(host))
		}
	})
	b, now, hosts := &h.board, h.env.Now(), max(scope.Of(h.env.Manifest()).Home(h.env.Self).Hosts().Count(), 1)
	window := time.Duration(hosts) * bulletinGap
	b.endsAt = now + window + longestLull
	if peers.Count() >= max(leastPeers, hosts/peerShare) {
		b.tendedAt, b.dueAt = now, now+time.Duration(h.env.Rand.Int64N(int64(window)))
		h.tendBoard()
	}
}

func (h *History) eachComparison(visit func(*comparison)) {
	h.each(func(l *Log) {
		if c := l.debt.comparison; c != nil {
			visit(c)
		}
	})
}

func (h *History) prolongBoard() { h.board.waitsUntil = min(h.env.Now()+lull, h.board.endsAt) }

// paceBoard moves its times, so that bulletins come faster while no round runs, and slower while rounds leave no pause or are left out.
func (h *History) paceBoard() {
	b, now := &h.board, h.env.Now()
	passed, lost := now-b.tendedAt, time.Duration(0)
	switch {
	case h.env.ShortOfCPU():
		lost = passed * 3 / 4
	case h.turns.voting():
		lost = passed / 2
	case len(h.exchange.fresh) == 0 && !h.turns.narrowed():
		b.dueAt = max(b.dueAt-3*passed, min(b.dueAt, now))
	}
	b.tendedAt, b.dueAt, b.endsAt = now, b.dueAt+lost, b.endsAt+lost
	if now < b.waitsUntil {
		b.waitsUntil += lost
	}
}

func (h *History) tendBoard() {
	if h.paceBoard(); !h.board.posted {
		h.tendBulletin()
	}
	if b, now := &h.board, h.env.Now(); now < b.waitsUntil || (!b.posted && now < b.endsAt) {
		h.turns.betweenRounds(grantGap, h.tendBoard)
	}
}

// tendBulletin writes this host's as soon as it can, and anew after each start that it hears of. The rounds that
// it lists have then mostly ended when it is due.
func (h *History) tendBulletin() {
	b := &h.board
	var intact []*Log
	var starts [][]startsDigest
	h.each(func(l *Log) {
		if known := l.noteStarts(); l.debt.intact && !h.env.NoStore {
			intact, starts = append(intact, l), append(starts, known)
		}
	})
	outdated := b.own == nil || !slices.EqualFunc(b.starts, starts, slices.Equal)
	if outdated {
		h.prolongBoard()
	}
	now := h.env.Now()
	if settled := !outdated && now >= b.writtenAt+grantGap/2; b.whole && now >= b.dueAt && (settled || now >= b.dueAt+lull) {
		b.posted = h.env.Net.Cast(block.Course{Bound: block.AtHome}, core.PortHistory, core.ClassMessage, append([]byte{packetBulletin}, tally.Encode(b.own)...))
	} else if outdated {
		b.own, b.starts, b.whole, b.writtenAt = &bulletin{}, starts, false, now
		h.fill(b.own, intact)
	}
}

func (h *History) fill(own *bulletin, logs []*Log) {
	if h.board.whole = len(logs) == 0; h.board.whole {
		return
	}
	h.env.Later(func() {
		if h.board.own == own {
			list := logs[0].listing()
			list.starts = h.board.starts[len(own.listings)]
			own.listings = append(own.listings, list)
			h.fill(own, logs[1:])
		}
	})
}

// noteStarts returns those that this host knows now. Only a member is in them.
func (l *Log) noteStarts() []startsDigest {
	b, starts := &l.board, l.starts()
	own, kept := l.ownGroup(starts), b.digests[l.id]
	if scope.Of(l.env.Manifest()).Members(l.id).Has(int(l.env.Self)) && !slices.Contains(kept, own) {
		if b.digests == nil {
			b.digests = map[manifest.AuthorityID][]startsDigest{}
		}
		b.digests[l.id] = append(kept[max(0, len(kept)+1-keptDigests):], own)
	}
	return starts
}

func (l *Log) ownGroup(starts []startsDigest) startsDigest {
	return starts[int(l.env.Self)%len(starts)]
}

// followsOwnStart reports whether a listing's digest of this host's group was made with this incarnation.
func (l *Log) followsOwnStart(starts []startsDigest) bool {
	if len(starts) == 0 {
		return false
	}
	if !slices.Contains(l.board.digests[l.id], l.ownGroup(starts)) {
		l.noteStarts()
	}
	return slices.Contains(l.board.digests[l.id], l.ownGroup(starts))
}

// onBulletin reads one behind the votes, since many come in one frame.
func (h *History) onBulletin(p core.Packet) {
	if b := &h.board; b.unread < maxUnread {
		b.unread++
		body := bytes.Clone(p.Payload[1:])
		h.env.Later(func() {
			b.unread--
			h.readBulletin(p.Origin, wire.NewReader(body))
		})
	}
}

func (h *History) readBulletin(author core.HostID, r *wire.Reader) {
	for range r.Below(manifest.MaxAuthorities + 1) {
		l, starts, body := h.logs[wire.ID[manifest.AuthorityID](r)], wire.List(r, maxGroups, readDigest), r.Bytes(core.MaxPayload)
		if r.Err() != nil {
			return
		}
		if l != nil && l.debt.comparison != nil && l.followsOwnStart(starts) {
			l.debt.comparison.onListing(author, body)
		}
	}
}

func (c *comparison) onListing(author core.HostID, body []byte) {
	s := c.peers[author]
	list, err := tally.Decode(body, readListing)
	if err != nil || s == nil || s.word != nil || !c.saysAll(&list) {
		return
	}
	if c.env.Now() < c.board.waitsUntil {
		c.prolongBoard()
	}
	s.listed = &list
	if c.takeListing(s) {
		c.judgeListings()
	}
}

// takeListings takes those whose rounds have ended here meanwhile. Their authors need not be asked.
func (c *comparison) takeListings() {
	before := c.words
	c.unasked = slices.DeleteFunc(c.unasked, func(s *source) bool { return s.word != nil || c.takeListing(s) })
	if c.words > before {
		c.judgeListings()
	}
}

// judgeListings spares a comparison the judgements that too few words cannot pass.
func (c *comparison) judgeListings() {
	if 3*(c.words+1) > 2*len(c.held[0].Members) || c.env.Now() >= c.board.waitsUntil {
		c.judgeAnswers()
	}
}
