package gateway

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	"github.com/quarantine-mesh/qmesh/verify"
)

// substationFile has a feeder, a reserve, and a level of each direction. Its gateways vote, and leave the proposing to the story.
const substationFile = `
	point.spare = { device = "rtu", at = "spare" }
	point.volts = { device = "rtu", at = "volts" }
	level.mw = { device = "rtu", at = "mw", read_back = "mw", sheds = "up", lockout = "lockout" }
	level.volts = { device = "rtu", at = "volts", read_back = "volts", sheds = "down", lockout = "lockout" }
	breaker.feeder = { device = "rtu", trip = { at = "trip", value = 1 }, close = { at = "shut", value = 1 }, lockout = "lockout", operations = "count", ` + contactKey + ` }
	breaker.spare = { device = "rtu", trip = { at = "spare-trip", value = 1 }, close = { at = "spare-shut", value = 1 }, lockout = "lockout", position = { point = "spare", open = 1, closed = 0 } }
` + shedHead + `
	reserve = true
	open = [{ breaker = "feeder", at_least = 30 }]
	close = [{ breaker = "spare", at_least = 30 }]
	set = [{ level = "mw" }, { level = "volts", when = 30, value = 95 }, { level = "volts", when = 60, value = 90 }]
` + restoreHead + `
	open = [{ breaker = "spare", when = "restore" }]
	close = [{ breaker = "feeder", when = "restore" }]
	set = [{ level = "mw", when = "restore", value = 0 }]`

// substation draws sags whose orders follow the true frequency, as voters' do. Its judge stands at the equipment, and knows no gateway's state.
type substation struct {
	*bench
	random *rand.Rand

	// The bench's lock guards the rest.
	judge
	// lockedOut holds when the lockout was set, for long enough that a poll saw it.
	lockedOut []time.Time
	// spareCloses counts gateways' closes of the reserve in this sag.
	spareCloses int
}

// poll is how long the bench takes to report a change.
const poll = 100 * time.Millisecond

func (s *substation) pause(most time.Duration) {
	time.Sleep(poll + time.Duration(s.random.Int64N(int64(most))))
}

func (s *substation) hertz(value float64) {
	s.with(func() {
		if s.note("the frequency is ", value); value > 49.5 {
			s.sagSince = time.Time{}
		} else if s.sagSince.IsZero() {
			s.sagSince, s.spareCloses = time.Now(), 0
		}
	})
	s.set("frequency", value)
}

// put has an order saved: by hand, or for a proposer that may take the sag for a new one.
func (s *substation) put(question, winner string) {
	who := s.random.IntN(5)
	s.with(func() { s.note("order of kind ", who, ": ", winner) })
	switch {
	case who == 0:
		s.order(question, winner)
	case who < 3 && question == "shed":
		s.shedAsNewSag(winner)
	default:
		s.automatic(question, winner)
	}
}

func (s *substation) lockOut() {
	s.with(func() { s.values["lockout"] = 1 })
	time.Sleep(poll + time.Millisecond)
	s.with(func() { s.lockedOut = append(s.lockedOut, time.Now().Add(-poll)) })
	s.set("lockout", 0)
}

func (s *substation) trouble() {
	at := s.sites[s.random.IntN(len(s.sites))]
	lag := func() int64 { return s.random.Int64N(2) * int64(800*time.Millisecond) }
	steps := []struct {
		name string
		do   func()
	}{
		{"protection trips the reserve", func() { s.set("spare", 1) }},
		{"protection trips the reserve", func() { s.set("spare", 1) }},
		{"lockout", s.lockOut},
		{"slow select", func() { at.selects.Store(lag()) }},
		{"slow command", func() { at.takes.Store(lag() / 8) }},
		{"restart", func() { at.restart(time.Duration(s.random.IntN(12)) * second) }},
		{"new disk", at.replace},
		{"dead meter", func() { at.darken("frequency", time.Duration(s.random.IntN(15))*second) }},
		{"dead contact", func() { at.darken("position", time.Duration(s.random.IntN(15))*second) }},
		{"silent read-back", func() { at.silence("mw", time.Duration(s.random.IntN(5))*second) }},
		{"refusals", func() { s.with(func() { at.answer = []error{nil, nil, field.ErrRefused}[s.random.IntN(3)] }) }},
		{"clock", func() { at.ownOff.Store(int64([]time.Duration{0, 0, 40 * second, -40 * second}[s.random.IntN(4)])) }},
	}
	for range s.random.IntN(3) {
		s.pause(2 * second)
		step := steps[s.random.IntN(len(steps))]
		s.with(func() { s.note(step.name, " at ", at.name) })
		step.do()
	}
	s.pause(3 * second)
}

