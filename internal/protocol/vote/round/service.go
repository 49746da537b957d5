// Package round runs one agreement for each authority and slot: the opener's four
// steps, the view change that closes a slot after its deadline, and recovery after a
// restart. Package history keeps the outcomes. docs/rounds.md
// describes the protocol, and package tally holds what is signed.
package round

import (
	"maps"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	pacing "github.com/quarantine-mesh/qmesh/internal/protocol/pace"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/gather"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/history"
)

// Service is a host's part in all rounds. Only the loop may call it.
type Service struct {
	*history.History
	// Motions fires when agents on this host may vote. Results fires for each result
	// that this host learns, old ones that are copied back to it included.
	Motions core.Event[Open]
	Results core.Event[Result]

	env      *core.Env
	gatherer *gather.Gatherer
	lease    lease
	learner  learner
	// spoilers holds, by term, the members that have sent this host a false share.
	spoilers    map[tally.Slot]wire.Bits
	authorities map[manifest.AuthorityID]*authority
	allowances  map[inlet]pacing.Allowance
	strain      strain
}

// New returns the service of env's host.
func New(env *core.Env, gatherer *gather.Gatherer) *Service {
	s := &Service{
		env: env, gatherer: gatherer, spoilers: map[tally.Slot]wire.Bits{}, authorities: map[manifest.AuthorityID]*authority{},
		allowances: map[inlet]pacing.Allowance{}, learner: learner{sources: map[source]standing{}},
	}
	s.History = history.New(env, s.leased)
	gatherer.Handle(s.onCall)
	env.Ports[core.PortRound] = s.onNudge
	s.watchTurns()
	env.Started.Watch(s.start)
	env.ManifestChanged.Watch(s.join)
	env.CatchUp.Done.Watch(func() { s.each((*authority).caughtUp) })
	env.StandingChanged.Watch(func() { s.each((*authority).reconsider) })
	return s
}

func (s *Service) start() {
	s.lease.load(s.env)
	s.join()
}

// join takes up each authority for which this host votes or opens, in any term that has not handed over.
func (s *Service) join() {
	for i := range s.env.Manifest().Authorities {
		id := manifest.AuthorityID(i)
		if s.authorities[id] == nil && s.serves(id) {
			s.authorities[id] = newAuthority(s, id)
			s.authorities[id].start()
		}
	}
	s.each((*authority).termsChanged)
}

// called returns the authority that a call is for, or nil. A host that has left an electorate takes the
// authority up again when its old term calls: the others may need it to close a slot, or to repeat a lost stop.
func (s *Service) called(slot tally.Slot) *authority {
	id := slot.Authority
	if s.authorities[id] == nil && s.env.CatchUp.Complete() {
		if old, err := tally.Of(s.env.Chain, slot); err == nil && old.Manifest.VotesIn(s.env.Self, id) {
			s.authorities[id] = newAuthority(s, id)
			s.authorities[id].start()
		}
	}
	return s.authorities[id]
}

func (s *Service) serves(id manifest.AuthorityID) bool {
	for number := s.env.Manifest().Number; number > 0; number-- {
		m, _ := s.env.Chain.At(number)
		if int(id) >= len(m.Authorities) {
			return false
		}
		a := &m.Authorities[id]
		if !a.Retired && (slices.Contains(a.Openers, s.env.Self) || m.VotesIn(s.env.Self, id)) {
			return true
		}
		if s.env.Disk.Get(handoverTable, numberKey(id, a.Term)) != nil && s.hasNoPending(id) {
			return false
		}
		number = a.Term
	}
	return false
}

func (s *Service) each(f func(*authority)) {
	for _, id := range slices.Sorted(maps.Keys(s.authorities)) {
		f(s.authorities[id])
	}
}

// request is a call as it reached this host, and the way to reply to it.
type request = *gather.Incoming

// onCall acts on a call from an opener or a closer.
func (s *Service) onCall(req request) {
	c, err := DecodeCall(req.Payload)
	if err != nil {
		return
	}
	a := s.called(c.Slot)
	if a == nil || !a.takeHandover(c.Handover) {
		return
	}
	switch c.Kind {
	case CallStop:
		a.onStop(req, c)
	case CallOutcome:
		a.offerFrom(source{req.Caller, true}, c.Record())
	case CallHandover:
	default:
		a.onSlotCall(req, c)
	}
}

// check runs a verification beside the loop.
func (s *Service) check(urgency core.Urgency, verify func(*manifest.Chain) error, done func(error)) {
	chain := s.env.Chain
	var err error
	s.env.Work(urgency, func() { err = verify(chain) }, func() { done(err) })
}

// compare reports the proof that two statements make, if they conflict.
func (s *Service) compare(a, b *core.Statement) { s.env.Presence.Compare(a, b) }

// signer returns a way to sign as this incarnation that may be used beside the loop.
func (s *Service) signer() tally.Sign {
	env := core.Env{Self: s.env.Self, Incarnation: s.env.Incarnation, Signer: s.env.Signer, Chain: s.env.Chain}
	return env.Sign
}

func (s *Service) hostName(id core.HostID) string { return s.env.Manifest().Hosts[id].Name }
