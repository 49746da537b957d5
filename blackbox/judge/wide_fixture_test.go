package judge

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/blackbox/record"
	"github.com/quarantine-mesh/qmesh/blackbox/site"
	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/verify"
)

const (
	wideSeconds = 80
	prunedAt    = 30 * sec
	// amountSecond is when each authority opens its one ordered motion.
	amountSecond = 6
)

// newWideStory makes up a sound run of a wide site. Each authority opens a round in every slot. In those whose hosts
// all propose, two take turns, and each of them always has a second proposal waiting.
func newWideStory(t *testing.T) *story {
	t.Helper()
	s, err := site.LayOut(site.Spec{
		Machines: []string{"a", "b", "c", "d", "e", "f", "g", "h"}, HostsPerMachine: 3, Authorities: 1, SeatsPerMachine: 2,
		Span: 60 * sec, Rogue: "squat", Seed: 1,
	})
	if err != nil {
		t.Fatal(err)
	}
	st := &story{site: s, Record: &record.Record{Start: time.Unix(0, 0), LoadEnded: wideSeconds * sec, Prunes: []record.Interval{{From: prunedAt, To: prunedAt}}}}
	for i, h := range s.Hosts {
		if h.Honest() {
			st.honest = append(st.honest, i)
			st.Views = append(st.Views, record.View{Host: i, Manifest: s.Newest(), Retired: []string{s.Hosts[s.Stolen()].Name}})
		}
	}
	for n, change := range s.Changes {
		st.Published = append(st.Published, record.Publication{Manifest: uint64(n + 2), Host: st.honest[0], Signed: change.After, Answered: change.After})
	}
	for i := range s.Authorities {
		for a, at := &s.Authorities[i], 4*sec; at < st.LoadEnded; at += a.Period {
			st.addWideRound(a, at)
		}
	}
	st.Proposals[0].Chosen, st.Proposals[0].ValidFor = st.Proposals[0].Number, 9*sec
	st.Evidence[0].Outcome.Expires = st.Start.Add(st.Proposals[0].Deadline + 9*sec)
	overdue := record.Result{Round: st.Proposals[1].Round, Host: st.Proposals[1].Host, At: st.Proposals[1].Answered, State: client.Overdue}
	st.Results = slices.Insert(st.Results, 1, overdue)
	jammed := st.Orders[0]
	jammed.Failed, st.Orders[0].Interrupted = true, true
	st.Orders, st.Misuses = slices.Insert(st.Orders, 0, jammed), []record.Misuse{{What: "a proposal by the viewer"}}
	first := st.Proposals[0]
	st.Repeats = []record.Proposal{{Round: first.Round, Host: first.Host, Called: 40 * sec, Answered: 40 * sec, Again: true, Repeated: true}}
	waiting := st.proposal(site.Shared, 10*sec)
	st.Proposals = append(st.Proposals, record.Proposal{
		Round: record.Round{Slot: record.Slot{Authority: site.Shared}, ID: "given up"}, Host: waiting.Host, Called: 9 * sec, Answered: 9 * sec, Abandoned: true,
	})
	st.Results = append(st.Results, record.Result{Round: st.proposal(site.Pruned, 4*sec).Round, Host: st.honest[0], Source: record.Read, Called: 50 * sec, At: 50 * sec, State: client.Archived})
	st.addLetters()
	return st
}

func (st *story) addWideRound(a *site.Authority, at time.Duration) {
	round := record.Round{Slot: record.Slot{Authority: a.Name, Number: a.SlotAt(st.Start.Add(at))}, ID: fmt.Sprint(a.Name, at)}
	p := record.Proposal{Round: round, Host: a.Proposers[0], Called: at, Answered: at, Deadline: at + a.Deadline, Ordered: at == amountSecond*sec}
	if a.Name == site.Shared || a.Name == site.Rogue {
		honest := slices.DeleteFunc(slices.Clone(a.Proposers), func(host int) bool { return !st.site.Hosts[host].Honest() })
		p.Host, p.Called = honest[round.Number%2], at-3*sec
	}
	st.Proposals = append(st.Proposals, p)
	o := &verify.Outcome{
		Authority: a.Name, Slot: round.Number, Manifest: 1, Saved: true, ID: round.ID, Opener: st.site.Hosts[p.Host].Name, Ordered: p.Ordered,
		Opened: st.Start.Add(at), Expires: st.Start.Add(at + 2*a.Deadline), Options: []string{"0", "5", "10"}, Winner: "5", Ballots: map[string]string{},
	}
	for _, published := range st.Published {
		if published.Answered < at {
			o.Manifest = published.Manifest
		}
	}
	result := record.Result{Round: round, At: at + sec/2, State: client.Saved, Evidence: st.keep(record.Evidence{Outcome: o})}
	if a.Ordinary() {
		roamed := result
		roamed.Source = record.Roamed
		st.Results = append(st.Results, roamed)
	}
	for _, voter := range st.site.Under(a, o.Manifest).Voters {
		for _, agent := range st.site.Hosts[voter].Agents {
			o.Ballots[agent.Name] = "5"
		}
		motion := record.Motion{Round: round, Host: voter, Opener: o.Opener, Options: o.Options, At: at}
		st.Motions, st.Polled = append(st.Motions, motion), append(st.Polled, motion)
	}
	for result.Host = range st.site.Hosts {
		if st.site.EverVotes(a, result.Host) {
			st.Results = append(st.Results, result)
		}
	}
	o.Votes = []int{0, len(o.Ballots), 0}
	if o.Ordered {
		o.Amount = &verify.Amount{AtLeast: "5", AtMost: "5", Low: "5", High: "5", Tolerance: site.Tolerance}
	}
	for _, host := range st.site.Actuators(a) {
		st.Orders = append(st.Orders, record.Order{Round: round, Host: host, Begun: result.At, At: result.At, Until: o.Expires.Sub(st.Start), Winner: o.Winner})
	}
	if a.Name == site.Pruned && at < prunedAt {
		st.Archive = record.Archive{Outcomes: append(st.Archive.Outcomes, result.Evidence), Below: round.Number + 1}
	}
}

