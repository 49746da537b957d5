package upgrade

import (
	"fmt"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/pace"
	"github.com/quarantine-mesh/qmesh/internal/protocol/watch"
)

const (
	tickEvery = time.Second
	// stockEvery is how soon a host finds a binary that has been staged or spoilt.
	stockEvery = 10 * time.Second
	// quietTime is how long before a switch no round opens. Most rounds take far less, so few are cut short.
	quietTime = time.Second
	// linger lets a host's last word and its newest manifest reach its neighbours.
	linger = 150 * time.Millisecond
	// lagAfter is longer than neighbours differ in an orderly switch.
	lagAfter = 3 * time.Second
	// A host that hears no neighbour's word asks the mesh instead: every stockEvery once its clock has passed the time, and before that every askEvery.
	askEvery = 10 * time.Minute
)

// The kinds of packet.
const (
	kindWord byte = iota + 1
	kindAsk
	kindAnswer
)

// Pilot takes a running host through a switch. Only the loop may call it.
type Pilot struct {
	env   *core.Env
	watch *watch.Watch
	// machine is nil on a host that cannot change its release.
	machine      Machine
	record, kept Record
	timer        core.Timer
	leaving      bool
	// waitedAt is when the host's clock was last short of the time, and askedAt when it last asked the mesh.
	learnedAt, waitedAt, askedAt time.Duration
	// outrun is the last switch that it found most of the mesh to have made.
	outrun keys.Hash

	// stock is nil until the machine has first been looked at. takers wait for the look after the one under way.
	stock     *Stock
	stockedAt time.Duration
	stocking  bool
	takers    []func()

	words  map[core.HostID]*heard
	told   Word
	toldAt time.Duration

	trial trial
	polls
}

// New takes over the port of upgrades. The pilot can ask other hosts, but steers nothing until Start.
func New(env *core.Env, w *watch.Watch) *Pilot {
	p := &Pilot{env: env, watch: w, words: map[core.HostID]*heard{}}
	p.asked = pace.Allowances[core.HostID]{}
	env.Ports[core.PortUpgrade] = p.receive
	return p
}

// Start begins with the record that the last process left, on a node whose watch has started.
func (p *Pilot) Start(machine Machine, record Record) {
	p.machine, p.record, p.kept = machine, record, record
	p.env.Switching = p.switching
	p.watch.OffRelease = func() bool { return p.Trouble() != "" }
	machine.Keep(record)
	p.beginTrial()
	p.env.LinkUp.Watch(p.tell)
	p.env.ManifestChanged.Watch(func() { p.Learn(p.env.Manifest().Notice()) })
	// Hashing would lengthen the pause of a host that has just switched.
	if isNew := p.record.Learn(p.env.Manifest().Notice()); p.record.Switch.Named() && (isNew || !p.record.Stage.OnNew()) {
		p.takeStock(nil)
	}
	p.tick()
}

// Record returns the host's as it stands.
func (p *Pilot) Record() Record { return p.record }

func (p *Pilot) receive(packet core.Packet) {
	r := wire.NewReader(packet.Payload)
	switch kind := r.Byte(); {
	case kind == kindWord && !packet.Flooded && len(packet.Path) == 2:
		if word := ReadWord(r); r.Finish() == nil {
			p.Hear(packet.Origin, word)
		}
	case kind == kindAsk && packet.Flooded:
		p.answer(packet, r)
	case kind == kindAnswer:
		p.takeAnswer(r)
	}
}

func (p *Pilot) tick() {
	if p.timer != nil {
		p.timer.Stop()
	}
	wait := stockEvery
	if s := &p.record.Switch; s.Moves() {
		wait = tickEvery
		if left := s.At.Sub(p.env.Wall()); left > 0 {
			wait = min(wait, left)
		}
		p.examine()
		p.askTheMesh()
	}
	p.timer = p.env.After(wait, p.tick)
	if !p.stocking && p.env.Now() >= p.stockedAt+stockEvery {
		p.takeStock(nil)
	}
	p.steer()
}

// takeStock looks at the machine afresh, and then calls done unless that is nil.
func (p *Pilot) takeStock(done func()) {
	if done != nil {
		p.takers = append(p.takers, done)
	}
	if p.stocking {
		return
	}
	takers := p.takers
	p.stocking, p.stockedAt, p.takers = true, p.env.Now(), nil
	var stock Stock
	p.env.Work(core.Lengthy, func() { stock = p.machine.Stock() }, func() {
		p.stock, p.stocking = &stock, false
		p.steer()
		for _, take := range takers {
			take()
		}
		if len(p.takers) > 0 {
			p.takeStock(nil)
		}
	})
}

// steer acts on all that the host knows now.
func (p *Pilot) steer() {
	if p.machine == nil || !p.record.Switch.Named() {
		return
	}
	r := &p.record
	if r.Switch.Moves() && !p.leaving {
		if r.Stage.OnNew() {
			p.judgeTrial()
		} else {
			p.awaitMoment()
		}
	}
	if p.env.Now() >= steadyAfter {
		r.Starts = 0
	}
	p.keep()
	p.tellAll()
	if p.mustLeave() && !p.leaving {
		p.leaving = true
		p.env.Log.Info("switching releases", "from", p.stock.Running.Name, "to", r.Wanted().Name, "manifest", r.Number)
		p.env.Leaving.Fire()
		p.env.After(linger, p.machine.Leave)
	}
}

