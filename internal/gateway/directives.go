package gateway

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/format/report"
	"github.com/quarantine-mesh/qmesh/internal/format/siem"
	"github.com/quarantine-mesh/qmesh/internal/format/step"
	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
	"github.com/quarantine-mesh/qmesh/internal/gateway/switchgear"
	"github.com/quarantine-mesh/qmesh/verify"
)

const (
	// directiveSubject stands for the question of a dispatcher's directives, which is in no file.
	directiveSubject = "directive {}"
	// boardsFile is a stamp that changes with each new directive. A state with another one is a copy, or out of date.
	boardsFile = "directives"
	// readsWithin is how long the history may take after a start before the gateway says that it is unsure.
	readsWithin = 5 * time.Second
)

// keptBoard is what the state has of an authority's directives.
type keptBoard struct {
	step.Board
	// Lacks is set until all from before the state was made have been read.
	Lacks bool `json:"lacks,omitempty"`
	// Unvouched is set while only the gateway's own host has said what those were. A recap ends that.
	Unvouched bool `json:"unvouched,omitempty"`
}

// directives is what a gateway knows of an authority's. The gateway's lock guards it.
type directives struct {
	keptBoard
	// read is set once all from before this start have been read, or repeated.
	read bool
	// changed is when the last new one came.
	changed time.Time
	// former holds the stored boards of the authorities that the file no longer names.
	former []*step.Board
	// inherited holds the slot of each feeder's last directive that holds it with no trip.
	inherited step.Marked
}

// resumeBoards takes up the stored directives. What may be out of date still holds back, and the history is read for the rest.
func (g *Gateway) resumeBoards(s state) {
	for authority, f := range g.feeders {
		kept, found := s.Boards[authority]
		kept.Lacks = kept.Lacks || !found || s.Directives != g.state.Directives
		kept.Unvouched = (kept.Unvouched || kept.Lacks) && !g.mesh.onlyVotesIn(authority)
		f.keptBoard, f.ledger.Board = kept, &f.Board
		for other, its := range s.Boards {
			if g.feeders[other] == nil {
				f.former = append(f.former, &its.Board)
			}
		}
	}
	g.halt.Unsure = true
}

// stampBoards outdates the earlier states if a directive has come.
func (g *Gateway) stampBoards() {
	var due bool
	if g.locked(func() { due, g.directed = g.directed, false }); due {
		stamp := writeStamp(filepath.Join(g.mesh.State, boardsFile))
		g.locked(func() { g.state.Directives = stamp })
	}
}

// readBoard waits for an authority's directives from before the start.
func (g *Gateway) readBoard(ctx context.Context, authority string) {
	for g.sourceOf(authority).ReadPast(ctx, time.Time{}, g.clock.Began()) != nil {
		if !field.Sleep(ctx, refusedPause) {
			return
		}
	}
	g.locked(func() {
		f, s := g.feeders[authority], g.sourceOf(authority)
		mayHide := hasDispatchers(s) && s.Feeders().OutlastsValidity(s.FeedersAt(time.Time{}), g.clock.Latest())
		f.read, f.Lacks, f.Unvouched = true, false, f.Unvouched && mayHide
		g.look()
	})
}

// catchUp has the directives entered that have passed unread before a date, as while the host was cut off.
func (g *Gateway) catchUp(ctx context.Context, before time.Time, limit time.Duration) (err error) {
	brief, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	for _, s := range g.obeyedSources() {
		if hasDispatchers(s) && err == nil {
			err = s.CatchUp(brief, before)
		}
	}
	return err
}

// hasDispatchers reports whether an authority has anybody who could give a directive.
func hasDispatchers(s source) bool {
	table := s.Feeders()
	return table != nil && len(table.Dispatchers()) > 0
}

// sureOf reports whether the gateway knows all of an authority's directives that stand. It needs the gateway's lock.
func (g *Gateway) sureOf(authority string) bool {
	f := g.feeders[authority]
	return f.read && !f.Unvouched && !g.sourceOf(authority).PrunedBefore().After(f.Recapped)
}

// enterDirective takes a saved tally, and reports whether it is a directive. It needs the gateway's lock.
func (g *Gateway) enterDirective(o *verify.Outcome) bool {
	d, is := o.Directive()
	if !is {
		return false
	}
	f, s := g.feeders[o.Authority], g.sourceOf(o.Authority)
	log := g.log.With("authority", o.Authority, "slot", o.Slot, "id", o.ID, "do", d.Do)
	if err := step.Judge(d, s.Feeders(), s.FeedersAt(o.Opened)); err != nil {
		log.Error("directive is saved, and the feeder table forbids it", "why", err)
		return true
	}
	before, now := f.Clone(), g.clocks()
	f.Add(d, now.Latest)
	if f.ledger.AddDirective(d); d.Switches() && !g.mesh.onlyVotesIn(o.Authority) {
		g.newNamed = append(g.newNamed, savedDirective{d, o})
	}
	if d.Do == step.Inherited {
		if f.inherited == nil {
			f.inherited = step.Marked{}
		}
		f.inherited[d.Feeders[0]] = max(f.inherited[d.Feeders[0]], d.Slot)
	}
	if d.Do == step.Recap && d.Opened.After(now.Date(g.started)) && !d.Opened.After(f.Recapped) && !g.mesh.onlyVotesIn(o.Authority) {
		f.read, f.Unvouched = true, false
	}
	if !f.Equal(before) {
		f.changed, g.directed = time.Now(), true
		log.Info("new directive", siem.Order.By(d.Proposer))
	}
	return true
}