// addLetters gives each habit a pair with two consumed letters, and the stolen host one that is withheld.
func (st *story) addLetters() {
	for _, habit := range []record.Habit{record.Sessionless, record.ManySessions, record.OneSession} {
		pair := &record.Pair{From: st.honest[0], To: st.honest[len(st.honest)-1], Habit: habit}
		for n := range 2 {
			at := time.Duration(n+1) * sec
			letter := &record.Letter{
				Session: 7, Number: uint64(n + 1), Checksum: 11, Expiry: 30 * sec, Called: at, Taken: []time.Duration{at},
				Acknowledged: true, Final: client.MessageConsumed, FinalAt: 4 * sec,
			}
			if habit == record.ManySessions {
				letter.Session, letter.Number = uint64(n+1), 1
			}
			pair.Letters = append(pair.Letters, letter)
			pair.Arrivals = append(pair.Arrivals, record.Arrival{Letter: n, Delivery: record.Delivery{At: 3 * sec, Session: letter.Session, Number: letter.Number, Checksum: 11}})
		}
		st.Pairs = append(st.Pairs, pair)
	}
	st.Pairs = append(st.Pairs, &record.Pair{From: st.site.Stolen(), Letters: []*record.Letter{{Taken: []time.Duration{sec}}}})
	st.addRepeatAndGap()
}

// addRepeatAndGap adds a receiver that has no cursor and gets a letter twice, and one that gets a gap between two letters.
func (st *story) addRepeatAndGap() {
	twice := *st.Pairs[record.OneSession]
	again := twice.Arrivals[0]
	again.MayRepeat = true
	twice.NoCursor, twice.Arrivals = true, append(slices.Clone(twice.Arrivals), again)
	gapped := *st.Pairs[record.ManySessions]
	lost := &record.Letter{
		Session: 9, Number: 1, Expiry: sec / 10, Called: 3 * sec / 2, Taken: []time.Duration{3 * sec / 2}, Final: client.MessageUndeliverable, FinalAt: 2 * sec,
	}
	gapped.Letters, gapped.Absences = slices.Insert(slices.Clone(gapped.Letters), 1, lost), []record.Interval{{To: 3 * sec}}
	gapped.Arrivals = slices.Insert(slices.Clone(gapped.Arrivals), 1, record.Arrival{Letter: -1, Delivery: record.Delivery{At: 3 * sec, Session: 9, Number: 1, Gap: 1}})
	gapped.Arrivals[2].Letter = 2
	st.Pairs = append(st.Pairs, &twice, &gapped)
}

// proposal returns the one that opened at some time.
func (st *story) proposal(authority string, at time.Duration) *record.Proposal {
	return &st.Proposals[slices.IndexFunc(st.Proposals, func(p record.Proposal) bool { return p.Authority == authority && p.Answered == at })]
}

// outcome returns that of the round which opened at some time.
func (st *story) outcome(authority string, at time.Duration) *verify.Outcome {
	return st.Evidence[slices.IndexFunc(st.Evidence, func(e record.Evidence) bool {
		return e.Outcome.Authority == authority && e.Outcome.Opened.Equal(st.Start.Add(at))
	})].Outcome
}

func (st *story) lastResult() *record.Result { return &st.Results[len(st.Results)-1] }

// loseDisk gives a host's machine an empty disk.
func (st *story) loseDisk(host int, at time.Duration) {
	st.fault("empty-disk", at, at, st.site.Hosts[host].Machine)
}
