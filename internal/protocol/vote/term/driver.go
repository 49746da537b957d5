package term

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
)

// driver collects what begins a new term: both quorums' readiness, the old one's stops, and then the new quorum's boundaries.
// The newest term's openers try in order, and after them its voters. Voters check every step for themselves.
type driver struct {
	timer, asker core.Timer
	step         *quorum.Shares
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
	probes []*quorum.Shares
}

type putOffCall struct {
	caller core.HostID
	kind   quorum.CallKind
	answer func()
}

// CaughtUp lets this host take its part, now that it has caught up.
func (p *Part) CaughtUp() {
	p.noteNewestAtStart()
	p.driver.lastAsked = p.env.Rand.IntN(manifest.MaxElectorate)
	for _, call := range p.driver.putOff {
		p.env.After(0, call.answer)
	}
	p.driver.putOff = nil
	p.driveSoon()
}

// TermsChanged acts on a new manifest.
func (p *Part) TermsChanged() {
	p.terms.findForced()
	p.history.TermsChanged()
	p.slots.Move()
	p.driveSoon()
	if newest, err := p.history.Newest(); err == nil {
		p.env.Work(core.Background, func() {
			newest.Seats.Warm()
			newest.Hosts.Warm()
		}, func() {})
	}
}

// placeOf returns a host's place in the queue of drivers, or -1.
func (p *Part) placeOf(host core.HostID) int {
	newest, err := p.history.Newest()
	if err != nil {
		return -1
	}
	drivers := slices.DeleteFunc(slices.Concat(newest.Openers, newest.HostIDs()), p.env.Standing.Quarantined)
	return slices.Index(drivers, host)
}

func (p *Part) driveSoon() {
	p.driveAfter(0, p.placeOf(p.env.Self))
	p.askForTerms()
}

// driveAfter ends any attempt, and begins the next once those ahead of a place have had their time.
func (p *Part) driveAfter(pause time.Duration, place int) {
	d := &p.driver
	d.step.Stop()
	d.stopProbes()
	if d.timer != nil {
		d.timer.Stop()
	}
	newest, err := p.history.Newest()
	if err == nil && place >= 0 && p.terms.Uncertified() && p.env.CatchUp.Complete() {
		d.timer = p.env.After(pause+time.Duration(place)*quorum.Pace(newest)/2, func() { p.drive(newest) })
	}
}

// giveUpAfter sets how much longer the present attempt may take.
func (p *Part) giveUpAfter(wait time.Duration, newest tally.Agreement) {
	p.driver.timer.Stop()
	p.driver.timer = p.env.After(wait, func() {
		// Only openers try again soon, or a mesh without a quorum would be full of attempts.
		pause := time.Duration(len(newest.Members)) * quorum.Pace(newest) / 2
		if slices.Contains(newest.Openers, p.env.Self) {
			pause = 0
		}
		p.driveAfter(pause, p.placeOf(p.env.Self))
	})
}

// drive makes one attempt. A term that is forced, or has begun without a certificate, needs no stop.
func (p *Part) drive(newest tally.Agreement) {
	t := p.terms
	p.giveUpAfter(2*quorum.Pace(newest), newest)
	if start, waits := p.forcedStart(); waits {
		if p.askPassedTerms(start.Term) {
			p.driveAfter(quorum.Pace(newest)/2, 0)
			return
		}
		p.certifyStart(newest, start, t.handovers())
		return
	}
	begun := t.starts.Last()
	if begun.Term > t.certified.Last().Term {
		p.certifyStart(newest, t.starts.Slot(), t.handovers())
		return
	}
	p.probe(newest, max(begun.Term, t.First()))
}

