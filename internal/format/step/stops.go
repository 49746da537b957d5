package step

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// keptStops bounds the stand-downs that a board knows one by one.
const keptStops = 32

// stop is one stand-down, with the resumes that name it. Either may be read first.
type stop struct {
	// By is empty until the stand-down itself is known.
	By string    `json:"by,omitempty"`
	At time.Time `json:"at,omitzero"`
	// Was is its true slot, if it was saved while all clocks ran ahead and has been put before a later directive.
	Was     uint64   `json:"was,omitempty"`
	Resumes []resume `json:"resumes,omitempty"`
	// Over is set if it has ended by others' word, or by resumes whose dates were wrong.
	Over bool `json:"over,omitempty"`
}

// resume is one dispatcher's. One that names no stand-down is for all up to its slot.
type resume struct {
	Mark
	By   string `json:"by"`
	Host string `json:"host"`
}

func (r resume) seconds(other resume) bool {
	return other.By != r.By && other.Host != r.Host && other.At.Sub(r.At).Abs() < Lapse
}

// with returns a new list, so that clones may share the old one. It drops each resume that lies between two of its giver's
// which are so close that one of them would find the same second.
func with(resumes []resume, r resume) []resume {
	all := append(slices.DeleteFunc(slices.Clone(resumes), func(other resume) bool { return other.By == r.By && other.At.Equal(r.At) }), r)
	slices.SortFunc(all, func(a, b resume) int { return cmp.Or(cmp.Compare(a.By, b.By), a.At.Compare(b.At)) })
	for i := 1; i+1 < len(all); i++ {
		if a, z := all[i-1], all[i+1]; a.By == z.By && a.Host == z.Host && z.At.Sub(a.At) < Lapse && all[i].Slot <= min(a.Slot, z.Slot) {
			all = slices.Delete(all, i, i+1)
			i--
		}
	}
	return all
}

// resumed returns when resumes have first sufficed to end it, or zero.
func (s stop) resumed() (first time.Time) {
	for _, r := range s.Resumes {
		completes := r.By == s.By || slices.ContainsFunc(s.Resumes, func(other resume) bool { return r.seconds(other) && !other.At.After(r.At) })
		if s.By != "" && completes && (first.IsZero() || r.At.Before(first)) {
			first = r.At
		}
	}
	return first
}

// changeStops makes a change, and has Down and Resumed follow it. An earlier release reads only those two, and stores no stop.
func (b *Board) changeStops(change func()) {
	if b.Stops == nil {
		b.Stops = map[uint64]stop{}
	}
	for giver, e := range b.Down {
		if e.stands() {
			b.noteStop(giver, e.Set)
		}
	}
	before := b.lastResume(time.Time{})
	change()
	for giver, e := range b.Down {
		e.Set.Slot = 0
		b.Down[giver] = e
	}
	for slot, s := range b.Stops {
		if s.By != "" {
			b.Down.raise(s.By, Mark{}, b.Agreed)
			e := b.Down[s.By]
			if e.Set.At = later(e.Set.At, s.At); b.stands(slot) {
				e.Set.Slot = max(e.Set.Slot, slot)
			}
			b.Down[s.By] = e
		}
	}
	if b.Resumed.Equal(before) { // A resume that is read late may show that a later one has ended nothing.
		b.Resumed = time.Time{}
	}
	b.Resumed = later(b.Resumed, b.lastResume(time.Time{}))
	b.trimStops()
}

func (b *Board) noteStop(giver string, m Mark) {
	if s := b.Stops[m.Slot]; s.By == "" {
		s.By, s.At = giver, m.At
		b.Stops[m.Slot] = s
	}
}

func (b *Board) stands(slot uint64) bool {
	s := b.Stops[slot]
	return s.By != "" && !s.Over && s.resumed().IsZero() && slot > b.Down[s.By].Ended.Slot
}

