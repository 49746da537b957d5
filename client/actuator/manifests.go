package actuator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/verify"
)

// greetEvery is how often the host is asked for its clock, and for the number of its newest manifest.
const greetEvery = time.Second

// keepUp takes each manifest as soon as the host has it, so that replaced keys lose their say though no round follows.
func (a *Actuator) keepUp(ctx context.Context) {
	for last := time.Now(); ctx.Err() == nil; pause(ctx, greetEvery, nil) {
		offered := a.greet(ctx)
		a.mu.Lock()
		// Only the boundaries show that a handover has ended, and with it the old term's say.
		same := offered == a.state.Manifest && a.refusal == nil && a.waitsSince.IsZero()
		a.mu.Unlock()
		if same || (offered == 0 && time.Since(last) < rereadAfter) { // A host of an earlier release gives no number.
			continue
		}
		last = time.Now()
		_ = a.loadManifests(ctx) // Trouble has it.
	}
}

// greet notes the host's name and clock, and returns the number of its newest manifest.
func (a *Actuator) greet(ctx context.Context) uint64 {
	who, err := a.describeHost(ctx)
	if err != nil {
		return 0
	}
	a.mu.Lock()
	a.hostName, a.greeted = who.GetHost(), time.Now()
	a.mu.Unlock()
	if who.GetNow() != nil {
		behind := time.Duration(who.GetClockBehindMs()) * time.Millisecond
		a.hostClock.Store(&[2]time.Time{who.GetNow().AsTime().Add(behind), time.Now()})
	}
	return who.GetManifest()
}

// HostTime is the host's word for the time, put forward if the hosts around it show it to be slow, or the zero time if it has given none.
func (a *Actuator) HostTime() time.Time {
	said := a.hostClock.Load()
	if said == nil {
		return time.Time{}
	}
	return said[0].Add(time.Since(said[1]))
}

// hostReports is false for a host outside the electorate, or one that is still to join it, which hears of the authority's rounds only if it asks.
func (a *Actuator) hostReports() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.votes()
}

// votes is hostReports, under a.mu.
func (a *Actuator) votes() bool { return a.network.VotesThroughout(a.hostName, a.config.Authority) }

