package round

import (
	"maps"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// terms is what a host knows of where each of an authority's terms begins. Several
// handovers may name one term. All are true, and the lowest is kept.
type terms struct {
	first     uint64
	handovers map[uint64]*tally.Handover // By the term that they begin.
	starts    map[uint64]uint64
	// stops holds the slot at which this host stopped in a term, and signed the last slot that it endorsed or committed in.
	stops  map[uint64]uint64
	signed uint64
	// atStart is the newest term when this host had caught up, or 0 before that.
	atStart uint64

	driver   core.Timer
	stopping *assents
	failures int
	// nextCheck limits how often false handovers can make this host do a pairing.
	nextCheck time.Duration
}

func (a *authority) loadTerms() {
	t := &a.terms
	t.first = tally.NextTerm(a.env.Chain, a.id, 0)
	t.handovers, t.starts, t.stops = map[uint64]*tally.Handover{}, map[uint64]uint64{}, map[uint64]uint64{}
	a.scan(handoverTable, a.id, 0, func(term uint64, value []byte) bool {
		if h, err := tally.Decode(value, tally.ReadHandover); err == nil {
			t.handovers[term], t.starts[term] = h, h.Slot.Number
		}
		return true
	})
	a.scan(stopTable, a.id, 0, func(term uint64, value []byte) bool {
		t.stops[term] = wire.NewReader(value).Uint()
		return true
	})
	t.signed, _ = a.getNumber(markTable, numberKey(a.id, markSigned))
	a.applyOverrides()
}

// applyOverrides begins the terms that the operator forced.
func (a *authority) applyOverrides() {
	for term := a.terms.first; term != 0; term = tally.NextTerm(a.env.Chain, a.id, term) {
		m, _ := a.env.Chain.At(term)
		if from := m.Authorities[a.id].ForcedFrom; from != 0 {
			a.beginTerm(term, from)
		}
	}
}

// previousTerm returns the term before one of an authority's, or 0.
func previousTerm(chain *manifest.Chain, id manifest.AuthorityID, term uint64) (previous uint64) {
	for next := tally.NextTerm(chain, id, 0); next != 0 && next < term; next = tally.NextTerm(chain, id, next) {
		previous = next
	}
	return previous
}

// termAt returns the term that decides a slot, as far as this host knows.
func (a *authority) termAt(number uint64) uint64 {
	if h := a.cession(number); h != nil {
		return max(h.Successor, a.termFrom(number))
	}
	return a.termFrom(number)
}

// cession returns the handover of one slot alone, or nil.
func (a *authority) cession(number uint64) *tally.Handover {
	if a.terms.first == a.spec().Term {
		return nil
	}
	return load(a.Service, cededTable, a.id, number, tally.ReadHandover)
}

// termFrom returns the newest term that is known to have begun by a slot.
func (a *authority) termFrom(number uint64) uint64 {
	newest := a.terms.first
	for term, start := range a.terms.starts {
		if start <= number {
			newest = max(newest, term)
		}
	}
	return newest
}

// signedIn notes an endorsement or a commitment. Ballots and view changes decide nothing, so they do not stand in a stop's way.
func (a *authority) signedIn(slot tally.Slot) {
	if slot.Number > a.terms.signed {
		a.terms.signed = slot.Number
		a.putNumber(markTable, numberKey(a.id, markSigned), slot.Number)
	}
}

// stoppedAt reports whether this host has promised to help no outcome come about in a slot.
// One that started after the term was replaced may have forgotten such a promise, and so keeps it in any case.
func (a *authority) stoppedAt(slot tally.Slot) bool {
	if stop, ok := a.terms.stops[slot.Term]; ok && stop <= slot.Number {
		return true
	}
	return slot.Term < a.terms.atStart && tally.NextTerm(a.env.Chain, a.id, slot.Term) != 0
}

// takeHandover keeps a handover that is news. It returns false if that is false, or could not be checked.
// The check runs on the loop, which is bearable once a term, so that the call that carried it keeps its place.
func (a *authority) takeHandover(h *tally.Handover) bool {
	if h == nil {
		return true
	}
	if start, ok := a.terms.starts[h.Successor]; (ok && start <= h.Slot.Number) || (h.Only != nil && a.termAt(h.Slot.Number) >= h.Successor) {
		return true
	}
	if h.Slot.Authority != a.id || a.env.Now() < a.terms.nextCheck {
		return false
	}
	if h.Verify(a.env.Chain) != nil {
		a.terms.nextCheck = a.env.Now() + 50*time.Millisecond
		return false
	}
	if h.Only != nil {
		a.env.Disk.Put(cededTable, numberKey(a.id, h.Slot.Number), tally.Encode(h))
		a.moveSlots()
		return true
	}
	a.terms.handovers[h.Successor] = h
	a.env.Disk.Put(handoverTable, numberKey(a.id, h.Successor), tally.Encode(h))
	a.beginTerm(h.Successor, h.Slot.Number)
	a.drive(0)
	return true
}

func (a *authority) beginTerm(term, start uint64) {
	if known, ok := a.terms.starts[term]; !ok || start < known {
		a.terms.starts[term] = start
		a.moveSlots()
	}
}

// moveSlots gives open slots to the new terms that will close them.
func (a *authority) moveSlots() {
	for _, sl := range a.live() {
		if agreement, err := a.agreement(sl.Slot.Number); err == nil && agreement.Slot.Term > sl.Slot.Term {
			if sl.opening != nil {
				sl.leave()
			}
			// The slot stays on this host's books, so it is not marked as dropped.
			sl.release()
			moved := a.newSlot(agreement, *sl.under(agreement.Slot), false)
			// The agents may have been shown a motion, and must see no other under the new term.
			moved.voting = voting{followed: sl.voting.followed, sealed: sl.voting.followed != nil}
		}
	}
}

func (a *authority) caughtUp() {
	a.terms.atStart = a.spec().Term
	a.drive(0)
}

func (a *authority) termsChanged() {
	a.applyOverrides()
	a.terms.failures = 0
	a.drive(0)
	if e := a.env.Manifest().Electorate(a.id); !e.Retired {
		a.env.Work(core.Background, func() {
			e.Seats.Warm()
			e.Hosts.Warm()
		}, func() {})
	}
}

// horizon is the last slot at which a stop is of use. A later one comes of a wrong clock, and would keep the new term waiting.
func (a *authority) horizon() uint64 { return a.spec().SlotAt(a.env.Wall().Add(2*maxPace)) + 2 }

// drive has the new term's openers ask the old electorate to stop, the first in good standing at once.
func (a *authority) drive(after time.Duration) {
	openers := slices.DeleteFunc(slices.Clone(a.spec().Openers), func(host core.HostID) bool { return host != a.env.Self && !a.mayOpen(host) })
	a.driveAs(slices.Index(openers, a.env.Self), after)
}

// driveAs is drive for a given place in the openers' queue, which is -1 on other hosts.
func (a *authority) driveAs(place int, after time.Duration) {
	t := &a.terms
	if t.stopping.stop(); t.driver != nil {
		t.driver.Stop()
	}
	term := a.termFrom(a.horizon())
	successor := tally.NextTerm(a.env.Chain, a.id, term)
	old, err := tally.Of(a.env.Chain, tally.Slot{Authority: a.id, Term: term})
	if successor == 0 || place < 0 || err != nil || !a.env.CatchUp.Complete() {
		return
	}
	t.driver = a.env.After(after+time.Duration(place)*pace(old)/4, func() {
		// The margin lets the stop be certified before its slot begins, so that no slot is lost.
		old.Slot.Number = max(old.SlotAt(a.env.Wall().Add(pace(old)/4))+1, t.starts[term])
		call := a.address(&Call{Kind: CallStop, Slot: old.Slot})
		calls := a.newCaller(old, pace(old)/2)
		t.stopping = calls.certify(call, old.StopDigest(successor), func(int, *Report) {}, func(stopped tally.Certificate) {
			a.handOver(calls, stopped, nil)
			// More terms may be waiting, and those ahead in the queue have shown that they are not at work.
			t.failures = 0
			a.driveAs(0, 0)
		})
		t.driver = a.env.After(pace(old)/2, func() {
			t.failures++
			a.drive(pace(old) / 4 * time.Duration(min(t.failures-1, 8)))
		})
	})
}

// handOver tells both electorates of a handover that this host has collected.
func (a *authority) handOver(old caller, stopped tally.Certificate, only *tally.Lock) {
	h := &tally.Handover{Slot: old.Slot, Successor: tally.NextTerm(a.env.Chain, a.id, old.Slot.Term), Stopped: stopped, Only: only}
	old.announce(&Call{Kind: CallHandover, Slot: old.Slot, Handover: h})
	a.terms.nextCheck = 0
	a.takeHandover(h)
}

// onStop signs a stop, if this host has endorsed, committed and pledged nothing from that slot on and can promise that it never will.
func (a *authority) onStop(req request, c *Call) {
	old, err := tally.Of(a.env.Chain, c.Slot)
	if err != nil {
		return
	}
	_, member := old.Member(a.env.Self)
	successor := tally.NextTerm(a.env.Chain, a.id, c.Slot.Term)
	stop, stopped := a.terms.stops[c.Slot.Term]
	stopped = stopped && stop <= c.Slot.Number
	untouched := c.Slot.Number > a.terms.signed && !a.history.PledgedFrom(c.Slot.Number) &&
		!a.lease.barsFrom(old.Start()) && a.env.Presence.MayVote(old.Start())
	if !member || !old.Holds(a.env.Self, a.env.Signer.Public()) || successor == 0 || !a.env.CatchUp.Complete() || c.Slot.Number > a.horizon() ||
		!slices.Contains(a.spec().Openers, req.Caller) || a.termFrom(c.Slot.Number) < c.Slot.Term || (!stopped && !untouched) {
		return
	}
	if !stopped {
		a.terms.stops[c.Slot.Term] = c.Slot.Number
		a.putNumber(stopTable, numberKey(a.id, c.Slot.Term), c.Slot.Number)
	}
	a.lease.sync(func(err error) {
		if err == nil {
			assent := old.NewAssent(a.env.Signer, old.StopDigest(successor))
			assent.Sign(a.env.Sign)
			req.Reply(tally.Encode(assent))
		}
	})
}

// newestHandover returns the handover of the newest term that has one, or nil.
func (a *authority) newestHandover() *tally.Handover {
	return a.terms.handovers[slices.Max(append(slices.Collect(maps.Keys(a.terms.handovers)), 0))]
}
