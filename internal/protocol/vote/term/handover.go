package term

import (
	"cmp"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
)

// A voter's part in a change of term. The rules are those of model/terms.pml.

// promises is what a host has promised about an authority's terms.
type promises struct {
	// stops holds the slot from which this host has left each term.
	stops map[uint64]uint64
	// starts holds the starts that it has signed for each. It saves nothing below the highest.
	starts map[uint64]signedStarts
	// signed is the last slot in which it has endorsed or committed.
	signed uint64
	// locked is the last slot that lay ahead when a peer showed it a lock there. It may have endorsed that and lost its disk.
	locked tally.Slot
	// atStart is the newest term when this host had caught up, or 0 before that.
	atStart uint64
	// knownAtStart is the newest term whose start was on this host's disk.
	knownAtStart uint64
	// noStop is the slot up to which it has promised a restarted voter to sign no new stop.
	noStop uint64
}

type signedStarts struct{ first, highest uint64 }

func (s signedStarts) Put(w *wire.Writer) {
	w.Uint(s.first)
	w.Uint(s.highest)
}

func (p *Part) loadPromises() {
	p.promises = promises{stops: map[uint64]uint64{}, starts: map[uint64]signedStarts{}}
	p.env.ScanRows(stopTable, p.id, 0, func(term uint64, value []byte) bool {
		p.promises.stops[term] = wire.NewReader(value).Uint()
		return true
	})
	p.env.ScanRows(startTable, p.id, 0, func(term uint64, value []byte) bool {
		r := wire.NewReader(value)
		p.promises.starts[term] = signedStarts{r.Uint(), r.Uint()}
		return true
	})
	p.promises.knownAtStart = max(p.terms.First(), p.terms.starts.Last().Term)
	p.promises.signed, _ = p.env.GetNumber(MarkTable, core.RowKey(p.id, markSigned))
	p.promises.noStop, _ = p.env.GetNumber(MarkTable, core.RowKey(p.id, markNoStop))
	p.promises.locked, _ = tally.Decode(p.env.Disk.Get(MarkTable, core.RowKey(p.id, markLocked)), tally.ReadSlot)
}

// LockedIn notes a lock that a peer has shown. The rounds of slots that lie ahead are not stored, so a restart would forget it.
func (p *Part) LockedIn(slot tally.Slot) {
	known := p.promises.locked
	if slot.Number >= p.terms.Present() && cmp.Or(cmp.Compare(slot.Term, known.Term), cmp.Compare(slot.Number, known.Number)) > 0 {
		p.promises.locked = slot
		p.env.Disk.Put(MarkTable, core.RowKey(p.id, markLocked), tally.Encode(slot))
	}
}

// SignedIn notes an endorsement or a commitment. Ballots and view changes decide nothing, so they do not stand in a stop's way.
func (p *Part) SignedIn(slot tally.Slot) {
	if slot.Number > p.promises.signed {
		p.promises.signed = slot.Number
		p.env.PutNumber(MarkTable, core.RowKey(p.id, markSigned), slot.Number)
	}
}

// StoppedAt reports whether this host has promised to help no outcome come about in a slot.
// One that started after the term was replaced may have forgotten such a promise, and so keeps it until the others release it.
func (p *Part) StoppedAt(slot tally.Slot) bool {
	successor := p.terms.Next(slot.Term)
	if successor == 0 {
		return false
	}
	if p.Overridden(slot) {
		return true
	}
	if start, ok := p.terms.certified.Start(successor); ok && slot.Number < start && !p.book.MayCede(slot) {
		return false
	}
	// A host that has signed in a later slot of the term has not stopped before that, whatever it has forgotten since.
	signedLater := slot.Number <= p.promises.signed && p.terms.From(p.promises.signed) == slot.Term
	return p.HasStopped(slot) || p.hasStartedLater(slot) || (p.mayHaveStopped(slot.Term) && !signedLater)
}

// hasStartedLater reports whether this host has signed the start of a later term at or before a slot. Actuators rely on its silence there.
func (p *Part) hasStartedLater(slot tally.Slot) bool {
	for term, signed := range p.promises.starts {
		if term > slot.Term && signed.first <= slot.Number {
			return true
		}
	}
	return false
}

