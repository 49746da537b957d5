package history

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

const (
	// certifyFor is how long a host tries to collect a mark, and certifyEvery how long it then waits before it tries again.
	certifyFor, certifyEvery = 10 * time.Second, 5 * time.Minute
	// certifySpread is how long each voter adds to the time over which they spread their tries, so that one does it for all.
	certifySpread = 250 * time.Millisecond
)

// certifier collects the two certificates of a mark.
type certifier struct {
	canvass *canvass
	// goal is what the try that is under way asks for.
	goal claimRequest
	// alarm ends the try that is under way, or else begins the next.
	alarm *core.Alarm
	// waiting holds what waits for the try to end.
	waiting []func()
}

// claim returns how far this host has reason to say that the slots are archived: by an earlier mark, by its
// operator's word, or by that of all archivers, for the slots that it finds old enough itself.
func (l *Log) claim() uint64 {
	claim := max(l.marks.dropped, l.marks.shown)
	if below, sure := l.reach(l.marks.taken); sure && !l.ahead(below) {
		claim = max(claim, below)
	}
	archivers, receipt := l.trustedArchivers(), uint64(endOfTime)
	if len(archivers) < MinArchivers {
		return claim
	}
	for _, archiver := range archivers {
		receipt = min(receipt, l.marks.receipts[archiver].below)
	}
	if receipt <= claim || l.CatchingUp() {
		return claim
	}
	if ripe := l.ripeBelow(l.passedUntil()); ripe < receipt {
		receipt = l.markBefore(ripe)
	}
	if p := &l.pruner; p.scanning && p.nextScan == nil { // Or marks could advance by only one batch for each receipt.
		p.nextScan = l.env.After(batchPause, func() {
			p.nextScan = nil
			l.certifySoon()
		})
	}
	return max(claim, receipt)
}

// certified reports whether the newest term has certified that a quorum has synced a mark.
func (l *Log) certified(below uint64) bool {
	a, err := l.Newest()
	return below == 0 || err != nil || !(rank{a.Slot.Term, below}).above(l.marks.best[Synced].rank())
}

// certifySoon has a voter collect a mark on its own claim, unless another host does so first.
func (l *Log) certifySoon() {
	if l.rounds == nil || l.certified(l.claim()) {
		return
	}
	if a, err := l.Newest(); err == nil {
		l.certifyIn(certifySpread + time.Duration(l.env.Rand.Int64N(int64(certifySpread)*int64(len(a.Members)))))
	}
}

func (l *Log) onCertifierAlarm() {
	if l.marks.certifier.canvass != nil {
		l.endCertify()
		return
	}
	l.certify(l.claim(), false)
}

func (l *Log) certifyIn(wait time.Duration) {
	if c := &l.marks.certifier; c.canvass == nil {
		c.alarm.By(l.env.Now() + wait)
	}
}

// claimRequest asks a voter to sign a Claimed mark. With receipt set it is also an archiver's word that it holds all below it.
type claimRequest struct {
	rank
	receipt         bool
	except, unnamed Spans
	keysOf          uint64
}

func (q claimRequest) Put(w *wire.Writer) {
	q.rank.Put(w)
	w.Bool(q.receipt)
	q.except.Put(w)
	q.unnamed.Put(w)
	w.Uint(q.keysOf)
}

// certify tries to have the voters certify a mark, in place of any try for another that is under way.
func (l *Log) certify(below uint64, receipt bool) {
	c, goal := &l.marks.certifier, claimRequest{rank: rank{l.spec().Term, below}, receipt: receipt}
	if c.canvass != nil && c.goal.rank == goal.rank && c.goal.receipt == receipt {
		return
	}
	c.goal = goal
	l.tryMark(below, receipt, func(lower uint64) {
		l.tryMark(lower, false, nil, func() { l.tryMark(below, receipt, nil, l.endCertify) })
	}, l.endCertify)
}

// tryMark collects both certificates of a mark, and then calls done. If the voters' claims fall short of it, but would
// certify a lower one, it calls tryLower instead, unless that is nil.
func (l *Log) tryMark(below uint64, receipt bool, tryLower func(uint64), done func()) {
	c := &l.marks.certifier
	c.alarm.Stop()
	c.canvass.stop()
	a, err := l.Newest()
	mark := l.newMark(a.Slot.Term, below, c.goal.receipt)
	if err == nil && l.rekeyedSince(a) {
		mark.KeysOf = l.env.Manifest().Number
		a, err = mark.signers(l.env.Chain)
	}
	if below = mark.Slot.Number; err != nil || l.certified(below) {
		done()
		return
	}
	c.alarm.By(l.env.Now() + certifyFor + time.Duration(len(a.Members))*2*backgroundGap)
	claims := map[core.HostID]uint64{}
	onClaim := func(member int, r *wire.Reader) { claims[a.Members[member].Host] = r.Uint() }
	short := func() bool {
		lower := vouchedFor(a, func(host core.HostID) uint64 { return claims[host] })
		if tryLower == nil || lower >= below || l.certified(lower) {
			return false
		}
		tryLower(lower)
		return true
	}
	l.collect(a, mark, l.query(kindClaim, claimRequest{mark.rank(), receipt, mark.Except, mark.Unnamed, mark.KeysOf}), onClaim, short, func(claimed *Mark) {
		l.collect(a, mark.toSync(), l.query(kindSync, claimed), func(int, *wire.Reader) {}, func() bool { return false }, func(synced *Mark) {
			l.keepMark(synced)
			l.spread(synced)
			done()
		})
	})
}

