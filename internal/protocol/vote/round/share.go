package round

import (
	"math"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	pacing "github.com/quarantine-mesh/qmesh/internal/protocol/pace"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
)

// Closing a slot costs each link and processor a little more than its round did, and a mesh is planned for its rounds alone. Closers that
// took more than a share would make the present rounds fail, and each of those would add to the backlog. This file holds all of that share.
//
//  1. A backlog has one slot in one turn of four, or more if the period is short, which keeps up even if every round fails. Any link that carries the rounds' floods has room for that.
//  2. After a round that was saved only slowly, it has a quarter of those turns. Its closers flood nothing for the rounds' troubles, and nobody fetches its slots meanwhile.
//  3. It goes faster only where links are known to have room: all are declared wide enough for that, or closers' steps are too quick for any queue.
//     It then takes a quarter of the thinnest declared link at most. That ends when a round is slow beside it, since a declared rate may be wrong.
//  4. A host that is short of processor time leaves its own rounds out until the backlog has gone. So there a few authorities' backlogs have every turn.

const (
	// closingShare is the most slots that are closed at once among all of a host's authorities. Each has from 1 to maxClosing of them.
	closingShare, maxClosing = 16, 4
	// Up to fewOverdue slots are no backlog. They are closed in any turn: the newest at once, and others one after another, unless many authorities have some.
	fewOverdue = 4
	// A backlog has one turn in backlogTurns. The rounds of many authorities share their floods, so if over manyBehind have one, each gets a third as many.
	backlogTurns, manyBehind = 4, 8
	// A step is quick if it takes under one part in quickPart of a pace.
	quickPart = 30
	// A closing whose replies are all flooded puts about closingBytes on each link, and memberBytes more for each voting host.
	closingBytes, memberBytes = 8 << 10, 512
	// linkPart is the part of a declared rate that all backlogs may take between them.
	linkPart = 4
	// doubtPeriods is for how long links count as full once closers may have slowed a round.
	doubtPeriods = 64
)

// share is what an authority's last rounds and closings have shown this host of the room on the links.
type share struct {
	// The last closing was quick until quickUntil. The last round was slow or missed until missedUntil, and was saved slowly until slowUntil.
	quickUntil, missedUntil, slowUntil time.Duration
	// quick counts the quick closings in a row, and so many may run at once. On a thin link one may be quick, and two together are not.
	quick int
	// Until doubtedUntil the declared rates do not count, since a round has been slow while a backlog went by them.
	doubtedUntil time.Duration
	// heardAt is when a closer last got a step further, and step is how long the last one took that could be timed.
	heardAt, step time.Duration
	// backlogUntil is 0 once no slot is overdue. A few that never close are no backlog for ever.
	backlogUntil time.Duration
	// spent is the last turn in which this host took up a slot, or told its closer of one.
	spent uint64
	// thinnest pays for each closing with the time of the thinnest declared link.
	thinnest, fetches pacing.Allowance
}

// declared is what a manifest says of its links.
type declared struct {
	manifest *manifest.Manifest
	// leastRate is in bits a second, or 0. whole says that every link has a rate.
	leastRate int64
	whole     bool
}

func (s *Service) links() declared {
	if m := s.env.Manifest(); s.declared.manifest != m {
		d := declared{manifest: m, whole: true}
		for _, link := range m.Links {
			if rate := m.Lines[link].Rate; rate == 0 {
				d.whole = false
			} else if d.leastRate == 0 || rate < d.leastRate {
				d.leastRate = rate
			}
		}
		s.declared = d
	}
	return s.declared
}

func (s *Service) mostAtOnce() int { return min(max(closingShare/len(s.authorities), 1), maxClosing) }

