package api

import (
	"context"
	"fmt"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/quarantine-mesh/qmesh/internal/daemon/pipe"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/pace"
)

// What one credential may hold at a time.
const (
	maxRequests = 512
	maxSessions = 32
	// maxHeldBytes bounds its large messages that are half read or half written. One may go past it.
	maxHeldBytes = 8 << 20
	// maxDecodedBytes does the same for the weights of the messages that are being handled.
	maxDecodedBytes = 16 << 20
	// smallMessage and smallWeight are not counted there, since maxRequests bounds those. So a vote always gets through.
	smallMessage, smallWeight = 4 << 10, 16 << 10
	// maxPosted is how many of its calls wait on the loop.
	maxPosted = 4
	// maxReading is how many of its reads of one authority's results are under way, and as many listings. They may have to ask the mesh, and a listing often waits for seconds.
	maxReading = 2
	// The agents divide allConnections among them, within these bounds. The operator and the viewer each get the most.
	allConnections                     = 2048
	fewestConnections, mostConnections = 4, 128
)

// pools is what all agents together may hold. Each must leave the others as much as it holds, or else a quarter of the pool.
// But whatever those hold, it may have an equal part of half of the pool, and fewestRequests.
var pools = [numResources]int{requests: 4096, heldBytes: 32 << 20, decodedBytes: 48 << 20}

const fewestRequests = 16

// What one credential may spend of the processor.
const (
	// dutyFactor leaves the callers that keep the host busy a quarter of one core, in equal parts.
	dutyFactor = 4
	// maxDebt lets a caller spend 100 ms before it is slowed.
	maxDebt = dutyFactor * 100 * time.Millisecond
	// maxCharge keeps a pause of the whole process from being put down to a caller.
	maxCharge = 50 * time.Millisecond

	// Work on the loop is timed. The rest has prices, since a goroutine cannot time only itself.
	requestPrice  = 40 * time.Microsecond
	callPrice     = 4 * time.Microsecond // Of each call in a batch.
	readPrice     = 5 * time.Microsecond
	bytePrice     = time.Nanosecond
	jsonBytePrice = 30 * time.Nanosecond
)

// resource is something of which a share holds a bounded amount.
type resource int

const (
	requests resource = iota
	sessions
	connections
	heldBytes
	decodedBytes
	// unsentBytes counts the replies that wait in its sessions.
	unsentBytes
	numResources
)

var resourceNames = [numResources]string{
	"calls in progress", "sessions", "connections", "bytes of unfinished calls and unread answers", "bytes of decoded calls",
}

// shares holds the shares that divide one budget of processor time.
type shares struct {
	began   time.Time
	mu      sync.Mutex
	all     map[*share]bool
	refused uint64
	// pooled is what the agents hold.
	pooled [numResources]int
}

func newShares() *shares { return &shares{began: time.Now(), all: map[*share]bool{}} }

func (all *shares) refusals() uint64 {
	all.mu.Lock()
	defer all.mu.Unlock()
	return all.refused
}

// share is one credential's part of the host. When it is used up, only that credential waits or is refused.
type share struct {
	*shares
	// life ends when the credential does, and with it the credential's connections and calls.
	life   context.Context
	end    context.CancelFunc
	posted chan struct{}

	// The rest is guarded by shares.mu.
	spent        pace.Allowance
	held, limits [numResources]int
	// agents is how many the host has, or 0 if this share is not one's.
	agents int
	reads  map[readKind]chan struct{}
}

// readKind is reads that take turns. Those of an authority whose voters are down take long, and must hold up no other's.
type readKind struct {
	authority manifest.AuthorityID
	listing   bool
	challenge bool
}

func (s *share) turnsFor(kind readKind) chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.reads[kind] == nil {
		s.reads[kind] = make(chan struct{}, maxReading)
	}
	return s.reads[kind]
}

func (all *shares) add() *share {
	s := &share{shares: all, posted: make(chan struct{}, maxPosted), reads: map[readKind]chan struct{}{}}
	s.limits = [numResources]int{requests: maxRequests, sessions: maxSessions, connections: mostConnections, heldBytes: maxHeldBytes, decodedBytes: maxDecodedBytes}
	s.life, s.end = context.WithCancel(context.Background())
	all.mu.Lock()
	defer all.mu.Unlock()
	all.all[s] = true
	return s
}

func (s *share) remove() {
	s.end()
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.all, s)
}

// divideConnections makes the share that of one of so many agents.
func (s *share) divideConnections(agents int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.agents = agents
	s.limits[connections] = min(max(allConnections/agents, fewestConnections), mostConnections)
}

// take refuses if the share's limit is reached. Otherwise the caller must later give the amount back.
func (s *share) take(what resource, amount int) error { return s.takeMore(what, 0, amount) }

// takeMore is take for a message that has some already. It is judged as if it had asked for all at once.
func (s *share) takeMore(what resource, has, amount int) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	var refusal error
	switch {
	case s.held[what]-has >= s.limits[what]:
		refusal = fmt.Errorf("one credential may have %d %s at a time", s.limits[what], resourceNames[what])
	case s.crowdsOut(what, amount):
		refusal = fmt.Errorf("this host's agents may have %d %s at a time, and none more than is left for the others", pools[what], resourceNames[what])
	default:
		s.count(what, amount)
		return nil
	}
	s.refused++
	return connect.NewError(connect.CodeResourceExhausted, pipe.Passing{Err: refusal})
}

// crowdsOut reports whether an agent would leave the others too little if it took some more.
func (s *share) crowdsOut(what resource, amount int) bool {
	pool, held := pools[what], s.held[what]+amount
	if s.agents == 0 || pool == 0 || held <= pool/2/s.agents || what == requests && held <= fewestRequests {
		return false
	}
	return pool-s.pooled[what]-amount < min(held, pool/4)
}

func (s *share) count(what resource, amount int) {
	s.held[what] += amount
	if s.agents > 0 {
		s.pooled[what] += amount
	}
}

// adjust changes what the share holds, whatever its limit, and returns the new amount.
func (s *share) adjust(what resource, by int) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.count(what, by)
	return s.held[what]
}

// charge notes processor time that was spent on the share's behalf.
func (s *share) charge(cost time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now, busy := time.Since(s.began), 1
	if s.spent.Debt(now) > maxDebt/2 {
		for other := range s.all {
			if other != s && other.spent.Debt(now) > maxDebt/2 {
				busy++
			}
		}
	}
	s.spent.Spend(now, cost*dutyFactor*time.Duration(busy))
}

// excess returns how long it is until the share may spend more.
func (s *share) excess() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.spent.Debt(time.Since(s.began)) - maxDebt
}

// wait returns once the share may spend more, or with errGone when ctx ends.
func (s *share) wait(ctx context.Context) error {
	for {
		excess := s.excess()
		if excess <= 0 {
			return nil
		}
		select {
		case <-time.After(excess):
		case <-ctx.Done():
			return errGone
		}
	}
}

// post queues f on the loop when it is the caller's turn, and charges the caller for the time that f takes.
// If ctx ends first, f is queued at once: the debt still slows the caller's connections.
func (s *Server) post(ctx context.Context, f func(*node.Node)) {
	payer := callerOf(ctx).share
	if payer == nil { // The server's own work.
		s.loop.Do(f)
		return
	}
	counted := false
	select {
	case payer.posted <- struct{}{}:
		counted = true
		_ = payer.wait(ctx)
	case <-ctx.Done():
	}
	s.loop.Do(func(n *node.Node) {
		began := time.Now()
		f(n)
		payer.charge(min(time.Since(began), maxCharge))
		if counted {
			<-payer.posted
		}
	})
}
