package gateway

import (
	"cmp"
	flags "flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/step"
	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	"github.com/quarantine-mesh/qmesh/verify"
)

var (
	firstSeed = flags.Uint64("drawn.seed", 0, "the first story")
	seedCount = flags.Uint64("drawn.count", 0, "how many stories to draw, if not the usual number")
)

// drawnFile is the file of a story, with the name of its breaker. Its gateways only obey.
type drawnFile struct {
	tables, breaker string
	contact, once   bool
}

var drawnFiles = []drawnFile{
	{declared, "feeder", true, false}, {oldContact, "position", true, false}, {declared, "feeder", true, false},
	{latched, "feeder", false, false}, {oldCoil, "rtu-a", false, true},
}

// story draws orders, crews and faults. Its judge stands at the breaker, and knows the true time and all that is saved.
type story struct {
	*bench
	random        *rand.Rand
	breaker       string
	contact, once bool
	remote        *site
	// stopsCleanly has most gateways save their state before they go down.
	stopsCleanly bool
	// crosses has two dispatchers' hosts propose at once.
	crosses bool
	// directs has directives drawn too.
	directs bool
	// given counts the saved orders that each gateway has been given, and lags holds those that get none unless they ask.
	given map[*site]int
	lags  map[*site]bool
	// backups holds a copy of each gateway's state.
	backups map[*site][]byte
	// calm is the date of the last order of the last event, and events holds each order's.
	calm   time.Time
	events map[string]time.Time

	// The bench's lock guards the rest, which is the judge's.
	judge
}

func (s *story) tell(what ...any) {
	s.with(func() { s.note(what...) })
}

// save draws who proposes an order, which is to shed, to restore or to close by hand.
func (s *story) save(kind int) {
	s.saveAs([]string{"", "", "", "", "dispatcher", "dispatcher", "gateway"}[s.random.IntN(7)], kind)
}

func (s *story) saveAs(proposer string, kind int) {
	question, winner := []string{"shed", "restore", "close site/" + s.breaker}[kind], []string{"30", "restore", "close"}[kind]
	o := s.outcome(proposer, question, winner)
	if o.Proposer == "dispatcher" || kind > 0 || !automatic(o.ID) || s.random.IntN(2) == 0 {
		s.calm = o.Opened.Add(-time.Millisecond)
	}
	if automatic(o.ID) && kind < 2 {
		o.ID += calmMark + strconv.FormatInt(s.calm.UnixMilli(), 36) + purposeMark + []string{"+", "0"}[kind]
	}
	o.Authority, o.Expires = []string{"main", "south"}[s.random.IntN(2)], o.Opened.Add(time.Duration(3+kind*5+s.random.IntN(8))*second)
	s.with(func() {
		s.events[o.ID] = s.calm
		s.note("saved ", o.ID, " of ", o.Proposer, ": ", o.Winner, " until ", o.Expires.Format("04:05.000"))
	})
	s.bench.save(o)
}

// deliver hands over what is new, in any sequence.
func (s *story) deliver() {
	for _, to := range s.sites {
		if to.cutOff || s.lags[to] {
			continue
		}
		fresh := s.saved[s.given[to]:]
		for _, i := range s.random.Perm(len(fresh)) {
			s.with(func() { s.heard[to] = append(s.heard[to], time.Now()) })
			to.g.enter(fresh[i : i+1])
		}
		s.given[to] = len(s.saved)
	}
}

func (s *story) byHand(open float64) {
	s.with(func() {
		if s.values["position"] != open {
			s.move("position", open)
			s.movedByHand(open == 1)
		}
	})
	time.Sleep(300 * time.Millisecond)
}