// probe collects the readiness that a term's stop needs. Voters that started after the next term was replaced give it no votes,
// so a term that works is stopped only for one that would vote, or for a queue that can be passed to its end.
func (p *Part) probe(newest tally.Agreement, term uint64) {
	ready, next := &tally.Readiness{Number: p.nextStop(newest)}, p.terms.Next(term)
	ask := func(kind quorum.CallKind, voters, successor uint64, done func(tally.Certificate)) {
		if electorate, err := tally.Of(p.env.Chain, tally.Slot{Authority: p.id, Term: voters, Number: ready.Number}); err == nil {
			call, digest := &quorum.Call{Kind: kind, Slot: electorate.Slot, Boundaries: p.terms.certified}, electorate.ReadyDigest(p.env.Chain, successor)
			p.driver.probes = append(p.driver.probes, p.desk.NewCaller(electorate, 2*quorum.Pace(newest)).Certify(call, digest, func(int, *quorum.Report) {}, done))
		}
	}
	note := func(in *tally.Certificate) func(tally.Certificate) {
		return func(signed tally.Certificate) {
			*in = signed
			if len(ready.Old.Members) > 0 && len(ready.Next.Members) > 0 {
				p.driver.stopProbes()
				p.certifyStop(newest, term, ready)
			}
		}
	}
	ask(quorum.CallMayStop, term, next, note(&ready.Old))
	var pass func(onward []uint64)
	pass = func(onward []uint64) {
		if len(onward) == 0 {
			ask(quorum.CallMayStart, next, next, note(&ready.Next))
		} else {
			ask(quorum.CallMayStart, onward[0], onward[0], func(tally.Certificate) { pass(onward[1:]) })
		}
	}
	onward := p.otherHostsAfter(next)
	if len(onward) > 0 {
		ask(quorum.CallMayVote, next, next, note(&ready.Next))
	}
	pass(onward)
}

// maxOnward is how many queued terms one attempt has the time to ask.
const maxOnward = 4