// rekeyedSince reports whether a voter of a retired authority's last term has had a new key since.
func (l *Log) rekeyedSince(last tally.Agreement) bool {
	return l.spec().Retired && slices.ContainsFunc(last.HostIDs(), func(host core.HostID) bool { return !last.Holds(host, l.env.Manifest().Hosts[host].Key) })
}

// toSync returns the unsigned mark that follows a Claimed one.
func (m *Mark) toSync() *Mark {
	return &Mark{Slot: m.Slot, Stage: Synced, Except: m.Except, Unnamed: m.Unnamed, KeysOf: m.KeysOf}
}

func (l *Log) endCertify() {
	c := &l.marks.certifier
	c.alarm.Stop()
	c.canvass.stop()
	waiting := c.waiting
	*c = certifier{alarm: c.alarm}
	if !l.certified(l.claim()) && l.rounds != nil {
		l.certifyIn(certifyEvery)
	}
	for _, done := range waiting {
		done()
	}
}

// collect asks the voters for their shares of a mark, checks each, and passes on the mark once they are enough. head
// reads what comes before the share in an answer. short is told when a quorum's answers are not enough, and may end the try.
func (l *Log) collect(a tally.Agreement, mark *Mark, q query, head func(member int, r *wire.Reader), short func() bool, done func(*Mark)) {
	shares, digest := map[int]keys.Share{}, mark.Digest(a)
	var answered wire.Bits
	c := &canvass{History: l.History, query: q, gap: backgroundGap}
	count := func(member int) {
		answered.Add(member)
		switch {
		case c.stopped:
		case mark.enough(a, mark.Certificate.Members):
			c.stop()
			// Each share was checked, so they add up.
			mark.Certificate.Sum, _ = a.Manifest.Suite.Add(slices.Collect(maps.Values(shares))...)
			done(mark)
		case a.IsQuorum(answered) && short():
		case answered.Count() == len(a.Members):
			l.endCertify()
		}
	}
	c.onAnswer = func(host core.HostID, r *wire.Reader) bool {
		member, _ := a.Member(host)
		head(member, r)
		var signed tally.Certificate
		signed.Members.Add(member)
		r.Fill(signed.Sum[:])
		if r.Finish() != nil { // It will not sign.
			count(member)
			return true
		}
		valid := false
		l.check(func(*manifest.Chain) error {
			valid = a.Manifest.Suite.Check(a.Claim(signed, digest))
			return nil
		}, func(error) {
			if valid && !c.stopped {
				shares[member] = signed.Sum
				mark.Certificate.Members.Add(member)
			}
			count(member)
		})
		return true
	}
	l.marks.certifier.canvass = c
	c.add(a.HostIDs())
}

// onClaim tells this host's claim, and signs the mark if that reaches far enough.
func (l *Log) onClaim(asker core.HostID, r *wire.Reader, answer func([]byte)) {
	q := claimRequest{readRank(r), r.Bool(), readExceptions(r), readUnnamed(r), r.Uint()}
	if r.Finish() != nil {
		return
	}
	mark := &Mark{Slot: tally.Slot{Authority: l.id, Term: q.term, Number: q.below}, Except: q.except, Unnamed: q.unnamed, KeysOf: q.keysOf}
	if q.receipt && slices.Contains(l.env.Manifest().Archivers, asker) {
		l.marks.receipts[asker] = receipt{q.below, mark.covers(q.below)}
	}
	claim := l.claim()
	var head wire.Writer
	head.Uint(claim)
	if q.below > claim {
		answer(head)
		return
	}
	if len(l.unvouched(q.below).Minus(q.except)) > 0 || l.reopens(mark) || l.hidesUnnamed(mark) {
		l.certifySoon() // With the lists that it needs.
		answer(head)
		return
	}
	l.signMark(asker, mark, func(share []byte) { answer(append(head, share...)) })
}

// onSync signs a Synced mark, once the Claimed one is on disk.
func (l *Log) onSync(asker core.HostID, r *wire.Reader, answer func([]byte)) {
	claimed := readMark(r)
	if r.Finish() != nil || claimed.Slot.Authority != l.id {
		return
	}
	l.takeMarks(asker, []*Mark{claimed}, func() {
		if claimed.rank().above(l.marks.best[Claimed].rank()) || claimed.Slot.Number > l.floor() ||
			!slices.Equal(claimed.Except, l.marks.excepted.Within(Span{From: 0, Below: claimed.Slot.Number})) {
			answer(nil)
			return
		}
		l.env.SyncVouched(func(err error) {
			if err == nil {
				l.signMark(asker, claimed.toSync(), answer)
			}
		})
	})
}

// signMark answers with this host's share, or with nothing if it has no vote in the newest term.
func (l *Log) signMark(asker core.HostID, mark *Mark, answer func([]byte)) {
	a, err := l.Newest()
	if err != nil || a.Slot.Term != mark.Slot.Term || l.ahead(mark.Slot.Number) {
		answer(nil)
		return
	}
	key, _, err := l.env.Chain.KeyAt(cmp.Or(mark.KeysOf, mark.Slot.Term), l.env.Self)
	if _, votes := a.Member(l.env.Self); !votes || err != nil || key != l.env.Signer.Public() {
		answer(nil)
		return
	}
	l.peer(asker).served.Spend(l.env.Now(), 4*requestGap) // A share costs more than any other answer.
	var share keys.Share
	signer, digest := l.env.Signer, mark.Digest(a)
	l.env.Work(core.Background, func() { share = signer.SignShare([]int{0}, digest) }, func() { answer(share[:]) })
}
