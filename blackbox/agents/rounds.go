package agents

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"hash/crc32"
	"strings"
	"time"

	"github.com/quarantine-mesh/qmesh/blackbox/record"
	"github.com/quarantine-mesh/qmesh/blackbox/site"
	"github.com/quarantine-mesh/qmesh/client"
)

const (
	// In a wide site, one proposal in specialOdds asks for an amount, one for a validity, and one for a slot.
	specialOdds   = 4
	askedValidity = 9 * time.Second
)

var (
	options = []string{"shed", "hold", "switch"}
	steps   = strings.Fields("0 5 10 15 20 25 30 35 40 45 50 55 60 65 70 75 80 85 90 95 100")
)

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
	var last record.Proposal
	for n := 0; sleep(l.working, 100*time.Millisecond); n++ {
		id, due := fmt.Sprintf("%s-%s-%d", p.authority.Name, h.Name, n), false
		l.note(func(*record.Record) {
			due = p.due(l.now())
			if due && p.retry != "" {
				id, p.retry = p.retry, ""
			}
		})
		if !due {
			continue
		}
		call := l.newProposal(h, p.authority, id)
		if l.site.Wide() && n%specialOdds == 0 && last.Number == p.authority.SlotAt(time.Now()) {
			call.Chosen = last.Number + 1
		}
		// The call outlasts the load, so that the record has the last round's slot.
		l.open(h, &call, 4*p.authority.Period)
		last = call
		l.note(func(r *record.Record) {
			r.Proposals = append(r.Proposals, call)
			p.opened[call.Round] = true
		})
	}
}

// newProposal gives the same motion whenever it gets the same id.
func (l *Load) newProposal(h *host, a *site.Authority, id string) record.Proposal {
	mood := crc32.ChecksumIEEE([]byte(id))
	call := record.Proposal{Host: h.index, Body: "about " + id, Ordered: l.site.Wide() && mood>>8%specialOdds == 0}
	if l.site.Wide() && mood>>24%specialOdds == 0 {
		call.ValidFor = askedValidity
	}
	call.Authority, call.ID = a.Name, id
	return call
}

// open makes a call of Propose, and fills in its times and its answer.
func (l *Load) open(h *host, call *record.Proposal, limit time.Duration) {
	ctx, cancel := context.WithTimeout(l.listening, limit)
	defer cancel()
	request := &client.Proposal{
		Authority: call.Authority, Id: call.ID, Body: []byte(call.Body), Options: options,
		Ordered: call.Ordered, Urgent: call.Urgent, ValidForMs: uint32(call.ValidFor.Milliseconds()), Slot: call.Chosen,
	}
	if call.Ordered {
		request.Options = steps
	}
	call.Called = l.now()
	opening, err := h.first(h.rounds).Propose(ctx, request)
	call.Answered = l.now()
	if err != nil {
		call.Error = err.Error()
		return
	}
	call.Number, call.Deadline, call.Repeated = opening.Slot, opening.Deadline.AsTime().Sub(l.record.Start), opening.Repeated
}

// vote plays the host's nth agent.
func (l *Load) vote(h *host, n int) {
	agent, dice := h.rounds.Agent(h.Agents[n].Credential), l.site.Dice("vote", h.index, n)
	for motion, err := range agent.Motions(l.listening) {
		if err != nil {
			l.refused(h, "Motions", err)
			return
		}
		if n == 0 && h.Honest() {
			l.note(func(r *record.Record) { r.Motions = append(r.Motions, l.shown(h, motion)) })
		}
		if l.site.Wide() && h.Honest() && dice.IntN(wrongDigestOdds) == 0 {
			l.listeners.Go(func() { l.voteOnAnother(h, agent, motion) })
			l.listeners.Go(func() { l.voteAsAnotherKind(h, n, motion) })
		}
		l.answer(h, n, motion, dice, func(option string) (*client.VoteReply, error) { return l.cast(agent, motion, option) })
	}
}

func (l *Load) shown(h *host, m *client.Motion) record.Motion {
	return record.Motion{
		Round: record.Round{Slot: record.Slot{Authority: m.Authority, Number: m.Slot}, ID: m.Id}, Host: h.index,
		Body: string(m.Body), Opener: m.Opener, Options: m.Options, At: l.now(), Deadline: m.Deadline.AsTime().Sub(l.record.Start),
	}
}

// answer has the host's nth agent choose and cast its votes, in the background.
func (l *Load) answer(h *host, n int, motion *client.Motion, dice site.Dice, cast func(option string) (*client.VoteReply, error)) {
	round, chosen := l.shown(h, motion).Round, choose(motion, dice)
	l.listeners.Go(func() {
		for _, option := range chosen {
			reply, _ := cast(option) // Without a reply the vote is recorded as uncertain.
			l.note(func(r *record.Record) {
				r.Votes = append(r.Votes, record.Vote{Round: round, Agent: h.Agents[n].Name, Option: option, Status: reply.GetStatus()})
			})
		}
	})
}

func (l *Load) cast(agent *client.Agent, motion *client.Motion, option string) (*client.VoteReply, error) {
	ctx, cancel := context.WithTimeout(l.listening, callLimit)
	defer cancel()
	if option == "" {
		return agent.Abstain(ctx, motion)
	}
	if motion.Ordered {
		return agent.VoteStep(ctx, motion, option)
	}
	return agent.Vote(ctx, motion, option)
}

// choose returns an agent's calls on a motion: mostly one vote, and sometimes none, an abstention or two
// different votes. Some motions are lopsided, and some end near either winning share.
// Votes on an amount spread over one step or many.
func choose(m *client.Motion, dice site.Dice) []string {
	options, mood := m.Options, int(crc32.ChecksumIEEE([]byte(m.Id)))
	leanings := []float64{0.95, 0.63, 0.52, 0.1}
	option := options[1]
	if dice.Float64() < leanings[mood%len(leanings)] {
		option = options[0]
	}
	if m.Ordered {
		option = options[(mood>>12%len(options)+dice.IntN(1+mood%12))%len(options)]
	}
	switch habit := dice.IntN(200); {
	case habit < 1:
		return nil
	case habit < 7:
		return []string{""}
	case habit < 17:
		return []string{option, options[len(options)-1]}
	}
	return []string{option}
}

// follow records a host's results and alarms, and calls started once it is sure to miss none.
func (l *Load) follow(h *host, started func()) {
	defer started()
	interest := &client.Interest{Results: len(h.authorities) > 0, Alarms: true, Evidence: true}
	if l.site.Wide() { // The default would depend on the manifest.
		for _, a := range h.authorities {
			interest.Authorities = append(interest.Authorities, a.Name)
		}
	}
	for events, err := range h.first(h.rounds).Follow(l.listening, interest) {
		if errors.Is(err, client.ErrGap) {
			l.addGap(h, "Follow", err)
			continue
		}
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
