package gateway

import (
	"encoding/json"
	"maps"
	"slices"
	"strings"
	"time"
)

// storedEvent is how earlier releases kept a subject. That of version 2 has no order and no outputs, and nothing is taken from it.
type storedEvent struct {
	orderRef
	// From is when the most was ordered in this event. Outputs may have orders of earlier ones.
	From    time.Time `json:"from"`
	Manual  bool      `json:"manual"`
	Cleared bool      `json:"cleared"`
	Outputs map[string]struct {
		orderRef
		progress
		Given  *float64 `json:"given"`
		ByHand bool     `json:"byHand"`
	} `json:"outputs"`
}

func (b *books) decodeEvents(data []byte) (stamped bool, err error) {
	var events map[string]storedEvent
	if err := json.Unmarshal(data, &events); err != nil {
		return false, err
	}
	b.Outputs = map[string]*memory{}
	for _, e := range events {
		if e.Question == "" {
			continue
		}
		newest, _ := b.add(e.orderRef)
		newest.Manual, newest.Cleared = e.Manual, e.Cleared
		for key, w := range e.Outputs {
			o, _ := b.add(w.orderRef)
			o.Cleared = o.Cleared || (o.Question == e.Question && o.Opened.Before(e.From))
			o.TakenBack = !e.Manual && !w.ByHand && (o.TakenBack || len(o.Outputs) == 0) && o != newest
			o.begin(key, &w.progress)
			b.Outputs[key] = &memory{Given: w.Given}
		}
		stamped, b.Whole = true, time.Time{}
	}
	return stamped, nil
}

// recall gives each output its memory. One that has none takes that of the same point of a device that is gone from the file,
// since an edit of an address or a port leaves the equipment as it was.
func (g *Gateway) recall() {
	l := &g.ledger
	for _, sameName := range []bool{true, false} {
		for _, o := range g.outputs {
			for _, old := range slices.Sorted(maps.Keys(l.Outputs)) {
				inUse := slices.ContainsFunc(g.outputs, func(other *output) bool { return other.key() == old })
				if l.Outputs[o.key()] != nil || inUse || !strings.Contains(" "+old+" ", " "+o.At+" ") || (sameName && l.Outputs[old].Device != o.place.Device) {
					continue
				}
				rename(l.Outputs, old, o.key())
				for _, order := range l.Orders {
					rename(order.Outputs, old, o.key())
				}
			}
		}
	}
	for _, o := range g.outputs {
		if l.Outputs[o.key()] == nil {
			l.Outputs[o.key()] = &memory{}
		}
		o.memory = l.Outputs[o.key()]
		o.memory.Device = o.place.Device
	}
}

func rename[T any](in map[string]*T, from, to string) {
	if value := in[from]; value != nil {
		delete(in, from)
		in[to] = value
	}
}
