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
// short of time takes soundings: it calls a few voters down the plain tree. If they answer, it forgets the attack. See journal/soundings.md.

const (
	// A sounding asks so many voters, and one part in soundingSlack of them may be silent.
	sounded, soundingSlack = 20, 16
	// Only the last maxUnanswered can bring an all-clear.
	maxUnanswered = 3
	// A relay may pass soundings and drop votes. So while attacks keep coming back, the pause after each all-clear doubles.
	firstSoundingPause, lastSoundingPause = 2 * time.Second, 64 * time.Second
)

// soundings is what an opener knows of its plain tree.
type soundings struct {
	// treeFailed says that a round's tree has brought no quorum since the last all-clear.
	treeFailed bool
	// unanswered holds the last few since then, oldest first.
	unanswered []*sounding
	// The series that began before clearAt teach nothing. The next sounding may be taken at soundAt.
	clearAt, soundAt time.Duration
	// The last all-clear that ended an attack came at endedAt, and had this pause.
	endedAt, soundingPause time.Duration
}

type sounding struct {
	electorate *electorate
	tag        Tag
	// It brings an all-clear once only slack voters are silent.
	silent wire.Bits
	slack  int
	ended  func()
}

// Sound takes a sounding, if this host has cause to doubt the plain tree, and has taken none within gap. It calls ended if that shows an attack to have ended.
func (g *Gatherer) Sound(id manifest.AuthorityID, voters []core.HostID, gap time.Duration, ended func()) {
	env, e, atlas := g.env, g.electorate(id), g.atlases.Current()
	if env.Now() < e.soundAt || !e.treeFailed && env.Now() >= e.attackedUntil || !atlas.Has(int(env.Self)) {
		return
	}
	e.soundAt = env.Now() + gap
	voters = slices.DeleteFunc(slices.Clone(voters), func(v core.HostID) bool {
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
		delete(g.soundings, e.unanswered[0].tag)
		e.unanswered = slices.Delete(e.unanswered, 0, 1)
	}
	s := &sounding{e, m.Tag(), asked, len(voters) / soundingSlack, ended}
	g.soundings[s.tag], e.unanswered = s, append(e.unanswered, s)
}

// takeSounding counts an answer that has come by a route.
func (g *Gatherer) takeSounding(voter core.HostID, tag Tag) {
	if s := g.soundings[tag]; s != nil {
		if s.silent.Remove(int(voter)); s.silent.Count() <= s.slack {
			g.allClear(s)
		}
	}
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
	if !attacked {
		return
	}
	if now > e.endedAt+e.soundingPause+attackMemory {
		e.soundingPause = 0
	}
	e.soundingPause = min(max(2*e.soundingPause, firstSoundingPause), lastSoundingPause)
	e.endedAt, e.soundAt = now, now+e.soundingPause
	s.ended()
}
