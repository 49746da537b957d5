package schedule

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/upgrade"
	"github.com/quarantine-mesh/qmesh/internal/protocol/watch"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

const (
	// One schedule in fleetOneIn ends with fleetSwitches switches of releases.
	fleetOneIn, fleetSwitches = 50, 2
	// pauseSlots is the most that an orderly switch may cost.
	pauseSlots = 3
	// straggleTime is how long a straggler may take to follow its neighbours, and verdictTime how long a mesh may take to give a release up.
	straggleTime, verdictTime = 15 * time.Second, 3 * time.Minute
)

// fleet is a mesh of its own, of honest hosts that vote in every slot and carry messages while they switch releases.
type fleet struct {
	*sim.Mesh
	fleetLoad
	w *world
	// from is the release that the hosts run, and before the one that they have left.
	before, from, to string
	at               time.Duration
}

func (w *world) playFleet() {
	if w.seed%fleetOneIn != 2 {
		return
	}
	// Any two hosts of the ring may be lost. The last host hangs on one of them.
	size := 7 + w.Rand.IntN(3)
	var links []string
	for a := range size {
		links = append(links, fmt.Sprintf("h%d-h%d h%[1]d-h%[3]d", a, (a+1)%size, (a+2)%size))
	}
	f, body := &fleet{w: w, from: "r0", fleetLoad: fleetLoad{saved: map[uint64]keys.Hash{}}}, sim.Layout(strings.Join(links, " ")+" h3-leaf")
	body.Issued, body.Authorities[0].Voters = sim.Epoch, body.Authorities[0].Voters[:size]
	options := sim.Options{Body: body, Seed: w.chance, Build: f.build, Stopped: true}
	if w.Trace != nil {
		options.Log = slog.NewTextHandler(w.Trace, &slog.HandlerOptions{ReplaceAttr: withoutWallTime})
	}
	f.Mesh = sim.New(options)
	w.tell("a fleet of %d begins, with a clock of its own", len(f.Hosts))
	for _, h := range f.Hosts {
		h.Launcher = &sim.Launcher{Staged: []string{f.from}, Flaws: map[string]sim.Flaw{}}
		h.Start()
	}
	f.beginLoad()
	f.Run(settleTime)
	kinds := []func() bool{f.orderly, f.stormy, f.flawed, f.orderly}
	kind := kinds[w.seed/fleetOneIn%uint64(len(kinds))] // So that a small batch has each.
	for n := range fleetSwitches {
		f.to = fmt.Sprint("r", n+1)
		if !kind() {
			break
		}
		kind = pick(f.Rand, kinds...)
	}
	f.endLoad()
}

func (f *fleet) broke(promise, format string, args ...any) {
	var hosts []string
	for _, h := range f.Hosts {
		hosts = append(hosts, fmt.Sprint(h.Launcher.Running, "/", h.Launcher.Record.Stage))
	}
	f.w.broke(promise, "%v into the fleet, whose releases and stages are %v, "+format, append([]any{f.Now(), hosts}, args...)...)
}

func (f *fleet) stage(hosts ...*sim.Host) {
	for _, h := range hosts {
		h.Launcher.Staged = append(h.Launcher.Staged, f.to)
	}
}

// publish names a moment that lies so far ahead.
func (f *fleet) publish(at *sim.Host, lead time.Duration) {
	f.at = (f.Now() + lead).Truncate(time.Second)
	f.w.tell("%v: hosts are to switch from %s to %s at %v", f.Now(), f.from, f.to, f.at)
	draft := f.Chain.Latest().Next(sim.Epoch.Add(f.Now()), "")
	draft.Switch = manifest.Switch{From: sim.Release(f.from), To: sim.Release(f.to), At: sim.Epoch.Add(f.at), Format: 1}
	longer, err := f.Sign(f.Chain, draft, nil)
	if err == nil {
		err = at.Publish(longer)
	}
	if errors.Is(err, sim.ErrNotRunning) { // A restart is no refusal, and the operator tries again.
		f.Run(settleTime)
		err = at.Publish(longer)
	}
	if err != nil {
		f.broke("L1", "the switch is refused: %v", err)
	}
	f.Chain = longer
}

func (f *fleet) all(so func(*sim.Host) bool) func() bool {
	return func() bool {
		return !slices.ContainsFunc(f.Hosts, func(h *sim.Host) bool { return h.Node == nil || !so(h) })
	}
}

// restsOn is for a host that runs a release, and is not about to leave it.
func restsOn(release string) func(*sim.Host) bool {
	return func(h *sim.Host) bool {
		r := &h.Launcher.Record
		return h.Launcher.Running == release && r.Wanted().Name == release && r.Stage != upgrade.Trying && r.Stage != upgrade.Waiting
	}
}

// pages reports whether the first host would page for releases.
func (f *fleet) pages() bool {
	n := f.Hosts[0].Node
	return n != nil && slices.ContainsFunc(f.Hosts, func(h *sim.Host) bool { return n.Watch.Report(h.ID).Faults&watch.OffRelease != 0 })
}

