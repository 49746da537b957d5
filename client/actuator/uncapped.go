package actuator

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/verify"
)

// sweepRest is how many times as long as a sweep took the next one waits. While an old slot is unknown, each reads again from there on.
const sweepRest = 4

// sweep reads the slots from before the manifest's cap on validity, where a tally of the first release may still be in force.
// It reads each once and not at every start, since they can span a year.
func (a *Actuator) sweep(ctx context.Context) {
	for ctx.Err() == nil {
		began := time.Now()
		if err := a.sweepOnce(ctx); err != nil {
			a.complain(ctx, "older slots cannot be read yet", err)
		}
		pause(ctx, max(rereadAfter, sweepRest*time.Since(began)), nil)
	}
}

func (a *Actuator) sweepOnce(ctx context.Context) error {
	below, _ := a.window()
	a.mu.Lock()
	earliest, swept := a.schedule.Uncapped(a.config.Now()), a.state.SweptBelow
	a.mu.Unlock()
	if earliest >= below || swept == below {
		return nil
	}
	if swept == 0 || swept > below { // The clock has been put back, so a tally that seemed expired may not be.
		oldest, err := a.config.Host.OldestSlot(ctx, a.config.Authority)
		if err != nil {
			return err
		}
		swept = oldest
	}
	// Recent slots come first, since their orders tend to expire first. Stretches double, so that few are followed up to the present.
	earliest, done := max(earliest, swept), below
	for length := uint64(slotsAtOnce); below > earliest; length *= 2 {
		from := below - min(length, below-earliest)
		open, err := a.sweepStretch(ctx, from, below)
		if err != nil {
			return err
		}
		if open < below {
			done = open
		}
		below = from
	}
	return a.noteSwept(done)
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
	return a.state.closed(o)
}

// noteSwept stops short of any order that is unfinished, which a crash would lose. It spares the disk until a listing's worth of slots has passed.
func (a *Actuator) noteSwept(below uint64) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	before := a.state.SweptBelow
	a.state.SweptBelow = slices.Min(slices.AppendSeq([]uint64{below}, maps.Keys(a.waiting)))
	if a.state.SweptBelow/slotsAtOnce == before/slotsAtOnce {
		return nil
	}
	return a.state.save()
}