// inShare reports whether a slot may be taken up in a turn, if so many others come before it.
func (sl *slot) inShare(turn uint64, ahead int) bool {
	a, overdue, atWork := sl.auth, 0, ahead
	for _, other := range a.slots {
		if !other.closing.left || a.env.Wall().Before(other.Start()) {
			continue
		}
		if other.Slot.Term == a.terms.InForce() { // Those that a lost electorate has left stay for good.
			overdue++
		}
		if other.attended() || other.closer.justBegan() {
			atWork++
		}
	}
	if overdue > fewOverdue {
		a.share.backlogUntil = a.env.Now() + doubtPeriods*sl.Period
	}
	switch {
	case atWork >= a.mostAtOnce():
		return false
	case !sl.inBacklog() && ahead == 0 && (atWork == 0 && a.authoritiesBehind() <= fewOverdue || sl.Slot.Number+fewOverdue > a.currentSlot()), a.linksHaveRoom(atWork):
		return true
	}
	return ahead == 0 && sl.isBacklogs(turn) && (turn > a.share.spent || !sl.turnIsNear(a.share.spent))
}

// linksSeemWide is true also where slots come as often as turns. Links that carry so many rounds at once have room for a few closings.
func (a *authority) linksSeemWide() bool {
	s, now := &a.share, a.env.Now()
	declaredWide := a.links().whole && a.linkTime() < backlogTurns*a.pace()/turnsPerPace
	return now < s.quickUntil || a.hasShortPeriod() || declaredWide && now >= max(s.missedUntil, s.doubtedUntil)
}

func (a *authority) hasShortPeriod() bool { return backlogTurns*a.spec().Period <= a.pace() }

// linksHaveRoom reports whether one more slot may be closed beside so many, whatever the turn.
func (a *authority) linksHaveRoom(atWork int) bool {
	return a.hasShortPeriod() || a.linksSeemWide() && (atWork < a.share.quick || a.links().whole) &&
		a.share.thinnest.Debt(a.env.Now())+time.Duration(atWork)*a.linkTime() < a.pace()/turnsPerPace
}

// linkTime returns how long the authority's share of the thinnest declared link takes to carry one closing.
func (a *authority) linkTime() time.Duration {
	rate := a.links().leastRate
	if rate == 0 {
		return 0
	}
	bits := 8 * (closingBytes + memberBytes*min(len(a.spec().Voters), len(a.env.Manifest().Hosts)))
	return time.Duration(float64(time.Second) * float64(bits*linkPart*max(a.authoritiesBehind(), 1)) / float64(rate))
}

func (a *authority) pace() time.Duration { return quorum.PaceFor(a.spec().Deadline) }

// isBacklogs reports whether a turn is one of a backlog's.
// Steps of an irrational length spread them evenly, in time, over the authorities and over the closers of any electorate.
func (sl *slot) isBacklogs(turn uint64) bool {
	const rootTwo = 0x6a09e667f3bcc909 // Its fraction, in 64 bits.
	return (turn+uint64(sl.auth.id))*rootTwo < math.MaxUint64/sl.turnsApart()
}

// turnsApart returns how many turns there are to each of a backlog's. They are fewer where slots come more often
// than the pace, and more where rounds are so slow that links may be thinner than it suggests.
func (sl *slot) turnsApart() uint64 {
	pace := quorum.Pace(sl.Agreement)
	turns := uint64(max(1, backlogTurns*min(sl.Period, max(sl.Deadline, pace))/pace))
	switch {
	case sl.auth.authoritiesBehind() > manyBehind:
		turns *= 3
	case sl.env.ShortOfCPU():
		return 1
	}
	if sl.env.Now() < sl.auth.share.slowUntil {
		turns *= 4
	}
	return turns
}

// inBacklog holds for a backlog's last few slots too. They cost as much as the others.
// A host that was cut off from the opener learns of them one by one, so beside slow rounds it takes any old one for a backlog's.
func (sl *slot) inBacklog() bool {
	s, now := &sl.auth.share, sl.env.Now()
	unseen := sl.voting.followed == nil && sl.Slot.Number+fewOverdue <= sl.auth.currentSlot()
	return now < s.backlogUntil || unseen && now < s.slowUntil+sl.Period || sl.auth.due(sl.Slot.Term) > fewOverdue
}

