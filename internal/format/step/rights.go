package step

import (
	"cmp"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
)

// ErrNeedsApproval marks an order that a grant allows, but only with a second person.
var ErrNeedsApproval = errors.New("the dispatcher needs another's approval")

// Covers returns nil if a grant lets its dispatcher give an order.
func Covers(g *manifest.Grant, o *Order) error {
	foreign := func(group string) bool { return !Among(g.Groups, group) }
	switch {
	case o.KW > g.LimitKW:
		return fmt.Errorf("%s MW are over the dispatcher's limit of %s MW", MW(o.KW), MW(g.LimitKW))
	case len(o.Groups) == 0 && len(g.Groups) > 0, slices.ContainsFunc(o.Groups, foreign):
		return fmt.Errorf("the dispatcher may order only the groups %q", g.Groups)
	case o.RotateSeconds > 0 && o.Rotation() < g.Rotation:
		return fmt.Errorf("the dispatcher's shortest rotation is %v, and not %v", g.Rotation, o.Rotation())
	case o.Approver == "" && o.KW > g.AloneKW:
		return fmt.Errorf("over %s MW, %w", MW(g.AloneKW), ErrNeedsApproval)
	}
	return nil
}

// Rights are what a step may do: the narrowest of those under which its order was given, those that the table
// gives that dispatcher today, and those of the dispatcher who leads it.
type Rights struct {
	// LimitKW is the most that may be off when a feeder is opened, and Rotation the shortest turn.
	LimitKW  uint64
	Rotation time.Duration

	leaders, givers []string
}

// MaySwitch reports whether a step may open or close the feeders of a group.
func (r Rights) MaySwitch(group string) bool {
	return Among(r.leaders, group) && Among(r.givers, group)
}

// Rights returns those with which a grant's dispatcher leads an order.
func (t *Table) Rights(leader *manifest.Grant, o *Order) Rights {
	giver, err := t.Grant(o.Asker)
	if o.Asker == "" {
		giver = leader
	} else if err != nil { // A revoked dispatcher's order goes on, within what the order itself says.
		giver = &manifest.Grant{LimitKW: manifest.MaxKW, AloneKW: manifest.MaxKW, Groups: o.Groups}
	}
	limit := min(leader.LimitKW, giver.LimitKW, cmp.Or(o.ApprovedKW, manifest.MaxKW))
	if o.Approver == "" {
		limit = min(limit, leader.AloneKW, giver.AloneKW)
	}
	return Rights{LimitKW: limit, Rotation: max(leader.Rotation, giver.Rotation), leaders: leader.Groups, givers: giver.Groups}
}

// Carried returns a step's order as the next step repeats it. One that names nobody gets its proposer's name and limit,
// or it would gain the rights of whoever goes on with it.
func (t *Table) Carried(m *Motion) Order {
	o := m.Order
	if o.Asker = cmp.Or(o.Asker, m.Proposer); o.ApprovedKW == 0 {
		o.ApprovedKW = o.KW
		if g, err := t.Grant(o.Asker); err == nil && o.KW > 0 {
			o.ApprovedKW = max(o.KW, g.AloneKW)
		}
	}
	return o
}

// Continues reports whether a step has the order of an earlier one, unchanged.
func (t *Table) Continues(m, earlier *Motion) bool {
	return earlier.Slot > 0 && (reflect.DeepEqual(m.Order, earlier.Order) || reflect.DeepEqual(m.Order, t.Carried(earlier)))
}

// checkNewOrder lets a step bring only an order that its proposer may give, with no more rights than its own.
func (t *Table) checkNewOrder(m, last *Motion, g *manifest.Grant) error {
	switch err := Covers(g, &m.Order); {
	case err != nil:
		return err
	case m.Order.Approver != "":
		return t.checkApproval(m, last)
	case m.Order.Asker != "" && m.Order.Asker != m.Proposer:
		return fmt.Errorf("%q orders in the name of %q", m.Proposer, m.Order.Asker)
	case m.Order.ApprovedKW > g.AloneKW:
		return fmt.Errorf("the order claims a limit of %s MW, and %w", MW(m.Order.ApprovedKW), ErrNeedsApproval)
	}
	return nil
}
