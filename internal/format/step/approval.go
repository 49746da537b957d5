package step

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"time"
)

// Approvers names the dispatchers that may approve another's order. None is on its host, which could speak for both.
func (t *Table) Approvers(asker string) (names []string) {
	g, err := t.Grant(asker)
	if err != nil {
		return nil
	}
	for _, id := range g.Approvers {
		agent := t.body.Agents[id]
		if _, err := t.Grant(agent.Name); err == nil && agent.Host != t.body.Agents[g.Agent].Host {
			names = append(names, agent.Name)
		}
	}
	return names
}

// Asks reports whether the step has an ask that may still be approved at some time.
func (s *Step) Asks(at time.Time) bool {
	const clocksDiffer = time.Minute
	if s.Ask == nil {
		return false
	}
	age := at.Sub(time.UnixMilli(s.Ask.Given))
	return -clocksDiffer < age && age < Lapse
}

// checkAsk lets only the asker bring an ask, or change its size.
func checkAsk(m, last *Motion) error {
	if m.Ask != nil && m.Ask.Asker != m.Proposer && (!reflect.DeepEqual(m.Ask, last.Ask) || m.AskKW != last.AskKW) {
		return fmt.Errorf("%q asks in the name of %q", m.Proposer, m.Ask.Asker)
	}
	return nil
}

// AskedKW returns the most that an approval of a step's ask may cover. If the asker has not said, that is what the order
// needs at the table's loads: whole feeders, as much again in a rotation, and one more.
func (t *Table) AskedKW(s *Step) uint64 {
	if s.AskKW > 0 {
		return s.AskKW
	}
	var largest uint64
	for _, at := range t.Feeders {
		if t.MayOpen(s.Ask, at) == nil {
			largest = max(largest, t.Feeder(at).UsualKW)
		}
	}
	needed := s.Ask.KW + largest
	if s.Ask.RotateSeconds > 0 {
		needed *= 2
	}
	return needed + largest
}

func (t *Table) checkApproval(m, last *Motion) error {
	asked := m.Order
	asked.Approver, asked.ApprovedKW = "", 0
	switch {
	case !reflect.DeepEqual(&asked, last.Ask):
		return errors.New("it approves an order for which nobody is asking")
	case !last.Asks(m.Opened):
		return fmt.Errorf("it approves an ask that is not of the last %v", Lapse)
	case m.Order.Approver != m.Proposer || !slices.Contains(t.Approvers(asked.Asker), m.Proposer):
		return fmt.Errorf("%q may not approve an order of %q", m.Proposer, asked.Asker)
	case m.Order.ApprovedKW == 0 || m.Order.ApprovedKW > t.AskedKW(&last.Step):
		return fmt.Errorf("it approves %s MW, and the ask is for up to %s MW", MW(m.Order.ApprovedKW), MW(t.AskedKW(&last.Step)))
	}
	return nil
}
