// Package agents plays all agents of a site through the public API, and records what they send and get.
// It runs apart from the hosts, so that agents and their record outlive every fault.
package agents

import (
	"context"
	"crypto/tls"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/quarantine-mesh/qmesh/blackbox/record"
	"github.com/quarantine-mesh/qmesh/blackbox/site"
	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/proto/qmesh/v1/qmeshv1connect"
)

const (
	startLimit = time.Minute
	// plainAgent is the place of the agent that uses the plain API, on each host of a wide site that has one.
	plainAgent       = 1
	plainConnections = 8
	callLimit        = 5 * time.Second
	// settleLimit is how long the mesh gets after the load to finish all rounds and messages.
	settleLimit = longExpiry + 15*time.Second
	// lastLimit is how long the judge's own needs may take at the end. No promise depends on it, so it outlasts any stall.
	lastLimit = time.Minute
)

// Load is the agents of a site at work.
type Load struct {
	site     *site.Site
	office   site.Office
	hosts    []*host
	patience time.Duration

	// Proposing, sending and reading end first. Voting, following and receiving go on until all has settled.
	whole, working, listening  context.Context
	stopWorking, stopListening context.CancelFunc
	workers, listeners         sync.WaitGroup

	mu         sync.Mutex
	record     *record.Record
	evidence   map[string]int
	saved      map[string][]uint64 // by authority, in the order first seen
	savedIDs   map[string][]string
	seen       map[record.Slot]bool
	streams    map[[2]int]*record.Stream
	unfinished int // messages without a final receipt
}

// host has a connection for each kind of work. With one for all, steady traffic would uncover a dead
// connection for a follower that could not have noticed by itself.
type host struct {
	*site.Host
	index               int
	authorities         []*site.Authority
	rounds, mail, reads *client.Conn
	proposers           map[string]*proposer
	plain               *http.Client // for the plain API
}

func (h *host) first(conn *client.Conn) *client.Agent { return conn.Agent(h.Agents[0].Credential) }

func (h *host) operator() qmeshv1connect.OperatorServiceClient {
	return client.Service(h.reads, h.Viewer, qmeshv1connect.NewOperatorServiceClient)
}

// Start waits until all hosts can vote, and sets the agents to work. Each honest host sends rate messages a second.
// patience is added to each wait that an untimed check depends on.
func Start(ctx context.Context, s *site.Site, office site.Office, config *tls.Config, rate int, patience time.Duration) (*Load, error) {
	l := &Load{
		site: s, office: office, patience: patience, whole: ctx, record: &record.Record{Start: time.Now()}, evidence: map[string]int{},
		saved: map[string][]uint64{}, savedIDs: map[string][]string{}, seen: map[record.Slot]bool{}, streams: map[[2]int]*record.Stream{},
	}
	l.listening, l.stopListening = context.WithCancel(ctx)
	l.working, l.stopWorking = context.WithCancel(l.listening)
	for i := range s.Hosts {
		l.hosts = append(l.hosts, dial(s, i, config))
	}
	if err := l.start(rate); err != nil {
		l.Close()
		return nil, err
	}
	return l, nil
}

func dial(s *site.Site, i int, config *tls.Config) *host {
	h := &host{Host: &s.Hosts[i], index: i, proposers: map[string]*proposer{}}
	h.rounds, h.mail, h.reads = client.DialTLS(h.API, config.Clone()), client.DialTLS(h.API, config.Clone()), client.DialTLS(h.API, config.Clone())
	h.plain = &http.Client{Transport: &http.Transport{TLSClientConfig: config.Clone(), MaxIdleConnsPerHost: plainConnections}}
	for a := range s.Authorities {
		authority := &s.Authorities[a]
		if s.EverVotes(authority, i) {
			h.authorities = append(h.authorities, authority)
		}
		if rank := slices.Index(authority.Proposers, i); rank >= 0 {
			h.proposers[authority.Name] = &proposer{authority: authority, rank: rank, acting: rank == 0, opened: map[record.Round]bool{}}
		}
	}
	return h
}

