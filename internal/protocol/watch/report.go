package watch

import (
	"cmp"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
)

const (
	// silentAfter is how many motions in a row an agent must leave unanswered. The last may still be open.
	silentAfter = 4
	// maxListed bounds each list of a report. What does not fit is left out.
	maxListed = 256
	// slowStart is how long a host may catch up before it reports that.
	slowStart = 10 * time.Second
)

// Faults is a set of things that are wrong with a host. The bits are part of the wire format.
type Faults uint8

// All but the last three stop a host from voting.
const (
	WrongClock Faults = 1 << iota
	DiskFailing
	NotCounted
	CatchingUp
	DiskLow
	// Keyless is a host that a handover counts on, and that lacks its key of the old term.
	Keyless
	// OffRelease is a host that lacks the manifest's release or has gone back from it, or whose neighbour is cut off by that.
	OffRelease
)

// StopVoting reports whether a host with these faults cannot vote.
func (f Faults) StopVoting() bool { return f&^(DiskLow|Keyless|OffRelease) != 0 }

// Report is a host's word on itself, its own agents and its own links. So a liar can slander nothing else.
type Report struct {
	Faults Faults
	// Lost and Skewed list neighbours: those that it does not hear, and those whose clocks differ from its own.
	Lost, Skewed []core.HostID
	// Slow lists those whose links carry far less than is declared.
	Slow []core.HostID
	// Silent lists the agents that have stopped voting, and Unchecked those that may be frozen, for all that it can tell.
	Silent, Unchecked []round.Voter
	// Conflicts holds, for each authority that has one, the slot of a tally that is void or whose id was saved twice.
	Conflicts []tally.Slot
	// Doubting lists the authorities in which it cannot hand over, since it doubts its disk and a referee is away.
	Doubting []manifest.AuthorityID
}

type heldReport struct {
	*Report
	sequence uint64
	heardAt  time.Duration
	// faultedAt is when it last gained a fault, on the wall clock.
	faultedAt time.Time
}

func (h *heldReport) replace(next *Report, now time.Time) {
	if next.Faults&^h.Faults != 0 {
		h.faultedAt = now
	}
	h.Report = next
}

func (r *Report) empty() bool {
	return r.Faults == 0 && len(r.Lost)+len(r.Skewed)+len(r.Slow)+len(r.Silent)+len(r.Unchecked)+len(r.Conflicts)+len(r.Doubting) == 0
}

// concernsAll reports whether hosts of any region act on it, when they choose trees, or judge a manifest or a release.
func (r *Report) concernsAll() bool {
	return r.Faults&^(NotCounted|DiskLow) != 0 || len(r.Lost)+len(r.Slow)+len(r.Doubting) > 0
}

// Put appends the report.
func (r *Report) Put(w *wire.Writer) {
	w.Byte(byte(r.Faults))
	wire.PutList(w, r.Lost[:min(len(r.Lost), maxListed)], wire.PutID)
	wire.PutList(w, r.Skewed[:min(len(r.Skewed), maxListed)], wire.PutID)
	putVoters(w, r.Silent)
	wire.PutList(w, r.Conflicts[:min(len(r.Conflicts), maxListed)], func(w *wire.Writer, slot tally.Slot) { slot.Put(w) })
	wire.PutList(w, r.Doubting[:min(len(r.Doubting), maxListed)], wire.PutID)
	wire.PutList(w, r.Slow[:min(len(r.Slow), maxListed)], wire.PutID)
	if len(r.Unchecked) > 0 {
		putVoters(w, r.Unchecked)
	}
}

func putVoters(w *wire.Writer, voters []round.Voter) {
	wire.PutList(w, voters[:min(len(voters), maxListed)], func(w *wire.Writer, v round.Voter) {
		wire.PutID(w, v.Authority)
		wire.PutID(w, v.Agent)
	})
}

func readVoters(r *wire.Reader) []round.Voter {
	return wire.List(r, maxListed, func(r *wire.Reader) round.Voter {
		return round.Voter{Authority: wire.ID[manifest.AuthorityID](r), Agent: wire.ID[manifest.AgentID](r)}
	})
}

func readReport(r *wire.Reader) *Report {
	report := &Report{
		Faults: Faults(r.Below(2 * int(OffRelease))), Lost: wire.List(r, maxListed, wire.ID[core.HostID]), Skewed: wire.List(r, maxListed, wire.ID[core.HostID]),
		Silent: readVoters(r), Conflicts: wire.List(r, maxListed, tally.ReadSlot), Doubting: wire.List(r, maxListed, wire.ID[manifest.AuthorityID]),
		Slow: wire.List(r, maxListed, wire.ID[core.HostID]),
	}
	if r.Left() > 0 {
		report.Unchecked = readVoters(r)
	}
	return report
}

