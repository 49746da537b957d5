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

// rivalry is a story with agents that are no operators, a lockout, a device that fails, boots, and cuts that outlast orders.
type rivalry struct {
	*story
	// lockedAt is when the lockout was last seen set, and spent holds the sheds after which gateways have closed the breaker.
	lockedAt time.Time
	spent    map[string]bool
}

// standing replays orders, and returns the agents whose sheds by hand stand, and the newest shed unless it has been restored by hand.
func standing(orders []*verify.Outcome) (holders []string, shed *verify.Outcome) {
	for _, o := range orders {
		switch {
		case !restores(o):
			shed = o
			if o.Proposer == "dispatcher" {
				holders = nil
			}
			if !automatic(o.ID) {
				holders = append(holders, o.Proposer)
			}
		case !automatic(o.ID) && mayUndo(o, holders):
			holders, shed = nil, nil
		}
	}
	return holders, shed
}

func mayUndo(o *verify.Outcome, holders []string) bool {
	return o.Proposer == "dispatcher" || !slices.ContainsFunc(holders, func(agent string) bool { return automatic(o.ID) || agent != o.Proposer })
}

func (s *rivalry) judge(at string, c field.Command) {
	s.tell("the breaker gets ", at, " for ", c.Order)
	s.counts[at]++
	place := slices.IndexFunc(s.unseen, func(o *verify.Outcome) bool { return o.ID == c.Order })
	o := s.unseen[place]
	holders, shed := standing(s.unseen[:place])
	for what, wrong := range map[string]bool{
		"after its order's expiry":           time.Now().After(o.Expires),
		"twice for one order":                at == "shut" && s.closed[o.ID],
		"though another agent's shed stands": at == "shut" && !mayUndo(o, holders),
		"though it has been locked out":      at == "shut" && s.lockedAt.Sub(o.Opened) > second/2,
		"for a proposal, with no shed left":  at == "shut" && automatic(o.ID) && (shed == nil || s.spent[shed.ID]),
		"after a newer order to shed": at == "shut" && slices.ContainsFunc(s.unseen[place:], func(newer *verify.Outcome) bool {
			return !restores(newer) && time.Since(newer.Opened) > justNow
		}),
	} {
		if wrong {
			s.t.Errorf("%s came %s:\n%s", at, what, strings.Join(s.told, "\n"))
		}
	}
	if s.closed[o.ID] = true; at == "shut" && shed != nil {
		s.spent[shed.ID] = true
	}
}

func (s *rivalry) draw() {
	switch step := s.random.IntN(20); step {
	case 0, 1:
		s.with(func() { s.cutOff = !s.cutOff })
	case 2:
		s.lags = !s.lags && s.random.IntN(2) == 0
	case 3:
		s.with(func() { s.answer = []error{nil, nil, field.ErrNotSent, field.ErrFailed, errSilent}[s.random.IntN(5)] })
	case 4:
		s.set("position", 1)
	case 5:
		s.set("lockout", 1)
		time.Sleep(second)
		s.with(func() { s.values["lockout"], s.lockedAt = 0, time.Now() })
	case 6:
		s.snapshot = tooltest.Must(os.ReadFile(s.g.ledger.file.Path))
	case 7:
		s.stop()
		if s.random.IntN(2) == 0 {
			s.marks.Clear()
			tooltest.Must(0, s.g.ledger.file.Replace(s.snapshot))
		}
		time.Sleep(second)
		s.start()
		s.backlog = slices.Clone(s.unseen)
	case 8:
		time.Sleep(validFor)
	default:
		s.save()
		if o := s.backlog[len(s.backlog)-1]; !automatic(o.ID) {
			s.with(func() { o.Proposer = []string{"dispatcher", "dispatcher", "gateway-1", "gateway-2"}[s.random.IntN(4)] })
		}
	}
	s.with(func() {
		s.tell("cut ", s.cutOff, ", lag ", s.lags, ", answer ", s.answer, ", locked ", s.lockedAt.Format("04:05"))
	})
	if !s.lags { // A host that is cut off still has what was saved before.
		for _, i := range s.random.Perm(len(s.backlog)) {
			s.give(s.backlog[i])
		}
		s.backlog = nil
	}
	time.Sleep(time.Duration(100+s.random.IntN(4000)) * time.Millisecond)
}

func TestBreakerIsClosedOnlyOnceAndByThoseWhoMay(t *testing.T) {
	counts := map[string]int{}
	for seed := range uint64(tooltest.Sweep(18, 100)) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			onBench(t, drawnTables, func(b *bench) {
				s := &rivalry{spent: map[string]bool{}, story: &story{bench: b, random: rand.New(rand.NewPCG(seed, 1)), closed: map[string]bool{}, counts: counts}}
				s.snapshot = tooltest.Must(os.ReadFile(b.g.ledger.file.Path))
				b.with(func() { b.witness = s.judge })
				for range 80 {
					s.draw()
				}
			})
		})
	}
	if counts["trip"] < 10 || counts["shut"] < 10 {
		t.Errorf("too little happened for the test to show anything: %v", counts)
	}
}
