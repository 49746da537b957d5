// Package intake holds a host's proposals until they can open, in the order in which their agents want them saved.
//
//  1. Urgent proposals go first, and each kind in the order of arrival. One that names its slot waits for no other, and those that wait for named slots are in the order of those.
//  2. An id keeps its place until it is saved, so a retry goes ahead of its agent's later proposals.
//  3. It is refused for good once one of those has had a round, however that got ahead, since the last order saved is the one in force.
//  4. Other hosts keep copies of the places, for a host that has lost its disk or has been given another's agent.
//  5. Nothing opens once its caller has gone.
package intake

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
)

const (
	// maxWaiting is how many proposals one agent may have in an authority's queue, and as many urgent ones again.
	maxWaiting = 64
	// StallGap is how late a timer may be before the host counts as having been paused, and how long it then leaves for reading.
	StallGap = 100 * time.Millisecond
)

// After each of these errors nothing was opened.
var (
	ErrFull   = fmt.Errorf("an agent may have %d proposals waiting for one authority, and as many urgent ones", maxWaiting)
	ErrPassed = errors.New("nothing was opened, since a later proposal of this agent has gone ahead; if this one should follow that, propose it under a new id")
	// ErrGaveUp wraps what the proposal waited for.
	ErrGaveUp = errors.New("nothing was opened")
	// ErrGone and ErrOvertaken follow from the Caller's methods of those names.
	ErrGone      = errors.New("the caller has gone")
	ErrOvertaken = errors.New("the caller may have gone")
)

// Caller is whoever waits for a proposal's answer.
type Caller interface {
	// Allowed returns why it may not propose, or nil. It is asked before each try.
	Allowed() error
	Gone() bool
	// Overtaken reports whether it may have gone unseen. Its proposal is then sent back, and keeps its place for a moment.
	Overtaken() bool
}

// Proposal is a motion on its way to being opened. Its times are on the loop's clock.
type Proposal struct {
	round.Proposal
	Agent manifest.AgentID
	// Caller is nil for one that is always there, and allowed.
	Caller Caller
	// Done is called once, unless the proposal is cancelled first. That may be within Add.
	Done func(round.Opened, error)
	// Patient is set if the caller would only propose again, and lose its place, were it told that the queue is stuck.
	Patient bool
	// Until is when the caller stops waiting, or 0. A host that has been paused may not have heard that it has.
	Until time.Duration
	// NotBefore is how long it only keeps its place.
	NotBefore time.Duration
	// RoundTrip is how much longer its caller needs to propose again, for being far away.
	RoundTrip time.Duration
	// FirstTriedAgo, unless 0, is how long ago its caller first sent it, to a host that may have no place for it.
	FirstTriedAgo time.Duration

	queue *queue
	// waitsFor is why its last try opened nothing.
	waitsFor error
	// place is shared by all tries of its id.
	place  *place
	survey *survey
	// isFirst says that no try of its id has come before.
	isFirst bool
	// sentBack says that its caller has been told to propose again, in case it is still there.
	sentBack bool
}

type present struct{}

func (present) Allowed() error  { return nil }
func (present) Gone() bool      { return false }
func (present) Overtaken() bool { return false }

// Intake is one host's queues. Only the loop may call it.
type Intake struct {
	env    *core.Env
	rounds *round.Service
	queues map[manifest.AuthorityID]*queue
	// closed, unless nil, is why nothing more may wait.
	closed error
	// unsynced says that some place has been written since the last sync was asked for, and syncing that this has yet to end.
	unsynced, syncing bool

	// followed is the last manifest whose proposers this host has looked at.
	followed *manifest.Manifest
	// inlets paces other hosts' packets, and checking counts their copies that are being verified.
	inlets   core.Shares
	checking int
}

// New returns a host's intake.
func New(env *core.Env, rounds *round.Service) *Intake {
	in := &Intake{env: env, rounds: rounds, queues: map[manifest.AuthorityID]*queue{}}
	env.Ports[core.PortPlaces] = in.receive
	env.Started.Watch(in.followManifest)
	env.ManifestChanged.Watch(in.followManifest)
	return in
}

// Add answers a proposal at once if it needs no slot or could never have one, and otherwise queues it.
func (in *Intake) Add(p *Proposal) {
	if p.Caller == nil {
		p.Caller = present{}
	}
	if err := p.Caller.Allowed(); err != nil {
		p.refuse(err)
		return
	}
	question := p.Question
	opened, err := in.rounds.Examine(p.Authority, &question)
	if _, busy := errors.AsType[*round.BusyError](err); err != nil && !busy || opened.Saved {
		p.Done(opened, err)
		return
	}
	// Whatever the answer, its caller may try again.
	q := in.queueOf(p.Authority)
	if !q.canRemember(p) {
		p.refuse(ErrUndated)
		return
	}
	p.isFirst = p.FirstTriedAgo == 0 && q.find(p.Agent, p.Question.ID) == nil
	p.place = q.placeOf(p)
	q.orderByNamedSlots(p)
	switch {
	case opened.Repeated:
		q.dateBy(p.place, opened.Motion)
		q.noteRound(p.place)
		p.Done(opened, nil)
	case in.closed != nil:
		p.refuse(in.closed)
	default:
		q.add(p)
	}
	in.sync()
}

func (in *Intake) queueOf(id manifest.AuthorityID) *queue {
	if in.queues[id] == nil {
		in.queues[id] = newQueue(in, id)
	}
	return in.queues[id]
}

// Close refuses all that wait, and all that would.
func (in *Intake) Close(why error) {
	in.closed = why
	for _, id := range slices.Sorted(maps.Keys(in.queues)) {
		for _, p := range slices.Clone(in.queues[id].waiting) {
			p.Cancel()
			p.refuse(why)
		}
	}
}

func (p *Proposal) refuse(why error) { p.Done(round.Opened{}, why) }

// Cancel takes a proposal out of its queue, if it is waiting there.
func (p *Proposal) Cancel() {
	q := p.queue
	if q == nil || p.sentBack || !slices.Contains(q.waiting, p) {
		return
	}
	q.waiting = slices.DeleteFunc(q.waiting, func(other *Proposal) bool { return other == p })
	if len(q.waiting) == 0 {
		q.rounds.Release(q.authority)
	}
}
