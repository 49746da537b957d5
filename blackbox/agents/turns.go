package agents

import (
	"fmt"
	"sync"
	"time"

	"github.com/quarantine-mesh/qmesh/blackbox/record"
	"github.com/quarantine-mesh/qmesh/blackbox/site"
)

const (
	// queueLimit is how long a caller waits behind its host's other proposals and the other hosts' turns.
	queueLimit = 25 * time.Second
	// queueGap is the time between the proposals of a burst, and how long one waits that is to be abandoned.
	queueGap = 150 * time.Millisecond
	burst    = 3
)

// eager reports whether all of an authority's hosts propose all the time.
func eager(a *site.Authority) bool { return a.Name == site.Shared || a.Name == site.Rogue }

// startWide sets to work the agents that only a wide site has, and the operator.
func (l *Load) startWide() {
	for _, h := range l.hosts {
		for _, p := range h.proposers {
			if eager(p.authority) {
				l.workers.Go(func() { l.queue(h, p.authority) })
			} else {
				l.workers.Go(func() { l.repeat(h, p.authority) })
				l.workers.Go(func() { l.misuse(h, p.authority) })
			}
		}
	}
	for _, a := range l.site.Authorities {
		for _, host := range l.site.Actuators(&a) {
			l.listeners.Go(func() { l.actuate(l.hosts[host], &a) })
		}
	}
	l.workers.Go(l.changeManifests)
	l.workers.Go(l.archiveAndPrune)
	l.startLetters()
}

// queue keeps a host's queue from running dry. In Shared it proposes in bursts, with an urgent proposal now and then,
// and one at the back whose caller gives up.
func (l *Load) queue(h *host, a *site.Authority) {
	dice := l.site.Dice("queue", h.index, a.Name)
	for n := 0; sleep(l.working, queueGap); n++ {
		size := 1
		if a.Name == site.Shared {
			size += dice.IntN(burst + 1)
		}
		var calls sync.WaitGroup
		for place := range size {
			call, limit := l.newProposal(h, a, fmt.Sprintf("%s-%s-%d-%d", a.Name, h.Name, n, place)), queueLimit
			if place == burst {
				call.Abandoned, limit = true, queueGap
			} else {
				call.Urgent = place > 0 && dice.IntN(3) == 0
			}
			calls.Go(func() {
				l.open(h, &call, limit)
				l.note(func(r *record.Record) { r.Proposals = append(r.Proposals, call) })
			})
			sleep(l.listening, queueGap)
		}
		calls.Wait()
	}
}

// repeat keeps proposing ids that are known to be saved, whichever host opened them.
func (l *Load) repeat(h *host, a *site.Authority) {
	dice := l.site.Dice("repeat", h.index, a.Name)
	for sleep(l.working, dice.Below(10*time.Second)) {
		var ids []string
		l.note(func(*record.Record) { ids = l.savedIDs[a.Name] })
		if len(ids) == 0 {
			continue
		}
		call := l.newProposal(h, a, ids[dice.IntN(len(ids))])
		call.Again = true
		l.open(h, &call, 4*a.Period+l.patience)
		l.note(func(r *record.Record) {
			r.Repeats = append(r.Repeats, call)
			if !call.Repeated && !l.seen[call.Slot] { // It may have opened a round.
				r.Proposals = append(r.Proposals, call)
			}
		})
	}
}
