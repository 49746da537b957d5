package gather

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/route"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/scope"
)

// Floods and detours may cost more than slow hosts can carry, and no round by them shows that the attack has ended. So an opener that is
// short of time takes soundings: it calls a few voters down the plain tree. If they answer, it forgets the attack.
// In a swamped mesh the replies of the next rounds are then only late, and floods for those would swamp it again. See journal/soundings.md.

const (
	// A sounding asks so many voters, and one part in soundingSlack of them may be silent.
	sounded, soundingSlack = 20, 16
	// Its answers are prompt within one part in promptPart of the deadline.
	promptPart = 5
	// Only the last maxUnanswered can bring an all-clear.
	maxUnanswered = 3
	// After an all-clear in a swamped mesh, nothing is flooded for hushDeadlines.
	hushDeadlines = 4
	// A relay may pass soundings and drop votes. So while trouble keeps coming back, the pause after each all-clear doubles.
	firstSoundingPause, lastSoundingPause = 2 * time.Second, 64 * time.Second
)

// soundings is what an opener knows of its plain tree.
type soundings struct {
	// treeFailed says that a round's tree has brought no quorum since the last all-clear.
	treeFailed bool
	// unanswered holds the last few since then, oldest first.
	unanswered []*sounding
	// The series that began before clearAt teach nothing. No floods are ordered before hushUntil.
	clearAt, hushUntil time.Duration
	// The next sounding may be taken at soundAt. The last pause began at pausedAt.
	soundAt, pausedAt, soundingPause time.Duration
}

// Sounding is what an opener asks of the plain tree.
type Sounding struct {
	Authority manifest.AuthorityID
	Voters    []core.HostID
	// Deadline is that of the authority's rounds.
	Deadline time.Duration
	// Swamped says that this host is short of time, and that the mesh's rounds are being lost.
	Swamped bool
	// Ended is called if the answers show that an attack has ended.
	Ended func()
}

type sounding struct {
	Sounding
	electorate *electorate
	tag        Tag
	sentAt     time.Duration
	// It brings an all-clear once only slack voters are silent.
	silent wire.Bits
	slack  int
}

// Sound takes a sounding, if this host has cause to doubt the plain tree. It takes two in a deadline at most.
func (g *Gatherer) Sound(request Sounding) {
	id := request.Authority
	env, e, atlas := g.env, g.electorate(id), g.atlases.Current()
	if env.Now() < e.soundAt || !e.treeFailed && env.Now() >= e.attackedUntil || !atlas.Has(int(env.Self)) {
		return
	}
	e.soundAt = env.Now() + request.Deadline/2
	voters := slices.DeleteFunc(slices.Clone(request.Voters), func(v core.HostID) bool {
		return v == env.Self || !atlas.Manifest.Active(v) || atlas.Convicted(int(v)) || env.Outages.CutOff(v)
	})
	env.Rand.Shuffle(len(voters), func(i, j int) { voters[i], voters[j] = voters[j], voters[i] })
	voters = voters[:min(len(voters), sounded)]
	asked := route.SetOf(voters)
	plain := g.trees.Plain(id, voters, asked)
	if plain == nil {
		return
	}
	g.lastNumber++
	m := CallMessage{Incarnation: env.Incarnation, Number: g.lastNumber, Authority: id, Audience: asked, Sounding: true}
	course := g.courseFrom(scope.Reach{Authority: id}, asked)
	course.Tree, course.Beside = plain.Code, block.Never
	if !env.Net.Cast(course, core.PortGather, core.ClassRound, m.Encode()) {
		return
	}
	if len(e.unanswered) == maxUnanswered {
		g.dropSounding(e.unanswered[0])
	}
	s := &sounding{request, e, m.Tag(), env.Now(), asked, len(voters) / soundingSlack}
	g.soundings[s.tag], e.unanswered = s, append(e.unanswered, s)
	env.After(attackMemory, func() { g.dropSounding(s) })
}

// takeSounding counts an answer that has come by a route.
func (g *Gatherer) takeSounding(voter core.HostID, tag Tag) {
	s := g.soundings[tag]
	if s == nil {
		return
	}
	age := g.env.Now() - s.sentAt
	switch s.silent.Remove(int(voter)); {
	case s.silent.Count() > s.slack:
	case s == s.electorate.unanswered[0] && age > s.Deadline/promptPart: // No loss has ended, and a relay may be holding replies back.
		g.dropSounding(s)
	case age <= s.Deadline+2*g.env.Overload():
		g.allClear(s)
	}
}

func (g *Gatherer) dropSounding(s *sounding) {
	delete(g.soundings, s.tag)
	s.electorate.unanswered = slices.DeleteFunc(s.electorate.unanswered, func(other *sounding) bool { return other == s })
}

// allClear forgets all that keeps an opener from the plain tree. A sounding that this one has overtaken was lost, and not just late.
func (g *Gatherer) allClear(s *sounding) {
	e, now := s.electorate, g.env.Now()
	attacked := s != e.unanswered[0] || now < e.attackedUntil
	g.env.Log.Debug("the plain tree is clear", "authority", e.authority, "attacked", attacked)
	for _, other := range e.unanswered {
		delete(g.soundings, other.tag)
	}
	g.trees.Forget()
	e.flooding, e.othersFlood, e.missed, e.futility, e.loan.code = false, false, nil, futility{}, nil
	e.treeFailed, e.unanswered, e.attackedUntil, e.clearAt = false, nil, 0, now
	if !attacked && !s.Swamped {
		return
	}
	if now > e.pausedAt+e.soundingPause+attackMemory {
		e.soundingPause = 0
	}
	e.soundingPause = min(max(2*e.soundingPause, firstSoundingPause), lastSoundingPause)
	e.pausedAt, e.soundAt = now, now+e.soundingPause
	if s.Swamped {
		e.hushUntil = now + min(hushDeadlines*s.Deadline, lastSoundingPause/8)
	}
	if attacked {
		s.Ended()
	}
}

// hushed reports whether a series keeps to its tree, whatever that fails to bring.
func (s *Series) hushed() bool { return s.tree != nil && s.g.env.Now() < s.electorate.hushUntil }