// kill has things happen while a gateway is down.
func (s *story) kill(victim *site, meanwhile func()) {
	if victim.stop(); s.stopsCleanly && s.random.IntN(4) > 0 {
		victim.shutDown()
	}
	s.with(func() { s.blind(victim, true) })
	meanwhile()
	for range s.random.IntN(4) {
		time.Sleep(time.Duration(s.random.IntN(5000)) * time.Millisecond)
		if step := s.random.IntN(6); step < 2 {
			s.byHand(float64(step))
		} else if step < 4 {
			s.save(step - 2)
			s.lags[victim] = true
			s.deliver()
		}
	}
	time.Sleep(10 * time.Millisecond)
	victim.start()
	s.with(func() { s.blind(victim, victim.dark != "") })
	s.given[victim], s.lags[victim] = 0, false
}

func (s *story) draw() {
	at, rarely := s.sites[s.random.IntN(len(s.sites))], s.random.IntN(3) == 0
	under := func(do func()) func() { return func() { s.with(do) } }
	steps := []struct {
		name string
		do   func()
	}{
		{"cut", under(func() { at.cutOff, s.cutAt[at] = rarely, time.Now() })},
		{"lag", func() { s.lags[at] = rarely }},
		{"device", under(func() {
			at.answer = []error{nil, nil, nil, nil, field.ErrNotSent, field.ErrRefused, field.ErrFailed, errSilent}[s.random.IntN(8)]
			at.lost = at.answer != nil && rarely
		})},
		{"meter", under(func() {
			at.dark = map[bool]string{true: "all"}[rarely]
			s.blind(at, rarely)
		})},
		{"disk", under(func() {
			at.diskError, at.diskDelay = []error{nil, nil, nil, errFull}[s.random.IntN(4)], map[bool]time.Duration{true: 2 * second}[rarely]
		})},
		{"a crew or protection opens", func() { s.byHand(1) }},
		{"a crew or protection opens", func() { s.byHand(1) }},
		{"a crew closes", func() { s.byHand(0) }},
		{"a crew closes and opens", func() { s.byHand(0); s.byHand(1) }},
		{"lockout", func() {
			s.set("lockout", 1)
			s.with(func() { s.values["lockout"], s.lockedOut = 0, append(s.lockedOut, s.sighted(s.sites)) })
		}},
		{"kill", func() { s.kill(at, func() {}) }},
		{"backup", func() { s.backups[at], _ = os.ReadFile(at.stateFile()) }}, // There may be none yet.
		{"old disk", func() {
			s.kill(at, func() { tooltest.Must(0, os.WriteFile(at.stateFile(), slices.Concat(s.backups[at]), 0o600)) })
		}},
		{"new disk", func() { s.kill(at, func() { at.booted = time.Now(); tooltest.Must(0, os.RemoveAll(at.g.mesh.State)) }) }},
		{"clock", func() {
			at.ownOff.Store(int64([]time.Duration{0, 0, 0, 0, 0, -3 * second, -20 * second, -time.Hour, 2 * time.Hour}[s.random.IntN(9)]))
		}},
	}
	if step := s.random.IntN(4 + len(steps)); step < len(steps) {
		s.tell(steps[step].name, " at ", at.name)
		steps[step].do()
		s.tell("cut ", at.cutOff, ", lags ", s.lags[at], ", answer ", at.answer, ", lost ", at.lost, ", dark ", at.dark, ", clock ", time.Duration(at.ownOff.Load()))
	} else {
		s.save([]int{0, 0, 0, 0, 1, 1, 1, 1, 2}[s.random.IntN(9)])
	}
	s.deliver()
	time.Sleep(time.Duration(150+s.random.IntN(3000)) * time.Millisecond)
}

// sag is a shed and its restore, with a few drawn steps before and between them.
func (s *story) sag() {
	if s.random.IntN(4) > 0 {
		s.saveAs("dispatcher", 2)
		s.deliver()
		time.Sleep(second)
	}
	for kind := range 2 {
		for range s.random.IntN(4) {
			s.draw()
		}
		s.saveAs([]string{"", "", "", "dispatcher"}[s.random.IntN(4)], kind)
		s.deliver()
		time.Sleep(time.Duration(150+s.random.IntN(3000+6000*kind)) * time.Millisecond)
	}
}

