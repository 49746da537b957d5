package main

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/report"
	"github.com/quarantine-mesh/qmesh/internal/format/step"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

// reattachAfter is the pause after the reports have stopped coming, as when another program has taken the agent's messages over.
const reattachAfter = 50 * time.Millisecond

// answers is what the gateways have said of an operator's order. A breaker whose gateway lacks the order has no hold, so gateways may restore it.
type answers struct {
	// awaited holds the breakers of each gateway that has not answered, or its own name if no table gives them.
	awaited map[string][]string
	// voters holds the other voters that have not answered. They may be no gateways.
	voters map[string]bool
	// answered names those that have, and effects holds the newest word on each of their breakers.
	answered map[string]bool
	effects  map[string]effect
	// due holds the breakers that the table may have a shed open.
	due map[string]bool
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

func newAnswers(asked bool) answers {
	return answers{owed: asked, awaited: map[string][]string{}, voters: map[string]bool{}, answered: map[string]bool{}, due: map[string]bool{}, effects: map[string]effect{}}
}

func awaitAnswers(ctx context.Context, agent *client.Agent, desk dispatchCalls, newest manifestSource, order *client.Result, within time.Duration, asked bool) answers {
	ctx, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	a := newAnswers(asked)
	var body *manifest.Body
	if body, a.err = newest(ctx); a.err == nil {
		a.expect(body, order, asked)
	}
	for a.unsettled() && a.err == nil && ctx.Err() == nil {
		// A host of an older release has no such call.
		if code := connect.CodeOf(a.readAtDesk(ctx, desk, order)); code == connect.CodeFailedPrecondition || code == connect.CodeUnimplemented {
			a.receive(ctx, agent, order)
		}
		if a.unsettled() && ctx.Err() == nil {
			time.Sleep(reattachAfter)
		}
	}
	return a
}

// manifestSource gives a host's newest manifest.
type manifestSource func(context.Context) (*manifest.Body, error)

// readManifestAhead reads it while the round runs, unless it is at hand, and again only if it has changed.
func readManifestAhead(ctx context.Context, agent *client.Agent, atHand *manifest.Body) manifestSource {
	early := sync.OnceValues(func() (*manifest.Body, error) {
		if atHand != nil {
			return atHand, nil
		}
		return newestManifest(ctx, agent)
	})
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
	// Silence from every gateway must not pass for a motion that is none of theirs.
	switches := slices.Contains([]string{"shed", "restore"}, string(order.GetMotion().GetBody())) && order.GetWinner() != step.Hold
	a.owed = a.owed || a.closes || switches && len(table.Feeders) > 0
	inTable := false
	for _, at := range table.Feeders {
		f, gateways := table.Feeder(at), table.Gateways(at)
		isNamed := a.closes && slices.ContainsFunc(gateways, func(gateway string) bool { return named == gateway+"/"+f.Name })
		if inTable = inTable || isNamed; isNamed || f.UnderFrequency {
			a.awaited[gateways[0]] = append(a.awaited[gateways[0]], gateways[0]+"/"+f.Name)
			a.due[gateways[0]+"/"+f.Name] = reaches(order, step.StageMW(f))
		}
	}
	for _, at := range table.Feeders { // A question may switch breakers that are not in the table.
		if gateway := table.Gateways(at)[0]; !a.closes && a.awaited[gateway] == nil {
			a.awaited[gateway] = []string{gateway}
		}
	}
	for _, its := range body.Authorities {
		if its.Name == order.GetAuthority() && (!a.closes || len(table.Feeders) == 0) {
			a.expectVoters(body.AgentNames(its.Voters), table, orVoters)
		}
	}
	for _, agent := range body.Agents {
		if a.closes && !inTable && strings.HasPrefix(named, agent.Name+"/") && a.awaited[agent.Name] == nil {
			a.awaited[agent.Name] = []string{named}
		}
	}
}

// reaches reports whether an order is a shed that may open the feeders of a stage, which is 0 if the table gives none.
func reaches(order *client.Result, stageMW float64) bool {
	winner := cmp.Or(order.GetWinner(), order.GetAmount().GetAtLeast(), step.Hold)
	mw, err := strconv.ParseFloat(winner, 64)
	return string(order.GetMotion().GetBody()) == "shed" && winner != step.Hold && (err != nil || mw > 0 && mw >= stageMW)
}

func (a *answers) expectVoters(names []string, table *step.Table, allAreGateways bool) {
	for _, name := range names {
		switch {
		case a.awaited[name] != nil:
		case allAreGateways:
			a.awaited[name] = []string{name}
		case len(table.Feeders) > 0:
			a.voters[name] = true
		}
	}
}

// readAtDesk takes the reports from a dispatcher's host, which must stay their receiver.
func (a *answers) readAtDesk(ctx context.Context, desk dispatchCalls, order *client.Result) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := desk.Reports(ctx, connect.NewRequest(&qmeshv1.ReportsRequest{}))
	if err != nil {
		return err
	}
	for a.unsettled() && stream.Receive() {
		a.read(stream.Msg().GetFrom(), stream.Msg().GetReport(), order)
	}
	cancel()
	return cmp.Or(stream.Err(), stream.Close())
}

