package actuator

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/verify"
)

// watch finds orders in two ways. It follows the host's results, which is quick. And it reads every slot that may
// hold an order in force, which is complete. It keeps no cursor on disk, since that would be the host's word.
func (a *Actuator) watch(ctx context.Context) error {
	a.mu.Lock()
	firstStart := a.state.Manifest == 0
	a.mu.Unlock()
	for err := a.loadManifests(ctx); err != nil; err = a.loadManifests(ctx) {
		if firstStart || ctx.Err() != nil {
			return err
		}
		a.config.Log.Warn("the host's manifests are refused", "error", err)
	}
	var following sync.WaitGroup
	defer following.Wait()
	attached := make(chan struct{}, 1)
	following.Go(func() { a.follow(ctx, attached) })
	following.Go(func() { a.judgeAgain(ctx) })
	following.Go(func() { a.sweep(ctx) })
	// The slots up to the one in which the stream was attached are owed to the reading, which goes on until all are settled.
	for owed, wait := uint64(0), retryAfter; ctx.Err() == nil; {
		if pause(ctx, wait, attached) {
			_, owed = a.window()
			a.wasAway = true
		}
		wait = retryAfter
		if a.read(ctx, owed) && a.hostReports(ctx) {
			wait = rereadAfter
		}
		a.mu.Lock()
		a.catchUpBy = time.Time{}
		a.mu.Unlock()
		signal(a.found)
	}
	return ctx.Err()
}

// readLatest takes the newest rounds that the host holds, back to the first that has expired. A listing
// waits for the mesh, for seconds if voters are down, and an order saved just before a start may not last so long.
func (a *Actuator) readLatest(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, retryAfter)
	defer cancel()
	var outcomes []*verify.Outcome
	for slot := uint64(0); len(outcomes) < slotsAtOnce; {
		result, err := a.config.Host.Result(ctx, a.config.Authority, slot)
		if err != nil {
			break // The listing will tell.
		}
		if len(result.GetEvidence()) == 0 && result.GetSlot() > 1 && ctx.Err() == nil { // An overdue round does not say which came before it.
			slot = result.GetSlot() - 1
			continue
		}
		outcome, err := a.judge(ctx, result.GetEvidence())
		if err != nil || a.config.Now().After(outcome.Expires) {
			break
		}
		outcomes, slot = append(outcomes, outcome), outcome.Previous
		if slot == 0 {
			break
		}
	}
	a.queue(outcomes)
}

// hostReports is false for a host outside the electorate, which hears of the authority's rounds only if it asks.
func (a *Actuator) hostReports(ctx context.Context) bool {
	who, _ := a.config.Host.Describe(ctx) // No answer is no promise of reports.
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.network.Votes(who.GetHost(), a.config.Authority)
}

// follow signals attached whenever the host may have been away: only the first batch of a stream can be empty.
func (a *Actuator) follow(ctx context.Context, attached chan<- struct{}) {
	for ; ctx.Err() == nil; pause(ctx, retryAfter, nil) {
		first := true
		for events, err := range a.config.Host.Follow(ctx, &client.Interest{Results: true, Evidence: true, Authorities: []string{a.config.Authority}}) {
			if err != nil {
				a.complain(ctx, "the host refuses to report results", err)
				break
			}
			taken := a.take(ctx, events.GetResults())
			if first || !taken || len(events.GetResults()) == 0 {
				signal(attached)
			}
			first = false
		}
	}
}

// judgeAgain retries the results that lacked a manifest or a boundary. It does not leave them to the reading of the slots,
// since a listing waits for slots that are still open, and during a handover that can outlast an order.
func (a *Actuator) judgeAgain(ctx context.Context) {
	for ; ctx.Err() == nil; pause(ctx, retryAfter, nil) {
		a.mu.Lock()
		results := slices.Collect(maps.Values(a.unjudged))
		clear(a.unjudged)
		a.mu.Unlock()
		if len(results) > 0 {
			a.take(ctx, results)
		}
	}
}

// keepUnjudged takes the host's word for the expiry. By lying it could only withhold an order.
func (a *Actuator) keepUnjudged(r *client.Result) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(a.unjudged) < maxUnjudged && r.GetExpires().AsTime().After(a.config.Now()) {
		a.unjudged[r.GetSlot()] = r
	}
}

func (a *Actuator) complain(ctx context.Context, what string, err error) {
	if ctx.Err() == nil {
		a.config.Log.Warn(what, "error", err)
	}
}

