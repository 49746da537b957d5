package outstation

import (
	"time"

	"github.com/quarantine-mesh/qmesh/internal/dnp3"
)

// maxParts bounds a response, since a short request can ask for the whole table many times. The largest table takes under 600.
const maxParts = 1024

// part is one fragment of a response.
type part struct {
	objects []byte
	// carried says how many events of each kind will have gone once the master has confirmed it and all before it.
	carried   [dnp3.Kinds]uint64
	hasEvents bool
}

// response is the answer to a read, as it is put together. It shows the table at one moment, however long it takes to send.
type response struct {
	points *[dnp3.Kinds][]entry
	events *[dnp3.Kinds]queue
	full   []part
	part
	faults dnp3.Indications
}

func (o *Outstation) read(m *reader, objects []byte) ([]part, dnp3.Indications) {
	blocks, err := dnp3.ParseHeaders(objects)
	if err != nil {
		return nil, o.malformed(m, err)
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	o.ageAll(time.Now())
	r := response{points: &o.points, events: &m.events}
	blocks = expandClasses(blocks)
	// Events go first, in whatever order they were asked for, or the master would end with an old value.
	for _, eventsNow := range []bool{true, false} {
		for _, b := range blocks {
			kind, events, _ := b.Holds()
			switch answer, known := b.Answer(); {
			case !known:
				r.faults |= dnp3.UnknownObject
			case events && eventsNow:
				r.addEvents(kind, answer, b)
			case !events && !eventsNow:
				r.addValues(kind, answer, b)
			}
			if len(r.full) >= maxParts {
				return nil, dnp3.BadParameter
			}
		}
	}
	return append(r.full, r.part), r.faults
}

// expandClasses replaces each class by the groups in it.
func expandClasses(blocks []dnp3.Block) (expanded []dnp3.Block) {
	const classes = 4
	for _, b := range blocks {
		class := b.Variation - 1
		if b.Group != dnp3.ClassGroup || class >= classes {
			expanded = append(expanded, b)
			continue
		}
		for kind := range dnp3.Kinds {
			switch class {
			case 0:
				b.Type = dnp3.Type{Group: kind.Group()}
			case classOf[kind]:
				b.Type = dnp3.Type{Group: kind.EventGroup()}
			default:
				continue
			}
			expanded = append(expanded, b)
		}
	}
	return expanded
}

// room returns how many objects can be added to the last part, after starting a new one if that is full.
func (r *response) room(t dnp3.Type, scope dnp3.Scope) int {
	if t.Fit(scope, dnp3.MaxObjectBytes-len(r.objects)) == 0 {
		r.full, r.part = append(r.full, r.part), part{carried: r.carried}
	}
	return t.Fit(scope, dnp3.MaxObjectBytes-len(r.objects))
}

func (r *response) addEvents(kind dnp3.Kind, t dnp3.Type, asked dnp3.Block) {
	q := &r.events[kind]
	gone := max(r.carried[kind], q.gone)
	events := q.events[gone-q.gone:]
	if asked.Scope == dnp3.Counted {
		events = events[:min(len(events), asked.Count)]
	} else if asked.Scope != dnp3.All {
		r.faults |= dnp3.BadParameter
		return
	}
	for len(events) > 0 {
		count := min(len(events), r.room(t, dnp3.Indexed))
		r.objects = dnp3.AppendIndexed(r.objects, t, count)
		for _, event := range events[:count] {
			r.objects = event.Append(dnp3.AppendIndex(r.objects, event.Index), t)
		}
		events, gone = events[count:], gone+uint64(count)
		r.carried[kind], r.hasEvents = gone, true
	}
}

func (r *response) addValues(kind dnp3.Kind, t dnp3.Type, asked dnp3.Block) {
	switch table := r.points[kind]; asked.Scope {
	case dnp3.All:
		r.addRange(table, t, 0, len(table))
	case dnp3.Indexed:
		for i := range asked.Count {
			r.addRange(table, t, asked.Index(i), asked.Index(i)+1)
		}
	default:
		r.addRange(table, t, asked.Index(0), asked.Index(0)+asked.Count)
	}
}

func (r *response) addRange(table []entry, t dnp3.Type, from, end int) {
	if end > len(table) {
		r.faults, end = r.faults|dnp3.BadParameter, len(table)
	}
	for from < end {
		next := min(end, from+r.room(t, dnp3.Ranged))
		r.objects = dnp3.AppendRange(r.objects, t, from, next-1)
		for ; from < next; from++ {
			r.objects = table[from].Append(r.objects, t)
		}
	}
}
