package step

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
)

// turnover is how many times its limit a dispatcher may trip within its shortest rotation: one group, and as much again to make up for it.
const turnover = 2

// ErrSag is why a voter holds a step that would put load back while its own reading asks for a shed.
var ErrSag = errors.New("the step would close feeders during a sag")

// TripsLeft returns how many kW may still be tripped at a time. Every dispatcher's trips count.
func (t *Table) TripsLeft(r Rights, l *Ledger, now time.Time) uint64 {
	left := turnover * r.LimitKW
	for _, m := range slices.Concat(l.steps, l.opens) {
		if m.Opened.Before(now) && now.Sub(m.Opened) < r.Rotation {
			left -= min(left, t.UsualKW(m.Open))
		}
	}
	return left
}

func (t *Table) hostOf(g *manifest.Grant) string {
	return t.body.Hosts[t.body.Agents[g.Agent].Host].Name
}

// speaker returns the grant of a round's proposer, if its own host has opened the round.
func (t *Table) speaker(r *Round) (*manifest.Grant, error) {
	g, err := t.Grant(r.Proposer)
	if err != nil {
		return nil, err
	}
	if host := t.hostOf(g); host != r.Opener {
		return nil, fmt.Errorf("host %q speaks for %q, which is on %q", r.Opener, r.Proposer, host)
	}
	return g, nil
}

func (r *Round) checkValidity() error {
	if asked := r.Expires.Sub(r.Deadline); asked != ValidFor {
		return fmt.Errorf("a step is valid for %v, and not for %v", ValidFor, asked)
	}
	return nil
}

// Check returns nil if the table allows a step. A gateway asks before it obeys one, since other voters may not have.
// The answer is the same whether or not the ledger has the step itself, or later ones.
func (t *Table) Check(m *Motion, l *Ledger) error {
	g, err := t.speaker(&m.Round)
	if err != nil {
		return err
	}
	// Any dispatcher may go on with an order, within its own rights.
	if err := Covers(g, &m.Order); err != nil && m.Since == 0 {
		return err
	}
	if len(m.Open) == 0 {
		return nil
	}
	rights := t.Rights(g, &m.Order)
	for _, at := range m.Open {
		if err := t.MayOpen(&m.Order, at); err != nil {
			return err
		}
		if f := t.Feeder(at); !rights.MaySwitch(f.Group) {
			return fmt.Errorf("the dispatcher may not shed feeder %q", f.Name)
		}
	}
	switch off, limit := t.UsualKW(t.listed(m.Off())), rights.LimitKW; {
	case m.Order.KW == 0:
		return errors.New("a restore opens nothing")
	case off > limit:
		return fmt.Errorf("%s MW would be off, and the dispatcher's limit is %s MW", MW(off), MW(limit))
	case t.UsualKW(m.Open) > t.TripsLeft(rights, l, m.Opened):
		return fmt.Errorf("over %s MW would be tripped within %v", MW(turnover*limit), rights.Rotation)
	}
	return nil
}

// Vote returns nil if a voter chooses Switch, and otherwise why it chooses Hold. Sag says that it would not close a breaker of its own now.
func (t *Table) Vote(m *Motion, l *Ledger, sag bool) error {
	if err := cmp.Or(t.Check(m, l), m.checkValidity()); err != nil {
		return err
	}
	last := l.Newest()
	if last.Slot > m.After && m.Opened.Sub(last.Opened) < Lapse { // A host on a new disk may not find an older one.
		return fmt.Errorf("its proposer did not know the step in slot %d", last.Slot)
	}
	if standing := l.highest(); t.Check(standing, l) == nil {
		if last = standing; last.Slot < m.Slot && last.Outranks(m) {
			return fmt.Errorf("its order has been replaced by that of slot %d", last.Slot)
		}
	}
	if last.Slot > 0 && m.Order.Given == last.Order.Given && m.Opened.Sub(last.Opened) >= Lapse {
		return errors.New("its order has lapsed")
	}
	g, _ := t.Grant(m.Proposer) // Check has found it.
	if err := cmp.Or(t.checkClaims(m, last, g), l.Board.checkStep(m, last)); err != nil {
		return err
	}
	rights := t.Rights(g, &m.Order)
	for _, at := range t.listed(last.Off()) {
		switch f := t.Feeder(at); {
		case m.Action(at) != Release:
		case sag && !m.Withdraws:
			return ErrSag
		case !rights.MaySwitch(f.Group):
			return fmt.Errorf("the dispatcher may not restore feeder %q", f.Name)
		}
	}
	if len(m.Open) == 0 {
		return nil
	}
	counted := slices.AppendSeq(l.countedWith(t, m), maps.Keys(l.Board.Standing().Opened))
	counted = slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(counted))), func(at int) bool { return m.Action(at) != Release || !t.Charges(rights, at) })
	if t.UsualKW(t.listed(m.Off()))+t.UsualKW(counted) > rights.LimitKW {
		return fmt.Errorf("over %s MW may be off, with the feeders %v, which no gateway has called closed since their trips", MW(rights.LimitKW), counted)
	}
	return nil
}

// Charges reports whether a tripped feeder counts against the limit of some rights.
func (t *Table) Charges(r Rights, at int) bool {
	return t.Lists(at) && t.Feeder(at).Ordered && r.MaySwitch(t.Feeder(at).Group)
}

// checkClaims lets a step claim only what the last one did, or what its own proposer adds: an order, an ask or an approval.
func (t *Table) checkClaims(m, last *Motion, g *manifest.Grant) error {
	if m.Opened.Sub(last.Opened) >= Lapse {
		last = &Motion{}
	}
	if err := checkAsk(m, last); err != nil || t.Continues(m, last) {
		return err
	}
	return t.checkNewOrder(m, last, g)
}
