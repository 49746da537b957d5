package history

import (
	"crypto/sha256"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/scope"
)

// When a large mesh starts all at once, each host needs a page from most others, and nearly all those pages are empty. So each floods one
// bulletin, which lists the slots that it holds. To a host that has the outcomes of all those, that says as much as an empty page.
// A page answers a request that was made after the asker's start. A bulletin shows the same by a hash over the starts that its author knew
// of each authority's members, so those of other regions make no difference.

const (
	// Members are hashed in groups of groupSize or more, so that one more start leaves a large authority's listing good for most.
	groupSize, maxGroups = 48, 8
	// A listing reaches listedBefore rounds back from its author's start, unless it has maxListed by then.
	listedBefore, maxListed = 2 * overlap, 64
)

type startsDigest [12]byte

// bulletin is a host's word on all its authorities.
type bulletin struct{ listings []listing }

// listing stands for a page of one authority that reaches down to from.
type listing struct {
	authority  manifest.AuthorityID
	starts     []startsDigest
	standing   standing
	boundaries boundaryDigest
	marks      [numStages]rank
	from       uint64
	// used holds each slot from there on in which the author knows of a round, in rising order.
	used []uint64
}

func (b *bulletin) Put(w *wire.Writer) {
	wire.PutList(w, b.listings, func(w *wire.Writer, list listing) {
		wire.PutID(w, list.authority)
		wire.PutList(w, list.starts, func(w *wire.Writer, digest startsDigest) { w.Raw(digest[:]) })
		var body wire.Writer
		list.put(&body)
		w.Bytes(body)
	})
}

func (list *listing) put(w *wire.Writer) {
	list.standing.Put(w)
	w.Raw(list.boundaries[:])
	for _, mark := range list.marks {
		mark.Put(w)
	}
	w.Uint(list.from)
	last := list.from
	wire.PutList(w, list.used, func(w *wire.Writer, slot uint64) {
		w.Uint(slot - last)
		last = slot
	})
}

func readListing(r *wire.Reader) (list listing) {
	list.standing = readStanding(r)
	r.Fill(list.boundaries[:])
	list.marks, list.from = [...]rank{readRank(r), readRank(r)}, r.Uint()
	last := list.from
	list.used = wire.List(r, maxListed, func(r *wire.Reader) uint64 {
		last += r.Uint()
		return last
	})
	return list
}

func readDigest(r *wire.Reader) (digest startsDigest) {
	r.Fill(digest[:])
	return digest
}

// starts hashes the incarnations that the authority's members have announced, by groups. Each has a random part, so none can be known before its start.
func (l *Log) starts() (digests []startsDigest) {
	members := scope.Of(l.env.Manifest()).Members(l.id)
	groups := make([]wire.Writer, min(max(members.Count()/groupSize, 1), maxGroups))
	for v := range members.All() {
		if host, w := core.HostID(v), &groups[v%len(groups)]; host == l.env.Self || l.inMesh(host) {
			wire.PutID(w, host)
			l.env.Presence.Announced(host).Put(w)
		}
	}
	for _, group := range groups {
		sum := sha256.Sum256(group)
		digests = append(digests, startsDigest(sum[:]))
	}
	return digests
}

func (l *Log) listing() listing {
	list := listing{authority: l.id, standing: l.standing(false), boundaries: digestOf(l.judge.Boundaries(l.id))}
	for stage, mark := range l.marks.best {
		list.marks[stage] = mark.rank()
	}
	slot, started := l.LastUsed(endOfTime), l.startedIn()
	for before := 0; slot > 0 && before < listedBefore && len(list.used) < maxListed; slot = l.LastUsed(slot) {
		if list.used = append(list.used, slot); slot <= started {
			before++
		}
	}
	if slices.Reverse(list.used); slot > 0 {
		list.from = slot + 1
	}
	return list
}

// saysAll reports whether a peer's listing covers all that this comparison would ask it, and leaves it nothing to show but rounds.
func (c *comparison) saysAll(list *listing) bool {
	for stage, mark := range list.marks {
		if mark.above(c.marks.best[stage].rank()) {
			return false
		}
	}
	if list.boundaries != c.boundaries || c.boundaries == (boundaryDigest{}) {
		c.boundaries = digestOf(c.judge.Boundaries(c.id))
	}
	sameTerms := list.standing.intactIn == c.debt.term && list.boundaries == c.boundaries
	return c.goesByBulletins() && sameTerms && list.from <= c.bottom()
}

// goesByBulletins reports whether any word since this host's start will do. A lost row needs a later one, and an ended term a seal.
func (c *comparison) goesByBulletins() bool { return c.debt.doubtedAt == 0 && len(c.held) == 1 }

// takeListing makes a peer's listing its word, once this host has all those outcomes. It reports whether it has.
func (c *comparison) takeListing(s *source) bool {
	list := s.listed
	if list == nil || s.asked {
		return false
	}
	for _, slot := range list.used {
		if slot < c.bottom() || c.has.Has(slot) {
			continue
		}
		if !c.Decided(slot) {
			return false
		}
		c.has = c.has.With(Span{From: slot, Below: slot + 1}).Newest()
	}
	s.word, s.listed, s.idle = &word{standing: list.standing, reached: c.bottom()}, nil, true
	c.showedStarts.Add(int(s.host))
	c.words++
	return true
}
