package gateway

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	"github.com/quarantine-mesh/qmesh/verify"
)

// feederTables has two stages, of which "second" restores one, and an amount. It is given the output of each stage.
const feederTables = `
	[question.shed]
	point = "frequency"
	amounts = [0, 100, 10]
	vote = [{ below = 49.0, choose = 60 }, { below = 49.5, choose = 30 }]
	propose = { below = 49.5 }
	write = [{ device = "rtu", at = %[1]q, at_least = 30, value = 1 }, { device = "rtu", at = %[2]q, at_least = 60, value = 1 }, { device = "rtu", at = "amount" }]
	[question.restore]
	restores = "shed"
	options = ["restore", "hold"]
	otherwise = "hold"
	write = [{ device = "rtu", at = %[1]q, when = "restore", value = 0, lockout = "lockout" }, { device = "rtu", at = %[2]q, when = "restore", value = 0, lockout = "lockout" }]
	[question.second]
	restores = "shed"
	options = ["restore", "hold"]
	otherwise = "hold"
	write = [{ device = "rtu", at = %[2]q, when = "restore", value = 0, lockout = "lockout" }]
`

// feeder is a breaker as its people see it. The bench's lock guards it.
type feeder struct {
	at    string
	stage float64
	// blind is set if the gateway cannot read it.
	blind bool
	// shed is what the last order for it asks for, and watched is set while anything else must page.
	shed, watched bool
}

// substation draws sags and what goes wrong in them. Unlike a story it waits for each order, so it knows just what must come of it.
type substation struct {
	*bench
	random  *rand.Rand
	feeders []*feeder
	// opens and closes are the options of a third breaker, whose question is its own.
	opens, closes string
	proposes      bool
	meterIsDead   bool
	// unsure is set from a missed amount until the gateway has seen its event end. It must page meanwhile, if less is ordered.
	unsure bool
	// lost is the last order whose first commands were lost.
	lost              string
	history           []string
	counts, delivered map[string]int
}

func (s *substation) did(what string) {
	s.counts[what]++
	s.with(func() { s.history = append(s.history, time.Now().Format("15:04:05 ")+what) })
}

// wrong needs the bench's lock.
func (s *substation) wrong(format string, values ...any) {
	s.t.Errorf("%s:\n%s", fmt.Sprintf(format, values...), strings.Join(s.history, "\n"))
}

func (s *substation) chance(oneIn int) bool { return s.random.IntN(oneIn) == 0 }

func (s *substation) witnessCommand(at string, c field.Command) {
	command := fmt.Sprint(at, "=", c.Value, " for ", c.Order)
	s.history = append(s.history, "  "+command)
	if s.delivered[command]++; s.delivered[command] > 1 && (c.Order != s.lost || s.delivered[command] > 2) {
		s.wrong("%s came again", command)
	}
}

func (s *substation) hertz(value float64) {
	s.set("frequency", value*flag(!s.meterIsDead))
	time.Sleep(second)
}

func (s *substation) save(question, winner string, byHand bool) *verify.Outcome {
	o := s.after(question, winner, byHand)
	if question == "restore" && !byHand {
		o.ID += "0" // What another gateway has proposed it for.
	}
	s.with(func() { s.history = append(s.history, "saved "+o.ID+" "+winner) })
	return o
}

// alarmed needs neither lock.
func (s *substation) alarmed(at string) (pages bool) {
	s.g.locked(func() {
		kind := s.g.review(s.g.outputs[slices.IndexFunc(s.g.outputs, func(o *output) bool { return o.At == at })]).kind
		pages = kind != "" && kind != unconfirmed
	})
	return pages
}

// inspect wants an alarm for each feeder that is not as it was ordered, and none for one that is.
func (s *substation) inspect() {
	time.Sleep(5 * second)
	for _, f := range s.feeders {
		pages := s.alarmed(f.at)
		s.with(func() {
			if differs := f.shed != (s.values[f.at] == 1); f.watched && !f.blind && differs != pages {
				s.wrong("%s is to be shed: %v, reads %v, and pages: %v", f.at, f.shed, s.values[f.at], pages)
			}
		})
	}
}

// shed has an amount ordered under some fault, after which each feeder of that amount that can be reached must be open.
// The output for the amount itself may be out of reach.
func (s *substation) shed(amount float64, byHand bool) {
	faults := []string{"no fault", "restart"}
	if !slices.ContainsFunc(s.feeders, func(f *feeder) bool { return f.blind }) { // With nothing to read, these only page.
		faults = append(faults, "hung writer", "lost command")
	}
	fault := faults[s.random.IntN(len(faults))]
	if len(s.delivered) == 0 { // Nothing is known of the coils yet, which is when faults matter most.
		fault = faults[len(faults)-1-s.random.IntN(2)]
	}
	s.did(fault)
	switch fault {
	case "restart":
		s.stop()
	case "hung writer":
		s.with(func() { s.twin = true })
		s.restart()
	}
	o := s.save("shed", fmt.Sprint(amount), byHand)
	s.with(func() {
		s.outOfReach = map[bool]string{true: "amount"}[s.chance(2)]
		if fault == "lost command" {
			s.answer, s.deaf, s.lost = errSilent, true, o.ID
		}
	})
	if fault == "restart" {
		time.Sleep(second)
		s.start()
	}
	s.give(o)
	time.Sleep(second)
	s.with(func() { s.twin, s.answer, s.deaf = false, nil, false })
	time.Sleep(8 * second)
	pages := s.alarmed("amount")
	s.with(func() {
		if s.outOfReach == "" && (s.values["amount"] < amount || (pages && !s.unsure)) {
			s.wrong("the amount is %v, and pages: %v", s.values["amount"], pages)
		}
		s.unsure = s.unsure || s.outOfReach != ""
		for _, f := range s.feeders {
			f.shed, f.watched = f.shed || f.stage <= amount, f.stage <= amount || (f.watched && !f.shed)
			if f.stage <= amount && s.values[f.at] != 1 {
				s.wrong("%s is not shed", f.at)
			}
		}
	})
	s.inspect()
}