// rationed reports whether the slot is part of a backlog that keeps to its turns.
func (sl *slot) rationed() bool {
	return sl.inBacklog() && !sl.auth.linksSeemWide()
}

// closersAreAtIt reports whether a backlog's turns are being used, so that its closers need no telling. Slow rounds explain a pause.
func (sl *slot) closersAreAtIt() bool {
	heardAt := sl.auth.share.heardAt
	return heardAt > 0 && sl.rationed() && sl.env.Now() < max(heardAt, sl.auth.share.slowUntil)+time.Duration(2*sl.turnsApart())*turnLength(sl.Agreement)
}

// patience returns how long a closer's step waits before it has replies flooded. No deadline presses it, and floods would take the rounds' room.
func (sl *slot) patience() time.Duration {
	switch {
	case sl.rationed() || sl.env.ShortOfCPU():
		return min(sl.Deadline, 2*quorum.Pace(sl.Agreement))
	case sl.auth.manyAreBehind():
		return turnLength(sl.Agreement)
	}
	return 0
}

// tire ends the lists of a patient closer, which may be nil, soon after its first. Later turns have their own, and all those of a split's last seconds would flood together when it heals.
func (c *closer) tire() {
	if c == nil || c.step == nil {
		return
	}
	if patience := c.sl.patience(); patience > 0 && c.sl.env.Now() > c.calledAt+patience+2*turnLength(c.sl.Agreement) {
		c.step.Relax()
	}
}

// lag returns how late this host expects each hop of a closer's step to be, for lack of processor time or of room on the links.
// Closers that took slowness for silence would add rivals. A liar can stretch its steps, but only to half a deadline.
func (sl *slot) lag() time.Duration {
	s := &sl.auth.share
	if sl.env.Now() > s.heardAt+2*sl.Deadline {
		return sl.env.Overload()
	}
	return max(sl.env.Overload(), (min(s.step, sl.Deadline/2)-quorum.Pace(sl.Agreement)/4)/3)
}

// mayFetch spaces the questions to peers about a backlog's slots, for as long as they bring nothing. They wait for slow rounds.
func (a *authority) mayFetch() bool {
	return (a.env.Now() >= a.share.missedUntil || a.linksSeemWide()) && a.share.fetches.Take(a.env.Now(), fetchAfter, 2*maxClosing)
}

// noteSlow is for a round that has taken over half its time, or missed.
func (sl *slot) noteSlow() {
	a := sl.auth
	if a.linksSeemWide() && a.due(sl.Slot.Term) > fewOverdue {
		a.share.doubtedUntil = sl.env.Now() + doubtPeriods*sl.Period
	}
	a.share.missedUntil = sl.env.Now() + sl.Period + sl.Deadline/2
}

// noteOutcome times what has brought a slot its outcome. Every voter does so, and so the next closer knows.
func (sl *slot) noteOutcome(record *tally.Record) {
	s, at, now, pace := &sl.auth.share, &sl.closing.attendance, sl.env.Now(), quorum.Pace(sl.Agreement)
	switch {
	case record.View == 0:
		if took := sl.env.Wall().Sub(record.Motion.Opened); took > sl.Deadline/2 && took < 2*sl.Deadline {
			s.slowUntil = now + sl.Period
			sl.noteSlow()
		}
	case at.lastStep == 0: // This host had only missed the outcome, and may have missed more.
		s.fetches = 0
	default:
		s.thinnest.Spend(now, min(sl.auth.linkTime(), max(pace-s.thinnest.Debt(now), 0)))
		if now >= s.quickUntil {
			s.quick = 0
		}
		if at.lastStep < pace/quickPart && now-at.reached < 3*pace/quickPart {
			s.quick, s.quickUntil = min(s.quick+1, maxClosing), now+pace
		} else if s.quick < maxClosing || at.lastStep > 3*pace/quickPart { // A closer's allowance for floods holds some steps up a little.
			s.quickUntil = 0
		}
	}
}
