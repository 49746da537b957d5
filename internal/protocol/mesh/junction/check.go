package junction

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

const (
	// maxBatch bounds the signatures that are checked at once, and so what one forgery can spoil.
	maxBatch = 128
	// allowanceDepth is how much of a signer's allowance may come at once.
	allowanceDepth = 2 * time.Second
	// forgeryCost is how long a way's parcels are ignored after a forgery, and forgeryDepth how much of that is let off.
	forgeryCost, forgeryDepth = 50 * time.Millisecond, 500 * time.Millisecond
	// A junction checks one in 1<<sampleBits of the bodies that are neither for itself nor straight from their docket's signer.
	sampleBits = 6
)

// charge is a proof that is to be reported.
type charge struct {
	against core.HostID
	proof   core.Proof
}

// checkNews verifies items together, but for those of a sender that has lied.
func (s *sorter) checkNews() {
	for due := s.news; len(due) > 0; {
		size := 1
		for size < min(len(due), maxBatch) && !s.doubts(due[0].parcel.by) && !s.doubts(due[size].parcel.by) {
			size++
		}
		s.checkTogether(due[:size])
		due = due[size:]
	}
	clear(s.news)
	s.news = s.news[:0]
}

func (s *sorter) doubts(w *way) bool {
	return w.forgeries != 0 || len(w.path) > 0 && s.quarantined.Has(int(w.end()))
}

// checkTogether keeps each copy of an item apart until one has passed, or a liar could stop any by sending it first, behind forgeries.
func (s *sorter) checkTogether(batch []*item) {
	var checks checks
	var due []*item
	for _, it := range batch {
		if it.parcel.by.isMuted(s.now) || s.isSpent(it) {
			continue
		}
		if it.docket != nil {
			it.statement = new(it.docket.Statement())
		} else {
			it.statement = new(it.bodies[0].Statement())
		}
		signed, err := it.statement.Signed(s.chain)
		if err != nil {
			s.blame(it)
		} else if s.mesh.manifest.Trusts(it.Host, signed.Key) { // Nobody would pay for the check of a retired key.
			due = append(due, it)
			checks.add(signed)
		}
	}
	s.verify(&checks)
	for i, it := range due {
		key, sound := checks.result(i)
		if !sound {
			s.blame(it)
			continue
		}
		if it.docket == nil {
			it.bodies[0].batch, it.bodies[0].key = it.statement, key
		}
		it.parcel.by.spend(it, s.now)
		if it.Incarnation.Compare(it.stream.incarnation) > 0 {
			s.strangers = append(s.strangers, it)
		} else {
			s.admit(it)
		}
	}
}

// checks is a batch of signatures, in which copies share a check.
type checks struct {
	distinct []keys.Signed
	places   []int
	verdicts []bool
}

func (c *checks) add(signed keys.Signed) {
	place := slices.Index(c.distinct, signed)
	if place < 0 {
		place, c.distinct = len(c.distinct), append(c.distinct, signed)
	}
	c.places = append(c.places, place)
}

// result is that of the signature that was added as number i.
func (c *checks) result(i int) (key keys.Public, sound bool) {
	return c.distinct[c.places[i]].Key, c.verdicts[c.places[i]]
}

func (s *sorter) verify(c *checks) {
	if s.stats.Checked += uint64(len(c.distinct)); len(c.distinct) > 0 {
		c.verdicts = s.mesh.manifest.Suite.VerifyBatch(c.distinct)
	}
}

// blame charges a false item to the way that it came by, and has the parcel's sealer convicted.
func (s *sorter) blame(it *item) {
	s.stats.Forged++
	p := it.parcel
	if !p.by.isMuted(s.now) && !s.quarantined.Has(int(p.seal.Origin)) {
		s.charges = append(s.charges, charge{p.seal.Origin, block.FalseParcel(p.raw, p.seal, it.number)})
	}
	p.by.forgeries.Spend(s.now, forgeryCost)
}