// restore has feeders restored, of which the last may be out of reach until the order has expired.
func (s *substation) restore(question string, byHand bool, feeders []*feeder) {
	feeders = slices.DeleteFunc(slices.Clone(feeders), func(f *feeder) bool { return !byHand && !f.shed })
	lost := ""
	if last := s.feeders[1]; slices.Contains(feeders, last) && s.chance(3) {
		lost = last.at
		s.did("missed restore")
	}
	s.with(func() { s.outOfReach = lost })
	s.give(s.save(question, "restore", byHand))
	time.Sleep(map[bool]time.Duration{true: validFor + second}[lost != ""] + second)
	s.with(func() {
		s.outOfReach = ""
		for _, f := range feeders {
			if f.shed, f.watched = false, true; f.at != lost && s.values[f.at] != 0 {
				s.wrong("%s is not restored", f.at)
			}
		}
	})
	s.inspect()
}

// calm lasts until all orders have expired. The gateway may be down meanwhile.
func (s *substation) calm() {
	s.hertz(50)
	down := s.chance(2)
	if down {
		s.did("down in the calm")
		s.stop()
	}
	time.Sleep(time.Minute)
	s.with(func() { s.outOfReach, s.values["amount"] = "", 0 })
	s.unsure = s.unsure && (down || s.meterIsDead)
	s.meterIsDead = s.chance(4)
	if down {
		s.hertz(49.3)
		s.start()
	}
}

// sag is an event that gateways deal with. It is restored by their proposal, or by hand.
func (s *substation) sag() {
	s.did(map[bool]string{true: "sag with a dead meter", false: "sag"}[s.meterIsDead])
	s.hertz(49.3)
	s.shed(30, false)
	if !s.chance(4) {
		s.with(func() { s.asked = nil })
		s.hertz(48.5)
		time.Sleep(second)
		s.with(func() {
			if !s.meterIsDead && !slices.Contains(s.asked, "shed") {
				s.wrong("the deeper sag is not asked about")
			}
		})
		s.shed(60, false)
	}
	byOrder := s.chance(3)
	if byOrder {
		s.hertz(50)
		s.restore("restore", false, s.feeders)
	}
	s.calm()
	for _, f := range s.feeders {
		if !byOrder && f.shed {
			s.did("closed by hand")
			s.with(func() { s.values[f.at], f.watched = 0, false })
		}
	}
}

// drill is an operator's shed, which is restored in two steps. Between them the first feeder may close by itself.
func (s *substation) drill() {
	s.did("drill")
	s.shed(60, true)
	s.restore("second", true, s.feeders[1:])
	if s.chance(2) {
		s.did("feeder closes by itself")
		s.set(s.feeders[0].at, 0)
		s.inspect()
	}
	s.restore("restore", true, s.feeders)
	s.calm()
}

// tie opens the third breaker while the gateway is down, and closes it. It then trips, and the state folder is lost.
func (s *substation) tie() {
	s.did("tie")
	s.stop()
	s.with(func() { s.values["position"] = 0 })
	o := s.save("breaker", s.opens, !s.proposes)
	time.Sleep(second)
	s.start()
	s.give(o)
	s.wantPosition(1)
	if s.closes == "" {
		return
	}
	o = s.save("breaker", s.closes, true)
	s.give(o)
	s.wantPosition(0)
	s.set("position", 1)
	s.stop()
	tooltest.Must(0, os.RemoveAll(s.g.mesh.State))
	for _, f := range s.feeders {
		s.with(func() { s.values[f.at], f.watched = 0, false })
	}
	s.start()
	s.give(o)
	s.wantPosition(1)
}

func (s *substation) wantPosition(want float64) {
	time.Sleep(5 * second)
	s.with(func() {
		if s.values["position"] != want {
			s.wrong("the breaker with the options %q and %q is not at %v", s.opens, s.closes, want)
		}
	})
}

func TestFeedersAreShedInEverySagAndPageJustWhenTheyAreNotAsOrdered(t *testing.T) {
	names := [][2]string{{"shed", "end-shed"}, {"de-energize", ""}, {"trip", "trip-reset"}, {"de-energize", "energize"}, {"trip-recloser", ""}}
	counts := map[string]int{}
	for seed := range tooltest.Sweep(12, 48) {
		s := &substation{random: rand.New(rand.NewPCG(uint64(seed), 1)), counts: counts, delivered: map[string]int{}}
		s.opens, s.closes, s.proposes = names[seed%len(names)][0], names[seed%len(names)][1], s.chance(2)
		s.feeders = []*feeder{{at: "a", stage: 30}, {at: "b", stage: 60}}
		if seed%2 == 1 {
			f := s.feeders[seed/2%2]
			f.at, f.blind = "topic", true
		}
		tables := fmt.Sprintf(feederTables, s.feeders[0].at, s.feeders[1].at) + namedTables(s.opens, s.closes, s.proposes)
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			onBench(t, tables, func(b *bench) {
				s.bench = b
				b.with(func() { b.witness = s.witnessCommand })
				for range 8 {
					[]func(){s.sag, s.sag, s.sag, s.drill, s.tie}[s.random.IntN(5)]()
				}
			})
		})
	}
	for _, what := range []string{"sag with a dead meter", "down in the calm", "hung writer", "lost command", "missed restore", "feeder closes by itself", "tie"} {
		if counts[what] < 2 {
			t.Errorf("%q happened too seldom for the test to show anything", what)
		}
	}
}
