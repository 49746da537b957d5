package suspect

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/siem"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/relay"
	"github.com/quarantine-mesh/qmesh/internal/protocol/pace"
)

const (
	// A mishap waits for ripeAfter, by when a host that had died has been reported. An outage that ended up to outageMargin before it explains it too.
	ripeAfter, outageMargin = 9 * time.Second, 10 * time.Second
	// Audits go unanswered for up to auditTakes before they count as refused. A link as slow as slowForAudits explains that.
	auditTakes, slowForAudits = time.Minute, 1500 * time.Millisecond
	// No more than maxLeads mishaps wait, and none for longer than leadLife.
	maxLeads, leadLife = 64, 40 * time.Second
	// Sightings that are closer than episodeGap are one episode, such as one stall.
	episodeGap = 20 * time.Second
	// A tick that comes stalledAfter the last shows that this host has stalled, which explains whatever seemed lost.
	stalledAfter = 1300 * time.Millisecond
)

// With no failed test, the likely relays of a lost reply are named if their chances add up to leastForReplies. A tree shows
// where it broke, and a lone path does not, so a lost packet needs one relay with leastForPackets.
// Below leastToRepeat, a far voter may just have been slower than the quorum.
const leastForReplies, leastForPackets, leastToRepeat = 0.3, 0.5, 0.6

// Up to fewTimeouts on a path that then answers may have been mere delays.
const fewTimeouts = 2

// Of more than fewAlike relays that are about as likely, only the first gets a sighting, which names the others.
const fewAlike = 4

// The weights of sightings, below surest. One that rests on losses alone has at most likelyWeight.
const likelyWeight, testedWeight = 50, 80

// Links is what a Lookout needs to know of troubles that are in the open.
type Links interface {
	// Trip returns the round trip to a neighbour by their last heartbeats, or 0.
	Trip(neighbour core.HostID) time.Duration
	// Lags reports whether the heartbeats of that link are LagsAfter late, either way.
	Lags(neighbour core.HostID) bool
	// Broken reports whether a host or a link of a path has been down or starting at or after a time of Loop.Now.
	Broken(path core.Path, since time.Duration) bool
	// SaysUncounted reports whether a host says that its ballots are not counted, and knows of nothing else that is wrong with it.
	SaysUncounted(host core.HostID) bool
}

// Lookout makes this host's own sightings. Only the loop may call it.
type Lookout struct {
	// Seen fires when a sighting has changed. It carries true for one that is new, or better founded than before.
	Seen core.Event[bool]

	env   *core.Env
	book  *Book
	relay *relay.Relay
	links Links

	leads   []*lead
	streaks map[core.HostID]*streak
	// tickedAt is the last tick, and strainedAt the last that found this host stalled or short of processor time.
	tickedAt, strainedAt time.Duration
	neighbours           map[core.HostID]*manners
	tester
	excuses
}

// lead is a mishap that has yet to be looked into, with any later ones of its kind and path.
type lead struct {
	core.Mishap
	at time.Duration
	// claimed says that only the far end's word makes it a loss, and answered that its path has worked since.
	claimed, answered bool
}

// streak is a suspicion of this host's that has not ended.
type streak struct {
	mishaps, failedTests episodes
	// retest is nil unless the host failed its last test.
	retest *retest
}

// NewLookout returns one that writes to a book. Its probes begin with the given bytes, and Receive must be given what follows those.
func NewLookout(env *core.Env, book *Book, relay *relay.Relay, links Links, prefix ...byte) *Lookout {
	return &Lookout{
		env: env, book: book, relay: relay, links: links, streaks: core.PerKey[*streak](env), neighbours: map[core.HostID]*manners{},
		tester: tester{prefix: prefix, cleared: map[hop]time.Duration{}, askers: pace.Allowances[core.Inlet]{}},
		excuses: excuses{
			own: map[excuse]time.Duration{}, others: map[excuse]time.Duration{}, toldAt: map[core.HostID]time.Duration{}, used: map[core.HostID]*episodes{},
		},
	}
}

// Start has it listen for mishaps.
func (l *Lookout) Start() {
	l.env.Mishaps.Watch(l.hear)
	l.env.LinkDown.Watch(func(host core.HostID) { l.noteOwn(host, linkReset) })
}

