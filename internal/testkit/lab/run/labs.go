package run

import (
	"context"
	"fmt"
	"maps"
	"net"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/machines"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/timeline"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/voting"
)

// Spread describes a run on several machines. All but Index must be the same on each.
type Spread struct {
	// Machines holds each machine's name or address. It is empty for a run on one machine.
	Machines []string
	Index    int
	// Each machine's lab listens on FirstPort, and its hosts on those after it.
	FirstPort, LastPort int
	// Start is the earliest time for the warm-up to begin. It also tells this run from others.
	Start time.Time
}

// listenAddress is on all interfaces, since a machine may not own the address
// that others reach it by. A loopback address is kept, so that labs can share one machine.
func (s Spread) listenAddress(port int) string {
	host := s.Machines[s.Index]
	if !net.ParseIP(host).IsLoopback() {
		host = ""
	}
	return net.JoinHostPort(host, strconv.Itoa(port))
}

// stage is a point in a run that each lab tells the others it has reached.
type stage int

const (
	// stageJoined: the lab has its network, and is about to start its hosts.
	stageJoined stage = iota + 1
	// stageReady: all its hosts can vote.
	stageReady
	// stageSettled: its agents wait for nothing more.
	stageSettled
	// stageKilled: it has made its part of the last kill.
	stageKilled
	// stageDone: it needs no other lab's hosts any more.
	stageDone
	// stageTraced: it needs no other lab's traces any more.
	stageTraced
	stages
)

// note is what one lab tells the others: a sighting, a stage that it has reached, or only that it lives.
type note struct {
	Machine  int
	Sighting *voting.Sighting `json:",omitempty"`
	Stage    stage
	// At is when it reached the stage, on its own clock.
	At time.Time
	// Saved holds the slots that it saw the first authority save.
	Saved []uint64 `json:",omitempty"`
}

// labs is this lab's view of all the labs of a run, which may be itself alone.
type labs struct {
	self     int
	exchange *machines.Exchange[note] // nil on one machine

	mu      sync.Mutex
	reached [stages]map[int]note
	changed chan struct{} // closed and replaced at each arrival
	gone    []bool
	heardAt map[int]time.Time
}

// joinLabs starts listening for the other labs. Only those with the same run hash are heard.
func joinLabs(s Spread, run keys.Hash, heard func(voting.Sighting), tracePath func(host int) string) (*labs, error) {
	l := &labs{self: s.Index, changed: make(chan struct{}), heardAt: map[int]time.Time{}, gone: make([]bool, max(1, len(s.Machines)))}
	for i := range l.reached {
		l.reached[i] = map[int]note{}
	}
	if len(s.Machines) == 0 {
		return l, nil
	}
	listener, err := net.Listen("tcp", s.listenAddress(s.FirstPort))
	if err != nil {
		return nil, fmt.Errorf("listen for the other labs: %w", err)
	}
	var addresses []string
	for _, machine := range s.Machines {
		addresses = append(addresses, net.JoinHostPort(machine, strconv.Itoa(s.FirstPort)))
	}
	l.exchange = machines.Join(fmt.Sprintf("%x", run[:16]), s.Index, addresses, listener, func(n note) {
		l.mu.Lock()
		l.heardAt[n.Machine] = time.Now()
		l.mu.Unlock()
		if n.Sighting != nil {
			heard(*n.Sighting)
		} else if n.Stage > 0 && n.Stage < stages {
			l.arrive(n)
		}
	})
	l.exchange.Offer(tracePath)
	return l, nil
}

func (l *labs) share(n note) {
	n.Machine = l.self
	if l.exchange != nil {
		l.exchange.Share(n)
	}
}

// beatEvery bounds the error in the time of a machine's death.
const beatEvery = 500 * time.Millisecond

// beat tells the others that this lab lives, until ctx ends. Beats fall just before whole seconds, when rounds open.
func (l *labs) beat(ctx context.Context, line *timeline.Timeline) {
	for at := line.Now().Truncate(beatEvery) - sampleLead; l.exchange != nil && line.Reach(ctx, at); at += beatEvery {
		l.share(note{})
	}
}

// lost returns the machines that were given up, and when each was last heard from.
func (l *labs) lost() map[int]time.Time {
	l.mu.Lock()
	defer l.mu.Unlock()
	lost := maps.Clone(l.heardAt)
	maps.DeleteFunc(lost, func(machine int, _ time.Time) bool { return !l.gone[machine] })
	return lost
}

func (l *labs) arrive(n note) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.reached[n.Stage][n.Machine] = n
	close(l.changed)
	l.changed = make(chan struct{})
}

// meet tells the others that this lab has reached a stage, and waits until they have. It returns
// their notes and its own. Those that are missing at the limit are named, and never waited for again.
func (l *labs) meet(ctx context.Context, mine note, limit time.Time) (notes []note, missing []int) {
	mine.Machine, mine.At = l.self, time.Now()
	l.share(mine)
	l.arrive(mine)
	ctx, cancel := context.WithDeadline(ctx, limit)
	defer cancel()
	for {
		notes, missing, changed := l.roll(mine.Stage, ctx.Err() != nil)
		if len(missing) == 0 || changed == nil {
			return notes, missing
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// roll sorts the labs by whether they have reached a stage. After the last call, there is no change to wait for.
func (l *labs) roll(at stage, lastCall bool) (notes []note, missing []int, changed <-chan struct{}) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for machine, gone := range l.gone {
		if n, ok := l.reached[at][machine]; ok {
			notes = append(notes, n)
		} else if !gone {
			missing, l.gone[machine] = append(missing, machine), lastCall
		}
	}
	if lastCall {
		return notes, missing, nil
	}
	return notes, missing, l.changed
}

// meetAll is meet for a stage that the run cannot do without. It returns when the last lab got there.
func (l *labs) meetAll(ctx context.Context, at stage, what string, limit time.Time) (time.Time, error) {
	notes, missing := l.meet(ctx, note{Stage: at}, limit)
	if err := context.Cause(ctx); err != nil {
		return time.Time{}, err
	}
	if len(missing) > 0 {
		err := fmt.Errorf("machines %v did not %s in time", missing, what)
		if _, _, why := l.exchange.Offset(ctx, missing[0]); why != nil {
			err = fmt.Errorf("%w: %w", err, why)
		}
		return time.Time{}, err
	}
	return slices.MaxFunc(notes, func(a, b note) int { return a.At.Compare(b.At) }).At, nil
}

// offset measures what to add to this machine's times to get the first machine's, and the measure's margin of error.
func (l *labs) offset(ctx context.Context) (offset, margin time.Duration, err error) {
	if l.self == 0 {
		return 0, 0, nil
	}
	ahead, margin, err := l.exchange.Offset(ctx, 0)
	return -ahead, margin, err
}

// lastNotesTime lets a lab's last notes leave before it goes.
const lastNotesTime = 300 * time.Millisecond

func (l *labs) close() error {
	if l.exchange == nil {
		return nil
	}
	time.Sleep(lastNotesTime)
	return l.exchange.Close()
}
