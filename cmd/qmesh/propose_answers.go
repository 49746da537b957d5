package main

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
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
	// answered names the others, and effects holds the newest word on each of their breakers.
	answered map[string]bool
	effects  map[string]effect
	// closes is set if the motion is to close one breaker by name.
	closes bool
	// owed is set if the motion is known to be for gateways.
	owed bool
	err  error
}

// effect is where an order has left one breaker.
type effect struct {
	// taken is set if the order asks something of it. unmet says why it does not stand so, and moving is set if it may still follow.
	taken, moving bool
	unmet         string
	held          bool
	// byStandby is set until its closer answers, which may run as the same agent.
	byStandby bool
	// levelOf names the gateway of a level, which reports it only until it is set.
	levelOf string
}

// awaitAnswers confirms no message, so the agent's usual receiver still gets them all.
func awaitAnswers(ctx context.Context, agent *client.Agent, newest manifestSource, order *client.Result, within time.Duration, asked bool) answers {
	ctx, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	a := answers{owed: asked, awaited: map[string][]string{}, answered: map[string]bool{}, effects: map[string]effect{}}
	var body *manifest.Body
	if body, a.err = newest(ctx); a.err == nil {
		a.expect(body, order, asked)
	}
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

// expect finds the gateways that an order may be for.
func (a *answers) expect(body *manifest.Body, order *client.Result, orVoters bool) {
	table := step.NewTable(body, order.GetAuthority())
	named, closes := strings.CutPrefix(string(order.GetMotion().GetBody()), "close ")
	closes = closes && strings.Contains(named, "/") && slices.Contains(order.GetMotion().GetOptions(), "close")
	a.closes = closes && (orVoters || len(table.Feeders) > 0)
	a.owed = a.owed || a.closes
	inTable := false
	for _, at := range table.Feeders {
		f, gateways := table.Feeder(at), table.Gateways(at)
		isNamed := a.closes && slices.ContainsFunc(gateways, func(gateway string) bool { return named == gateway+"/"+f.Name })
		if inTable = inTable || isNamed; isNamed || f.UnderFrequency { // No other question switches the rest.
			a.awaited[gateways[0]] = append(a.awaited[gateways[0]], gateways[0]+"/"+f.Name)
		}
	}
	for _, its := range body.Authorities {
		if its.Name == order.GetAuthority() && orVoters && len(table.Feeders) == 0 {
			for _, name := range body.AgentNames(its.Voters) {
				a.awaited[name] = []string{name}
			}
		}
	}
	for _, agent := range body.Agents {
		if a.closes && !inTable && strings.HasPrefix(named, agent.Name+"/") && a.awaited[agent.Name] == nil {
			a.awaited[agent.Name] = []string{named}
		}
	}
}

func (a *answers) receive(ctx context.Context, mail *client.Mail, order *client.Result) {
	for a.unsettled() {
		messages, err := mail.Receive(ctx)
		if err != nil {
			return
		}
		for _, m := range messages {
			isGateway := a.answered[m.From] || a.awaited[m.From] != nil
			if r, err := report.Decode(m.Payload); err == nil && isGateway && r.Orders[order.GetAuthority()] == order.GetSlot() {
				a.note(m.From, r, order)
			}
		}
	}
}

func (a *answers) note(gateway string, r *report.Report, order *client.Result) {
	for _, b := range r.Breakers {
		name := gateway + "/" + b.Name
		if known, is := a.effects[name]; !r.WatchOnly && (!is || known.byStandby || !b.Standby) {
			a.effects[name] = effectOf(&b, order)
		}
	}
	maps.DeleteFunc(a.effects, func(_ string, its effect) bool { return its.levelOf == gateway })
	for _, level := range r.Unset {
		if level.Authority == order.GetAuthority() && !r.WatchOnly {
			a.effects[gateway+"/"+level.Name] = effect{levelOf: gateway, moving: level.Stage != report.Barred, unmet: "is not seen at its level: its command is " + string(level.Stage)}
		}
	}
	a.owed, a.answered[gateway] = true, true
	if !slices.ContainsFunc(a.awaited[gateway], func(name string) bool { return a.effects[name].byStandby }) {
		delete(a.awaited, gateway)
	}
}

func effectOf(b *report.Breaker, order *client.Result) effect {
	o := b.PartIn(order.GetAuthority(), order.GetSlot())
	its := effect{taken: o != nil, held: b.Hold && !b.Standby, byStandby: b.Standby}
	if o == nil {
		return its
	}
	if doneWithoutContact := b.Position == report.Unknown && o.Stage == report.Done; b.Position != o.Wants && !doneWithoutContact {
		its.unmet = fmt.Sprintf("is not seen %s: %s", o.Wants, cmp.Or(b.Why, "its command is "+string(o.Stage)))
		its.moving = o.Stage == report.Due || o.Stage == report.Sent
	}
	return its
}

// breakers returns the sorted names of those whose effect is of a kind.
func (a *answers) breakers(is func(effect) bool) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(a.effects)), func(name string) bool { return !is(a.effects[name]) })
}

func (a *answers) unsettled() bool {
	return len(a.awaited) > 0 || len(a.breakers(func(its effect) bool { return its.moving || its.byStandby })) > 0
}

// unmet says what does not stand as ordered.
func (a *answers) unmet() (lines []string) {
	for _, name := range a.breakers(func(its effect) bool { return its.unmet != "" }) {
		lines = append(lines, name+" "+a.effects[name].unmet)
	}
	if a.closes && len(a.breakers(func(its effect) bool { return its.taken })) == 0 {
		lines = append(lines, `no breaker has taken this order, by the answers that came. It needs the exact AGENT/BREAKER, and "close" must win`)
	}
	return lines
}

func (a *answers) lacking() bool {
	return a.owed && (len(a.awaited) > 0 || a.err != nil || len(a.unmet()) > 0)
}

func (a *answers) write(p *page) {
	if held := a.breakers(func(its effect) bool { return its.held }); len(held) > 0 {
		p.list("Held:", held)
	}
	for _, breaker := range a.unmet() {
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