func (p *Part) startedAt() time.Time { return p.env.Wall().Add(-p.env.Now()) }

// MayCede reports whether a term may leave a slot to the next. One from before the next term's
// date stays where it is, since a verifier takes no term's word on those.
func (b *Book) MayCede(slot tally.Slot) bool {
	slot.Term = tally.NextTerm(b.env.Chain, slot.Authority, slot.Term)
	successor, err := tally.Of(b.env.Chain, slot)
	return err == nil && successor.MayFail()
}

// BegunAt reports whether this host may help its term to save a tally in a slot.
func (p *Part) BegunAt(slot tally.Slot) bool {
	return p.terms.From(slot.Number) == slot.Term && slot.Number >= max(p.promises.starts[slot.Term].highest, p.ForgottenStarts(slot.Term))
}

// ForgottenStarts returns the highest start of a term that could have been signed, here or
// elsewhere, before this host started. It is 0 if the term is newer, or its start was on disk.
func (p *Part) ForgottenStarts(term uint64) uint64 {
	if term <= p.promises.knownAtStart || term > p.promises.atStart {
		return 0
	}
	return p.horizon(p.startedAt())
}

// horizon is the last slot at which a term may stop or start, as of some time. A later one comes of a wrong clock, and would keep the new term waiting.
func (p *Part) horizon(now time.Time) uint64 {
	return p.terms.Spec().SlotAt(now.Add(quorum.PaceFor(p.terms.Spec().Deadline))) + 1
}

// onceCaughtUp answers a driver's call when this host may. A call is handed over only once, so each driver's last one of each kind is kept until then.
func (p *Part) onceCaughtUp(req request, c *quorum.Call, answer func(request, *quorum.Call)) {
	if p.env.CatchUp.Complete() {
		answer(req, c)
		return
	}
	p.driver.putOff = slices.DeleteFunc(p.driver.putOff, func(earlier putOffCall) bool { return earlier.caller == req.Caller && earlier.kind == c.Kind })
	p.driver.putOff = append(p.driver.putOff, putOffCall{req.Caller, c.Kind, func() { answer(req, c) }})
}

// askedToHandOver returns this host's seat in the term that a stop or a start is for, if it should answer the caller.
func (p *Part) askedToHandOver(req request, c *quorum.Call) (quorum.Seat, bool) {
	electorate, err := tally.Of(p.env.Chain, c.Slot)
	if err != nil || p.placeOf(req.Caller) < 0 || !p.desk.Charge(req.Caller, quorum.SigningCost) {
		return quorum.Seat{}, false
	}
	if p.terms.knowsMore(c) {
		p.desk.Notify(req.Caller, p.terms.News(quorum.CallTerms, c.Slot.Number))
	}
	own := p.desk.SeatIn(electorate)
	return own, own.Place >= 0
}

// mayStop reports whether this host has endorsed, committed and pledged nothing from a slot on, and can promise that it never will.
func (p *Part) mayStop(old quorum.Seat) bool {
	number, term := old.Slot.Number, old.Slot.Term
	if p.terms.Next(term) == 0 || number > p.horizon(p.env.Wall()) || p.terms.From(number) != term || p.terms.starts.Last().Term > term {
		return false
	}
	return p.HasStopped(old.Slot) ||
		(number > max(p.promises.signed, p.promises.noStop) && p.knowsUnused(old.Slot) &&
			!p.history.PledgedFrom(number) && p.env.Presence.MayVote(old.Start()))
}

// knowsUnused reports whether this host has heard its referees, and has found no lock or outcome of the term from a slot on.
// Clocks that were ahead leave such slots, and a stop before one would undo its tally.
func (p *Part) knowsUnused(from tally.Slot) bool {
	if !p.history.Refereed(from.Number) {
		return false
	}
	last, locked := p.history.Record(p.history.LastDecided(endOfTime)), p.promises.locked
	return (locked.Term != from.Term || locked.Number < from.Number) &&
		(last == nil || last.Slot.Number < from.Number || last.Slot.Term != from.Term)
}