func (a *Actuator) window() (oldest, present uint64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.schedule.InForce(a.config.Now())
}

// unsettled lists the slots that must still be read, newest first.
func (a *Actuator) unsettled() (slots []uint64) {
	oldest, present := a.window()
	a.mu.Lock()
	defer a.mu.Unlock()
	now := a.config.Now()
	maps.DeleteFunc(a.settled, func(slot uint64, _ time.Time) bool { return slot < oldest })
	maps.DeleteFunc(a.early, func(slot uint64, _ time.Time) bool { return slot < oldest })
	for slot := present; slot >= max(oldest, 1); slot-- {
		if from, known := a.settled[slot]; !known || !now.After(from) {
			slots = append(slots, slot)
		}
	}
	return slots
}

// read lists the unsettled slots, and reports whether all up to owed are settled now. It goes from the newest
// to the oldest, so that an order is known to be superseded before it is handed over.
func (a *Actuator) read(ctx context.Context, owed uint64) bool {
	if a.wasAway {
		a.wasAway = false
		a.readLatest(ctx)
	}
	// Most tallies have expired, and matter only if they supersede an older one that has not. So they are checked only then.
	var expired []*client.Result
	for slots := a.unsettled(); len(slots) > 0; {
		n := 1
		for n < len(slots) && slots[0]-slots[n] < slotsAtOnce {
			n++
		}
		wanted, from, last := slots[:n], slots[n-1], slots[0]
		slots = slots[n:]
		results, err := a.config.Host.SlotsWithEvidence(ctx, a.config.Authority, from, uint32(last-from+1))
		if err != nil {
			a.complain(ctx, "the host refuses to list slots", err)
			return false
		}
		var check []*client.Result
		for _, r := range slices.Backward(results) {
			switch {
			case !slices.Contains(wanted, r.GetSlot()):
			case a.seemsExpired(r) && !a.awaitsBefore(r.GetSlot()):
				expired = append(expired, r)
			case r.GetState() == client.Saved:
				check, expired = append(append(check, expired...), r), nil
			case holdsNoTally(r):
				a.settle(r.GetSlot(), time.Time{})
			}
		}
		a.take(ctx, check)
	}
	// A slot that is still unknown may turn out to hold an order, so the expired tallies after it are checked as well.
	from, _ := a.window()
	expired = slices.DeleteFunc(expired, func(r *client.Result) bool { return r.GetSlot() < from })
	if a.config.Missed != nil {
		a.take(ctx, expired)
		expired = nil
	}
	for _, slot := range slices.Backward(a.unsettled()) {
		oldest := len(expired) - 1
		if oldest < 0 || expired[oldest].GetSlot() != slot {
			a.take(ctx, expired)
			return slot > owed
		}
		a.settle(slot, expired[oldest].GetExpires().AsTime())
		expired = expired[:oldest]
	}
	return true
}

// seemsExpired takes the host's word. By lying it could only withhold an order.
func (a *Actuator) seemsExpired(r *client.Result) bool {
	return r.GetState() == client.Saved && r.GetExpires() != nil && r.GetExpires().AsTime().Before(a.config.Now())
}

// holdsNoTally reports whether the host says that a slot will never show one.
func holdsNoTally(r *client.Result) bool {
	return r.GetState() == client.Empty || r.GetState() == client.Archived || (r.GetState() == client.Failed && len(r.GetEvidence()) > 0)
}

// awaitsBefore reports whether an order in an earlier slot is unfinished.
func (a *Actuator) awaitsBefore(slot uint64) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return slices.ContainsFunc(slices.Collect(maps.Keys(a.waiting)), func(other uint64) bool { return other < slot })
}

func (a *Actuator) settle(slot uint64, from time.Time) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.settled[slot] = from
}

// take verifies the saved results, and queues the orders among them together. It reports whether all could be judged.
func (a *Actuator) take(ctx context.Context, results []*client.Result) bool {
	var outcomes []*verify.Outcome
	var failure error
	for _, r := range results {
		if r.GetState() != client.Saved {
			continue
		}
		outcome, err := a.judge(ctx, r.GetEvidence())
		if err != nil {
			if !errors.Is(err, verify.ErrInvalid) {
				a.keepUnjudged(r)
			}
			failure = fmt.Errorf("slot %d: %w", r.GetSlot(), err)
			continue
		}
		outcomes = append(outcomes, outcome)
	}
	if failure != nil {
		a.complain(ctx, "the host's evidence is refused", failure)
	}
	a.queue(outcomes)
	return failure == nil
}

