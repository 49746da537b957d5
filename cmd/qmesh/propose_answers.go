package main

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/report"
	"github.com/quarantine-mesh/qmesh/internal/format/step"
)

// reattachAfter is the pause after another program has taken the agent's messages over, as a dispatcher's host does.
const reattachAfter = 50 * time.Millisecond

// answers is what the gateways have said of an operator's order. A breaker whose gateway lacks the order has no hold, so gateways may restore it.
type answers struct {
	// awaited holds the breakers of each gateway that has not answered, or its own name if no table gives them.
	awaited map[string][]string
	// held names the breakers that have a hold.
	held []string
	// owed is set if the motion is known to be for gateways.
	owed bool
	err  error
}

// awaitAnswers confirms no message, so the agent's usual receiver still gets them all.
func awaitAnswers(ctx context.Context, agent *client.Agent, order *client.Result, within time.Duration, asked bool) answers {
	ctx, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	a := answers{owed: asked}
	a.awaited, a.err = gatewaysOf(ctx, agent, order.GetAuthority(), asked)
	for len(a.awaited) > 0 && a.err == nil && ctx.Err() == nil {
		var mail *client.Mail
		if mail, a.err = agent.Mail(client.MailOptions{Receive: true}); a.err == nil {
			a.receive(ctx, mail, order)
			mail.Close()
			time.Sleep(reattachAfter)
		}
	}
	return a
}

func gatewaysOf(ctx context.Context, agent *client.Agent, authority string, orVoters bool) (map[string][]string, error) {
	bundle, err := agent.Manifests(ctx)
	if err != nil {
		return nil, err
	}
	chain, err := manifest.NewChain(keys.Standard, bundle.GetManifests()...)
	if err != nil {
		return nil, err
	}
	body, breakers := &chain.Latest().Body, map[string][]string{}
	table := step.NewTable(body, authority)
	for _, at := range table.Feeders {
		if f, closer := table.Feeder(at), table.Gateways(at)[0]; f.UnderFrequency { // No question switches any other.
			breakers[closer] = append(breakers[closer], closer+"/"+f.Name)
		}
	}
	for _, its := range body.Authorities {
		if its.Name == authority && orVoters && len(table.Feeders) == 0 {
			for _, name := range body.AgentNames(its.Voters) {
				breakers[name] = []string{name}
			}
		}
	}
	return breakers, nil
}

func (a *answers) receive(ctx context.Context, mail *client.Mail, order *client.Result) {
	for len(a.awaited) > 0 {
		messages, err := mail.Receive(ctx)
		if err != nil {
			return
		}
		for _, m := range messages {
			if r, err := report.Decode(m.Payload); err == nil && a.awaited[m.From] != nil && r.Orders[order.GetAuthority()] == order.GetSlot() {
				a.take(m.From, r)
			}
		}
	}
}

func (a *answers) take(gateway string, r *report.Report) {
	a.owed = true
	delete(a.awaited, gateway)
	for _, b := range r.Breakers {
		if b.Hold && !b.Standby && !r.WatchOnly {
			a.held = append(a.held, gateway+"/"+b.Name)
		}
	}
}

func (a *answers) lacking() bool { return a.owed && (len(a.awaited) > 0 || a.err != nil) }

func (a *answers) write(p *page) {
	if len(a.held) > 0 {
		p.list("Held:", slices.Sorted(slices.Values(a.held)))
	}
	if a.err != nil {
		p.line("The gateways' answers cannot be read: %v", a.err)
	}
	if len(a.awaited) > 0 {
		p.list("Not answered:", slices.Sorted(slices.Values(slices.Concat(slices.Collect(maps.Values(a.awaited))...))))
		p.line("They may lack this order. If one must stay open, set its lockout.")
	}
}
