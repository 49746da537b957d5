package trace

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/plan"
)

// cause is something that a round's time goes on.
type cause int

const (
	opening cause = iota
	timeout
	onWire
	queue
	work
	hold
	voter
	opener
	unfollowed
	noQuorum
	numCauses
)

var causes = [numCauses]struct{ name, meaning string }{
	opening:    {"opening", "from the schedule's instant until the motion leaves"},
	timeout:    {"timeout", "until the opener lists the missing voters"},
	onWire:     {"wire", "the links' delay"},
	queue:      {"queue", "on top of that, until the next host's loop has checked the frame"},
	work:       {"work", "the rest of the batch of events that took the frame"},
	hold:       {"hold", "from there until the packet leaves that relay: pacing, and waits for company"},
	voter:      {"voter", "from there until the reply leaves: the agent, signing, a sync, the gap between bundles"},
	opener:     {"opener", "from the quorum's last reply to the next call: further ballots, sums and checks"},
	unfollowed: {"unfollowed", "a step whose deciding reply could not be followed"},
	noQuorum:   {"no quorum", "from the last call of a round that got no further, to its deadline"},
}

// spent is time by cause.
type spent [numCauses]time.Duration

func (s *spent) add(more spent) {
	for c, d := range more {
		s[c] += d
	}
}

func (s spent) total() (sum time.Duration) {
	for _, d := range s {
		sum += d
	}
	return sum
}

// leg is the time that a round spent on its way to one host, and there.
type leg struct {
	step quorum.CallKind
	// what says which packet came, or is empty for a wait at the opener.
	what string
	host int
	spent
}

// account is where one round's time went. Its legs follow each other, with no gap.
type account struct {
	roundID
	// opens counts from the start of the measured part.
	opens time.Duration
	legs  []leg
}

func (a *account) sum() (sum spent) {
	for _, l := range a.legs {
		sum.add(l.spent)
	}
	return sum
}

// accounts returns those of the measured rounds. The run's time is 0 at zero, which counts from 1970.
func (t *traces) accounts(zero time.Duration) (all []account) {
	s := t.plan.Scenario
	for id, calls := range t.rounds {
		phase := (t.plan.Opens(plan.Round{Authority: id.authority})%s.Voting.Period + s.Voting.Period) % s.Voting.Period
		opens := time.Duration(id.slot)*s.Voting.Period + phase
		if calls[quorum.CallMotion] == nil || opens < zero || opens >= zero+s.Duration {
			continue
		}
		a := account{roundID: id, opens: opens - zero}
		opens += t.sources[id.opener].Behind // It keeps the schedule by its own clock.
		a.legs = []leg{{step: quorum.CallMotion, host: id.opener, spent: spent{opening: calls[quorum.CallMotion].calls[0].at - opens}}}
		for i, kind := range steps[:len(steps)-1] {
			this, next := calls[kind], calls[steps[i+1]]
			if next == nil {
				a.legs = append(a.legs, leg{step: kind, host: id.opener, spent: spent{noQuorum: max(0, opens+s.Voting.Deadline-this.calls[0].at)}})
				break
			}
			a.legs = append(a.legs, t.legs(this, next.calls[0].at)...)
		}
		all = append(all, a)
	}
	return all
}

// legs follows a step from its call to the next, which left at end.
func (t *traces) legs(s *step, end time.Duration) []leg {
	began := s.calls[0].at
	reply, ok := t.deciding(s)
	var up, down []crossing
	asked := s.calls[0]
	if ok {
		up = t.way(reply.origin, s.opener, end)
	}
	// A voter that was not told to flood at once does so for the last list that it had.
	for i := 0; up != nil && i < len(s.calls) && (down == nil || reply.flooded && !s.floods); i++ {
		if way := t.way(s.calls[i], reply.host, up[0].left); way != nil {
			asked, down = s.calls[i], way
		}
	}
	if down == nil {
		return []leg{{step: s.step, host: s.opener, spent: spent{unfollowed: end - began}}}
	}
	legs := []leg{{step: s.step, host: s.opener, spent: spent{timeout: asked.at - began, hold: down[0].left - asked.at}}}
	hops := slices.Concat(down, up)
	for i, hop := range hops {
		l, leaves, rest := leg{step: s.step, what: "call", host: hop.to}, end, hold
		if i+1 < len(hops) {
			leaves = hops[i+1].left
		}
		switch {
		case i == len(down)-1:
			rest = voter
		case i == len(hops)-1:
			rest = opener
		}
		if i >= len(down) {
			l.what = map[bool]string{false: "reply", true: "flooded reply"}[reply.flooded]
		}
		done := min(hop.done, leaves)
		l.spent[onWire] = min(t.delay(hop), hop.taken-hop.left)
		l.spent[queue], l.spent[work], l.spent[rest] = hop.taken-hop.left-l.spent[onWire], done-hop.taken, leaves-done
		legs = append(legs, l)
	}
	return legs
}

func (t *traces) delay(hop crossing) time.Duration {
	i := slices.IndexFunc(t.plan.Links, func(l plan.Link) bool { return l.A == min(hop.from, hop.to) && l.B == max(hop.from, hop.to) })
	return t.plan.Links[i].Delay
}
