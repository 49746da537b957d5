package round

import (
	"cmp"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// A voter's part in a change of term. The rules are those of model/terms.pml.

// termPromises is what a host has promised about an authority's terms.
type termPromises struct {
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

func (a *authority) loadPromises() {
	a.promises = termPromises{stops: map[uint64]uint64{}, starts: map[uint64]signedStarts{}}
	a.env.ScanRows(stopTable, a.id, 0, func(term uint64, value []byte) bool {
		a.promises.stops[term] = wire.NewReader(value).Uint()
		return true
	})
	a.env.ScanRows(startTable, a.id, 0, func(term uint64, value []byte) bool {
		r := wire.NewReader(value)
		a.promises.starts[term] = signedStarts{r.Uint(), r.Uint()}
		return true
	})
	a.promises.knownAtStart = max(a.terms.first(), a.terms.starts.Last().Term)
	a.promises.signed, _ = a.env.GetNumber(markTable, core.RowKey(a.id, markSigned))
	a.promises.noStop, _ = a.env.GetNumber(markTable, core.RowKey(a.id, markNoStop))
	a.promises.locked, _ = tally.Decode(a.env.Disk.Get(markTable, core.RowKey(a.id, markLocked)), tally.ReadSlot)
}

// lockedIn notes a lock that a peer has shown. The rounds of slots that lie ahead are not stored, so a restart would forget it.
func (a *authority) lockedIn(slot tally.Slot) {
	known := a.promises.locked
	if slot.Number >= a.currentSlot() && cmp.Or(cmp.Compare(slot.Term, known.Term), cmp.Compare(slot.Number, known.Number)) > 0 {
		a.promises.locked = slot
		a.env.Disk.Put(markTable, core.RowKey(a.id, markLocked), tally.Encode(slot))
	}
}

// signedIn notes an endorsement or a commitment. Ballots and view changes decide nothing, so they do not stand in a stop's way.
func (a *authority) signedIn(slot tally.Slot) {
	if slot.Number > a.promises.signed {
		a.promises.signed = slot.Number
		a.env.PutNumber(markTable, core.RowKey(a.id, markSigned), slot.Number)
	}
}

// stoppedAt reports whether this host has promised to help no outcome come about in a slot.
// One that started after the term was replaced may have forgotten such a promise, and so keeps it until the others release it.
func (a *authority) stoppedAt(slot tally.Slot) bool {
	successor := a.terms.next(slot.Term)
	if successor == 0 {
		return false
	}
	if a.overridden(slot) {
		return true
	}
	if start, ok := a.terms.certified.Start(successor); ok && slot.Number < start && !a.mayCede(slot) {
		return false
	}
	// A host that has signed in a later slot of the term has not stopped before that, whatever it has forgotten since.
	signedLater := slot.Number <= a.promises.signed && a.terms.from(a.promises.signed) == slot.Term
	return a.hasStopped(slot) || (a.mayHaveStopped(slot.Term) && !signedLater)
}

func (a *authority) startedAt() time.Time { return a.env.Wall().Add(-a.env.Now()) }

// mayCede reports whether a term may leave a slot to the next. One from before the next term's
// date stays where it is, since a verifier takes no term's word on those.
func (s *Service) mayCede(slot tally.Slot) bool {
	slot.Term = tally.NextTerm(s.env.Chain, slot.Authority, slot.Term)
	successor, err := tally.Of(s.env.Chain, slot)
	return err == nil && successor.MayFail()
}

// begunAt reports whether this host may help its term to save a tally in a slot.
func (a *authority) begunAt(slot tally.Slot) bool {
	return a.terms.from(slot.Number) == slot.Term && slot.Number >= max(a.promises.starts[slot.Term].highest, a.forgottenStarts(slot.Term))
}

// forgottenStarts returns the highest start of a term that could have been signed, here or
// elsewhere, before this host started. It is 0 if the term is newer, or its start was on disk.
func (a *authority) forgottenStarts(term uint64) uint64 {
	if term <= a.promises.knownAtStart || term > a.promises.atStart {
		return 0
	}
	return a.horizon(a.startedAt())
}

// moveSlots gives open slots to the new terms that will close them.
func (a *authority) moveSlots() {
	for _, sl := range a.live() {
		electorate, err := a.agreement(sl.Slot.Number)
		if err != nil || electorate.Slot.Term <= sl.Slot.Term {
			continue
		}
		if sl.opening != nil {
			sl.leave()
		}
		if sl.gone {
			continue
		}
		// The slot stays on this host's books, so it is not marked as dropped.
		sl.release()
		moved := a.newSlot(electorate, *sl.under(electorate.Slot), false)
		// The agents may have been shown a motion, by an earlier incarnation too, and must see no other under the new term.
		moved.voting = voting{followed: sl.voting.followed, newest: sl.voting.newest, ballotCast: sl.voting.followed != nil || sl.recovering() || sl.View > 0}
	}
}

// cedeStoppedSlots moves the overdue slots that lie between a term's stop and a later start of the next.
func (a *authority) cedeStoppedSlots() {
	for _, sl := range a.live() {
		number := sl.Slot.Number
		if stop := a.terms.firstStop(a.terms.next(a.terms.at(number))); sl.closing.left && a.terms.cedes(stop, number) {
			a.terms.cede(stop, number)
		}
	}
}

// horizon is the last slot at which a term may stop or start, as of some time. A later one comes of a wrong clock, and would keep the new term waiting.
func (a *authority) horizon(now time.Time) uint64 {
	return a.spec().SlotAt(now.Add(min(max(a.spec().Deadline, minPace), maxPace))) + 1
}

// onceCaughtUp answers a driver's call when this host may. A call is handed over only once, so each driver's last one of each kind is kept until then.
func (a *authority) onceCaughtUp(req request, c *Call, answer func(request, *Call)) {
	if a.env.CatchUp.Complete() {
		answer(req, c)
		return
	}
	a.driver.putOff = slices.DeleteFunc(a.driver.putOff, func(earlier putOffCall) bool { return earlier.caller == req.Caller && earlier.kind == c.Kind })
	a.driver.putOff = append(a.driver.putOff, putOffCall{req.Caller, c.Kind, func() { answer(req, c) }})
}

// askedToHandOver returns this host's seat in the term that a stop or a start is for, if it should answer the caller.
func (a *authority) askedToHandOver(req request, c *Call) (seat, bool) {
	electorate, err := tally.Of(a.env.Chain, c.Slot)
	if err != nil || a.placeOf(req.Caller) < 0 || !a.charge(req.Caller, signingCost) {
		return seat{}, false
	}
	if a.terms.knowsMore(c) {
		a.notify(req.Caller, a.terms.news(CallTerms, c.Slot.Number))
	}
	own := a.seatIn(electorate)
	return own, own.member >= 0
}

// mayStop reports whether this host has endorsed, committed and pledged nothing from a slot on, and can promise that it never will.
func (a *authority) mayStop(old seat) bool {
	number, term := old.Slot.Number, old.Slot.Term
	if a.terms.next(term) == 0 || number > a.horizon(a.env.Wall()) || a.terms.from(number) != term || a.terms.starts.Last().Term > term {
		return false
	}
	return a.hasStopped(old.Slot) ||
		(number > max(a.promises.signed, a.promises.noStop) && a.knowsUnused(old.Slot) &&
			!a.history.PledgedFrom(number) && !a.lease.unnotedFrom(old.Start()) && a.env.Presence.MayVote(old.Start()))
}

// knowsUnused reports whether this host has heard its referees, and has found no lock or outcome of the term from a slot on.
// Clocks that were ahead leave such slots, and a stop before one would undo its tally.
func (a *authority) knowsUnused(from tally.Slot) bool {
	if !a.history.Refereed(from.Number) {
		return false
	}
	last, locked := a.history.Record(a.history.LastDecided(endOfTime)), a.promises.locked
	return (locked.Term != from.Term || locked.Number < from.Number) &&
		(last == nil || last.Slot.Number < from.Number || last.Slot.Term != from.Term)
}

func (a *authority) hasStopped(slot tally.Slot) bool {
	stop, stopped := a.promises.stops[slot.Term]
	return stopped && stop <= slot.Number
}

// isNear reports whether a slot is one that a driver could have chosen just now.
func (a *authority) isNear(slot tally.Agreement) bool {
	now := a.env.Wall()
	return !slot.End().Before(now.Add(-2*pace(slot))) && slot.Slot.Number <= a.horizon(now)
}

// onProbe signs that this host could play its part in a handover.
func (a *authority) onProbe(req request, c *Call) {
	own, ok := a.askedToHandOver(req, c)
	switch {
	case !ok:
	case c.Kind == CallMayStart, c.Kind == CallMayVote && !a.mayHaveStopped(c.Slot.Term):
		a.offerToStart(req, own)
	case c.Kind == CallMayStop:
		a.offerToStop(req, own)
	}
}

// offerToStop keeps the question while this host hears its referees, since the driver's next attempt is seconds away.
func (a *authority) offerToStop(req request, own seat) {
	switch {
	case a.mayStop(own):
		a.replyOnceSynced(req, own, own.ReadyDigest(a.env.Chain, a.terms.next(own.Slot.Term)))
	case !a.history.Refereed(own.Slot.Number) && a.isNear(own.Agreement):
		a.env.After(pace(own.Agreement)/32, func() { a.offerToStop(req, own) })
	}
}

// offerToStart signs once this host has copied the recent ids, so that the old term votes on meanwhile.
func (a *authority) offerToStart(req request, own seat) {
	switch {
	case !a.isNear(own.Agreement):
	case a.knowsOfNoStart(own.Agreement) && a.history.ReadyForTerm():
		a.replyOnceSynced(req, own, own.ReadyDigest(a.env.Chain, own.Slot.Term))
	default:
		a.env.After(pace(own.Agreement)/32, func() { a.offerToStart(req, own) })
	}
}

// knowsOfNoStart reports whether this host can have forgotten no start of a term, or has heard its referees there. If not, it asks them.
// An override does without them, as it does without the old voters.
func (a *authority) knowsOfNoStart(term tally.Agreement) bool {
	_, begun := a.terms.starts.Start(term.Slot.Term)
	if begun || awaitsStart(term) || term.Slot.Term > a.caughtUpWith || a.history.HeardStarts(term) {
		return true
	}
	inForce, err := a.agreement(a.currentSlot())
	if err == nil && slices.Equal(inForce.HostIDs(), term.HostIDs()) && a.history.Refereed(term.Slot.Number) { // It has only rotated its key.
		return true
	}
	a.history.AskStarts(term, 2*pace(term))
	return false
}

// onStop stops only once a quorum of each term has lately been ready. A voter that stopped in vain
// would be lost to the old term, which otherwise saves rounds for as long as the handover must wait.
func (a *authority) onStop(req request, c *Call) {
	old, ok := a.askedToHandOver(req, c)
	if !ok || c.Ready == nil || !a.mayStop(old) {
		return
	}
	signedAt := old.Agreement
	signedAt.Slot.Number = c.Ready.Number
	if !a.isNear(signedAt) {
		return
	}
	ready := func(chain *manifest.Chain) ([]keys.Claim, error) { return c.Ready.Claims(chain, a.id, c.Slot.Term) }
	a.checkFor(req.Caller, []claimer{ready}, 2, func(err error) {
		if err == nil && a.mayStop(old) {
			a.stop(req, old)
		}
	})
}

func (a *authority) stop(req request, old seat) {
	if slot := old.Slot; !a.hasStopped(slot) {
		a.promises.stops[slot.Term] = slot.Number
		a.env.PutNumber(stopTable, core.RowKey(a.id, slot.Term), slot.Number)
	}
	a.replyOnceSynced(req, old, old.StopDigest(a.env.Chain, a.terms.next(old.Slot.Term)))
}

// onStart signs the boundaries of a new term. All that the call carries has been verified.
//
// The old quorum has stopped at the new start, so it has saved nothing from there on. The signer has saved nothing below it, since it
// knows of no start yet, and now promises that it never will. It signs none below its first, whatever stolen keys may say.
// It does sign one below its highest, or a faulty driver could stay one slot ahead of the others for ever.
// After a restart it signs none that was on offer before: it may have lost the certificate of another, with its disk.
func (a *authority) onStart(req request, c *Call) {
	own, ok := a.askedToHandOver(req, c)
	if !ok || c.Boundaries.Last().Term < a.terms.certified.Last().Term || a.terms.movesPastTally(c.Boundaries) {
		return
	}
	asked, err := c.Starts(a.env.Chain)
	if err != nil {
		return
	}
	fuller := *c
	fuller.Handovers = append(a.terms.handovers(), c.Handovers...)
	known, err := fuller.Starts(a.env.Chain)
	if err != nil || !slices.Equal(known.Starts, asked.Starts) || slices.ContainsFunc(c.Handovers, a.terms.undoes) {
		return
	}
	if _, begun := a.terms.starts.Start(c.Slot.Term); !begun {
		signed := a.promises.starts[c.Slot.Term]
		if c.Slot.Number <= a.forgottenStarts(c.Slot.Term) {
			req.Reply((&Report{Slot: c.Slot, Refusal: "it restarted too near this slot"}).Sign(a.signerOf(own)))
			return
		}
		if !a.mayStartAt(own.Agreement) || !a.knowsOfNoStart(own.Agreement) || c.Slot.Number < signed.first {
			return
		}
		signed = signedStarts{cmp.Or(signed.first, c.Slot.Number), max(signed.highest, c.Slot.Number)}
		a.promises.starts[c.Slot.Term] = signed
		a.env.Disk.Put(startTable, core.RowKey(a.id, c.Slot.Term), tally.Encode(signed))
	}
	a.replyOnceSynced(req, own, own.BoundariesDigest(asked))
}

// replyOnceSynced signs in the background, and so only after the new term's keys have been decoded there.
func (a *authority) replyOnceSynced(req request, own seat, digest keys.Hash) {
	a.lease.sync(func(err error) {
		if err != nil {
			return
		}
		var share *tally.SignedShare
		sign := a.signerOf(own)
		a.env.Work(core.Background, func() {
			share = own.NewSignedShare(own.key, digest)
			share.Sign(sign)
		}, func() { req.Reply(tally.Encode(share)) })
	})
}