// HasStopped reports whether this host has signed a stop at or before a slot.
func (p *Part) HasStopped(slot tally.Slot) bool {
	stop, stopped := p.promises.stops[slot.Term]
	return stopped && stop <= slot.Number
}

// isNear reports whether a slot is one that a driver could have chosen just now.
func (p *Part) isNear(slot tally.Agreement) bool {
	now := p.env.Wall()
	return !slot.End().Before(now.Add(-2*quorum.Pace(slot))) && slot.Slot.Number <= p.horizon(now)
}

// onProbe signs that this host could play its part in a handover.
func (p *Part) onProbe(req request, c *quorum.Call) {
	own, ok := p.askedToHandOver(req, c)
	switch {
	case !ok:
	case c.Kind == quorum.CallMayStart, c.Kind == quorum.CallMayVote && !p.mayHaveStopped(c.Slot.Term):
		p.offerToStart(req, own)
	case c.Kind == quorum.CallMayStop:
		p.offerToStop(req, own)
	}
}

// offerToStop keeps the question while this host hears its referees, since the driver's next attempt is seconds away.
func (p *Part) offerToStop(req request, own quorum.Seat) {
	switch {
	case p.stopFreesCulprit(own.Agreement):
	case p.mayStop(own):
		p.replyOnceSynced(req, own, own.ReadyDigest(p.env.Chain, p.terms.Next(own.Slot.Term)))
	case !p.history.Refereed(own.Slot.Number) && p.isNear(own.Agreement):
		p.env.After(quorum.Pace(own.Agreement)/32, func() { p.offerToStop(req, own) })
	}
}

// offerToStart signs once this host has copied the recent ids, so that the old term votes on meanwhile.
func (p *Part) offerToStart(req request, own quorum.Seat) {
	switch {
	case !p.isNear(own.Agreement):
	case p.knowsOfNoStart(own.Agreement) && (p.history.ReadyForTerm() || p.gainsNothingByWaiting(own.Agreement)):
		p.replyOnceSynced(req, own, own.ReadyDigest(p.env.Chain, own.Slot.Term))
	default:
		p.env.After(quorum.Pace(own.Agreement)/32, func() { p.offerToStart(req, own) })
	}
}

// gainsNothingByWaiting reports whether the last term that has begun would do no better than the next, while this host copies ids:
// it has the same hosts, or this one has no vote there since its restart.
func (p *Part) gainsNothingByWaiting(next tally.Agreement) bool {
	last, err := tally.Of(p.env.Chain, tally.Slot{Authority: p.id, Term: p.terms.From(endOfTime)})
	if err != nil {
		return false
	}
	_, votes := last.Member(p.env.Self)
	return slices.Equal(last.HostIDs(), next.HostIDs()) || (votes && p.mayHaveStopped(last.Slot.Term))
}

// knowsOfNoStart reports whether this host can have forgotten no start of a term, or has heard its referees there. If not, it asks them.
// An override does without them, as it does without the old voters.
func (p *Part) knowsOfNoStart(term tally.Agreement) bool {
	_, begun := p.terms.starts.Start(term.Slot.Term)
	if begun || quorum.AwaitsStart(term) || term.Slot.Term > min(p.book.caughtUpWith, cmp.Or(p.promises.atStart, endOfTime)) || p.history.HeardStarts(term) {
		return true
	}
	inForce, err := p.terms.Agreement(p.terms.Present())
	if err == nil && slices.Equal(inForce.HostIDs(), term.HostIDs()) && p.history.Refereed(term.Slot.Number) { // It has only rotated its key.
		return true
	}
	p.history.AskStarts(term, 2*quorum.Pace(term))
	return false
}