func (p *Pilot) keep() {
	r, was := &p.record, &p.kept
	if r.Number != was.Number || r.Stage != was.Stage || r.Tries != was.Tries || r.Starts != was.Starts || r.Switch.ID() != was.Switch.ID() {
		p.kept = *r
		p.machine.Keep(*r)
	}
}

func (p *Pilot) mustLeave() bool {
	maySkipOld := p.record.Awaits() && p.env.Now() < p.learnedAt+lagAfter // Its neighbours may be about to leave that one.
	return p.stock != nil && !maySkipOld && !p.stock.Runs(p.record.Wanted()) && p.stock.Has(p.record.Wanted())
}

// switching reports whether a round that opened now would be cut short.
func (p *Pilot) switching() bool {
	r := &p.record
	return p.leaving || (r.Stage <= Due && r.Switch.At.Sub(p.env.Wall()).Abs() < quietTime)
}

// awaitMoment lets no single clock and no single host decide. A host switches when most clocks around it have passed the time.
// It follows a neighbour if its own clock has, or if it would be left behind.
// One that went back follows only a neighbour that has seen the mesh work, unless no try counts against the build yet.
func (p *Pilot) awaitMoment() {
	r, s := &p.record, p.street()
	called := p.outrun == r.Switch.ID()
	if r.Stage == WentBack {
		called = called || len(s.at[Settled]) > 0 || r.Tries == 0
	} else {
		due := len(s.at[Due]) + len(s.at[WentBack])
		if r.Stage = Waiting; !p.env.Wall().Before(r.Switch.At) {
			r.Stage, due = Due, due+1
		} else {
			p.waitedAt = p.env.Now()
		}
		unheard := s.heard == 0 && len(p.env.Manifest().Neighbours(p.env.Self)) > 0
		mostAreDue := 2*due > s.heard+1 && !unheard
		follows := len(s.switched()) > 0 && (r.Stage == Due || p.leftBehindBy(s.switched()))
		called = called || follows || mostAreDue
	}
	if called && r.mayTry() && p.stock != nil && p.stock.Has(&r.Switch.To) {
		r.try()
		p.trial.since = p.env.Now()
	}
}

// leftBehindBy reports whether this host would reach no more than half of the mesh without some neighbours.
func (p *Pilot) leftBehindBy(gone []core.HostID) bool {
	m := p.env.Manifest()
	rest := m.Graph().Without(func(at int) bool { return !p.reaches(core.HostID(at)) || slices.Contains(gone, core.HostID(at)) })
	return !slices.ContainsFunc(rest.Components(), func(part []int) bool {
		return slices.Contains(part, int(p.env.Self)) && 2*len(part) > p.countHosts(m.Active)
	})
}

// askTheMesh is for a host whose neighbours cannot lead it: they are culprits, which relay but have no say, or too few say that they have switched.
func (p *Pilot) askTheMesh() {
	r, s, street := &p.record, p.record.Switch, p.street()
	doubts, pause := r.Stage == Waiting && len(street.switched()) > 0, stockEvery
	if r.Stage == Waiting && !doubts {
		pause = askEvery
	}
	able := r.mayTry() && p.stock != nil && p.stock.Has(&s.To) && !p.watch.Isolated()
	if !able || (street.heard > 0 && !doubts) || p.env.Now() < p.askedAt+pause {
		return
	}
	p.askedAt = p.env.Now()
	p.Glance(func(census Census) {
		if 2*p.countHosts(func(host core.HostID) bool { return census[host] != nil && census[host].Runs(&s.To) }) > len(census) {
			p.outrun = s.ID()
		}
	})
}

// Trouble says what needs the operator's attention, or returns "".
func (p *Pilot) Trouble() string {
	r, s := &p.record, &p.record.Switch
	if p.stock == nil || !s.Named() || p.leaving {
		return ""
	}
	switch lagging := p.street().lagging; {
	case !p.stock.Has(&s.To):
		return fmt.Sprintf("it lacks the binary of release %q for %s that manifest %d names: stage it", s.To.Name, p.stock.Architecture, r.Number)
	case r.Stage == WentBack:
		return fmt.Sprintf("it has gone back from release %q, because %s", s.To.Name, r.Why)
	case r.Stage == Due && !r.Stays && p.env.Now() >= max(p.learnedAt, p.waitedAt)+patience:
		return fmt.Sprintf("its clock has passed the time for release %q, and no neighbour says that it has switched: check its clock and its links", s.To.Name)
	case r.Stage.OnNew() && len(lagging) > 0:
		return fmt.Sprintf("its neighbour %s lacks release %q, or has gone back from it", p.env.Manifest().Hosts[lagging[0]].Name, s.To.Name)
	}
	return ""
}