// inheritMarks lets the marks follow a feeder that a table has renamed, or moved to another authority. It needs the gateway's lock.
func (g *Gateway) inheritMarks() {
	for _, f := range g.feeders {
		others := slices.Clone(f.former)
		for _, other := range g.feeders {
			others = append(others, &other.Board)
		}
		for _, other := range others {
			if f.table != nil && f.Inherit(f.table, other) {
				f.changed, g.directed = time.Now(), true
			}
		}
	}
}

// followBoards works out what the directives say now. It needs the gateway's lock.
func (g *Gateway) followBoards() {
	g.inheritMarks()
	var halt switchgear.Halt
	var givers []string
	for i, s := range g.obeyedSources() {
		authority := g.authorities[i]
		f := g.feeders[authority]
		if f.StandsDown() {
			givers = append(givers, strings.Join(f.Standing().Givers(), " and ")+" in "+authority)
		}
		stopped, resumed := f.Dates(g.clock.Latest())
		halt.Stopped = slices.MaxFunc([]time.Time{halt.Stopped, stopped}, time.Time.Compare)
		halt.Resumed = slices.MaxFunc([]time.Time{halt.Resumed, resumed}, time.Time.Compare)
		halt.Unsure = halt.Unsure || (!g.sureOf(authority) && hasDispatchers(s))
	}
	switch halt.By = strings.Join(givers, " and "); {
	case halt.By == g.halt.By:
	case halt.By != "":
		g.log.Warn("this gateway stands down, and closes nothing", "by", halt.By)
	default:
		g.log.Info("this gateway has resumed")
	}
	g.halt = halt
}

// marks returns what directives say of the output itself. It needs the gateway's lock.
func (o *output) marks() (m switchgear.Marks) {
	if f := o.feeder.of; f != nil {
		m.Spared, m.Opened = f.Spares(o.feeder.at), f.OpenedBy(o.feeder.at).Slot
	}
	return m
}

// unsure reports whether the gateway has been unsure of the directives for longer than a start takes. It needs the gateway's lock.
func (g *Gateway) unsure() bool { return g.halt.Unsure && time.Since(g.started) > readsWithin }

// standsDownIn reports whether an authority does.
func (g *Gateway) standsDownIn(authority string) (down bool) {
	g.locked(func() { down = g.feeders[authority].StandsDown() })
	return down
}

// boards is for a report. It needs the gateway's lock.
func (g *Gateway) boards() map[string]report.Board {
	boards := map[string]report.Board{}
	for i, s := range g.obeyedSources() {
		authority := g.authorities[i]
		f := g.feeders[authority]
		b := report.Board{Standing: f.Standing(), Unsure: g.unsure() && !g.sureOf(authority), Closed: g.closedWords(f)}
		_, b.Resumed = f.Dates(g.clock.Latest())
		if g.disk.holds(f.changed) && (g.sureOf(authority) || len(b.Down) > 0) {
			b.Stored = f.Newest.Slot
		}
		if hasDispatchers(s) || !b.IsZero() {
			boards[authority] = b
		}
	}
	return boards
}

// chooseOnDirective returns the gateway's vote on a dispatcher's directive, or why it abstains.
func (g *Gateway) chooseOnDirective(m *client.Motion) (string, error) {
	d, err := step.ReadDirective(roundOf(m), m.GetBody(), m.GetOptions(), m.GetOrdered())
	if err != nil {
		return "", err
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.followTables()
	f := g.feeders[m.GetAuthority()]
	if f == nil || f.table == nil {
		return "", fmt.Errorf("the feeder table of %q has not been read", m.GetAuthority())
	}
	if d.Holds() && (g.unread.Load() > 0 || f.unread.Load()) {
		return "", fmt.Errorf("the earlier steps of %q have not been read", m.GetAuthority())
	}
	if why := f.table.VoteOnDirective(d, &f.ledger, g.sureOf(m.GetAuthority())); why != nil {
		g.log.Warn("voting against a directive", "slot", m.GetSlot(), "id", m.GetId(), "why", why)
		return step.Hold, nil
	}
	if f.ledger.AgreeTo(d); d.Do == step.Close {
		return g.voteOnClose(step.Switch, step.Hold)
	}
	return step.Switch, nil
}