// onStop stops only once a quorum of each term has lately been ready. A voter that stopped in vain
// would be lost to the old term, which otherwise saves rounds for as long as the handover must wait.
func (p *Part) onStop(req request, c *quorum.Call) {
	old, ok := p.askedToHandOver(req, c)
	if !ok || c.Ready == nil || !p.mayStop(old) {
		return
	}
	signedAt := old.Agreement
	signedAt.Slot.Number = c.Ready.Number
	if !p.isNear(signedAt) {
		return
	}
	ready := func(chain *manifest.Chain) ([]keys.Claim, error) { return c.Ready.Claims(chain, p.id, c.Slot.Term) }
	p.desk.CheckFor(req.Caller, []quorum.Claimer{ready}, 2, func(err error) {
		if err == nil && p.mayStop(old) && !p.stopFreesCulprit(old.Agreement) { // A proof may have come since it was ready.
			p.stop(req, old)
		}
	})
}

func (p *Part) stop(req request, old quorum.Seat) {
	if slot := old.Slot; !p.HasStopped(slot) {
		p.promises.stops[slot.Term] = slot.Number
		p.env.PutNumber(stopTable, core.RowKey(p.id, slot.Term), slot.Number)
	}
	p.replyOnceSynced(req, old, old.StopDigest(p.env.Chain, p.terms.Next(old.Slot.Term)))
}

// onStart signs the boundaries of a new term. All that the call carries has been verified.
//
// The old quorum has stopped at the new start, so it has saved nothing from there on. The signer has saved nothing below it, since it
// knows of no start yet, and now promises that it never will. It signs none below its first, whatever stolen keys may say.
// It does sign one below its highest, or a faulty driver could stay one slot ahead of the others for ever.
// After a restart it signs none that was on offer before: it may have lost the certificate of another, with its disk.
func (p *Part) onStart(req request, c *quorum.Call) {
	own, ok := p.askedToHandOver(req, c)
	if !ok || c.Boundaries.Last().Term < p.terms.certified.Last().Term || p.terms.movesPastTally(c.Boundaries) {
		return
	}
	asked, err := c.Starts(p.env.Chain)
	if err != nil {
		return
	}
	fuller := *c
	fuller.Handovers = append(p.terms.handovers(), c.Handovers...)
	known, err := fuller.Starts(p.env.Chain)
	if err != nil || !slices.Equal(known.Starts, asked.Starts) || slices.ContainsFunc(c.Handovers, p.terms.undoes) {
		return
	}
	if _, begun := p.terms.starts.Start(c.Slot.Term); !begun {
		signed := p.promises.starts[c.Slot.Term]
		if c.Slot.Number <= p.ForgottenStarts(c.Slot.Term) {
			req.Reply((&quorum.Report{Slot: c.Slot, Refusal: "it restarted too near this slot"}).Sign(p.desk.SignerOf(own)))
			return
		}
		if !p.mayStartAt(own.Agreement) || !p.knowsOfNoStart(own.Agreement) || c.Slot.Number < signed.first {
			return
		}
		// One that has signed a start has left the old term for good, and so goes on.
		if signed.first == 0 && p.overrideFreesCulprit(own.Agreement) {
			return
		}
		// Two drivers may be at work. A later start would spoil the slots of the first, which may yet be certified in time.
		if signed.first > p.terms.Present() && c.Slot.Number > signed.highest {
			p.env.After(min(own.SlotStart(signed.first).Sub(p.env.Wall()), quorum.Pace(own.Agreement)), func() { p.onStart(req, c) })
			return
		}
		signed = signedStarts{cmp.Or(signed.first, c.Slot.Number), max(signed.highest, c.Slot.Number)}
		p.promises.starts[c.Slot.Term] = signed
		p.env.Disk.Put(startTable, core.RowKey(p.id, c.Slot.Term), tally.Encode(signed))
	}
	p.replyOnceSynced(req, own, own.BoundariesDigest(asked))
}

// replyOnceSynced signs in the background, and so only after the new term's keys have been decoded there.
func (p *Part) replyOnceSynced(req request, own quorum.Seat, digest keys.Hash) {
	p.slots.Sync(func(err error) {
		if err != nil {
			return
		}
		var share *tally.SignedShare
		sign := p.desk.SignerOf(own)
		p.env.Work(core.Background, func() {
			share = own.NewSignedShare(own.Key, digest)
			share.Sign(sign)
		}, func() { req.Reply(tally.Encode(share)) })
	})
}
