package agents

import (
	"context"
	"crypto/tls"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"time"

	"github.com/quarantine-mesh/qmesh/blackbox/record"
	"github.com/quarantine-mesh/qmesh/blackbox/site"
	"github.com/quarantine-mesh/qmesh/client"
)

var options = []string{"shed", "hold", "switch"}

// proposer knows only what its own host tells it, so both sides of a partition propose, and rivals meet in one slot.
// Load.mu guards its fields.
type proposer struct {
	authority *site.Authority
	rank      int
	acting    bool // its host opened the newest saved round
	newest    uint64
	lastSave  time.Duration
	opened    map[record.Round]bool // its rounds that it has not seen fail
	retry     string                // an id that it has seen fail
}

func (p *proposer) hear(h *host, r *client.Result, now time.Duration) {
	switch {
	case r.State == client.Saved && r.Slot > p.newest:
		p.newest, p.lastSave, p.acting = r.Slot, now, r.GetMotion().GetOpener() == h.Name
	case r.State == client.Failed && p.opened[roundOf(r)]:
		p.retry = roundOf(r).ID
		delete(p.opened, roundOf(r))
	}
}

func (p *proposer) due(now time.Duration) bool {
	return p.acting || now-p.lastSave > p.authority.Deadline+time.Duration(p.rank+1)*p.authority.Period
}

func (l *Load) propose(h *host, p *proposer) {
	l.note(func(*record.Record) { p.lastSave = l.now() })
	for n := 0; sleep(l.working, 100*time.Millisecond); n++ {
		id, due := fmt.Sprintf("%s-%s-%d", p.authority.Name, h.Name, n), false
		l.note(func(*record.Record) {
			if due = p.due(l.now()); due && p.retry != "" {
				id, p.retry = p.retry, ""
			}
		})
		if !due {
			continue
		}
		call := record.Proposal{Host: h.index, Body: "about " + id, Called: l.now()}
		call.Authority, call.ID = p.authority.Name, id
		// The call outlasts the load, so that the record has the last round's slot.
		ctx, cancel := context.WithTimeout(l.listening, 4*p.authority.Period)
		opening, err := h.first(h.rounds).Propose(ctx, &client.Proposal{Authority: call.Authority, Id: id, Body: []byte(call.Body), Options: options})
		cancel()
		if call.Answered = l.now(); err != nil {
			call.Error = err.Error()
		} else {
			call.Number, call.Deadline = opening.Slot, opening.Deadline.AsTime().Sub(l.record.Start)
		}
		l.note(func(r *record.Record) {
			r.Proposals = append(r.Proposals, call)
			p.opened[call.Round] = true
		})
	}
}

// vote plays the host's nth agent.
func (l *Load) vote(h *host, n int) {
	agent := h.rounds.Agent(h.Agents[n].Credential)
	for motion, err := range agent.Motions(l.listening) {
		if err != nil {
			l.refused(h, "Motions", err)
			return
		}
		round := record.Round{Slot: record.Slot{Authority: motion.Authority, Number: motion.Slot}, ID: motion.Id}
		if n == 0 && h.Honest() {
			l.note(func(r *record.Record) {
				r.Motions = append(r.Motions, record.Motion{
					Round: round, Host: h.index, Body: string(motion.Body), At: l.now(), Deadline: motion.Deadline.AsTime().Sub(r.Start),
				})
			})
		}
		l.listeners.Go(func() {
			for _, option := range choose(motion.Id) {
				reply, _ := l.cast(agent, motion, option) // Without a reply the vote is recorded as uncertain.
				l.note(func(r *record.Record) {
					r.Votes = append(r.Votes, record.Vote{Round: round, Agent: h.Agents[n].Name, Option: option, Status: reply.GetStatus()})
				})
			}
		})
	}
}

func (l *Load) cast(agent *client.Agent, motion *client.Motion, option string) (*client.VoteReply, error) {
	ctx, cancel := context.WithTimeout(l.listening, callLimit)
	defer cancel()
	if option == "" {
		return agent.Abstain(ctx, motion)
	}
	return agent.Vote(ctx, motion, option)
}

// choose returns an agent's calls on a motion: mostly one vote, and sometimes none, an abstention or two
// different votes. Some motions are lopsided, and some end near either winning share.
func choose(id string) []string {
	leanings := []float64{0.95, 0.63, 0.52, 0.1}
	option := options[1]
	if rand.Float64() < leanings[crc32.ChecksumIEEE([]byte(id))%uint32(len(leanings))] {
		option = options[0]
	}
	switch habit := rand.IntN(200); {
	case habit < 1:
		return nil
	case habit < 7:
		return []string{""}
	case habit < 17:
		return []string{option, options[2]}
	}
	return []string{option}
}

// follow records a host's results and alarms, and calls started once it is sure to miss none.
func (l *Load) follow(h *host, started func()) {
	defer started()
	for events, err := range h.first(h.rounds).Follow(l.listening, &client.Interest{Results: len(h.authorities) > 0, Alarms: true, Evidence: true}) {
		if err != nil {
			l.refused(h, "Follow", err)
			return
		}
		started()
		l.note(func(*record.Record) {
			for _, result := range events.Results {
				l.addResult(h, record.Followed, l.now(), result)
				if p := h.proposers[result.Authority]; p != nil {
					p.hear(h, result, l.now())
				}
			}
			for _, alarm := range events.Alarms {
				l.addAlarm(h, alarm)
			}
		})
	}
}

// AwaitSave returns as soon as a host reports a tally that it opened itself.
func AwaitSave(ctx context.Context, config *tls.Config, h *site.Host, authority string) error {
	conn := client.DialTLS(h.API, config.Clone())
	defer conn.Close()
	for events, err := range conn.Agent(h.Viewer).Follow(ctx, &client.Interest{Results: true, Authorities: []string{authority}}) {
		if err != nil {
			return err
		}
		for _, result := range events.Results {
			if result.State == client.Saved && result.GetMotion().GetOpener() == h.Name {
				return nil
			}
		}
	}
	return ctx.Err()
}
