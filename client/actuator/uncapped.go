package actuator

import (
	"context"
	"time"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/verify"
)

// sweepRest is how many times as long as a sweep took the next one waits. While an old slot is unknown, each reads again from there on.
const sweepRest = 4

// sweep reads the slots from before the manifest's cap on validity, where a tally of the first release may still be in force.
// They can span a year, so it reads each once after a start. How far it has got is the host's word, and is not stored.
func (a *Actuator) sweep(ctx context.Context) {
	for swept := uint64(0); ctx.Err() == nil; {
		began := time.Now()
		if below, err := a.sweepOnce(ctx, swept); err == nil {
			swept = below
		} else {
			a.complain(ctx, "older slots cannot be read yet", err)
		}
		pause(ctx, max(rereadAfter, sweepRest*time.Since(began)), nil)
	}
}

// sweepOnce is given the slot before which all have been read, and returns that anew.
func (a *Actuator) sweepOnce(ctx context.Context, swept uint64) (uint64, error) {
	below, _ := a.window()
	a.mu.Lock()
	earliest := a.schedule.Uncapped(a.clock.Own())
	a.mu.Unlock()
	if earliest >= below || swept == below {
		return swept, nil
	}
	if swept == 0 || swept > below { // The clock has been put back, so a tally that seemed expired may not be.
		oldest, err := a.config.Host.OldestSlot(ctx, a.config.Authority)
		if err != nil {
			return 0, err
		}
		swept = oldest
	}
	// Recent slots come first, since their orders tend to expire first. Stretches double, so that few are followed up to the present.
	earliest, done := max(earliest, swept), below
	for length := uint64(slotsAtOnce); below > earliest; length *= 2 {
		from := below - min(length, below-earliest)
		open, err := a.sweepStretch(ctx, from, below)
		if err != nil {
			return 0, err
		}
		if open < below {
			done = open
		}
		below = from
	}
	return done, nil
}

// sweepStretch queues the orders in force that a stretch of slots holds. It reads on to the present while one of them may yet turn out
// to be superseded. It returns the first slot of the stretch whose outcome is unknown, or else below.
func (a *Actuator) sweepStretch(ctx context.Context, from, below uint64) (open uint64, err error) {
	_, present := a.window()
	var found []*verify.Outcome
	latest := map[string]bool{} // The subjects of the orders found that nothing supersedes so far.
	for open = below; from < below || (len(latest) > 0 && from <= present); from += slotsAtOnce {
		results, err := a.config.Host.SlotsWithEvidence(ctx, a.config.Authority, from, slotsAtOnce)
		if err != nil {
			return 0, err
		}
		for _, r := range results {
			wanted := r.GetSlot() < below && !a.seemsExpired(r)
			if holdsNoTally(r) || (r.GetState() == client.Saved && !wanted && len(latest) == 0) {
				continue
			}
			o, err := a.judge(ctx, r.GetEvidence())
			if err != nil {
				open = min(open, r.GetSlot())
				continue
			}
			subject, isOrder := a.subject(o)
			switch {
			case !isOrder:
			case wanted && !a.closed(o):
				found, latest[subject] = append(found, o), true
			case latest[subject]:
				found = append(found, o)
				delete(latest, subject)
			}
		}
	}
	a.queue(found)
	return open, nil
}

func (a *Actuator) closed(o *verify.Outcome) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	closed, _ := a.state.closed(o)
	return closed
}

// seemsExpired takes the host's word. By lying it could only withhold an order.
func (a *Actuator) seemsExpired(r *client.Result) bool {
	return r.GetState() == client.Saved && r.GetExpires() != nil && r.GetExpires().AsTime().Before(a.clock.Own())
}