// orderly switches forward or back, with up to two hosts that are down, lack the binary or have a wrong clock.
func (f *fleet) orderly() bool {
	if f.before != "" && f.Rand.IntN(2) == 0 {
		f.to = f.before
		f.w.count("switches back")
	}
	var down, lacking, skewed *sim.Host
	others := append([]*sim.Host{nil}, f.Hosts[4:]...)
	roles := []**sim.Host{&down, &lacking, &skewed}
	for i, order := 0, f.Rand.Perm(len(roles)); i < 2; i++ {
		at := f.Rand.IntN(len(others))
		*roles[order[i]] = others[at]
		others = slices.Delete(others, at, at+1)
	}
	if f.to == f.before {
		lacking = nil
	}
	f.stage(slices.DeleteFunc(slices.Clone(f.Hosts), func(h *sim.Host) bool { return h == lacking })...)
	if down != nil {
		down.Crash()
	}
	if skewed != nil {
		skewed.ClockError = pick(f.Rand, -time.Hour, -5*time.Second, 5*time.Second, time.Hour)
	}
	f.publish(f.Hosts[0], 7*time.Second+upTo(f.Rand, 4*time.Second))
	if f.RunUntil(f.at-f.Now(), func() bool {
		return slices.ContainsFunc(f.Hosts, func(h *sim.Host) bool { return h.Launcher.Running == f.to })
	}) {
		f.broke("switch", "a host has switched before its time")
	}
	f.Run(straggleTime)
	if lost := f.longestPause(f.at - 2*time.Second); lost > pauseSlots {
		f.broke("switch", "it cost %d slots", lost)
	}
	if lacking != nil {
		if !f.pages() {
			f.broke("switch", "nothing pages for host %d, which lacks the binary", lacking.ID)
		}
		f.stage(lacking)
	}
	if down != nil {
		down.Start()
	}
	if !f.RunUntil(3*straggleTime, f.all(restsOn(f.to))) {
		f.broke("switch", "not all hosts have followed")
	}
	if skewed != nil {
		skewed.ClockError = 0
		skewed.Crash()
		skewed.Start()
	}
	f.w.count("orderly switches")
	return f.agree()
}

// stormy has hosts crash, lose their records and be cut off around the moment. The fleet may end on either release, but on one.
func (f *fleet) stormy() bool {
	f.stage(f.Hosts...)
	f.publish(f.Hosts[0], pick(f.Rand, 0, 3*time.Second))
	for range 1 + f.Rand.IntN(6) {
		f.Run(upTo(f.Rand, pick(f.Rand, time.Second, 3*time.Second, 30*time.Second)))
		h := pick(f.Rand, f.Hosts...)
		kind := f.Rand.IntN(5)
		f.w.tell("%v: mishap %d befalls host %d", f.Now(), kind, h.ID)
		switch kind {
		case 0:
			h.Crash()
		case 1:
			h.Crash()
			h.Launcher.Record = pick(f.Rand, h.Launcher.Record, upgrade.Record{})
			h.Start()
		case 2:
			f.Heal()
		default:
			side := []core.HostID{h.ID}
			f.Partition(append(side, f.Chain.Latest().Neighbours(h.ID)...)[:1+f.Rand.IntN(1+len(f.Chain.Latest().Neighbours(h.ID)))]...)
		}
	}
	f.Run(upTo(f.Rand, time.Minute))
	f.w.tell("%v: the storm ends", f.Now())
	f.Heal()
	for _, h := range f.Hosts {
		h.Start()
	}
	f.w.count("switches in a storm")
	return f.agree()
}

// agree demands that all hosts come to rest on one release, and vote.
func (f *fleet) agree() bool {
	onOld, onNew := f.all(restsOn(f.from)), f.all(restsOn(f.to))
	if !f.RunUntil(verdictTime, f.lasting(func() bool { return onOld() || onNew() })) {
		f.broke("switch", "the hosts do not agree on a release")
	}
	if onNew() {
		f.before, f.from = f.from, f.to
	} else if !f.RunUntil(straggleTime, f.pages) {
		f.broke("switch", "the fleet has gone back, and nothing pages")
	}
	f.demandVoting()
	return true
}

// lasting is true once something has been for a few seconds on end.
func (f *fleet) lasting(so func() bool) func() bool {
	since := f.Now()
	return func() bool {
		if !so() {
			since = f.Now()
		}
		return f.Now() >= since+5*time.Second
	}
}

// flawed switches to a build that dies or makes no link, everywhere or on some machines. It reports whether the hosts end on one release.
func (f *fleet) flawed() bool {
	flaw := pick(f.Rand, sim.Flaw{Unlinked: true}, sim.Flaw{DiesAfter: time.Millisecond}, sim.Flaw{DiesAfter: time.Millisecond + upTo(f.Rand, 20*time.Second)})
	struck := f.Rand.Perm(len(f.Hosts))[:pick(f.Rand, len(f.Hosts), 1+f.Rand.IntN(len(f.Hosts)))]
	for _, at := range struck {
		f.Hosts[at].Launcher.Flaws[f.to] = flaw
	}
	f.w.tell("%v: %s has the flaw %+v on hosts %v", f.Now(), f.to, flaw, struck)
	f.stage(f.Hosts...)
	f.publish(f.Hosts[0], 3*time.Second)
	atRest := func(h *sim.Host) bool {
		return restsOn(f.from)(h) || (restsOn(f.to)(h) && !slices.Contains(struck, int(h.ID)))
	}
	if !f.RunUntil(2*verdictTime, f.lasting(f.all(atRest))) {
		f.broke("switch", "hosts %v stay on a build with the flaw %+v", struck, flaw)
	}
	f.demandVoting()
	if !f.RunUntil(straggleTime, f.pages) {
		f.broke("switch", "nothing pages for a build with the flaw %+v", flaw)
	}
	f.w.count("flawed builds given up")
	if f.all(restsOn(f.from))() {
		return true
	}
	// The operator takes the others back too, since messages are owed.
	for _, h := range f.Hosts {
		if restsOn(f.to)(h) {
			f.from, f.to = f.to, f.from
			f.publish(h, 0)
			f.agree()
			break
		}
	}
	return false
}
