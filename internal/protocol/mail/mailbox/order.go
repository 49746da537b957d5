package mailbox

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
)

// place says which life of a sender's host took a run: the host's key, and the number of the incarnation.
// A host sends a pair's runs in the order in which it took them. So only a restored disk can send a run after
// one of a later life.
type place struct {
	key  keys.Public
	life uint64
}

// order keeps a pair's sessions in order. Within a session the numbers do that.
type order struct {
	// newest is the latest place of any run, which was in the stream first.
	newest place
	first  *inStream
	// runnerUp is the latest life of any other stream, which was second.
	runnerUp uint64
	second   *inStream
	// serial is the highest that a run of the newest life has had at its sender's host. It is not kept across a restart.
	serial uint64
}

// overtaken reports whether a run comes too late, because one of another session that its host took later has come before it.
// Within one life that happens to a run that had expired, if its host then restarts with its clock set back.
// A life beyond the present one of the sender's host was not its own: a cursor has kept it from an earlier key.
func (o *order) overtaken(s *inStream, at place, serial, present uint64) bool {
	if o.newest.life > present {
		*o = order{}
	}
	if at.key != o.newest.key {
		return false
	}
	if at.life == o.newest.life && serial < o.serial {
		return true
	}
	if s == o.first {
		return at.life < o.runnerUp
	}
	return at.life < o.newest.life
}

// note takes a run's place. Lives under different keys cannot be compared, so a new key starts afresh.
func (o *order) note(s *inStream, at place) {
	before, serial := o.newest, o.serial
	switch {
	case at.key != o.newest.key:
		*o = order{newest: at, first: s}
	case s == o.first:
		o.newest.life = max(o.newest.life, at.life)
	case at.life >= o.newest.life:
		*o = order{newest: at, first: s, runnerUp: o.newest.life, second: o.first}
	case at.life > o.runnerUp:
		o.runnerUp, o.second = at.life, s
	}
	o.serial = 0
	if o.newest == before {
		o.serial = serial
	}
}

// restsOn reports whether the order is rebuilt from s after a restart.
func (o *order) restsOn(s *inStream) bool { return s == o.first || s == o.second }

// learnPlace takes from an agent's cursor what this host's disk has forgotten, and drops the runs that it shows to be too late.
func (m *Mailbox) learnPlace(s *inStream, at place) {
	s.passed = at
	s.lane.order.note(s, at)
	m.saveIn(s)
	if s.lane.held.runs == 0 {
		return
	}
	for _, other := range s.lane.streams {
		other.runs = slices.DeleteFunc(other.runs, func(r *inRun) bool {
			if other == s || r.handed || r.life >= at.life {
				return false
			}
			m.releaseIn(r)
			m.drop(other, r.last())
			return true
		})
	}
}
