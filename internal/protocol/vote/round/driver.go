package round

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// driver collects what begins a new term: both quorums' readiness, the old one's stops, and then the new quorum's boundaries.
// The newest term's openers try in order, and after them its voters. Voters check every step for themselves.
type driver struct {
	timer, asker core.Timer
	step         *signedShares
	// retried is the last start, with its new term, whose stop this host has tried to complete after an earlier attempt, or that was refused.
	retried tally.Slot
	// passing is the forced term for which this host has asked the voters of the terms that it would pass.
	passing uint64
	// questions counts those that askBetween has put.
	questions int
	// asked is the path of the last question about terms, until its answer comes.
	asked core.Path
	// lastAsked goes round the voters from a random one, so that none is left out for long.
	lastAsked int
	// toldBy holds the hosts that have told this one what they know of the terms.
	toldBy wire.Bits
	// putOff holds the calls of other drivers that came while this host was catching up.
	putOff []putOffCall
	// probes collect the readiness that a stop needs.
	probes []*signedShares
}

type putOffCall struct {
	caller core.HostID
	kind   CallKind
	answer func()
}

func (a *authority) caughtUp() {
	a.promises.atStart, a.driver.lastAsked = a.spec().Term, a.env.Rand.IntN(manifest.MaxElectorate)
	for _, call := range a.driver.putOff {
		a.env.After(0, call.answer)
	}
	a.driver.putOff = nil
	a.driveSoon()
}

func (a *authority) termsChanged() {
	a.terms.findForced()
	a.history.TermsChanged()
	a.moveSlots()
	a.driveSoon()
	if newest, err := a.history.Newest(); err == nil {
		a.env.Work(core.Background, func() {
			newest.Seats.Warm()
			newest.Hosts.Warm()
		}, func() {})
	}
}

// placeOf returns a host's place in the queue of drivers, or -1.
func (a *authority) placeOf(host core.HostID) int {
	newest, err := a.history.Newest()
	if err != nil {
		return -1
	}
	drivers := slices.DeleteFunc(slices.Concat(newest.Openers, newest.HostIDs()), a.env.Standing.Quarantined)
	return slices.Index(drivers, host)
}

func (a *authority) driveSoon() {
	a.driveAfter(0, a.placeOf(a.env.Self))
	a.askForTerms()
}

// driveAfter ends any attempt, and begins the next once those ahead of a place have had their time.
func (a *authority) driveAfter(pause time.Duration, place int) {
	d := &a.driver
	d.step.stop()
	d.stopProbes()
	if d.timer != nil {
		d.timer.Stop()
	}
	newest, err := a.history.Newest()
	if err == nil && place >= 0 && a.terms.uncertified() && a.env.CatchUp.Complete() {
		d.timer = a.env.After(pause+time.Duration(place)*pace(newest)/2, func() { a.drive(newest) })
	}
}

// giveUpAfter sets how much longer the present attempt may take.
func (a *authority) giveUpAfter(wait time.Duration, newest tally.Agreement) {
	a.driver.timer.Stop()
	a.driver.timer = a.env.After(wait, func() {
		// Only openers try again soon, or a mesh without a quorum would be full of attempts.
		pause := time.Duration(len(newest.Members)) * pace(newest) / 2
		if slices.Contains(newest.Openers, a.env.Self) {
			pause = 0
		}
		a.driveAfter(pause, a.placeOf(a.env.Self))
	})
}

// drive makes one attempt. A term that is forced, or has begun without a certificate, needs no stop.
func (a *authority) drive(newest tally.Agreement) {
	t := a.terms
	a.giveUpAfter(2*pace(newest), newest)
	if start, waits := a.forcedStart(); waits {
		if a.askPassedTerms(start.Term) {
			a.driveAfter(pace(newest)/2, 0)
			return
		}
		a.certifyStart(newest, start, t.handovers())
		return
	}
	begun := t.starts.Last()
	if begun.Term > t.certified.Last().Term {
		a.certifyStart(newest, t.starts.Slot(), t.handovers())
		return
	}
	a.probe(newest, max(begun.Term, t.first()))
}