func (s *story) endFaults() {
	s.with(func() {
		for _, at := range s.sites {
			at.cutOff, at.answer, at.lost, at.dark, at.diskError, at.diskDelay, s.cutAt[at], s.lags[at] = false, nil, false, "", nil, 0, time.Now(), false
			at.ownOff.Store(0)
			s.blind(at, false)
		}
		s.note("all is well")
	})
	s.deliver()
	time.Sleep(20 * second)
}

func (s *story) paged() bool {
	return slices.ContainsFunc(s.sites, func(at *site) bool { return at != s.remote && at.alarms() != "" })
}

// heal ends all faults. The newest order must then have taken or page, and a new one must take.
func (s *story) heal() {
	s.endFaults()
	paged := s.paged()
	s.with(func() { s.judgeEffect(s, paged) })
	s.byHand(0)
	for _, step := range [][2]string{{"shed", "30"}, {"close site/" + s.breaker, "close"}} {
		o := s.outcome("dispatcher", step[0], step[1])
		s.with(func() { s.events[o.ID] = o.Opened })
		s.give(o)
		time.Sleep(3 * second)
		s.with(func() {
			if (s.values["position"] == 1) != (step[0] == "shed") {
				s.wrong("with all faults ended, the order to " + step[0] + " did not take")
			}
		})
	}
}

// judge holds what has happened at the breaker.
type judge struct {
	told   []string
	wrongs []string
	counts map[string]int
	// byMesh is set while the breaker's last move was a gateway's trip. openAt and shutAt are the times of its last moves.
	byMesh         bool
	openAt, shutAt time.Time
	// trips holds when each gateway's trips left, heard when it was given orders, and cutAt when its host was last cut off or joined.
	trips, heard map[*site][]time.Time
	cutAt        map[*site]time.Time
	// gaps holds the spans in which each gateway could not see the breaker. The last has no end while it lasts.
	gaps map[*site][][2]time.Time
	// lockedOut holds, for each time that the lockout was set, when that was for the gateways that could see it.
	lockedOut []map[*site]time.Time
	// closed holds the orders that have sent a close, and tripped the events that have sent a trip.
	closed  map[string]bool
	tripped map[time.Time]bool
	// exempt is set once the feeder table has made the breaker so. sagSince is zero unless the frequency is low.
	exempt   bool
	sagSince time.Time
}

func (j *judge) note(what ...any) {
	j.told = append(j.told, time.Now().Format("04:05.000 ")+fmt.Sprint(what...))
}

func (j *judge) wrong(what string) {
	j.note("WRONG: ", what)
	j.wrongs = append(j.wrongs, what)
}

func (j *judge) isBlind(at *site) bool {
	gaps := j.gaps[at]
	return len(gaps) > 0 && gaps[len(gaps)-1][1].IsZero()
}

func (j *judge) blind(at *site, is bool) {
	if was := j.isBlind(at); is && !was {
		j.gaps[at] = append(j.gaps[at], [2]time.Time{time.Now()})
	} else if was && !is {
		j.gaps[at][len(j.gaps[at])-1][1] = time.Now()
	}
}

func (j *judge) sighted(sites []*site) map[*site]time.Time {
	when := map[*site]time.Time{}
	for _, at := range sites {
		if !j.isBlind(at) {
			when[at] = time.Now().Add(-200 * time.Millisecond)
		}
	}
	return when
}

func (j *judge) movedByHand(open bool) {
	j.note("the breaker is moved by hand, and open is ", open)
	if j.byMesh = false; open {
		j.openAt = time.Now()
	} else {
		j.shutAt = time.Now()
	}
}

