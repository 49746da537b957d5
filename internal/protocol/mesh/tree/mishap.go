package tree

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/route"
)

// A voter that is heard later than silenceKept may have been down meanwhile.
const silenceKept = 10 * time.Second

// silence is a voter's last, until it is heard again.
type silence struct {
	core.Mishap
	at time.Duration
}

// heardAgain ends a voter's silence. If that took another path, the first one has lost the reply: no flood need have been asked for it.
func (p *Planner) heardAgain(t *Tree, voter int) {
	s, ok := p.silences[voter]
	if !ok {
		return
	}
	delete(p.silences, voter)
	if p.env.Now() < s.at+silenceKept && !slices.Equal(s.Path, route.Hosts(t.Path(voter))) {
		s.Kind = core.LostReplies
		p.env.Mishaps.Fire(s.Mishap)
	}
}

// tell makes one mishap of each branch that has lost replies. Its path ends at the first voter whose reply did not come.
func (p *Planner) tell(t *Tree, fate func(host int) route.Fate) {
	type branch struct{ top, lost int }
	var branches []*branch
	within := map[int]*branch{}
	for _, v := range t.Order[1:] {
		b, own := within[t.Parent[v]], fate(v)
		if own == route.Arrived {
			p.heardAgain(t, v)
		}
		if b == nil && (own == route.Lost || own == route.Silent) {
			b = &branch{top: v}
			branches = append(branches, b)
		}
		if b != nil {
			within[v] = b
		}
		if own == route.Lost {
			b.lost++
		}
	}
	for _, b := range branches {
		m := p.doubts.Mishap(core.LostReplies, route.Hosts(t.Path(b.top)), max(1, b.lost))
		if b.lost == 0 {
			m.Kind = core.SilentVoter
			p.silences[b.top] = silence{m, p.env.Now()}
		}
		p.env.Mishaps.Fire(m)
	}
}