// otherHostsAfter returns the terms after one that do not have the hosts of the term before them: the first few, and the last.
func (p *Part) otherHostsAfter(term uint64) (later []uint64) {
	var last []core.HostID
	for first := term; term != 0; term = p.terms.Next(term) {
		if electorate, err := tally.Of(p.env.Chain, tally.Slot{Authority: p.id, Term: term}); err == nil {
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
		probe.Stop()
	}
	d.probes = nil
}

// nextStop returns the slot at which to stop a term. The margin lets both certificates be made before it begins, so that no slot is lost.
func (p *Part) nextStop(newest tally.Agreement) uint64 {
	return max(newest.SlotAt(p.env.Wall().Add(quorum.Pace(newest)/2))+1, p.terms.starts.Last().Start)
}

func (p *Part) certifyStop(newest tally.Agreement, term uint64, ready *tally.Readiness) {
	d, t := &p.driver, p.terms
	p.giveUpAfter(2*quorum.Pace(newest), newest)
	number := p.nextStop(newest)
	// Voters that an earlier attempt has stopped are lost to the old term from there on, so a later stop
	// would waste those slots. The others may have used them by now, so that stop gets one short try.
	successor := t.Next(term)
	stop := tally.Slot{Authority: p.id, Term: successor, Number: p.promises.stops[term]}
	if stop.Number < number && stop.Number >= max(p.terms.Present(), t.starts.Last().Start) && stop != d.retried {
		number, d.retried = stop.Number, stop
		d.timer.Stop()
		d.timer = p.env.After(quorum.Pace(newest)/2, func() { p.driveAfter(0, 0) })
	}
	old, err := tally.Of(p.env.Chain, tally.Slot{Authority: p.id, Term: term, Number: number})
	if err != nil {
		return
	}
	call := &quorum.Call{Kind: quorum.CallStop, Slot: old.Slot, Boundaries: t.certified, Ready: ready}
	d.step = p.desk.NewCaller(old, 2*quorum.Pace(newest)).Certify(call, old.StopDigest(p.env.Chain, successor), func(int, *quorum.Report) {}, func(stopped tally.Certificate) {
		p.certifyStart(newest, tally.Slot{Authority: p.id, Term: successor, Number: number}, []*tally.Handover{{Slot: old.Slot, Successor: successor, Stopped: stopped}})
	})
}

func (p *Part) certifyStart(newest tally.Agreement, start tally.Slot, handovers []*tally.Handover) {
	call := &quorum.Call{Kind: quorum.CallStart, Slot: start, Boundaries: p.terms.certified, Handovers: handovers}
	b, err := call.Starts(p.env.Chain)
	if err != nil {
		return
	}
	electorate, err := tally.Of(p.env.Chain, b.Slot())
	if err != nil {
		return
	}
	calls := p.desk.NewCaller(electorate, 2*quorum.Pace(electorate))
	// A voter that has just restarted refuses this start, and will sign the next slot's.
	refused := func(int, *quorum.Report) {
		if p.driver.retried != start {
			p.driver.retried = start
			p.giveUpAfter(quorum.Pace(newest), newest)
		}
	}
	p.driver.step = calls.Certify(call, electorate.BoundariesDigest(b), refused, func(signed tally.Certificate) {
		b.Signed = signed
		listeners := p.terms.Concerned(call.Boundaries.Last().Term)
		p.terms.keep(b)
		calls.Announce(p.terms.News(quorum.CallTerms, b.Last().Start), listeners...)
		// More terms may be waiting, and those ahead in the queue have shown that they are not at work.
		p.driveAfter(0, 0)
	})
	p.driver.step.PreferTrusted(quorum.Pace(electorate) / 4)
}

// askForTerms asks one of the newest term's voters after another, until this host has that term's certificate.
func (p *Part) askForTerms() {
	p.voteOn()
	newest, err := p.history.Newest()
	if err != nil || p.driver.asker != nil || !p.terms.waits() {
		return
	}
	p.driver.asker = p.env.After(quorum.Pace(newest)/2, func() {
		p.driver.asker = nil
		unanswered := p.driver.asked
		p.driver.asked = nil
		if p.terms.Uncertified() {
			if unanswered != nil {
				p.env.Routes.Lost(unanswered) // A relay may be dropping the questions.
			}
			p.driver.lastAsked++
			p.driver.asked = p.desk.Notify(newest.Members[p.driver.lastAsked%len(newest.Members)].Host, p.terms.News(quorum.CallAskTerms, 0))
			p.askBetween()
		}
		p.askForTerms()
	})
}

// askBetween asks a voter of one of the terms between the last that is known to have begun and the newest, from the latest down.
// One of those may be in force, and the newest voters need never have heard of it.
func (p *Part) askBetween() {
	d, known := &p.driver, max(p.terms.First(), p.terms.certified.Last().Term)
	between := slices.DeleteFunc(slices.Clone(p.env.Chain.Terms(p.id)), func(term uint64) bool { return term <= known || term >= p.terms.Spec().Term })
	if len(between) == 0 {
		return
	}
	term := between[len(between)-1]
	if d.questions++; d.questions%2 == 0 { // The latest is the likeliest, so it gets every other question.
		term = between[len(between)-1-d.questions/2%len(between)]
	}
	if electorate, err := tally.Of(p.env.Chain, tally.Slot{Authority: p.id, Term: term}); err == nil {
		if hosts := slices.DeleteFunc(electorate.HostIDs(), func(host core.HostID) bool { return !p.env.Manifest().Active(host) }); len(hosts) > 0 {
			p.askVoterOf(term, hosts[p.env.Rand.IntN(len(hosts))])
		}
	}
}

// askVoterOf asks a host what it knows of the terms. A voter that has left answers only for a term of its own.
func (p *Part) askVoterOf(term uint64, host core.HostID) {
	question := p.terms.News(quorum.CallAskTerms, 0)
	question.Slot.Term = term
	p.desk.Notify(host, question)
}

// AnsweredBy notes that a host has told this one what it knows of the terms.
func (p *Part) AnsweredBy(host core.HostID) {
	d := &p.driver
	d.toldBy.Add(int(host))
	if len(d.asked) > 0 && d.asked[len(d.asked)-1] == host {
		d.asked = nil
	}
}