func (l *Lookout) hear(m core.Mishap) {
	switch m.Kind {
	case core.FalseShare:
		l.note(finding{host: m.Path[1], harm: FalseShares, count: m.Count, weight: surest})
		return
	case core.Answered:
		for _, d := range l.leads {
			d.answered = d.answered || d.Kind == core.LostPacket && slices.Equal(d.Path, m.Path)
		}
		return
	}
	at := slices.IndexFunc(l.leads, func(known *lead) bool { return known.Kind == m.Kind && slices.Equal(known.Path, m.Path) })
	switch {
	case at >= 0:
		known := l.leads[at]
		known.Count += m.Count
		for i, chance := range m.Chances {
			known.Chances[i] = max(known.Chances[i], chance)
		}
	case len(m.Path) < 3 && m.Kind != core.RefusedAudit: // It has no relay.
	case len(l.leads) < maxLeads/2, len(l.leads) < maxLeads && !isHint(m.Kind):
		m.Path = slices.Clone(m.Path)
		l.leads = append(l.leads, &lead{Mishap: m, at: l.env.Now()})
	}
}

// isHint reports whether a kind of mishap is only a reason for a test, since the far end may have had nothing to say.
func isHint(kind core.MishapKind) bool { return kind == core.SilentVoter || kind == core.Unanswered }

// Tick is to be called each second.
func (l *Lookout) Tick() {
	now := l.env.Now()
	l.forgetExcuses()
	l.past = slices.DeleteFunc(l.past, func(t *test) bool { return now-t.began > excusesKept })
	l.noteStrain()
	l.noteLinks()
	l.watchNeighbours(now - l.tickedAt)
	l.tickedAt = now
	l.stepTest()
	// Hints say least, so other leads get the tests first.
	l.leads = slices.DeleteFunc(l.leads, func(d *lead) bool { return !isHint(d.Kind) && l.follow(d) })
	l.retestOne()
	l.leads = slices.DeleteFunc(l.leads, func(d *lead) bool { return isHint(d.Kind) && l.follow(d) })
	l.endSuspicions()
}

// follow looks into a lead if it can, and reports whether it is done with.
func (l *Lookout) follow(d *lead) bool {
	now := l.env.Now()
	if d.Kind == core.SilentVoter && l.links.SaysUncounted(d.Path[len(d.Path)-1]) { // It may have no other way, and so never be heard again.
		d.Kind, d.claimed = core.LostReplies, true
	}
	switch {
	case now < d.at+ripeAfter:
		return false
	case !l.usable(d.Path, now):
	case d.Kind == core.RefusedAudit:
		since := d.at - auditTakes
		if l.strainedAt < since && l.usable(d.Path, since) && l.links.Trip(d.Path[1]) < slowForAudits && l.excusesOn(d.Path, since, anyCause) == nil {
			l.note(finding{host: d.Path[1], harm: RefusedAudits, count: d.Count, weight: likelyWeight})
		}
	case l.chargeToTested(d):
	case isHint(d.Kind) && d.at < outageMargin: // This host had just started, and so may all others have.
	case now > d.at+leadLife, l.wasCleared(d) && (l.likely(d) == nil || l.toldSince(d.Path, d.at)):
		l.weigh(d)
	default:
		return l.trace(d)
	}
	return true
}

// usable reports whether a path has had no outage since a time, and is still one of the mesh, with no quarantined host.
func (l *Lookout) usable(path core.Path, since time.Duration) bool {
	for at := 1; at < len(path); at++ {
		if !l.env.Manifest().Linked(path[at-1], path[at]) {
			return false
		}
	}
	return !slices.ContainsFunc(path, l.env.Standing.Quarantined) && !l.links.Broken(path, since)
}

// chargeToTested puts a lead down to a relay on its path that has failed its last test, if there is one.
func (l *Lookout) chargeToTested(d *lead) bool {
	for _, host := range d.Path[1 : len(d.Path)-1] {
		if s := l.streaks[host]; s != nil && s.retest != nil {
			l.note(finding{host: host, harm: harmOf(d.Kind), count: d.Count})
			return true
		}
	}
	return false
}

func harmOf(kind core.MishapKind) Harm {
	return [...]Harm{core.LostReplies: LostReplies, core.SilentVoter: LostReplies, core.Unanswered: LostPackets, core.LostPacket: LostPackets, core.LatePacket: LatePackets}[kind]
}

