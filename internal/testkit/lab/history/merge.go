package history

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/plan"
)

// Merge joins the records of all a run's machines into one, on machine 0's clock. It takes the records over.
func Merge(p *plan.Plan, records []*Record) (*Record, error) {
	offsets, err := hostOffsets(p, records)
	if err != nil {
		return nil, err
	}
	all := &Record{End: Never, Flows: make([]Flow, len(p.Flows))}
	slots := map[SlotID]*Slot{}
	for _, r := range records {
		r.shift(r.Machines[0].Offset)
		all.Machines = append(all.Machines, r.Machines[0])
		all.End = min(all.End, r.End)
		all.LabCPU += r.LabCPU
		if len(r.Manifests) > len(all.Manifests) {
			all.Manifests = r.Manifests
		}
		all.Boundaries = append(all.Boundaries, r.Boundaries...)
		all.Proposals = append(all.Proposals, r.Proposals...)
		for _, lost := range r.Lost {
			// A machine that left a record was only out of touch.
			if !slices.ContainsFunc(records, func(other *Record) bool { return other.Machines[0].Index == lost.Machine }) {
				all.Lost = append(all.Lost, lost)
			}
		}
		all.Strays = append(all.Strays, r.Strays...)
		all.Twins = append(all.Twins, r.Twins...)
		all.Containments = append(all.Containments, r.Containments...)
		all.Effects = append(all.Effects, r.Effects...)
		all.Offences = append(all.Offences, r.Offences...)
		all.Restarts = append(all.Restarts, r.Restarts...)
		all.Crashes = append(all.Crashes, r.Crashes...)
		all.Usage = append(all.Usage, r.Usage...)
		all.LinkUse = append(all.LinkUse, r.LinkUse...)
		all.Counters = append(all.Counters, r.Counters...)
		for _, proof := range r.Proofs {
			all.addProof(*proof)
		}
		if r.LastKill != nil {
			all.LastKill = cmp.Or(all.LastKill, &LastKill{})
			all.LastKill.Killed = append(all.LastKill.Killed, r.LastKill.Killed...)
			all.LastKill.Copies = append(all.LastKill.Copies, r.LastKill.Copies...)
		}
		for _, slot := range r.Slots {
			if first := slots[slot.ID]; first != nil {
				first.merge(slot)
			} else {
				slots[slot.ID] = slot
				all.Slots = append(all.Slots, slot)
			}
		}
		for i := range r.Flows {
			// A message fell due on its sender's clock, and arrived on its receiver's.
			all.Flows[i].merge(&r.Flows[i], offsets[p.Flows[i].To]-offsets[p.Flows[i].From])
		}
	}
	all.sortSlots()
	return all, nil
}

// hostOffsets returns the clock offset of each host's machine, once it has seen that the records are a whole run's.
func hostOffsets(p *plan.Plan, records []*Record) ([]time.Duration, error) {
	offsets := make([]time.Duration, len(p.Hosts))
	seen := map[int]bool{}
	for _, r := range records {
		m := r.Machines[0]
		if seen[m.Index] {
			return nil, fmt.Errorf("two records are from machine %d", m.Index)
		}
		seen[m.Index] = true
		for _, host := range m.Hosts {
			offsets[host] = m.Offset
		}
	}
	for _, r := range records {
		for _, lost := range r.Lost {
			seen[lost.Machine] = true
		}
	}
	for _, r := range records {
		for index := range r.Machines[0].Count {
			if !seen[index] {
				return nil, fmt.Errorf("the run had %d machines, and the record of machine %d is missing", r.Machines[0].Count, index)
			}
		}
	}
	return offsets, nil
}

func (r *Record) sortSlots() {
	slices.SortFunc(r.Slots, func(a, b *Slot) int {
		return cmp.Or(cmp.Compare(a.ID.Authority, b.ID.Authority), cmp.Compare(a.ID.Number, b.ID.Number))
	})
}

func (s *Slot) merge(other *Slot) {
	s.Votes = append(s.Votes, other.Votes...)
	s.Digests = append(s.Digests, other.Digests...)
	s.Counted = append(s.Counted, other.Counted...)
	for _, hearing := range other.Heard {
		s.hear(hearing)
	}
	for _, theirs := range other.Results {
		ours := s.result(theirs.Verdict, theirs.Reason)
		ours.Got = append(ours.Got, theirs.Got...)
	}
	for _, evidence := range other.Evidence {
		s.keep(evidence)
	}
}

func (f *Flow) merge(other *Flow, latencyShift time.Duration) {
	for fate := range f.Told {
		f.Told[fate] = f.Told[fate].Union(other.Told[fate])
	}
	f.GivenUp, f.Refusals = append(f.GivenUp, other.GivenUp...), append(f.Refusals, other.Refusals...)
	f.Delivered = f.Delivered.Union(other.Delivered)
	f.Duplicated += other.Duplicated
	f.Reordered += other.Reordered
	f.Latency.Merge(other.Latency, latencyShift)
	f.Stalls = append(f.Stalls, other.Stalls...)
}

// shift moves every time in the record to another clock.
func (r *Record) shift(by time.Duration) {
	r.End += by
	each(r.Proposals, func(p *Proposal) { p.At += by })
	each(r.Lost, func(l *LostMachine) { l.At += by })
	each(r.Strays, func(s *Stray) { s.At += by })
	each(r.Twins, func(s *Sighting) { s.At += by })
	each(r.Offences, func(o *Offence) { o.At += by })
	each(r.Restarts, func(m *Moment) { m.At += by })
	each(r.Crashes, func(c *Crash) { c.At += by })
	each(r.Usage, func(u *Usage) { u.At += by })
	each(r.LinkUse, func(u *LinkUse) { u.At += by })
	each(r.Counters, func(c *Counters) { c.At += by })
	each(r.Effects, func(e *Effect) {
		e.From += by
		if e.Until != Never {
			e.Until += by
		}
	})
	each(r.Flows, func(f *Flow) {
		each(f.GivenUp, func(g *Report) { g.At += by })
		each(f.Refusals, func(g *Report) { g.At += by })
		each(f.Stalls, func(s *Stall) { s.EndMs += int32(by.Milliseconds()) })
	})
	for _, proof := range r.Proofs {
		each(proof.Holders, func(m *Moment) { m.At += by })
	}
	for _, slot := range r.Slots {
		each(slot.Heard, func(h *Hearing) { h.First += by })
		each(slot.Digests, func(d *Digest) { d.At += by })
		each(slot.Votes, func(v *Vote) { v.At += by })
		for _, result := range slot.Results {
			each(result.Got, func(g *Receipt) { g.At += by })
		}
	}
}

func each[T any](items []T, change func(*T)) {
	for i := range items {
		change(&items[i])
	}
}