// probe collects the readiness that a term's stop needs. Voters that started after the next term was replaced give it no votes,
// so a term that works is stopped only for one that would vote, or for a queue that can be passed to its end.
func (a *authority) probe(newest tally.Agreement, term uint64) {
	ready, next := &tally.Readiness{Number: a.nextStop(newest)}, a.terms.next(term)
	ask := func(kind CallKind, voters, successor uint64, done func(tally.Certificate)) {
		if electorate, err := tally.Of(a.env.Chain, tally.Slot{Authority: a.id, Term: voters, Number: ready.Number}); err == nil {
			call, digest := &Call{Kind: kind, Slot: electorate.Slot, Boundaries: a.terms.certified}, electorate.ReadyDigest(a.env.Chain, successor)
			a.driver.probes = append(a.driver.probes, a.newCaller(electorate, 2*pace(newest)).certify(call, digest, func(int, *Report) {}, done))
		}
	}
	note := func(in *tally.Certificate) func(tally.Certificate) {
		return func(signed tally.Certificate) {
			*in = signed
			if len(ready.Old.Members) > 0 && len(ready.Next.Members) > 0 {
				a.driver.stopProbes()
				a.certifyStop(newest, term, ready)
			}
		}
	}
	ask(CallMayStop, term, next, note(&ready.Old))
	var pass func(onward []uint64)
	pass = func(onward []uint64) {
		if len(onward) == 0 {
			ask(CallMayStart, next, next, note(&ready.Next))
		} else {
			ask(CallMayStart, onward[0], onward[0], func(tally.Certificate) { pass(onward[1:]) })
		}
	}
	onward := a.otherHostsAfter(next)
	if len(onward) > 0 {
		ask(CallMayVote, next, next, note(&ready.Next))
	}
	pass(onward)
}

// maxOnward is how many queued terms one attempt has the time to ask.
const maxOnward = 4

// otherHostsAfter returns the terms after one that do not have the hosts of the term before them: the first few, and the last.
func (a *authority) otherHostsAfter(term uint64) (later []uint64) {
	var last []core.HostID
	for first := term; term != 0; term = a.terms.next(term) {
		if electorate, err := tally.Of(a.env.Chain, tally.Slot{Authority: a.id, Term: term}); err == nil {
			if term != first && !slices.Equal(last, electorate.HostIDs()) {
				later = append(later[:min(len(later), maxOnward-1)], term)
			}
			last = electorate.HostIDs()
		}
	}
	return later
}

func (d *driver) stopProbes() {
	for _, probe := range d.probes {
		probe.stop()
	}
	d.probes = nil
}

// nextStop returns the slot at which to stop a term. The margin lets both certificates be made before it begins, so that no slot is lost.
func (a *authority) nextStop(newest tally.Agreement) uint64 {
	return max(newest.SlotAt(a.env.Wall().Add(pace(newest)/2))+1, a.terms.starts.Last().Start)
}

func (a *authority) certifyStop(newest tally.Agreement, term uint64, ready *tally.Readiness) {
	d, t := &a.driver, a.terms
	a.giveUpAfter(2*pace(newest), newest)
	number := a.nextStop(newest)
	// Voters that an earlier attempt has stopped are lost to the old term from there on, so a later stop
	// would waste those slots. The others may have used them by now, so that stop gets one short try.
	successor := t.next(term)
	stop := tally.Slot{Authority: a.id, Term: successor, Number: a.promises.stops[term]}
	if stop.Number < number && stop.Number >= max(a.currentSlot(), t.starts.Last().Start) && stop != d.retried {
		number, d.retried = stop.Number, stop
		d.timer.Stop()
		d.timer = a.env.After(pace(newest)/2, func() { a.driveAfter(0, 0) })
	}
	old, err := tally.Of(a.env.Chain, tally.Slot{Authority: a.id, Term: term, Number: number})
	if err != nil {
		return
	}
	call := &Call{Kind: CallStop, Slot: old.Slot, Boundaries: t.certified, Ready: ready}
	d.step = a.newCaller(old, 2*pace(newest)).certify(call, old.StopDigest(a.env.Chain, successor), func(int, *Report) {}, func(stopped tally.Certificate) {
		a.certifyStart(newest, tally.Slot{Authority: a.id, Term: successor, Number: number}, []*tally.Handover{{Slot: old.Slot, Successor: successor, Stopped: stopped}})
	})
}