// lastResume returns the last date at which a stand-down is known to have ended, up to some date unless that is zero.
func (b *Board) lastResume(until time.Time) (last time.Time) {
	dates := []time.Time{b.Agreed.At}
	for _, e := range b.Down {
		dates = append(dates, e.Ended.At)
	}
	for _, s := range b.Stops {
		dates = append(dates, s.resumed())
	}
	for _, date := range dates {
		if until.IsZero() || !date.After(until) {
			last = later(last, date)
		}
	}
	return last
}

// trimStops bounds each kind by itself, so that no flood of one drives out another. With one that has ended go all its giver's earlier ones.
func (b *Board) trimStops() {
	var unknown, ended, replaced int
	for _, slot := range slices.Backward(slices.Sorted(maps.Keys(b.Stops))) {
		s, count := b.Stops[slot], &ended
		switch {
		case s.By == "":
			count = &unknown
		case slot == b.Down[s.By].Set.Slot:
			continue
		case b.stands(slot):
			count = &replaced
		}
		if *count++; *count <= keptStops {
			continue
		}
		if delete(b.Stops, slot); count == &ended {
			b.Down.raise(s.By, Mark{}, Mark{slot, s.resumed()})
		}
	}
}

// endNamed takes a directive for a resume of the stand-downs that it names. A stand-down names only its giver's earlier ones, which it replaces.
func (b *Board) endNamed(d *Directive) {
	for _, named := range d.Ends {
		for slot, s := range b.Stops {
			if s.Was == named {
				named = slot
			}
		}
		if s := b.Stops[named]; d.Do == Resume || named != d.Slot {
			s.Resumes = with(s.Resumes, resume{Mark{At: d.Opened}, d.Proposer, d.Opener})
			b.Stops[named] = s
		}
	}
}

// endThrough takes a resume of an earlier release, which names no stand-down.
func (b *Board) endThrough(d *Directive) {
	r := resume{Mark{min(d.Through, d.Slot-1), d.Opened}, d.Proposer, d.Opener}
	b.Resumed = later(b.Resumed, d.Opened)
	b.Down.raise(r.By, Mark{}, r.Mark)
	for _, other := range b.Resumes {
		if r.seconds(other) {
			b.Agreed.raise(Mark{min(r.Slot, other.Slot), later(r.At, other.At)})
		}
	}
	b.Resumes = slices.DeleteFunc(with(b.Resumes, r), func(other resume) bool { return other.Slot <= b.Agreed.Slot })
}

// rewindStops is entries.rewind for the stand-downs. Those that have ended stay known, since a restart gives them again.
func (b *Board) rewindStops(d *Directive) {
	far := func(date time.Time) bool { return date.Sub(d.Opened) > farAhead }
	free := d.Slot - 1
	for _, slot := range slices.Sorted(maps.Keys(b.Stops)) {
		s := b.Stops[slot]
		if s.By != "" && !b.stands(slot) {
			s.Over = true
		}
		s.Resumes = slices.DeleteFunc(slices.Clone(s.Resumes), func(r resume) bool { return far(r.At) })
		if !far(s.At) {
			b.Stops[slot] = s
			continue
		}
		if s.At = d.Opened; b.stands(slot) {
			for b.Stops[free].By != "" {
				free--
			}
			b.Stops[free], s.Over, s.Resumes = stop{By: s.By, At: s.At, Was: slot, Resumes: s.Resumes}, true, nil
		}
		b.Stops[slot] = s
	}
	for giver, e := range b.Down {
		if far(e.Ended.At) {
			e.Ended = Mark{}
		}
		b.Down[giver] = entry{Ended: e.Ended}
	}
}

// Stopping returns the slots of the stand-downs that stand, from the newest. With a giver it returns only those of that one.
func (b *Board) Stopping(giver string) (slots []uint64) {
	known := b.Clone()
	known.changeStops(func() {})
	for slot, s := range known.Stops {
		if known.stands(slot) && (giver == "" || giver == s.By) {
			if slots = append(slots, slot); s.Was > 0 { // A reader that has come since knows it only so.
				slots = append(slots, s.Was)
			}
		}
	}
	slices.SortFunc(slots, func(a, b uint64) int { return cmp.Compare(b, a) })
	return slots
}
