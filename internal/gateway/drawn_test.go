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

// drawnTables has one breaker, with a trip coil and a close coil.
const drawnTables = `
	[question.shed]
	amounts = [0, 100, 10]
	write = [{ device = "rtu", at = "trip", at_least = 30, value = 1, confirm = "position" }]
	[question.restore]
	restores = "shed"
	options = ["restore", "hold"]
	otherwise = "hold"
	write = [{ device = "rtu", at = "shut", when = "restore", value = 1, confirm = "position", confirm_value = 0, lockout = "lockout" }]
`

// story draws orders and faults, and judges by what the breaker gets. It knows the true time, and all that is saved.
type story struct {
	*bench
	random *rand.Rand
	// backlog holds the orders that the gateway has not been given. It is given none while its host is cut off, or it lags.
	backlog  []*verify.Outcome
	lags     bool
	snapshot []byte
	// closed holds the orders for which the breaker has been closed. The bench's lock guards it, and the rest.
	closed map[string]bool
	told   []string
	counts map[string]int
}

func (s *story) tell(what ...any) {
	s.told = append(s.told, time.Now().Format("04:05.000 ")+fmt.Sprint(what...))
}

func restores(o *verify.Outcome) bool { return string(o.Body) == "restore" }

func (s *story) judge(at string, c field.Command) {
	s.tell("the breaker gets ", at, " for ", c.Order)
	s.counts[at]++
	place := slices.IndexFunc(s.unseen, func(o *verify.Outcome) bool { return o.ID == c.Order })
	o, before, after := s.unseen[place], s.unseen[:place], s.unseen[place+1:]
	wrong := func(what string) { s.t.Errorf("%s came %s:\n%s", at, what, strings.Join(s.told, "\n")) }
	if time.Now().After(o.Expires) {
		wrong("after its order's expiry")
	}
	if at == "trip" {
		return
	}
	if slices.ContainsFunc(after, func(newer *verify.Outcome) bool { return !restores(newer) && time.Since(newer.Opened) > justNow }) {
		wrong("after a newer order to shed")
	}
	if s.closed[o.ID] {
		wrong("twice for one order")
	}
	s.closed[o.ID] = true
	byHand := slices.DeleteFunc(slices.Clone(before), func(o *verify.Outcome) bool { return automatic(o.ID) })
	if automatic(o.ID) && (place == 0 || restores(before[place-1]) || (len(byHand) > 0 && !restores(byHand[len(byHand)-1]))) {
		wrong("for a gateway's proposal, and no gateway's proposal had shed")
	}
}

func (s *story) save() {
	kind := s.random.IntN(2)
	o := s.outcome([]string{"shed", "restore"}[kind], []string{"30", "restore"}[kind], s.random.IntN(2) == 0)
	if automatic(o.ID) {
		o.ID += []string{"+", "0"}[kind] // What another gateway has proposed it for.
	}
	o.Authority, o.Expires = []string{"main", "south"}[s.random.IntN(2)], o.Opened.Add(time.Duration(4+s.random.IntN(30))*second)
	s.with(func() {
		s.unseen = append(s.unseen, o)
		s.tell("saved ", o.ID, " ", o.Winner, " until ", o.Expires.Format("04:05"))
	})
	s.backlog = append(s.backlog, o)
}

// deliver hands the backlog over in any order.
func (s *story) deliver() {
	if s.cutOff || s.lags {
		return
	}
	for _, i := range s.random.Perm(len(s.backlog)) {
		s.give(s.backlog[i])
	}
	s.backlog = nil
}

func (s *story) kill(meanwhile func(path string)) {
	s.stop()
	meanwhile(s.g.ledger.file.Path)
	for range s.random.IntN(3) {
		time.Sleep(second)
		s.save()
	}
	time.Sleep(second)
	s.start()
	s.backlog = slices.Clone(s.unseen)
}

func (s *story) draw() {
	toggle := func(fault *bool) func() {
		return func() { s.with(func() { *fault = !*fault && s.random.IntN(2) == 0 }) }
	}
	type step struct {
		name string
		do   func()
	}
	steps := []step{
		{"cut", toggle(&s.cutOff)}, {"lag", toggle(&s.lags)}, {"standby", toggle(&s.twin)},
		{"device", func() { s.with(func() { s.answer = []error{nil, nil, field.ErrNotSent, errSilent}[s.random.IntN(4)] }) }},
		{"hand", func() { s.set("position", 1) }},
		{"kill", func() { s.kill(func(string) {}) }},
		{"backup", func() { s.snapshot = tooltest.Must(os.ReadFile(s.g.ledger.file.Path)) }},
		{"old disk", func() { s.kill(func(path string) { tooltest.Must(0, os.WriteFile(path, s.snapshot, 0o600)) }) }},
		{"lost disk", func() { s.kill(func(string) { tooltest.Must(0, os.RemoveAll(s.g.mesh.State)) }) }},
		{"clock", func() {
			s.setClocks([]time.Duration{0, 0, 0, -20 * second, -time.Hour, 2 * time.Hour}[s.random.IntN(6)], 0)
		}},
	}
	if at := s.random.IntN(2 * len(steps)); at < len(steps) {
		steps[at].do()
		s.with(func() { s.tell(steps[at].name, ": cut ", s.cutOff, ", lag ", s.lags, ", answer ", s.answer) })
	} else {
		s.save()
	}
	s.deliver()
	time.Sleep(time.Duration(100+s.random.IntN(4000)) * time.Millisecond)
}

// calm ends all faults. The breaker must then be where the newest order wants it, or an alarm must say that it is not.
func (s *story) calm() {
	s.with(func() { s.cutOff, s.lags, s.twin, s.answer = false, false, false, nil })
	s.setClocks(0, 0)
	s.deliver()
	time.Sleep(10 * second)
	alarms := s.g.countAlarms()
	s.with(func() {
		s.tell("calm")
		if len(s.unseen) == 0 {
			return
		}
		newest, open := s.unseen[len(s.unseen)-1], s.values["position"] == 1
		if owed := !restores(newest) || !automatic(newest.ID); owed && open == restores(newest) && alarms[missed]+alarms[mismatched]+alarms[heldBack] == 0 {
			s.t.Errorf("the newest order is neither in effect nor alarmed:\n%s", strings.Join(s.told, "\n"))
		}
	})
}

func TestBreakerGetsNoStaleOrRepeatedCloseAndMissesNoOrderInSilence(t *testing.T) {
	counts := map[string]int{}
	for seed := range uint64(tooltest.Sweep(60, 150)) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			onBench(t, drawnTables, func(b *bench) {
				s := &story{bench: b, random: rand.New(rand.NewPCG(seed, 0)), closed: map[string]bool{}, counts: counts, snapshot: []byte("{}")}
				b.with(func() { b.witness = s.judge })
				for range 3 {
					for range 15 {
						s.draw()
					}
					s.calm()
				}
			})
		})
	}
	if counts["trip"] < 20 || counts["shut"] < 20 {
		t.Errorf("too little happened for the test to show anything: %v", counts)
	}
}