// meet is admit for a stranger, once the host has said whether its incarnation is live.
func (s *sorter) meet(it *item, live bool) {
	if o := it.stream; it.Incarnation.Compare(o.incarnation) > 0 {
		*o = stream{incarnation: it.Incarnation, ended: !live, spent: o.spent, queued: o.queued}
	}
	s.admit(it)
}

// admit takes an item whose signature is good. Only now does it count as seen, or cost its signer anything.
func (s *sorter) admit(it *item) {
	if s.isSpent(it) {
		return
	}
	o, sender := it.stream, it.parcel.seal
	o.seen.Add(it.Sequence)
	it.parcel, s.admitted = nil, append(s.admitted, it)
	s.keep(it)
	switch {
	// A host that is no junction is taken for one only by a sender with another manifest, and then stands in.
	case !s.mesh.isJunction && sender.Manifest == s.mesh.manifest.Number:
	case s.spentBy(it).Debt(s.now) >= allowanceDepth:
		s.stats.Limited++
	case it.docket == nil:
		o.spent.Spend(s.now, it.price)
		s.hand(it.bodies[0])
	default:
		for _, b := range it.bodies {
			b.passed = true
		}
		s.spread(it)
	}
}

// listed is a body, and an item that holds it.
type listed struct {
	*body
	in *item
}

// checkBodies checks what this host is to take. It also checks all that a docket's signer has sent here itself, which
// convicts a lone forger at once, and a sample of the rest, which soon convicts one whose neighbours cover for it.
func (s *sorter) checkBodies() {
	var due []listed
	for _, it := range s.admitted {
		for _, b := range it.bodies {
			if s.takes(b) || b.batch == nil && (it.firstHand || s.samples(b)) {
				due = append(due, listed{b, it})
			}
		}
	}
	for batch := range slices.Chunk(due, maxBatch) {
		s.checkListed(batch)
	}
	clear(s.admitted)
	s.admitted = s.admitted[:0]
}

func (s *sorter) samples(b *body) bool {
	return binary.LittleEndian.Uint64(b.sum[:])*s.secret>>(64-sampleBits) == 0
}

// takes reports whether a body is for this host, and new, and within its voter's allowance.
func (s *sorter) takes(b *body) bool {
	return b.mine && !b.taken && (int(b.Host) >= len(s.origins) || s.origin(b.Host).fed.Debt(s.now) < allowanceDepth)
}

func (s *sorter) checkListed(batch []listed) {
	var checks checks
	var due []listed
	var statements []*core.Statement
	for _, l := range batch {
		if l.batch != nil || l.in.stream.ended {
			continue
		}
		if l.malformed {
			s.convict(l)
			continue
		}
		statement := l.Statement()
		if signed, err := statement.Signed(s.chain); err != nil {
			s.convict(l)
		} else if s.mesh.manifest.Trusts(l.Host, signed.Key) {
			due, statements = append(due, l), append(statements, &statement)
			checks.add(signed)
		}
	}
	s.verify(&checks)
	for i, l := range due {
		if key, sound := checks.result(i); sound {
			l.batch, l.key = statements[i], key
		} else {
			s.convict(l)
		}
	}
	for _, l := range batch {
		if l.batch != nil && s.takes(l.body) {
			s.origin(l.Host).fed.Spend(s.now, s.mesh.bundlePrice(l.body))
			l.taken, s.taken = true, append(s.taken, l.body)
		}
	}
}

// convict charges a false body to its docket's signer. It costs the way nothing, since an honest junction may have passed it on.
func (s *sorter) convict(l listed) {
	s.stats.Forged++
	if !l.in.stream.ended {
		s.charges = append(s.charges, charge{l.in.Host, block.FalseDocket(l.in.docket.Raw, l.Raw)})
	}
	l.in.spoilt, l.in.stream.ended = true, true
}
