package desk

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/report"
	"github.com/quarantine-mesh/qmesh/internal/format/step"
)

const (
	// IDPrefix begins the motion id of each step.
	IDPrefix = "step/"
	// credible is how many times its usual load a feeder is believed to carry. So a liar cannot claim the whole order for its own.
	credible = 2
	// longestText bounds each of a gateway's reasons.
	longestText = 300
)

// heard is what a gateway has last said of the feeders that are its own.
type heard struct {
	at               time.Time
	step             uint64
	watchOnly        bool
	refused, differs string
	breakers         map[int]*report.Breaker
}

// Load is a feeder's, as it was measured or as the table gives it.
type Load struct {
	KW       uint64 `json:"kw"`
	Measured bool   `json:"measured,omitempty"`
}

func (d *Desk) load(at int, mw *float64) Load {
	usual := d.Table.Feeder(at).UsualKW
	if mw == nil {
		return Load{KW: usual}
	}
	return Load{uint64(min(max(0, math.Round(*mw*1000)), float64(credible*usual))), true}
}

func clip(text string) string {
	return strings.Clone(strings.ToValidUTF8(text[:min(len(text), longestText)], ""))
}

// Reported takes a gateway's report.
func (d *Desk) Reported(from string, r *report.Report, now time.Time) {
	own := d.Table.Of(from)
	if len(own) == 0 {
		return
	}
	h := &heard{
		at: now, step: r.Steps[d.Table.Authority], watchOnly: r.WatchOnly,
		refused: clip(r.Refused), differs: clip(strings.Join(r.Differs, "; ")), breakers: map[int]*report.Breaker{},
	}
	for _, b := range r.Breakers {
		if at, listed := d.Table.Find(b.Name); listed && slices.Contains(own, at) {
			b.Why, h.breakers[at] = clip(b.Why), &b
		}
	}
	d.reports[from] = h
	d.observe(own, now)
}

// silent reports whether a gateway has missed its regular reports, or has not answered a step.
func (d *Desk) silent(h *heard, now time.Time) bool {
	if h == nil || now.Sub(h.at) > 2*report.Every+confirmWithin {
		return true
	}
	asked := d.answered(now)
	return h.step < asked.slot && h.at.Sub(asked.at) < report.Every
}

// answered returns the newest step that every gateway should have answered by now, if there is one.
func (d *Desk) answered(now time.Time) (newest poll) {
	for _, p := range d.polls {
		if now.Sub(p.at) >= confirmWithin {
			newest = p
		}
	}
	return newest
}

// listening reports whether it is too soon after the start to call a gateway silent.
func (d *Desk) listening(now time.Time) bool {
	return d.answered(now).slot == 0 && now.Sub(d.started) < report.Every+confirmWithin
}

// sight is where a feeder stands, by the first of its gateways that says.
type sight struct {
	*heard
	*report.Breaker
	// closer is set if that is the gateway that can close it.
	closer bool
}

func (d *Desk) sight(at int, now time.Time) (s sight, seen bool) {
	for i, gateway := range d.Table.Gateways(at) {
		if h := d.reports[gateway]; !d.silent(h, now) {
			if b := h.breakers[at]; b != nil && (b.Position == report.Open || b.Position == report.Closed) {
				return sight{h, b, i == 0}, true
			}
		}
	}
	return sight{}, false
}

// knows reports whether a gateway had taken a step of a turn when it spoke. It may forget one that is long over.
func (s sight) knows(slot uint64, t *Turn) bool {
	return s.step >= slot || s.at.Sub(t.Tripped) > step.Lapse
}

// moved dates the breaker's last change, as far as that can be believed.
func (s sight) moved(notBefore time.Time) time.Time {
	if s.Moved.Before(notBefore) || s.Moved.After(s.at) {
		return s.at
	}
	return s.Moved
}

func (d *Desk) observe(feeders []int, now time.Time) {
	for _, at := range feeders {
		if s, seen := d.sight(at, now); seen && s.Position == report.Open {
			d.seenOpen(at, s, now)
		} else if seen {
			d.seenClosed(at, s, now)
		}
	}
}

func (d *Desk) seenOpen(at int, s sight, now time.Time) {
	o, t := cmp.Or(s.Order, &report.Order{}), d.turn(at)
	if now.Sub(t.ended) < report.Every { // Or a liar could fill the record.
		return
	}
	byStep := o.Authority == d.Table.Authority && strings.HasPrefix(o.ID, IDPrefix)
	// A host with a new disk hears of older steps only so.
	unknownStep := byStep && o.Slot > t.Changed && o.Slot <= s.step && (o.Wants == report.Open || o.Stage != report.Done)
	if !t.Held && unknownStep && (!d.live(now) || o.Slot <= d.Standing.Slot) {
		t = &Turn{Slot: t.Slot, Changed: t.Changed, Tripped: s.moved(time.Unix(0, 0)), Held: true}
		if d.Turns[at] = t; o.Wants == report.Closed {
			t.Released = t.Tripped
		}
	}
	// It has closed unseen, and somebody else has opened it since.
	if closedSince := byStep && o.Slot > t.Slot && o.Wants == report.Closed && o.Stage == report.Done; closedSince && t.Held && !t.Off.After(t.Released) && !t.wanted() {
		d.end(at, t.Released, now)
		t.Held = false
	}
	slow := t.Failed != "" && t.Off.IsZero() && now.Sub(t.Tripped) < 2*step.ValidFor
	if t.isOff() || !t.Held && !slow || !s.knows(t.Slot, t) {
		return
	}
	t.Held, t.Off, t.On, t.Failed, t.WatchOnly = true, s.moved(t.Tripped), time.Time{}, "", s.watchOnly
	switch ours := byStep && o.Wants == report.Open; {
	case ours && o.Before == report.Open:
		t.Load = Load{Measured: true}
	case ours:
		t.Load = d.load(at, o.MWBefore)
	default:
		t.Load = d.load(at, nil)
	}
}

// end records a feeder's outage, if it has had one.
func (d *Desk) end(at int, on, now time.Time) {
	if t := d.turn(at); t.isOff() {
		t.On, t.ended = on, now
		d.Ended = append(d.Ended, d.outage(at))
	}
}

func (d *Desk) seenClosed(at int, s sight, now time.Time) {
	t := d.turn(at)
	if !t.Held {
		return
	}
	d.end(at, s.moved(t.Off), now)
	alarmed := s.Alarm != "" && s.Order != nil && s.Order.Slot == t.Slot
	switch {
	case !s.knows(t.Changed, t):
	case !t.wanted():
		t.Held = false
	case !t.On.IsZero() && s.step <= d.Standing.Slot:
		t.Failed = "it had opened, and somebody has closed it"
	case t.On.IsZero() && (alarmed || s.refused != "" || now.Sub(t.learned) >= confirmWithin):
		t.Failed = cmp.Or(s.refused, s.Why, "it still reads closed")
	}
}
