package judge

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/blackbox/record"
	"github.com/quarantine-mesh/qmesh/blackbox/site"
	"github.com/quarantine-mesh/qmesh/client"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
	"github.com/quarantine-mesh/qmesh/verify"
)

const (
	sec       = time.Second
	rounds    = 20 // The round in slot n opens at 2n seconds. The last fails, and all others are saved.
	proofTime = 5 * sec
)

// story is a made-up run in which all is well, for tests to doctor.
type story struct {
	*record.Record
	site    *site.Site
	faults  []record.Fault
	honest  []int
	culprit site.Host
}

func newStory(t *testing.T) *story {
	t.Helper()
	s, err := site.LayOut(site.Spec{
		Machines: []string{"a", "b", "c", "d", "e", "f", "g"}, HostsPerMachine: 1, Authorities: 1, SeatsPerMachine: 1,
		Attacks: []string{"equivocate-ballot"},
	})
	if err != nil {
		t.Fatal(err)
	}
	st := &story{site: s, Record: &record.Record{Start: time.Unix(1000, 0), LoadEnded: 45 * sec}}
	for i, h := range s.Hosts {
		if h.Honest() {
			st.honest = append(st.honest, i)
		} else {
			st.culprit = h
		}
	}
	proof := st.keep(record.Evidence{Alarm: &verify.Alarm{Host: st.culprit.Name, Guilty: true}})
	for _, host := range st.honest {
		st.Alarms = append(st.Alarms, record.Alarm{Host: host, At: proofTime, Accused: st.culprit.Name, Evidence: proof})
		st.Views = append(st.Views, record.View{Host: host, Quarantined: []string{st.culprit.Name}})
	}
	for slot := uint64(1); slot <= rounds; slot++ {
		st.addRound(slot)
	}
	idle := record.Slot{Authority: "a0", Number: s.Authorities[0].SlotAt(st.IdleFrom()) + 1}
	for _, host := range st.honest {
		st.Results = append(st.Results, record.Result{Round: record.Round{Slot: idle}, Host: host, Source: record.Listed, State: client.Empty})
	}
	st.Streams = []*record.Stream{{
		From: 0, To: 1, Session: 7, Expiry: 5 * sec,
		Sent:       []record.Sent{{At: sec, Checksum: 11}, {At: sec, Checksum: 22}},
		Deliveries: []record.Delivery{{At: 2 * sec, Session: 7, Number: 1, Checksum: 11}, {At: 2 * sec, Session: 7, Number: 2, Checksum: 22}},
		Receipts: []record.Receipt{
			{At: 2 * sec, Receipt: client.Receipt{First: 1, Last: 2, State: client.MessageAcknowledged}},
			{At: 3 * sec, Receipt: client.Receipt{First: 1, Last: 2, State: client.MessageConsumed}},
		},
	}}
	return st
}

func (st *story) keep(e record.Evidence) int {
	st.Evidence = append(st.Evidence, e)
	return len(st.Evidence)
}

func (st *story) addRound(slot uint64) {
	opened := time.Duration(2*slot) * sec
	round := record.Round{Slot: record.Slot{Authority: "a0", Number: slot}, ID: fmt.Sprint("m", slot)}
	st.Proposals = append(st.Proposals, record.Proposal{Round: round, Called: opened, Answered: opened, Deadline: opened + 2*sec})
	o := &verify.Outcome{
		Authority: "a0", Slot: slot, Saved: slot < rounds, ID: round.ID, Opener: "h0", Opened: st.Start.Add(opened), Expires: st.Start.Add(opened + 4*sec),
		Options: []string{"shed", "hold"}, Verdict: verify.Won, Winner: "shed", Ballots: map[string]string{},
	}
	for _, host := range st.honest {
		st.Motions = append(st.Motions, record.Motion{Round: round, Host: host, At: opened, Deadline: opened + 2*sec})
		for _, agent := range st.site.Hosts[host].Agents {
			o.Ballots[agent.Name] = "shed"
			st.Votes = append(st.Votes,
				record.Vote{Round: round, Agent: agent.Name, Option: "shed", Status: client.Counted},
				record.Vote{Round: round, Agent: agent.Name, Option: "hold", Status: client.Refused})
		}
	}
	o.Votes = []int{len(o.Ballots), 0}
	result := record.Result{Round: round, State: client.Saved, Verdict: client.Won, Winner: "shed", Votes: []uint32{uint32(len(o.Ballots)), 0}, Evidence: st.keep(record.Evidence{Outcome: o})}
	if !o.Saved {
		result.State = client.Failed
		st.fault(record.Partition, opened, opened+2*sec, 0)
	}
	for source, after := range []time.Duration{record.Followed: sec / 2, record.Read: 4 * sec, record.Listed: 60 * sec} {
		for _, host := range st.honest {
			result.Host, result.Source, result.Called, result.At = host, record.Source(source), opened+after, opened+after
			if o.Saved || result.Source != record.Read {
				st.Results = append(st.Results, result)
			}
		}
	}
}

func (st *story) fault(kind string, from, to time.Duration, machines ...int) {
	st.faults = append(st.faults, record.Fault{Kind: kind, Machines: machines, From: st.Start.Add(from), To: st.Start.Add(to)})
}

// result returns what a host said of slot 5.
func (st *story) result(host int, source record.Source) *record.Result {
	return &st.Results[slices.IndexFunc(st.Results, func(r record.Result) bool { return r.Host == host && r.Source == source && r.Number == 5 })]
}

// tally returns that of slot 5.
func (st *story) tally() *verify.Outcome {
	return st.Evidence[st.result(0, record.Followed).Evidence-1].Outcome
}

// leaveOut takes some hosts' ballots out of the tally.
func (st *story) leaveOut(hosts ...int) {
	for _, host := range hosts {
		for _, agent := range st.site.Hosts[host].Agents {
			delete(st.tally().Ballots, agent.Name)
		}
	}
}

// countCulprit puts the culprit's ballot into the tally of slot 5.
func (st *story) countCulprit() { st.tally().Ballots[st.culprit.Agents[0].Name] = "shed" }

// blank has every agent in the tally abstain, or be silent.
func (st *story) blank(verdict verify.Verdict, silent bool) {
	o := st.tally()
	o.Verdict, o.Winner = verdict, ""
	for agent := range o.Ballots {
		o.Ballots[agent] = ""
		if silent {
			o.Silent = append(o.Silent, agent)
		} else {
			o.Abstained++
		}
	}
}

func (st *story) verdict(name string) Verdict {
	all := slices.Concat(checks, wideChecks)
	return newRun(st.site, st.Record, st.faults).judge(all[slices.IndexFunc(all, func(c check) bool { return c.name == name })])
}

// say has a host give a state for slot 5 without evidence.
func (st *story) say(host int, source record.Source, state qmeshv1.State) {
	result := st.result(host, source)
	result.State, result.Evidence = state, 0
}