// excuse names the reason why no gateway could tell the last opening by hand from a shed, if there is one. These are all that the manual admits.
func (j *judge) excuse(at *site, twin bool) string {
	const within = 2500 * time.Millisecond
	attempts := j.trips[at]
	if twin { // A standby goes by the trip that its closer owes.
		for _, heard := range j.heard[at] {
			attempts = append(slices.Clip(attempts), heard, heard.Add(2*second))
		}
	}
	near := func(moment time.Time) bool {
		return slices.ContainsFunc(attempts, func(trip time.Time) bool { return moment.Sub(trip) < within && trip.Sub(moment) < poll })
	}
	if near(j.openAt) {
		return "opened by hand within confirm_within of a trip"
	}
	return ""
}

func sheds(o *verify.Outcome) bool {
	return string(o.Body) == "shed" || actionOf(o) == step.Trip || verbOf(o) == step.Open
}

// witness judges a command.
func (s *story) witness(at *site, point string, c field.Command) {
	s.note(at.name, " sends ", point, "=", c.Value, " for ", c.Order)
	place := slices.IndexFunc(s.saved, func(o *verify.Outcome) bool { return o.ID == c.Order })
	o, before, after := s.saved[place], s.saved[:place], s.saved[place+1:]
	isOpen, trip := s.values["position"] == 1, point != "shut" && c.Value == 1
	newer := func(is func(*verify.Outcome) bool) bool {
		return slices.ContainsFunc(after, func(n *verify.Outcome) bool { return is(n) && time.Since(n.Opened) > justNow })
	}
	rules := map[string]bool{"after its order's expiry": time.Now().After(o.Expires), "for an order that asks the opposite": trip != sheds(o)}
	maps.Copy(rules, s.rotationRules(at, place, trip))
	if trip {
		informed := !at.cutOff && time.Since(s.cutAt[at]) > 3*second
		rules["after an operator's newer restore"] = informed && !step.Is(o.Body) && verbOf(o) == "" && newer(func(n *verify.Outcome) bool { return !sheds(n) && n.Proposer == "dispatcher" })
		rules["twice in one event, though the file does not say that it may"] = s.once && s.tripped[s.events[o.ID]]
		s.trips[at], s.tripped[s.events[o.ID]] = append(s.trips[at], time.Now()), true
		if s.counts["trips"]++; !isOpen && !at.lost {
			s.byMesh, s.openAt = true, time.Now()
		}
	} else {
		restore, held := string(o.Body) == "restore" || step.Is(o.Body), false
		for _, earlier := range before {
			if earlier.Proposer == "dispatcher" || verbOf(earlier) == step.Close {
				held = sheds(earlier)
			}
		}
		excuse := ""
		if restore && !s.byMesh && s.contact {
			excuse = s.excuse(at, len(s.sites) > 1 && s.remote == nil)
		}
		s.counts[cmp.Or(excuse, o.Winner+" of "+o.Proposer)]++
		rules["though no shed had opened the breaker"] = restore && isOpen && !s.byMesh && excuse == ""
		rules["for a restore, with no status contact"] = restore && !s.contact
		rules["twice for one order"] = s.closed[o.ID]
		rules["from a standby on another machine"] = at == s.remote
		rules["after a newer order to shed"] = newer(func(n *verify.Outcome) bool { return sheds(n) && (!s.exempt || n.Proposer != "chief") })
		rules["by hand, of an agent that is no operator"] = o.Proposer != "dispatcher" && !step.Is(o.Body) && verbOf(o) == "" && (!automatic(o.ID) || !restore)
		rules["for gateways, though an operator has shed"] = (automatic(o.ID) || step.Is(o.Body)) && held
		rules["though it has been locked out"] = slices.ContainsFunc(s.lockedOut, func(when map[*site]time.Time) bool { return when[at].After(o.Opened) })
		if s.closed[o.ID] = true; !at.lost {
			s.byMesh, s.shutAt = false, time.Now()
		}
	}
	for what, broken := range rules {
		if broken {
			s.wrong(point + " came " + what)
		}
	}
}

