package route

import (
	"cmp"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/pace"
)

const (
	// One asker gets a flooded answer in each searchGap, after answerBurst.
	answerBurst = 4
	// A busy host that has seen more than smallCrowd searches takes them for lateness too. It floods an answer only to one that is repeated within repeatWithin.
	smallCrowd, repeatWithin = 4, time.Minute
	// answerDebt is half of the burst that relays allow, since floods bunch up on their way.
	answerDebt = time.Second
	// An answer counts against its asker for answerMemory times its price. So that many greedy askers all come after a modest one.
	answerMemory = 256
	// maxWaitingBytes bounds the answers that wait. After answerWait the asker has searched again, or has no more need.
	maxWaitingBytes, answerWait = 256 << 10, lastSearchGap
)

// answers shares among the askers what relays allow this host's flooded answers.
type answers struct {
	spent   pace.Allowance
	waiting []waitingAnswer
	timer   core.Timer
}

type waitingAnswer struct {
	Search
	class core.Class
	until time.Duration
	// wide says that the search had left its origin's home, or is a repeat.
	wide bool
}

func (a *waitingAnswer) size() int { return len(a.Payload) + packetOverhead }

func (a *waitingAnswer) price() time.Duration {
	return max(core.AnswerPrice, core.AnswerPricePerKiB*time.Duration(a.size())/1024)
}

// Reply implements core.Routes.
func (r *Router) Reply(to core.Packet, port core.Port, class core.Class, payload []byte) bool {
	sent := len(to.Path) > 1 && r.env.Net.Send(to.Path.Reversed(), port, class, payload)
	d := r.destination(to.Origin)
	if !to.Flooded || d == nil || len(payload) > MaxSearchPayload || !r.floodsAnswer(d) {
		return sent
	}
	answer := Search{To: to.Origin, Answer: true, Port: port, Payload: slices.Clone(payload)}
	r.answers.waiting = append(r.answers.waiting, waitingAnswer{answer, class, r.env.Now() + answerWait, to.Ring == nil || d.searchedAgain})
	r.floodAnswers()
	return true
}

func (r *Router) floodsAnswer(d *destination) bool {
	now := r.env.Now()
	trailWillDo := !d.searchedAgain && r.env.MailHold() > 0 && r.crowd.sizeAt(now) > smallCrowd
	return !trailWillDo && d.answers.Take(now, searchGap, answerBurst)
}

// floodAnswers sends as many as are allowed, first to the askers that will then have had least.
func (r *Router) floodAnswers() {
	all, now := &r.answers, r.env.Now()
	burden := func(a waitingAnswer) time.Duration {
		return r.destinations[a.To].answered.Debt(now) + answerMemory*a.price()
	}
	slices.SortStableFunc(all.waiting, func(a, b waitingAnswer) int { return cmp.Compare(burden(a), burden(b)) })
	kept, room := all.waiting[:0], maxWaitingBytes
	for _, a := range all.waiting {
		switch {
		case now >= a.until:
		case all.spent.Debt(now) <= answerDebt:
			all.spent.Spend(now, a.price())
			// The cap forgives an asker that has had much while nobody else wanted any.
			r.destinations[a.To].answered = pace.Allowance(now + min(burden(a), answerMemory*answerWait))
			r.flood(a.Search, a.class, a.wide)
		case a.size() <= room:
			kept, room = append(kept, a), room-a.size()
		}
	}
	clear(all.waiting[len(kept):])
	if all.waiting = kept; len(kept) > 0 && all.timer == nil {
		all.timer = r.env.After(all.spent.Debt(now)-answerDebt, func() {
			all.timer = nil
			r.floodAnswers()
		})
	}
}
