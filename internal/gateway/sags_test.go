package gateway

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// station draws sags and drills for two breakers and a level. It waits for each order, so it knows just what must come of it.
type station struct {
	*bench
	random *rand.Rand
	counts map[string]int
	// open holds the contacts that the orders so far want open.
	open        map[string]bool
	meterIsDead bool
}

// stationBreakers is sorted by stage. Each breaker's commands begin with its prefix.
var stationBreakers = []struct {
	contact, prefix string
	stage           int
}{{"position", "", 30}, {"tie", "tie-", 60}}

// happens draws whether something does, and counts it.
func (s *station) happens(what string, oneIn int) bool {
	if s.random.IntN(oneIn) != 0 {
		return false
	}
	s.counts[what]++
	s.t.Log(time.Now().Format(time.TimeOnly), what)
	return true
}

func (s *station) hertz(value float64) {
	s.set("frequency", value*flag(!s.meterIsDead))
	time.Sleep(second)
}

// shedTo wants one command for each output that is short of an amount, whatever the fault, and no alarm.
func (s *station) shedTo(proposer string, amount int) {
	commands := []string{fmt.Sprint("mw=", amount)}
	for _, breaker := range stationBreakers {
		if breaker.stage <= amount && !s.open[breaker.contact] {
			s.open[breaker.contact], commands = true, append(commands, breaker.prefix+"trip=1")
		}
	}
	o := s.outcome(proposer, "shed", fmt.Sprint(amount))
	switch {
	case s.happens("restart", 4):
		s.stop()
		s.save(o)
		s.restart(second)
	case s.happens("lost command", 3):
		s.with(func() { s.answer, s.lost = errSilent, true })
		s.give(o)
	case s.happens("dead link", 2):
		s.with(func() { s.answer = field.ErrNotSent })
		s.give(o)
	default:
		s.give(o)
	}
	time.Sleep(second)
	s.with(func() { s.answer, s.lost = nil, false })
	slices.Sort(commands)
	s.wantSorted(8*second, strings.Join(commands, " "))
}

// restoreOne has a breaker restored. If it or the meter is out of reach until the order has expired, that pages, and it is closed by hand.
func (s *station) restoreOne(proposer string, stage int) {
	breaker, question := stationBreakers[stage], []string{"restore", "second"}[stage]
	switch _, unread := s.g.points["frequency"].read(); {
	case unread != nil:
		s.give(s.outcome(proposer, question, "restore"))
		s.want(validFor+second, "", heldBack)
		s.set(breaker.contact, 0)
		s.want(5*second, "", "")
	case s.happens("missed restore", 4):
		s.with(func() { s.answer = field.ErrNotSent })
		s.give(s.outcome(proposer, question, "restore"))
		s.want(validFor+second, "", missed)
		s.with(func() { s.answer = nil })
		s.want(5*second, "", missed)
		s.set(breaker.contact, 0)
		s.want(5*second, "", "")
	default:
		s.give(s.outcome(proposer, question, "restore"))
		s.want(validFor+second, breaker.prefix+"shut=1", "")
	}
	s.open[breaker.contact] = false
}

// calmDown lasts until all orders have expired. The gateway may be down meanwhile. What is still shed is then put back by hand.
func (s *station) calmDown() {
	if s.hertz(50); s.happens("down in the calm", 2) {
		s.restart(time.Minute)
	} else {
		time.Sleep(time.Minute)
	}
	for contact := range s.open {
		s.with(func() { s.move(contact, 0) })
	}
	clear(s.open)
	s.set("mw", 0)
	s.want(5*second, "", "")
	s.meterIsDead = s.happens("dead meter", 4)
}

func (s *station) sagTo(hertz float64, amount int) {
	s.with(func() { s.asked = nil })
	s.hertz(hertz)
	s.wantAsked(second, map[bool]string{false: "shed"}[s.meterIsDead])
	s.shedTo("", amount)
}

func (s *station) playSag() {
	if s.sagTo(49.3, 30); s.happens("deeper sag", 2) {
		s.sagTo(48.5, 60)
	}
	s.hertz(49.7)
	time.Sleep(validFor)
	for stage, breaker := range stationBreakers {
		if s.open[breaker.contact] && s.happens("restore by gateways", 2) {
			s.restoreOne("", stage)
		}
	}
}

// playDrill is an operator's shed, which is restored in steps. Between them the feeder may close by itself.
func (s *station) playDrill() {
	s.shedTo("dispatcher", 60)
	s.restoreOne("dispatcher", 1)
	if s.happens("feeder closes by itself", 2) {
		s.set("position", 0)
		s.want(5*second, "", mismatched)
		s.order("restore", "restore")
	} else {
		s.restoreOne("dispatcher", 0)
	}
	s.set("frequency", 50) // No load is put back behind a dead meter.
	s.order("shed", "0")
	s.want(5*second, "mw=0", "")
}

func TestFeedersAreShedInEverySagAndPageJustWhenTheyAreNotAsOrdered(t *testing.T) {
	tooltest.Slow(t)
	tables := `level.mw = { device = "rtu", at = "mw", read_back = "mw", sheds = "up" }` +
		strings.NewReplacer("open = [", "set = [{ level = 'mw' }]\nopen = [", `"2s"`, `"1h"`, `"8s"`, `"1h"`, `operations = "none"`, "operations = 'a'").Replace(withTie)
	counts := eachSeed(t, 0, uint64(tooltest.Sweep(12, 48)), func(t *testing.T, seed uint64, counts map[string]int) {
		onBenchWithTie(t, tables, func(b *bench) {
			s := &station{bench: b, random: rand.New(rand.NewPCG(seed, 1)), counts: counts, open: map[string]bool{}}
			for range 8 {
				if s.happens("drill", 4) {
					s.playDrill()
				} else {
					s.playSag()
				}
				s.calmDown()
			}
		})
	})
	for _, what := range []string{
		"restart", "lost command", "dead link", "missed restore", "down in the calm", "dead meter", "deeper sag", "restore by gateways", "feeder closes by itself",
	} {
		if counts[what] < 2 {
			t.Errorf("%q happened too seldom for the test to show anything", what)
		}
	}
}
