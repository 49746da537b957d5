package main

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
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
	// effects holds the newest answer of each of the others.
	effects map[string]effect
	// owed is set if the motion is known to be for gateways.
	owed bool
	err  error
}

// effect is where an order has left one gateway's breakers.
type effect struct {
	// held names those that have a hold, and unmet describes those that do not stand as ordered.
	held, unmet []string
	// moving is set if one of those may still follow.
	moving bool
}

// awaitAnswers confirms no message, so the agent's usual receiver still gets them all.
func awaitAnswers(ctx context.Context, agent *client.Agent, newest manifestSource, order *client.Result, within time.Duration, asked bool) answers {
	ctx, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	a := answers{owed: asked, effects: map[string]effect{}}
	a.awaited, a.err = gatewaysOf(ctx, newest, order.GetAuthority(), asked)
	for a.unsettled() && a.err == nil && ctx.Err() == nil {
		var mail *client.Mail
		if mail, a.err = agent.Mail(client.MailOptions{Receive: true}); a.err == nil {
			a.receive(ctx, mail, order)
			mail.Close()
		}
		if a.unsettled() && ctx.Err() == nil {
			time.Sleep(reattachAfter)
		}
	}
	return a
}

// manifestSource gives a host's newest manifest.
type manifestSource func(context.Context) (*manifest.Body, error)

// readManifestAhead reads it while the round runs, and again only if it has changed.
func readManifestAhead(ctx context.Context, agent *client.Agent) manifestSource {
	early := sync.OnceValues(func() (*manifest.Body, error) { return newestManifest(ctx, agent) })
	go func() { _, _ = early() }()
	return func(ctx context.Context) (*manifest.Body, error) {
		who, err := agent.Describe(ctx)
		if err != nil {
			return nil, err
		}
		if body, err := early(); err == nil && body.Number == who.GetManifest() {
			return body, nil
		}
		return newestManifest(ctx, agent)
	}
}

func newestManifest(ctx context.Context, agent *client.Agent) (*manifest.Body, error) {
	bundle, err := agent.Manifests(ctx)
	if err != nil {
		return nil, err
	}
	chain, err := manifest.NewChain(keys.Standard, bundle.GetManifests()...)
	if err != nil {
		return nil, err
	}
	return &chain.Latest().Body, nil
}

func gatewaysOf(ctx context.Context, newest manifestSource, authority string, orVoters bool) (map[string][]string, error) {
	body, err := newest(ctx)
	if err != nil {
		return nil, err
	}
	breakers := map[string][]string{}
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
	for a.unsettled() {
		messages, err := mail.Receive(ctx)
		if err != nil {
			return
		}
		for _, m := range messages {
			_, answered := a.effects[m.From]
			isGateway := answered || a.awaited[m.From] != nil
			if r, err := report.Decode(m.Payload); err == nil && isGateway && r.Orders[order.GetAuthority()] == order.GetSlot() {
				a.owed, a.effects[m.From] = true, effectOf(m.From, r, order)
				delete(a.awaited, m.From)
			}
		}
	}
}

func effectOf(gateway string, r *report.Report, order *client.Result) (its effect) {
	for _, b := range r.Breakers {
		if b.Standby || r.WatchOnly {
			continue
		}
		if b.Hold {
			its.held = append(its.held, gateway+"/"+b.Name)
		}
		o := b.Order
		if o == nil || o.Authority != order.GetAuthority() || o.Slot != order.GetSlot() {
			continue
		}
		doneWithoutContact := b.Position == report.Unknown && o.Stage == report.Done
		if b.Position != o.Wants && !doneWithoutContact {
			its.unmet = append(its.unmet, fmt.Sprintf("%s/%s is not seen %s: %s", gateway, b.Name, o.Wants, cmp.Or(b.Why, "its command is "+string(o.Stage))))
			its.moving = its.moving || o.Stage == report.Due || o.Stage == report.Sent
		}
	}
	return its
}

// total joins the effects, in the order of the gateways' names.
func (a *answers) total() (all effect) {
	for _, gateway := range slices.Sorted(maps.Keys(a.effects)) {
		its := a.effects[gateway]
		all = effect{append(all.held, its.held...), append(all.unmet, its.unmet...), all.moving || its.moving}
	}
	return all
}

func (a *answers) unsettled() bool { return len(a.awaited) > 0 || a.total().moving }

func (a *answers) lacking() bool {
	return a.owed && (len(a.awaited) > 0 || a.err != nil || len(a.total().unmet) > 0)
}

func (a *answers) write(p *page) {
	all := a.total()
	if len(all.held) > 0 {
		p.list("Held:", slices.Sorted(slices.Values(all.held)))
	}
	for _, breaker := range all.unmet {
		p.line("ATTENTION: %s", breaker)
	}
	if a.err != nil {
		p.line("The gateways' answers cannot be read: %v", a.err)
	}
	if len(a.awaited) > 0 {
		p.list("Not answered:", slices.Sorted(slices.Values(slices.Concat(slices.Collect(maps.Values(a.awaited))...))))
		p.line("They may lack this order. If one must stay open, set its lockout.")
	}
}
