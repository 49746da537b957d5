package gateway

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
)

// A gateway that could not finish a shed tells its proposers so every pleadEvery, for pleadFor after the expiry.
// A plea orders nothing: a proposer asks again only if its own meter does, and the voters go by theirs.
const pleadEvery, pleadFor = time.Second, 30 * time.Second

func pleaFor(o *order) string {
	return fmt.Sprintf("qmesh-gateway/1 unfinished %s %d", o.Authority, o.Slot)
}

// unfinished returns an output at which another order for an option could do what the last has not. It needs the gateway's lock.
func (g *Gateway) unfinished(q *question, option string) *output {
	for _, row := range q.switches {
		if o := row.output; o.WantsAgain(q.name, g.view(o)) != nil && q.rowFor(o, option) == row {
			return o
		}
	}
	return nil
}

// expiredShed returns a question's newest order if that is gateways' shed and has expired, and who has proposed such sheds. It needs the gateway's lock.
func (g *Gateway) expiredShed(q *question) (_ *order, proposers []string) {
	e := g.eventOf(q.subject)
	if o := e.newest; o == nil || o.Question != q.name || o.ByHand || !q.shedsLoad() || q.takesBack(o.Winner) || g.clocks().Left(&o.Order) > 0 {
		return nil, nil
	}
	for _, shed := range e.sheds {
		if automatic(shed.ID) && shed.Proposer != "" && !slices.Contains(proposers, shed.Proposer) {
			proposers = append(proposers, shed.Proposer)
		}
	}
	return e.newest, proposers
}

// pleas returns those that are due by their readers, and whether another gateway's would count here.
func (g *Gateway) pleas() (due map[string][]string, heeds bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	due = map[string][]string{}
	for _, q := range g.questions {
		shed, proposers := g.expiredShed(q)
		wanted := shed != nil && g.clocks().Latest.Sub(shed.Expires) < pleadFor && g.unfinished(q, shed.Winner) != nil
		for _, name := range proposers {
			if name == g.state.Agent {
				heeds = heeds || q.asked() != ""
			} else if wanted {
				due[name] = append(due[name], pleaFor(shed))
			}
		}
	}
	return due, heeds
}

// exchangePleas is its agent's receiver only while a sag outlasts a shed that it has proposed.
func (g *Gateway) exchangePleas(ctx context.Context) error {
	for field.Sleep(ctx, pleadEvery) {
		if due, heeds := g.pleas(); heeds || len(due) > 0 {
			if err := g.pleaSession(ctx, heeds); err != nil && ctx.Err() == nil {
				return err
			}
		}
	}
	return nil
}

func (g *Gateway) pleaSession(ctx context.Context, receives bool) error {
	mail, err := g.agent.Mail(client.MailOptions{Receive: receives})
	if err != nil {
		return err
	}
	defer mail.Close()
	for due, heeds := g.pleas(); err == nil && heeds == receives && (heeds || len(due) > 0); due, heeds = g.pleas() {
		for to, pleas := range due {
			for _, plea := range pleas {
				_, failure := mail.Send(to, []byte(plea), pleadFor)
				err = errors.Join(err, failure)
			}
		}
		pause, cancel := context.WithTimeout(ctx, pleadEvery)
		if receives {
			messages, _ := mail.Receive(pause) // Err says if the session has ended.
			g.heed(messages)
			mail.Confirm(messages...)
		}
		<-pause.Done()
		cancel()
		err = errors.Join(err, mail.Err(), ctx.Err())
	}
	return err
}

// heed takes anybody's word, since a false plea costs at most one round for each order that has expired in a true sag.
func (g *Gateway) heed(messages []client.Message) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, q := range g.questions {
		if shed, _ := g.expiredShed(q); shed != nil {
			plea := pleaFor(shed)
			shed.pleaded = shed.pleaded || slices.ContainsFunc(messages, func(m client.Message) bool { return string(m.Payload) == plea })
		}
	}
}