func (l *Load) start(rate int) error {
	ctx, cancel := context.WithTimeout(l.working, startLimit+l.patience)
	defer cancel()
	for _, h := range l.hosts {
		if why := h.awaitReady(ctx); why != "" && h.Honest() {
			return fmt.Errorf("%s cannot vote: %s", h.Name, why)
		}
	}
	var following sync.WaitGroup
	for _, h := range l.hosts {
		if len(h.authorities) > 0 {
			for n := range h.Agents {
				if l.site.Wide() && n == plainAgent {
					l.listeners.Go(func() { l.poll(h) })
				} else {
					l.listeners.Go(func() { l.vote(h, n) })
				}
			}
		}
		if h.Honest() {
			following.Add(1)
			l.listeners.Go(func() { l.follow(h, sync.OnceFunc(following.Done)) })
		}
	}
	for _, a := range l.site.Authorities {
		if l.site.Wide() && a.Ordinary() {
			following.Add(1)
			l.listeners.Go(func() { l.roam(&a, sync.OnceFunc(following.Done)) })
		}
	}
	following.Wait() // Results start from now, so no round may open before all follow.
	l.note(func(r *record.Record) { r.Following = l.now() })
	for _, h := range l.honest() {
		for _, p := range h.proposers {
			if !eager(p.authority) {
				l.workers.Go(func() { l.propose(h, p) })
			}
		}
		l.workers.Go(func() { l.read(h) })
		if h.index%scanners == 0 {
			l.workers.Go(func() { l.scan(h) })
		}
	}
	if l.site.Wide() {
		l.startWide()
	}
	return l.startMail(rate)
}

func (l *Load) honest() []*host {
	return slices.DeleteFunc(slices.Clone(l.hosts), func(h *host) bool { return !h.Honest() })
}

// Finish ends the load, lets the mesh settle, asks every host for its history, and returns the record.
// All faults must have been undone.
func (l *Load) Finish() *record.Record {
	l.note(func(r *record.Record) { r.LoadEnded = l.now() })
	l.stopWorking()
	l.workers.Wait()
	ctx, cancel := context.WithTimeout(l.listening, settleLimit+l.patience)
	defer cancel()
	var audits sync.WaitGroup
	for _, h := range l.honest() {
		audits.Go(func() { l.audit(ctx, h) })
	}
	audits.Wait()
	for !l.settled() && ctx.Err() == nil {
		sleep(ctx, 200*time.Millisecond)
	}
	last, cancelLast := context.WithTimeout(l.whole, lastLimit)
	defer cancelLast()
	for l.awaitsProof() && last.Err() == nil {
		sleep(last, readyEvery)
	}
	l.stop()
	last, cancelLast = context.WithTimeout(l.whole, lastLimit)
	defer cancelLast()
	l.readUnseenOrders(last)
	network := l.openNetwork(last)
	l.Close()
	if network != nil {
		l.verifyEvidence(network)
	}
	return l.record
}

// settled reports whether all messages have final receipts, and all followers have had all tallies.
func (l *Load) settled() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	followed := map[string]int{}
	for _, r := range l.record.Results {
		if r.Source == record.Followed && r.State == client.Saved && l.owesEveryTally(l.hosts[r.Host], r.Authority) {
			followed[r.Authority]++
		}
	}
	for _, h := range l.honest() {
		for _, a := range h.authorities {
			if l.owesEveryTally(h, a.Name) {
				followed[a.Name] -= len(l.saved[a.Name])
			}
		}
	}
	return l.unfinished <= 0 && !slices.ContainsFunc(l.site.Authorities, func(a site.Authority) bool { return followed[a.Name] < 0 })
}

// owesEveryTally reports whether a host votes under all manifests for an authority that is not pruned, and whose rounds end with the load.
func (l *Load) owesEveryTally(h *host, authority string) bool {
	if authority != site.Changing {
		return authority != site.Pruned && authority != site.Rogue
	}
	return !slices.Contains(l.site.Changes[0].Join, h.index) && !slices.Contains(l.site.Changes[0].Leave, h.index)
}

// awaitsProof reports whether a host quarantines another, and its follower has not had the alarm yet.
func (l *Load) awaitsProof() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, view := range l.record.Views {
		for _, name := range view.Quarantined {
			if !slices.ContainsFunc(l.record.Alarms, func(a record.Alarm) bool { return a.Host == view.Host && a.Accused == name && !a.Twin }) {
				return true
			}
		}
	}
	return false
}

func (l *Load) stop() {
	l.stopWorking()
	l.stopListening()
	l.workers.Wait()
	l.listeners.Wait()
}

// Close stops all agents.
func (l *Load) Close() {
	l.stop()
	for _, h := range l.hosts {
		h.close()
	}
}

func (h *host) close() {
	h.rounds.Close()
	h.mail.Close()
	h.reads.Close()
	h.plain.CloseIdleConnections()
}

func (l *Load) now() time.Duration { return time.Since(l.record.Start) }

func (l *Load) note(change func(*record.Record)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	change(l.record)
}

// refused records the end of a call that should have lasted as long as the agents listen.
func (l *Load) refused(h *host, call string, err error) {
	if h.Honest() && l.listening.Err() == nil {
		l.addError(h, call, err)
	}
}

func (l *Load) addError(h *host, call string, err error) {
	l.note(func(r *record.Record) {
		r.Errors = append(r.Errors, fmt.Sprintf("%s on %s at %v: %v", call, h.Name, l.now(), err))
	})
}

// sleep reports false if ctx ended first.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return ctx.Err() == nil
	}
}