func (a *authority) certifyStart(newest tally.Agreement, start tally.Slot, handovers []*tally.Handover) {
	call := &Call{Kind: CallStart, Slot: start, Boundaries: a.terms.certified, Handovers: handovers}
	b, err := call.Starts(a.env.Chain)
	if err != nil {
		return
	}
	electorate, err := tally.Of(a.env.Chain, b.Slot())
	if err != nil {
		return
	}
	calls := a.newCaller(electorate, 2*pace(electorate))
	// A voter that has just restarted refuses this start, and will sign the next slot's.
	refused := func(int, *Report) {
		if a.driver.retried != start {
			a.driver.retried = start
			a.giveUpAfter(pace(newest), newest)
		}
	}
	a.driver.step = calls.certify(call, electorate.BoundariesDigest(b), refused, func(signed tally.Certificate) {
		b.Signed = signed
		listeners := a.concerned(call.Boundaries.Last().Term)
		a.terms.keep(b)
		calls.announce(a.terms.news(CallTerms, b.Last().Start), listeners...)
		// More terms may be waiting, and those ahead in the queue have shown that they are not at work.
		a.driveAfter(0, 0)
	})
	a.driver.step.preferTrusted(pace(electorate) / 4)
}

// concerned returns the hosts of a term, which is the first if it is 0, and of the newest.
func (a *authority) concerned(term uint64) (hosts []core.HostID) {
	for _, term := range []uint64{max(term, a.terms.first()), a.spec().Term} {
		if electorate, err := tally.Of(a.env.Chain, tally.Slot{Authority: a.id, Term: term}); err == nil {
			hosts = slices.Concat(hosts, electorate.HostIDs(), electorate.Openers)
		}
	}
	return hosts
}

// askForTerms asks one of the newest term's voters after another, until this host has that term's certificate.
func (a *authority) askForTerms() {
	a.voteOn()
	newest, err := a.history.Newest()
	if err != nil || a.driver.asker != nil || !a.terms.uncertified() {
		return
	}
	a.driver.asker = a.env.After(pace(newest)/2, func() {
		a.driver.asker = nil
		unanswered := a.driver.asked
		a.driver.asked = nil
		if a.terms.uncertified() {
			if unanswered != nil {
				a.env.Routes.Lost(unanswered) // A relay may be dropping the questions.
			}
			a.driver.lastAsked++
			a.driver.asked = a.notify(newest.Members[a.driver.lastAsked%len(newest.Members)].Host, a.terms.news(CallAskTerms, 0))
			a.askBetween()
		}
		a.askForTerms()
	})
}

// askBetween asks a voter of one of the terms between the last that is known to have begun and the newest, from the latest down.
// One of those may be in force, and the newest voters need never have heard of it.
func (a *authority) askBetween() {
	d, known := &a.driver, max(a.terms.first(), a.terms.certified.Last().Term)
	between := slices.DeleteFunc(slices.Clone(a.env.Chain.Terms(a.id)), func(term uint64) bool { return term <= known || term >= a.spec().Term })
	if len(between) == 0 {
		return
	}
	term := between[len(between)-1]
	if d.questions++; d.questions%2 == 0 { // The latest is the likeliest, so it gets every other question.
		term = between[len(between)-1-d.questions/2%len(between)]
	}
	if electorate, err := tally.Of(a.env.Chain, tally.Slot{Authority: a.id, Term: term}); err == nil {
		if hosts := slices.DeleteFunc(electorate.HostIDs(), func(host core.HostID) bool { return !a.env.Manifest().Active(host) }); len(hosts) > 0 {
			a.askVoterOf(term, hosts[a.env.Rand.IntN(len(hosts))])
		}
	}
}

// askVoterOf asks a host what it knows of the terms. A voter that has left answers only for a term of its own.
func (a *authority) askVoterOf(term uint64, host core.HostID) {
	question := a.terms.news(CallAskTerms, 0)
	question.Slot.Term = term
	a.notify(host, question)
}

// answeredBy notes that a host has told this one what it knows of the terms.
func (d *driver) answeredBy(host core.HostID) {
	d.toldBy.Add(int(host))
	if len(d.asked) > 0 && d.asked[len(d.asked)-1] == host {
		d.asked = nil
	}
}
