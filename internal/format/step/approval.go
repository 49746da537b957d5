package step

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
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

// checkApproval lets a step claim only what the last one did, or what its own proposer adds: an ask, or the approval of the last one's.
func (t *Table) checkApproval(m, last *Motion) error {
	if m.Opened.Sub(last.Opened) >= Lapse {
		last = &Motion{}
	}
	if m.Ask != nil && m.Ask.Asker != m.Proposer && !reflect.DeepEqual(m.Ask, last.Ask) {
		return fmt.Errorf("%q asks in the name of %q", m.Proposer, m.Ask.Asker)
	}
	asked := m.Order
	asked.Approver, asked.ApprovedKW = "", 0
	switch {
	case m.Order.Approver == "" || reflect.DeepEqual(m.Order, last.Order):
		return nil
	case !reflect.DeepEqual(&asked, last.Ask):
		return errors.New("it approves an order for which nobody is asking")
	case m.Order.Approver != m.Proposer || !slices.Contains(t.Approvers(asked.Asker), m.Proposer):
		return fmt.Errorf("%q may not approve an order of %q", m.Proposer, asked.Asker)
	}
	return nil
}