// likely returns the places of the relays that a lead points to, likeliest first. It is nil if they are too unlikely, or an outage or this host's own strain explains it.
func (l *Lookout) likely(d *lead) (places []int) {
	if since := d.at - outageMargin; isHint(d.Kind) || d.answered && d.Count <= fewTimeouts || l.strainedAt >= since || !l.usable(d.Path, since) {
		return nil
	}
	sum, most := 0.0, slices.Max(d.Chances)
	for at, chance := range d.Chances {
		if 2*chance > most {
			places, sum = append(places, at), sum+chance
		}
	}
	if sum < leastForReplies || d.Kind != core.LostReplies && most < leastForPackets {
		return nil
	}
	slices.SortStableFunc(places, func(a, b int) int { return cmp.Compare(d.Chances[b], d.Chances[a]) })
	return places
}

// weigh names the likely relays of a lead that no test has borne out. A relay may well pass tests, and drop only what matters.
func (l *Lookout) weigh(d *lead) {
	likely, asked, since := l.likely(d), l.toldSince(d.Path, d.at), d.at-outageMargin
	if !asked { // What they said earlier may still hold.
		since = d.at - excusesKept
	}
	if all := l.excusesOn(d.Path, since, anyCause); all != nil && likely != nil {
		l.chargeExcuses(d, all)
		return
	}
	var sum float64
	for _, at := range likely {
		sum += d.Chances[at]
	}
	for _, at := range likely {
		f := finding{host: d.Path[at], harm: harmOf(d.Kind), count: d.Count, weight: max(1, int(d.Chances[at]*likelyWeight)), slight: !asked || sum < leastToRepeat}
		if d.claimed {
			f.alike = append(f.alike, d.Path[len(d.Path)-1])
		}
		for _, other := range likely {
			if other != at {
				f.alike = append(f.alike, d.Path[other])
			}
		}
		if l.note(f); len(likely) > fewAlike {
			return
		}
	}
}

// finding is one addition to a sighting. With no weight it only adds to a count. One that is slight repeats no suspicion.
type finding struct {
	host          core.HostID
	harm          Harm
	count, weight int
	alike         []core.HostID
	slight        bool
}

func (l *Lookout) note(f finding) {
	self, now := l.env.Self, l.env.Now()
	s := l.book.find(self, f.host)
	was := s
	s.Counts[f.harm] = min(s.Counts[f.harm]+f.count, maxCount-1)
	if !s.firstHand(l.env.Manifest(), self) || l.env.Standing.Quarantined(f.host) {
		return
	}
	k := core.Entry(l.streaks, f.host)
	if !f.slight {
		k.mishaps.add(now)
	}
	if f.weight >= testedWeight {
		k.failedTests.add(now)
	}
	level := Once
	switch {
	case k.failedTests.count > 1 || f.weight == surest:
		level, s.Weight = Confirmed, surest
	case k.failedTests.count > 0 || k.mishaps.count > 1:
		level = Repeated
	}
	if f.weight >= min(was.Weight, testedWeight) {
		s.Alike = f.alike[:min(len(f.alike), maxAlike)]
	}
	s.Last = l.env.Wall().Truncate(time.Second)
	if s.First.IsZero() || s.First.After(s.Last) {
		s.First = s.Last
	}
	s.Level, s.Weight = max(s.Level, level), max(s.Weight, f.weight)
	l.book.write(self, s)
	if s.Level > was.Level {
		l.log(&s)
	}
	l.Seen.Fire(s.Level > was.Level || was.Counts[f.harm] == 0)
}

func (l *Lookout) endSuspicions() {
	for _, e := range slices.Clone(l.book.entriesOf(l.env.Self)) {
		if s := e.Sighting; s.Level != Ended && s.LevelAt(l.env.Wall()) == Ended {
			s.Level = Ended
			l.book.write(l.env.Self, s)
			delete(l.streaks, s.Host)
			l.log(&s)
		}
	}
}

func (l *Lookout) log(s *Sighting) {
	gravity, news := slog.LevelInfo, "this host suspects another, and has no proof"
	if s.Level == Ended {
		news = "this host has seen nothing more of a suspect"
	} else if s.Level > Once {
		gravity = slog.LevelWarn
	}
	l.env.Log.Log(context.Background(), gravity, news, siem.Suspicion.By(l.env.Manifest().Hosts[s.Host].Name), "suspicion", s.Level.String(), "saw", s.Words())
}
