// Package schedule is the random simulator. From one seed it draws a small mesh,
// accidents and a conspiracy, runs real nodes through them, and checks the promises
// from outside: safety throughout, and progress once the faults have stopped.
package schedule

import (
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/relay"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/history"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/intruder"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

// stormSlots is for how many slots faults and attacks go on.
const stormSlots = 5

// listedSlots is how many slots auditors list. They reach past the round that the calm demands, which no pledge may cost.
const listedSlots = 64

// Variation is the distance between seeds that play the same mesh, cast and endings, with other accidents.
const Variation = 10_000_000_000

// Violation is a broken promise.
type Violation struct {
	Seed uint64
	// Promise is T1, Q1 and so on; or "pledge" for a rule that each honest voter must keep for T3 to hold.
	Promise string
	At      time.Duration
	Detail  string
}

func (v *Violation) Error() string {
	return fmt.Sprintf("seed %d: %s broken at %v: %s", v.Seed, v.Promise, v.At.Round(time.Millisecond), v.Detail)
}

// Options say how to run a schedule.
type Options struct {
	// Trace, if not nil, gets the story of the run and the hosts' logs.
	Trace io.Writer
	// OutcomesOnly lets broken pledges pass, to show whether they lead to a wrong outcome.
	OutcomesOnly bool
	// Step, unless 0, is how far apart the seeds of RunMany are.
	Step uint64
}

// Report is what one schedule showed.
type Report struct {
	// Violation is the first, or nil.
	Violation *Violation
	// Counts says how often each thing of interest happened, so that a batch can show what it covered.
	Counts map[string]int
	// Fingerprint hashes the time and content of every packet that a host sent.
	Fingerprint keys.Hash
}

// world is one run.
type world struct {
	*sim.Mesh
	Options
	cast
	// seed draws the mesh, the cast and which endings are played. chance draws all else.
	seed, chance uint64
	report       Report
	// chain is the newest that the operator has signed.
	chain  *manifest.Chain
	stormy bool
	// publishing is set while the operator waits for a verdict.
	publishing bool
	// audited is set in some schedules only, since audits are a third of the work.
	audited bool
	weather weather

	ledger   *ledger
	outcomes *outcomes
	cabal    *cabal
	post     *post
	past     past
	ids      ids
	// archives holds, for each authority, the slot below which the operator has all outcomes.
	archives map[manifest.AuthorityID]uint64
	// keepFor is the hosts' setting. archiversNamed is set once any manifest has had archivers.
	keepFor        time.Duration
	archiversNamed bool
	// keysWithdrawn has the hosts whose new key was not published.
	keysWithdrawn []*sim.Host
}

// Run runs the schedule of one seed. The same seed gives the same report.
func Run(seed uint64, options Options) (report Report) {
	w := &world{Options: options, seed: seed % Variation, chance: seed, report: Report{Counts: map[string]int{}}}
	defer func() {
		switch stop := recover().(type) {
		case nil:
		case *Violation:
			w.report.Violation = stop
		default:
			w.report.Violation = &Violation{seed, "no panic", w.Now(), fmt.Sprintf("%v\n%s", stop, debug.Stack())}
		}
		report = w.report
	}()
	w.begin(rand.New(rand.NewPCG(seed, 1)))
	follower := w.beginFollower()
	w.storm()
	w.noteLosses()
	healthy := w.calm()
	follower.demand(healthy)
	if follower != nil {
		w.authorities()[0].streamBesidePollers(healthy)
	}
	if w.keepFor == shortKeep {
		w.anyAuthority().keepHistory(healthy)
	} else {
		w.maintain(healthy)
	}
	if w.seed%oblivionOneIn == 1 && w.tryOblivion() {
		return w.report
	}
	w.tryCulprits()
	w.frameEveryone()
	if w.seed%removalsOneIn == 0 {
		w.playRemovals()
	} else {
		w.playMishaps()
	}
	w.succeed()
	w.tryKeys()
	w.playTenure()
	w.playFleet()
	w.playSiege()
	w.retryKeys()
	w.playRelocation()
	w.playQueue()
	return w.report
}

func (w *world) begin(random *rand.Rand) {
	body := drawNetwork(random)
	body.Issued = sim.Epoch
	w.keepFor, w.archiversNamed = history.DefaultKeep, len(body.Archivers) > 0
	if w.seed%5 == 4 {
		w.keepFor = shortKeep
	}
	w.cast = drawCast(random, &body)
	w.audited = w.overrun || random.IntN(4) == 0
	w.ledger, w.outcomes, w.cabal, w.post = newLedger(w), newOutcomes(w), newCabal(w), newPost(w, random)
	options := sim.Options{Body: body, Seed: w.chance, Stopped: true, Build: w.build}
	if w.Trace != nil {
		options.Log = slog.NewTextHandler(w.Trace, &slog.HandlerOptions{ReplaceAttr: withoutWallTime})
	}
	w.Mesh = sim.New(options)
	w.chain, w.archives = w.Chain, map[manifest.AuthorityID]uint64{}
	w.past = newPast(w.Network)
	w.ids = ids{savedIn: map[motionID]uint64{}, mayBeLost: map[manifest.AuthorityID]bool{}}
	w.tell("links %v; authorities %+v; %+v", w.chain.Latest().Links, w.chain.Latest().Authorities, w.cast)

	for _, link := range body.Links {
		wire := w.Link(link.A, link.B)
		wire.Delay, wire.Jitter, wire.BytesPerSecond = time.Millisecond+w.upTo(4*time.Millisecond), w.upTo(2*time.Millisecond), 4<<20
	}
	for _, h := range w.Hosts {
		h.ClockError = w.rightClock()
		if w.seed%3 == 0 { // Only processes end, and no machine loses its power.
			h.Boot = 1
		}
		h.Start()
	}
	w.Run(w.period() - 100*time.Millisecond)
}

func withoutWallTime(_ []string, a slog.Attr) slog.Attr {
	if a.Key == slog.TimeKey {
		return slog.Attr{}
	}
	return a
}

// build makes each incarnation, with the agents, the checkers and the scheduler around it.
func (w *world) build(env *core.Env) *node.Node {
	var n *node.Node
	if w.colludes(env.Self) {
		n = w.cabal.enter(env)
	} else {
		n = node.New(env)
		w.watch(n)
		w.post.attach(n)
	}
	n.Rounds.History.KeepFor, n.Rounds.History.ShareSlots = w.keepFor, shortShare
	if w.watched() {
		env.Started.Watch(n.Watch.Start)
	}
	if !w.audited {
		n.Relay.Accepted, n.Relay.Built = core.Event[*relay.Accepted]{}, core.Event[*block.Built]{} // Only the witness watches them.
	}
	intruder.Tap(env, func(p intruder.Parcel) bool {
		w.ledger.overhear(env, p)
		return p.Send(p.Payload)
	})
	intruder.TapAnswers(n, func(answer *intruder.Answer) bool {
		w.ledger.overhearAnswer(env, answer)
		return true
	})
	w.interfere(env)
	w.vote(n)
	w.past.started(env.Self, w.Now())
	return n
}

// period is the first authority's, which sets the pace of the storm.
func (w *world) period() time.Duration { return w.chain.Latest().Authorities[0].Period }

// authority is the run as it bears on one authority.
type authority struct {
	*world
	id manifest.AuthorityID
	// since is the oldest term that owes progress. If that cannot hand over, votingOn holds the hosts that must go on with it.
	since    uint64
	votingOn []core.HostID
}

func (w *world) authorities() (all []authority) {
	for id := range w.chain.Latest().Authorities {
		all = append(all, authority{world: w, id: manifest.AuthorityID(id)})
	}
	return all
}

func (w *world) anyAuthority() authority { return pick(w.Rand, w.authorities()...) }

func (a authority) spec() *manifest.Authority { return &a.chain.Latest().Authorities[a.id] }

func (a authority) slotNow() uint64 { return a.spec().SlotAt(sim.Epoch.Add(a.Now())) }

// place is a slot of an authority, whichever term holds it.
type place struct {
	authority manifest.AuthorityID
	number    uint64
}

func placeOf(slot tally.Slot) place { return place{slot.Authority, slot.Number} }

// broke ends the run. It unwinds through the node that was running, which is not used again.
func (w *world) broke(promise, format string, args ...any) {
	panic(&Violation{w.chance, promise, w.Now(), fmt.Sprintf(format, args...)})
}

func (w *world) count(what string) { w.report.Counts[what]++ }

func (w *world) tell(format string, args ...any) {
	if w.Trace != nil {
		fmt.Fprintf(w.Trace, "%9.4f %s\n", w.Now().Seconds(), fmt.Sprintf(format, args...))
	}
}

func (w *world) oneIn(n int) bool { return w.Rand.IntN(n) == 0 }

func (w *world) upTo(d time.Duration) time.Duration { return upTo(w.Rand, d) }

func pick[T any](random *rand.Rand, from ...T) T { return from[random.IntN(len(from))] }

// during calls act at random times, with the given mean gap, for as long as the storm lasts.
func (w *world) during(gap time.Duration, act func()) {
	w.After(w.upTo(2*gap), func() {
		if w.stormy {
			act()
			w.during(gap, act)
		}
	})
}

// storm runs the load among faults and attacks. Each schedule leaves some kinds
// out and has much of others, which finds more than an even mixture does.
func (w *world) storm() {
	w.stormy = true
	period := w.period()
	if faults := w.someFaults(); len(faults) > 0 {
		w.during(pick(w.Rand, period/8, period/3, period), func() { pick(w.Rand, faults...)(w) })
	}
	w.weather.ambushOneIn = pick(w.Rand, 0, 0, 4, 12, 40)
	if w.oneIn(4) {
		w.during(pick(w.Rand, period, 2*period), w.amend)
	}
	if w.oneIn(3) {
		w.post.keepSending()
	}
	w.during(2*period, w.listAny)
	if w.oneIn(4) {
		w.during(period, w.pruneAny)
	}
	for _, a := range w.authorities() {
		w.during(pick(w.Rand, period/4, period/2, period), a.proposeAny)
	}
	w.cabal.conspire()
	w.Run(stormSlots * period)
	w.stormy = false
}