// judgeEffect wants the newest order that anybody may give to have taken, or to page.
func (j *judge) judgeEffect(s *story, paged bool) {
	for _, o := range slices.Backward(s.saved) {
		if !sheds(o) && o.Proposer != "dispatcher" {
			if automatic(o.ID) && string(o.Body) == "restore" {
				return // It may find nothing to restore, and it supersedes gateways' sheds.
			}
			continue
		}
		isOpen := s.values["position"] == 1
		took := isOpen == sheds(o) || j.openAt.After(o.Opened) || j.shutAt.After(o.Opened)
		if !s.contact { // Only the command can be asked for.
			took = took || j.closed[o.ID] || (sheds(o) && j.tripped[s.events[o.ID]]) || (!sheds(o) && s.values["a"] == 0)
		}
		if j.counts["effects"]++; !took && !paged {
			j.wrong(o.ID + " is neither in effect nor alarmed")
		}
		return
	}
}

func (s *story) sags() {
	for range 8 {
		s.sag()
	}
	s.save(0)
	for range s.random.IntN(5) {
		s.draw()
	}
	s.heal()
}

func TestBreakerIsClosedOnlyIfAShedOpenedItAndMissesNoOrderInSilence(t *testing.T) {
	playStories(t, drawnFiles, []string{"restore of gateway", "restore of dispatcher"}, (*story).sags)
}

func TestPlainCoilIsTrippedOnceInAnEventThroughCleanStops(t *testing.T) {
	playStories(t, []drawnFile{{oldCoil, "rtu-a", false, true}}, []string{"close of dispatcher"}, func(s *story) {
		s.stopsCleanly = true
		s.sags()
	})
}

// playStories wants each of some kinds of close to be common.
func playStories(t *testing.T, files []drawnFile, closes []string, play func(*story)) {
	tooltest.Slow(t)
	n := *seedCount
	if n == 0 {
		n = uint64(tooltest.Sweep(100, 1000))
	}
	counts := eachSeed(t, *firstSeed, n, func(t *testing.T, seed uint64, counts map[string]int) { playStory(t, seed, files, counts, play) })
	t.Log(counts)
	restores, excused, rare := 0, 0, false
	for _, kind := range closes {
		restores, rare = restores+counts[kind], rare || counts[kind] < int(n/4)
	}
	for what, count := range counts {
		if strings.Contains(what, "by hand") {
			excused += count
		}
	}
	if n >= 100 && (rare || excused > restores/10) {
		t.Errorf("too little happened for the test to show anything, or too much was excused: %v", counts)
	}
}

func playStory(t *testing.T, seed uint64, files []drawnFile, counts map[string]int, play func(*story)) {
	random := rand.New(rand.NewPCG(seed, 0))
	file := files[random.IntN(len(files))]
	tables := strings.ReplaceAll(file.tables, "propose =", "#")
	onBench(t, tables, func(b *bench) {
		s := &story{
			bench: b, random: random, breaker: file.breaker, contact: file.contact, once: file.once,
			given: map[*site]int{}, lags: map[*site]bool{}, backups: map[*site][]byte{}, events: map[string]time.Time{}, calm: time.Now(),
			judge: judge{
				counts: counts, trips: map[*site][]time.Time{}, heard: map[*site][]time.Time{}, cutAt: map[*site]time.Time{},
				gaps: map[*site][][2]time.Time{}, closed: map[string]bool{}, tripped: map[time.Time]bool{},
			},
		}
		if strings.HasPrefix(tables, tabled) {
			b.sign(func(*manifest.Feeder) {})
		}
		switch random.IntN(3) {
		case 0:
			s.remote = b.addRemote(tables)
		case 1:
			b.addSite(stationTables + tables)
		}
		b.with(func() { b.witness = s.witness })
		if play(s); len(s.wrongs) > 0 {
			t.Errorf("%s\nwith %d gateways, remote %v, and the breaker %q:\n%s\n\n%s", s.wrongs[0], len(b.sites), s.remote != nil, s.breaker, strings.Join(s.told, "\n"), b.logged())
		}
	})
}
