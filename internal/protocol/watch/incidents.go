package watch

import (
	"cmp"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
)

// IncidentKind says why nothing was decided.
type IncidentKind int

// The kinds of incident.
const (
	NotSaved IncidentKind = iota + 1
	Undecided
	Quiet
)

// Incident is a run of slots in which an authority decided nothing.
type Incident struct {
	Kind     IncidentKind
	From, To uint64
	Rounds   int
	// Partial says that this host may have missed rounds before, in or after the run.
	Partial bool
}

// noteIncidents is given each mark that is about to become the newest.
func (l *Ledger) noteIncidents(mark Mark) {
	last, used := l.Last()
	unseen := !used || slices.ContainsFunc([]core.HostID{l.w.env.Self, last.Opener, mark.Opener}, func(host core.HostID) bool {
		return l.w.troubledAt[host].After(last.Opened)
	})
	if n := len(l.Incidents); n > 0 && unseen && l.Incidents[n-1].To == last.Slot {
		l.Incidents[n-1].Partial = true
	}
	if l.quietAt(mark.Opened) {
		l.Incidents = append(l.Incidents, Incident{Kind: Quiet, From: last.Slot + 1, To: mark.Slot - 1, Partial: unseen})
	}
	switch n, kind := len(l.Incidents), mark.incident(); {
	case kind == 0:
	case n > 0 && l.Incidents[n-1].Kind == kind && l.Incidents[n-1].To == last.Slot:
		l.Incidents[n-1].To = mark.Slot
		l.Incidents[n-1].Rounds++
	default:
		l.Incidents = append(l.Incidents, Incident{kind, mark.Slot, mark.Slot, 1, unseen})
	}
	l.Incidents = newest(l.Incidents, maxIncidents)
}

// incident returns 0 for a round that decided something.
func (m *Mark) incident() IncidentKind {
	switch {
	case m.State != round.Saved:
		return NotSaved
	case m.Undecided:
		return Undecided
	}
	return 0
}

// noteOvertaken is given a mark that goes before the one at an index. A round that fails ends at its deadline, which later ones may beat.
func (l *Ledger) noteOvertaken(mark Mark, at int) {
	kind := mark.incident()
	if kind == 0 {
		return
	}
	partial := at == 0 || l.w.TroubledSince(l.w.env.Self, l.Marks[at-1].Opened)
	whole := Incident{kind, mark.Slot, mark.Slot, 1, partial}
	l.Incidents = slices.DeleteFunc(l.Incidents, func(i Incident) bool {
		touches := i.Kind == kind && i.From <= l.Marks[at].Slot && (i.To > mark.Slot || (at > 0 && i.To == l.Marks[at-1].Slot))
		if touches {
			whole = Incident{kind, min(whole.From, i.From), max(whole.To, i.To), whole.Rounds + i.Rounds, whole.Partial || i.Partial}
		}
		return touches
	})
	place, _ := slices.BinarySearchFunc(l.Incidents, whole.From, func(i Incident, from uint64) int { return cmp.Compare(i.From, from) })
	l.Incidents = newest(slices.Insert(l.Incidents, place, whole), maxIncidents)
}

// refuteQuiet is given each round that this host learns of out of order. Of a quiet time that held it, only the longer side is left.
func (l *Ledger) refuteQuiet(slot uint64) {
	at := slices.IndexFunc(l.Incidents, func(i Incident) bool { return i.Kind == Quiet && i.From <= slot && slot <= i.To })
	if at < 0 {
		return
	}
	quiet := &l.Incidents[at]
	if slot-quiet.From > quiet.To-slot {
		quiet.To = slot - 1
	} else {
		quiet.From = slot + 1
	}
	if l.spec().SlotStart(quiet.To+1).Sub(l.spec().SlotStart(quiet.From)) < minQuiet {
		l.Incidents = slices.Delete(l.Incidents, at, at+1)
	}
}

// refuteNotSaved is given each overdue round that turns out to be saved. If this host was not watching, as when a
// crash lost the outcome, it has no grounds to say that the round missed its deadline.
func (l *Ledger) refuteNotSaved(slot uint64) {
	at := slices.IndexFunc(l.Incidents, func(i Incident) bool { return i.Kind == NotSaved && i.Partial && i.From <= slot && slot <= i.To })
	if at < 0 {
		return
	}
	l.Incidents[at].Rounds--
	if l.Incidents[at].Rounds == 0 {
		l.Incidents = slices.Delete(l.Incidents, at, at+1)
	}
}