// receive confirms no message, so the agent's usual receiver still gets them all.
func (a *answers) receive(ctx context.Context, agent *client.Agent, order *client.Result) {
	var mail *client.Mail
	if mail, a.err = agent.Mail(client.MailOptions{Receive: true}); a.err != nil {
		return
	}
	defer mail.Close()
	for a.unsettled() {
		messages, err := mail.Receive(ctx)
		if err != nil {
			return
		}
		for _, m := range messages {
			a.read(m.From, m.Payload, order)
		}
	}
}

func (a *answers) read(from string, payload []byte, order *client.Result) {
	isGateway := a.answered[from] || a.voters[from] || a.awaited[from] != nil
	if r, err := report.Decode(payload); err == nil && isGateway && r.Orders[order.GetAuthority()] == order.GetSlot() {
		a.note(from, r, order)
	}
}

func (a *answers) note(gateway string, r *report.Report, order *client.Result) {
	for _, b := range r.Breakers {
		name := gateway + "/" + b.Name
		if known, is := a.effects[name]; !r.WatchOnly && (!is || known.byStandby || !b.Standby) {
			a.effects[name] = effectOf(&b, order)
		}
	}
	for name, due := range a.due {
		if its := a.effects[name]; due && len(r.Differs) > 0 && !r.WatchOnly && !its.taken && strings.HasPrefix(name, gateway+"/") {
			its.unmet = "has not taken this order, and its gateway's file differs from the table"
			a.effects[name] = its
		}
	}
	maps.DeleteFunc(a.effects, func(_ string, its effect) bool { return its.levelOf == gateway })
	for _, level := range r.Unset {
		if level.Authority == order.GetAuthority() && !r.WatchOnly {
			a.effects[gateway+"/"+level.Name] = effect{levelOf: gateway, moving: level.Stage != report.Barred, unmet: "is not seen at its level: its command is " + string(level.Stage)}
		}
	}
	a.owed, a.answered[gateway] = true, true
	delete(a.voters, gateway)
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
	if doneWithoutContact := b.Position == report.Unknown && b.Mover == nil && o.Stage == report.Done; b.Position != o.Wants && !doneWithoutContact {
		its.unmet = fmt.Sprintf("is not seen %s: %s", o.Wants, cmp.Or(b.Why, "its command is "+string(o.Stage)))
		its.moving = o.Stage == report.Due
	}
	its.moving = its.moving || o.Stage == report.Sent && (its.unmet != "" || o.Wants == report.Closed) // A close may not hold.
	return its
}

// breakers returns the sorted names of those whose effect is of a kind.
func (a *answers) breakers(is func(effect) bool) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(a.effects)), func(name string) bool { return !is(a.effects[name]) })
}

func (a *answers) unsettled() bool {
	return len(a.awaited)+len(a.voters) > 0 || len(a.breakers(func(its effect) bool { return its.moving || its.byStandby })) > 0
}

// unmet says what does not stand as ordered.
func (a *answers) unmet() (lines []string) {
	for _, name := range a.breakers(func(its effect) bool { return its.unmet != "" }) {
		lines = append(lines, name+" "+a.effects[name].unmet)
	}
	for _, name := range a.breakers(func(its effect) bool { return a.closes && its.moving && its.unmet == "" }) {
		lines = append(lines, name+" reads closed, and has not yet been seen to stay so")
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