// loadManifests asks the host for its manifests and boundaries, unless that was done a moment ago. It returns why they were refused.
func (a *Actuator) loadManifests(ctx context.Context) error {
	select {
	case a.loading <- struct{}{}:
		defer func() { <-a.loading }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if time.Since(a.loaded) < retryAfter {
		return a.refusal
	}
	err := a.takeManifests(ctx)
	a.loaded = time.Now()
	if ctx.Err() != nil {
		return err
	}
	if err != nil && (a.refusal == nil || a.refusal.Error() != err.Error()) {
		a.config.Log.Error("the host's manifests are refused", "error", err)
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.refusal = err
	return err
}

// takeManifests needs the turn that loadManifests holds.
func (a *Actuator) takeManifests(ctx context.Context) error {
	bundle, err := a.config.Host.Manifests(ctx)
	if err != nil {
		return err
	}
	network, err := a.openChain(bundle.GetManifests())
	if err != nil {
		return err
	}
	schedule, err := network.Schedule(a.config.Authority)
	newest, hashErr := network.ManifestHash(network.Manifest())
	if a.network != nil && newest == a.state.ManifestHash {
		network = a.network // It may have learned a boundary from evidence, which the bundle lacks.
	}
	a.mu.Lock()
	network.Remember(a.config.Authority, cmp.Or(a.state.Term, network.TermIn(a.config.Authority, a.state.Manifest)))
	a.mu.Unlock()
	if err := errors.Join(err, hashErr, network.Learn(bundle.GetBoundaries()...)); err != nil {
		return err
	}
	network.Prepare(a.config.Authority)
	a.mu.Lock()
	defer a.mu.Unlock()
	if err := a.noteTerm(network); err != nil {
		return err
	}
	if number, hash := a.state.Manifest, a.state.ManifestHash; network.Manifest() != number {
		a.state.Manifest, a.state.ManifestHash = network.Manifest(), newest
		if err := a.state.save(); err != nil {
			a.state.Manifest, a.state.ManifestHash = number, hash
			return err
		}
		signal(a.reread)
	}
	if network != a.network {
		a.feeders.Store(network.Feeders(a.config.Authority))
	}
	if a.newest.Swap(network) == nil {
		close(a.trusting)
	}
	a.network, a.schedule = network, schedule
	return nil
}

// Expires returns when an order ends by the newest manifest. One that has come since the order was verified may have lowered the cap on its validity, or voided it.
func (a *Actuator) Expires(o *verify.Outcome) time.Time {
	if network := a.newest.Load(); network != nil {
		return network.Expires(o)
	}
	return o.Expires
}

// Proposers returns the agents that an order's motion may have come from, as verify.Network.Proposers does.
func (a *Actuator) Proposers(o *verify.Outcome) []verify.Proposer {
	if network := a.newest.Load(); network != nil {
		return network.Proposers(o)
	}
	return nil
}

// Feeders returns the authority's feeder table by the newest manifest, or nil until one has been read. It is the same pointer until the next manifest.
func (a *Actuator) Feeders() *verify.FeederTable { return a.feeders.Load() }

// FeedersAt returns that table as it was when a round was opened, or nil until a manifest has been read.
func (a *Actuator) FeedersAt(opened time.Time) *verify.FeederTable {
	if network := a.newest.Load(); network != nil {
		return network.FeedersAt(a.config.Authority, opened)
	}
	return nil
}

// noteTerm stores the newest term that has begun, so that no host can take the actuator back to an earlier one's handover. It needs a.mu.
func (a *Actuator) noteTerm(network *verify.Network) error {
	if a.network != nil { // Either may have learned of it while the other was being opened.
		a.network.Remember(a.config.Authority, network.Begun(a.config.Authority))
	}
	network.Remember(a.config.Authority, a.state.Term)
	if !network.Waiting(a.config.Authority) {
		a.waitsSince = time.Time{}
	} else if a.waitsSince.IsZero() {
		a.waitsSince = time.Now()
	}
	stored := a.state.Term
	if a.state.Term = network.Begun(a.config.Authority); a.state.Term == stored {
		return nil
	}
	err := a.state.save()
	if err != nil {
		a.state.Term = stored
	}
	return err
}

// HandoverWaits returns for how long the authority's newest term has not been seen to begin, or 0. The old electorate's orders
// count meanwhile only if enough of its voters stay. So raise an alarm if it lasts.
func (a *Actuator) HandoverWaits() time.Duration {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.waitsSince.IsZero() {
		return 0
	}
	return time.Since(a.waitsSince)
}

// openChain takes a chain only if it holds the newest manifest that was ever seen here, and that one's operators have signed the way on.
// An older chain, a fork, or one that passes a change of operators by, would give replaced keys their say again.
func (a *Actuator) openChain(files [][]byte) (*verify.Network, error) {
	number := a.state.Manifest
	if number == 0 {
		return verify.Open(a.config.Network, files...)
	}
	lacks := fmt.Errorf("the host's chain lacks manifest %d as it was seen here", number)
	at := slices.IndexFunc(files, func(file []byte) bool {
		its, err := manifest.NumberOf(file)
		return err == nil && its == number
	})
	if at < 0 {
		return nil, lacks
	}
	// The file is the host's. It is the trusted one if the chain agrees with it, and has the hash that was seen in its place.
	network, err := verify.OpenTrusting(files[at:at+1], files)
	if err != nil {
		return nil, err
	}
	if seen, _ := network.ManifestHash(number); seen != a.state.ManifestHash { // A chain without it has no such hash.
		return nil, lacks
	}
	return network, nil
}