// votersAt returns those that vote at a host, in order and each once.
func votersAt(m *manifest.Manifest, host core.HostID, voters []round.Voter) []round.Voter {
	slices.SortFunc(voters, byVoter)
	return slices.DeleteFunc(slices.Compact(voters), func(v round.Voter) bool {
		if int(v.Authority) >= len(m.Authorities) {
			return true
		}
		_, votes := slices.BinarySearch(m.Authorities[v.Authority].Voters, v.Agent)
		return !votes || m.Agents[v.Agent].Host != host
	})
}

func byVoter(a, b round.Voter) int {
	return cmp.Or(cmp.Compare(a.Authority, b.Authority), cmp.Compare(a.Agent, b.Agent))
}

// Own returns what is wrong with this host now.
func (w *Watch) Own() *Report {
	own := &Report{Skewed: w.skewed()}
	own.Silent, own.Unchecked = w.quietVoters()
	for _, host := range w.env.Manifest().Neighbours(w.env.Self) {
		if w.lost(host) {
			own.Lost = append(own.Lost, host)
		} else if w.relay.Slow(host) {
			own.Slow = append(own.Slow, host)
		}
	}
	for voter, motions := range w.unanswered {
		if motions >= silentAfter {
			own.Silent = append(own.Silent, voter)
		}
	}
	slices.SortFunc(own.Silent, byVoter)
	own.Silent = slices.Compact(own.Silent)
	for id := range manifest.AuthorityID(len(w.env.Manifest().Authorities)) {
		if c, found := w.rounds.History.Log(id).Conflict(); found {
			own.Conflicts = append(own.Conflicts, tally.Slot{Authority: id, Number: c.Slot})
		}
		if w.rounds.AwaitsReferees(id) && len(w.absentVoters(id)) > 0 {
			own.Doubting = append(own.Doubting, id)
		}
	}
	note := func(fault Faults, present bool) {
		if present {
			own.Faults |= fault
		}
	}
	note(WrongClock, w.ClockError() != 0)
	note(DiskFailing, w.env.Disk.Err() != nil)
	note(NotCounted, len(w.Uncounted()) > 0)
	note(CatchingUp, w.env.Now() > slowStart && !w.env.CatchUp.Complete())
	note(DiskLow, w.DiskLow)
	note(Keyless, w.lacksOldKey())
	note(OffRelease, w.OffRelease != nil && w.OffRelease())
	return own
}

func (w *Watch) takeReport(from core.HostID, r *wire.Reader) {
	sequence, report, held, m := r.Uint(), readReport(r), w.reports[from], w.env.Manifest()
	if r.Finish() != nil || (held != nil && sequence <= held.sequence) {
		return
	}
	stranger := func(host core.HostID) bool { return !m.Active(host) || !m.Linked(from, host) }
	report.Lost, report.Skewed = slices.DeleteFunc(report.Lost, stranger), slices.DeleteFunc(report.Skewed, stranger)
	report.Slow = slices.DeleteFunc(report.Slow, stranger)
	report.Conflicts = slices.DeleteFunc(report.Conflicts, func(slot tally.Slot) bool { return slot.Number == 0 || int(slot.Authority) >= len(m.Authorities) })
	report.Silent = votersAt(m, from, report.Silent)
	report.Unchecked = slices.DeleteFunc(votersAt(m, from, report.Unchecked), func(v round.Voter) bool { return slices.Contains(report.Silent, v) })
	if held != nil && len(report.Lost) < len(held.Lost) { // A part of the mesh may have come back.
		w.repeatSoon()
	}
	if held == nil {
		held = &heldReport{Report: &Report{}}
		w.reports[from] = held
	}
	w.showedLife(from)
	held.replace(report, w.env.Wall())
	held.sequence, held.heardAt = sequence, w.env.Now()
}

// Report returns a host's last report. It is empty for one that is out of reach or quarantined.
func (w *Watch) Report(host core.HostID) *Report {
	held := w.reports[host]
	if held == nil || w.Reach(host) != Reached || w.env.Standing.Quarantined(host) || !w.env.Manifest().Active(host) {
		return &noReport
	}
	return held.Report
}

var noReport Report

// ClocksApart returns the links whose ends disagree about the time, while neither is outvoted by its neighbours.
func (w *Watch) ClocksApart() (links []manifest.Link) {
	for _, link := range w.env.Manifest().Links {
		a, b := w.Report(link.A), w.Report(link.B)
		if (a.Faults|b.Faults)&WrongClock == 0 && slices.Contains(a.Skewed, link.B) && slices.Contains(b.Skewed, link.A) {
			links = append(links, link)
		}
	}
	return links
}
