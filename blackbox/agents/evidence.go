package agents

import (
	"context"
	"maps"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quarantine-mesh/qmesh/blackbox/record"
	"github.com/quarantine-mesh/qmesh/client"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
	"github.com/quarantine-mesh/qmesh/verify"
)

func roundOf(r *client.Result) record.Round {
	return record.Round{Slot: record.Slot{Authority: r.Authority, Number: r.Slot}, ID: r.GetMotion().GetId()}
}

// addResult needs l.mu.
func (l *Load) addResult(h *host, source record.Source, called time.Duration, r *client.Result) {
	round := roundOf(r)
	l.record.Results = append(l.record.Results, record.Result{
		Round: round, Host: h.index, Source: source, Called: called, At: l.now(),
		State: r.State, Late: r.Late, Verdict: r.Verdict, Winner: r.Winner, Votes: r.Votes, Reason: r.Reason, Evidence: l.keep(r.Evidence),
	})
	if r.State == client.Saved && !l.seen[round.Slot] {
		l.seen[round.Slot] = true
		l.saved[r.Authority] = append(l.saved[r.Authority], r.Slot)
		l.savedIDs[r.Authority] = append(l.savedIDs[r.Authority], round.ID)
	}
}

// addAlarm needs l.mu.
func (l *Load) addAlarm(h *host, a *client.Alarm) {
	l.record.Alarms = append(l.record.Alarms, record.Alarm{
		Host: h.index, At: l.now(), Accused: a.Host, Twin: a.Kind == qmeshv1.Alarm_KIND_TWIN, Evidence: l.keep(a.Evidence),
	})
}

// keep stores each piece of evidence once, however many hosts give it.
func (l *Load) keep(evidence []byte) int {
	if len(evidence) > 0 && l.evidence[string(evidence)] == 0 {
		l.record.Evidence = append(l.record.Evidence, record.Evidence{Bytes: evidence})
		l.evidence[string(evidence)] = len(l.record.Evidence)
	}
	return l.evidence[string(evidence)]
}

// openNetwork takes the newest manifests from the hosts, and the boundaries of each authority's terms from one of its own.
// If that fails, it returns nil and the record says why.
func (l *Load) openNetwork(ctx context.Context) (network *verify.Network) {
	bundles := map[*host]*client.Bundle{}
	for _, h := range l.honest() {
		if len(h.proposers) == 0 {
			continue
		}
		bundle, err := h.first(h.reads).Manifests(ctx)
		if err != nil {
			l.addError(h, "Export", err)
			continue
		}
		bundles[h] = bundle
	}
	newestFirst := slices.SortedFunc(maps.Keys(bundles), func(a, b *host) int { return len(bundles[b].Manifests) - len(bundles[a].Manifests) })
	for _, h := range newestFirst {
		var err error
		if network == nil {
			network, err = verify.Open(l.site.Identity, bundles[h].Manifests...)
		}
		if err == nil {
			err = network.Learn(bundles[h].Boundaries...)
		}
		if err != nil {
			l.addError(h, "Export", err)
		}
	}
	return network
}

// verifyEvidence checks all signatures offline, after the run, so that it takes no time from the agents.
func (l *Load) verifyEvidence(network *verify.Network) {
	alarms := map[int]record.Alarm{}
	for _, alarm := range l.record.Alarms {
		alarms[alarm.Evidence] = alarm
	}
	var group errgroup.Group
	group.SetLimit(runtime.NumCPU())
	for i := range l.record.Evidence {
		group.Go(func() error {
			var err error
			e := &l.record.Evidence[i]
			switch alarm, ok := alarms[i+1]; {
			case !ok:
				e.Outcome, err = network.Outcome(e.Bytes)
			case alarm.Twin:
				e.Alarm, err = network.Twin(e.Bytes)
			default:
				e.Alarm, err = network.Proof(e.Bytes)
			}
			if err != nil {
				e.Error = err.Error()
			}
			return err
		})
	}
	_ = group.Wait() // Each error is in the record, for the judge.
}