func (s *substation) playSag() {
	lineIsDown := s.random.IntN(3) == 0
	s.with(func() { s.answer = map[bool]error{true: field.ErrNotSent}[lineIsDown] })
	for range 1 + s.random.IntN(3) {
		depth := s.random.IntN(2)
		s.hertz([]float64{49.3, 48.8}[depth])
		s.put("shed", []string{"30", "60"}[depth])
		s.trouble()
	}
	s.with(func() { s.answer = nil })
	s.pause(10 * second)
	s.hertz(50)
	s.pause(validFor + 10*second)
	if s.random.IntN(4) > 0 {
		s.put("restore", "restore")
	}
	if s.pause(second); s.random.IntN(4) == 0 {
		s.lockOut()
	}
	s.trouble()
}

// witness judges a command as it arrives, which may be a poll after its last packet left.
func (s *substation) witness(at *site, point string, c field.Command) {
	s.note(at.name, " sends ", point, "=", c.Value, " for ", c.Order)
	place := slices.IndexFunc(s.saved, func(o *verify.Outcome) bool { return o.ID == c.Order })
	o, seen := s.saved[place], time.Now().Add(-2*poll-time.Millisecond)
	lowers := (point == "mw" && c.Value < s.values[point]) || (point == "volts" && c.Value > s.values[point])
	if strings.HasPrefix(point, "spare-") {
		s.values["spare"] = flag(point == "spare-trip")
	}
	if !lowers && !strings.HasSuffix(point, "shut") {
		return
	}
	if s.counts[point]++; point == "spare-shut" && automatic(o.ID) && o.Opened.After(s.sagSince) {
		s.spareCloses++
	}
	shedsMore := func(newer *verify.Outcome) bool {
		amount, _ := strconv.ParseFloat(newer.Winner, 64) // A restore sheds 0.
		return point != "spare-shut" && newer.Opened.Before(seen) && amount > map[string]float64{"mw": c.Value, "volts": 30}[point]
	}
	for what, broken := range map[string]bool{
		"though it has been locked out": slices.ContainsFunc(s.lockedOut, func(when time.Time) bool { return when.After(o.Opened) && when.Before(seen) }),
		"for a restore in a sag":        string(o.Body) == "restore" && !s.sagSince.IsZero() && s.sagSince.Before(seen),
		"for a proposal to shed":        lowers && automatic(o.ID) && sheds(o),
		"after a newer order for more":  slices.ContainsFunc(s.saved[place+1:], shedsMore),
		"twice in one sag":              point == "spare-shut" && s.spareCloses > 1,
	} {
		if broken {
			s.wrong(point + " came " + what)
		}
	}
}

// heal ends all faults, and has people put everything back. The next sag must then move all four outputs.
func (s *substation) heal() {
	for _, at := range s.sites {
		at.ownOff.Store(0)
		s.with(func() { at.answer = nil })
	}
	s.order("restore", "restore")
	time.Sleep(2 * validFor)
	for point, value := range map[string]float64{"position": 0, "spare": 1, "mw": 0, "volts": 100} {
		s.set(point, value)
	}
	s.hertz(49.3)
	s.automatic("shed", "30")
	time.Sleep(10 * second)
	s.with(func() {
		if got := fmt.Sprint(s.values["position"], s.values["spare"], s.values["mw"], s.values["volts"]); got != "1 0 30 95" {
			s.wrong("with all faults ended, a shed left the outputs at " + got)
		}
	})
}

func TestNoSagHasLoadPutBackOrAReserveClosedTwice(t *testing.T) {
	tooltest.Slow(t)
	n := *seedCount
	if n == 0 {
		n = uint64(tooltest.Sweep(40, 400))
	}
	counts := eachSeed(t, *firstSeed, n, func(t *testing.T, seed uint64, counts map[string]int) {
		onBench(t, substationFile, func(b *bench) {
			s := &substation{bench: b, random: rand.New(rand.NewPCG(seed, 2)), judge: judge{counts: counts}}
			if s.random.IntN(2) == 0 {
				b.addSite(stationTables + substationFile)
			}
			b.selects.Store(s.random.Int64N(2) * int64(800*time.Millisecond))
			b.with(func() { b.witness, b.values["spare"], b.values["volts"] = s.witness, 1, 100 })
			for range 4 {
				s.playSag()
			}
			if s.heal(); len(s.wrongs) > 0 {
				t.Errorf("%s\n%s\n\n%s", s.wrongs[0], strings.Join(s.told, "\n"), b.logged())
			}
		})
	})
	t.Log(counts)
	for _, point := range []string{"shut", "spare-shut", "mw"} {
		if counts[point] < int(n/2) {
			t.Errorf("%s was sent too seldom for the test to show anything: %v", point, counts)
		}
	}
}