// subject returns false for an outcome that is no order, or none for this program.
func (a *Actuator) subject(o *verify.Outcome) (string, bool) {
	// Its own times are judged later. Whether a manifest that replaces its term is dated ahead depends on the present.
	timeless, now := *o, a.config.Now()
	timeless.Opened, timeless.Expires = now, now
	allowsAmount := timeless.AllowsAmount
	if a.config.AtLeast {
		allowsAmount = timeless.AllowsAtLeast
	}
	_, noAmount := allowsAmount(a.config.Authority, a.config.Steps(o.Body), now)
	if noAmount != nil && o.Ordered && o.Winner != "" {
		if _, ours := a.config.Subject(o); ours {
			a.config.Log.Warn("an amount is no order: see Config.Steps", "slot", o.Slot, "id", o.ID, "error", noAmount)
		}
	}
	if noAmount != nil && timeless.Allows(a.config.Authority, o.Winner, now) != nil {
		return "", false
	}
	return a.config.Subject(o)
}

func (a *Actuator) queue(outcomes []*verify.Outcome) {
	subjects := map[*verify.Outcome]string{}
	for _, o := range outcomes {
		subject, isOrder := a.subject(o)
		if isOrder {
			subjects[o] = subject
		}
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	now := a.config.Now()
	for _, o := range outcomes {
		subject, isOrder := subjects[o]
		if isOrder && o.Opened.After(now) && a.early[o.Slot].IsZero() {
			a.early[o.Slot] = time.Now()
			if now.Before(o.InForceFrom()) {
				a.config.Log.Error("order is dated ahead of this machine's clock, and must wait", "slot", o.Slot, "id", o.ID, "ahead", o.Opened.Sub(now))
			}
		}
		if o.Opened.After(now.Add(rereadAfter)) { // It is read again when its time comes.
			continue
		}
		a.settled[o.Slot] = time.Time{}
		if !isOrder || a.waiting[o.Slot] != nil || a.state.closed(o) {
			continue
		}
		// An expired order is noted too, since it supersedes older ones.
		a.state.note(o, subject)
		if now.After(o.Expires) && a.config.Missed == nil {
			a.settled[o.Slot] = o.Expires
		} else {
			a.waiting[o.Slot] = &waiting{Outcome: o}
		}
	}
	a.state.compact(now)
	signal(a.found)
}

// judge returns the outcome that evidence proves for the actuator's authority.
func (a *Actuator) judge(ctx context.Context, evidence []byte) (*verify.Outcome, error) {
	a.judging.Lock()
	defer a.judging.Unlock()
	outcome, err := a.network.Outcome(evidence)
	if errors.Is(err, verify.ErrCannotJudge) && time.Since(a.loaded) >= retryAfter {
		if err := a.loadManifests(ctx); err != nil {
			return nil, err
		}
		outcome, err = a.network.Outcome(evidence)
	}
	if err == nil && outcome.Authority != a.config.Authority {
		return nil, fmt.Errorf("it is of authority %q", outcome.Authority)
	}
	return outcome, err
}

// loadManifests takes the host's chain only if it holds the newest manifest that was ever seen here.
// An older chain, or a fork, would give replaced keys their say again.
func (a *Actuator) loadManifests(ctx context.Context) error {
	pause(ctx, retryAfter-min(retryAfter, time.Since(a.loaded)), nil)
	defer func() { a.loaded = time.Now() }()
	bundle, err := a.config.Host.Manifests(ctx)
	if err != nil {
		return err
	}
	network, err := verify.Open(a.config.Network, bundle.GetManifests()...)
	if err != nil {
		return err
	}
	schedule, err := network.Schedule(a.config.Authority)
	newest, hashErr := network.ManifestHash(network.Manifest())
	if a.network != nil && newest == a.state.ManifestHash {
		network = a.network // It may have learned a boundary from evidence, which the bundle lacks.
	}
	if err := errors.Join(err, hashErr, network.Learn(bundle.GetBoundaries()...)); err != nil {
		return err
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.state.Manifest > 0 {
		seen, _ := network.ManifestHash(a.state.Manifest) // A chain without it has no such hash.
		if seen != a.state.ManifestHash {
			return fmt.Errorf("the host's chain of %d manifests lacks manifest %d as it was seen here", network.Manifest(), a.state.Manifest)
		}
	}
	a.network, a.schedule = network, schedule
	if network.Manifest() == a.state.Manifest {
		return nil
	}
	a.state.Manifest, a.state.ManifestHash = network.Manifest(), newest
	return a.state.save()
}
